add_executable(talvik_generate_run EXCLUDE_FROM_ALL generate_run.cpp ../unit/audit/recorded_run.cpp
  ../unit/audit/single_outcomes.cpp)
target_include_directories(talvik_generate_run PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(talvik_generate_run PRIVATE talvik_audit)
