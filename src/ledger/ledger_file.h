// The ledger archive of a storage node (docs/internals/formats.md). File i holds the entries with
// sequence numbers from i * kLedgerFileEntries + 1 to (i + 1) * kLedgerFileEntries:
//
//   a record with the LedgerSummary of all earlier entries, then one record for each entry.
//
// A file has the same bytes on every node, except that the last one may be shorter, or torn.
#pragma once

#include "ledger/records.h"

namespace talvik {

inline constexpr RecordFormat kLedgerSummaryFormat{0x48564c54, 1};  // "TLVH"
inline constexpr RecordFormat kLedgerEntryFormat{0x4c564c54, 1};    // "TLVL"
inline constexpr uint64_t kLedgerFileEntries = 1024;
inline constexpr uint64_t kLedgerDirectoryFiles = 1000;
inline constexpr const char* kLedgerDirectory = "ledger";
/// The path of this file may be a directory; see `lock_out_first_release`. It is no ledger file.
inline constexpr uint64_t kLockoutFileIndex = 999'999'999;

struct StorageNodeSummary {
  bool down = false;
  uint64_t incarnation = 0;          ///< Of its latest StorageChange with `up`.
  uint64_t relocation_sequence = 0;  ///< Of its latest Relocation as `kept_node`.
  TALVIK_FIELDS(down, incarnation, relocation_sequence)
};

/// File `file_index` relocates batches of `run` with a `first_event` in this inclusive range, or
/// commits such raw batches.
struct RelocationSpan {
  uint64_t file_index = 0;
  RunNumber run = 0;
  EventNumber lowest_event = 0;
  EventNumber highest_event = 0;
  TALVIK_FIELDS(file_index, run, lowest_event, highest_event)
};

/// The state after a prefix of the ledger. It makes every file a checkpoint.
struct LedgerSummary {
  LedgerPosition position;
  RunNumber run = 0;  ///< Of the latest RunStart.
  RunState state = RunState::kReady;
  std::vector<EventInterval> decided;  ///< Events of `run` with an outcome; sorted and merged.
  uint64_t storage_change_sequence = 0;
  std::vector<StorageNodeSummary>
      storage_nodes;  ///< By node index, as far as the ledger names any.
  std::vector<RunNumber> pruned_runs;
  std::vector<RelocationSpan> relocations;  ///< In file order. A pruned run keeps its raw ones.
  Retention retention;  ///< Files omit it while it is empty, as they did before ledger version 3.
  DestinationTable destinations;  ///< Likewise, before version 4.
  LedgerId ledger_id = 0;         ///< Likewise, before version 5.
  std::vector<EventLoss> losses;  ///< The sum for each run. Files omit it while it is empty.
  TALVIK_FIELDS(position, run, state, decided, storage_change_sequence, storage_nodes, pruned_runs,
                relocations, retention, destinations, ledger_id, losses)

  /// Adds `entry`, which must follow `position`. `encoded` is its encoding.
  void apply(const LedgerEntry& entry, ByteView encoded);
  void add_loss(const EventLoss& loss);
  /// True if any of `events` has an outcome, or their run is over. Once true for a summary, it is
  /// true for all later ones, so a binary search over the files finds the outcome of an event.
  /// Likewise, the RunStart of run r is in the last file whose summary has `run` < r.
  bool is_decided(RunNumber event_run, EventInterval events) const;
  /// True if the batch is committed, or can no longer be: its outcome decides its first event.
  bool is_decided(const BatchKey& key) const {
    return is_decided(key.run, {key.first_event, key.first_event + 1});
  }
  /// True if all events of the run are pruned.
  bool is_pruned(RunNumber queried_run) const;
  /// The batches of the run with a lower first event are pruned.
  EventNumber get_pruned_end(RunNumber queried_run) const;
  /// Returns the lowest first event from `first_event` on whose batch, of events or of raw
  /// fragments, is not pruned.
  EventNumber skip_pruned_batches(RunNumber queried_run, EventNumber first_event) const;
  bool is_pruned(const BatchKey& key) const {
    return key.first_event < skip_pruned_batches(key.run, key.first_event);
  }
  StorageNodeSummary get_storage_node(uint16_t node) const;
};

/// True if `earlier` and `later` have a random value in common, and so are of one ledger. It stands
/// in for the hash chain where the entries between them are retired or lost.
bool is_same_ledger(const LedgerSummary& earlier, const LedgerSummary& later);

/// `sequence` must be at least 1.
constexpr uint64_t get_ledger_file_index(uint64_t sequence) {
  return (sequence - 1) / kLedgerFileEntries;
}
/// Returns a path such as "ledger/000001", relative to the storage node's directory.
std::string get_ledger_directory(uint64_t file_index);
/// Returns a path such as "ledger/000001/000001234.tvl".
std::string get_ledger_file_path(uint64_t file_index);
/// Returns the index in a name such as "000001234.tvl".
std::optional<uint64_t> parse_ledger_file_name(std::string_view name);

struct LedgerFile {
  LedgerSummary summary;          ///< Before the first entry.
  std::vector<ByteView> entries;  ///< Encoded LedgerEntry values, as views into the input.
  LedgerPosition end;             ///< After the last of `entries`.
  size_t valid_size = 0;          ///< Less than the input size if the rest is torn or damaged.
};

/// Appends the record with which a ledger file starts.
void append_ledger_summary(Bytes& output, const LedgerSummary& summary);
/// Parses the summary at the start of `input` and reads nothing after it.
[[nodiscard]] std::optional<LedgerSummary> parse_ledger_summary(ByteView input);
/// Returns the entries up to the first that has a bad checksum or does not continue the hash
/// chain, or `std::nullopt` if the summary is damaged or is not that of file `file_index`.
[[nodiscard]] std::optional<LedgerFile> parse_ledger_file(ByteView input, uint64_t file_index);
/// Returns the sequence number of the last intact entry of file `file_index` in `input`, which may
/// be any damaged part of that file, or 0 if it has none.
uint64_t find_last_intact_entry(ByteView input, uint64_t file_index);
/// True if the encoded `entry` has a supported version and names `position` as its predecessor.
bool is_successor(LedgerPosition position, ByteView entry);

}  // namespace talvik
