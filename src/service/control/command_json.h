// The JSON form of an operator's command.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "wire/command.h"

namespace talvik {

/// In Unicode characters.
inline constexpr size_t kMaxUserLength = 64;
inline constexpr size_t kMaxCommentLength = 1024;
inline constexpr size_t kMaxNoticesPerCommand = 64;

/// Throws InputError if a text is not UTF-8.
std::string encode_command(const Command& command);
/// Throws InputError, naming the member, unless `body` is a valid command for the cluster.
Command decode_command(const std::string& body, const Config& config);

}  // namespace talvik
