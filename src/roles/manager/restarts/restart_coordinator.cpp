#include "roles/manager/restarts/restart_coordinator.h"

#include "base/log.h"
#include "config/syntax/node_list.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 100ms;
// Each check starts a program, and each request and report is a message for the manager.
constexpr size_t kMaxConcurrentChecks = 200;
// Every filter hears of a drained storage node within this time.
constexpr Duration kSettleTime = 200ms;
// The other readouts follow the trial readout after this time without a missing fragment.
constexpr Duration kTrialTime = 1s;
// What a node still holds after this time is assigned again.
constexpr Duration kDrainTimeout = 5s;
// For one step, in addition to `selection.create_timeout`.
constexpr Duration kStepTimeout = 3min;

std::vector<NodeId> select_nodes_if(const std::vector<NodeId>& nodes, const auto& predicate) {
  std::vector<NodeId> selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected), predicate);
  return selected;
}

std::string describe_wait(std::string_view subject, const std::vector<NodeId>& nodes) {
  return nodes.empty() ? "" : fmt::format("{} {:.400}", subject, format_node_selectors(nodes));
}

}  // namespace

bool RestartCoordinator::is_due(Time now) const {
  return ledger_.restart.value.is_in_progress() && !step_.result && now >= poll_time_;
}

void RestartCoordinator::advance(const ClusterStatus& status, Time now) {
  poll_time_ = now + kPollInterval;
  if (remove_former_members()) return;
  const RestartView view{settings_, status, processes_, ledger_.restart.value, now};
  for (const NodeId node : view.restart.remaining_nodes) {
    const RestartReport& report = processes_.get_report(node);
    if (report.checked_id == view.restart.id && !report.check_error.empty()) {
      return fail_restart(fmt::format("the installed program cannot run {}: {:.400}",
                                      format_node_id(node), report.check_error));
    }
  }
  std::string& wait = step_.wait_reason;
  if (step_.phase != Phase::kRestarting) wait = check_programs(view);
  if (wait.empty() && step_.phase == Phase::kAwaitingSubstitutes) wait = await_substitutes(view);
  if (wait.empty() && step_.phase == Phase::kDraining) wait = drain_nodes(view);
  if (step_.phase == Phase::kRestarting) wait = restart_nodes(view);
  if (wait.empty()) return finish_step();
  const Duration timeout = kStepTimeout + settings_.selection_create_timeout;
  if (now > step_.start_time + timeout)
    fail_restart(fmt::format("it has waited {} s for {}", timeout / 1s, wait));
}

bool RestartCoordinator::is_unchecked(NodeId node) const {
  const RestartReport& report = processes_.get_report(node);
  const uint64_t id = ledger_.restart.value.id;
  return report.checked_id != id && report.started_id != id;
}

bool RestartCoordinator::remove_former_members() {
  const std::vector<NodeId> processes = processes_.list_processes();
  NodeRestart next = ledger_.restart.value;
  const auto has_left = [&](NodeId node) { return !std::ranges::binary_search(processes, node); };
  if (std::erase_if(next.remaining_nodes, has_left) == 0) return false;
  step_.result = std::move(next);
  return true;
}

// No node restarts before all can, so a program that is wrong on one host changes nothing. The
// nodes of the step answer again until their restart, because a crash may have replaced them.
std::string RestartCoordinator::check_programs(const RestartView& view) {
  const auto list_unchecked = [this](const std::vector<NodeId>& nodes) {
    return select_nodes_if(nodes, std::bind_front(&RestartCoordinator::is_unchecked, this));
  };
  std::vector<NodeId> unchecked = list_unchecked(view.restart.remaining_nodes);
  if (step_.phase == Phase::kChecking && unchecked.empty()) {
    step_.nodes = choose_step(view);
    for (const NodeId node : step_.nodes) processes_.discard_check(node);
    enter_phase(Phase::kAwaitingSubstitutes, view.now);
  }
  if (step_.phase == Phase::kChecking) {
    send_requests(std::span(unchecked).first(std::min(unchecked.size(), kMaxConcurrentChecks)),
                  RestartRequest::kCheck, view.now);
  } else {
    send_requests(step_.nodes, RestartRequest::kCheck, view.now);
    unchecked = list_unchecked(step_.nodes);
  }
  if (unchecked.empty()) return {};
  return describe_wait("the check of the installed program on", unchecked) +
         " (a process that hangs cannot restart itself; kill that process on its host)";
}

std::string RestartCoordinator::await_substitutes(const RestartView& view) {
  const std::vector<NodeId> substitutes = list_substitutes(view, step_.nodes);
  send_requests(substitutes, RestartRequest::kQuery, view.now);
  if (std::string wait = await_health(view, substitutes); !wait.empty())
    return fmt::format("{}, before the restart of {}", wait, format_node_selectors(step_.nodes));
  if (can_drain(view, step_.nodes)) step_.drained_nodes = step_.nodes;
  enter_phase(Phase::kDraining, view.now);
  return {};
}

std::string RestartCoordinator::drain_nodes(const RestartView& view) {
  if (!step_.drained_nodes.empty() && !has_settled(view, kSettleTime) &&
      view.now < step_.phase_time + kDrainTimeout) {
    return describe_wait("the drain of", step_.nodes);
  }
  spdlog::info("restarting {}", format_node_selectors(step_.nodes));
  enter_phase(Phase::kRestarting, view.now);
  return {};
}

