#include "service/control/cluster_monitor.h"

#include <fmt/core.h>

#include "base/periodic_task.h"
#include "http/client.h"
#include "service/control/command_json.h"
#include "service/control/routes.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kRequestTimeout = 700ms;
constexpr Duration kStandbyTimeout = 6s;

struct SharedState {
  SharedActivity activity;
  std::vector<Notice> pending_notices;
  std::vector<uint16_t> silent_managers;
  std::optional<std::vector<RunClockReading>> run_clocks;
  TALVIK_FIELDS(activity, pending_notices, silent_managers, run_clocks)
};

Duration get_max_backlog_age(const Config& config) {
  // A block waits for its segments to be published, and several blocks are written at a time.
  return 2 * config.storage.segment_max_age + 10 * config.trigger.luminosity_block + 5s;
}

}  // namespace

ClusterMonitor::ClusterMonitor(const Config& config, uint16_t manager, const TargetProxy& proxy)
    : config_(config),
      manager_(manager),
      proxy_(proxy),
      client_(config),
      sampler_(
          start_periodic_task("sampling the status", kSampleInterval, [this] { take_sample(); })),
      sender_(start_periodic_task("recording alarms", kSampleInterval, [this] {
        copy_active_state();
        commit_notices();
      })) {}

std::optional<ClusterStatus> ClusterMonitor::get_status() const {
  std::optional<ClusterStatus> status = proxy_.get_status();
  if (!status) return std::nullopt;
  // A new manager knows the committed outcomes before the trigger has reported to it.
  status->triggered = std::max(status->triggered, count_decided_events(*status));
  if (config_.playback) status->playback_run = config_.playback->run;
  status->transfer.max_backlog_age = get_max_backlog_age(config_);
  {
    const std::lock_guard lock(mutex_);
    status->transfer.backlog_age = backlog_clock_.measure_age(*status, get_monotonic_time());
  }
  // A paused standby keeps its connection open.
  std::vector<uint16_t> unreachable;
  const std::lock_guard lock(mutex_);
  for (uint16_t index = 0; index < status->manager_count; ++index) {
    const auto copy = copy_times_.find(index);
    // A manager that has not listened for the whole timeout keeps the earlier verdict.
    const bool is_silence_known =
        status->listening_time >= kStandbyTimeout ||
        (status->active && std::ranges::count(silent_managers_, index) > 0);
    const bool has_copied =
        copy != copy_times_.end() && get_monotonic_time() - copy->second <= kStandbyTimeout;
    const bool is_silent = (is_silence_known && !has_copied) ||
                           std::ranges::count(status->unreachable_managers, index) > 0;
    if (index != manager_ && is_silent) unreachable.push_back(index);
  }
  status->unreachable_managers = std::move(unreachable);
  return status;
}

Bytes ClusterMonitor::share_state(uint16_t standby) {
  const std::lock_guard lock(mutex_);
  if (standby < config_.cluster.managers) copy_times_[standby] = get_monotonic_time();
  return encode(SharedState{history_.share_activity(get_monotonic_time()),
                            log_.get_pending_notices(), silent_managers_,
                            backlog_clock_.share_readings(get_monotonic_time())});
}

void ClusterMonitor::take_sample() {
  const std::optional<ClusterStatus> status = get_status();
  history_.add_status(status, get_monotonic_time(), to_seconds(get_unix_time()));
  const std::lock_guard lock(mutex_);
  followed_manager_.reset();
  if (!status) return;
  if (!status->active) {
    if (status->epoch != 0 && status->refusal.empty()) followed_manager_ = status->active_manager;
    return;
  }
  silent_managers_ = status->unreachable_managers;
  if (std::exchange(active_epoch_, status->epoch) != status->epoch) record_leadership(*status);
  const RecentActivity activity = history_.get_recent_activity();
  std::vector<Finding> alarms = find_alarms(*status, activity);
  if (std::optional<Finding> busy = explain_busy(*status, activity, alarms))
    alarms.push_back(std::move(*busy));
  log_.adopt_alarms(status->open_alarms);
  log_.update_alarms(alarms, get_unix_time(),
                     /*has_all_reports=*/status->listening_time >= kReportTimeout);
}

void ClusterMonitor::record_leadership(const ClusterStatus& status) {
  const std::string node = format_node_id({Role::kManager, manager_});
  Notice notice{.unix_time_ns = (get_unix_time() - status.epoch_age).count(),
                .kind = Notice::kLeadership,
                .severity = Severity::kNotice,
                .code = "activation",
                .node = node,
                .message = fmt::format("{} became active in epoch {}", node, status.epoch)};
  if (std::optional<Predecessor> predecessor = std::exchange(predecessor_, std::nullopt)) {
    for (Notice& pending : predecessor->pending_notices) log_.add_notice(std::move(pending));
    notice.severity = Severity::kWarning;
    notice.code = "failover";
    notice.message += fmt::format(", in place of manager:{}", predecessor->manager);
  }
  log_.add_notice(std::move(notice));
  log_.resume_from(status.open_alarms);
}

void ClusterMonitor::copy_active_state() {
  std::unique_lock lock(mutex_);
  const uint16_t active = followed_manager_.value_or(manager_);
  lock.unlock();
  if (active == manager_ || active >= config_.cluster.managers) return;
  const httplib::Result result =
      send_http_request(config_, {Role::kManager, active},
                        fmt::format("{}?manager={}", kStandbyStatePath, manager_), kRequestTimeout);
  if (!result || result->status != 200) return;
  std::optional<SharedState> state = decode<SharedState>(view_text(result->body));
  lock.lock();
  if (!state || followed_manager_ != active) return;
  history_.inherit_activity(std::move(state->activity), get_monotonic_time());
  silent_managers_ = std::move(state->silent_managers);
  if (state->run_clocks) backlog_clock_.inherit_readings(*state->run_clocks, get_monotonic_time());
  predecessor_ = {active, std::move(state->pending_notices)};
}

void ClusterMonitor::commit_notices() {
  std::unique_lock lock(mutex_);
  Command command{.kind = Command::kRecordNotices, .notices = log_.get_pending_notices()};
  lock.unlock();
  if (command.notices.empty()) return;
  command.notices.resize(std::min(command.notices.size(), kMaxNoticesPerCommand));
  if (client_.submit_command(command, kRequestTimeout).status != CommandResult::kCommitted) return;
  lock.lock();
  log_.confirm_notices(command.notices.size());
}

}  // namespace talvik
