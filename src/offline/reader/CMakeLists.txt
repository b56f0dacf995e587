talvik_add_library(reader talvik_wire nlohmann_json::nlohmann_json PkgConfig::zstd)

# The public form of this component, for programs that include talvik/reader.h.
add_library(talvik_reader_shared SHARED $<TARGET_OBJECTS:talvik_reader>)
target_link_libraries(talvik_reader_shared PRIVATE talvik_ledger PkgConfig::zstd)
target_link_options(talvik_reader_shared PRIVATE LINKER:--as-needed LINKER:--exclude-libs,ALL)
set_target_properties(talvik_reader_shared PROPERTIES
  OUTPUT_NAME talvik_reader SOVERSION 2 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
install(TARGETS talvik_reader_shared LIBRARY DESTINATION lib)
install(FILES ${PROJECT_SOURCE_DIR}/include/talvik/reader.h DESTINATION include/talvik)
