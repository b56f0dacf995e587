// The check of `talvik ctl restart` compares the settings that the installed program would read
// with those of the running process, because the other nodes would refuse a difference.
#pragma once

#include "config/config.h"

namespace talvik {

/// The environment variable in which the check gets the result of format_running_settings. Every
/// release must read it.
inline constexpr const char* kRunningSettingsVariable = "TALVIK_RUNNING_SETTINGS";

/// Returns a line "KEY=VALUE" for each setting that the successor of node `id` must keep.
std::string format_running_settings(const Config& config, NodeId id);

/// Throws InputError if `config` and this build change one of `running_settings`.
void check_running_settings(const Config& config, NodeId id, const std::string& running_settings);

}  // namespace talvik
