#include "roles/storage/intake/staging_area.h"

#include <algorithm>

#include "base/random.h"
#include "format/raw_fragments.h"
#include "roles/storage/disk/file_io.h"

namespace talvik::storage {
namespace {

/// After this many failures, a segment is published beside the files that can be neither read nor
/// renamed. The delay avoids duplicates after a transient error.
constexpr uint32_t kMaxBlockedPublicationCount = 10s / kRetryInterval;

/// Each segment needs one sync, and the reads of repairs wait for the whole job.
constexpr size_t kMaxPublicationGroupSize = 16;

/// Repairs arrive back to back, so a short silence means that no more follow.
constexpr Duration kRepairIdleTime = 100ms;

struct RecoveredSegment {
  std::vector<ScannedBatch> batches;
  uint64_t file_size = 0;
  bool is_durable = false;
};
using RecoveredSegments = std::map<uint64_t, RecoveredSegment>;

bool contains_quarantined_file(FileSystem& disk) {
  return std::ranges::any_of(disk.list_directory(kStagingDirectory), [](const std::string& name) {
    return name.find(kQuarantineSuffix) != std::string::npos;
  });
}

/// With `quarantines`, an unreadable file is moved away. The inventory then restores its batches.
RecoveredSegments scan_staging_directory(FileSystem& disk, bool quarantines) {
  RecoveredSegments segments;
  bool is_directory_synced = false;
  sync_if_writable([&] {
    disk.create_directories(kStagingDirectory);
    disk.remove_file(kRewritePath);
    disk.sync_directory(kStagingDirectory);
    is_directory_synced = true;
  });
  for (const std::string& name : disk.list_directory(kStagingDirectory)) {
    const std::optional<uint64_t> segment_id = parse_staging_name(name);
    if (!segment_id) continue;
    const std::string path = get_staging_path(*segment_id);
    const auto scan_file = [&] {
      // The page cache may hold batches whose sync failed in the previous process. Opening the file
      // for writing also shows that it can be published.
      bool is_durable = false;
      sync_if_writable([&] {
        disk.open_file(path, OpenMode::kExisting)->sync();
        is_durable = is_directory_synced;
      });
      const auto file = disk.open_file(path, OpenMode::kReadOnly);
      file->drop_cache();
      segments[*segment_id] = {scan_batches(*file), file->get_size(), is_durable};
    };
    if (!try_operation(scan_file,
                       [&](const auto& error) { return quarantines && is_file_fault(error); })) {
      quarantine_file(disk, path);
    }
  }
  return segments;
}

/// The inventory restores each batch of the file that a ledger file places here, now or later.
void quarantine_segment(FileSystem& disk, uint64_t segment_id) {
  const std::string path = get_staging_path(segment_id);
  if (open_existing_file(disk, path))
    quarantine_file(disk, path, "may have a committed batch that publishing it would erase");
  disk.sync_directory(kStagingDirectory);
}

uint64_t count_scanned_bytes(const std::vector<ScannedBatch>& batches) {
  uint64_t size = kSegmentAlignment;
  for (const auto& [header, entry] : batches) size += entry.get_padded_end() - entry.offset;
  return size;
}

BatchKey get_key(const BatchHeader& header) {
  return {header.run, header.first_event, header.batch_id};
}

}  // namespace

StagingArea::StagingArea(const Context& context, SegmentWriter& writer,
                         DiskQueue& maintenance_queue, std::function<void()> report_loss)
    : context_(context),
      writer_(writer),
      queue_(maintenance_queue),
      report_loss_(std::move(report_loss)) {}

void StagingArea::load_segments() {
  job_running_ = true;
  const auto scan_directory = [quarantines = ++load_count_ > kMaxReadAttempts](FileSystem& disk) {
    RecoveredSegments segments = scan_staging_directory(disk, quarantines);
    return std::pair(std::move(segments), contains_quarantined_file(disk));
  };
  submit_job(queue_, scan_directory, [this](auto& recovered, Time now) {
    job_running_ = false;
    loaded_ = recovered.has_value();
    if (!loaded_) {
      load_time_ = now + kRetryInterval;
      return;
    }
    resolved_sequence_.reset();
    has_quarantined_file_ = recovered->second;
    for (const auto& [segment_id, segment] : recovered->first) {
      const std::vector<ScannedBatch>& batches = segment.batches;
      const RunNumber run = batches.empty() ? 0 : batches.front().header.run;
      segments_[segment_id] = {
          .run = run, .open = false, .may_duplicate = true, .is_durable = segment.is_durable};
      for (const auto& [header, entry] : batches) {
        if (header.run != run || batches_.contains(get_key(header))) continue;
        insert_batch(header, {.location = {segment_id, entry}, .synced = true, .recovered = true});
      }
      segments_[segment_id].has_gaps = count_scanned_bytes(batches) < segment.file_size;
    }
  });
}

void StagingArea::insert_batch(const BatchHeader& header, Batch batch) {
  const BatchKey key = get_key(header);
  Segment& segment = segments_.at(batch.location.segment_id);
  segment.keys.insert(key);
  segment.unplaced_keys.insert(key);
  staged_bytes_ += batch.location.entry.size;
  batches_[key] = std::move(batch);
}

uint64_t StagingArea::select_segment(const Arrival& arrival, Time now) {
  const bool is_raw = is_raw_batch(arrival.header.first_event);
  const size_t queue_index = writer_.select_queue();
  for (const auto& [segment_id, segment] : segments_) {
    if (segment.open && segment.run == arrival.header.run && segment.queue_index == queue_index &&
        segment.from_peer == arrival.from_peer && segment.is_raw == is_raw) {
      return segment_id;
    }
  }
  const uint64_t segment_id = combine_seeds(context_.incarnation, segment_count_++);
  segments_[segment_id] = {.run = arrival.header.run,
                           .queue_index = queue_index,
                           .from_peer = arrival.from_peer,
                           .is_raw = is_raw,
                           .open_time = now};
  return segment_id;
}

void StagingArea::add_batch(Arrival arrival, Time now) {
  const BatchHeader& header = arrival.header;
  const BatchKey key = get_key(header);
  if (const auto known = batches_.find(key); known != batches_.end()) {
    // The previous process may not have synced it, unless the ledger places it here.
    const Segment& segment = segments_.at(known->second.location.segment_id);
    if (!segment.is_durable && segment.unplaced_keys.contains(key)) {
      // Until the recovery ends, an entry that has not been read yet may rely on this copy.
      if (keep_recovered_ || !writer_.is_writable()) return arrival.acknowledge(false, now);
      erase_batch(key);
    }
  }
  if (!batches_.contains(key)) {
    // Only decided events close a luminosity block, and so let a transfer free space.
    const bool is_reserve_kept = arrival.from_peer || is_raw_batch(header.first_event);
    const std::optional<uint64_t> reserve_bytes =
        is_reserve_kept ? context_.follower.get_status().repair_reserve_bytes : std::nullopt;
    if (!writer_.has_room(header.size, reserve_bytes)) return arrival.acknowledge(false, now);
    const uint64_t segment_id = select_segment(arrival, now);
    Segment& segment = segments_.at(segment_id);
    const Location location{segment_id, {key.first_event, key.batch_id, segment.size, header.size}};
    segment.size = location.entry.get_padded_end();
    segment.open = segment.size < context_.config.segment_size;
    segment.may_duplicate |= arrival.from_peer || !context_.is_registered();
    segment.write_time = now;
    ++segment.unsynced_count;
    insert_batch(header, {.location = location});
    writer_.add_write(
        {segment.queue_index, segment_id, location.entry.offset, std::move(arrival.buffer),
         [=, this](bool synced, Time time) { finish_write(key, location, synced, time); }});
  }
  Batch& batch = batches_.at(key);
  if (arrival.claim) {
    // A claim cannot protect a published copy, which the reconciler may be about to remove.
    if (segments_.at(batch.location.segment_id).frozen) return arrival.acknowledge(false, now);
    std::erase_if(batch.claims,
                  [&](const auto& claim) { return claim.kept_node == arrival.claim->kept_node; });
    batch.claims.push_back(*arrival.claim);
  }
  if (batch.synced) return arrival.acknowledge(true, now);
  batch.acknowledgements.push_back(std::move(arrival.acknowledge));
}

void StagingArea::finish_write(const BatchKey& key, const Location& location, bool synced,
                               Time now) {
  Segment& segment = segments_.at(location.segment_id);
  --segment.unsynced_count;
  segment.open &= synced;
  Batch& batch = batches_.at(key);  // Nothing else erases an unsynced batch.
  batch.synced = synced;
  for (const auto& acknowledge : std::exchange(batch.acknowledgements, {}))
    acknowledge(synced, now);
  if (synced) {
    if (!may_be_placed(key)) resolved_sequence_.reset();
    return;
  }
  if (!segment.unplaced_keys.contains(key)) report_loss_();
  erase_batch(key);
}

void StagingArea::erase_batch(const BatchKey& key) {
  const auto batch = batches_.extract(key);
  Segment& segment = segments_.at(batch.mapped().location.segment_id);
  staged_bytes_ -= batch.mapped().location.entry.size;
  segment.keys.erase(batch.key());
  segment.unplaced_keys.erase(batch.key());
}

bool StagingArea::place_batch(const BatchKey& key, uint64_t sequence) {
  const auto batch = batches_.find(key);
  if (batch == batches_.end()) return false;
  Segment& segment = segments_.at(batch->second.location.segment_id);
  if (segment.unplaced_keys.erase(key) > 0) {
    segment.first_sequence = std::min(segment.first_sequence, sequence);
  }
  return true;
}

bool StagingArea::unplace_batch(const BatchKey& key) {
  const auto batch = batches_.find(key);
  if (batch == batches_.end()) return true;
  Segment& segment = segments_.at(batch->second.location.segment_id);
  if (!segment.frozen) segment.unplaced_keys.insert(key);
  resolved_sequence_.reset();
  return !segment.frozen;
}

void StagingArea::protect_unplaced_batches(uint64_t file_end) {
  const LedgerSummary& ledger = context_.get_pruning_ledger();
  for (auto& [segment_id, segment] : segments_) {
    if (segment.run > ledger.run || ledger.retention.get_first_file(segment.run) >= file_end)
      continue;
    if (!segment.unplaced_keys.empty()) segment.protect_batch(*segment.unplaced_keys.rbegin());
    if (segment.has_gaps)
      segment.protect_batch({segment.run == 0 ? ledger.run : segment.run, UINT64_MAX - 1, 0});
  }
}

void StagingArea::protect_missing_batch(const BatchKey& key) {
  for (auto& [segment_id, segment] : segments_) {
    // The run of a file without an intact batch is unknown.
    if (segment.has_gaps && (segment.run == key.run || segment.run == 0))
      segment.protect_batch(key);
  }
}

void StagingArea::discard_damaged_batch(const BatchKey& key, uint64_t segment_id) {
  const std::optional<Location> location = find_batch(key);
  if (!location || location->segment_id != segment_id || segments_.at(segment_id).frozen) return;
  segments_.at(segment_id).protect_batch(key);  // The read may have been wrong.
  erase_batch(key);
  report_loss_();
}

std::optional<StagingArea::Location> StagingArea::find_batch(const BatchKey& key) const {
  const auto batch = batches_.find(key);
  if (batch == batches_.end() || !batch->second.synced) return std::nullopt;
  return batch->second.location;
}

uint64_t StagingArea::get_published_sequence() const {
  uint64_t sequence = UINT64_MAX;
  for (const auto& [segment_id, segment] : segments_) {
    sequence = std::min(sequence, segment.first_sequence - 1);
  }
  return sequence;
}

bool StagingArea::may_be_placed(const BatchKey& key) const {
  const Batch& batch = batches_.at(key);
  const LedgerSummary& ledger = context_.ledger;
  if (!batch.synced) return true;
  if (context_.get_pruning_ledger().is_pruned(key)) return false;
  const bool is_decided =
      ledger.is_decided(key) ||
      (key.run == closed_run_ && get_raw_batch_block(key.first_event) < closed_block_count_);
  return (batch.recovered && keep_recovered_) || !is_decided ||
         std::ranges::any_of(batch.claims, [&](const CopyClaim& claim) {
           return claim.term == get_relocation_term(ledger, claim.kept_node);
         });
}

void StagingArea::erase_losing_batches() {
  const uint64_t sequence = context_.ledger.position.sequence;
  if (std::exchange(resolved_sequence_, sequence) == sequence && !context_.unarchived_ledger)
    return;
  for (auto& [segment_id, segment] : segments_) {
    for (auto key = segment.unplaced_keys.begin(); key != segment.unplaced_keys.end();) {
      const BatchKey current = *key++;
      if (!may_be_placed(current)) erase_batch(current);
    }
  }
}

Time StagingArea::get_close_time(const Segment& segment) const {
  const StorageConfig& config = context_.config;
  const bool run_stopped = context_.ledger.is_decided(segment.run, {0, 0});
  const Duration idle_time = segment.from_peer ? kRepairIdleTime
                             : run_stopped     ? Duration{}
                                               : config.segment_idle_time;
  return std::min(segment.write_time + idle_time, segment.open_time + config.segment_max_age);
}

bool StagingArea::must_quarantine(const Segment& segment) const {
  return segment.last_protected_key &&
         !context_.get_pruning_ledger().is_pruned(*segment.last_protected_key);
}

// Writes share their syncs, so publications that did not would fall behind them. A segment that has
// failed goes alone, so that it holds up no other.
std::vector<uint64_t> StagingArea::select_publication_group(
    const std::vector<uint64_t>& segment_ids) const {
  const Segment& first = segments_.at(segment_ids.front());
  const auto can_share_job = [&](const Segment& segment) {
    return segment.run == first.run && segment.failed_publication_count == 0 &&
           !must_quarantine(segment);
  };
  if (!can_share_job(first)) return {segment_ids.front()};
  std::vector<uint64_t> group;
  for (const uint64_t segment_id : segment_ids) {
    if (group.size() < kMaxPublicationGroupSize && can_share_job(segments_.at(segment_id)))
      group.push_back(segment_id);
  }
  return group;
}

void StagingArea::submit_publication(const std::vector<uint64_t>& segment_ids) {
  StagedEntries staged;
  std::map<uint64_t, std::set<BatchKey>> duplicates;
  for (const uint64_t segment_id : segment_ids) {
    Segment& segment = segments_.at(segment_id);
    std::vector<SegmentEntry>& entries = staged[segment_id];
    for (const BatchKey& key : segment.keys) {
      // A repair may end after the deletion of the files that its batch would have shared.
      const bool is_pruned = context_.get_pruning_ledger().is_pruned(key);
      if (!is_pruned) entries.push_back(batches_.at(key).location.entry);
    }
    std::ranges::sort(entries, {}, &SegmentEntry::offset);
    if (segment.may_duplicate) duplicates[segment_id] = segment.keys;
    segment.frozen = true;
  }
  const Segment& first = segments_.at(segment_ids.front());
  const bool quarantines = must_quarantine(first);
  has_quarantined_file_ |= quarantines;
  job_running_ = true;
  submit_job(
      queue_,
      [staged = std::move(staged), duplicates = std::move(duplicates), run = first.run, quarantines,
       skips_unreadable =
           first.failed_publication_count >= kMaxBlockedPublicationCount](FileSystem& disk) {
        if (quarantines) {
          quarantine_segment(disk, staged.begin()->first);
          return true;
        }
        bool found_damage = false;
        std::set<BatchKey> keys;
        for (const auto& [segment_id, entries] : staged) {
          // After a failure that followed the rename, the published copy is the only one. The file
          // may also have been deleted.
          if (!open_existing_file(disk, get_staging_path(segment_id))) {
            found_damage |= !entries.empty();
          } else if (const auto own = duplicates.find(segment_id); own != duplicates.end()) {
            keys.insert(own->second.begin(), own->second.end());
          }
        }
        found_damage |= remove_published_batches(disk, keys, skips_unreadable);
        publish_segments(disk, run, staged);
        return found_damage;
      },
      [this, segment_ids](std::optional<bool> found_damage, Time now) {
        job_running_ = false;
        if (found_damage.value_or(false)) report_loss_();
        for (const uint64_t segment_id : segment_ids)
          finish_publication(segment_id, found_damage.has_value(), now);
      });
}

void StagingArea::finish_publication(uint64_t segment_id, bool has_succeeded, Time now) {
  if (!has_succeeded) {
    ++segments_.at(segment_id).failed_publication_count;
    segments_.at(segment_id).retry_time = now + kRetryInterval;
    return;
  }
  const auto published = segments_.extract(segment_id);
  for (const BatchKey& key : published.mapped().keys) {
    const uint64_t size_bytes = batches_.extract(key).mapped().location.entry.size;
    staged_bytes_ -= size_bytes;
    published_bytes_ += size_bytes;
  }
}

Time StagingArea::advance(Time now) {
  if (now < load_time_) return load_time_;
  if (!loaded_ && !job_running_) load_segments();
  erase_losing_batches();
  Time wake_time = kNever;
  std::vector<uint64_t> ready_ids;
  for (auto& [segment_id, segment] : segments_) {
    if (segment.open) {
      const Time close_time = get_close_time(segment);
      segment.open = now < close_time;
      if (segment.open) wake_time = std::min(wake_time, close_time);
    }
    if (now < segment.retry_time) {
      wake_time = std::min(wake_time, segment.retry_time);
    } else if (!segment.open && segment.unsynced_count == 0 && segment.unplaced_keys.empty() &&
               !job_running_ && !(segment.has_gaps && keep_recovered_)) {
      ready_ids.push_back(segment_id);
    }
  }
  if (!ready_ids.empty()) submit_publication(select_publication_group(ready_ids));
  return wake_time;
}

}  // namespace talvik::storage
