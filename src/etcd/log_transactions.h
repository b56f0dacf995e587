// The layout of the outcome log in etcd's key space, and the transactions on it.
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

using KeyValueMap = std::map<std::string, std::string>;

inline std::string to_text(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

etcd::Transaction build_write_transaction(const LogWrite& write);
/// Returns the head after a write whose LogWrite::next is `next`, unless the head is absent.
std::optional<LogHead> parse_write_result(const etcd::TransactionResult& result,
                                          const LogHead& next);

etcd::Transaction build_read_transaction(uint64_t from_sequence, bool with_checkpoint);
/// Returns `std::nullopt` if the head is absent.
std::optional<LogSnapshot> parse_read_result(const etcd::TransactionResult& result);

/// Returns the value of kClusterKey in the result of a read transaction, if it is present.
std::optional<std::string> find_cluster_name(const etcd::TransactionResult& result);

/// Returns the sequence number in the head of `contents`, or 0 if it has no valid head.
uint64_t get_last_sequence(const KeyValueMap& contents);

/// Returns transactions that copy `contents` into a new cluster. The last one writes the head, the
/// default one if `contents` has none; from then on, a delayed duplicate of any has no effect.
std::vector<etcd::Transaction> build_seed_transactions(const KeyValueMap& contents);

/// Applies a write or seed transaction to `contents` as etcd does.
void apply_transaction(const etcd::Transaction& transaction, KeyValueMap& contents);

}  // namespace talvik
