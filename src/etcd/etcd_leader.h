#pragma once

#include <optional>

#include "etcd/etcd_endpoints.h"

namespace talvik {

/// Returns the index of the member that is the Raft leader in the highest term, or `std::nullopt`
/// if no member that answers within `etcd.request_timeout` is a leader.
std::optional<uint16_t> find_etcd_leader(const EtcdSettings& settings);

}  // namespace talvik
