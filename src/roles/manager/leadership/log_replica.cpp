#include "roles/manager/leadership/log_replica.h"

#include "base/log.h"
#include "ledger/entry_validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kHeartbeatInterval = 20ms;
// Between runs, no event waits for a takeover. The intervals and the failover timeout are this many
// times longer then, because etcd would be most of an idle cluster's load.
constexpr int kIdleTimeFactor = 4;
constexpr Duration kRetryInterval = 5ms;
// Late events gain little from a prompt commit, and an overloaded manager gains from fewer entries.
// So the interval between entries is at least this part of the oldest event's age, up to a limit.
constexpr int kEventAgeDivisor = 50;
constexpr Duration kMaxRaisedCommitInterval = 10ms;
// Each entry costs a message to the log and to every storage node.
constexpr Duration kOverloadedCommitInterval = 3ms;
// An overloaded link stretches the time between two messages by the factor of its overload. So a
// deferral is renewed when this part of it has passed.
constexpr int kDeferralRenewalDivisor = 32;
constexpr Duration kMinDeferralInterval = 10ms;
constexpr Duration kMaxDeferral = 10s;
constexpr Duration kCheckpointInterval = 1s;
// A larger checkpoint, as with a large menu, is written less often in proportion.
constexpr int64_t kCheckpointBytesPerInterval = 32 << 10;
// A slow read shows that the store is stalled, not that the active manager is.
constexpr Duration kMaxIdleStep = 35ms;
// Added for each rank among the standbys, so that they rarely compete.
constexpr Duration kRankDelay = 25ms;
// Added for a manager that has just resigned or that few nodes can reach.
constexpr Duration kLowPriorityDelay = 500ms;
// After this time, a cold start no longer needs every storage node as a witness.
constexpr Duration kWitnessTimeout = 3s;
constexpr Duration kRecentEpochTime = 4s;
constexpr size_t kMaxRecentEpochs = 5;
constexpr const char* kRefusalPrefix = "the outcome log is refused: ";

}  // namespace

LogReplica::LogReplica(const ManagerSettings& settings, uint16_t manager, uint64_t incarnation,
                       OutcomeLog& log, Listener& listener)
    : settings_(settings),
      manager_(manager),
      new_ledger_id_(incarnation | 1),
      log_(log),
      listener_(listener) {}

void LogReplica::handle_witness(NodeId peer, const Witness& witness, Time now) {
  witnesses_.set_witness(peer, witness);
  if (witnesses_.is_consistent(witness) || (write_ && write_->next.position == witness.position))
    return;
  if (witness.ledger_id != get_state().ledger_id && witnesses_.is_log_confirmed())
    return witnesses_.mark_foreign(peer, witness);
  new_witnesses_[peer] = witness;
  set_active(false, now);
}

// A connection also closes when only the path between two managers fails. That costs at most one
// needless takeover, because the claim is a compare-and-swap like any other write.
void LogReplica::handle_manager_disconnect(uint16_t manager, Time now) {
  if (manager == head_.manager)
    presumed_exit_end_time_ = now + get_time_factor() * settings_.failover_timeout;
}

void LogReplica::handle_deferral(const TakeoverDeferral& deferral, Time now) {
  if (deferral.epoch >= deferral_end_.first)
    deferral_end_ = {deferral.epoch, now + std::min(deferral.duration, kMaxDeferral)};
}

