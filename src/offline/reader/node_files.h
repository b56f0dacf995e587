// Read-only access to the files of trigger and storage nodes, on this host or over HTTP.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "format/segment_file.h"
#include "ledger/records.h"
#include "offline/reader/pending_losses.h"

namespace talvik {

struct HistogramFileHeader;
struct HistogramSet;

inline constexpr EventInterval kAllEvents{0, UINT64_MAX};

/// In a storage node's directory. It has the layout of the trigger's, without lineage files.
inline constexpr const char* kTriggerCopyDirectory = "triggers";

struct SegmentFile {
  SegmentName name;
  uint64_t size = 0;
  TALVIK_FIELDS(name.lowest_event, name.highest_event, name.segment_id, size)
};

/// An intact batch in any file of a storage node.
struct BatchCopy {
  EventNumber first_event = 0;
  uint64_t batch_id = 0;
  std::string path;  ///< Relative to the node's directory.
  TALVIK_FIELDS(first_event, batch_id, path)
};

/// A batch in a segment that is not yet published. Only the ledger tells whether it is committed.
struct StagedBatch {
  uint64_t segment_id = 0;
  SegmentEntry entry;
  TALVIK_FIELDS(segment_id, entry)

  /// Returns the name by which NodeFiles::read_segment_ranges reads it.
  SegmentName get_segment_name() const { return {0, 0, segment_id}; }
};

/// The trigger record that a reader expects; see TriggerIndex::origin. 0 means any.
struct TriggerOrigin {
  uint64_t incarnation = 0;
  /// A node with the disk of another ledger refuses the request. Ledger checks a local directory.
  LedgerId ledger_id = 0;
};

/// Thread-safe. Every method throws std::runtime_error on an I/O error or an unreachable node.
class NodeFiles {
 public:
  virtual ~NodeFiles() = default;
  /// Returns the sorted runs that have a directory for their trigger record or events.
  virtual std::vector<RunNumber> list_runs() const = 0;
  /// Returns the highest index of a ledger file plus 1.
  virtual uint64_t count_ledger_files() const = 0;
  /// Returns `std::nullopt` if the file does not exist.
  virtual std::optional<Bytes> read_ledger_file(uint64_t file_index) const = 0;
  /// Like read_ledger_file, for only its first record.
  virtual std::optional<Bytes> read_ledger_summary(uint64_t file_index) const = 0;
  /// Returns `std::nullopt` if the file does not exist.
  virtual std::optional<Bytes> read_run_summary(RunNumber run) const = 0;
  /// Returns the highest luminosity block of `run` that has a trigger record, plus 1. Omits the
  /// blocks that `origin.incarnation` has superseded.
  virtual uint32_t count_trigger_records(RunNumber run, TriggerOrigin origin) const = 0;
  /// Returns `std::nullopt` if the file does not exist.
  virtual std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block,
                                                   TriggerOrigin origin) const = 0;
  /// Returns the published segments of `run` that may hold a batch whose first event is in
  /// `first_events`, sorted by their lowest event.
  virtual std::vector<SegmentFile> list_segments(RunNumber run,
                                                 EventInterval first_events) const = 0;
  /// Returns the staged batches of `run` whose first event is in `first_events`, unverified.
  virtual std::vector<StagedBatch> list_staged_batches(RunNumber run,
                                                       EventInterval first_events) const = 0;
  /// Fills `buffer` with the concatenated `ranges`. Throws if the segment does not exist or ends
  /// first.
  virtual void read_segment_ranges(RunNumber run, const SegmentName& name,
                                   std::span<const ByteRange> ranges,
                                   MutableByteView buffer) const = 0;
  /// Returns the intact batches whose first event is in `first_events`, including those that
  /// readers do not see: staged, quarantined, or in a segment with a damaged index. Skips no
  /// unreadable file.
  virtual std::vector<BatchCopy> search_batches(RunNumber run,
                                                EventInterval first_events) const = 0;
  /// Returns the concatenated events of `batch` that are intact in any file, however damaged that
  /// file is otherwise. See find_intact_events. For a raw batch, whose `size` must be set, it
  /// returns the concatenated payloads of its possible copies instead, however damaged they are.
  virtual Bytes search_events(const BatchHeader& batch) const = 0;
  /// See list_histogram_files and sum_histogram_files.
  virtual std::vector<HistogramFileHeader> list_histograms(RunNumber run,
                                                           EventInterval blocks) const = 0;
  virtual HistogramSet sum_histograms(RunNumber run, EventInterval blocks,
                                      const std::string& pattern) const = 0;

  void read_segment(RunNumber run, const SegmentName& name, uint64_t offset,
                    MutableByteView buffer) const {
    read_segment_ranges(run, name, std::array{ByteRange{offset, buffer.size()}}, buffer);
  }
};

using NodeFilesPointer = std::shared_ptr<const NodeFiles>;

/// A `directory` that does not exist reads like an empty one.
NodeFilesPointer open_node_directory(const std::filesystem::path& directory, Role role);

/// The nodes that hold the data of one cluster.
struct Dataset {
  NodeFilesPointer trigger;
  std::map<uint16_t, NodeFilesPointer> storage_nodes;
  /// Set if the directory is the copy of one run, and lacks the other runs in its ledger.
  std::optional<RunNumber> only_run;
  LedgerId trigger_ledger_id = 0;  ///< Of a local trigger directory, if it has one.
  PendingLosses pending_losses;

  std::vector<NodeFilesPointer> list_archives() const;
  /// Throws InputError if `only_run` is another run.
  void check_holds_run(RunNumber run) const;
};

/// The file in which a directory records Dataset::only_run.
inline constexpr const char* kOnlyRunFile = "only-run";
/// Returns `std::nullopt` unless `directory` is the copy of one run. It may be empty.
std::optional<RunNumber> find_copied_run(const std::filesystem::path& directory);

/// Returns the path of a segment, relative to the storage node's directory.
std::string get_segment_path(RunNumber run, const SegmentName& name);

/// Returns a name such as "storage-1".
std::string get_node_directory_name(NodeId node);

/// Returns the ledger that the trigger's `directory` belongs to, or 0 if that cannot be read.
LedgerId read_ledger_id(const std::filesystem::path& directory);

/// True if `path` has a "storage-N" subdirectory.
bool is_data_directory(const std::filesystem::path& path);
/// Throws InputError unless is_data_directory.
Dataset open_data_directory(const std::filesystem::path& directory);

}  // namespace talvik
