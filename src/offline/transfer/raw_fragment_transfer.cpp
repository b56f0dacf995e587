#include "offline/transfer/raw_fragment_transfer.h"

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/output_file.h"

namespace talvik {
namespace {

FileStamp verify_raw_file(const RunDirectory& directory, const RawBatchGroup& batches) {
  FileStamp stamp = evict_file(get_raw_file_path(directory, batches));
  read_raw_file(directory, batches);
  return stamp;
}

void confirm_raw_loss(const Dataset& source, RawBatchGroup batches,
                      const TransferOptions& options) {
  ExpectedLuminosityBlock expected;
  expected.description.start.run = batches.contents.run;
  std::ranges::sort(batches.members, {}, &RawBatch::first_event);
  expected.description.block.interval.luminosity_block =
      get_raw_batch_block(batches.members.back().first_event);
  for (const RawBatch& batch : batches.members)
    expected.outcomes.push_back({create_outcome(batch)});
  confirm_loss(source, expected, expected.list_events(), options);
}

std::vector<FileStamp> write_raw_files(const Dataset& source,
                                       const std::vector<RawBatchGroup>& groups,
                                       BatchFinder& finder, const RunDirectory& directory,
                                       const PartialDirectory& partial,
                                       const TransferOptions& options) {
  std::vector<FileStamp> files;
  for (const RawBatchGroup& batches : groups) {
    std::filesystem::path path = get_raw_file_path(directory, batches);
    try {
      files.push_back(verify_raw_file(directory, batches));
      continue;
    } catch (const std::runtime_error&) {
      create_subdirectories(directory.get_path(), path.parent_path());
    }
    Bytes fragments;
    try {
      fragments = fetch_raw_fragments(finder, batches);
    } catch (const std::runtime_error& error) {
      if (!options.allow_lost_events)
        throw std::runtime_error(fmt::format("{}; --allow-lost-events omits them", error.what()));
      confirm_raw_loss(source, batches, options);
      options.print_progress(error.what());
      path = get_raw_loss_path(directory, batches);
    }
    write_new_file(partial.get_path(path), fragments);
    partial.publish_path(path);
    if (!fragments.empty()) files.push_back(verify_raw_file(directory, batches));
  }
  return files;
}

}  // namespace

std::vector<FileStamp> verify_raw_files(const Ledger& ledger, RunNumber run,
                                        const RunDirectory& directory,
                                        const TransferOptions& options) {
  std::optional<size_t> block_count;
  const auto is_expected = [&](uint32_t block) {
    if (!block_count) block_count = ledger.read_run_index(run).luminosity_blocks.size();
    return block >= *block_count || std::filesystem::exists(directory.get_manifest_path(block));
  };
  std::vector<FileStamp> files;
  for (const RawBatchGroup& batches : list_distinct_raw_batches(ledger, run)) {
    try {
      files.push_back(verify_raw_file(directory, batches));
    } catch (const std::runtime_error& error) {
      if (!batches.belongs_to_block(is_expected) ||
          std::filesystem::exists(get_raw_loss_path(directory, batches)) ||
          (options.allow_removed_files &&
           !std::filesystem::exists(get_raw_file_path(directory, batches))))
        continue;
      throw std::runtime_error(fmt::format(
          "run={} is pruned, and lacks an intact file with raw fragments. Restore that file, or "
          "move it away and give --allow-removed-files: {}",
          run, error.what()));
    }
  }
  return files;
}

std::vector<FileStamp> transfer_raw_fragments(const Dataset& source, const Ledger& ledger,
                                              RunNumber run, const RunDirectory& directory,
                                              const PartialDirectory& partial,
                                              const TransferOptions& options) {
  if (list_raw_batches(ledger, run).empty()) return {};
  // `ledger` may precede this process's own pruning.
  const LedgerSummary summary = Ledger(source).get_summary();
  if (summary.is_pruned(run)) return verify_raw_files(ledger, run, directory, options);
  const uint32_t pruned_count = summary.retention.get_prune(run).block_count;
  std::vector<RawBatchGroup> groups = list_distinct_raw_batches(ledger, run);
  std::erase_if(groups, [=](const RawBatchGroup& batches) {
    return !batches.belongs_to_block([=](uint32_t block) { return block >= pruned_count; });
  });
  return write_raw_files(source, groups, *create_raw_batch_finder(source, run), directory, partial,
                         options);
}

std::vector<FileStamp> transfer_block_raw_fragments(const Dataset& source, const Ledger& ledger,
                                                    RunNumber run, uint32_t block,
                                                    const RunDirectory& directory,
                                                    const TransferOptions& options) {
  const EventInterval first_events{get_first_raw_event(block),
                                   get_first_raw_event(uint64_t{block} + 1)};
  const std::vector<RawBatchGroup> groups = list_distinct_raw_batches(ledger, run, first_events);
  if (groups.empty()) return {};
  return write_raw_files(source, groups, *create_raw_batch_finder(source, run, first_events),
                         directory, PartialDirectory(directory, get_partial_block_name(block)),
                         options);
}

}  // namespace talvik
