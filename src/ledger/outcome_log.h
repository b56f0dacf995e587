// The boundary between the manager and the replicated store (etcd) that holds the ledger's tail.
#pragma once

#include <functional>

#include "ledger/records.h"

namespace talvik {

/// The register on which every write compares and swaps. An empty log has the default value.
struct LogHead {
  uint64_t epoch = 0;
  uint16_t manager = 0;
  uint64_t write_count = 0;  ///< Grows with each write, also one without an entry (a heartbeat).
  LedgerPosition position;
  uint64_t first_sequence = 1;  ///< The entries below it are trimmed.
  bool resigned = false;        ///< `manager` invites a standby to take over at once.
  LedgerId ledger_id = 0;       ///< For the supervisors, which do not decode the ledger.
  /// Changes with each cold start of the store, which may have copied an old log. No write that was
  /// prepared before it can then succeed.
  uint64_t cold_start_id = 0;
  TALVIK_FIELDS(epoch, manager, write_count, position, first_sequence, resigned, ledger_id,
                cold_start_id)
  bool operator==(const LogHead&) const = default;
};

/// One atomic transaction. If the head equals `expected`, it sets the head to `next`, stores
/// `entry` (unless empty) at `next.position.sequence`, replaces the checkpoint (unless empty), and
/// deletes the entries below `next.first_sequence`.
struct LogWrite {
  LogHead expected;
  LogHead next;
  Bytes entry;
  Bytes checkpoint;
};

/// A linearizable snapshot.
struct LogSnapshot {
  LogHead head;
  Bytes checkpoint;  ///< Empty unless requested and present.
  /// Consecutive entries from max(from_sequence, head.first_sequence). May stop short of the head,
  /// but holds at least one entry if there is one.
  std::vector<Bytes> entries;
};

/// Each callback runs exactly once, later, on the state machine's thread, within a bounded time.
class OutcomeLog {
 public:
  /// Receives the head after the transaction, which is `next` if this write or an identical earlier
  /// one was applied. `std::nullopt` means unknown: the write may still be applied at any time.
  using WriteCallback = std::function<void(std::optional<LogHead>, Time now)>;
  /// Receives `std::nullopt` if the store did not answer.
  using ReadCallback = std::function<void(std::optional<LogSnapshot>, Time now)>;

  virtual ~OutcomeLog() = default;
  virtual void write(const LogWrite& write, WriteCallback callback) = 0;
  virtual void read(uint64_t from_sequence, bool with_checkpoint, ReadCallback callback) = 0;
};

}  // namespace talvik
