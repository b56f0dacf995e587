// `talvik transfer`: moves the luminosity blocks of runs to destinations
// (docs/reference/transfer.md).
#pragma once

#include <functional>
#include <set>

#include "offline/reader/node_files.h"
#include "wire/command.h"

namespace talvik {

inline constexpr const char* kNewDestinationAdvice =
    ". If it was replaced or emptied on purpose, transfer once with --new-destination";

struct TransferOptions {
  std::vector<std::filesystem::path> destinations;
  std::vector<std::string> remote_urls;  ///< Each gets the files of the first of `destinations`.
  RunNumber first_run = 1;
  RunNumber last_run = UINT32_MAX;
  /// Waits for further blocks and runs, and repeats what fails. Without it, the transfer covers
  /// the blocks that are closed when it reaches their run.
  bool follow = false;
  size_t job_count = 4;  ///< The luminosity blocks in progress at a time.
  /// How long a block waits for storage nodes to publish its events.
  Duration publication_timeout{};

  bool prune = false;
  bool is_redundant = false;  ///< One destination suffices for `prune`.
  bool drop_raw_data = false;
  bool retire = false;
  /// Accepts destinations that lack the identity or the runs that the ledger records for them.
  bool is_new_destination = false;
  bool allow_removed_files = false;  ///< Skips the absent files of pruned blocks.
  bool allow_lost_events = false;
  std::set<std::string> given_up;  ///< Storage nodes, such as "storage:2", that confirm no loss.
  bool allow_lost_trigger_record = false;                  ///< See ReportOptions.
  std::vector<std::filesystem::path> cluster_directories;  ///< See check_durable_destinations.
  bool has_cluster_file = false;  ///< The source is a running cluster, and not a directory.
  std::set<NodeId> retired_nodes;
  size_t storage_node_count = 0;  ///< In the cluster file of a source directory, if it has one.

  /// Optional. Called before each poll, to update its arguments if the cluster's members changed.
  std::function<void(Dataset&, TransferOptions&)> reload_members;

  /// Returns once the command is committed, or throws std::runtime_error.
  std::function<void(const Command&)> submit_command;
  /// The same for a deletion, but returns false if its verification must be repeated first.
  std::function<bool(const Command&, const ReceiptCheck&)> submit_deletion;
  /// Optional. For a command that only informs the cluster. Returns false if no manager answers,
  /// and throws std::runtime_error if one refuses it.
  std::function<bool(const Command&)> try_command;
  /// Optional. Returns the length of the outcome log, or `std::nullopt` if no manager tells it.
  std::function<std::optional<uint64_t>()> get_committed_sequence;
  std::function<void(const std::string&)> print_progress;  ///< Called on several threads.
  std::function<void(const std::string&)> print_error;

  /// True unless a server or `is_redundant` provides the second copy.
  bool needs_two_disks() const { return !is_redundant && remote_urls.empty(); }
};

/// Returns true if all work is done, and false if an error was printed for a part of it. Throws
/// InputError if the destinations do not allow what `options` asks for.
bool transfer_runs(const Dataset& source, const TransferOptions& options);

}  // namespace talvik
