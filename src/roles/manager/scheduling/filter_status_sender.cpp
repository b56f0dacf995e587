#include "roles/manager/scheduling/filter_status_sender.h"

namespace talvik {
namespace {

constexpr Duration kStatusPeriod = 1s;
constexpr int kMaxBurstCount = 64;
// Filters use the released events only to discard their reports, so they need few of the gaps.
constexpr size_t kMaxReleaseGaps = 16;
// A failover loses the wins that are not sent yet. They share the packet of an assignment.
constexpr Duration kMinWinInterval = 20ms;

}  // namespace

void FilterStatusSender::set_status(ManagerStatus status, bool has_changed, size_t filter_count) {
  status_ = std::move(status);
  status_.released.limit_gaps(kMaxReleaseGaps);
  is_outdated_.resize(filter_count);
  send_times_.resize(filter_count);
  if (has_changed) is_outdated_.assign(outdated_count_ = filter_count, true);
}

void FilterStatusSender::update_filter(uint16_t filter, Time now) {
  if (filter >= is_outdated_.size()) return;
  if (is_outdated_[filter] || now >= send_times_[filter] + get_period() / 2)
    send_status(filter, now);
  wins_.send_wins(filter, now, kMinWinInterval);
}

Time FilterStatusSender::send_due_statuses(Time now) {
  const int64_t count = std::ssize(is_outdated_);
  if (count == 0) return kNever;
  const Duration period = get_period();
  if (has_outdated_filters() || admission_.is_congested() || now - turn_time_ > period)
    turn_time_ = now;
  for (; turn_time_ + period / count <= now; turn_time_ += period / count) {
    const uint16_t filter = ++periodic_turn_ % count;
    if (now >= send_times_[filter] + period * 3 / 4) send_status(filter, now);
  }
  if (admission_.is_congested()) return kNever;

  const Duration spacing = from_seconds(admission_.get_interval_factor() *
                                        to_seconds(get_filter_status_spacing(is_outdated_.size())));
  change_send_time_ =
      std::max(change_send_time_, now - kMaxBurstCount * get_filter_status_spacing(count));
  for (; has_outdated_filters(); change_cursor_ = (change_cursor_ + 1) % count) {
    if (!is_outdated_[change_cursor_]) continue;
    if (change_send_time_ >= now) return now + spacing;
    change_send_time_ += spacing;
    send_status(change_cursor_, now);
  }
  return kNever;
}

Duration FilterStatusSender::get_period() const {
  return from_seconds(admission_.get_interval_factor() * to_seconds(kStatusPeriod));
}

void FilterStatusSender::send_status(uint16_t filter, Time now) {
  outdated_count_ -= is_outdated_[filter] ? 1 : 0;
  is_outdated_[filter] = false;
  send_times_[filter] = now;
  filters_.handle_poll(filter, now);
  wins_.send_wins(filter, now);
  status_.send_time = now.time_since_epoch();
  transport_.send({Role::kFilter, filter}, status_);
}

}  // namespace talvik
