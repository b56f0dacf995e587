#pragma once

#include "wire/message_types.h"

namespace talvik {

/// What a readout has of one event.
struct FragmentLookup {
  enum State : uint8_t {
    kHeld,
    kLost,      ///< The readout will never hold it.
    kPending,   ///< It may still arrive.
    kReleased,  ///< The event's outcome is committed.
  };
  State state = kPending;
  ByteView bytes;  ///< With kHeld: the header and the padded payload.
  /// It has another stamp than the requested one, whose fragment was lost in an expected gap.
  bool is_in_gap = false;
};

/// The part of a readout from which a RequestServer answers.
class FragmentStore {
 public:
  /// `run` and `event` come from a peer and may have any value. The bytes have to stay unchanged
  /// only until the method of RequestServer that asked for them returns. Of several fragments of
  /// the event, the one with `stamp` is preferred.
  virtual FragmentLookup find_fragment(RunNumber run, EventNumber event,
                                       std::optional<Duration> stamp) const = 0;
  /// See ReadoutStatus::gap_end. 0 unless `run` is the current one.
  virtual EventNumber get_gap_end(RunNumber run) const = 0;
  /// True while the ledger has the source as down. No event is pending then.
  virtual bool is_source_down() const { return false; }
  /// Called for a request with a pending event. It proves that `events` were triggered. If the
  /// last event is pending, the call precedes the answer, so the store may read its source.
  virtual void handle_waiting_request(RunNumber /*run*/, EventRange /*events*/, Time /*now*/) {}
  /// A request with stamps has got kNotYet for `pending_event`, and its filter will repeat it.
  virtual void handle_stamped_request(RunNumber /*run*/, EventNumber /*pending_event*/) {}

 protected:
  ~FragmentStore() = default;
};

}  // namespace talvik
