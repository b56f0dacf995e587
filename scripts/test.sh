#!/bin/bash
# Installs the dependencies, builds, and runs all tests. The arguments go to ctest.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build test
build_project -DTALVIK_BUILD_TESTS=ON
# ctest does not print why it skips a test.
tests/support/require_private_network.sh || true
TALVIK_TEST_CORES=$(count_cores)
export TALVIK_TEST_CORES
ctest --test-dir build --output-on-failure --no-tests=error \
  --parallel $(((TALVIK_TEST_CORES + 7) / 8)) "$@"
