# A small cluster mostly waits, so two run at once even on two cores.
include(ProcessorCount)
ProcessorCount(core_count)
math(EXPR worker_count "2 + ${core_count} / 4")
add_test(NAME cluster
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses ${worker_count} ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(cluster PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" TIMEOUT 1800)
