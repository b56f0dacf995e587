#include "service/control/alarm_log.h"

#include <nlohmann/json.hpp>

#include "service/control/command_json.h"

namespace talvik {
namespace {

// These two bound the notices of an alarm that flaps, or that moves from node to node.
constexpr Duration kClearDelay = 3s;
constexpr Duration kNodeChangeInterval = 30s;
constexpr size_t kMaxPendingCount = 2000;

/// A message may quote a plug-in, so it can be of any length and encoding.
std::string sanitize_message(const std::string& message) {
  using nlohmann::json;
  const json prefix = message.substr(0, kMaxCommentLength);
  return json::parse(prefix.dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace

void AlarmLog::update_alarms(const std::vector<Finding>& alarms, Duration unix_time) {
  // The wall clock may step back.
  const auto get_age = [&](int64_t time_ns) { return abs(unix_time - Duration(time_ns)); };
  for (OpenAlarm& open : open_alarms_) {
    if (open.absent_since_ns == 0) open.absent_since_ns = unix_time.count();
  }
  for (const Finding& alarm : alarms) {
    const auto match = std::ranges::find_if(
        open_alarms_, [&](const OpenAlarm& open) { return open.notice.code == alarm.code; });
    OpenAlarm& open = match != open_alarms_.end() ? *match : open_alarms_.emplace_back();
    open.absent_since_ns = 0;
    const std::string node = alarm.node ? format_node_id(*alarm.node) : "";
    if (alarm.severity > open.notice.severity ||
        (node != open.notice.node && get_age(open.notice.unix_time_ns) >= kNodeChangeInterval)) {
      open.notice = {.unix_time_ns = unix_time.count(),
                     .severity = alarm.severity,
                     .code = std::string(alarm.code),
                     .node = node,
                     .message = sanitize_message(alarm.message)};
      add_notice(open.notice);
    }
  }
  std::erase_if(open_alarms_, [&](const OpenAlarm& open) {
    if (open.absent_since_ns == 0 || get_age(open.absent_since_ns) < kClearDelay) return false;
    cleared_alarms_[open.notice.code] = open.notice.unix_time_ns;
    add_notice({.unix_time_ns = open.absent_since_ns,
                .kind = Notice::kCleared,
                .code = open.notice.code,
                .node = open.notice.node,
                .message = open.notice.message});
    return true;
  });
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
