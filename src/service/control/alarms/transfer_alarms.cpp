#include "service/control/alarms/alarm_list.h"

namespace talvik {

void check_transfer(AlarmList& alarms) {
  const TransferReport& transfer = alarms.status.transfer;
  if (!transfer.is_followed || transfer.backlog_age <= transfer.max_backlog_age) return;
  alarms.findings.push_back(
      {Severity::kWarning, "transfer_backlog", std::nullopt,
       fmt::format("The transfer is {:.0f} s and {:.3f} GB behind, in run {}",
                   to_seconds(transfer.backlog_age),
                   static_cast<double>(transfer.backlog_bytes) / 1e9, transfer.run),
       "Check that `talvik transfer --follow` runs, and read its errors."});
}

}  // namespace talvik
