#include "offline/transfer/luminosity_block_transfer.h"

#include <list>
#include <thread>

#include "base/paths.h"
#include "offline/reader/events/event_reader.h"
#include "offline/transfer/durable_destination.h"
#include "offline/transfer/event_salvager.h"
#include "offline/transfer/history_check.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/stream_writer.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPublicationPollInterval = 250ms;

/// Marks the PartialDirectory of a job that may omit events.
constexpr const char* kLossySuffix = ".lossy";

/// A block in one run directory.
struct VerifiedCopy {
  VerifiedLuminosityBlock verified;
  std::vector<FileStamp> files;  ///< The stream files in order, then the manifest.
};

/// Renames the file at `path`, unless its index shows that it was written with the bytes of
/// `replacement`. Any other file, even a damaged one, may hold the last copy of an event.
void keep_different_file(const PartialDirectory& partial, const fs::path& path,
                         const ManifestFile& replacement) {
  if (!fs::exists(path)) return;
  const StreamFilePointer file = try_open_stream_file(path);
  if (file && file->get_size() == replacement.size && file->get_checksum() == replacement.crc32c)
    return;
  partial.rename_published_file(
      path, fmt::format("{}.replaced-{:016x}", path.string(), draw_system_random()));
}

/// Writes one block to several run directories.
class LuminosityBlockWriter {
 public:
  LuminosityBlockWriter(const ExpectedLuminosityBlock& expected,
                        const std::vector<ClaimedDirectory>& directories, bool may_lose_events)
      : expected_(expected), paths_(expected.description.menus.menu) {
    const TriggerInterval& interval = expected.description.block.interval;
    manifest_ = {expected.description.start.run, interval.luminosity_block, interval.first_event,
                 interval.end_event};
    for (const ClaimedDirectory& directory : directories) {
      targets_.emplace_back(directory, get_partial_block_name(interval.luminosity_block) +
                                           (may_lose_events ? kLossySuffix : ""));
    }
    for (const std::string& stream : paths_.list_streams()) {
      std::vector<fs::path> paths;
      for (const Target& target : targets_)
        paths.push_back(target.partial.get_path(get_file_path(target, stream)));
      writers_.try_emplace(stream, paths, StreamFileHeader{stream, expected.description});
    }
  }

  void add_event(StoredEvent event) {
    event.timing_flags = find_timing_flags(expected_.timing_flags, event.event);
    for (const std::string& stream : paths_.list_streams(event)) {
      writers_.at(stream).add_event(event);
    }
  }

  /// `copies` has one event for each of its streams.
  void add_copies(std::map<std::string, StoredEvent> copies) {
    for (auto& [stream, event] : copies) {
      event.timing_flags = find_timing_flags(expected_.timing_flags, event.event);
      writers_.at(stream).add_event(event);
    }
  }

  std::vector<VerifiedCopy> publish_block(const std::vector<EventNumber>& lost_events) {
    for (auto& [stream, writer] : writers_)
      manifest_.files.push_back(writer.finish_file(lost_events));
    std::vector<VerifiedCopy> copies;
    for (const Target& target : targets_) copies.push_back(publish_copy(target, lost_events));
    return copies;
  }

  /// Throws EventReadError if another job has revoked this one's right to publish.
  void check_not_revoked() const {
    for (const Target& target : targets_) {
      target.directory.check_claim();
      if (!target.partial.is_revoked()) continue;
      throw EventReadError(fmt::format(
          "run={} luminosity_block={} was taken over by another process at {}", manifest_.run,
          manifest_.luminosity_block, target.directory.get_path().string()));
    }
  }

 private:
  struct Target {
    Target(const ClaimedDirectory& run, const std::string& name)
        : directory(run), partial(run, name) {}
    const ClaimedDirectory& directory;
    PartialDirectory partial;
  };

