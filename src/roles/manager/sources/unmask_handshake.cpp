#include "roles/manager/sources/unmask_handshake.h"

#include <algorithm>

#include "base/random.h"

namespace talvik {

UnmaskHandshake::State UnmaskHandshake::request_credit(const std::vector<SourceId>& sources,
                                                       const TriggerStatus& trigger, Time now) {
  if (!ledger_.is_run_open() || trigger.finished || sources.empty()) return State::kConfirmed;
  for (const SourceId source : sources) {
    if (std::ranges::count(sources_, source) > 0) continue;
    sources_.push_back(source);
    // The answer to an earlier request, also of another manager, must not match.
    id_ = combine_seeds(id_ ^ ledger_.position.sequence, now.time_since_epoch().count()) | 1;
    start_time_ = now;
  }
  if (trigger.unmask_id == id_) return State::kConfirmed;
  return now - start_time_ < kTimeout ? State::kWaiting : State::kTimedOut;
}

void UnmaskHandshake::fill_control(TriggerControl& control) const {
  control.unmask_sources = sources_;
  control.unmask_id = sources_.empty() ? 0 : id_;
}

}  // namespace talvik
