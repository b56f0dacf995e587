talvik_add_library(testbed_faults talvik_testbed_network talvik_deploy nlohmann_json::nlohmann_json)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
set_property(TARGET talvik_testbed_faults PROPERTY SOURCES ${sources})

# ProcessFaults finds this library relative to the running program.
add_library(talvik_preload MODULE preload/clock_step.cpp preload/disk_faults.cpp
  preload/listener.cpp preload/shared_state.cpp preload/speed_factor.cpp)
target_include_directories(talvik_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(talvik_preload PRIVATE -U_FORTIFY_SOURCE)
set_target_properties(talvik_preload PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
add_dependencies(talvik_testbed_faults talvik_preload)
install(TARGETS talvik_preload LIBRARY DESTINATION lib/talvik)