  VerifiedCopy publish_copy(const Target& target,
                            const std::vector<EventNumber>& lost_events) const {
    VerifiedCopy copy;
    copy.verified = verify_stream_files(manifest_, expected_, [&](const ManifestFile& file) {
      const fs::path final_path = get_file_path(target, file.stream);
      const fs::path path = target.partial.get_path(final_path);
      copy.files.emplace_back(evict_file(path)).path = final_path;
      return std::make_shared<const StreamFile>(path, /*bypass_cache=*/true);
    });
    target.directory.check_claim();
    // Jobs that lose no event write the same events, so only they may publish side by side.
    target.partial.revoke_others(get_partial_block_name(manifest_.luminosity_block) +
                                 (lost_events.empty() ? kLossySuffix : "") + ".");
    for (const ManifestFile& file : manifest_.files) {
      const fs::path path = get_file_path(target, file.stream);
      if (!lost_events.empty())
        check_no_event_dropped(try_open_stream_file(path), path, lost_events);
    }
    for (const ManifestFile& file : manifest_.files) {
      const fs::path path = get_file_path(target, file.stream);
      keep_different_file(target.partial, path, file);
      target.partial.publish_path(path);
    }
    const fs::path manifest_path = target.directory.get_manifest_path(manifest_.luminosity_block);
    target.partial.publish_text(manifest_path, format_block_manifest(manifest_));
    copy.files.push_back(evict_file(manifest_path));
    return copy;
  }

  fs::path get_file_path(const Target& target, const std::string& stream) const {
    return target.directory.get_path() /
           get_stream_file_path(manifest_.run, manifest_.luminosity_block, stream);
  }

  const ExpectedLuminosityBlock& expected_;
  TriggerPaths paths_;
  LuminosityBlockManifest manifest_;
  std::list<Target> targets_;
  std::map<std::string, StreamWriter> writers_;
};

/// Reads the kept events of one block from the cluster.
class LuminosityBlockReader {
 public:
  LuminosityBlockReader(BatchFinder& finder, const ExpectedLuminosityBlock& expected)
      : next_(expected.outcomes.begin()),
        read_outcome_([this, &expected] {
          return next_ == expected.outcomes.end() ? std::nullopt : std::optional(*next_++);
        }),
        reader_(create_prefetching_reader([this, &finder, &expected](uint64_t size_bytes) {
          return plan_batch_reads(finder, read_outcome_, expected.get_span(),
                                  expected.description.start.source_count, size_bytes);
        })) {}

  std::optional<StoredEvent> read_event() { return reader_->read_event(); }

 private:
  std::vector<DecidedBlock>::const_iterator next_;
  const KeptOutcomeSource read_outcome_;
  const std::unique_ptr<EventReader> reader_;
};

