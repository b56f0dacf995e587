#include "roles/readout/report_pacer.h"

namespace talvik {
namespace {

// The mean time between two such reports of any readouts.
constexpr Duration kRoutineCreditSpacing = 250us;
constexpr Duration kBacklogSpacing = 100us;

/// True if `limit` has grown by more than 1 / `divisor` of its distance from `position`. A small or
/// nearly full buffer thus reports often, and a large one rarely.
bool has_grown(const ReportPacer::Limit& limit, EventNumber position, uint64_t divisor) {
  return limit.value > limit.sent_value + (limit.value - std::min(limit.value, position)) / divisor;
}

// The next periodic ManagerStatus arrives within this margin, and one report then serves both.
Duration add_margin(Duration interval) { return interval * 9 / 8; }

}  // namespace

Time ReportPacer::get_credit_time(const Limit& credit, EventNumber triggered_end) const {
  if (has_grown(credit, triggered_end, 3)) return get_urgent_time(credit);
  if (!has_grown(credit, triggered_end, 8)) return kNever;
  return credit.send_time + kRoutineCreditSpacing * source_count_;
}

Time ReportPacer::get_status_time(const Limit& capacity, EventNumber resolved_below,
                                  EventNumber requested_end) const {
  if (has_grown(capacity, requested_end, 2)) return get_urgent_time(capacity);
  if (!has_grown(capacity, resolved_below, 3)) return kNever;
  return capacity.send_time + add_margin(kReadoutStatusSpacing * source_count_);
}

Time ReportPacer::get_answer_time(Time last_status_time, Time now) const {
  if (now >= last_status_time + get_readout_answer_interval(source_count_)) return now;
  return last_status_time + add_margin(get_readout_status_interval(source_count_));
}

Time ReportPacer::get_urgent_time(const Limit& limit) const {
  return has_backlog_ ? limit.send_time + kBacklogSpacing * source_count_ : limit.send_time;
}

}  // namespace talvik
