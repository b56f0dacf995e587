# `talvik export` executes this program, so that no node process loads HDF5 (journal/audit.md).
find_package(CLI11 REQUIRED)
add_executable(talvik-export
  export_command.cpp ../data_options.cpp ../main.cpp)
target_link_libraries(talvik-export PRIVATE talvik_audit CLI11::CLI11 talvik_hdf5
  talvik_runtime talvik_version)
set_target_properties(talvik-export PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
add_dependencies(talvik talvik-export)
install(TARGETS talvik-export RUNTIME DESTINATION lib/talvik)
