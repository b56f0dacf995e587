# A program of its own, because it moves into a private network before it starts a thread.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(talvik_testbed_tests ${sources})
target_link_libraries(talvik_testbed_tests PRIVATE talvik_testbed_faults GTest::gtest GTest::gmock)
add_executable(concurrent_first_calls programs/concurrent_first_calls.cpp)
set_target_properties(concurrent_first_calls PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_dependencies(talvik_testbed_tests concurrent_first_calls)
target_compile_definitions(talvik_testbed_tests PRIVATE
  TALVIK_CONCURRENT_FIRST_CALLS="$<TARGET_FILE:concurrent_first_calls>")
add_test(NAME testbed COMMAND
  ${PROJECT_SOURCE_DIR}/tests/support/require_private_network.sh $<TARGET_FILE:talvik_testbed_tests>)
set_tests_properties(testbed PROPERTIES SKIP_RETURN_CODE 77)
