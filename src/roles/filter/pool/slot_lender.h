#pragma once

#include <map>

#include "roles/filter/event_memory.h"
#include "roles/filter/pool/local_slots.h"
#include "wire/pool_messages.h"

namespace talvik {

/// Selects the *guest* events, which other filters of the pool have built, and returns the
/// verdicts.
class SlotLender {
 public:
  /// After a refusal it is paused for `pause_time`. The references must outlive the lender.
  SlotLender(Duration pause_time, Transport& transport, LocalSlots& slots, EventMemory& memory)
      : pause_time_(pause_time), transport_(transport), slots_(slots), memory_(memory) {}

  PayloadTarget get_payload_target(const Frame& frame);
  void handle_task(uint16_t builder, const SelectionTask& task, const Frame& frame, Time now);
  void handle_disconnect(uint16_t builder);

  /// It refuses every task until `may_lend` is true.
  void set_may_lend(bool may_lend) { may_lend_ = may_lend; }
  bool may_lend() const { return may_lend_; }
  uint32_t get_guest_count() const { return guest_count_; }
  /// Until then it offers no slots. Its slots would stay free, and so attract every event.
  Time get_resume_time() const { return resume_time_; }

 private:
  MutableByteView take_extent(uint16_t builder);
  void send_refusal(uint16_t builder, uint64_t task, Time now);

  Duration pause_time_;
  Transport& transport_;
  LocalSlots& slots_;
  EventMemory& memory_;
  // By builder: the fragment table and the payload of the task that is arriving.
  std::map<uint16_t, MutableByteView> extents_;
  uint32_t guest_count_ = 0;
  bool may_lend_ = false;
  Time resume_time_;
};

}  // namespace talvik
