file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(talvik_simulation STATIC ${sources})
target_include_directories(talvik_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(talvik_simulation PUBLIC
  talvik_trigger talvik_trigger_plugin
  talvik_readout talvik_manager talvik_filter talvik_storage talvik_config)

add_library(talvik_simulation_main OBJECT main.cpp)
target_link_libraries(talvik_simulation_main PRIVATE talvik_simulation)
add_executable(talvik_simulate $<TARGET_OBJECTS:talvik_simulation_main>)
target_link_libraries(talvik_simulate PRIVATE talvik_simulation)
add_test(NAME simulation_seeds COMMAND talvik_simulate --count 2000 --jobs 2)
add_test(NAME simulation_reduced_seeds
  COMMAND talvik_simulate --seed 1000000000 --count 200 --jobs 2)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
add_library(talvik_simulation_test_objects OBJECT ${test_sources})
target_link_libraries(talvik_simulation_test_objects PUBLIC talvik_simulation GTest::gtest_main GTest::gmock)
add_executable(talvik_simulation_tests $<TARGET_OBJECTS:talvik_simulation_test_objects>)
target_link_libraries(talvik_simulation_tests PRIVATE talvik_simulation GTest::gtest_main GTest::gmock)
add_test(NAME simulation_races COMMAND talvik_simulation_tests)
# ctest starts the tests with the highest COST first.
set_tests_properties(simulation_races PROPERTIES COST 240)

add_subdirectory(farm)
add_subdirectory(planted_bugs)
