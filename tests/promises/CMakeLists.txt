# One round keeps the independent checker in step with the formats and commands. A loaded host can
# break a promise about time, so only those about outcomes and stored bytes fail the test.
add_test(NAME promises
  COMMAND ${PROJECT_SOURCE_DIR}/tests/support/require_private_network.sh
    /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/check_promises.py --seed 1 --rounds 1
    --profile clean+hardware+prescales+transfer
    --promises A13 B1 B2 B3 B4 B6 K1 K3 M1 M9 M12 O2 O3 O9 O10 R1 R2 S1 S14 T9
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(promises PROPERTIES
  ENVIRONMENT "TALVIK_BINARY=$<TARGET_FILE:talvik>" SKIP_RETURN_CODE 77 TIMEOUT 600)
