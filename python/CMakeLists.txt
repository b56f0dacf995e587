# The package `talvik`, in build/python, for the distribution's interpreter and its NumPy.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter of the Python package")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

Python_add_library(talvik_python MODULE WITH_SOABI bindings.cpp)
target_link_libraries(talvik_python PRIVATE talvik_reader pybind11::headers)
set_target_properties(talvik_python PROPERTIES
  OUTPUT_NAME _reader CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/python/talvik)

Python_add_library(talvik_python_cluster MODULE WITH_SOABI cluster_bindings.cpp)
target_link_libraries(talvik_python_cluster PRIVATE talvik_http pybind11::headers)
set_target_properties(talvik_python_cluster PROPERTIES
  OUTPUT_NAME _cluster CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/python/talvik)
add_dependencies(talvik_python talvik_python_cluster)

file(GLOB package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
  talvik/*.py talvik/*.pyi talvik/py.typed)
foreach(file IN LISTS package_files)
  configure_file(${file} ${PROJECT_BINARY_DIR}/python/${file} COPYONLY)
endforeach()
install(TARGETS talvik_python talvik_python_cluster
  LIBRARY DESTINATION lib/python3/dist-packages/talvik)
install(FILES ${package_files} DESTINATION lib/python3/dist-packages/talvik)
