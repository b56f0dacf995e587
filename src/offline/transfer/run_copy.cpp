#include "offline/transfer/run_copy.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/paths.h"
#include "ledger/run_summary_file.h"
#include "ledger/selection_version.h"
#include "offline/audit/report.h"
#include "offline/reader/events/segment_reader.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/reader/ledger.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/scan/parallel.h"
#include "offline/transfer/destination.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/output_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCopyChunkSize = 8 << 20;
constexpr size_t kCopyThreadCount = 8;

/// Writes the files of one node below the destination. Thread-safe.
class NodeWriter {
 public:
  explicit NodeWriter(fs::path directory) : directory_(std::move(directory)) {}

  /// Creates `path` durably with the content that `fill` writes.
  void write_file(const fs::path& path, const std::function<void(OutputFile&)>& fill) const {
    const fs::path parent = (directory_ / path).parent_path();
    create_subdirectories(directory_, parent);
    OutputFile file(directory_ / path);
    fill(file);
    file.finish_file();
    sync_path(parent);
  }

  void write_bytes(const fs::path& path, ByteView content) const {
    write_file(path, [&](OutputFile& file) { file.append_bytes(content); });
  }

 private:
  fs::path directory_;
};

NodeWriter create_writer(const fs::path& destination, NodeId node) {
  create_subdirectories(destination, destination / get_node_directory_name(node));
  return NodeWriter(destination / get_node_directory_name(node));
}

void copy_trigger_record(const Dataset& source, const Ledger& ledger, RunNumber run,
                         const NodeWriter& writer) {
  const TriggerFiles files(source, read_trigger_index(ledger, run), ledger.get_node_errors());
  for (uint32_t block = 0, block_count = files.count_blocks(); block < block_count; ++block) {
    const std::optional<Bytes> bytes = files.read_file(block).contents;
    if (bytes) writer.write_bytes(get_trigger_record_path(run, block), *bytes);
  }
}

/// Returns the ledger files of `run`, those that relocate its batches, and the last one.
std::set<uint64_t> list_ledger_files(const LedgerSummary& ledger, RunNumber run) {
  const uint64_t last_file = get_ledger_file_index(ledger.position.sequence);
  std::set<uint64_t> files = {last_file};
  for (uint64_t index = ledger.retention.get_first_file(run);
       index <= std::min(ledger.retention.get_last_file(run), last_file); ++index) {
    files.insert(index);
  }
  for (const RelocationSpan& span : ledger.relocations) {
    if (span.run == run) files.insert(span.file_index);
  }
  return files;
}

/// Writes two archives. Each file comes from a node on which it is intact.
void copy_ledger(const Ledger& ledger, RunNumber run, const std::array<NodeWriter, 2>& writers) {
  for (const uint64_t index : list_ledger_files(ledger.get_summary(), run)) {
    const Bytes contents = ledger.read_whole_file(index);
    for (const NodeWriter& writer : writers)
      writer.write_bytes(get_ledger_file_path(index), contents);
  }
}

/// It has the commands and alarms up to the start of `run`, which the records of the previous run
/// lack if they were written before.
void copy_previous_summary(const Ledger& ledger, RunNumber run,
                           const std::array<NodeWriter, 2>& writers) {
  if (run == 1) return;
  Bytes contents;
  try {
    contents = encode_run_summary(ledger.read_run_index(run - 1));
  } catch (const std::runtime_error&) {
    if (!ledger.is_reachable()) throw;
    return;  // A lost file of one run must not keep the next from being copied.
  }
  for (const NodeWriter& writer : writers)
    writer.write_bytes(get_run_summary_path(run - 1), contents);
}

void copy_segments(const NodeFiles& node, RunNumber run, const NodeWriter& writer) {
  const std::vector<SegmentFile> segments = node.list_segments(run, kAllEvents);
  run_in_parallel(segments.size(), kCopyThreadCount, [&] {
    return [&, buffer = ReadBuffer()](size_t index) mutable {
      const SegmentFile& segment = segments[index];
      writer.write_file(get_segment_path(run, segment.name), [&](OutputFile& file) {
        for (uint64_t offset = 0; offset < segment.size; offset += kCopyChunkSize) {
          const auto chunk = buffer.allocate_bytes(std::min(kCopyChunkSize, segment.size - offset));
          node.read_segment(run, segment.name, offset, chunk);
          file.append_bytes(chunk);
        }
      });
    };
  });
}

