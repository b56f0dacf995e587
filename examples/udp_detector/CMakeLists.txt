# Builds against an installed Talvik: pass -DCMAKE_PREFIX_PATH=PREFIX unless PREFIX is standard.
cmake_minimum_required(VERSION 3.25)
project(talvik_udp_detector_example LANGUAGES CXX)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

# The emulator uses nothing of Talvik.
find_package(CLI11 REQUIRED)
add_executable(detector_emulator emulator/main.cpp emulator/front_end.cpp emulator/trigger_unit.cpp)
target_include_directories(detector_emulator PRIVATE .)
target_link_libraries(detector_emulator PRIVATE CLI11::CLI11)

find_path(TALVIK_INCLUDE_DIRECTORY talvik/trigger.hpp REQUIRED)
find_package(nlohmann_json REQUIRED)
add_library(detector_address STATIC detector_address.cpp)
target_link_libraries(detector_address PRIVATE nlohmann_json::nlohmann_json)
foreach(plugin udp_trigger udp_source energy_selection)
  add_library(${plugin} MODULE ${plugin}.cpp)
  target_include_directories(${plugin} PRIVATE ${TALVIK_INCLUDE_DIRECTORY})
  target_link_libraries(${plugin} PRIVATE detector_address nlohmann_json::nlohmann_json)
endforeach()

# Relative paths in a scenario start at its directory.
configure_file(scenario.toml scenario.toml COPYONLY)
configure_file(calibration.toml calibration.toml @ONLY)
