// The luminosity blocks that a transfer from a stopped cluster has written without some events. No
// manager could commit that, so the data directory lists them until its storage nodes run again.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "base/types.h"

namespace talvik {

struct Command;
struct CommandResult;

/// The blocks of each run, in order.
using PendingLosses = std::map<RunNumber, std::vector<uint32_t>>;

PendingLosses read_pending_losses(const std::filesystem::path& data_directory);
/// These throw std::system_error on failure.
void add_pending_loss(const std::filesystem::path& data_directory, RunNumber run, uint32_t block);
void remove_pending_loss(const std::filesystem::path& data_directory, RunNumber run,
                         uint32_t block);
/// Removes the losses that `submit_command` commits. Throws std::runtime_error if it fails.
void commit_pending_losses(const std::filesystem::path& data_directory,
                           const std::function<CommandResult(const Command&)>& submit_command);

}  // namespace talvik