Time LogReplica::advance_as_standby(bool is_well_connected, Time now) {
  if (!start_time_) start_time_ = now;
  if (!refusal_.empty() || has_operation_) return kNever;
  if (write_) return advance_writes(now);

  const uint16_t manager_count = settings_.manager_count;
  const int rank = (manager_ + manager_count - 1 - head_.manager % manager_count) % manager_count;
  const bool has_low_priority = !is_well_connected || (head_.resigned && head_.manager == manager_);
  const bool is_leaderless = head_.resigned || now < presumed_exit_end_time_;
  const Duration rank_delay = rank * kRankDelay + (has_low_priority ? kLowPriorityDelay : 0ns);
  const bool is_deferred =
      deferral_end_.first == head_.epoch && now < deferral_end_.second + rank_delay;
  const bool is_due = is_leaderless
                          ? idle_time_ >= rank_delay
                          : idle_time_ >= get_failover_timeout(now) + rank_delay && !is_deferred;
  if (is_current_ && check_witnesses(now) && is_due && new_witnesses_.empty()) {
    LedgerEntry claim;
    if (get_state().ledger_id == 0) claim.records.emplace_back(LedgerIdentity{new_ledger_id_});
    prepare_write(std::move(claim));
    send_write(now);
    return kNever;
  }
  const bool is_behind = read_time_ && *read_time_ >= operation_time_ && !is_current_;
  const Time poll_time = operation_time_ + (is_leaderless ? 1 : get_time_factor()) * kPollInterval;
  if (now < poll_time && !is_behind) return poll_time;

  has_operation_ = true;
  operation_time_ = now;
  for (const auto& [peer, witness] : std::exchange(new_witnesses_, {})) {
    checked_witnesses_[peer] = witness;
  }
  log_.read(tail_.get_next_sequence(), needs_checkpoint_,
            [this](std::optional<LogSnapshot> snapshot, Time time) {
              has_operation_ = false;
              if (snapshot) return handle_snapshot(std::move(*snapshot), time);
              is_current_ = false;
              idle_time_ = {};
              read_time_.reset();
            });
  return kNever;
}

// A takeover makes every node report again. If that load outlasted a fixed timeout, each new
// manager would be replaced in turn, so the timeout doubles with each further recent epoch.
Duration LogReplica::get_failover_timeout(Time now) const {
  const auto recent_count =
      std::ranges::count_if(epoch_times_, [&](Time time) { return now - time < kRecentEpochTime; });
  return settings_.get_failover_timeout() *
         std::max(get_time_factor(), 1 << std::max<ptrdiff_t>(recent_count - 1, 0));
}

// A write in flight may start a run.
int LogReplica::get_time_factor() const {
  const bool is_idle =
      head_.epoch > 0 && !get_state().is_run_open() && !(write_ && !write_->entry.empty());
  return is_idle ? kIdleTimeFactor : 1;
}

Duration LogReplica::get_write_age(Time now) const {
  return std::max(now - write_time_ - (get_time_factor() - 1) * settings_.failover_timeout, 0ns);
}

bool LogReplica::is_unconfirmed(Time now) const {
  return now - confirmation_time_ > get_time_factor() * settings_.failover_timeout;
}

void LogReplica::set_head(const LogHead& head, Time now) {
  if (head.epoch != head_.epoch) {
    epoch_times_.push_back(now);
    presumed_exit_end_time_ = {};
  }
  if (epoch_times_.size() > kMaxRecentEpochs) epoch_times_.pop_front();
  head_ = head;
}

void LogReplica::handle_snapshot(LogSnapshot snapshot, Time now) {
  if (read_time_ && snapshot.head == head_) {
    idle_time_ += std::min(now - *read_time_, get_time_factor() * kMaxIdleStep);
  } else {
    has_seen_writer_ |= read_time_.has_value();
    idle_time_ = {};
  }
  // The log may now lack commits that the nodes have seen since their last witnesses.
  if (snapshot.head.cold_start_id != head_.cold_start_id) {
    has_seen_writer_ = false;
    start_time_ = now;
    witnesses_.mark_all_outdated();
    listener_.request_witnesses();
  }
  set_head(snapshot.head, now);
  is_current_ = apply_snapshot(snapshot, now);
  read_time_ = now;
  if (is_current_) current_time_ = now;
  if (is_current_) verify_witnesses();
}

// Returns true if the tail has reached the head.
bool LogReplica::apply_snapshot(LogSnapshot& snapshot, Time now) {
  if (head_.first_sequence > tail_.get_next_sequence()) {
    if (!std::exchange(needs_checkpoint_, true)) return false;
    if (uint16_t version = 0; Decoder(snapshot.checkpoint).read(version) && !check_version(version))
      return false;
    if (!tail_.load_checkpoint(snapshot.checkpoint, head_.first_sequence)) {
      refuse_log("its checkpoint is damaged");
      return false;
    }
  }
  needs_checkpoint_ = false;
  const bool is_recent = current_time_ && now - *current_time_ < kLowPriorityDelay;
  for (Bytes& encoded : snapshot.entries) {
    if (uint16_t version = 0; Decoder(encoded).read(version) && !check_version(version))
      return false;
    const std::optional<LedgerEntry> entry = tail_.add_entry(std::move(encoded));
    if (!entry) {
      refuse_log(fmt::format("entry {} breaks the hash chain", tail_.get_next_sequence()));
      return false;
    }
    listener_.handle_entry(*entry, is_recent, now);
  }
  tail_.trim_below(head_.first_sequence);
  if (!check_version(get_state().version)) return false;
  if (tail_.get_next_sequence() <= head_.position.sequence) return false;
  if (head_.position == get_state().position) return true;
  refuse_log(fmt::format("it ends at entry {} and lacks entry {}, which this manager has read",
                         head_.position.sequence, get_state().position.sequence));
  return false;
}

