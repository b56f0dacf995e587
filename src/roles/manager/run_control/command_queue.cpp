#include "roles/manager/run_control/command_queue.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "config/syntax/node_selector.h"
#include "roles/manager/restarts/upgrade_commands.h"
#include "roles/manager/sources/mask_changes.h"
#include "roles/manager/sources/resync.h"
#include "roles/manager/storage/retention_commands.h"

namespace talvik {
namespace {

constexpr size_t kMaxPendingCount = 1024;
constexpr size_t kMaxDeferredCount = 16;
constexpr size_t kMaxRefusalCount = 2048;

bool may_end_mask(const Command& command) {
  return command.kind == Command::kUnmask || (command.kind == Command::kMask && command.from_event);
}

Notice create_late_deletion_notice(const Command& command, Time commit_time) {
  return {.unix_time_ns = command.unix_time_ns,
          .kind = Notice::kDeletion,
          .severity = Severity::kWarning,
          .code = "late_deletion",
          .message =
              fmt::format("the outcome log confirmed `{}` {:.1f} s after its receipt had "
                          "expired; audit the destinations",
                          describe_command(command), to_seconds(commit_time - command.deadline))};
}

}  // namespace

CommandQueue::CommandQueue(const ManagerSettings& settings, SourceMonitor& sources,
                           const LedgerState& ledger, MenuController& menus,
                           const ProcessDirectory& processes, HangPredicate is_hung)
    : settings_(settings),
      sources_(sources),
      ledger_(ledger),
      menus_(menus),
      processes_(processes),
      is_hung_(std::move(is_hung)) {}

void CommandQueue::submit(const Command& command, Callback callback) {
  // A client repeats a command once it has stopped waiting for the earlier request.
  if (Pending* earlier = find_request(command.request_id)) {
    std::swap(earlier->callback, callback);
    return callback({CommandResult::kNotActive, "a repetition has replaced this request"});
  }
  if (pending_.size() >= kMaxPendingCount) {
    return callback({CommandResult::kNotActive,
                     fmt::format("{} commands are waiting for the outcome log", pending_.size())});
  }
  pending_.push_back({command, std::move(callback)});
}

bool CommandQueue::collect_records(const TriggerStatus& trigger, std::vector<LedgerRecord>& records,
                                   Time now) {
  if (std::exchange(yields_next_entry_, false)) return false;
  for (; !deferred_.empty(); deferred_.pop_back()) pending_.push_front(std::move(deferred_.back()));
  while (!pending_.empty()) {
    const Command& command = pending_.front().command;
    if (command.kind == Command::kPrescale && ledger_.pending_prescales) {
      defer_first();
      continue;
    }
    const std::vector<CommittedRequest>& requests = ledger_.recent_requests;
    const auto repeated = std::ranges::find(requests.rbegin(), requests.rend(), command.request_id,
                                            &CommittedRequest::request_id);
    if ((command.request_id != 0 || pending_.front().is_committed) && repeated != requests.rend()) {
      answer_first({.run = repeated->run, .event = repeated->event});
      continue;
    }
    const auto refusal = std::ranges::find(refusals_, command.request_id, &Refusal::request_id);
    if (refusal != refusals_.end()) {
      answer_first(refusal->result);
      continue;
    }
    if (now >= command.deadline) {
      answer_first({CommandResult::kExpired,
                    fmt::format("cannot {}: the command has expired", describe_command(command))});
      continue;
    }
    if (!command.preparation_error.empty()) {
      refuse_first(command.preparation_error);
      continue;
    }
    using enum UnmaskHandshake::State;
    const EventNumber triggered_end = find_triggered_end(ledger_, trigger);
    const UnmaskHandshake::State handshake =
        command.refusal_reason.empty()
            ? unmask_.request_credit(find_sources_to_unmask(ledger_, command, triggered_end),
                                     trigger, now)
            : kConfirmed;
    // A node may be reconnecting, and a new manager has yet to hear from the etcd members.
    Time& first_time = pending_.front().first_attempt_time;
    first_time = std::min(first_time, now);
    const bool awaits_nodes =
        now < first_time + kReportTimeout && needs_absent_nodes(command, processes_, is_hung_, now);
    if (handshake == kWaiting || awaits_nodes || !menus_.prepare_command(command) ||
        awaits_mask_start(pending_.front(), trigger, now)) {
      defer_first();
      continue;
    }
    Translation translation = validate_and_translate(command, triggered_end, now);
    if (handshake == kTimedOut) translation = "the trigger did not confirm its new credit limit";
    if (const auto* reason = std::get_if<std::string>(&translation)) {
      refuse_first(*reason);
      continue;
    }
    // A write to the log cannot be withdrawn, and can commit after any deadline. So a deletion is
    // written only after the entry that announces it has committed in time.
    if (command.deadline != kNever && !std::exchange(pending_.front().is_prepared, true)) {
      records.emplace_back(OperatorAction{ledger_.run, command.unix_time_ns, 0,
                                          kPreparationPrefix + describe_command(command),
                                          command.user, command.comment});
      return true;
    }
    if (command.kind != Command::kRecordNotices) {
      records.emplace_back(OperatorAction{
          ledger_.run + (command.kind == Command::kStart ? 1 : 0), command.unix_time_ns,
          command.request_id, describe_command(command), command.user, command.comment});
    }
    std::ranges::move(std::get<Records>(translation), std::back_inserter(records));
    if (command.kind == Command::kStart) records.emplace_back(create_run_checkpoint(ledger_));
    is_first_in_flight_ = yields_next_entry_ = true;
    return true;
  }
  if (std::ranges::none_of(deferred_, &Command::sets_menu, &Pending::command))
    menus_.clear_candidate();
  if (std::ranges::none_of(deferred_, may_end_mask, &Pending::command)) unmask_.clear_request();
  return false;
}

bool CommandQueue::awaits_mask_start(Pending& pending, const TriggerStatus& trigger, Time now) {
  const Command& command = pending.command;
  if (command.kind != Command::kMask || command.from_event || check_mask_target(command))
    return false;
  if (!pending.start_finder) {
    pending.start_finder = std::make_unique<MaskStartFinder>(
        ledger_, sources_, command.get_target_indices(), MaskStartFinder::Requester::kOperator);
  }
  pending.mask_start = pending.start_finder->find_start(trigger, now);
  return !pending.mask_start && !pending.start_finder->has_timed_out();
}

CommandQueue::Pending* CommandQueue::find_request(uint64_t request_id) {
  if (request_id == 0) return nullptr;
  const auto get_id = [](const Pending& pending) { return pending.command.request_id; };
  const auto queued = std::ranges::find(pending_, request_id, get_id);
  if (queued != pending_.end()) return &*queued;
  const auto deferred = std::ranges::find(deferred_, request_id, get_id);
  return deferred != deferred_.end() ? &*deferred : nullptr;
}

void CommandQueue::defer_first() {
  if (deferred_.size() >= kMaxDeferredCount) {
    answer_first(
        {CommandResult::kNotActive,
         fmt::format("{} commands are waiting for the filters or the trigger", deferred_.size())});
  } else {
    deferred_.push_back(std::move(pending_.front()));
    pending_.pop_front();
  }
}

void CommandQueue::refuse_first(const std::string& reason) {
  const Command& command = pending_.front().command;
  const CommandResult result{CommandResult::kRefused,
                             fmt::format("cannot {}: {}", describe_command(command), reason),
                             ledger_.run};
  // An earlier attempt of the client may still be in the network.
  if (command.epoch != 0 && command.request_id != 0)
    refusals_.push_back({command.request_id, result});
  if (refusals_.size() > kMaxRefusalCount) refusals_.pop_front();
  answer_first(result);
}

void CommandQueue::handle_commit(Time now) {
  if (!std::exchange(is_first_in_flight_, false)) return;
  if (const Command& command = pending_.front().command; now >= command.deadline) {
    pending_.push_back(
        {{.kind = Command::kRecordNotices, .notices = {create_late_deletion_notice(command, now)}},
         [](const CommandResult& /*result*/) {}});
  }
  if (pending_.front().command.kind == Command::kRecordNotices)
    return answer_first({.run = ledger_.run});
  if (pending_.front().command.kind == Command::kPrescale && ledger_.pending_prescales) {
    pending_.front().is_committed = true;
    return;
  }
  const CommittedRequest& request = ledger_.recent_requests.back();
  answer_first({.run = request.run, .event = request.event});
}

void CommandQueue::abandon_commands() {
  std::ranges::move(std::exchange(deferred_, {}), std::back_inserter(pending_));
  while (!pending_.empty()) answer_first({CommandResult::kNotActive, "this manager was replaced"});
}

CommandQueue::Translation CommandQueue::validate_and_translate(const Command& command,
                                                               EventNumber triggered_end,
                                                               Time now) const {
  const RunScope scope = get_command_spec(command.kind).run_scope;
  const RunNumber expected_run = ledger_.run + (scope == RunScope::kNext ? 1 : 0);
  if (scope != RunScope::kStopped && command.run != 0 && command.run != expected_run) {
    return fmt::format("the command is for run {}, but the {} run is {}", command.run,
                       scope == RunScope::kNext ? "next" : "current", expected_run);
  }
  Translation translation = translate_command(command, triggered_end, now);
  if (command.refusal_reason.empty() || std::holds_alternative<std::string>(translation)) {
    return translation;
  }
  return command.refusal_reason + "; --force overrides this";
}

CommandQueue::Translation CommandQueue::translate_command(const Command& command,
                                                          EventNumber triggered_end,
                                                          Time now) const {
  switch (command.kind) {
    case Command::kStart:
      if (ledger_.is_run_open()) return change_state({}, RunState::kRunning);
      return menus_.translate_start({ledger_.run + 1, settings_.first_event, settings_.source_count,
                                     command.unix_time_ns, command.duration,
                                     settings_.configuration_text, sources_.describe_plugins()});
    case Command::kConfigure:
    case Command::kApply:
      return menus_.translate_configure(command);
    case Command::kPrescale:
      return menus_.translate_prescale(command);
    case Command::kPause:
      return change_state({RunState::kRunning}, RunState::kPaused);
    case Command::kResume:
      return change_state({RunState::kPaused}, RunState::kRunning);
    case Command::kStop:
      if (ledger_.state == RunState::kDraining) return Records{};
      return change_state({RunState::kRunning, RunState::kPaused}, RunState::kDraining);
    case Command::kResync:
      if (!accepts_resync(ledger_.state)) return change_state({}, RunState::kRunning);
      return Records{Resync{ledger_.run}};
    case Command::kMask:
    case Command::kUnmask:
      return change_mask(command, triggered_end);
    case Command::kDrain:
    case Command::kUndrain:
      return change_drain(command);
    case Command::kRecordNotices: {
      Records records(command.notices.begin(), command.notices.end());
      for (LedgerRecord& record : records) std::get<Notice>(record).run = ledger_.run;
      return records.empty() ? Translation("it has no notice") : records;
    }
    case Command::kRestart:
    case Command::kCancelRestart:
    case Command::kFinalize:
      return translate_upgrade_command(command, ledger_, processes_, is_hung_, now);
    case Command::kPrune:
    case Command::kPruneBlocks:
    case Command::kRetireRun:
    case Command::kAddDestination:
    case Command::kRecordTransfer:
      return translate_retention_command(command, ledger_);
  }
  return "the command is unknown";
}

CommandQueue::Translation CommandQueue::change_state(std::initializer_list<RunState> allowed,
                                                     RunState next) const {
  if (std::ranges::count(allowed, ledger_.state) > 0) {
    return Records{RunStateChange{ledger_.run, next}};
  }
  if (ledger_.run == 0) return "no run has been started";
  return fmt::format("run {} is {}", ledger_.run, get_run_state_name(ledger_.state));
}

CommandQueue::Translation CommandQueue::change_mask(const Command& command,
                                                    EventNumber triggered_end) const {
  if (std::optional<std::string> reason = check_mask_target(command)) return *std::move(reason);
  const Pending& pending = pending_.front();
  if (pending.start_finder && !pending.mask_start) {
    return "neither the readout nor the trigger reports which events have fired, so the mask could "
           "discard fragments; repeat the command later, or set from_event";
  }
  return translate_mask_command(ledger_, command, triggered_end,
                                pending.mask_start.value_or(triggered_end));
}

// An open run keeps the sources of its start, whatever the cluster file says now.
std::optional<std::string> CommandQueue::check_mask_target(const Command& command) const {
  const uint16_t count = ledger_.is_run_open() ? ledger_.source_count : settings_.source_count;
  if (command.target.role == Role::kReadout && command.get_target_indices().back() < count)
    return std::nullopt;
  return count == settings_.source_count
             ? fmt::format("the readouts are 0 to {}", count - 1)
             : fmt::format("the readouts of run {} are 0 to {}", ledger_.run, count - 1);
}

CommandQueue::Translation CommandQueue::change_drain(const Command& command) const {
  Records records;
  for (const uint16_t filter : command.get_target_indices()) {
    if (command.target.role != Role::kFilter || filter >= settings_.members.filter_count) {
      return fmt::format("the filters are 0 to {}", settings_.members.filter_count - 1);
    }
    records.emplace_back(FilterChange{filter, command.kind == Command::kDrain});
  }
  return records;
}

void CommandQueue::answer_first(const CommandResult& result) {
  const Callback callback = std::move(pending_.front().callback);
  pending_.pop_front();
  callback(result);
}

}  // namespace talvik
