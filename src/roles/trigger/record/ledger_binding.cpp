#include "roles/trigger/record/ledger_binding.h"

#include "base/file_replacement.h"
#include "base/log.h"
#include "format/segment_file.h"
#include "ledger/ledger_id_file.h"

namespace talvik {
namespace {

constexpr Duration kRetryInterval = 1s;

// A run that the ledger has not reached is another cluster's, and must not be continued later.
void bind_disk(FileSystem& disk, LedgerId ledger_id, RunNumber last_run) {
  for (const std::string& name : disk.list_directory("")) {
    if (parse_run_directory_name(name).value_or(0) <= last_run) continue;
    const std::string target = fmt::format("before-{:016x}-{}", ledger_id, name);
    disk.rename_file(name, target);
    spdlog::error("{} is not in the ledger, and is kept as {}", name, target);
  }
  disk.sync_directory("");
  replace_file(disk, kLedgerIdFile, encode_ledger_id_file(ledger_id));
}

}  // namespace

void LedgerBinding::handle_status(const ManagerStatus& status, Time now) {
  if (!needs_job_ || now < retry_time_) return;
  needs_job_ = false;
  disk_.submit([ledger_id = status.ledger_id,
                run = status.run](FileSystem& disk) { bind_disk(disk, ledger_id, run); },
               [this](std::error_code error, Time time) {
                 needs_job_ = static_cast<bool>(error);
                 retry_time_ = time + kRetryInterval;
               });
}

}  // namespace talvik
