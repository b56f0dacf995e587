#include "ledger/notice.h"

namespace talvik {

std::string_view get_severity_name(Severity severity) {
  constexpr std::array<std::string_view, 4> kNames = {"ok", "notice", "warning", "critical"};
  const auto index = static_cast<size_t>(severity);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string_view get_notice_kind_name(Notice::Kind kind) {
  constexpr std::array<std::string_view, 5> kNames = {"alarm", "cleared", "leadership", "recovery",
                                                      "deletion"};
  return kind < kNames.size() ? kNames[kind] : "unknown";
}

void update_open_alarms(std::vector<Notice>& open_alarms, const Notice& notice) {
  constexpr size_t kMaxOpenCount = 64;  // Bounds the checkpoint.
  std::erase_if(open_alarms, [&](const Notice& open) { return open.code == notice.code; });
  if (notice.kind == Notice::kAlarm && open_alarms.size() < kMaxOpenCount) {
    open_alarms.push_back(notice);
  }
}

}  // namespace talvik
