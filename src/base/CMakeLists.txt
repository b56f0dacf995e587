talvik_add_library(base fmt::fmt spdlog::spdlog PkgConfig::isal Threads::Threads)

set(version_source ${CMAKE_CURRENT_BINARY_DIR}/version.cpp)
add_custom_target(talvik_version_source BYPRODUCTS ${version_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
    -DOUTPUT=${version_source} -P ${PROJECT_SOURCE_DIR}/cmake/write_version.cmake VERBATIM)
add_library(talvik_version STATIC ${version_source})
target_link_libraries(talvik_version PUBLIC talvik_base)
add_dependencies(talvik_version talvik_version_source)
