file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(main|_test)\\.cpp$")
add_library(talvik_simulation STATIC ${sources})
target_include_directories(talvik_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(talvik_simulation PUBLIC
  talvik_trigger talvik_readout talvik_manager talvik_filter talvik_storage talvik_config)

add_executable(talvik_simulate main.cpp)
target_link_libraries(talvik_simulate PRIVATE talvik_simulation)
