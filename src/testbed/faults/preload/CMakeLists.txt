# ProcessFaults finds this library relative to the running program.
add_library(talvik_preload MODULE clock_step.cpp disk_faults.cpp listener.cpp
  shared_state.cpp speed_factor.cpp)
target_include_directories(talvik_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(talvik_preload PRIVATE -U_FORTIFY_SOURCE)
set_target_properties(talvik_preload PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
install(TARGETS talvik_preload LIBRARY DESTINATION lib/talvik)
