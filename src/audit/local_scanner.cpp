#include "audit/local_scanner.h"

#include "audit/parallel.h"
#include "audit/recomputer.h"
#include "reader/ledger.h"

namespace talvik {
namespace {

/// Adds one file to `summary` and `builder`. Throws std::runtime_error at the first defect.
void scan_ledger_file(const NodeFiles& node, uint64_t file_index, bool is_last,
                      LedgerSummary& summary, LedgerIndexBuilder& builder) {
  const std::optional<Bytes> bytes = node.read_ledger_file(file_index);
  if (!bytes) throw std::runtime_error("the file is missing");
  const std::optional<LedgerFile> file = parse_ledger_file(*bytes, file_index);
  // A crash or a concurrent append tears the last file. ArchiveAudit tells that from damage.
  if (!file && is_last) return;
  if (!file) throw std::runtime_error("the summary is damaged");
  if (encode(file->summary) != encode(summary)) {
    throw std::runtime_error("the summary or the hash chain contradicts the earlier entries");
  }
  for (const ByteView encoded : file->entries) {
    const LedgerEntry entry = decode_entry(encoded);
    summary.apply(entry, encoded);
    builder.add_entry(entry, summary.position);
  }
  ByteView tail = ByteView(*bytes).subspan(file->valid_size);
  if (is_last ? read_record(tail, kLedgerEntryFormat).has_value()
              : !tail.empty() || file->entries.size() < kLedgerFileEntries) {
    throw std::runtime_error(fmt::format("entry sequence={} is damaged or breaks the hash chain",
                                         summary.position.sequence + 1));
  }
}

void check_gaps(const NodeFiles& node, RunNumber run, const SegmentFile& file,
                const SegmentIndex& index, ReadBuffer& buffer) {
  constexpr uint64_t kMaxReadSize = 4 << 20;
  for (const ByteRange& gap : get_segment_gaps(index)) {
    for (uint64_t done = 0; done < gap.size; done += kMaxReadSize) {
      const MutableByteView bytes = buffer.allocate_bytes(std::min(gap.size - done, kMaxReadSize));
      node.read_segment(run, file.name, gap.offset + done, bytes);
      if (!is_all_zero(bytes)) {
        throw std::runtime_error(fmt::format("{}/{}: data outside any batch follows offset={}",
                                             get_event_directory(run),
                                             format_segment_name(file.name), gap.offset));
      }
    }
  }
}

EventManifest describe_event(const StoredEventView& event, uint16_t source_count,
                             Recomputer& recomputer) {
  const StoredEventHeader& header = event.header;
  if (const FragmentHeader* wrong = recomputer.find_wrong_fragment(event)) {
    throw std::runtime_error(fmt::format("event={} source={} differs from the recomputed fragment",
                                         header.event, wrong->source));
  }
  EventManifest manifest{header.event, header.flags, header.paths};
  if (!event.fragments.empty()) {
    manifest.trigger_time = Duration(event.fragments.front()->trigger_time_ns);
  }
  manifest.missing_sources = list_missing_sources(event, source_count);
  if (const std::optional<Verdict> verdict = recomputer.select_stored_event(event)) {
    manifest.verdict = {verdict->paths, verdict->error};
  }
  return manifest;
}

/// The state of one scanning thread.
class BatchScanner {
 public:
  BatchScanner(const NodeFiles& node, RunNumber run, const Config& config)
      : node_(node), run_(run), source_count_(config.cluster.readouts), recomputer_(config) {}

