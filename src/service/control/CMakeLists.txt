pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
talvik_add_library(control talvik_plugin talvik_scan talvik_query talvik_data_service talvik_transport talvik_version
  PkgConfig::prometheus)

set(content_type.html "text/html; charset=utf-8")
set(content_type.css "text/css; charset=utf-8")
set(content_type.js "text/javascript; charset=utf-8")
set(content_type.svg "image/svg+xml")
set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_files CONFIGURE_DEPENDS
  ${web_directory}/*.html ${web_directory}/*.css ${web_directory}/*.js ${web_directory}/*.svg)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
foreach(web_file IN LISTS web_files)
  cmake_path(GET web_file FILENAME name)
  cmake_path(GET web_file EXTENSION LAST_ONLY extension)
  string(REPLACE "index.html" "" name ${name})
  file(READ ${web_file} content)
  string(APPEND console_files
    "{\"/${name}\", \"${content_type${extension}}\", R\"embedded(${content})embedded\"},\n")
endforeach()
configure_file(console_files.cpp.in console_files.cpp @ONLY)
target_sources(talvik_control PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/console_files.cpp)
