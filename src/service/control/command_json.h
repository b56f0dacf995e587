// The JSON form of an operator's command.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "wire/control.h"

namespace talvik {

inline constexpr size_t kMaxUserSize = 64;
inline constexpr size_t kMaxCommentSize = 1024;

std::string_view get_command_name(Command::Kind kind);
/// Returns the role of the node that `kind` applies to, if it has a target.
std::optional<Role> get_target_role(Command::Kind kind);

/// Throws InputError if `user` or `comment` is not UTF-8.
std::string encode_command(const Command& command);
/// Throws InputError, naming the member, unless `body` is a valid command for the cluster.
Command decode_command(const std::string& body, const Config& config);

}  // namespace talvik