  BatchManifest scan_batch(const BatchLocation& location) {
    const SegmentEntry& entry = location.entry;
    BatchManifest manifest{entry.first_event, entry.batch_id, entry.size};
    try {
      const VerifiedBatch batch = read_batch(node_, run_, location, buffer_);
      if (batch.view.header.source_count != source_count_) {
        throw std::runtime_error(fmt::format("source_count={} differs from the run's {}",
                                             batch.view.header.source_count, source_count_));
      }
      manifest.content_hash = compute_crc64(batch.bytes);
      manifest.event_count = batch.view.header.event_count;
      for (const StoredEventView& event : batch.view.events) {
        manifest.events.push_back(describe_event(event, source_count_, recomputer_));
      }
    } catch (const std::runtime_error& error) {
      manifest.defect = error.what();
    }
    return manifest;
  }

 private:
  const NodeFiles& node_;
  RunNumber run_;
  uint16_t source_count_;
  Recomputer recomputer_;
  ReadBuffer buffer_;
};

}  // namespace

LocalScanner::LocalScanner(NodeFilesPointer node, std::vector<NodeFilesPointer> archives,
                           size_t thread_count)
    : node_(std::move(node)), archives_(std::move(archives)), thread_count_(thread_count) {}

void LocalScanner::throw_if_cancelled() const {
  if (cancelled_) throw std::runtime_error("the scan was cancelled");
}

ArchiveManifest LocalScanner::scan_archive() const {
  ArchiveManifest manifest;
  LedgerSummary summary;
  LedgerIndexBuilder builder;
  const uint64_t file_count = node_->count_ledger_files();
  for (uint64_t index = 0; index < file_count && manifest.errors.count == 0; ++index) {
    throw_if_cancelled();
    try {
      scan_ledger_file(*node_, index, index + 1 == file_count, summary, builder);
    } catch (const std::runtime_error& error) {
      manifest.errors.add_error("{}: {}", get_ledger_file_path(index), error.what());
    }
  }
  manifest.index = builder.get_index();
  return manifest;
}

std::vector<BatchLocation> LocalScanner::list_batches(const ScanRequest& request,
                                                      ErrorList& errors) const {
  std::vector<SegmentFile> files = node_->list_segments(request.run);
  std::erase_if(files, [&](const SegmentFile& file) {
    return file.name.lowest_event > request.last_event ||
           std::max(file.name.lowest_event, file.name.highest_event) < request.first_event;
  });
  std::vector<std::vector<SegmentEntry>> entries(files.size());
  std::vector<std::string> defects(files.size());
  run_in_parallel(files.size(), thread_count_, [&] {
    return [&, buffer = ReadBuffer()](size_t index) mutable {
      throw_if_cancelled();
      const SegmentFile& file = files[index];
      // Each segment is checked by the one request that covers its lowest event.
      const bool owned = file.name.lowest_event >= request.first_event;
      try {
        const SegmentIndex segment = read_segment_index(*node_, request.run, file);
        entries[index] = segment.entries;
        if (owned) check_gaps(*node_, request.run, file, segment, buffer);
      } catch (const std::runtime_error& error) {
        if (owned) defects[index] = error.what();
      }
    };
  });
  std::vector<BatchLocation> locations;
  for (size_t index = 0; index < files.size(); ++index) {
    if (!defects[index].empty()) errors.add_error("{}", defects[index]);
    for (const SegmentEntry& entry : entries[index]) {
      if (entry.first_event >= request.first_event && entry.first_event <= request.last_event) {
        locations.push_back({files[index].name, entry});
      }
    }
  }
  return locations;
}

ScanManifest LocalScanner::scan_events(const ScanRequest& request) const {
  ScanManifest manifest;
  const std::vector<BatchLocation> locations = list_batches(request, manifest.errors);
  if (locations.empty()) return manifest;
  const Config config =
      parse_run_config(Ledger(archives_).read_run_header(request.run, request.first_event).start);
  manifest.batches.resize(locations.size());
  run_in_parallel(locations.size(), thread_count_, [&] {
    return [&, scanner = BatchScanner(*node_, request.run, config)](size_t index) mutable {
      throw_if_cancelled();
      manifest.batches[index] = scanner.scan_batch(locations[index]);
    };
  });
  return manifest;
}

}  // namespace talvik
