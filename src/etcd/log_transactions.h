// The layout of the outcome log in etcd's key space, and the transactions on it. etcd's database
// has no checksums, so each value ends with the CRC32C of its key and its contents.
#pragma once

#include <map>

#include "etcd/etcd_methods.h"
#include "ledger/outcome_log.h"

namespace talvik {

/// Holds the encoded LogHead. Supervisors write it last when they form a cluster, so clients treat
/// a cluster without it as unavailable, never as empty.
inline constexpr const char* kHeadKey = "head";
/// Holds the `cluster.name` of the supervisors that formed the etcd cluster. Absent in version 1.
inline constexpr const char* kClusterKey = "cluster";
/// Holds the LogPosition of the log that the generation was seeded with.
inline constexpr const char* kSeedKey = "seed";
/// Holds the DiskTable of the generation.
inline constexpr const char* kDisksKey = "disks";
/// Holds LogPosition::restoration_sequence, unless that is 0.
inline constexpr const char* kRestorationKey = "restoration";

using KeyValueMap = std::map<std::string, std::string>;

inline std::string to_text(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

std::string format_entry_key(uint64_t sequence);
/// Returns the sequence number in `key`, or `std::nullopt` if it is not the key of an entry.
std::optional<uint64_t> parse_entry_key(std::string_view key);

/// Returns `contents` with its checksum, as the value of `key`.
std::string add_checksum(std::string_view key, ByteView contents);
/// Returns a view of the contents of `value`, or `std::nullopt` if its checksum is wrong.
std::optional<ByteView> strip_checksum(std::string_view key, std::string_view value);
/// Returns `std::nullopt` if `value` is not an intact value of kHeadKey.
std::optional<LogHead> decode_head(std::string_view value);
/// Returns the head of `contents`, or the default one if it has no intact head.
LogHead get_head(const KeyValueMap& contents);

/// Returns a transaction that gives `key` the `contents`, if it still has `expected_value`.
etcd::Transaction build_swap_transaction(const std::string& key, const std::string& expected_value,
                                         ByteView contents);

/// True for kClusterKey or kSeedKey with a damaged key or value. The log is whole without these
/// labels, and each cold start writes them again.
bool is_damaged_label(std::string_view key, std::string_view value);

/// Adds the checksums to a log from before ledger version 5. Leaves any other unchanged.
void upgrade_log(KeyValueMap& contents);
/// Throws std::runtime_error if a value has a wrong checksum, or the keys do not match the head.
void verify_log(const KeyValueMap& contents);

etcd::Transaction build_write_transaction(const LogWrite& write);
/// Returns the head after a write whose LogWrite::next is `next`, unless the head is absent.
std::optional<LogHead> parse_write_result(const etcd::TransactionResult& result,
                                          const LogHead& next);

etcd::Transaction build_read_transaction(uint64_t from_sequence, bool with_checkpoint);
/// Returns `std::nullopt` if the head is absent, or a value is damaged.
std::optional<LogSnapshot> parse_read_result(const etcd::TransactionResult& result);

/// Returns the value of kClusterKey in the result of a read transaction, if it is intact.
std::optional<std::string> find_cluster_name(const etcd::TransactionResult& result);

/// Returns transactions that copy `contents` into a new cluster. The last one writes the head, the
/// default one if `contents` has none; from then on, a delayed duplicate of any has no effect.
std::vector<etcd::Transaction> build_seed_transactions(const KeyValueMap& contents);

/// Applies a write or seed transaction to `contents` as etcd does.
void apply_transaction(const etcd::Transaction& transaction, KeyValueMap& contents);

}  // namespace talvik