std::string RestartCoordinator::restart_nodes(const RestartView& view) {
  const auto is_old = [&](NodeId node) {
    return processes_.get_report(node).started_id != view.restart.id;
  };
  // Only a supervisor starts an unchecked process. Another attempt would cost as much, and hide
  // the defect.
  const std::vector<NodeId> crashed =
      select_nodes_if(step_.nodes, std::bind_front(&RestartCoordinator::is_unchecked, this));
  if (!crashed.empty()) {
    fail_restart(describe_wait("the new process has failed on", crashed));
    return "the end of the restart";
  }
  step_.drained_nodes = select_nodes_if(step_.drained_nodes, is_old);
  const std::vector<NodeId> old_nodes = select_nodes_if(step_.nodes, is_old);
  send_requests(select_nodes_if(step_.nodes, std::not_fn(is_old)), RestartRequest::kQuery,
                view.now);
  send_requests(old_nodes, RestartRequest::kRestart, view.now);

  std::string wait = describe_wait("the new process of", old_nodes);
  if (wait.empty()) wait = await_health(view, step_.nodes);
  const NodeId first = step_.nodes.front();
  const bool is_trial = first.role == Role::kReadout && !view.restart.has_trial_readout;
  const uint64_t missing_count = is_trial ? count_missing_fragments(view, first) : 0;
  if (std::exchange(step_.missing_fragment_count, missing_count) != missing_count || !wait.empty())
    step_.settle_start_time = kNever;
  if (!wait.empty() || has_settled(view, is_trial ? kTrialTime : kSettleTime)) return wait;
  return describe_wait(is_trial ? "complete events with" : "the events after the restart of",
                       step_.nodes);
}

std::string RestartCoordinator::await_health(const RestartView& view,
                                             const std::vector<NodeId>& nodes) {
  return describe_wait("the health of", select_nodes_if(nodes, [&](NodeId node) {
                         return !is_healthy(view, node);
                       }));
}

bool RestartCoordinator::has_settled(const RestartView& view, Duration duration) {
  step_.settle_start_time = std::min(step_.settle_start_time, view.now);
  if (view.now < step_.settle_start_time + duration) {
    step_.fired_end = {ledger_.run, view.status.first_event + view.status.triggered};
    return false;
  }
  return !ledger_.is_run_open() || std::pair(ledger_.run, ledger_.decided_below) >= step_.fired_end;
}

void RestartCoordinator::enter_phase(Phase phase, Time now) {
  step_.phase = phase;
  step_.phase_time = now;
  step_.settle_start_time = kNever;
}

void RestartCoordinator::send_requests(std::span<const NodeId> nodes, RestartRequest::Action action,
                                       Time now) {
  for (const NodeId node : nodes)
    processes_.send_request(node, {ledger_.restart.value.id, action, ledger_.version}, now);
}

void RestartCoordinator::finish_step() {
  NodeRestart& next = step_.result.emplace(ledger_.restart.value);
  std::erase_if(next.remaining_nodes,
                [this](NodeId node) { return std::ranges::binary_search(step_.nodes, node); });
  next.has_trial_readout |= step_.nodes.front().role == Role::kReadout;
  step_.wait_reason = "the outcome log";
}

void RestartCoordinator::fail_restart(std::string error) {
  spdlog::error("the restart has failed: {}", error);
  step_.result.emplace(ledger_.restart.value).error = std::move(error);
}

void RestartCoordinator::collect_records(std::vector<LedgerRecord>& records) const {
  if (step_.result) records.emplace_back(*step_.result);
}

void RestartCoordinator::handle_commit(const LedgerEntry& entry, Time now) {
  for (const LedgerRecord& record : entry.records) {
    if (std::holds_alternative<NodeRestart>(record)) step_ = {.start_time = now};
  }
}

std::vector<SourceId> RestartCoordinator::list_restarting_sources() const {
  const NodeRestart& restart = ledger_.restart.value;
  const auto is_readout = [](NodeId node) { return node.role == Role::kReadout; };
  if (!restart.is_in_progress() || !std::ranges::all_of(restart.remaining_nodes, is_readout))
    return {};
  const auto is_restarting = [&](NodeId node) {
    if (step_.phase == Phase::kRestarting) {
      return std::ranges::binary_search(step_.nodes, node) &&
             processes_.get_report(node).started_id != restart.id;
    }
    return step_.is_inherited && std::ranges::binary_search(restart.remaining_nodes, node) &&
           is_unchecked(node);
  };
  std::vector<SourceId> sources;
  for (SourceId source = 0; source < settings_.source_count; ++source) {
    if (!ledger_.is_down(source) &&
        is_restarting({Role::kReadout, settings_.first_sources[source]}))
      sources.push_back(source);
  }
  return sources;
}

RestartProgress RestartCoordinator::get_progress() const {
  const NodeRestart& restart = ledger_.restart.value;
  return {restart.id, format_node_selectors(restart.remaining_nodes),
          format_node_selectors(step_.nodes), restart.is_in_progress() ? step_.wait_reason : "",
          restart.error};
}

}  // namespace talvik