/// Returns the first outcome whose batch is not published within `timeout`, or null.
const BlockOutcome* wait_for_publication(BatchFinder& finder,
                                         const ExpectedLuminosityBlock& expected,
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

/// Writes to `directories`. With `options.allow_lost_events`, it also reads from `all_directories`
/// and `remotes`.
std::vector<VerifiedCopy> write_block(const Dataset& source,
                                      const ExpectedLuminosityBlock& expected,
                                      const std::vector<ClaimedDirectory>& directories,
                                      const std::vector<ClaimedDirectory>& all_directories,
                                      const std::vector<RemoteDestination>& remotes,
                                      const TransferOptions& options) {
  const RunStart& start = expected.description.start;
  const EventSpan span = expected.get_span();
  BatchFinder finder(source, start.run, {span.first_event, span.end_event});
  const BlockOutcome* absent = wait_for_publication(finder, expected, options.publication_timeout);
  // The wait may have cached the failure of a node that has returned since.
  if (absent != nullptr)
    finder = BatchFinder(source, start.run, {span.first_event, span.end_event});
  if (absent != nullptr && !options.allow_lost_events) {
    const FetchedBatch batch = finder.fetch_batches({absent}).front();
    if (!batch.memory) throw EventReadError(batch.failure);
  }
  LuminosityBlockReader reader(finder, expected);
  const auto read_event = [&] {
    while (true) {
      try {
        return reader.read_event();
      } catch (const std::runtime_error& error) {
        if (!options.allow_lost_events) throw EventReadError(error.what());
      }
    }
  };
  for (const ClaimedDirectory& directory : directories) directory.check_claim();
  LuminosityBlockWriter writer(expected, directories, options.allow_lost_events);
  std::optional<EventSalvager> salvager;
  std::vector<EventNumber> unserved_events;  // Neither in an intact batch nor at a destination.
  std::vector<EventNumber> lost_events;
  std::optional<StoredEvent> next_event = read_event();
  for (const EventNumber event : expected.list_events()) {
    if (next_event && next_event->event == event) {
      writer.add_event(std::move(*next_event));
      next_event = read_event();
      continue;
    }
    if (!salvager) salvager.emplace(source, expected, all_directories, remotes);
    if (auto copies = salvager->find_transferred_copies(event); !copies.empty()) {
      writer.add_copies(std::move(copies));
      continue;
    }
    unserved_events.push_back(event);
    if (std::optional<StoredEvent> stored = salvager->take_stored_event(event)) {
      writer.add_event(std::move(*stored));
    } else {
      lost_events.push_back(event);
    }
  }
  if (salvager) confirm_loss(source, expected, unserved_events, options, salvager->get_failures());
  try {
    return writer.publish_block(lost_events);
  } catch (const std::system_error&) {
    writer.check_not_revoked();
    throw;
  }
}

/// Returns the directories that hold the names of a block's files, each before its parent.
std::vector<fs::path> list_block_directories(const RunDirectory& directory,
                                             const LuminosityBlockDescription& description) {
  std::vector<fs::path> paths = {directory.get_manifest_path(0).parent_path()};
  for (const std::string& stream : description.list_streams()) {
    paths.push_back((directory.get_path() / get_stream_file_path(0, 0, stream)).parent_path());
  }
  paths.insert(paths.end(), {paths.back().parent_path(), directory.get_path()});
  return paths;
}

/// Returns `std::nullopt` if the block must be written.
std::optional<VerifiedCopy> verify_existing_block(const RunDirectory& directory,
                                                  const ExpectedLuminosityBlock& expected) {
  const LuminosityBlockDescription& description = expected.description;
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

void check_two_devices(const std::vector<VerifiedCopy>& copies) {
  std::set<std::vector<uint64_t>> checked_devices;
  for (size_t index = 0; index < copies.front().files.size(); ++index) {
    std::vector<fs::path> paths;
    std::vector<uint64_t> devices;
    for (const VerifiedCopy& copy : copies) {
      paths.push_back(copy.files.at(index).path);
      devices.push_back(copy.files.at(index).device);
    }
    if (!checked_devices.insert(devices).second) continue;
    if (const auto shared = find_shared_storage(paths)) {
      throw std::runtime_error(
          fmt::format("pruning needs two disks, but all copies of {} are in one place, the {}",
                      paths.front().string(), *shared));
    }
  }
}

}  // namespace

JobResult transfer_block(const Dataset& source, const ExpectedLuminosityBlock& expected,
                         const std::vector<ClaimedDirectory>& directories,
                         const TransferOptions& options,
                         const std::vector<RemoteDestination>& remotes) {
  std::vector<VerifiedCopy> copies;
  std::vector<ClaimedDirectory> incomplete;
  for (const ClaimedDirectory& directory : directories) {
    directory.check_claim();
    std::optional<VerifiedCopy> copy = verify_existing_block(directory, expected);
    if (copy && copy->verified.lost_count == 0) {
      copies.push_back(std::move(*copy));
    } else {
      check_same_history(directory, expected.description);
      incomplete.push_back(directory);
    }
  }
  try {
    if (!incomplete.empty()) {
      std::ranges::move(write_block(source, expected, incomplete, directories, remotes, options),
                        std::back_inserter(copies));
    }
  } catch (const EventReadError&) {
    // Another instance may have taken over the block, and pruned it.
    for (const ClaimedDirectory& directory : std::exchange(incomplete, {})) {
      std::optional<VerifiedCopy> copy = verify_existing_block(directory, expected);
      if (!copy || copy->verified.lost_count > 0) throw;
      copies.push_back(std::move(*copy));
    }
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
  if (options.prune && options.needs_two_disks()) check_two_devices(copies);
  return result;
}

bool is_block_readable(const Dataset& source, const ExpectedLuminosityBlock& expected) {
  try {
    const EventSpan span = expected.get_span();
    BatchFinder finder(source, expected.description.start.run, {span.first_event, span.end_event});
    LuminosityBlockReader reader(finder, expected);
    std::vector<EventNumber> events;
    while (const std::optional<StoredEvent> event = reader.read_event())
      events.push_back(event->event);
    return events == expected.list_events();
  } catch (const std::runtime_error&) {
    return false;
  }
}

void check_durable_files(const std::vector<FileStamp>& files, const TransferOptions& options) {
  if (!options.prune) return;
  std::set<fs::path> paths;
  for (const FileStamp& file : files) {
    if (file.is_cached) {
      throw std::runtime_error(fmt::format(
          "pruning needs to read {} from its disk, but it stays in the page cache, and its file "
          "system has no direct I/O; end the processes that have mapped it, and run the transfer "
          "as its owner",
          file.path.string()));
    }
    paths.insert(fs::is_symlink(file.path) ? file.path : file.path.parent_path());
  }
  check_durable_destinations({paths.begin(), paths.end()}, options.cluster_directories);
}

}  // namespace talvik
