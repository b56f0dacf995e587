#include "plugin/trigger/type_schedule.h"

#include <utility>

#include "base/random.h"

namespace talvik {

TypeSchedule::TypeSchedule(std::span<const TypeFraction> fractions, uint64_t seed)
    : seed_(mix_bits(seed)) {
  for (const TypeFraction& fraction : fractions) types_.push_back({fraction});
}

void TypeSchedule::start_run(RunNumber run, EventNumber first_event) {
  run_ = run;
  skipped_count_ = 0;
  for (Type& type : types_) {
    type.history_start = first_event;
    type.fired_events.clear();
  }
}

void TypeSchedule::set_credit(TriggerType id, EventNumber first_event, uint32_t count) {
  const auto type = std::ranges::find(types_, id, &Type::id);
  if (type == types_.end()) return;
  type->credit_start = first_event;
  type->credit = count;
}

std::optional<TriggerType> TypeSchedule::draw_type(EventNumber event) {
  if (types_.empty()) return 0;
  if (std::exchange(event_, event) != event) skipped_count_ = 0;
  const uint64_t seed = combine_seeds(combine_seeds(seed_, run_), event);
  double draw =
      Random(skipped_count_ == 0 ? seed : combine_seeds(seed, skipped_count_)).draw_uniform();
  for (Type& type : types_) {
    if ((draw -= type.fraction) >= 0) continue;
    if (!type.credit) return type.id;
    std::deque<EventNumber>& fired = type.fired_events;
    for (; !fired.empty() && fired.front() < type.credit_start; fired.pop_front()) {
      type.history_start = fired.front() + 1;
    }
    if (type.credit_start < type.history_start || fired.size() >= *type.credit) {
      ++skipped_count_;
      return std::nullopt;
    }
    fired.push_back(event);
    return type.id;
  }
  return 0;
}

}  // namespace talvik
