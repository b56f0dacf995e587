#include "offline/transfer/log_restoration.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/paths.h"
#include "etcd/supervisor/member_store.h"
#include "ledger/ledger_state.h"
#include "ledger/restoration.h"
#include "offline/reader/outcomes/kept_outcome_stream.h"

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

/// False if the ledger shows that `node` holds no batch.
bool may_hold_batches(const Ledger& ledger, uint16_t node) {
  const LedgerSummary& summary = ledger.get_summary();
  try {
    for (RunNumber run = summary.run; !ledger.is_retired(run); --run) {
      if (summary.is_pruned(run)) continue;
      ErrorList gaps;
      KeptOutcomeStream outcomes(ledger, ledger.read_run_header(run),
                                 {.first_event = summary.get_pruned_end(run)}, gaps);
      while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
        if (std::ranges::count(block->outcome.storage_nodes, node) > 0) return true;
      }
    }
  } catch (const std::runtime_error&) {
    return true;
  }
  return false;
}

/// Returns the storage nodes that may have served outcomes from the longest archive. A retired node
/// does so until it is empty. Throws if `ledger` lacks the archive of one of them.
std::vector<uint16_t> check_needed_archives(const Dataset& dataset, const Ledger& ledger) {
  const std::vector<StorageNodeSummary>& recorded_nodes = ledger.get_summary().storage_nodes;
  for (size_t node = 0; node < recorded_nodes.size(); ++node) {
    if (dataset.storage_nodes.contains(node)) continue;
    const bool is_up = !recorded_nodes[node].down && recorded_nodes[node].incarnation != 0;
    if (!is_up && !may_hold_batches(ledger, node)) continue;
    throw std::runtime_error(fmt::format(
        "the ledger has storage:{0}, whose archive may be longer, but the given directory or "
        "cluster file lacks it; use --config with the current cluster file, or create an empty "
        "subdirectory storage-{0} if its disk is lost",
        node));
  }
  std::vector<uint16_t> nodes;
  for (const auto& [node, archive] : dataset.storage_nodes) {
    const bool is_retired = std::ranges::count(dataset.retired_storage_nodes, node) > 0;
    if (is_retired && ledger.get_summary().get_storage_node(node).down &&
        !may_hold_batches(ledger, node)) {
      continue;
    }
    nodes.push_back(node);
    if (!ledger.get_node_errors().contains(node)) continue;
    throw std::runtime_error(fmt::format(
        "{}; {}start storage:{}, on an empty disk if its own is lost",
        ledger.get_node_errors().at(node),
        is_retired ? "its retirement is incomplete, so remove it from cluster.retired and " : "",
        node));
  }
  return nodes;
}

/// False if `log` ends before `position`, or has another entry there.
bool may_contain_position(const KeyValueMap& log, LedgerPosition position) {
  const LedgerPosition end = get_head(log).position;
  if (end.sequence <= position.sequence) return end == position;
  const auto entry = log.find(format_entry_key(position.sequence + 1));
  return entry == log.end() ||
         is_successor(position, strip_checksum(entry->first, entry->second).value());
}

/// Throws InputError if no etcd member could use a log that this process writes to `directory`.
void check_target_directory(const std::filesystem::path& directory) {
  const std::optional<std::string> label = read_file_if_exists(directory / "identity");
  if (label && !label->starts_with("etcd:")) {
    throw InputError(
        fmt::format("--to {} is not the directory of an etcd member: see its file identity",
                    directory.string()));
  }
  std::filesystem::path existing = std::filesystem::absolute(directory);
  struct stat status {};
  while (stat(existing.c_str(), &status) != 0 && existing.has_relative_path())
    existing = existing.parent_path();
  if (geteuid() != 0 || status.st_uid == 0) return;
  throw InputError(fmt::format(
      "{0} belongs to uid={1}, who could not read a log that root writes; use `sudo -u '#{1}'`",
      existing.string(), status.st_uid));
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
KeyValueMap create_log_keys(const ReplayedLedger& replayed) {
  const LogHead& head = replayed.head;
  const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
  const OperatorAction action{.run = replayed.state.run,
                              .unix_time_ns = unix_time.count(),
                              .command = kRestorationCommand,
                              .comment = "any commit that was not yet archived is lost"};
  std::vector<LedgerRecord> records{action};
  if (replayed.state.is_run_open() && replayed.state.state != RunState::kDraining)
    records.emplace_back(RunStateChange{replayed.state.run, RunState::kDraining});
  LogWrite write{.next = head,
                 .entry = encode(LedgerEntry{.previous = head.position,
                                             .epoch = head.epoch,
                                             .manager = head.manager,
                                             .records = std::move(records)}),
                 .checkpoint = encode(replayed.state)};
  write.next.position = advance_position(head.position, write.entry);
  write.next.first_sequence = write.next.position.sequence;
  write.next.write_count = write.next.position.sequence;  // A cold start prefers the longest log.
  write.next.ledger_id = replayed.state.ledger_id;
  KeyValueMap keys{{kHeadKey, add_checksum(kHeadKey, encode(write.expected))}};
  apply_transaction(build_write_transaction(write), keys);
  return keys;
}

}  // namespace

LogRestoration restore_log(const Dataset& dataset,
                           const std::vector<std::filesystem::path>& etcd_directories,
                           const StateCheck& check_state) {
  std::ranges::for_each(etcd_directories, check_target_directory);
  const Ledger ledger(dataset);
  const std::vector<uint16_t> needed_nodes = check_needed_archives(dataset, ledger);
  const ReplayedLedger replayed = replay_archives(ledger);
  const LedgerState& state = replayed.state;
  check_state(state, needed_nodes);
  const KeyValueMap keys = create_log_keys(replayed);
  std::vector<MemberStore> stores;
  for (const std::filesystem::path& directory : etcd_directories) {
    const StoredLog log = stores.emplace_back(directory).read_log();
    const LogHead head = get_head(log.keys);
    const uint64_t sequence = head.position.sequence;
    if (head.ledger_id != 0 && state.ledger_id != 0 && head.ledger_id != state.ledger_id) {
      throw InputError(fmt::format(
          "the log in {} has ledger_id={:016x}, and the archives have ledger_id={:016x}; move its "
          "member-* directories away if the archives are this cluster's",
          directory.string(), head.ledger_id, state.ledger_id));
    }
    // An earlier attempt may have failed at its sync, or at another directory.
    const bool is_repetition = log.position.generation == kRestoredGeneration &&
                               sequence <= get_head(keys).position.sequence;
    if (may_contain_position(log.keys, state.position) && !is_repetition) {
      throw InputError(fmt::format(
          "the log in {} ends at sequence={}, and the archives at sequence={}: nothing to restore",
          directory.string(), sequence, state.position.sequence));
    }
  }
  for (const MemberStore& store : stores) store.replace_log(keys);
  return {state.position, state.is_run_open() ? state.run : 0};
}

}  // namespace talvik
