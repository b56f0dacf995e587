# Each test is an expected failure. On a small host, the deadline skips the later ones.
add_test(NAME open_bugs
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto -m "not measurement and not control"
    --start-deadline=110 --test-timeout=70 ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(open_bugs PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" TIMEOUT 1800 RUN_SERIAL ON)
