# Constant checksums save most of the time per byte; the CPU model charges for the real ones.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(talvik_simulate_farm ${sources}
  ${PROJECT_SOURCE_DIR}/tests/fuzz/constant_checksum.cpp
  ${PROJECT_SOURCE_DIR}/src/testbed/bench/rate_search.cpp)
target_include_directories(talvik_simulate_farm PRIVATE ${PROJECT_SOURCE_DIR}/plugins)
target_link_libraries(talvik_simulate_farm PRIVATE talvik_simulation nlohmann_json::nlohmann_json)

# One test for each file, so that ctest runs them in parallel.
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  string(REGEX REPLACE "^.*/test_(.*)\\.py$" "simulation_farm_\\1" name ${test_file})
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest ${test_file})
  set_tests_properties(${name} PROPERTIES COST 300 ENVIRONMENT
    "FARM_SIMULATOR=$<TARGET_FILE:talvik_simulate_farm>;PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/farms")
endforeach()
