#!/bin/bash
# Usage: require_private_network.sh [COMMAND...]
# Runs COMMAND if the kernel has every feature of the network testbed. Otherwise prints the missing
# feature and exits with 77. The probes use no Talvik code, so a bug there cannot skip its own test.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
hash unshare ip tc nft

unshare_options=(--net)
unshare --net true 2>/dev/null || unshare_options+=(--map-root-user)

# Runs the shell command $2, which uses the feature $1, in a new network namespace.
require_feature() {
  local output
  output=$(unshare "${unshare_options[@]}" sh -c "$2" 2>&1) && return
  echo "Skipping the tests that need a private network: no support for $1: ${output%%$'\n'*}"
  exit 77
}

require_feature "network namespaces" true
require_feature "writes to /proc/sys/net" "echo 1 >/proc/sys/net/ipv4/ip_forward"
require_feature "veth devices" "ip link add type veth"
require_feature "bridges" "ip link add type bridge"
require_feature "tap devices" "ip tuntap add mode tap"
require_feature "the tbf qdisc" "tc qdisc add dev lo root tbf rate 1mbit burst 10k limit 10k"
require_feature "nftables for IPv4" "nft add table ip probe"
require_feature "nftables on devices" "nft 'table netdev probe {
  chain loss { type filter hook ingress device lo priority 0; numgen random mod 2 0 drop; }; }'"
exec "$@"
