#!/bin/bash
# Usage: fuzz.sh [SECONDS] [TARGET...]
# Builds with clang, ASan and UBSan in build/fuzz, runs simulator seeds, then runs the libFuzzer
# targets side by side. Corpora, logs and failing inputs stay in build/fuzz/results.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

seconds=${1:-60}
targets=("${@:2}")
((${#targets[@]} > 0)) || mapfile -t targets < <(basename -s _fuzzer.cpp tests/fuzz/*_fuzzer.cpp)
jobs=${CMAKE_BUILD_PARALLEL_LEVEL:-$(count_jobs)}
results=build/fuzz/results

install_packages build test fuzz
cmake -S . -B build/fuzz -G Ninja --log-level=WARNING -DTALVIK_LIBFUZZER=ON \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS="-fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS"
cmake --build build/fuzz --parallel "$jobs" --target talvik_fuzzers talvik_simulate
build/fuzz/bin/talvik_simulate --count 200 --jobs "$jobs"
build/fuzz/bin/talvik_fuzz_corpus "$results"

declare -A processes
for target in "${targets[@]}"; do
  "build/fuzz/bin/talvik_fuzz_$target" -max_total_time="$seconds" -timeout=10 \
    -artifact_prefix="$results/$target-" "$results/$target" 2>"$results/$target.log" &
  processes[$target]=$!
done
status=0
for target in "${targets[@]}"; do
  wait "${processes[$target]}" || status=1
  echo "$target: $(tail -n 1 "$results/$target.log")"
done
exit "$status"
