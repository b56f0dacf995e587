// The identities of a destination and of a run's directory in it (docs/reference/transfer.md).
#pragma once

#include "offline/reader/ledger.h"
#include "offline/reader/transferred/run_directory.h"
#include "offline/transfer/transfer.h"

namespace talvik {

inline constexpr const char* kDestinationPruningFile = ".talvik-destination.pruning";

struct Destination {
  std::filesystem::path path;
  DestinationId id = 0;

  /// Throws std::runtime_error unless `path` still has the identity `id`.
  void check_identity() const;
  /// Throws std::runtime_error if a run that was pruned to it has disappeared. With
  /// `options.allow_removed_files`, it skips the retired runs.
  void check_pruned_runs(const LedgerSummary& ledger, const TransferOptions& options) const;
  /// Makes check_pruned_runs accept the runs that have disappeared so far.
  void accept_removed_runs(const LedgerSummary& ledger) const;
  /// True if `recorded` has another identity for its path.
  bool is_contradicted_by(const DestinationTable& recorded) const;
  /// Returns the command that records it in the ledger.
  Command create_add_command() const;
};

/// Creates the directory `path` and gives it an identity, unless it has one.
Destination create_destination(const std::filesystem::path& path);

/// Likewise, and permits pruning to it.
Destination format_destination(const std::filesystem::path& path);
/// Returns the formatted destination of which `path` is an entry, or throws std::runtime_error.
Destination open_parent_destination(const std::filesystem::path& path,
                                    const DestinationTable& recorded);

/// Throws std::runtime_error, and changes nothing, if one of `options.destinations` lacks the
/// identity that `recorded` has for its path, or if `options` prunes and one is not formatted. Then
/// throws InputError if `options` prunes, and they are not durable or not on two disks. Without
/// pruning, it creates those that do not exist.
std::vector<Destination> open_destinations(const TransferOptions& options,
                                           const DestinationTable& recorded);

/// The directory of one run of one cluster.
class ClaimedDirectory : public RunDirectory {
 public:
  ClaimedDirectory(Destination destination, const RunStart& start);

  const Destination& get_destination() const { return destination_; }
  const std::string& get_run_id() const { return identity_.run_id; }
  /// Returns `std::nullopt` if no cluster has claimed it. Throws InputError if another one has.
  std::optional<RunIdentity> read_claim() const;
  /// Claims it atomically, unless this cluster has. Throws InputError if another one was first.
  void claim_directory(uint32_t first_block) const;
  /// Throws std::runtime_error unless the destination and the claim are still there.
  void check_claim() const;
  /// These throw, instead of answering for a destination that is not mounted.
  bool has_manifest(uint32_t block) const;
  std::vector<uint32_t> list_missing_blocks(uint32_t end_block) const;
  /// The missing blocks that it may never have had. A complete directory has no gaps.
  std::vector<uint32_t> list_gaps(uint32_t end_block) const;
  /// Records that the run may be pruned to it, and retired, despite its gaps below `end_block`.
  void accept_missing_blocks(uint32_t end_block) const;
  std::vector<uint32_t> list_unaccepted_gaps(uint32_t end_block) const;
  /// True if it has received every block of the run, and the records.
  bool is_complete() const;

 private:
  Destination destination_;
  RunIdentity identity_;
};

}  // namespace talvik
