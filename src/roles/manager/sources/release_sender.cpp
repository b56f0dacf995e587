#include "roles/manager/sources/release_sender.h"

#include "roles/manager/scheduling/backlog_policy.h"

namespace talvik {
namespace {

// Between runs, nothing else wakes a readout.
constexpr Duration kIdleStatusInterval = 400ms;
// An early release must free at least this fraction of the buffer.
constexpr uint64_t kReleaseStepDivisor = 16;
// Most gaps are recent events, whose release can wait while the buffer is mostly empty.
constexpr size_t kMaxRoutineGapCount = 32;

}  // namespace

void ReleaseSender::handle_status(SourceId source, const ReadoutStatus& status) {
  const uint64_t held_count =
      (status.held_bytes - std::min(status.held_bytes, status.outage_bytes)) /
      std::max(status.mean_fragment_bytes, 1U);
  const uint64_t free_count =
      status.capacity_end - std::min(status.capacity_end, status.resolved_below);
  Readout& readout = readouts_[source];
  readout.release_step = std::max((held_count + free_count) / kReleaseStepDivisor, free_count / 2);
  readout.needs_all_gaps = held_count > 2 * free_count;
  // A source that is not started reports no capacity.
  if (status.capacity_end > 0 && is_nearly_exhausted(held_count, free_count)) {
    nearly_full_sources_.insert(source);
  } else {
    nearly_full_sources_.erase(source);
  }
  update_due_count(source);
}

void ReleaseSender::discard_status(SourceId source) {
  readouts_[source].release_step.reset();
  due_counts_.erase(source);
  nearly_full_sources_.erase(source);
}

void ReleaseSender::send_due_statuses(Transport& transport, const ManagerStatus& status,
                                      const MissingEventTracker& missing_events,
                                      uint64_t decided_count, bool has_changed, Time now) {
  std::array<Bytes, 2> bodies;
  const auto send_status = [&](SourceId source) {
    Readout& readout = readouts_[source];
    const bool needs_all_gaps = readout.needs_all_gaps || status.is_storage_absent;
    Bytes own_body;
    Bytes& body =
        missing_events.affects_status(source, status) ? own_body : bodies[needs_all_gaps ? 1 : 0];
    if (body.empty()) {
      ManagerStatus copy = status;
      if (!needs_all_gaps) copy.released.limit_gaps(kMaxRoutineGapCount);
      missing_events.fill_status(source, copy);
      body = encode(copy);
    }
    transport.send_frame({Role::kReadout, source}, ManagerStatus::kType, body, {});
    readout.released_count = decided_count;
    update_due_count(source);
  };

  const bool is_idle = status.state == RunState::kReady || status.state == RunState::kStopped;
  const int64_t count = std::ssize(readouts_);
  const Duration interval = is_idle ? kIdleStatusInterval : get_readout_status_interval(count);
  const int64_t last_turn = now.time_since_epoch() / (interval / count);
  if (has_changed || last_turn - turn_ > count) turn_ = last_turn - count;
  while (turn_ < last_turn) send_status(static_cast<uint64_t>(++turn_ + count) % count);
  while (!due_counts_.empty() && due_counts_.begin()->first < decided_count)
    send_status(due_counts_.begin()->second);
}

void ReleaseSender::update_due_count(SourceId source) {
  const Readout& readout = readouts_[source];
  if (readout.release_step)
    due_counts_.assign(source, readout.released_count + *readout.release_step);
}

}  // namespace talvik
