# shellcheck shell=bash
# Functions that the scripts share. Sourcing this file changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "This command needs root, and sudo is not installed: $*" >&2
    return 1
  fi
}

# Installs the missing packages of scripts/packages.txt whose group is one of the arguments.
install_packages() {
  local name group missing=()
  while read -r name group; do
    [[ -n $name && $name != \#* && " $* " == *" ${group:-build} "* ]] || continue
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$name" 2>/dev/null) != installed* ]]; then
      missing+=("$name")
    fi
  done <scripts/packages.txt
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}"
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
  # These packages start a system service, but Talvik and its tests start their own instances.
  for name in "${missing[@]}"; do
    case $name in
      etcd-server | prometheus)
        run_as_root service "${name%-server}" stop
        run_as_root update-rc.d "${name%-server}" disable
        ;;
    esac
  done
}

# Prints the cores that this process may use, within its control group's quota.
count_cores() {
  local cores quota=max period
  cores=$(nproc)
  if [[ -r /sys/fs/cgroup/cpu.max ]]; then read -r quota period </sys/fs/cgroup/cpu.max; fi
  if [[ $quota != max ]] && ((quota < cores * period)); then
    cores=$(((quota + period - 1) / period))
  fi
  echo "$cores"
}

# Prints the number of compilers to run at once: one per core and per 1.25 GiB of memory.
count_jobs() {
  local cores jobs memory_kib limit=max
  cores=$(count_cores)
  memory_kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  if [[ -r /sys/fs/cgroup/memory.max ]]; then limit=$(</sys/fs/cgroup/memory.max); fi
  if [[ $limit != max ]] && ((limit / 1024 < memory_kib)); then memory_kib=$((limit / 1024)); fi
  jobs=$((memory_kib / 1310720))
  echo $((jobs < 1 ? 1 : jobs < cores ? jobs : cores))
}

# Configures and builds in build/. The arguments are CMake options.
build_project() {
  CMAKE_GENERATOR=Ninja cmake -S . -B build --log-level=WARNING -DCMAKE_BUILD_TYPE=Release "$@"
  cmake --build build --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(count_jobs)}"
}
