#pragma once

#include "base/node_id.h"

namespace talvik {

enum class Severity : uint8_t { kOk, kNotice, kWarning, kCritical };
std::string_view get_severity_name(Severity severity);

/// A line of the shift's history that is not an operator's command. It affects no outcome. A
/// manager that gets no answer may commit it again, with the same `unix_time_ns`.
struct Notice {
  enum Kind : uint8_t {
    kAlarm,       ///< The alarm `code` began, became more severe, or names another node.
    kCleared,     ///< It ended.
    kLeadership,  ///< `node` became the active manager.
    kRecovery,    ///< The manager took the step `code` of a recovery, in the same entry.
    kDeletion,    ///< A prune or retirement was confirmed only after its receipt had expired.
  };
  RunNumber run = 0;         ///< The current or last run when it was committed.
  int64_t unix_time_ns = 0;  ///< When a manager observed it, which may be long before the commit.
  Kind kind = kAlarm;
  Severity severity = Severity::kOk;
  std::string code;
  std::string node;  ///< Such as "storage:1", or empty.
  std::string message;
  TALVIK_FIELDS(run, unix_time_ns, kind, severity, code, node, message)
};

std::string_view get_notice_kind_name(Notice::Kind kind);

/// Keeps in `open_alarms` the latest kAlarm notice of each code that has not been cleared.
void update_open_alarms(std::vector<Notice>& open_alarms, const Notice& notice);

}  // namespace talvik
