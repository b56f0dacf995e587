# Lists each target under src/ with its directory, its sources and the libraries that it links.
set(target_lines "")
get_property(directories DIRECTORY ${PROJECT_SOURCE_DIR} PROPERTY SUBDIRECTORIES)
foreach(directory IN LISTS directories)
  cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
  get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
  if(path MATCHES "^src/(.*)")
    foreach(target IN LISTS targets)
      string(APPEND target_lines "${target}\t${CMAKE_MATCH_1}\t$<TARGET_PROPERTY:${target},SOURCES>"
        "\t$<TARGET_PROPERTY:${target},LINK_LIBRARIES>"
        "$<SEMICOLON>$<TARGET_PROPERTY:${target},INTERFACE_LINK_LIBRARIES>\n")
    endforeach()
  endif()
endforeach()
file(GENERATE OUTPUT targets.tsv CONTENT "${target_lines}")

add_test(NAME structure COMMAND /usr/bin/python3 -B -m pytest ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(structure PROPERTIES
  ENVIRONMENT "TALVIK_TARGETS=${CMAKE_CURRENT_BINARY_DIR}/targets.tsv")
