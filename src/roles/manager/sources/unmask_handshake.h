#pragma once

#include "ledger/ledger_state.h"
#include "wire/trigger_control.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Finds the event from which an unmask can take effect. The trigger fires without a masked
/// readout's credit, so it must first lower its limit to that credit and report its count.
class UnmaskHandshake {
 public:
  enum class State : uint8_t { kWaiting, kConfirmed, kTimedOut };
  static constexpr Duration kTimeout = 3s;

  /// `ledger` must outlive it.
  explicit UnmaskHandshake(const LedgerState& ledger) : ledger_(ledger) {}

  /// Begins or continues the handshake for `sources`. With kConfirmed, they can be unmasked from
  /// `trigger.unmask_event` on.
  State request_credit(const std::vector<SourceId>& sources, const TriggerStatus& trigger,
                       Time now);
  /// Call it once no unmask waits or is being committed.
  void clear_request() { sources_.clear(); }
  bool has_request() const { return !sources_.empty(); }
  /// Sets `unmask_sources` and `unmask_id`.
  void fill_control(TriggerControl& control) const;

 private:
  const LedgerState& ledger_;
  std::vector<SourceId> sources_;
  uint64_t id_ = 0;
  Time start_time_;
};

}  // namespace talvik