// Refuses the log, and returns false, unless this build can continue a ledger of `version`.
bool LogReplica::check_version(uint16_t version) {
  if (version <= kNewestClusterVersion) return true;
  refuse_log(
      fmt::format("it has cluster version {}, and this build ends at version {}; install the newer "
                  "build again",
                  version, kNewestClusterVersion));
  return false;
}

void LogReplica::verify_witnesses() {
  for (const auto& [peer, witness] : std::exchange(checked_witnesses_, {})) {
    if (witnesses_.is_consistent(witness)) continue;
    // Without an identity, the log cannot tell its own lost commits from another cluster's.
    if (witness.ledger_id != get_state().ledger_id || witness.ledger_id == 0) {
      witnesses_.mark_foreign(peer, witness);
      continue;
    }
    refuse_log(fmt::format("it ends at entry {} and lacks entry {}, which {} has seen committed",
                           head_.position.sequence, witness.position.sequence,
                           format_node_id(peer)));
  }
}

bool LogReplica::are_witnesses_overdue(Time now) const {
  return now - start_time_.value_or(now) >= kWitnessTimeout;
}

std::vector<uint16_t> LogReplica::list_awaited_nodes(Time now) const {
  if (has_seen_writer_) return {};
  return witnesses_.list_awaited_nodes(are_witnesses_overdue(now));
}

// Returns true if the witnesses allow a takeover, and updates `witness_refusal_`.
bool LogReplica::check_witnesses(Time now) {
  std::string reason = witnesses_.find_identity_conflict();
  if (!reason.empty()) {
    reason.insert(0, kRefusalPrefix);
  } else if (const std::vector<uint16_t> nodes = list_awaited_nodes(now); !nodes.empty()) {
    reason = fmt::format(
        "the outcome log is not used until storage:{} has reported its ledger. Start that node on "
        "its disk or, if the disk is new, run `talvik format storage` on its host",
        fmt::join(nodes, " or storage:"));
  }
  const bool is_allowed = reason.empty();
  if (!are_witnesses_overdue(now) && !has_seen_writer_)
    reason.clear();  // The nodes are still starting.
  if (std::exchange(witness_refusal_, reason) != reason && !reason.empty())
    spdlog::critical("{}", reason);
  return is_allowed;
}

Time LogReplica::get_next_entry_time() const {
  return entry_time_ +
         std::max({settings_.commit_interval,
                   std::min(oldest_event_age_ / kEventAgeDivisor, kMaxRaisedCommitInterval),
                   from_seconds((interval_factor_ - 1) * to_seconds(kOverloadedCommitInterval))});
}

void LogReplica::write_entry(LedgerEntry entry, uint64_t trim_sequence, Time now) {
  entry_time_ = now;
  prepare_write(std::move(entry));
  // The state that produced it is not in the ledger, so a new epoch starts without that state.
  if (std::string defect = find_entry_defect(get_state(), write_->entry); !defect.empty()) {
    spdlog::critical("resigning instead of committing an invalid ledger entry: {}", defect);
    entry_defect_ = std::move(defect);
    must_resign_ = true;
    return write_.reset();
  }
  if (now >= checkpoint_time_ + kCheckpointInterval) {
    write_->checkpoint = encode_checkpoint(get_state());
    checkpoint_time_ =
        now + kCheckpointInterval * (std::ssize(write_->checkpoint) / kCheckpointBytesPerInterval);
    write_->next.first_sequence =
        std::clamp(trim_sequence, head_.first_sequence, get_state().position.sequence + 1);
  }
  send_write(now);
}

void LogReplica::resign(Time now) {
  prepare_write(std::nullopt);
  write_->next.resigned = true;
  set_active(false, now);
  send_write(now);
}

