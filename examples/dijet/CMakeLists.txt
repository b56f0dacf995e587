# Builds against an installed Talvik: pass -DCMAKE_PREFIX_PATH=PREFIX unless PREFIX is standard.
cmake_minimum_required(VERSION 3.25)
project(talvik_dijet_example LANGUAGES CXX)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

find_path(TALVIK_INCLUDE_DIRECTORY talvik/plugin.hpp REQUIRED)
find_library(HEPMC3_LIBRARY HepMC3 REQUIRED)
find_library(FASTJET_LIBRARY fastjet REQUIRED)
find_package(nlohmann_json REQUIRED)
include_directories(${TALVIK_INCLUDE_DIRECTORY})

add_library(digitizer STATIC digitizer.cpp)
target_link_libraries(digitizer PUBLIC ${HEPMC3_LIBRARY})
add_library(dijet_trigger STATIC dijet_trigger.cpp)
target_link_libraries(dijet_trigger PUBLIC ${FASTJET_LIBRARY})

add_library(hepmc_source MODULE hepmc_source.cpp)
target_link_libraries(hepmc_source PRIVATE digitizer nlohmann_json::nlohmann_json)
add_library(dijet_selection MODULE dijet_selection.cpp)
target_link_libraries(dijet_selection PRIVATE dijet_trigger nlohmann_json::nlohmann_json)
add_library(dijet_background_selection MODULE dijet_selection.cpp)
target_compile_definitions(dijet_background_selection PRIVATE DIJET_IN_BACKGROUND)
target_link_libraries(dijet_background_selection PRIVATE dijet_trigger nlohmann_json::nlohmann_json)
add_executable(select_offline select_offline.cpp)
target_link_libraries(select_offline PRIVATE digitizer dijet_trigger)

# Relative paths in a scenario start at its directory.
configure_file(scenario.toml scenario.toml @ONLY)
