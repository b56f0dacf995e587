# `talvik export` executes this program, so that no node process loads HDF5 (journal/audit.md).
add_executable(talvik-export export_command.cpp)
target_link_libraries(talvik-export PRIVATE talvik_cli_common talvik_hdf5)
set_target_properties(talvik-export PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
add_dependencies(talvik talvik-export)
install(TARGETS talvik-export RUNTIME DESTINATION lib/talvik)
