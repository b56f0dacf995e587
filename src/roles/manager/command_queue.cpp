#include "roles/manager/command_queue.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kMaxPendingCount = 1024;

std::string describe_command(const Command& command) {
  constexpr std::array<std::string_view, 9> kNames = {"start",  "pause", "resume",  "stop", "mask",
                                                      "unmask", "drain", "undrain", "prune"};
  const std::string_view name = kNames.at(command.kind);
  if (command.kind == Command::kPrune) return fmt::format("{} {}", name, command.run);
  if (command.kind < Command::kMask) return std::string(name);
  return fmt::format("{} {}", name, format_node_id(command.target));
}

}  // namespace

CommandQueue::CommandQueue(const Config& config, const std::string& plugins,
                           const LedgerState& ledger)
    : config_(config), plugins_(plugins), ledger_(ledger) {}

void CommandQueue::submit(const Command& command, Callback callback) {
  if (pending_.size() >= kMaxPendingCount) {
    return callback({CommandResult::kRefused,
                     fmt::format("{} commands are waiting for the outcome log", pending_.size())});
  }
  pending_.push_back({command, std::move(callback)});
}

bool CommandQueue::collect_records(EventNumber triggered_end, std::vector<LedgerRecord>& records) {
  while (!pending_.empty()) {
    const Command& command = pending_.front().command;
    const auto repeated = std::ranges::find(ledger_.recent_requests, command.request_id,
                                            &CommittedRequest::request_id);
    if (command.request_id != 0 && repeated != ledger_.recent_requests.end()) {
      answer_first({.run = repeated->run, .event = repeated->event});
      continue;
    }
    Translation translation = translate_command(command, triggered_end);
    if (const auto* reason = std::get_if<std::string>(&translation)) {
      answer_first({CommandResult::kRefused,
                    fmt::format("cannot {}: {}", describe_command(command), *reason), ledger_.run});
      continue;
    }
    records.emplace_back(OperatorAction{ledger_.run + (command.kind == Command::kStart ? 1 : 0),
                                        command.unix_time_ns, command.request_id,
                                        describe_command(command), command.user, command.comment});
    if (auto& record = std::get<0>(translation)) records.push_back(std::move(*record));
    is_first_in_flight_ = true;
    return true;
  }
  return false;
}

void CommandQueue::handle_commit() {
  if (!std::exchange(is_first_in_flight_, false)) return;
  const CommittedRequest& request = ledger_.recent_requests.back();
  answer_first({.run = request.run, .event = request.event});
}

void CommandQueue::abandon_commands() {
  while (!pending_.empty()) answer_first({CommandResult::kNotActive, "this manager was replaced"});
}

CommandQueue::Translation CommandQueue::translate_command(const Command& command,
                                                          EventNumber triggered_end) const {
  switch (command.kind) {
    case Command::kStart:
      if (ledger_.is_run_open()) return change_state({}, RunState::kRunning);
      return RunStart{ledger_.run + 1,
                      config_.trigger.first_event,
                      config_.cluster.readouts,
                      command.unix_time_ns,
                      command.duration,
                      config_.text,
                      plugins_};
    case Command::kPause:
      return change_state({RunState::kRunning}, RunState::kPaused);
    case Command::kResume:
      return change_state({RunState::kPaused}, RunState::kRunning);
    case Command::kStop:
      if (ledger_.state == RunState::kDraining) return std::nullopt;
      return change_state({RunState::kRunning, RunState::kPaused}, RunState::kDraining);
    case Command::kMask:
    case Command::kUnmask:
      return change_mask(command, triggered_end);
    case Command::kDrain:
    case Command::kUndrain:
      if (command.target.role == Role::kFilter && command.target.index < config_.cluster.filters) {
        return FilterChange{command.target.index, command.kind == Command::kDrain};
      }
      return fmt::format("the filters are 0 to {}", config_.cluster.filters - 1);
    case Command::kPrune:
      if (command.run > 0 && command.run + (ledger_.is_run_open() ? 1ULL : 0) <= ledger_.run) {
        return RunPrune{command.run};
      }
      return "it is not a stopped run";
  }
  return "the command is unknown";
}

CommandQueue::Translation CommandQueue::change_state(std::initializer_list<RunState> allowed,
                                                     RunState next) const {
  if (std::ranges::count(allowed, ledger_.state) > 0) return RunStateChange{ledger_.run, next};
  if (ledger_.run == 0) return "no run has been started";
  return fmt::format("run {} is {}", ledger_.run, get_run_state_name(ledger_.state));
}

CommandQueue::Translation CommandQueue::change_mask(const Command& command,
                                                    EventNumber triggered_end) const {
  const SourceId source = command.target.index;
  if (command.target.role != Role::kReadout || source >= config_.cluster.readouts) {
    return fmt::format("the readouts are 0 to {}", config_.cluster.readouts - 1);
  }
  const bool is_mask = command.kind == Command::kMask;
  EventNumber earliest = ledger_.get_decided_end();
  bool is_masked = false;
  for (const SourceMask& mask : ledger_.masks) {
    if (mask.source != source) continue;
    is_masked = mask.events.end == SourceMask::kOpen;
    earliest = std::max(earliest, is_masked ? mask.events.first : mask.events.end);
  }
  if (is_mask == is_masked) return is_masked ? "it is already masked" : "it is not masked";
  // A masked readout may have missed the triggers so far.
  const EventNumber event =
      command.from_event.value_or(is_mask ? earliest : std::max(earliest, triggered_end));
  if (event < earliest || event == SourceMask::kOpen) {
    return fmt::format("from_event={} is out of range: the earliest possible event is {}", event,
                       earliest);
  }
  return SourceChange{ledger_.run, source, is_mask ? SourceChange::kMask : SourceChange::kUnmask,
                      event};
}

void CommandQueue::answer_first(const CommandResult& result) {
  const Callback callback = std::move(pending_.front().callback);
  pending_.pop_front();
  callback(result);
}

}  // namespace talvik
