// The JSON form of ClusterStatus. A duration is a number of seconds, a node is "role:index".
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "wire/control.h"

namespace talvik {

nlohmann::json encode_status(const ClusterStatus& status);
/// Throws nlohmann::json::exception or InputError if `document` is not from encode_status.
ClusterStatus decode_status(const nlohmann::json& document);

/// Parses "role:index". Throws InputError for any other text.
NodeId parse_node_name(std::string_view name);

}  // namespace talvik
