# A program of its own, because it moves into a private network before it starts a thread.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(talvik_testbed_tests ${sources})
target_link_libraries(talvik_testbed_tests PRIVATE talvik_testbed_faults GTest::gtest GTest::gmock)
add_test(NAME testbed COMMAND
  ${PROJECT_SOURCE_DIR}/tests/support/require_private_network.sh $<TARGET_FILE:talvik_testbed_tests>)
set_tests_properties(testbed PROPERTIES SKIP_RETURN_CODE 77)
