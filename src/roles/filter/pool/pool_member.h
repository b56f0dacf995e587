#pragma once

#include "roles/filter/filter_settings.h"
#include "roles/filter/pool/dispatcher.h"
#include "roles/filter/pool/slot_borrower.h"
#include "roles/filter/pool/slot_lender.h"

namespace talvik {

/// A filter's part in its slot pool (docs/internals/scheduling.md). It borrows slots for the events
/// that it builds, lends its own, and is the dispatcher of each builder that addresses it.
class PoolMember {
 public:
  /// See SlotBorrower for `seed`. The references must outlive it.
  PoolMember(const FilterSettings& settings, uint16_t self, uint64_t seed, Transport& transport,
             SelectionPool& selection, EventMemory& memory);

  void handle_layout(const PoolLayout& layout);
  void handle_connect(uint16_t filter);
  void handle_disconnect(uint16_t filter);
  /// These two take any message of a filter.
  PayloadTarget get_payload_target(const Frame& frame);
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  /// While `needs_memory`, it takes no further guests. Returns the time of the next call.
  Time advance(bool needs_memory, Time now);

  SlotBorrower& get_borrower() { return borrower_; }
  const SlotBorrower& get_borrower() const { return borrower_; }
  const PoolPeers& get_peers() const { return peers_; }
  uint32_t get_guest_count() const { return lender_.get_guest_count(); }
  bool may_lend() const { return lender_.may_lend(); }
  bool is_stalled() const { return slots_.is_stalled(); }
  bool is_dispatching() const { return !dispatcher_.is_idle(); }

 private:
  void send_offers(uint16_t slot_count);
  void check_peers(Time now);
  void send_demand();
  void handle_grant(uint16_t dispatcher, const SlotGrant& grant, Time now);

  Transport& transport_;
  SelectionPool& selection_;
  LocalSlots slots_;
  PoolPeers peers_;
  SlotBorrower borrower_;
  SlotLender lender_;
  Dispatcher dispatcher_;
  SlotOffer offer_;
  uint16_t demand_receiver_;     // Of the latest SlotDemand.
  uint64_t demand_version_ = 0;  // Of `peers_` at that time.
};

}  // namespace talvik
