#pragma once

#include <deque>

#include "ledger/ledger_state.h"
#include "ledger/outcome_log.h"

namespace talvik {

/// A manager's copy of the outcome log: the state at its end, and the entries that it retains.
class LedgerTail {
 public:
  const LedgerState& get_state() const { return state_; }
  uint64_t get_first_sequence() const { return first_sequence_; }
  uint64_t get_next_sequence() const { return first_sequence_ + entries_.size(); }
  /// Requires get_first_sequence() <= sequence < get_next_sequence().
  const Bytes& get_entry(uint64_t sequence) const { return entries_[sequence - first_sequence_]; }
  /// False if `position` is beyond the tail, or differs from a retained entry.
  bool may_contain(LedgerPosition position) const;

  /// Replaces the state with `checkpoint`, to be followed by the entries from `first_sequence`.
  [[nodiscard]] bool load_checkpoint(ByteView checkpoint, uint64_t first_sequence);
  /// Adds entry get_next_sequence(). Returns it decoded, or nothing if it breaks the hash chain.
  [[nodiscard]] std::optional<LedgerEntry> add_entry(Bytes encoded);
  void trim_below(uint64_t sequence);

 private:
  LedgerState state_;
  uint64_t first_sequence_ = 1;
  std::deque<Bytes> entries_;
};

}  // namespace talvik
