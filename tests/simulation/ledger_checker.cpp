#include "simulation/ledger_checker.h"

#include "roles/storage/peer_messages.h"
#include "simulation/trace.h"
#include "wire/pull_messages.h"
#include "wire/storage_messages.h"

namespace talvik::simulation {

LedgerChecker::LedgerChecker(Simulator& simulator, const Config& config, const Workload& workload)
    : simulator_(simulator),
      config_(config),
      events_(simulator, config, workload),
      storage_(simulator, events_, workload),
      recovery_(simulator, config, events_) {
  events_.on_trigger = [this](const talvik_trigger& trigger) {
    const RunHistory& run = events_.get_history(trigger.run);
    recovery_.check_trigger(trigger.event, run.get_earliest_origin() + Duration(trigger.time_ns) -
                                               events_.get_skipped_time(trigger.run));
  };
}

void LedgerChecker::check_message(const Message& message) {
  const uint16_t sender = message.sender.index;
  if (const auto response = message.decode_as<FragmentResponse>()) {
    events_.check_response(sender + response->source_offset, *response, message.payload);
  } else if (const auto status = message.decode_as<ManagerStatus>()) {
    check_status(sender, *status);
  } else if (const auto assignment = message.decode_as<Assignment>()) {
    events_.check_assignment(*assignment);
  } else if (const auto progress = message.decode_as<ProgressReport>()) {
    events_.get_kept_verdicts().observe_progress(*progress);
  } else if (const auto report = message.decode_as<OutcomeReport>()) {
    events_.get_kept_verdicts().observe_batch(*report);
  } else if (const auto write = message.decode_as<RawWrite>()) {
    events_.observe_raw_write(*write, message.payload);
  } else if (const auto credit = message.decode_as<TriggerCredit>()) {
    events_.observe_credit(sender, *credit);
    recovery_.observe_grant(*credit);
  } else if (const auto result = message.decode_as<BatchWriteResult>(); result && result->synced) {
    storage_.check_acknowledgement(sender, result->key, result->incarnation);
  } else if (const auto copy = message.decode_as<CopyResponse>(); copy && copy->synced) {
    storage_.check_acknowledgement(sender, copy->key, copy->incarnation);
  }
}

void LedgerChecker::check_status(uint16_t manager, const ManagerStatus& status) {
  simulator_.require(status.epoch < managers_.size() && managers_[status.epoch] == manager,
                     "wrong epoch: manager={} does not own epoch={}", manager, status.epoch);
  simulator_.require(status.position.sequence < chain_hashes_.size() &&
                         chain_hashes_[status.position.sequence] == status.position.chain_hash,
                     "uncommitted status: manager={} announces sequence={}", manager,
                     status.position.sequence);
  events_.check_release(status.run, status.released);
  if (status.trigger && !status.trigger->has_seen_start && status.epoch > start_epoch_)
    events_.observe_lost_start_time(status.run);
}

void LedgerChecker::check_request(const LogWrite& write) {
  if (write.entry.empty() || !checked_requests_.insert(write.next.position.chain_hash).second ||
      write.expected != head_) {
    return;
  }
  recovery_.check_proposal(decode<LedgerEntry>(write.entry).value());
}

void LedgerChecker::check_commit(const LogWrite& write) {
  const LogHead& next = write.next;
  simulator_.require(next.epoch == head_.epoch ? next.manager == head_.manager && !head_.resigned
                                               : next.epoch == head_.epoch + 1,
                     "wrong epoch: manager={} wrote in epoch={} after epoch={}", next.manager,
                     next.epoch, head_.epoch);
  managers_.resize(std::max<size_t>(managers_.size(), next.epoch + 1), next.manager);
  head_ = next;
  if (write.entry.empty()) {
    return simulator_.require(next.position == get_position(), "fork: a heartbeat moved the head");
  }
  const LedgerEntry entry = decode<LedgerEntry>(write.entry).value();
  if (simulator_.is_tracing()) simulator_.trace("commit {}", describe_entry(entry));
  simulator_.require(entry.previous == get_position() && entry.epoch == next.epoch,
                     "fork: an entry follows sequence={}, but the ledger ends at sequence={}",
                     entry.previous.sequence, get_position().sequence);
  chain_hashes_.push_back(compute_crc64(write.entry));
  simulator_.extend_digest(chain_hashes_.back());
  for (const LedgerRecord& record : entry.records) {
    recovery_.check_record(entry, record);
    const auto* change = std::get_if<SourceChange>(&record);
    if (change == nullptr || change->kind != SourceChange::kScheduledUnmask)
      events_.check_record(record);
    raw_.check_record(record);
    storage_.check_record(record);
    if (std::holds_alternative<RunStart>(record)) start_epoch_ = entry.epoch;
    if (const auto* action = std::get_if<OperatorAction>(&record)) {
      simulator_.require(request_ids_.insert(action->request_id).second,
                         "repeated command: request_id={}", action->request_id);
    }
  }
}

}  // namespace talvik::simulation
