#include "offline/transfer/raw_fragment_transfer.h"

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/output_file.h"

namespace talvik {
namespace {

FileStamp verify_raw_file(const RunDirectory& directory, const RawBatch& batch) {
  FileStamp stamp = evict_file(get_raw_file_path(directory, batch));
  read_raw_file(directory, batch);
  return stamp;
}

void confirm_raw_loss(const Dataset& source, const RawBatch& batch,
                      const TransferOptions& options) {
  ExpectedLuminosityBlock expected;
  expected.description.start.run = batch.contents.run;
  expected.description.block.interval.luminosity_block = UINT32_MAX;  // No block prune affects it.
  expected.outcomes.push_back({create_outcome(batch)});
  confirm_loss(source, expected, {batch.first_event}, options);
}

}  // namespace

std::vector<FileStamp> transfer_raw_fragments(const Dataset& source, const Ledger& ledger,
                                              RunNumber run, const RunDirectory& directory,
                                              const PartialDirectory& partial,
                                              const TransferOptions& options) {
  const std::shared_ptr<BatchFinder> finder = create_raw_batch_finder(source, run);
  std::vector<FileStamp> files;
  for (const RawBatch& batch : list_distinct_raw_batches(ledger, run)) {
    const std::filesystem::path path = get_raw_file_path(directory, batch);
    try {
      files.push_back(verify_raw_file(directory, batch));
      continue;
    } catch (const std::runtime_error& error) {
      // The cluster has no copy that this step could delete, and the audit reports the file.
      if (ledger.get_summary().is_pruned(run)) {
        options.print_progress(error.what());
        continue;
      }
    }
    Bytes fragments;
    try {
      fragments = fetch_raw_fragments(*finder, batch);
    } catch (const std::runtime_error& error) {
      if (!options.allow_lost_events) throw;
      confirm_raw_loss(source, batch, options);
      options.print_progress(error.what());
      continue;
    }
    create_subdirectories(directory.get_path(), path.parent_path());
    write_new_file(partial.get_path(path), fragments);
    partial.publish_path(path);
    files.push_back(verify_raw_file(directory, batch));
  }
  return files;
}

}  // namespace talvik
