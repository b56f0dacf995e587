#include "roles/trigger/device/fragment_agreement.h"

namespace talvik {

CountedTriggers find_agreed_end(std::span<const FragmentEvidence* const> answers,
                                CountedTriggers counted, int64_t max_stamp_ns) {
  const EventNumber first_event = counted.end_event;
  int64_t previous_stamp_ns = counted.stamp_ns;
  for (size_t index = 0;; ++index) {
    std::optional<int64_t> next_stamp_ns;
    for (const FragmentEvidence* answer : answers) {
      const int64_t stamp_ns = answer->get_stamp_ns(index);
      if (previous_stamp_ns < stamp_ns && stamp_ns <= next_stamp_ns.value_or(max_stamp_ns))
        next_stamp_ns = stamp_ns;
    }
    if (!next_stamp_ns) return counted;
    previous_stamp_ns = *next_stamp_ns;
    const auto agrees = [&](const FragmentEvidence* answer) {
      const int64_t stamp_ns = answer->get_stamp_ns(index);
      return stamp_ns == next_stamp_ns || (stamp_ns == kNoStamp && !answer->receives_every_trigger);
    };
    if (std::ranges::all_of(answers, agrees)) counted = {first_event + index + 1, *next_stamp_ns};
  }
}

}  // namespace talvik
