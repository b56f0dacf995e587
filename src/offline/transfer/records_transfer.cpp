#include "offline/transfer/records_transfer.h"

#include <nlohmann/json.hpp>

#include "base/paths.h"
#include "offline/audit/report.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/scan/parallel.h"
#include "offline/transfer/history_check.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/output_file.h"
#include "offline/transfer/raw_fragment_transfer.h"
#include "offline/transfer/run_copy.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_audit_failure(RunNumber run, std::string_view error) {
  throw std::runtime_error(fmt::format("the records of run={} fail the audit: {}", run, error));
}

/// Returns the files of `records`. Throws std::runtime_error unless they pass
/// verify_published_records from the disk, and record the raw data that `ledger` has dropped.
std::vector<FileStamp> audit_records(const fs::path& records, const Ledger& ledger,
                                     const RunStart& start, const TransferOptions& options) {
  std::vector<FileStamp> files = evict_files(records);
  const RunIndex header = verify_published_records(records, start, options);
  if (ledger.get_summary().retention.get_prune(start.run).drops_raw_data &&
      !header.pruned_blocks.drops_raw_data) {
    throw_audit_failure(start.run, "they end before its raw data was dropped");
  }
  return files;
}

fs::path get_trigger_file_path(const fs::path& records, RunNumber run, uint32_t block) {
  return records / get_node_directory_name(kTriggerId) / get_trigger_record_path(run, block);
}

TriggerFile read_trigger_file(const fs::path& records, const TriggerIndex& index, uint32_t block) {
  return index.parse_file(read_local_file(get_trigger_file_path(records, index.run, block)), block);
}

/// Returns the trigger files of `records` that are not original, by block.
std::map<uint32_t, TriggerFile> read_damaged_trigger_files(const fs::path& records,
                                                           const TriggerIndex& index) {
  std::map<uint32_t, TriggerFile> files;
  for (uint32_t block = 0; block < index.count_blocks(); ++block) {
    TriggerFile file = read_trigger_file(records, index, block);
    if (!file.is_original) files.emplace(block, std::move(file));
  }
  return files;
}

/// The nodes that must answer. A retired one can have the only copy of a trigger file.
enum class Witnesses : uint8_t { kNone, kMembers, kAll };

/// Throws std::runtime_error if the cluster has more of a trigger file than `records`, or if one of
/// `witnesses` cannot be read and is not given up.
void confirm_trigger_loss(const Dataset& source, const TriggerIndex& index, const fs::path& records,
                          const TransferOptions& options, Witnesses witnesses) {
  const std::map<uint32_t, TriggerFile> damaged_files = read_damaged_trigger_files(records, index);
  if (damaged_files.empty()) return;
  const auto find_better_file = [&](const auto& read_file) {
    return std::ranges::find_if(damaged_files, [&](const auto& damaged) {
      return read_file(damaged.first).is_better_than(damaged.second);
    });
  };
  const TriggerFiles cluster_files(source, index);
  auto better = find_better_file([&](uint32_t block) { return cluster_files.read_file(block); });
  // TriggerFiles skips the nodes that fail.
  const auto ask_node = [&](const NodeFiles& files) {
    if (better != damaged_files.end()) return;
    better = find_better_file([&](uint32_t block) { return index.read_file(files, block); });
  };
  if (witnesses != Witnesses::kNone) {
    ask_node(*source.trigger);
    for (const uint16_t node : list_storage_nodes(source, options)) {
      const NodeId id{Role::kStorage, node};
      if (options.given_up.contains(format_node_id(id)) ||
          (witnesses == Witnesses::kMembers && options.retired_nodes.contains(id)))
        continue;
      try {
        if (!source.storage_nodes.contains(node))
          throw std::runtime_error("it is not in the cluster file");
        ask_node(*source.storage_nodes.at(node));
      } catch (const std::runtime_error& error) {
        throw std::runtime_error(fmt::format("run={} may have trigger files on storage:{}: {}",
                                             index.run, node,
                                             describe_silent_node(node, error.what())));
      }
    }
  }
  if (better == damaged_files.end()) return;
  throw std::runtime_error("the cluster has a more complete trigger record " +
                           get_trigger_record_path(index.run, better->first));
}

/// Copies to `new_records` each trigger file of which `old_records` has more.
void merge_trigger_files(const fs::path& old_records, const fs::path& new_records,
                         const TriggerIndex& index) {
  for (const auto& [block, file] : read_damaged_trigger_files(new_records, index)) {
    const TriggerFile old_file = read_trigger_file(old_records, index, block);
    if (!old_file.contents || (file.contents && !old_file.is_better_than(file))) continue;
    const fs::path path = get_trigger_file_path(new_records, index.run, block);
    create_subdirectories(new_records, path.parent_path());
    fs::remove(path);
    write_new_file(path, *old_file.contents);
    sync_path(path.parent_path());
  }
}

