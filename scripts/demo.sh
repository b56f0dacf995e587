#!/bin/bash
# Builds, takes a short run sized to this machine, and prints its summary and audit.
# The arguments go to `talvik run`, such as --set trigger.rate=3kHz.
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

./scripts/build.sh

# Each unit of scale adds 12 readouts and one filter. 32 units are close to the full fan-in.
scale=$(count_jobs)
scale=$((scale > 32 ? 32 : scale))
data_directory=$(mktemp -d -t talvik-demo.XXXXXX)
echo "The run's data stays in $data_directory."
build/bin/talvik run scenarios/demo.toml --data "$data_directory" \
  --set "cluster.readouts=$((12 * scale))" --set "cluster.filters=$((scale < 2 ? 2 : scale))" "$@"
echo "List each event's outcome with: build/bin/talvik outcomes $data_directory --run 1"
