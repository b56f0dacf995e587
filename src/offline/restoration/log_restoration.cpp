#include "offline/restoration/log_restoration.h"

#include <fmt/format.h>

#include "config/disk_label.h"
#include "etcd/supervisor/member_store.h"
#include "ledger/ledger_state.h"
#include "ledger/restoration.h"
#include "offline/reader/ledger.h"
#include "wire/disk_messages.h"

namespace talvik {
namespace {

struct ReplayedLedger {
  LedgerState state;
  LogHead head;
};

/// Returns the state in the last RunCheckpoint, or that of the empty ledger.
LedgerState read_last_checkpoint(const Ledger& ledger) {
  const auto& locations = ledger.get_summary().retention.checkpoints;
  if (locations.empty()) return {};
  std::optional<LedgerState> state;
  for (const Bytes& encoded :
       ledger.read_entries(get_first_sequence(locations.back().file_index))) {
    for (const LedgerRecord& record : decode_entry(encoded).records) {
      if (const auto* checkpoint = std::get_if<RunCheckpoint>(&record))
        state = decode_checkpoint(checkpoint->state);
    }
  }
  if (state) return std::move(*state);
  throw std::runtime_error(
      fmt::format("the checkpoint of run={} is damaged", locations.back().run));
}

/// Returns why the archive of `node` is not among those of `ledger`, or an empty string.
std::string describe_absence(const Dataset& dataset, const Ledger& ledger, const LedgerState& state,
                             const RestorationOptions& options, uint16_t node) {
  if (!dataset.storage_nodes.contains(node)) return "the directory or cluster file lacks it";
  if (ledger.get_node_errors().contains(node)) return ledger.get_node_errors().at(node);
  if (!ledger.has_archive(dataset.storage_nodes.at(node))) return "it has no intact ledger file";
  const NodeId id{Role::kStorage, node};
  return state.is_replaced_disk({id, options.read_disk_id(id)})
             ? "another disk has replaced the mounted one"
             : "";
}

/// Throws unless each storage node of the ledger and of the cluster file has answered, is given up,
/// or is retired according to both. Either of them may be outdated.
void check_archives(const Dataset& dataset, const Ledger& ledger, const LedgerState& state,
                    const RestorationOptions& options) {
  std::set<uint16_t> nodes;
  for (const auto& [node, files] : dataset.storage_nodes) nodes.insert(node);
  for (size_t node = 0; node < std::max(state.storage.size(), options.storage_node_count); ++node)
    nodes.insert(node);
  std::set<std::string> unknown_names = options.given_up;
  for (const std::filesystem::path& directory : options.etcd_directories)
    unknown_names.erase(directory);
  std::string absences;
  for (const uint16_t index : nodes) {
    const NodeId node{Role::kStorage, index};
    const bool is_retired =
        std::ranges::count(state.retired_storage_nodes, index) > 0 &&
        (index >= options.storage_node_count || options.retired_nodes.contains(node));
    const std::string absence = describe_absence(dataset, ledger, state, options, index);
    if (unknown_names.erase(format_node_id(node)) > 0 || is_retired || absence.empty()) continue;
    absences += fmt::format("\n  {0}: {1}. If its disk is lost for good, add --give-up {0}",
                            format_node_id(node), absence);
  }
  if (!unknown_names.empty()) {
    throw InputError(fmt::format("--give-up {} is neither a storage node nor a directory of --to",
                                 *unknown_names.begin()));
  }
  if (absences.empty()) return;
  throw std::runtime_error(
      "these storage nodes may have archived further commits; mount their disks, and with --config "
      "start them:" +
      absences);
}

/// Throws unless `log`, which is in `directory`, lacks the last entry of `state` or is given up.
void check_replaceable(const KeyValueMap& log, const std::filesystem::path& directory,
                       const LedgerState& state, const RestorationOptions& options) {
  const LedgerPosition archived = state.position;
  const LedgerPosition end = get_head(log).position;
  const auto next = log.find(format_entry_key(archived.sequence + 1));
  if (end.sequence > archived.sequence && next == log.end()) {
    if (options.given_up.contains(directory)) return;
    throw std::runtime_error(fmt::format(
        "the log in {0} ends at sequence={1}, and is trimmed beyond sequence={2}, where the "
        "archives end. Either a storage node has an old disk, or the log is of another history. To "
        "replace the log and lose its later commits, add --give-up {0}",
        directory.string(), end.sequence, archived.sequence));
  }
  if (next == log.end()
          ? end != archived
          : !is_successor(archived, strip_checksum(next->first, next->second).value()))
    return;
  throw InputError(fmt::format(
      "the log in {} ends at sequence={}, and the archives at sequence={}: nothing to restore",
      directory.string(), end.sequence, archived.sequence));
}

/// Throws InputError if no etcd member could use a log that this process writes to `directory`.
void check_target_directory(const std::filesystem::path& directory) {
  const std::optional<DiskLabel> label = read_disk_label(directory);
  if (label && !label->owner.starts_with("etcd:")) {
    throw InputError(
        fmt::format("--to {} is not the directory of an etcd member: see its file identity",
                    directory.string()));
  }
  check_directory_user(directory);
}

ReplayedLedger replay_archives(const Ledger& ledger) {
  ReplayedLedger replayed{read_last_checkpoint(ledger)};
  LedgerState& state = replayed.state;
  for (LedgerCursor cursor(ledger, state.position.sequence + 1);
       cursor.get_next_sequence() <= ledger.get_summary().position.sequence;) {
    const ByteView encoded = cursor.read_entry();
    const LedgerEntry entry = decode_entry(encoded);
    if (entry.previous != state.position) {
      throw std::runtime_error(fmt::format("the archives break the hash chain after sequence={}",
                                           state.position.sequence));
    }
    state.apply_entry(entry, advance_position(state.position, encoded));
    replayed.head = {.epoch = entry.epoch, .manager = entry.manager, .position = state.position};
  }
  return replayed;
}

/// The log holds a checkpoint of the archived entries, and one entry that records the restoration.
/// That entry stops an open run, whose hardware may have applied a lost resync or pause.
KeyValueMap create_log_keys(const ReplayedLedger& replayed, const std::set<std::string>& given_up) {
  const LogHead& head = replayed.head;
  // This becomes the fencing token, so it must exceed the token of the open run even if this host's
  // clock is slow. Each lost restart of the trigger has raised that token by only 1 ns.
  const Duration unix_time =
      std::max<Duration>(std::chrono::system_clock::now().time_since_epoch(),
                         Duration(replayed.state.trigger.fencing_token) + 1ms);
  std::string comment = "any commit that was not yet archived is lost";
  if (!given_up.empty()) comment += fmt::format("; gave up {}", fmt::join(given_up, " "));
  const OperatorAction action{.run = replayed.state.run,
                              .unix_time_ns = unix_time.count(),
                              .command = kRestorationCommand,
                              .comment = comment};
  std::vector<LedgerRecord> records{action};
  if (replayed.state.is_run_open() && replayed.state.state != RunState::kDraining)
    records.emplace_back(RunStateChange{replayed.state.run, RunState::kDraining});
  LogWrite write{.next = head,
                 .entry = encode(LedgerEntry{.version = replayed.state.version,
                                             .previous = head.position,
                                             .epoch = head.epoch,
                                             .manager = head.manager,
                                             .records = std::move(records)}),
                 .checkpoint = encode_checkpoint(replayed.state)};
  write.next.position = advance_position(head.position, write.entry);
  write.next.first_sequence = write.next.position.sequence;
  write.next.write_count = write.next.position.sequence;  // A cold start prefers the longest log.
  write.next.ledger_id = replayed.state.ledger_id;
  KeyValueMap keys{{kHeadKey, add_checksum(kHeadKey, encode(write.expected))}};
  apply_transaction(build_write_transaction(write), keys);
  return keys;
}

}  // namespace

LogRestoration restore_log(const Dataset& dataset, const RestorationOptions& options) {
  std::ranges::for_each(options.etcd_directories, check_target_directory);
  const Ledger ledger(dataset);
  const ReplayedLedger replayed = replay_archives(ledger);
  const LedgerState& state = replayed.state;
  check_archives(dataset, ledger, state, options);
  const KeyValueMap keys = create_log_keys(replayed, options.given_up);
  std::vector<MemberStore> stores;
  for (const std::filesystem::path& directory : options.etcd_directories) {
    if (!is_formatted(directory)) {
      throw InputError(fmt::format("--to {}: {}", directory.string(),
                                   describe_unformatted_disk("talvik format etcd")));
    }
    const StoredLog log = stores.emplace_back(directory).read_log();
    const LogHead head = get_head(log.keys);
    if (head.ledger_id != 0 && state.ledger_id != 0 && head.ledger_id != state.ledger_id) {
      throw InputError(fmt::format(
          "the log in {} has ledger_id={:016x}, and the archives have ledger_id={:016x}; move its "
          "member-* directories away if the archives are this cluster's",
          directory.string(), head.ledger_id, state.ledger_id));
    }
    // An earlier attempt may have failed at its sync, or at another directory.
    const bool is_repetition = log.position.generation == kRestoredGeneration &&
                               head.position.sequence <= get_head(keys).position.sequence;
    if (!is_repetition) check_replaceable(log.keys, directory, state, options);
  }
  for (const MemberStore& store : stores) store.replace_log(keys);
  return {state.position, state.is_run_open() ? state.run : 0};
}

}  // namespace talvik
