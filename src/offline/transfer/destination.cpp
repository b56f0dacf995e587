#include "offline/transfer/destination.h"

#include <fmt/core.h>

#include <charconv>

#include "base/paths.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/durable_destination.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kContinuationPrefix = ".talvik-continued-";
constexpr const char* kRemovedRunsDirectory = ".talvik-removed-runs";

std::vector<std::string> list_path_spellings(const fs::path& path) {
  std::vector<std::string> spellings;
  for (const fs::path& spelling : {fs::absolute(path), fs::weakly_canonical(fs::absolute(path))}) {
    spellings.push_back((spelling / "").lexically_normal().parent_path());
  }
  if (spellings.front() == spellings.back()) spellings.pop_back();
  return spellings;
}

/// Returns why `path` is not the destination `expected_id`, or an empty string.
std::string describe_mismatch(const fs::path& path, DestinationId expected_id) {
  const std::optional<DestinationId> id = read_destination_id(path);
  if (id == expected_id) return {};
  return fmt::format("{} {}; check that the destination {} is mounted",
                     (path / kDestinationIdentityFile).string(),
                     id ? "has the identity " + format_destination_id(*id) : "has disappeared",
                     format_destination_id(expected_id));
}

/// Throws std::runtime_error if `path` lacks the identity that `recorded` has for it.
void check_recorded_identity(const fs::path& path, const DestinationTable& recorded,
                             const char* advice) {
  for (const std::string& spelling : list_path_spellings(path)) {
    const DestinationTable::Destination* known = recorded.find_by_path(spelling);
    const std::string mismatch = known != nullptr ? describe_mismatch(spelling, known->id) : "";
    if (!mismatch.empty()) throw std::runtime_error(mismatch + advice);
  }
}

/// Throws std::runtime_error unless `path` is formatted, or an earlier release has pruned to it. An
/// identity alone permits nothing, because a transfer also gives one to an empty mount point.
Destination open_formatted(const fs::path& path, const DestinationTable& recorded) {
  const std::optional<DestinationId> id = read_destination_id(path);
  const auto* known = id ? recorded.find_by_id(*id) : nullptr;
  if (!id ||
      !(fs::exists(path / kDestinationPruningFile) || (known != nullptr && !known->runs.empty()))) {
    throw std::runtime_error(fmt::format(
        "pruning needs a formatted destination, but {0} is none; check that its disk is "
        "mounted, and if that disk is new, run `talvik format --destination {0}`",
        path.string()));
  }
  Destination destination{path, *id};
  destination.check_identity();  // Both files must be of one disk.
  return destination;
}

/// True if `other` is also reachable within the mount of `destination`.
bool is_in_mount_of(const Destination& destination, const Destination& other) {
  const fs::path other_path = fs::canonical(other.path);
  for (fs::path base = fs::canonical(destination.path);
       count_file_systems({base, destination.path}) == 1; base = base.parent_path()) {
    for (fs::path other_base = other_path;; other_base = other_base.parent_path()) {
      const fs::path candidate = base / other_path.lexically_relative(other_base);
      std::error_code inaccessible;
      if (fs::is_regular_file(candidate / kDestinationIdentityFile, inaccessible) &&
          count_file_systems({candidate, base}) == 1 &&
          read_destination_id(candidate) == other.id) {
        return true;
      }
      if (!other_base.has_relative_path()) break;
    }
    if (!base.has_relative_path()) break;
  }
  return false;
}

void check_two_file_systems(const std::vector<Destination>& destinations) {
  for (const Destination& first : destinations) {
    for (const Destination& second : destinations) {
      if (!is_in_mount_of(first, second) && !is_in_mount_of(second, first)) return;
    }
  }
  throw InputError(fmt::format(
      "--prune needs two destinations in different file systems, or --redundant, but {} and {} are "
      "mounts of one. If one is a copy of the other, remove its {}* and format it",
      destinations.front().path.string(), destinations.back().path.string(),
      kDestinationIdentityFile));
}

void check_pruning_rules(const TransferOptions& options) {
  check_durable_destinations(options.destinations, options.cluster_directories);
  if (!options.needs_two_disks()) return;
  if (const auto shared = find_shared_storage(options.destinations)) {
    throw InputError(
        "--prune needs two destinations on different disks, or --redundant if the storage of one "
        "destination survives the loss of a disk, but every copy would be on the " +
        *shared);
  }
}

