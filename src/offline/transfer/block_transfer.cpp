#include "offline/transfer/block_transfer.h"

#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/paths.h"
#include "offline/audit/report.h"
#include "offline/reader/event_reader.h"
#include "offline/transfer/durable_destination.h"
#include "offline/transfer/run_copy.h"
#include "offline/transfer/stream_writer.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPublicationPollInterval = 250ms;

/// A block in one run directory.
struct VerifiedCopy {
  VerifiedBlock verified;
  std::vector<FileStamp> files;  ///< The stream files in order, then the manifest.
};

/// Writes one block to several run directories.
class BlockWriter {
 public:
  BlockWriter(const ExpectedBlock& expected, const std::vector<ClaimedDirectory>& directories)
      : expected_(expected), paths_(expected.description.menus.menu) {
    const TriggerInterval& interval = expected.description.block.interval;
    manifest_ = {expected.description.start.run, interval.luminosity_block, interval.first_event,
                 interval.end_event};
    for (const ClaimedDirectory& directory : directories) {
      targets_.emplace_back(directory, get_partial_block_name(interval.luminosity_block));
    }
    for (const std::string& stream : paths_.list_streams()) {
      std::vector<fs::path> paths;
      for (const Target& target : targets_)
        paths.push_back(target.partial.get_path(get_file_path(target, stream)));
      writers_.try_emplace(stream, paths, StreamFileHeader{stream, expected.description});
    }
  }

  void add_event(const StoredEvent& event) {
    for (const std::string& stream : paths_.list_streams(event)) {
      writers_.at(stream).add_event(event);
    }
    written_events_.push_back(event.event);
  }

  std::vector<VerifiedCopy> publish_block() {
    std::vector<EventNumber> lost_events;
    std::ranges::set_difference(expected_.list_events(), written_events_,
                                std::back_inserter(lost_events));
    for (auto& [stream, writer] : writers_)
      manifest_.files.push_back(writer.finish_file(lost_events));
    std::vector<VerifiedCopy> copies;
    for (const Target& target : targets_) copies.push_back(publish_copy(target));
    return copies;
  }

 private:
  struct Target {
    Target(const ClaimedDirectory& run, const std::string& name)
        : directory(run), partial(run, name) {}
    const ClaimedDirectory& directory;
    PartialDirectory partial;
  };

  VerifiedCopy publish_copy(const Target& target) const {
    VerifiedCopy copy;
    copy.verified = verify_stream_files(manifest_, expected_, [&](const ManifestFile& file) {
      const fs::path final_path = get_file_path(target, file.stream);
      const fs::path path = target.partial.get_path(final_path);
      copy.files.emplace_back(evict_file(path)).path = final_path;
      return std::make_shared<const StreamFile>(path, /*bypass_cache=*/true);
    });
    target.directory.check_claim();
    for (const FileStamp& file : copy.files) target.partial.publish_path(file.path);
    const fs::path manifest_path = target.directory.get_manifest_path(manifest_.luminosity_block);
    target.partial.publish_text(manifest_path, format_block_manifest(manifest_));
    copy.files.push_back(evict_file(manifest_path));
    return copy;
  }

  fs::path get_file_path(const Target& target, const std::string& stream) const {
    return target.directory.get_path() /
           get_stream_file_path(manifest_.run, manifest_.luminosity_block, stream);
  }

  const ExpectedBlock& expected_;
  TriggerPaths paths_;
  BlockManifest manifest_;
  std::list<Target> targets_;
  std::map<std::string, StreamWriter> writers_;
  std::vector<EventNumber> written_events_;
};

/// Returns the first outcome whose batch is not published within `timeout`, or null.
const BlockOutcome* wait_for_publication(BatchFinder& finder, const ExpectedBlock& expected,
                                         Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  for (const DecidedBlock& block : expected.outcomes) {
    while (!finder.is_published(block.outcome)) {
      if (get_monotonic_time() >= deadline) return &block.outcome;
      std::this_thread::sleep_for(kPublicationPollInterval);
    }
  }
  return nullptr;
}

