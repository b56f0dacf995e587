#include "service/control/alarm_log.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "config/syntax/node_list.h"
#include "service/control/command_json.h"

namespace talvik {
namespace {

// These two bound the notices of an alarm that flaps, or whose nodes come and go.
constexpr Duration kClearDelay = 3s;
constexpr Duration kNodeChangeInterval = 30s;
constexpr size_t kMaxPendingCount = 2000;

bool needs_node_reports(std::string_view code) {
  return code != "log_unavailable" && code != "etcd_full" && code != "frequent_failover" &&
         code != "busy";
}

/// The wall clock may step back.
Duration get_age(int64_t time_ns, Duration unix_time) { return abs(unix_time - Duration(time_ns)); }

/// A message may quote a plug-in, so it can be of any length and encoding. A long one keeps its
/// end, because the condition follows the list of nodes.
std::string sanitize_message(std::string message, size_t max_length) {
  using nlohmann::json;
  constexpr std::string_view kEllipsis = " ... ";
  if (message.size() > max_length)
    message.replace(max_length * 3 / 4, message.size() - max_length + kEllipsis.size(), kEllipsis);
  return json::parse(json(message).dump(-1, ' ', false, json::error_handler_t::replace));
}

std::set<AlarmSubject> subtract_subjects(std::set<AlarmSubject> subjects,
                                         const std::set<AlarmSubject>& others) {
  std::erase_if(subjects, [&](const AlarmSubject& subject) { return others.contains(subject); });
  return subjects;
}

/// Returns a text such as "; new: filter:2", or nothing without `subjects`.
std::string format_change(std::string_view label, const std::set<AlarmSubject>& subjects) {
  if (subjects.empty()) return {};
  std::vector<std::string> names;
  std::map<Role, IndexList> nodes;
  for (const AlarmSubject& subject : subjects) {
    if (const auto* node = std::get_if<NodeId>(&subject)) {
      nodes[node->role].push_back(node->index);
    } else {
      names.push_back(std::get<std::string>(subject));
    }
  }
  for (const auto& [role, indices] : nodes) names.push_back(format_nodes(role, indices));
  return sanitize_message(fmt::format("; {}: {}", label, fmt::join(names, ", ")),
                          kMaxCommentLength / 4);
}

Notice create_notice(const Finding& alarm, const std::string& changes, Duration unix_time) {
  return {.unix_time_ns = unix_time.count(),
          .severity = alarm.severity,
          .code = std::string(alarm.code),
          .node = alarm.node ? format_node_id(*alarm.node) : "",
          .message = sanitize_message(alarm.message, kMaxCommentLength - changes.size()) + changes};
}

}  // namespace

void AlarmLog::update_alarms(const std::vector<Finding>& alarms, Duration unix_time,
                             bool has_all_reports) {
  const auto is_known = [&](std::string_view code) {
    return has_all_reports || !needs_node_reports(code);
  };
  for (OpenAlarm& open : open_alarms_) {
    if (open.absent_since_ns == 0 && is_known(open.notice.code))
      open.absent_since_ns = unix_time.count();
  }
  for (const Finding& alarm : alarms) {
    if (!is_known(alarm.code)) continue;
    const auto match = std::ranges::find_if(
        open_alarms_, [&](const OpenAlarm& open) { return open.notice.code == alarm.code; });
    update_alarm(match != open_alarms_.end() ? *match : open_alarms_.emplace_back(), alarm,
                 unix_time);
  }
  std::erase_if(open_alarms_, [&](const OpenAlarm& open) {
    if (open.absent_since_ns == 0 || !is_known(open.notice.code) ||
        get_age(open.absent_since_ns, unix_time) < kClearDelay)
      return false;
    cleared_alarms_[open.notice.code] = open.notice.unix_time_ns;
    const Notice last =
        open.latest ? create_notice(*open.latest, format_change("again", open.added_subjects), {})
                    : open.notice;
    add_notice({.unix_time_ns = open.absent_since_ns,
                .kind = Notice::kCleared,
                .code = last.code,
                .node = last.node,
                .message = last.message});
    return true;
  });
}

void AlarmLog::update_alarm(OpenAlarm& open, const Finding& alarm, Duration unix_time) {
  Subjects subjects(alarm.subjects.begin(), alarm.subjects.end());
  if (alarm.node) subjects.insert(*alarm.node);
  const Notice plain_notice = create_notice(alarm, "", unix_time);
  // Of a replaced manager's alarm, only its notice is known.
  const bool is_logged =
      open.notice.message.starts_with(plain_notice.message) ||
      (subjects.size() == 1 && alarm.node && open.notice.node == plain_notice.node);
  if (!open.latest && is_logged) open.logged_subjects = open.named_subjects = subjects;
  const bool is_first = !open.latest;
  open.latest = alarm;
  open.absent_since_ns = 0;
  open.added_subjects.merge(subtract_subjects(subjects, open.logged_subjects));
  const bool has_changed = !open.added_subjects.empty() || subjects != open.logged_subjects;
  if (alarm.severity <= open.notice.severity &&
      std::ranges::includes(open.named_subjects, subjects) &&
      (!has_changed || get_age(open.notice.unix_time_ns, unix_time) < kNodeChangeInterval)) {
    return;
  }
  std::string changes = is_first ? "" : format_change("new", open.added_subjects);
  open.logged_subjects.merge(std::exchange(open.added_subjects, {}));
  changes += format_change("no longer", subtract_subjects(open.logged_subjects, subjects));
  open.logged_subjects = subjects;
  open.named_subjects.insert(subjects.begin(), subjects.end());
  open.notice = create_notice(alarm, changes, unix_time);
  add_notice(open.notice);
}

void AlarmLog::add_notice(Notice notice) {
  if (pending_notices_.size() < kMaxPendingCount) pending_notices_.push_back(std::move(notice));
}

void AlarmLog::confirm_notices(size_t count) {
  pending_notices_.erase(pending_notices_.begin(),
                         pending_notices_.begin() + static_cast<ptrdiff_t>(count));
}

void AlarmLog::adopt_alarms(const std::vector<Notice>& open_alarms) {
  for (const Notice& notice : open_alarms) {
    const auto has_code = [&](const Notice& other) { return other.code == notice.code; };
    if (cleared_alarms_[notice.code] != notice.unix_time_ns &&
        std::ranges::none_of(pending_notices_, has_code) &&
        std::ranges::none_of(open_alarms_, has_code, &OpenAlarm::notice)) {
      open_alarms_.push_back({notice});
    }
  }
}

void AlarmLog::resume_from(std::vector<Notice> open_alarms) {
  for (const Notice& notice : pending_notices_) update_open_alarms(open_alarms, notice);
  open_alarms_.clear();
  for (Notice& notice : open_alarms) open_alarms_.push_back({std::move(notice)});
}

}  // namespace talvik
