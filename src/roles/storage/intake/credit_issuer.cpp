#include "roles/storage/intake/credit_issuer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/assert.h"
#include "roles/storage/context.h"

namespace talvik::storage {
namespace {

/// A credit stops counting after this time without any bytes, so a paused filter blocks no other.
constexpr Duration kCreditLifetime = 100ms;
/// The incomplete events in front of the disk take about this long to write.
constexpr Duration kIncompleteQueueTime = 20ms;
/// Likewise for accepted events, under `max_write_rate`.
constexpr Duration kAcceptedQueueTime = 100ms;
constexpr double kAssumedWriteRate = 200e6;
/// Incomplete events get at least this fraction of `max_write_rate`. Beyond that, they may take
/// only this fraction of its token bucket.
constexpr int kIncompleteShareDivisor = 10;
/// A node delays its grants by this fraction of its used tokens, so that all use theirs evenly.
constexpr int kDeficitDelayDivisor = 128;
constexpr int kGrantDelayDivisor = 8;
constexpr int kHedgeDelayFactor = 3;
constexpr Duration kMaxGrantDelay = 50ms;
constexpr Duration kFirstHeartbeatInterval = kStorageSilenceTimeout / 2;
constexpr int kHeartbeatFactor = 4;
/// Spares small batches the round trip of a request.
constexpr uint32_t kStandingCreditBytes = 256 << 10;

}  // namespace

CreditIssuer::CreditIssuer(const StorageConfig& config, Transport& transport)
    : transport_(transport),
      // One group of writes arrives while the previous one is synced.
      limit_bytes_(std::min(2 * config.max_unsynced_size, config.memory)),
      max_write_rate_(config.max_write_rate),
      incomplete_limit_bytes_(static_cast<uint64_t>(
          to_seconds(kIncompleteQueueTime) *
          (config.max_write_rate > 0 ? config.max_write_rate : kAssumedWriteRate))) {}

bool CreditIssuer::handle_request(uint16_t filter, const WriteCreditRequest& request, Time now) {
  if (request.kind >= WriteCreditRequest::kKindCount || request.size_bytes > kMaxPayloadSize) {
    return false;
  }
  const Key key{filter, request.batch_id};
  if (request.is_promotion) {
    promote_request(key);
    return true;
  }
  const Credit credit{.size_bytes = request.size_bytes,
                      .kind = request.kind,
                      .time = now,
                      .sequence = ++request_count_};
  if (credits_.try_emplace(key, credit).second) {
    requests_.at(request.kind).emplace(credit.sequence, key);
    request_keys_.at(request.kind).insert(key);
  }
  if (request.kind == WriteCreditRequest::kIncomplete &&
      heartbeat_intervals_.emplace(filter, kFirstHeartbeatInterval).second) {
    heartbeats_.emplace(now + kFirstHeartbeatInterval, filter);
  }
  return true;
}

void CreditIssuer::promote_request(const Key& key) {
  const auto entry = credits_.find(key);
  if (entry == credits_.end()) return;
  Credit& credit = entry->second;
  std::map<uint64_t, Key>& queue = requests_.at(credit.kind);
  if (queue.erase(credit.sequence) > 0) queue.emplace(credit.sequence = ++promotion_count_, key);
}

void CreditIssuer::use_credit(uint16_t filter, uint64_t batch_id, uint64_t size_bytes, Time now) {
  Credit& credit = credits_.try_emplace({filter, batch_id}, Credit{size_bytes}).first->second;
  received_bytes_ += size_bytes;
  link_.add_arrival(size_bytes, now);
  const auto expired = expired_credits_.extract({filter, batch_id});
  const Credit& grant = expired && credit.state != Credit::kGranted ? expired.mapped() : credit;
  arrival_time_ = now;
  if (grant.state == Credit::kGranted) {
    link_.add_transfer(received_bytes_ - grant.received_bytes, now - grant.time, now);
    arrived_grant_time_ = std::max(arrived_grant_time_, grant.time);
  }
  set_state({filter, batch_id}, credit, Credit::kUsed);
}

void CreditIssuer::release_credit(uint16_t filter, uint64_t batch_id) {
  expired_credits_.erase({filter, batch_id});
  awaited_keys_.erase({filter, batch_id});
  if (auto entry = credits_.extract({filter, batch_id})) {
    set_state(entry.key(), entry.mapped(), Credit::kRequested);
  }
}

void CreditIssuer::handle_disconnect(uint16_t filter) {
  if (heartbeat_intervals_.erase(filter) > 0)
    std::erase_if(heartbeats_, [&](const auto& heartbeat) { return heartbeat.second == filter; });
  const Key first{filter, 0};
  const Key last{filter, UINT64_MAX};
  expired_credits_.erase(expired_credits_.lower_bound(first), expired_credits_.upper_bound(last));
  awaited_keys_.erase(awaited_keys_.lower_bound(first), awaited_keys_.upper_bound(last));
  auto entry = credits_.lower_bound(first);
  while (entry != credits_.end() && entry->first.first == filter) {
    release_credit(filter, (entry++)->first.second);
  }
}

StandingCredit CreditIssuer::issue_standing_credit(const WriteState& state, Time now) {
  write_state_ = state;
  const auto size_bytes =
      static_cast<uint32_t>(std::min<uint64_t>(kStandingCreditBytes, get_limit_bytes() / 4));
  return {has_backlog() ? 0 : size_bytes, predict_time(0, now)};
}

// The link and the disk work at the same time, so the slower one decides.
Duration CreditIssuer::predict_time(uint64_t size_bytes, Time now) const {
  const Duration charged_time =
      get_transfer_time(link_.get_unreceived_bytes() + write_state_.queued_bytes, max_write_rate_);
  return std::max(
      link_.predict_time(size_bytes, now) + write_state_.sync_time,
      write_state_.latency + std::max(charged_time - write_state_.rate_limit.get_balance(), 0ns));
}

Duration CreditIssuer::get_grant_delay(const Credit& credit, Time now) const {
  const Duration time = predict_time(credit.size_bytes, now);
  if (time <= kFastWriteTime) return {};
  // If all of storage has a backlog, the late write ends within this time, and a hedge would only
  // add to the backlog.
  if (credit.kind == WriteCreditRequest::kHedge) {
    return write_state_.sync_time +
           kHedgeDelayFactor * (predict_time(0, now) - write_state_.sync_time);
  }
  return write_state_.has_alternatives ? std::min(time / kGrantDelayDivisor, kMaxGrantDelay) : 0ns;
}

Time CreditIssuer::get_grant_time(const Credit& credit, Time now) const {
  const WriteRateLimit::State& limit = write_state_.rate_limit;
  const Duration deficit =
      limit.deficit +
      get_transfer_time(link_.get_unreceived_bytes() + write_state_.queued_bytes, max_write_rate_);
  Time time = credit.time + get_grant_delay(credit, now);
  if (write_state_.has_alternatives)
    time += std::min(deficit, limit.capacity) / kDeficitDelayDivisor;
  if (credit.kind != WriteCreditRequest::kIncomplete) return time;
  const Duration max_deficit =
      std::max(limit.capacity / kIncompleteShareDivisor, kIncompleteQueueTime);
  return std::max(time, std::min(now + deficit - max_deficit, incomplete_share_time_));
}

bool CreditIssuer::has_incomplete_request(uint16_t filter) const {
  const std::set<Key>& keys = request_keys_[WriteCreditRequest::kIncomplete];
  const auto key = keys.lower_bound({filter, 0});
  return key != keys.end() && key->first == filter;
}

Time CreditIssuer::send_heartbeats(Time now) {
  // A node whose disk hangs must count as silent.
  const bool is_healthy =
      write_state_.latency - write_state_.rate_limit.get_wait_time() <= kStorageSilenceTimeout;
  while (!heartbeats_.empty() && heartbeats_.begin()->first <= now) {
    const uint16_t filter = heartbeats_.extract(heartbeats_.begin()).mapped();
    if (!has_incomplete_request(filter)) {
      heartbeat_intervals_.erase(filter);
      continue;
    }
    Duration& interval = heartbeat_intervals_.at(filter);
    interval = is_healthy ? std::min(kHeartbeatFactor * interval, WriteQueueHeartbeat::kMaxInterval)
                          : kFirstHeartbeatInterval;
    if (is_healthy) transport_.send({Role::kFilter, filter}, WriteQueueHeartbeat{interval});
    heartbeats_.emplace(now + interval, filter);
  }
  return heartbeats_.empty() ? kNever : heartbeats_.begin()->first;
}

bool CreditIssuer::is_sending(uint16_t filter, Time now) const {
  return now < transport_.get_payload_progress_time({Role::kFilter, filter}, now) + kCreditLifetime;
}

// Counts the filters that have a granted or expired credit, and are sending.
size_t CreditIssuer::count_senders(Time now) const {
  size_t count = 0;
  for (auto key = awaited_keys_.begin(); key != awaited_keys_.end();
       key = awaited_keys_.upper_bound({key->first, UINT64_MAX})) {
    count += is_sending(key->first, now) ? 1 : 0;
  }
  return count;
}

// True if another filter waits for the limit that `kind` counts against.
bool CreditIssuer::has_competing_request(uint16_t filter, Kind kind) const {
  const auto has_request = [&](Kind request_kind) {
    const std::set<Key>& keys = request_keys_.at(request_kind);
    return !keys.empty() && (keys.begin()->first != filter || keys.rbegin()->first != filter);
  };
  if (kind == WriteCreditRequest::kIncomplete) return has_request(kind);
  return has_request(WriteCreditRequest::kAccepted) || has_request(WriteCreditRequest::kHedge);
}

// An overdue batch waits either for this node's link, which a further grant would only share, or
// for its filter. Only a further grant can tell, so one more filter may send each time that the age
// of a credit doubles. That includes a filter without progress: on a full link it may be waiting
// for a TCP retransmission, and each further sender would stall more connections.
bool CreditIssuer::should_expire(uint16_t filter, const Credit& credit, size_t sender_count,
                                 Time now) const {
  const bool is_overtaken =
      received_bytes_ - credit.received_bytes > 2 * (get_limit_bytes() + credit.size_bytes);
  if (is_overtaken) return true;
  // Earlier batches are still arriving, so this one is in the queue of the link.
  if (now < arrival_time_ + kCreditLifetime && arrived_grant_time_ <= credit.time) return false;
  if (is_sending(filter, now) && !has_competing_request(filter, credit.kind)) return false;
  return static_cast<double>(sender_count) <= std::log2((now - credit.time) / kCreditLifetime);
}

Time CreditIssuer::grant_credits(const WriteState& state, Time now) {
  write_state_ = state;
  std::optional<size_t> sender_count;
  while (Credit* credit = find_first_grant()) {
    if (now < credit->expiry) break;
    if (!sender_count) sender_count = count_senders(now);
    const Key key = grants_.front();
    if (!should_expire(key.first, *credit, *sender_count, now)) {
      credit->expiry = now + kCreditLifetime;
      grants_.pop_front();
      grants_.push_back(key);
      continue;
    }
    const Credit expired = *credit;
    release_credit(key.first, key.second);
    expired_credits_[key] = expired;
    awaited_keys_.insert(key);
  }
  Time wake_time = kNever;
  while (const std::optional<Key> key = find_next_request(wake_time, now)) {
    Credit& credit = credits_.at(*key);
    set_state(*key, credit, Credit::kGranted);
    if (credit.kind == WriteCreditRequest::kIncomplete) {
      incomplete_share_time_ =
          now + kIncompleteShareDivisor * get_transfer_time(credit.size_bytes, max_write_rate_);
      complete_grant_count_ = 0;
    } else {
      ++complete_grant_count_;
    }
    credit.time = now;
    credit.expiry = now + kCreditLifetime;
    credit.received_bytes = received_bytes_;
    grants_.push_back(*key);
    transport_.send({Role::kFilter, key->first}, WriteCredit{key->second});
  }
  return std::min(wake_time, send_heartbeats(now));
}

// No kind starves behind a full link: hedges take their turn, and incomplete events get every tenth
// grant.
std::optional<CreditIssuer::Key> CreditIssuer::find_next_request(Time& wake_time, Time now) {
  const std::pair<const uint64_t, Key>* next = nullptr;
  for (const std::map<uint64_t, Key>& queue : requests_) {
    if (queue.empty()) continue;
    const Credit& credit = credits_.at(queue.begin()->second);
    if (const Time grant_time = get_grant_time(credit, now); now < grant_time) {
      wake_time = std::min(wake_time, grant_time);
    } else if (link_.is_full() || !has_capacity(credit)) {
      if (const Credit* oldest = find_first_grant())
        wake_time = std::min(wake_time, oldest->expiry);
    } else if (next == nullptr || (credit.kind == WriteCreditRequest::kIncomplete
                                       ? complete_grant_count_ >= kIncompleteShareDivisor - 1
                                       : credit.sequence < next->first)) {
      next = &*queue.begin();
    }
  }
  return next != nullptr ? std::optional(next->second) : std::nullopt;
}

CreditIssuer::Credit* CreditIssuer::find_first_grant() {
  for (; !grants_.empty(); grants_.pop_front()) {
    const auto entry = credits_.find(grants_.front());
    if (entry != credits_.end() && entry->second.state == Credit::kGranted) return &entry->second;
  }
  return nullptr;
}

// Each limit may be exceeded by one batch, so a batch of any size gets its turn.
bool CreditIssuer::has_capacity(const Credit& credit) const {
  const auto [accepted_bytes, hedge_bytes, incomplete_bytes] = granted_bytes_;
  if (credit.kind == WriteCreditRequest::kIncomplete) {
    return incomplete_bytes < std::max(incomplete_limit_bytes_, credit.size_bytes + 1);
  }
  // A batch whose holder is cut off from its filter has only the hedge.
  if (credit.kind == WriteCreditRequest::kHedge && hedge_bytes == 0) return true;
  return accepted_bytes + hedge_bytes < get_limit_bytes();
}

uint64_t CreditIssuer::get_limit_bytes() const {
  if (max_write_rate_ == 0) return limit_bytes_;
  const Duration queue_time = std::max(kAcceptedQueueTime, 2 * write_state_.sync_time) +
                              write_state_.rate_limit.get_balance();
  return std::min(limit_bytes_, static_cast<uint64_t>(to_seconds(queue_time) * max_write_rate_));
}

bool CreditIssuer::has_backlog() const {
  return link_.is_full() ||
         std::reduce(granted_bytes_.begin(), granted_bytes_.end()) >= get_limit_bytes() / 4;
}

void CreditIssuer::set_state(const Key& key, Credit& credit, Credit::State state) {
  requests_.at(credit.kind).erase(credit.sequence);
  request_keys_.at(credit.kind).erase(key);
  if (state == Credit::kGranted) awaited_keys_.insert(key);
  if (state == Credit::kUsed) awaited_keys_.erase(key);
  if (credit.state == Credit::kGranted) link_.remove_grant(credit.size_bytes);
  if (state == Credit::kGranted) link_.add_grant(credit.size_bytes);
  uint64_t& granted_bytes = granted_bytes_.at(credit.kind);
  if (std::exchange(credit.state, state) != Credit::kRequested) {
    TALVIK_ASSERT(credit.size_bytes <= granted_bytes, "size_bytes={} granted_bytes={}",
                  credit.size_bytes, granted_bytes);
    granted_bytes -= credit.size_bytes;
  }
  if (state != Credit::kRequested) granted_bytes += credit.size_bytes;
}

}  // namespace talvik::storage
