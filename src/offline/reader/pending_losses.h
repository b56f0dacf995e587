// The luminosity blocks that a transfer from a stopped cluster has written without some events. No
// manager could commit that, so the data directory lists them until the launcher next starts one.
#pragma once

#include <filesystem>
#include <map>

#include "base/types.h"

namespace talvik {

/// The blocks of each run, in order.
using PendingLosses = std::map<RunNumber, std::vector<uint32_t>>;

PendingLosses read_pending_losses(const std::filesystem::path& data_directory);
/// These throw std::system_error on failure.
void add_pending_loss(const std::filesystem::path& data_directory, RunNumber run, uint32_t block);
void remove_pending_loss(const std::filesystem::path& data_directory, RunNumber run,
                         uint32_t block);

}  // namespace talvik
