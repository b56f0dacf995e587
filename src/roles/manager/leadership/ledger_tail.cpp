#include "roles/manager/leadership/ledger_tail.h"

namespace talvik {

bool LedgerTail::may_contain(LedgerPosition position) const {
  if (position.sequence >= state_.position.sequence) return position == state_.position;
  return position.sequence < first_sequence_ || position.sequence >= get_next_sequence() ||
         compute_crc64(get_entry(position.sequence)) == position.chain_hash;
}

bool LedgerTail::load_checkpoint(ByteView checkpoint, uint64_t first_sequence) {
  std::optional<LedgerState> state = decode_checkpoint(checkpoint);
  if (!state || state->position.sequence + 1 < first_sequence) return false;
  state_ = std::move(*state);
  first_sequence_ = first_sequence;
  entries_.clear();
  return true;
}

std::optional<LedgerEntry> LedgerTail::add_entry(Bytes encoded) {
  std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded);
  if (!entry || !is_known_ledger_version(entry->version)) return std::nullopt;
  // An entry that the checkpoint covers is not applied, but the storage nodes may archive it.
  if (get_next_sequence() > state_.position.sequence) {
    if (entry->previous != state_.position) return std::nullopt;
    state_.apply_entry(*entry, advance_position(entry->previous, encoded));
  } else if (!may_contain(entry->previous) ||
             !may_contain(advance_position(entry->previous, encoded))) {
    return std::nullopt;
  }
  entries_.push_back(std::move(encoded));
  return entry;
}

void LedgerTail::trim_below(uint64_t sequence) {
  for (; first_sequence_ < sequence && !entries_.empty(); ++first_sequence_) entries_.pop_front();
}

}  // namespace talvik
