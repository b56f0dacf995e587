#include "ledger/notice.h"

namespace talvik {

std::string_view get_severity_name(Severity severity) {
  constexpr std::array<std::string_view, 4> kNames = {"ok", "notice", "warning", "critical"};
  const auto index = static_cast<size_t>(severity);
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string_view get_notice_kind_name(Notice::Kind kind) {
  constexpr std::array<std::string_view, 3> kNames = {"alarm", "cleared", "failover"};
  return kind < kNames.size() ? kNames[kind] : "unknown";
}

}  // namespace talvik
