// The messages in which a node asks whether its directory is its disk according to the ledger.
#pragma once

#include "ledger/records.h"
#include "wire/message_types.h"

namespace talvik {

/// Trigger or storage to manager, in answer to each ManagerStatus, until a DiskResult accepts it.
struct DiskReport {
  static constexpr MessageType kType = MessageType::kDiskReport;
  uint64_t disk_id = 0;               ///< 0 if the directory is not formatted.
  std::string format_command;         ///< For the operator of the node's host.
  LedgerId ledger_id = 0;             ///< That of the directory's files, or 0.
  bool is_adopted = false;            ///< See DiskLabel. Only then do the next two fields matter.
  uint64_t archived_incarnation = 0;  ///< A storage node's own latest one in its archive.
  RunNumber last_run = 0;             ///< Of the trigger's records.
  TALVIK_FIELDS(disk_id, format_command, ledger_id, is_adopted, archived_incarnation, last_run)
};

/// Manager to the sender of a DiskReport, unless the disk awaits its commit.
struct DiskResult {
  static constexpr MessageType kType = MessageType::kDiskResult;
  std::string refusal;  ///< With advice for the operator. Empty if the ledger records the disk.
  TALVIK_FIELDS(refusal)
};

inline std::string describe_unformatted_disk(const std::string& format_command) {
  return "its directory is not formatted; mount its disk or, if the disk is new, run `" +
         format_command + "`";
}

inline std::string describe_replaced_disk(const std::string& format_command) {
  return "its directory is not the disk on which it last ran; mount that disk, or give it up with "
         "`" +
         format_command + " --renew`";
}

}  // namespace talvik
