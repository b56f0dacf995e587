add_test(NAME regressions
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto
    -m "not needs_idle_host and not measurement" ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(regressions PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" TIMEOUT 1800 RUN_SERIAL ON)
