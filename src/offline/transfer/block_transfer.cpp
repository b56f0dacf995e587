#include "offline/transfer/block_transfer.h"

#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/paths.h"
#include "offline/audit/report.h"
#include "offline/reader/event_reader.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/durable_destination.h"
#include "offline/transfer/run_copy.h"
#include "offline/transfer/stream_writer.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPublicationPollInterval = 250ms;

/// Writes one block to several run directories.
class BlockWriter {
 public:
  BlockWriter(const ExpectedBlock& expected, const std::vector<RunDirectory>& directories)
      : expected_(expected), paths_(expected.description.menus.menu) {
    const TriggerInterval& interval = expected.description.block.interval;
    manifest_ = {expected.description.start.run, interval.luminosity_block, interval.first_event,
                 interval.end_event};
    for (const RunDirectory& directory : directories) {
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

  VerifiedBlock publish_block() {
    std::vector<EventNumber> lost_events;
    std::ranges::set_difference(expected_.list_events(), written_events_,
                                std::back_inserter(lost_events));
    for (auto& [stream, writer] : writers_)
      manifest_.files.push_back(writer.finish_file(lost_events));
    VerifiedBlock verified;
    for (const Target& target : targets_) {
      std::vector<StreamFilePointer> files;
      for (const auto& [stream, writer] : writers_) {
        const fs::path path = target.partial.get_path(get_file_path(target, stream));
        evict_file(path);
        files.push_back(std::make_shared<const StreamFile>(path, /*bypass_cache=*/true));
      }
      verified = verify_stream_files(files, expected_);
      for (const auto& [stream, writer] : writers_)
        target.partial.publish_path(get_file_path(target, stream));
      target.partial.publish_text(target.directory.get_manifest_path(manifest_.luminosity_block),
                                  format_block_manifest(manifest_));
    }
    return verified;
  }

 private:
  struct Target {
    Target(const RunDirectory& run, const std::string& name) : directory(run), partial(run, name) {}
    const RunDirectory& directory;
    PartialDirectory partial;
  };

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

VerifiedBlock write_block(const Dataset& source, const ExpectedBlock& expected,
                          const std::vector<RunDirectory>& directories,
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
std::optional<VerifiedBlock> verify_existing_block(const RunDirectory& directory,
                                                   const ExpectedBlock& expected) {
  const auto& [start, menus, block, quality] = expected.description;
  try {
    for (const std::string& stream : expected.description.list_streams()) {
      evict_file(directory.get_path() /
                 get_stream_file_path(start.run, block.interval.luminosity_block, stream));
    }
    return verify_transferred_block(directory, expected);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

/// Returns the first error of the audit of `records`, if there is one.
std::optional<std::string> audit_records(const fs::path& records, const TransferOptions& options) {
  try {
    DataSource source = open_local_source(records);
    source.holds_events = false;
    const nlohmann::json errors =
        create_report(source, {.rejected_sample_size = 0,
                               .allow_lost_trigger_record = options.allow_lost_trigger_record})
            .at("audit")
            .at("errors");
    if (!source.only_run) return "the file only-run is missing";
    return errors.empty() ? std::nullopt : std::optional(errors[0].get<std::string>());
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace

TransferredBlock transfer_block(const Dataset& source, const ExpectedBlock& expected,
                                const std::vector<RunDirectory>& directories,
                                const TransferOptions& options) {
  TransferredBlock result{.prunable_end = expected.get_span().end_event};
  if (!expected.outcomes.empty() &&
      expected.outcomes.back().get_end_event() > result.prunable_end) {
    result.prunable_end = expected.outcomes.back().outcome.first_event;
  }
  std::vector<RunDirectory> incomplete;
  for (const RunDirectory& directory : directories) {
    check_still_exists(directory.get_identity_path());
    const std::optional<VerifiedBlock> verified = verify_existing_block(directory, expected);
    if (verified && verified->lost_count == 0) {
      result.verified = *verified;
    } else {
      incomplete.push_back(directory);
    }
  }
  result.was_written = !incomplete.empty();
  if (result.was_written) result.verified = write_block(source, expected, incomplete, options);
  // Another job or process may have created a directory or a manifest, and not synced its name.
  for (const RunDirectory& directory : directories) {
    for (const fs::path& path : list_block_directories(directory, expected.description)) {
      if (options.prune) check_durable_destination(path, options.cluster_directories);
      sync_path(path);
    }
    check_still_exists(directory.get_identity_path());
  }
  return result;
}

void transfer_records(const Dataset& source, const Ledger& ledger, RunNumber run,
                      uint32_t block_count, const std::vector<RunDirectory>& directories,
                      const TransferOptions& options) {
  for (const RunDirectory& directory : directories) {
    check_still_exists(directory.get_identity_path());
    const PartialDirectory partial(directory, kPartialRecordsName);
    const fs::path records = directory.get_records_path();
    // Records that another process publishes from now on are good, and must stay.
    const bool existed = fs::exists(records);
    if (audit_records(records, options)) {
      copy_run_records(source, ledger, run, partial.get_path(records));
      if (const auto error = audit_records(partial.get_path(records), options)) {
        throw std::runtime_error(
            fmt::format("the records of run={} fail the audit: {}", run, *error));
      }
      if (existed) fs::remove_all(records);
      partial.publish_path(records);
    }
    partial.publish_text(directory.get_completion_path(), format_completion(block_count));
  }
}

}  // namespace talvik
