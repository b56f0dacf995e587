# The plug-in through which a worker runs a selection that is a Python script.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter of the Python package")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Embed Development.Module)
find_package(pybind11 REQUIRED)

file(READ load_script.py load_script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS load_script.py)
file(CONFIGURE OUTPUT load_script.inc CONTENT "R\"python(@load_script@)python\"\n" @ONLY)

add_library(python_selection MODULE python_selection.cpp script_types.cpp)
target_include_directories(python_selection PRIVATE
  ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(python_selection PRIVATE TALVIK_PYTHON="${Python_EXECUTABLE}")
target_link_libraries(python_selection PRIVATE pybind11::headers Python::Python)
set_target_properties(python_selection PROPERTIES
  CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
install(TARGETS python_selection LIBRARY DESTINATION lib/talvik)
