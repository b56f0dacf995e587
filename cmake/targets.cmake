# Builds the static library talvik_<name> from the .cpp files of the current directory, and of its
# subdirectories that have no CMakeLists.txt. The remaining arguments are its dependencies.
function(talvik_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp */*.cpp)
  file(GLOB component_files */CMakeLists.txt)
  foreach(component_file IN LISTS component_files)
    cmake_path(GET component_file PARENT_PATH component_directory)
    file(GLOB component_sources ${component_directory}/*.cpp)
    list(REMOVE_ITEM sources ${component_sources})
  endforeach()
  add_library(talvik_${name} STATIC ${sources})
  target_include_directories(talvik_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(talvik_${name} PUBLIC ${ARGN})
  # With -fPIC alone, GCC inlines no function that has external linkage.
  target_compile_options(talvik_${name} PRIVATE -fno-semantic-interposition -fno-plt)
  set_property(GLOBAL APPEND PROPERTY TALVIK_LIBRARIES talvik_${name})
endfunction()

# Links `target` with every talvik_add_library library, once all directories have been read.
function(talvik_link_all target)
  cmake_language(EVAL CODE
    "cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL talvik_link_libraries ${target})")
endfunction()

function(talvik_link_libraries target)
  get_property(libraries GLOBAL PROPERTY TALVIK_LIBRARIES)
  target_link_libraries(${target} PRIVATE ${libraries})
endfunction()