void copy_histograms(const Dataset& source, const Ledger& ledger, RunNumber run,
                     const NodeWriter& writer) {
  if (!has_histograms(ledger.read_run_header(run).menus.menu.version)) return;
  HistogramCopies copies(source.list_archives(), run, {0, UINT32_MAX});
  for (const uint32_t block : copies.list_blocks()) {
    const HistogramSet set = copies.sum_blocks({block, block + uint64_t{1}}, kAllHistograms);
    if (set.blocks.empty()) continue;
    writer.write_bytes(fs::path(get_histogram_directory(run)) / format_histogram_file_name(block),
                       encode_histogram_file(run, block, set.layout, set.sums));
  }
}

void copy_run(const Dataset& source, const Ledger& ledger, RunNumber run,
              const fs::path& destination) {
  create_durable_directories(destination);
  copy_run_records(source, ledger, run, destination);
  copy_histograms(source, ledger, run, create_writer(destination, {Role::kStorage, 0}));
  for (const auto& [node, files] : source.storage_nodes) {
    if (ledger.get_summary().get_storage_node(node).down) continue;
    copy_segments(*files, run, create_writer(destination, {Role::kStorage, node}));
  }
}

/// Throws InputError unless `destination` is a copy of `run` from before any pruning.
void check_destination(const Ledger& ledger, const RunStart& run, const fs::path& destination) {
  if (fs::exists(destination / kOnlyRunFile)) {
    const Dataset copy = open_data_directory(destination);
    if (copy.only_run == run.run) {
      const Ledger copied_ledger(copy);
      const RunIndex header = copied_ledger.read_run_header(run.run);
      if (!header.pruned && header.pruned_blocks.block_count == 0 &&
          encode(header.start) == encode(run)) {
        if (encode(copied_ledger.read_run_index(run.run).luminosity_blocks) ==
            encode(ledger.read_run_index(run.run).luminosity_blocks)) {
          return;
        }
        throw InputError(fmt::format(
            "{} has other luminosity blocks of run={} than this cluster; if the cluster was "
            "restored from a backup, copy to another directory",
            destination.string(), run.run));
      }
    }
  }
  throw InputError(fmt::format("{} is neither empty nor a copy of run={} of this cluster",
                               destination.string(), run.run));
}

}  // namespace

void copy_run_records(const Dataset& source, const Ledger& ledger, RunNumber run,
                      const fs::path& destination) {
  // Of two processes that found `destination` empty, only one can create this first file.
  NodeWriter(destination).write_bytes(kOnlyRunFile, view_text(fmt::format("{}\n", run)));
  const std::array writers{create_writer(destination, {Role::kStorage, 0}),
                           create_writer(destination, {Role::kStorage, 1})};
  copy_ledger(ledger, run, writers);
  copy_previous_summary(ledger, run, writers);
  copy_trigger_record(source, ledger, run, create_writer(destination, kTriggerId));
}

nlohmann::json copy_and_audit_run(const Dataset& source, RunNumber run, const fs::path& destination,
                                  bool allow_lost_trigger_record,
                                  std::vector<FileStamp>* audited_files) {
  const Ledger ledger(source);
  const RunIndex header = ledger.read_run_header(run);
  if (header.state != RunState::kStopped) {
    throw InputError(fmt::format("run={} is not stopped", run));
  }
  if (!fs::exists(destination) || (fs::is_directory(destination) && fs::is_empty(destination))) {
    if (header.pruned) throw InputError(fmt::format("run={} is already pruned", run));
    if (header.pruned_blocks.block_count > 0) {
      throw InputError(
          fmt::format("run={} is partly pruned; `talvik transfer` moves the rest", run));
    }
    copy_run(source, ledger, run, destination);
  }
  check_destination(ledger, header.start, destination);
  std::vector<FileStamp> files = evict_files(destination);
  // The prune replaces the empty identity file of an earlier release.
  std::erase_if(files, [](const FileStamp& file) { return file.size == 0; });
  if (audited_files != nullptr) *audited_files = std::move(files);
  return create_report(destination, {.runs = {run},
                                     .allow_lost_trigger_record = allow_lost_trigger_record,
                                     .has_block_paths = false});
}

std::array<Command, 2> create_prune_commands(const fs::path& copy, RunNumber run) {
  const Destination destination = create_destination(copy);
  const RunIndex index = Ledger(open_data_directory(copy)).read_run_index(run);
  const DeletionReceipt receipt{
      .run = run,
      .run_id = compute_run_id(index.start),
      .destinations = {destination.id},
      .end_block = static_cast<uint32_t>(index.luminosity_blocks.size()),
      .event_count = index.counts.accepted + index.counts.incomplete + index.counts.reduced};
  // The ledger gets no path, because the next copy to the same path has another identity.
  return {Command{.kind = Command::kAddDestination, .destination = {destination.id}},
          Command{.kind = Command::kPrune,
                  .run = run,
                  .comment = "verified copy in " + fs::absolute(copy).string(),
                  .receipt = receipt}};
}

}  // namespace talvik