/// Throws if an event of `expected` that could not be read may still have a good copy.
void confirm_loss(const Dataset& source, const ExpectedBlock& expected,
                  const TransferOptions& options) {
  for (const auto& [node, files] : source.storage_nodes) {
    // This throws if the node is unreachable.
    if (!options.retired_nodes.contains({Role::kStorage, node})) files->count_ledger_files();
  }
  const LedgerSummary ledger = Ledger(source).get_summary();
  const RunNumber run = expected.description.start.run;
  const uint32_t block = expected.description.block.interval.luminosity_block;
  if (options.has_cluster_file && ledger.storage_nodes.size() > source.storage_nodes.size()) {
    throw std::runtime_error(
        fmt::format("run={} luminosity_block={} may have events on storage:{}, which is not in the "
                    "cluster file",
                    run, block, source.storage_nodes.size()));
  }
  if (ledger.is_pruned(run) || ledger.retention.get_prune(run).block_count > block) {
    throw std::runtime_error(
        fmt::format("run={} luminosity_block={} was pruned by another process", run, block));
  }
}

std::vector<VerifiedCopy> write_block(const Dataset& source, const ExpectedBlock& expected,
                                      const std::vector<ClaimedDirectory>& directories,
                                      const TransferOptions& options) {
  const RunStart& start = expected.description.start;
  const EventSpan span = expected.get_span();
  BatchFinder finder(source, start.run, {span.first_event, span.end_event});
  const BlockOutcome* absent = wait_for_publication(finder, expected, options.publication_timeout);
  if (absent != nullptr && !options.allow_lost_events) {
    const FetchedBatch batch = finder.fetch_batches({absent}).front();
    if (!batch.memory) throw std::runtime_error(batch.failure);
  }
  auto next = expected.outcomes.begin();
  const KeptOutcomeSource read_outcome = [&] {
    return next == expected.outcomes.end() ? std::nullopt : std::optional(*next++);
  };
  const std::unique_ptr<EventReader> reader = create_prefetching_reader([&](uint64_t size_bytes) {
    return plan_batch_reads(finder, read_outcome, span, start.source_count, size_bytes);
  });
  const auto read_event = [&] {
    while (true) {
      try {
        return reader->read_event();
      } catch (const std::runtime_error&) {
        if (!options.allow_lost_events) throw;
        confirm_loss(source, expected, options);
      }
    }
  };
  BlockWriter writer(expected, directories);
  while (const std::optional<StoredEvent> event = read_event()) writer.add_event(*event);
  return writer.publish_block();
}

/// Returns the directories that hold the names of a block's files, each before its parent.
std::vector<fs::path> list_block_directories(const RunDirectory& directory,
                                             const BlockDescription& description) {
  std::vector<fs::path> paths = {directory.get_manifest_path(0).parent_path()};
  for (const std::string& stream : description.list_streams()) {
    paths.push_back((directory.get_path() / get_stream_file_path(0, 0, stream)).parent_path());
  }
  paths.insert(paths.end(), {paths.back().parent_path(), directory.get_path()});
  return paths;
}