/// Returns an empty interval unless `name` is kContinuationPrefix followed by `FIRST-END`.
EventInterval parse_accepted_blocks(std::string_view name) {
  if (!name.starts_with(kContinuationPrefix)) return {};
  EventInterval blocks{};
  const char* const end = name.data() + name.size();
  const char* const separator =
      std::from_chars(name.data() + kContinuationPrefix.size(), end, blocks.first).ptr;
  if (separator == end || std::from_chars(separator + 1, end, blocks.end).ptr != end) return {};
  return blocks;
}

/// The name changes when a further block of `run` is pruned, which voids the marker.
fs::path get_removal_marker_path(const Destination& destination, const LedgerSummary& ledger,
                                 RunNumber run) {
  return destination.path / kRemovedRunsDirectory /
         fmt::format("{}-{}", get_run_directory_name(run),
                     ledger.is_pruned(run)
                         ? "all"
                         : std::to_string(ledger.retention.get_prune(run).block_count));
}

/// Returns the runs after `last_skipped_run` that have a receipt of `destination` but neither a
/// claim nor a removal marker there.
std::vector<RunNumber> list_missing_runs(const Destination& destination,
                                         const LedgerSummary& ledger, RunNumber last_skipped_run) {
  const DestinationTable::Destination* recorded = ledger.destinations.find_by_id(destination.id);
  if (recorded == nullptr) return {};
  std::vector<RunNumber> missing_runs;
  for (const EventInterval& runs : recorded->runs) {
    for (uint64_t run = std::max(runs.first, last_skipped_run + uint64_t{1}); run < runs.end;
         ++run) {
      if (!fs::exists(RunDirectory(destination.path, run).get_identity_path()) &&
          !fs::exists(get_removal_marker_path(destination, ledger, run))) {
        missing_runs.push_back(run);
      }
    }
  }
  destination.check_identity();
  return missing_runs;
}

}  // namespace

void Destination::check_pruned_runs(const LedgerSummary& ledger,
                                    const TransferOptions& options) const {
  const RunNumber last_retired_run = ledger.retention.last_retired_run;
  const std::vector<RunNumber> runs =
      list_missing_runs(*this, ledger, options.allow_removed_files ? last_retired_run : 0);
  if (runs.empty()) return;
  throw std::runtime_error(fmt::format(
      "run={} was pruned to {}, but {} has disappeared{}{}", runs.front(), path.string(),
      RunDirectory(path, runs.front()).get_identity_path().string(), kNewDestinationAdvice,
      runs.front() <= last_retired_run
          ? ". If you move retired runs away, give --allow-removed-files"
          : ""));
}

void Destination::accept_removed_runs(const LedgerSummary& ledger) const {
  for (const RunNumber run : list_missing_runs(*this, ledger, /*last_skipped_run=*/0)) {
    claim_file(get_removal_marker_path(*this, ledger, run), "--new-destination\n");
  }
}

void Destination::check_identity() const {
  const std::string mismatch = describe_mismatch(path, id);
  if (!mismatch.empty()) throw std::runtime_error(mismatch);
}

bool Destination::is_contradicted_by(const DestinationTable& recorded) const {
  return std::ranges::any_of(list_path_spellings(path), [&](const std::string& spelling) {
    const DestinationTable::Destination* known = recorded.find_by_path(spelling);
    return known != nullptr && known->id != id;
  });
}

Command Destination::create_add_command() const {
  return {.kind = Command::kAddDestination, .destination = {id, list_path_spellings(path)}};
}

Destination create_destination(const fs::path& path) {
  claim_file(path / kDestinationIdentityFile, format_destination_id(draw_system_random()) + "\n");
  const std::optional<DestinationId> id = read_destination_id(path);
  if (!id)
    throw std::runtime_error((path / kDestinationIdentityFile).string() + " has disappeared");
  return {path, *id};
}

Destination format_destination(const fs::path& path) {
  Destination destination = create_destination(path);
  replace_file(path / kDestinationPruningFile, "");
  return destination;
}

