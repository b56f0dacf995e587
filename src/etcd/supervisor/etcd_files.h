// Reads the files of a stopped etcd member without changing them. `etcd --force-new-cluster` is no
// substitute: it discards the entries above the stored commit index, which lags behind
// acknowledged writes.
#pragma once

#include <filesystem>

#include "etcd/log_transactions.h"

namespace talvik {

/// The key space after the Raft entry (`term`, `index`).
struct MemberContents {
  uint64_t term = 0;
  uint64_t index = 0;
  KeyValueMap keys;
  uint64_t commit_index = 0;  ///< The highest that the write-ahead log records.
};

/// Returns the keys and the applied index in etcd's bbolt `database`; the file holds no term.
/// Throws std::runtime_error if it is malformed.
MemberContents parse_database(ByteView database);

/// Applies to `contents` the entries after `contents.index`, committed or not, in the write-ahead
/// log that consists of `files`. The log ends at its first torn or corrupt record.
void replay_wal(const std::vector<ByteView>& files, MemberContents& contents);

/// Combines both for etcd's `data_directory`. Throws std::runtime_error if it is unreadable.
MemberContents read_member_contents(const std::filesystem::path& data_directory);

}  // namespace talvik