/// Replaces the contents of `records` with those in `partial`, file by file, because a crash must
/// not remove the only copy of a trigger file.
void replace_records(const fs::path& records, const PartialDirectory& partial) {
  const fs::path new_records = partial.get_path(records);
  std::set<fs::path> stale_paths(fs::recursive_directory_iterator(records), {});
  for (const fs::path& path :
       std::set<fs::path>(fs::recursive_directory_iterator(new_records), {})) {
    const fs::path target = records / path.lexically_relative(new_records);
    stale_paths.erase(target);
    const fs::file_type type = fs::symlink_status(path).type();
    if (fs::symlink_status(target).type() != type) fs::remove_all(target);
    if (type == fs::file_type::directory) {
      create_subdirectories(records, target);
    } else {
      fs::rename(path, target);
      sync_path(target.parent_path());
    }
  }
  for (const fs::path& path : stale_paths) {
    if (fs::remove_all(path) > 0) sync_path(path.parent_path());
  }
}

std::vector<FileStamp> repair_records(const Dataset& source, const Ledger& ledger,
                                      const RunIndex& run, const fs::path& records,
                                      const PartialDirectory& partial,
                                      const TransferOptions& options) {
  // Records that another process publishes from now on are good, and must stay.
  const bool existed = fs::exists(records);
  const TriggerIndex triggers = create_trigger_index(ledger, run);
  try {
    if (existed) {
      std::vector<FileStamp> files = audit_records(records, ledger, run.start, options);
      confirm_trigger_loss(source, triggers, records, options, Witnesses::kNone);
      return files;
    }
  } catch (const std::runtime_error& error) {
    options.print_progress(fmt::format("replacing {}: {}", records.string(), error.what()));
  }
  create_subdirectories(partial.get_path(records).parent_path(), partial.get_path(records));
  copy_run_records(source, ledger, run.start.run, partial.get_path(records));
  if (existed) merge_trigger_files(records, partial.get_path(records), triggers);
  confirm_trigger_loss(source, triggers, partial.get_path(records), options, Witnesses::kMembers);
  std::vector<FileStamp> files =
      audit_records(partial.get_path(records), ledger, run.start, options);
  for (FileStamp& file : files) {
    file.path = records / file.path.lexically_relative(partial.get_path(records));
  }
  if (existed && fs::is_directory(records)) {
    replace_records(records, partial);
  } else {
    if (existed) fs::remove(records);
    partial.publish_path(records);
  }
  return files;
}

void read_all_events(const StreamFile& file, std::optional<uint32_t> expected_adler32 = {}) {
  file.verify_events(expected_adler32, [](const StoredEvent& /*event*/) {});
}

/// Reads every stream file of a block, and compares it with the manifest, which was written after
/// the comparison with the ledger. Returns the files that must stay until the retirement.
std::vector<FileStamp> verify_published_block(const RunDirectory& directory, const RunIndex& run,
                                              uint32_t block, bool allow_removed_files) {
  std::vector<FileStamp> files;
  // Files that may be removed can also disappear while they are read.
  const auto verify_file = [&](const fs::path& path, const std::function<void()>& read_file) {
    try {
      FileStamp stamp = evict_file(path);
      read_file();
      if (!allow_removed_files) files.push_back(std::move(stamp));
    } catch (const std::runtime_error&) {
      if (!allow_removed_files || fs::exists(path)) throw;
    }
  };
  const fs::path manifest_path = directory.get_manifest_path(block);
  std::optional<LuminosityBlockManifest> manifest;
  verify_file(manifest_path, [&] {
    manifest = directory.read_manifest(block);
    if (!manifest) throw std::runtime_error(manifest_path.string() + " is not a manifest");
  });
  for (const std::string& stream : describe_block(run, block).list_streams()) {
    const fs::path path = directory.get_path() / get_stream_file_path(run.start.run, block, stream);
    if (!manifest) {  // A stream file has checksums of its own.
      verify_file(path, [&] { read_all_events(*std::make_shared<const StreamFile>(path)); });
      continue;
    }
    const LuminosityBlockManifest& listed = *manifest;
    const auto entry = std::ranges::find(listed.files, stream, &ManifestFile::stream);
    if (entry == listed.files.end() || listed.run != run.start.run) {
      throw std::runtime_error(fmt::format("{} does not list stream={} of run={}",
                                           manifest_path.string(), stream, run.start.run));
    }
    verify_file(path,
                [&] { read_all_events(*directory.open_file(listed, *entry), entry->adler32); });
  }
  return files;
}