/// Returns `std::nullopt` if the block must be written.
std::optional<VerifiedCopy> verify_existing_block(const RunDirectory& directory,
                                                  const ExpectedBlock& expected) {
  const BlockDescription& description = expected.description;
  const uint32_t block = description.block.interval.luminosity_block;
  try {
    std::vector<FileStamp> files;
    for (const std::string& stream : description.list_streams()) {
      files.push_back(evict_file(directory.get_path() /
                                 get_stream_file_path(description.start.run, block, stream)));
    }
    files.push_back(evict_file(directory.get_manifest_path(block)));
    return VerifiedCopy{verify_transferred_block(directory, expected), std::move(files)};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

/// Returns the files of `records`. Throws std::runtime_error unless they are those of the stopped
/// run `start`, and pass the audit.
std::vector<FileStamp> audit_records(const fs::path& records, const RunStart& start,
                                     const TransferOptions& options) {
  const auto throw_failure = [&](std::string_view error) {
    throw std::runtime_error(
        fmt::format("the records of run={} fail the audit: {}", start.run, error));
  };
  std::vector<FileStamp> files = evict_files(records);
  DataSource source = open_local_source(records);
  source.holds_events = false;
  if (source.only_run != start.run) throw_failure("the file only-run does not name it");
  const RunIndex header = Ledger(source).read_run_header(start.run);
  if (encode(header.start) != encode(start) || header.state != RunState::kStopped) {
    throw_failure("they are of another cluster, or end before the run does");
  }
  const nlohmann::json errors =
      create_report(source, {.rejected_sample_size = 0,
                             .allow_lost_trigger_record = options.allow_lost_trigger_record})
          .at("audit")
          .at("errors");
  if (!errors.empty()) throw_failure(errors[0].get<std::string>());
  return files;
}

std::vector<FileStamp> repair_records(const Dataset& source, const Ledger& ledger,
                                      const RunStart& start, const fs::path& records,
                                      const PartialDirectory& partial,
                                      const TransferOptions& options) {
  // Records that another process publishes from now on are good, and must stay.
  const bool existed = fs::exists(records);
  try {
    if (existed) return audit_records(records, start, options);
  } catch (const std::runtime_error& error) {
    options.print_progress(fmt::format("replacing {}: {}", records.string(), error.what()));
  }
  copy_run_records(source, ledger, start.run, partial.get_path(records));
  std::vector<FileStamp> files = audit_records(partial.get_path(records), start, options);
  for (FileStamp& file : files) {
    file.path = records / file.path.lexically_relative(partial.get_path(records));
  }
  if (existed) fs::remove_all(records);
  partial.publish_path(records);
  return files;
}

/// Symbolic links can put a file outside the file system of its destination.
void check_durable_files(const std::vector<FileStamp>& files, const TransferOptions& options) {
  if (!options.prune) return;
  for (const FileStamp& file : files) {
    check_durable_destination(file.path, options.cluster_directories);
  }
}

void check_two_devices(const std::vector<VerifiedCopy>& copies) {
  for (size_t index = 0; index < copies.front().files.size(); ++index) {
    const FileStamp& first = copies.front().files[index];
    if (std::ranges::all_of(copies, [&](const VerifiedCopy& copy) {
          return copy.files.at(index).device == first.device;
        })) {
      throw std::runtime_error(fmt::format(
          "pruning needs two file systems, but all copies of {} are in one", first.path.string()));
    }
  }
}

}  // namespace

JobResult transfer_block(const Dataset& source, const ExpectedBlock& expected,
                         const std::vector<ClaimedDirectory>& directories,
                         const TransferOptions& options) {
  std::vector<VerifiedCopy> copies;
  std::vector<ClaimedDirectory> incomplete;
  for (const ClaimedDirectory& directory : directories) {
    directory.check_claim();
    std::optional<VerifiedCopy> copy = verify_existing_block(directory, expected);
    if (copy && copy->verified.lost_count == 0) {
      copies.push_back(std::move(*copy));
    } else {
      incomplete.push_back(directory);
    }
  }
  if (!incomplete.empty()) {
    std::ranges::move(write_block(source, expected, incomplete, options),
                      std::back_inserter(copies));
  }
  // Another job or process may have created a directory or a manifest, and not synced its name.
  for (const ClaimedDirectory& directory : directories) {
    for (const fs::path& path : list_block_directories(directory, expected.description)) {
      sync_path(path);
    }
    directory.check_claim();
  }
  JobResult result{copies.back().verified, !incomplete.empty()};
  for (const VerifiedCopy& copy : copies) {
    std::ranges::copy(copy.files, std::back_inserter(result.files));
  }
  check_durable_files(result.files, options);
  if (options.prune && !options.is_redundant) check_two_devices(copies);
  return result;
}

JobResult transfer_records(const Dataset& source, const Ledger& ledger, RunNumber run,
                           uint32_t block_count, const std::vector<ClaimedDirectory>& directories,
                           const TransferOptions& options) {
  const RunStart start = ledger.read_run_header(run).start;
  JobResult result;
  for (const ClaimedDirectory& directory : directories) {
    directory.check_claim();
    const PartialDirectory partial(directory, kPartialRecordsName);
    std::ranges::move(
        repair_records(source, ledger, start, directory.get_records_path(), partial, options),
        std::back_inserter(result.files));
    partial.publish_text(directory.get_completion_path(), format_completion(block_count));
  }
  check_durable_files(result.files, options);
  return result;
}

}  // namespace talvik
