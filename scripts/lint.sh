#!/bin/bash
# Checks the format, lint and types of all tracked sources.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

install_packages build test lint
# clang-tidy needs the compile commands and the generated headers.
build_project -DTALVIK_BUILD_TESTS=ON
status=0
git ls-files -z '*.c' '*.cpp' '*.h' '*.hpp' | xargs -0 clang-format --dry-run --Werror || status=1
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck || status=1
git ls-files -z '*.py' | xargs -0 -r /usr/bin/python3 -m flake8 || status=1
git ls-files -z '*.py' '*.pyi' ':!tests' | xargs -0 -r /usr/bin/python3 -m mypy || status=1
# Files outside the build, such as the examples, take the flags of the most similar file in it.
git ls-files -z '*.cpp' |
  xargs -0 -n 1 -P "$(count_jobs)" clang-tidy -p build --quiet \
    --extra-arg="-I$PWD/examples/udp_detector" 2>&1 |
  sed '/^[0-9]* warnings\? generated\.$/d' || status=1
exit "$status"
