#!/bin/bash
# Installs the build dependencies and builds the optimized build/bin/talvik.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build
build_project -DTALVIK_BUILD_TESTS=OFF