Destination open_parent_destination(const fs::path& path, const DestinationTable& recorded) {
  const fs::path parent = fs::path(list_path_spellings(path).back()).parent_path();
  check_recorded_identity(parent, recorded, ", or copy to another path");
  // If `path` is a mount point, the parent is on another disk.
  if (count_file_systems({parent, path}) == 1) return open_formatted(parent, recorded);
  throw std::runtime_error(fmt::format(
      "pruning needs a subdirectory of a formatted destination, but {0} is a mount point; run "
      "`talvik format --destination {0}`, and copy to a subdirectory",
      path.string()));
}

std::vector<Destination> open_destinations(const TransferOptions& options,
                                           const DestinationTable& recorded) {
  for (const fs::path& path : options.destinations) {
    if (!options.is_new_destination) check_recorded_identity(path, recorded, kNewDestinationAdvice);
  }
  std::vector<Destination> destinations;
  destinations.reserve(options.destinations.size());
  for (const fs::path& path : options.destinations)
    destinations.push_back(options.prune ? open_formatted(path, recorded)
                                         : create_destination(path));
  // After the identities, because the rules say nothing about an empty mount point.
  if (options.prune) check_pruning_rules(options);
  if (options.prune && options.needs_two_disks()) check_two_file_systems(destinations);
  return destinations;
}

ClaimedDirectory::ClaimedDirectory(Destination destination, const RunStart& start)
    : RunDirectory(destination.path, start.run),
      destination_(std::move(destination)),
      identity_{start.run, compute_run_id(start)} {}

std::optional<RunIdentity> ClaimedDirectory::read_claim() const {
  std::optional<RunIdentity> identity = read_identity();
  destination_.check_identity();
  if (!identity || identity->run_id == identity_.run_id) return identity;
  throw InputError(fmt::format("{} holds run={} of another cluster; use another destination",
                               get_path().string(), identity->run));
}

void ClaimedDirectory::claim_directory(uint32_t first_block) const {
  destination_.check_identity();
  claim_file(get_identity_path(),
             format_run_identity({identity_.run, identity_.run_id, first_block}));
  const fs::path listing = destination_.path / kClaimedRunsDirectory / get_path().filename();
  create_subdirectories(destination_.path, listing);
  sync_path(destination_.path);
  check_claim();
}

void ClaimedDirectory::check_claim() const {
  if (!read_claim()) throw std::runtime_error(get_identity_path().string() + " has disappeared");
}

bool ClaimedDirectory::has_manifest(uint32_t block) const {
  if (fs::exists(get_manifest_path(block))) return true;
  destination_.check_identity();
  return fs::exists(get_manifest_path(block));  // The volume may have just returned.
}

std::vector<uint32_t> ClaimedDirectory::list_missing_blocks(uint32_t end_block) const {
  std::vector<uint32_t> blocks;
  for (uint32_t block = 0; block < end_block; ++block) {
    if (!has_manifest(block)) blocks.push_back(block);
  }
  return blocks;
}

std::vector<uint32_t> ClaimedDirectory::list_gaps(uint32_t end_block) const {
  if (read_claim() && read_completion().value_or(RunCompletion{}).has_all_blocks) return {};
  return list_missing_blocks(end_block);
}

void ClaimedDirectory::accept_missing_blocks(uint32_t end_block) const {
  const std::vector<uint32_t> blocks = list_unaccepted_gaps(end_block);
  for (size_t first = 0, last = 0; last < blocks.size(); ++last) {
    if (last + 1 < blocks.size() && blocks[last + 1] == blocks[last] + 1) continue;
    claim_file(
        get_path() / fmt::format("{}{}-{}", kContinuationPrefix, blocks[first], blocks[last] + 1),
        "--new-destination\n");
    first = last + 1;
  }
}

std::vector<uint32_t> ClaimedDirectory::list_unaccepted_gaps(uint32_t end_block) const {
  std::vector<uint32_t> blocks = list_gaps(end_block);
  for (const std::string& name : list_names(get_path())) {
    const EventInterval accepted = parse_accepted_blocks(name);
    std::erase_if(blocks,
                  [&](uint32_t block) { return accepted.first <= block && block < accepted.end; });
  }
  return blocks;
}

bool ClaimedDirectory::is_complete() const {
  if (!read_claim()) return false;
  const std::optional<RunCompletion> completion = read_completion();
  return completion &&
         (completion->has_all_blocks || list_missing_blocks(completion->block_count).empty());
}

}  // namespace talvik
