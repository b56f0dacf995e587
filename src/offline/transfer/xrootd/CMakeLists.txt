find_path(XROOTD_INCLUDE_DIRECTORY XrdCl/XrdClFile.hh PATH_SUFFIXES xrootd REQUIRED)
find_library(XROOTD_LIBRARY XrdCl REQUIRED)
add_library(talvik_xrootd MODULE xrootd_server.cpp)
target_include_directories(talvik_xrootd SYSTEM PRIVATE ${XROOTD_INCLUDE_DIRECTORY})
target_link_libraries(talvik_xrootd PRIVATE talvik_transfer ${XROOTD_LIBRARY})
set_target_properties(talvik_xrootd PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
install(TARGETS talvik_xrootd LIBRARY DESTINATION lib/talvik)
