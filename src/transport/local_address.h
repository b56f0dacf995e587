#pragma once

#include "config/tables/cluster_config.h"

namespace talvik {

/// Returns why a listener cannot bind to `endpoint`, or nothing if it can.
std::optional<std::string> find_bind_error(const Endpoint& endpoint);

/// True if `host` is an address, or the name of an address, of this machine.
inline bool is_local_address(const std::string& host) { return !find_bind_error({host, 0}); }

}  // namespace talvik
