#include "offline/reader/pending_losses.h"

#include <fmt/core.h>

#include <regex>

#include "base/paths.h"
#include "offline/reader/local_files.h"
#include "wire/command.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

// The files are directly in the data directory, so that its owner can remove those of any user.
fs::path get_path(const fs::path& data_directory, RunNumber run, uint32_t block) {
  return data_directory / fmt::format("pending-loss-{:06}-{:06}", run, block);
}

}  // namespace

PendingLosses read_pending_losses(const fs::path& data_directory) {
  static const std::regex pattern(R"(pending-loss-(\d{6,9})-(\d{6,9}))");
  PendingLosses losses;
  for (const std::string& name : list_names(data_directory)) {
    if (std::smatch match; std::regex_match(name, match, pattern))
      losses[std::stoi(match[1])].push_back(std::stoi(match[2]));
  }
  return losses;
}

void add_pending_loss(const fs::path& data_directory, RunNumber run, uint32_t block) {
  replace_file(get_path(data_directory, run, block), "");
}

void remove_pending_loss(const fs::path& data_directory, RunNumber run, uint32_t block) {
  if (fs::remove(get_path(data_directory, run, block))) sync_path(data_directory);
}

void commit_pending_losses(const fs::path& data_directory,
                           const std::function<CommandResult(const Command&)>& submit_command) {
  for (const auto& [run, blocks] : read_pending_losses(data_directory)) {
    const CommandResult result =
        submit_command({.kind = Command::kRecordTransfer, .run = run, .lost_blocks = blocks});
    if (result.status != CommandResult::kCommitted) throw std::runtime_error(result.message);
    for (const uint32_t block : blocks) remove_pending_loss(data_directory, run, block);
  }
}

}  // namespace talvik