Time LogReplica::advance_writes(Time now) {
  if (must_resign_) resign(now);
  if (has_operation_) return kNever;
  // An entry that is about to be due makes a heartbeat needless.
  const Duration heartbeat_interval =
      get_time_factor() * kHeartbeatInterval +
      from_seconds((interval_factor_ - 1) * to_seconds(kOverloadedCommitInterval));
  const Time write_time = operation_time_ + (write_ ? kRetryInterval : heartbeat_interval);
  if (now < write_time) {
    const Time entry_time = get_next_entry_time();
    return now < entry_time ? std::min(write_time, entry_time) : write_time;
  }
  if (!write_) prepare_write(std::nullopt);
  send_write(now);
  return kNever;
}

void LogReplica::set_queue_allowance(Duration allowance, double interval_factor) {
  interval_factor_ = interval_factor;
  queue_allowance_ =
      allowance + from_seconds((interval_factor_ - 1) * to_seconds(kOverloadedCommitInterval));
  write_allowance_ = std::max(write_allowance_, queue_allowance_);
}

// Without a queue, a deferral ends when the standbys' own timeout does. So a manager that is dead,
// or cut off from the log, is replaced as soon as without any.
std::optional<TakeoverDeferral> LogReplica::create_deferral(Time now) {
  const Duration timeout = settings_.get_failover_timeout();
  const Duration duration = write_time_ + timeout + write_allowance_ - now;
  const bool is_late = write_ && now >= first_send_time_ + kMinDeferralInterval;
  const bool is_needed = is_late || std::max(duration, sent_deferral_) > timeout + timeout / 4;
  const Duration interval =
      std::max(std::min(sent_deferral_, duration) / kDeferralRenewalDivisor, kMinDeferralInterval);
  if (!active_ || !is_needed || duration <= 0ns || now < deferral_time_ + interval)
    return std::nullopt;
  deferral_time_ = now;
  return TakeoverDeferral{head_.epoch, sent_deferral_ = duration};
}

// A standby's write claims the next epoch.
void LogReplica::prepare_write(std::optional<LedgerEntry> entry) {
  LogWrite& write = write_.emplace(LogWrite{head_, head_});
  first_send_time_ = kNever;
  write.next.epoch += active_ ? 0 : 1;
  write.next.manager = manager_;
  write.next.resigned = false;
  write.next.ledger_id = get_state().ledger_id != 0 ? get_state().ledger_id : new_ledger_id_;
  ++write.next.write_count;
  if (!entry) return;
  // No earlier release can need a new ledger.
  entry->version = head_.position.sequence == 0 ? kNewestClusterVersion : get_state().version;
  entry->previous = head_.position;
  entry->epoch = write.next.epoch;
  entry->manager = manager_;
  write.entry = encode(*entry);
  write.next.position = advance_position(head_.position, write.entry);
}

void LogReplica::send_write(Time now) {
  has_operation_ = true;
  operation_time_ = now;
  first_send_time_ = std::min(first_send_time_, now);
  log_.write(*write_, [this](auto head, Time time) { handle_write_result(head, time); });
}

void LogReplica::handle_write_result(std::optional<LogHead> head, Time now) {
  has_operation_ = false;
  if (!head) return;
  LogWrite write = *std::exchange(write_, std::nullopt);
  idle_time_ = {};
  is_current_ = false;
  read_time_.reset();
  if (*head != write.next) return set_active(false, now);

  set_head(write.next, now);
  has_seen_writer_ = true;
  write_time_ = now;
  write_allowance_ = queue_allowance_;
  confirmation_time_ = first_send_time_;
  if (write.entry.empty()) return;
  const LedgerEntry entry = tail_.add_entry(std::move(write.entry)).value();
  tail_.trim_below(head_.first_sequence);
  if (write.next.epoch != write.expected.epoch) set_active(new_witnesses_.empty(), now);
  listener_.handle_entry(entry, true, now);
}

void LogReplica::set_active(bool active, Time now) {
  must_resign_ = false;
  if (std::exchange(active_, active) == active) return;
  interval_factor_ = 1;
  queue_allowance_ = write_allowance_ = sent_deferral_ = {};
  spdlog::info("{} in epoch={} at sequence={}", active ? "active" : "no longer active", head_.epoch,
               head_.position.sequence);
  listener_.handle_role_change(now);
}

void LogReplica::refuse_log(std::string reason) {
  if (!refusal_.empty()) return;
  refusal_ = kRefusalPrefix + std::move(reason);
  spdlog::critical("{}", refusal_);
}

}  // namespace talvik
