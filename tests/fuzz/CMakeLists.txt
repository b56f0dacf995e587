option(TALVIK_LIBFUZZER "Link the fuzz targets with libFuzzer; see scripts/fuzz.sh" OFF)

add_library(talvik_fuzz_support OBJECT constant_checksum.cpp corpus.cpp etcd_corpus.cpp
  transfer_corpus.cpp)
target_link_libraries(talvik_fuzz_support PUBLIC talvik_simulation talvik_etcd talvik_control
  talvik_audit talvik_transfer)
target_compile_definitions(talvik_fuzz_support PRIVATE TALVIK_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
add_library(talvik_fuzz_mutator OBJECT mutate_corpus.cpp)
target_link_libraries(talvik_fuzz_mutator PRIVATE talvik_simulation)

add_executable(talvik_fuzz_corpus write_corpus.cpp)
target_link_libraries(talvik_fuzz_corpus PRIVATE talvik_fuzz_support)
add_custom_target(talvik_fuzzers DEPENDS talvik_fuzz_corpus)

foreach(name wire node event_file ledger trigger_record lineage dataset
    etcd_files supervisor transferred_files http command menu config)
  add_executable(talvik_fuzz_${name} ${name}_fuzzer.cpp)
  target_link_libraries(talvik_fuzz_${name} PRIVATE talvik_fuzz_support)
  add_dependencies(talvik_fuzzers talvik_fuzz_${name})
  if(TALVIK_LIBFUZZER)
    target_link_options(talvik_fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    target_link_libraries(talvik_fuzz_${name} PRIVATE talvik_fuzz_mutator)
    add_test(NAME fuzz_${name} COMMAND talvik_fuzz_${name} ${name})
  endif()
endforeach()