/// Returns the blocks of `run` that a transfer has pruned, with the destinations of their receipts.
/// `copy --prune` or `force` has pruned the others.
std::map<uint32_t, std::set<DestinationId>> read_block_destinations(const Ledger& ledger,
                                                                    RunNumber run) {
  std::map<uint32_t, std::set<DestinationId>> destinations;
  LedgerCursor cursor(ledger, ledger.read_run_header(run).start_sequence);
  while (cursor.get_next_sequence() <= ledger.get_summary().position.sequence) {
    const LedgerEntry entry = decode_entry(cursor.read_entry());
    bool prunes_blocks = false;
    DeletionReceipt receipt;
    for (const LedgerRecord& record : entry.records) {
      const auto* run_prune = std::get_if<RunPrune>(&record);
      if (run_prune != nullptr && run_prune->run == run) return destinations;
      if (const auto* found = std::get_if<DeletionReceipt>(&record)) receipt = *found;
      const auto* block_prune = std::get_if<LuminosityBlockPrune>(&record);
      if (block_prune == nullptr || block_prune->run != run) continue;
      prunes_blocks = true;
      // Before version 4, a transfer had no receipt.
      if (entry.version < 4) receipt.end_block = block_prune->block_count;
    }
    for (uint32_t block = receipt.first_block; prunes_blocks && block < receipt.end_block; ++block)
      destinations[block].insert(receipt.destinations.begin(), receipt.destinations.end());
  }
  return destinations;
}

/// Throws std::runtime_error for an unaccepted gap among the blocks that a transfer has pruned, if
/// all `directories` lack that block, or if it was pruned to the one that lacks it.
void check_gaps(const std::vector<ClaimedDirectory>& directories, const Ledger& ledger,
                const RunIndex& run) {
  // This process has pruned the later blocks to all `directories`, after it read `ledger`.
  const LedgerSummary& summary = ledger.get_summary();
  const uint32_t recorded_count = summary.is_pruned(run.start.run)
                                      ? UINT32_MAX
                                      : summary.retention.get_prune(run.start.run).block_count;
  std::vector<size_t> gap_counts(run.luminosity_blocks.size());
  for (const ClaimedDirectory& directory : directories) {
    for (const uint32_t block : directory.list_gaps(gap_counts.size())) ++gap_counts[block];
  }
  for (const ClaimedDirectory& directory : directories) {
    const std::vector<uint32_t> gaps = directory.list_unaccepted_gaps(gap_counts.size());
    if (gaps.empty()) continue;
    auto destinations = read_block_destinations(ledger, run.start.run);
    // A claim is later than a receipt only if --new-destination has accepted the run's removal.
    const uint32_t first_block = directory.read_claim().value_or(RunIdentity{}).first_block;
    for (const uint32_t block : gaps) {
      if (block >= recorded_count) destinations[block].insert(directory.get_destination().id);
      if (!destinations.contains(block)) continue;
      const bool is_lost =
          block >= first_block && destinations.at(block).contains(directory.get_destination().id);
      if (!is_lost && gap_counts[block] < directories.size()) continue;
      throw std::runtime_error(fmt::format(
          "run={} lacks an intact file at its destination: {} is missing, {}. Restore the block's "
          "files, or transfer once with --retire --new-destination to retire the run without them",
          run.start.run, directory.get_manifest_path(block).string(),
          is_lost ? "although that block was pruned to this destination"
                  : "and no other given destination has that block"));
    }
  }
}

std::vector<FileStamp> verify_before_retirement(const ClaimedDirectory& directory,
                                                const RunIndex& run,
                                                const TransferOptions& options) {
  try {
    return verify_published_blocks(directory, run, run.luminosity_blocks.size(),
                                   /*allow_gaps=*/true, options);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("run={} lacks an intact file at its destination. To retire it, restore that "
                    "file, or move it away and give --allow-removed-files: {}",
                    run.start.run, error.what()));
  }
}

/// A directory stays complete if its files move on later, to tape for example.
void publish_completion(const ClaimedDirectory& directory, const PartialDirectory& partial,
                        uint32_t block_count) {
  const bool is_complete = directory.list_gaps(block_count).empty();
  fs::path path = directory.get_completion_path();
  fs::path obsolete_path = directory.get_incompletion_path();
  if (!is_complete) std::swap(path, obsolete_path);
  partial.publish_text(path, format_completion({block_count, is_complete}));
  if (fs::remove(obsolete_path)) sync_path(directory.get_path());
}

}  // namespace

