#include "roles/filter/pool/local_slots.h"

#include <utility>

namespace talvik {
namespace {

// The slots are stalled after this multiple of the mean selection time without a verdict.
constexpr double kStallFactor = 3;
constexpr double kSelectionTimeWindow = 256;

}  // namespace

LocalSlots::LocalSlots(Duration min_stall_time, Duration latency_limit, SelectionPool& selection)
    : min_stall_time_(min_stall_time),
      selection_(selection),
      selection_seconds_(kSelectionTimeWindow, to_seconds(latency_limit) / kStallFactor) {}

void LocalSlots::submit_event(SelectionJob job,
                              std::function<void(const EventResult&, Time)> callback) {
  const SelectionPool::JobId id = selection_.submit(
      std::move(job), [this, callback = std::move(callback)](auto results, Time now) {
        const EventResult& result = results.front();
        --event_count_;
        if (!result.is_abandoned) {
          selection_seconds_.add_sample(to_seconds(result.selection_time));
          full_time_.reset();
          if (!queued_jobs_.empty()) queued_jobs_.pop_front();
        }
        callback(result, now);
      });
  if (++event_count_ > selection_.get_slot_count()) queued_jobs_.push_back(id);
}

Time LocalSlots::advance(Time now) {
  is_stalled_ = false;
  if (event_count_ < std::max<size_t>(selection_.get_slot_count(), 1)) {
    full_time_.reset();
    queued_jobs_.clear();
    return kNever;
  }
  full_time_ = full_time_.value_or(now);
  const Time stall_time =
      *full_time_ +
      std::max(min_stall_time_, from_seconds(kStallFactor * selection_seconds_.get_value()));
  if (now < stall_time) return stall_time;
  is_stalled_ = true;
  for (const SelectionPool::JobId id : std::exchange(queued_jobs_, {})) selection_.cancel_job(id);
  return kNever;
}

}  // namespace talvik
