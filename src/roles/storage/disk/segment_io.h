// Blocking operations on staging and published segments. They throw std::system_error on failure.
// All of them run on one queue, so none sees a half-done change of another.
#pragma once

#include <map>
#include <set>

#include "base/disk.h"
#include "format/segment_file.h"

namespace talvik::storage {

/// Holds the new version of a published segment until it is complete.
inline constexpr const char* kRewritePath = "staging/rewrite.tmp";

struct SegmentPath {
  RunNumber run = 0;
  SegmentName name;
  std::string to_string() const;
};

std::vector<RunNumber> list_runs(FileSystem& disk);
std::vector<SegmentPath> list_segments(FileSystem& disk, RunNumber run);

/// Returns `std::nullopt` if the header or the index is damaged.
std::optional<SegmentIndex> read_segment_index(File& file, RunNumber run);
/// Reads the batch into `buffer`. Returns false if it is damaged.
bool read_batch(File& file, RunNumber run, const SegmentEntry& entry, Bytes& buffer);

struct ScannedBatch {
  BatchHeader header;
  SegmentEntry entry;
};
/// Finds the intact batches of a file without using its index.
std::vector<ScannedBatch> scan_batches(File& file);

struct PublishedBatch {
  BatchKey key;
  SegmentPath path;
  SegmentEntry entry;
};
struct SegmentSearch {
  std::vector<PublishedBatch> batches;
  std::vector<SegmentPath> damaged;  ///< Files with an unreadable index, which may hold others.
};
/// Looks `keys` up in the indexes of the published segments.
SegmentSearch find_published_batches(FileSystem& disk, const std::set<BatchKey>& keys);

bool has_readable_index(FileSystem& disk, const SegmentPath& path);

/// Repeats find_published_batches without listing a directory of many segments each time.
class SegmentFinder {
 public:
  SegmentSearch find_batches(FileSystem& disk, const std::set<BatchKey>& keys);

 private:
  std::map<RunNumber, std::vector<SegmentPath>> listings_;  // Possibly outdated.
};

/// Replaces a published segment by one without `removed` and without damaged batches, or removes it
/// if nothing remains. A damaged original is kept under another name. Returns true if it was
/// damaged.
bool rewrite_segment(FileSystem& disk, const SegmentPath& path, const std::set<BatchKey>& removed);
/// Removes `keys` from all published segments. Returns true if one of them was damaged.
/// `skips_unreadable` leaves the segments whose index cannot be read as they are.
bool remove_published_batches(FileSystem& disk, const std::set<BatchKey>& keys,
                              bool skips_unreadable = false);

/// Leaves one verified copy of each key that `batches` has in several segments. Returns true if it
/// has rewritten a segment.
bool remove_duplicate_batches(FileSystem& disk, const std::vector<PublishedBatch>& batches);

/// Publishes those of `keys`, none of which may be published, that are intact in a quarantined
/// file. A read error that was only transient may have put their last copy there.
void restore_quarantined_batches(FileSystem& disk, std::set<BatchKey> keys);
/// Removes each quarantined event file of `run` that has no damage, and whose batches all have an
/// intact published copy.
void remove_redundant_quarantined_files(FileSystem& disk, RunNumber run);

/// The synced batches to publish, sorted by offset, by the id of their staging segment.
using StagedEntries = std::map<uint64_t, std::vector<SegmentEntry>>;
/// Publishes `segments` of `run`, and discards the rest of their files. May be repeated after a
/// failure.
void publish_segments(FileSystem& disk, RunNumber run, const StagedEntries& segments);

}  // namespace talvik::storage
