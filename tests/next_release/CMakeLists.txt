# Builds next_release/bin/talvik, a stand-in for the following release, for the tests of upgrades.
# As with a planted bug, edited copies of a few sources take precedence over the libraries' objects.
set(source_directory ${PROJECT_SOURCE_DIR}/src)
set(edited_files
  base/cluster_version.cpp ledger/ledger_state.cpp wire/filter_messages.h wire/previous_version.cpp)
list(TRANSFORM edited_files PREPEND ${source_directory}/ OUTPUT_VARIABLE inputs)
list(TRANSFORM edited_files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE outputs)
add_custom_command(OUTPUT ${outputs}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${source_directory}
    -P ${CMAKE_CURRENT_SOURCE_DIR}/edit_sources.cmake
  DEPENDS ${inputs} edit_sources.cmake
  VERBATIM)

set(VERSION next)
set(commit unknown)
configure_file(${source_directory}/base/version.cpp.in version.cpp @ONLY)
# No class holds a ReportEnd, so only the sources that name it depend on its layout.
execute_process(COMMAND grep -rlw --include=*.cpp ReportEnd ${source_directory}
  OUTPUT_VARIABLE dependent_sources OUTPUT_STRIP_TRAILING_WHITESPACE)
string(REPLACE "\n" ";" dependent_sources "${dependent_sources}")

add_executable(talvik_next_release ${outputs} version.cpp ${dependent_sources} $<TARGET_OBJECTS:talvik>)
target_include_directories(talvik_next_release BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(talvik_next_release PRIVATE talvik_cli_common)
talvik_link_all(talvik_next_release)
set_target_properties(talvik_next_release PROPERTIES OUTPUT_NAME talvik EXPORT_COMPILE_COMMANDS OFF
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/next_release/bin)
# It shares the plug-ins and the worker program.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/next_release)
file(CREATE_LINK ../lib ${PROJECT_BINARY_DIR}/next_release/lib SYMBOLIC)
