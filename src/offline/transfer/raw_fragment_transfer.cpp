#include "offline/transfer/raw_fragment_transfer.h"

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/output_file.h"
#include "offline/transfer/raw_salvager.h"

namespace talvik {
namespace {

FileStamp verify_raw_file(const RunDirectory& directory, const RawBatchGroup& batches) {
  FileStamp stamp = evict_file(get_raw_file_path(directory, batches));
  read_raw_file(directory, batches);
  return stamp;
}

void confirm_raw_loss(const Dataset& source, RawBatchGroup batches, const TransferOptions& options,
                      const SearchFailures& failures) {
  ExpectedLuminosityBlock expected;
  expected.description.start.run = batches.contents.run;
  std::ranges::sort(batches.members, {}, &RawBatch::first_event);
  expected.description.block.interval.luminosity_block =
      get_raw_batch_block(batches.members.back().first_event);
  for (const RawBatch& batch : batches.members)
    expected.outcomes.push_back({create_outcome(batch)});
  confirm_loss(source, expected, expected.list_events(), options, failures);
}

/// Writes the raw batches of one job to its run directories.
struct RawFileWriter {
  const Dataset& source;
  BatchFinder& finder;
  const std::vector<ClaimedDirectory>& directories;
  const std::vector<RemoteDestination>& remotes;
  const TransferOptions& options;
  std::string partial_name;

  SalvagedRawBatch read_batch(const RawBatchGroup& batches) const {
    try {
      return {fetch_raw_fragments(finder, batches), true};
    } catch (const std::runtime_error& error) {
      if (!options.allow_lost_events)
        throw std::runtime_error(fmt::format("{}; --allow-lost-events omits them", error.what()));
      SalvagedRawBatch batch = salvage_raw_batch(source, batches, directories, remotes);
      if (batch.is_complete) return batch;
      confirm_raw_loss(source, batches, options, batch.failures);
      options.print_progress(fmt::format(
          "{}; {} of them are intact, and are kept", error.what(),
          split_raw_fragments(extract_intact_raw_fragments(batch.payload, batches.contents))
              .size()));
      return batch;
    }
  }

  /// Adds the files of `directory` to `result`.
  void write_files(const std::vector<RawBatchGroup>& groups, const RunDirectory& directory,
                   JobResult& result) const {
    const PartialDirectory partial(directory, partial_name);
    for (const RawBatchGroup& batches : groups) {
      try {
        result.files.push_back(verify_raw_file(directory, batches));
        continue;
      } catch (const std::runtime_error&) {
        create_subdirectories(directory.get_path(),
                              get_raw_file_path(directory, batches).parent_path());
      }
      const SalvagedRawBatch batch = read_batch(batches);
      const std::filesystem::path path = batch.is_complete ? get_raw_file_path(directory, batches)
                                                           : get_raw_loss_path(directory, batches);
      write_new_file(partial.get_path(path), batch.payload);
      partial.publish_path(path);
      result.files.push_back(evict_file(path));
      if (read_local_file(path) != batch.payload)
        throw std::runtime_error(path.string() + " differs from what was written");
      result.has_raw_loss |= !batch.is_complete;
    }
  }
};

}  // namespace

std::vector<FileStamp> verify_raw_files(const Ledger& ledger, RunNumber run,
                                        const RunDirectory& directory,
                                        const TransferOptions& options,
                                        std::optional<uint32_t> end_block) {
  std::optional<size_t> block_count;
  const auto is_expected = [&](uint32_t block) {
    if (!block_count) block_count = ledger.read_run_index(run).luminosity_blocks.size();
    if (block < *block_count) return std::filesystem::exists(directory.get_manifest_path(block));
    // A directory that began after the last block may have come after the run's pruning too.
    return directory.read_identity().value_or(RunIdentity{}).first_block < *block_count ||
           std::filesystem::exists(directory.get_path() / "raw");
  };
  std::vector<FileStamp> files;
  const EventInterval first_events =
      end_block ? EventInterval{get_first_raw_event(0), get_first_raw_event(*end_block)}
                : kAllRawEvents;
  for (const RawBatchGroup& batches : list_distinct_raw_batches(ledger, run, first_events)) {
    try {
      files.push_back(verify_raw_file(directory, batches));
    } catch (const std::runtime_error& error) {
      if (!batches.belongs_to_block(is_expected) ||
          std::filesystem::exists(get_raw_loss_path(directory, batches)) ||
          (options.allow_removed_files &&
           !std::filesystem::exists(get_raw_file_path(directory, batches))))
        continue;
      throw std::runtime_error(fmt::format(
          "run={} is {}pruned, and lacks an intact file with raw fragments. Restore that file, or "
          "move it away and give --allow-removed-files: {}",
          run, end_block ? "partly " : "", error.what()));
    }
  }
  return files;
}

JobResult transfer_raw_fragments(const Dataset& source, const Ledger& ledger, RunNumber run,
                                 const std::vector<ClaimedDirectory>& directories,
                                 const std::vector<RemoteDestination>& remotes,
                                 const TransferOptions& options) {
  const std::vector<RawBatchGroup> all_groups = list_distinct_raw_batches(ledger, run);
  JobResult result;
  if (all_groups.empty()) return result;
  // `ledger` may precede this process's own pruning.
  const LedgerSummary summary = Ledger(source).get_summary();
  if (summary.is_pruned(run)) {
    for (const ClaimedDirectory& directory : directories)
      std::ranges::move(verify_raw_files(ledger, run, directory, options),
                        std::back_inserter(result.files));
    return result;
  }
  const uint32_t pruned_count = summary.retention.get_prune(run).block_count;
  std::vector<RawBatchGroup> groups;
  std::ranges::copy_if(all_groups, std::back_inserter(groups), [=](const RawBatchGroup& batches) {
    return batches.belongs_to_block([=](uint32_t block) { return block >= pruned_count; });
  });
  const std::shared_ptr<BatchFinder> finder = create_raw_batch_finder(source, run);
  const RawFileWriter writer{source, *finder, directories, remotes, options, kPartialRecordsName};
  for (const ClaimedDirectory& directory : directories)
    writer.write_files(groups, directory, result);
  result.is_recovered =
      !result.has_raw_loss && std::ranges::all_of(all_groups, [&](const RawBatchGroup& batches) {
        return std::filesystem::exists(get_raw_file_path(directories.front(), batches));
      });
  return result;
}

JobResult transfer_block_raw_fragments(const Dataset& source, const Ledger& ledger, RunNumber run,
                                       uint32_t block,
                                       const std::vector<ClaimedDirectory>& directories,
                                       const std::vector<RemoteDestination>& remotes,
                                       const TransferOptions& options) {
  const EventInterval first_events{get_first_raw_event(block),
                                   get_first_raw_event(uint64_t{block} + 1)};
  const std::vector<RawBatchGroup> groups = list_distinct_raw_batches(ledger, run, first_events);
  JobResult result;
  if (groups.empty()) return result;
  const std::shared_ptr<BatchFinder> finder = create_raw_batch_finder(source, run, first_events);
  const RawFileWriter writer{source,  *finder, directories,
                             remotes, options, get_partial_block_name(block)};
  for (const ClaimedDirectory& directory : directories) {
    writer.write_files(groups, directory, result);
    if (&directory != &directories.front()) continue;
    for (const RemoteDestination& remote : remotes)
      std::ranges::move(remote.mirror_files(directory, result.files),
                        std::back_inserter(result.remote_files));
  }
  check_durable_files(result.files, options);
  return result;
}

}  // namespace talvik
