#include "offline/transfer/log_restoration.h"

#include <fmt/core.h>

#include "etcd/member_store.h"
#include "ledger/ledger_state.h"
#include "offline/reader/ledger.h"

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

ReplayedLedger replay_archives(const Dataset& dataset) {
  // An unreachable node throws here: it may have the longest archive.
  for (const NodeFilesPointer& archive : dataset.list_archives()) archive->count_ledger_files();
  const Ledger ledger(dataset);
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
KeyValueMap create_log_keys(const ReplayedLedger& replayed) {
  const LogHead& head = replayed.head;
  const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
  const OperatorAction action{.run = replayed.state.run,
                              .unix_time_ns = unix_time.count(),
                              .command = "restore-log",
                              .comment = "any commit that was not yet archived is lost"};
  LogWrite write{.next = head,
                 .entry = encode(LedgerEntry{.previous = head.position,
                                             .epoch = head.epoch,
                                             .manager = head.manager,
                                             .records = {action}}),
                 .checkpoint = encode(replayed.state)};
  write.next.position = advance_position(head.position, write.entry);
  write.next.first_sequence = write.next.position.sequence;
  KeyValueMap keys{{kHeadKey, to_text(encode(write.expected))}};
  apply_transaction(build_write_transaction(write), keys);
  return keys;
}

}  // namespace

LogRestoration restore_log(const Dataset& dataset,
                           const std::vector<std::filesystem::path>& etcd_directories) {
  const ReplayedLedger replayed = replay_archives(dataset);
  const LedgerState& state = replayed.state;
  const KeyValueMap keys = create_log_keys(replayed);
  std::vector<MemberStore> stores;
  for (const std::filesystem::path& directory : etcd_directories) {
    const StoredLog log = stores.emplace_back(directory).read_log();
    const uint64_t sequence = get_last_sequence(log.keys);
    // An earlier attempt may have failed at its sync, or at another directory.
    const bool is_repetition =
        log.position.generation == kRestoredGeneration && sequence <= get_last_sequence(keys);
    if (sequence >= state.position.sequence && !is_repetition) {
      throw InputError(fmt::format(
          "the log in {} ends at sequence={}, and the archives at sequence={}: nothing to restore",
          directory.string(), sequence, state.position.sequence));
    }
  }
  for (const MemberStore& store : stores) store.replace_log(keys);
  return {state.position, state.is_run_open() ? state.run : 0};
}

}  // namespace talvik
