#include "offline/scan/local_scanner.h"

#include "base/path_alias.h"
#include "ledger/unknown_version.h"
#include "offline/reader/ledger.h"
#include "offline/scan/parallel.h"
#include "offline/scan/recomputer.h"

namespace talvik {
namespace {

constexpr uint64_t kReadSize = 1 << 20;

/// Adds one file to `builder` and to `summary`, which is unset if the scan starts at this file.
/// Throws std::runtime_error at the first defect.
void scan_ledger_file(const NodeFiles& node, uint64_t file_index, bool is_last,
                      std::optional<LedgerSummary>& summary, LedgerIndexBuilder& builder) {
  const std::optional<Bytes> bytes = node.read_ledger_file(file_index);
  if (!bytes) throw std::runtime_error("the file is missing");
  const std::optional<LedgerFile> file = parse_ledger_file(*bytes, file_index);
  check_known_version(*bytes, file);
  // A crash or a concurrent append tears the last file. ArchiveAudit tells that from damage.
  if (!file && is_last) return;
  if (!file) throw std::runtime_error("the summary is damaged");
  if (!summary) summary = file->summary;
  if (encode(file->summary) != encode(*summary)) {
    throw std::runtime_error("the summary or the hash chain contradicts the earlier entries");
  }
  for (const ByteView encoded : file->entries) {
    const LedgerEntry entry = decode_entry(encoded);
    summary->apply(entry, encoded);
    builder.add_entry(entry, summary->position);
  }
  ByteView tail = ByteView(*bytes).subspan(file->valid_size);
  if (is_last ? read_record(tail, kLedgerEntryFormat).has_value()
              : !tail.empty() || file->entries.size() < kLedgerFileEntries) {
    throw std::runtime_error(fmt::format("entry sequence={} is damaged or breaks the hash chain",
                                         summary->position.sequence + 1));
  }
}

/// Checks the gaps between batches, except the padding that is read with each batch.
void check_gaps(const NodeFiles& node, RunNumber run, const SegmentFile& file,
                const SegmentIndex& index, ReadBuffer& buffer) {
  for (const ByteRange& gap : get_segment_gaps(index)) {
    const uint64_t end = gap.offset + gap.size;
    for (uint64_t offset = round_up(gap.offset, kSegmentAlignment); offset < end;
         offset += kReadSize) {
      const MutableByteView bytes = buffer.allocate_bytes(std::min(end - offset, kReadSize));
      node.read_segment(run, file.name, offset, bytes);
      if (!is_all_zero(bytes)) {
        throw std::runtime_error(fmt::format("{}: data outside any batch follows offset={}",
                                             get_segment_path(run, file.name), offset));
      }
    }
  }
}

/// Groups the batches that `request` selects into reads of about kReadSize.
std::vector<SegmentRead> plan_reads(const SegmentName& name, const SegmentIndex& index,
                                    const ScanRequest& request) {
  std::vector<SegmentRead> reads;
  for (const SegmentEntry& entry : index.entries) {
    if (entry.first_event < request.first_event || entry.first_event > request.last_event) continue;
    if (reads.empty() || reads.back().end_offset != entry.offset ||
        entry.get_padded_end() - reads.back().entries.front().offset > kReadSize) {
      reads.push_back({name});
    }
    reads.back().entries.push_back(entry);
    reads.back().end_offset = std::min(entry.get_padded_end(), index.header.index_offset);
  }
  return reads;
}

EventManifest describe_event(const StoredEventView& event, uint16_t source_count,
                             Recomputer& recomputer) {
  const StoredEventHeader& header = event.header;
  if (const FragmentHeader* wrong = recomputer.find_wrong_fragment(event)) {
    throw std::runtime_error(fmt::format("event={} source={} differs from the recomputed fragment",
                                         header.event, wrong->source));
  }
  EventManifest manifest{header.event, header.flags, event.get_paths(), event.get_trigger_time()};
  if (event.is_reduced()) {
    RecordManifest& record = manifest.record.emplace(RecordManifest{header.size});
    for (const FragmentHeader* fragment : event.fragments)
      record.sources.push_back(fragment->source);
    for (const ProductView& product : event.trailer.products)
      record.product_names.emplace_back(product.name);
    return manifest;
  }
  manifest.missing_sources = list_missing_sources(event, source_count);
  if (const std::optional<Verdict> verdict = recomputer.select_stored_event(event)) {
    manifest.verdict = {get_path_mask(verdict->fired_paths), verdict->error};
  }
  return manifest;
}

template <class T>
std::vector<T> concatenate_vectors(std::vector<std::vector<T>> parts) {
  std::vector<T> result;
  for (std::vector<T>& part : parts)
    std::move(part.begin(), part.end(), std::back_inserter(result));
  return result;
}

/// The state of one scanning thread.
class BatchScanner {
 public:
  BatchScanner(const NodeFiles& node, RunNumber run, const Config& config,
               const RecomputationScope& scope)
      : node_(node),
        run_(run),
        source_count_(config.cluster.readouts),
        recomputer_(config, scope) {}

