# Clusters run in real time, so no other suite runs beside these.
add_test(NAME cluster
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto
    -m "not needs_idle_host and not measurement" ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME idle_host
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto -m "needs_idle_host and not measurement"
    ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/tests/regressions)
set_tests_properties(cluster idle_host PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" TIMEOUT 1800 RUN_SERIAL ON)
