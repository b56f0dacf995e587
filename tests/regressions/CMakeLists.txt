add_test(NAME regressions
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(regressions PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" TIMEOUT 1800)
# It runs many clusters in real time, so it starts early, and fewer tests run beside it.
set_tests_properties(regressions PROPERTIES PROCESSORS 2 COST 900)