  std::vector<BatchManifest> scan_batches(const SegmentRead& read) {
    const uint64_t start = read.entries.front().offset;
    const MutableByteView bytes = buffer_.allocate_bytes(read.end_offset - start);
    bool loaded = false;
    std::vector<BatchManifest> manifests;
    for (const SegmentEntry& entry : read.entries) {
      BatchManifest& manifest =
          manifests.emplace_back(BatchManifest{entry.first_event, entry.batch_id, entry.size});
      try {
        if (!loaded) node_.read_segment(run_, read.segment, start, bytes);
        loaded = true;
        const uint64_t end = std::min(entry.get_padded_end(), read.end_offset);
        scan_batch({read.segment, entry}, bytes.subspan(entry.offset - start, end - entry.offset),
                   manifest);
      } catch (const std::runtime_error& error) {
        manifest.defect = resolve_path_alias(error.what());
      }
    }
    return manifests;
  }

 private:
  void scan_batch(const BatchLocation& location, ByteView padded_bytes, BatchManifest& manifest) {
    const ByteView bytes = padded_bytes.first(location.entry.size);
    const BatchView batch = verify_batch(bytes, run_, location);
    if (!is_all_zero(padded_bytes.subspan(bytes.size()))) {
      throw std::runtime_error("its padding is not zero");
    }
    const bool is_raw = is_raw_batch(batch.header.first_event);
    if (batch.header.source_count != source_count_ && !is_raw) {
      throw std::runtime_error(fmt::format("source_count={} differs from the run's {}",
                                           batch.header.source_count, source_count_));
    }
    manifest.content_hash = compute_crc64(bytes);
    manifest.event_count = batch.header.event_count;
    for (const StoredEventView& event : batch.events) {
      manifest.events.push_back(is_raw ? EventManifest{event.header.event}
                                       : describe_event(event, source_count_, recomputer_));
    }
  }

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

ArchiveManifest LocalScanner::scan_archive(LedgerFileRange files) const {
  ArchiveManifest manifest;
  std::optional<LedgerSummary> summary;
  if (files.first == 0) summary.emplace();
  LedgerIndexBuilder builder;
  const uint64_t file_count = node_->count_ledger_files();
  for (uint64_t index = files.first;
       index < file_count && index <= files.last && manifest.errors.count == 0; ++index) {
    throw_if_cancelled();
    try {
      scan_ledger_file(*node_, index, index + 1 == file_count, summary, builder);
    } catch (const std::runtime_error& error) {
      manifest.errors.add_error("{}: {}", get_ledger_file_path(index),
                                resolve_path_alias(error.what()));
    }
  }
  manifest.index = builder.get_index();
  return manifest;
}

std::vector<SegmentRead> LocalScanner::list_reads(const ScanRequest& request,
                                                  ErrorList& errors) const {
  const std::vector<SegmentFile> files = node_->list_segments(
      request.run, {request.first_event, std::max(request.last_event, request.last_event + 1)});
  std::vector<std::vector<SegmentRead>> reads(files.size());
  std::vector<std::string> defects(files.size());
  run_in_parallel(files.size(), thread_count_, [&] {
    return [&, buffer = ReadBuffer()](size_t index) mutable {
      throw_if_cancelled();
      const SegmentFile& file = files[index];
      // Each segment is checked by the one request that covers its lowest event.
      const bool owned = file.name.lowest_event >= request.first_event;
      try {
        const SegmentIndex segment = read_segment_index(*node_, request.run, file);
        reads[index] = plan_reads(file.name, segment, request);
        if (owned) check_gaps(*node_, request.run, file, segment, buffer);
      } catch (const std::runtime_error& error) {
        if (owned) defects[index] = resolve_path_alias(error.what());
      }
    };
  });
  for (const std::string& defect : defects) {
    if (!defect.empty()) errors.add_error("{}", defect);
  }
  return concatenate_vectors(std::move(reads));
}

ScanManifest LocalScanner::scan_events(const ScanRequest& request) const {
  ScanManifest manifest;
  const std::vector<SegmentRead> reads = list_reads(request, manifest.errors);
  if (reads.empty()) return manifest;
  const RunIndex run = Ledger(archives_).read_run_header(request.run, request.first_event);
  const Config config = parse_run_config(run.start);
  const RecomputationScope scope = find_recomputation_scope(config, run);
  std::vector<std::vector<BatchManifest>> batches(reads.size());
  run_in_parallel(reads.size(), thread_count_, [&] {
    return [&, scanner = BatchScanner(*node_, request.run, config, scope)](size_t index) mutable {
      throw_if_cancelled();
      batches[index] = scanner.scan_batches(reads[index]);
    };
  });
  manifest.batches = concatenate_vectors(std::move(batches));
  return manifest;
}

}  // namespace talvik