void update_completions(const Destination& destination, const Ledger& ledger,
                        const TransferOptions& options) {
  for (const RunNumber run : list_run_directories(destination.path)) {
    if (run < options.first_run || run > options.last_run) continue;
    try {
      const RunDirectory files(destination.path, run);
      if (files.read_completion().value_or(RunCompletion{}).has_all_blocks) continue;
      const size_t block_count = files.list_blocks().size();
      if (files.read_block_count() != block_count) continue;
      const RunIndex index = ledger.read_run_index(run);
      const ClaimedDirectory directory(destination, index.start);
      directory.check_claim();
      if (index.state != RunState::kStopped || index.luminosity_blocks.size() != block_count)
        continue;
      publish_completion(directory, PartialDirectory(directory, kPartialRecordsName), block_count);
    } catch (const std::runtime_error&) {
      // The directory may be read-only, or of another cluster. Its manifests remain the evidence.
    }
  }
}

RunIndex verify_published_records(const fs::path& records, const RunStart& start,
                                  const TransferOptions& options) {
  DataSource source = open_local_source(records);
  source.holds_events = false;
  if (source.only_run != start.run)
    throw_audit_failure(start.run, "the file only-run does not name it");
  RunIndex header = Ledger(source).read_run_header(start.run);
  if (encode(header.start) != encode(start) || header.state != RunState::kStopped) {
    throw_audit_failure(start.run, "they are of another cluster, or end before the run does");
  }
  const nlohmann::json errors =
      create_report(source, {.rejected_sample_size = 0,
                             .allow_lost_trigger_record = options.allow_lost_trigger_record,
                             .has_block_paths = false})
          .at("audit")
          .at("errors");
  if (!errors.empty()) throw_audit_failure(start.run, errors[0].get<std::string>());
  return header;
}

std::vector<FileStamp> verify_published_blocks(const ClaimedDirectory& directory,
                                               const RunIndex& run, uint32_t end_block,
                                               bool allow_gaps, const TransferOptions& options) {
  std::vector<bool> may_be_absent(end_block, options.allow_removed_files);
  for (const uint32_t block : directory.list_gaps(end_block)) {
    if (!allow_gaps) {
      throw std::runtime_error(
          fmt::format("luminosity_block={} was never transferred to {}, or has lost its manifest",
                      block, directory.get_destination().path.string()));
    }
    may_be_absent[block] = true;
  }
  std::vector<std::vector<FileStamp>> block_files(end_block);
  run_in_parallel(block_files.size(), options.job_count, [&] {
    return [&](size_t block) {
      block_files[block] = verify_published_block(directory, run, block, may_be_absent[block]);
    };
  });
  std::vector<FileStamp> files;
  for (std::vector<FileStamp>& stamps : block_files) {
    std::ranges::move(stamps, std::back_inserter(files));
  }
  return files;
}

JobResult transfer_records(const Dataset& source, const Ledger& ledger, const RunIndex& run,
                           const std::vector<ClaimedDirectory>& directories,
                           const TransferOptions& options, bool is_retirement,
                           const std::vector<RemoteDestination>& remotes) {
  const RunStart start = ledger.read_run_header(run.start.run).start;
  std::vector<FileStamp> files;
  for (const ClaimedDirectory& directory : directories) {
    // Records that differ from `start` are replaced, so it must be the start of the claimed run.
    ClaimedDirectory(directory.get_destination(), start).check_claim();
    check_same_history(directory, run);
    if (is_retirement) {
      std::ranges::move(verify_before_retirement(directory, run, options),
                        std::back_inserter(files));
    }
    const PartialDirectory partial(directory, kPartialRecordsName);
    const fs::path records = directory.get_records_path();
    std::ranges::move(repair_records(source, ledger, run, records, partial, options),
                      std::back_inserter(files));
    if (is_retirement) {
      confirm_trigger_loss(source, create_trigger_index(ledger, run), records, options,
                           Witnesses::kAll);
    }
  }
  JobResult result =
      transfer_raw_fragments(source, ledger, start.run, directories, remotes, options);
  std::ranges::move(files, std::back_inserter(result.files));
  for (const ClaimedDirectory& directory : directories) {
    publish_completion(directory, PartialDirectory(directory, kPartialRecordsName),
                       run.luminosity_blocks.size());
    result.lacks_blocks |= !directory.is_complete();
  }
  if (is_retirement) check_gaps(directories, ledger, run);
  check_durable_files(result.files, options);
  return result;
}

}  // namespace talvik
