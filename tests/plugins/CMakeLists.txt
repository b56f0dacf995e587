# Plug-ins for the unit tests, in the build tree's lib/talvik/tests.
function(talvik_add_test_plugin name source)
  add_library(${name} MODULE ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_definitions(${name} PRIVATE ${ARGN})
  set_target_properties(${name} PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik/tests)
  cmake_language(EVAL CODE "cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
    CALL add_dependencies talvik_unit_plugin ${name})")
endfunction()

talvik_add_test_plugin(scripted_selection scripted_selection.cpp)
target_link_libraries(scripted_selection PRIVATE nlohmann_json::nlohmann_json)
talvik_add_test_plugin(wide_selection wide_selection.cpp)
target_link_libraries(wide_selection PRIVATE nlohmann_json::nlohmann_json)
talvik_add_test_plugin(future_abi_selection invalid_selection.c ABI_VERSION=99 PATH_COUNT=1)
talvik_add_test_plugin(pathless_selection invalid_selection.c ABI_VERSION=1 PATH_COUNT=0)
talvik_add_test_plugin(parity_selection parity_selection.c)
talvik_add_test_plugin(echo_source echo_source.c "TABLE_SIZE=sizeof kPlugin")
# These tables end before get_properties and before read_fragments.
talvik_add_test_plugin(short_table_source echo_source.c TABLE_SIZE=48)
talvik_add_test_plugin(truncated_table_source echo_source.c TABLE_SIZE=40)
talvik_add_test_plugin(modulo0_plugins modulo_plugins.c REMAINDER=0)
talvik_add_test_plugin(modulo1_plugins modulo_plugins.c REMAINDER=1)
talvik_add_test_plugin(switched_selection switched_selection.c)
talvik_add_test_plugin(unsupported_fallocate unsupported_fallocate.c)
set_target_properties(unsupported_fallocate PROPERTIES C_VISIBILITY_PRESET default)
