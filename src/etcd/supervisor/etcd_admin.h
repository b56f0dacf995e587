#pragma once

#include "etcd/etcd_methods.h"
#include "etcd/rpc.h"
#include "ledger/outcome_log.h"

namespace talvik {

/// The blocking calls that a supervisor makes to etcd members, each addressed by its index.
/// A failed call returns `std::nullopt` or false, and may still take effect later.
class EtcdAdmin {
 public:
  EtcdAdmin(const EtcdSettings& settings, std::function<bool()> is_interrupted);

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  void reset_backoff() { client_.reset_backoff(); }
  const std::string& get_last_error() const { return last_error_; }

  struct StoredHead {
    int64_t revision = 0;  ///< Of the store.
    LogHead head;
  };
  /// A linearizable read, which needs a quorum. Fails unless the store holds an intact head.
  std::optional<StoredHead> read_head(size_t member);
  /// Returns the revision that `member` has applied. Needs no quorum.
  std::optional<int64_t> read_revision(size_t member);
  std::optional<etcd::RangeResult> read_range(size_t member, const etcd::KeyRange& range);
  bool is_leader(size_t member);
  /// Times a write that changes no key, but is synced. Returns `Duration::max()` if it fails.
  Duration measure_write_time(size_t member);
  bool commit_transaction(size_t member, const etcd::Transaction& transaction);
  std::optional<etcd::MemberList> list_members(size_t member);
  std::optional<etcd::MemberAdditionResult> add_learner(size_t member, const std::string& peer_url);
  bool set_peer_url(size_t member, uint64_t updated_id, const std::string& peer_url);
  bool remove_member(size_t member, uint64_t removed_id);
  bool promote_learner(size_t member, uint64_t learner_id);

 private:
  std::optional<std::string> call_member(size_t member, const char* method,
                                         const std::string& request);

  RpcClient client_;
  Duration timeout_;
  std::string last_error_;
};

}  // namespace talvik
