// The decisions of an etcd supervisor, as functions of the statuses that all supervisors publish.
//
// Safety rests on two rules. No etcd data directory is started twice, so a rolled-back disk never
// votes. A new generation accepts writes only after every supervisor has adopted its plan, which
// proves that all were stopped, with the reported positions, when the seed member made it. Stopping
// etcd is always safe, so timeouts affect only availability. See docs/outcome-log.md.
#pragma once

#include <compare>

#include "base/codec.h"
#include "wire/mount_messages.h"

namespace talvik {

/// Orders logs as Raft does within a generation. Generation 0 means that there is no log. Until a
/// manager writes to it, a generation has the position of the log that it was seeded with.
struct LogPosition {
  uint64_t generation = 0;
  uint64_t term = 0;
  uint64_t write_count = 0;  ///< Of the LogHead. Unlike Raft's index, it has a checksum.
  TALVIK_FIELDS(generation, term, write_count)
  auto operator<=>(const LogPosition&) const = default;
};

/// By member: the MountReport::mount_points of the directory in which it runs, if they are known.
using MemberMounts = std::vector<std::optional<std::vector<std::string>>>;

/// Defines one generation: an etcd cluster from its formation to the next cold start.
struct GenerationPlan {
  uint64_t generation = 0;
  uint16_t seed_member = 0;      ///< The member that copies its log into the cluster.
  std::vector<uint64_t> nonces;  ///< By member: the stop in which it may adopt this plan.
  uint8_t timeout_level = 0;     ///< The number of preceding generations that stalled.
  uint64_t seed_size_bytes = 0;  ///< Of the keys and values that the seed member copies.
  LogPosition seed_position;
  MemberMounts mounts;
  TALVIK_FIELDS(generation, seed_member, nonces, timeout_level, seed_size_bytes, seed_position,
                mounts)
  bool operator==(const GenerationPlan&) const = default;
};

/// What one member directory shows of its generation: by its log, or else by its stored plan.
struct GenerationRecord {
  uint64_t generation = 0;
  std::optional<LogPosition> position;  ///< Of the log, or else of the plan's seed.
  MemberMounts mounts;
  bool is_unseeded = false;  ///< It is the directory of a seed member that has copied no key.
  uint64_t mounts_revision =
      0;  ///< Orders the changes of `mounts`, which leave `position` as it is.
  TALVIK_FIELDS(generation, position, mounts, is_unseeded, mounts_revision)
};

inline constexpr uint8_t kMaxTimeoutLevel = 3;

struct SupervisorStatus {
  uint64_t fingerprint = 0;  ///< Of the protocol version, the cluster name and the addresses.

  // While etcd is stopped:
  uint64_t nonce = 0;  ///< Random, and new at each stop. 0 until `position` is known.
  LogPosition position;
  uint64_t ledger_id = 0;                 ///< Of the log at `position`.
  uint64_t log_size_bytes = 0;            ///< Of its keys and values.
  std::vector<GenerationRecord> records;  ///< Of every directory, also one without a log.
  /// A directory that once held the log is unreadable. While etcd runs: its values are damaged.
  bool damaged = false;
  /// Requested for the next generation. While etcd runs: that of this member.
  uint8_t timeout_level = 0;
  MountReport mounts;  ///< Of this member's directory.

  // While etcd runs:
  std::optional<GenerationPlan> plan;
  bool started = false;  ///< etcd has created its write-ahead log.
  bool voter = false;
  bool seeded = false;      ///< The generation is known to hold the log.
  bool has_quorum = false;  ///< The last linearizable read of the head succeeded.
  bool is_leader = false;   ///< Known only if `timeout_level` is above 0.

  TALVIK_FIELDS(fingerprint, nonce, position, ledger_id, log_size_bytes, records, damaged,
                timeout_level, mounts, plan, started, voter, seeded, has_quorum, is_leader)
};

/// By member, this one included; `std::nullopt` if the supervisor did not answer.
using ClusterView = std::vector<std::optional<SupervisorStatus>>;

struct Wait {
  std::string reason;
};
/// Start etcd as one of the initial voters of `plan`.
struct Form {
  GenerationPlan plan;
};
/// Join `plan` as a learner, through `contact`.
struct Rejoin {
  GenerationPlan plan;
  size_t contact = 0;
  uint8_t timeout_level = 0;  ///< That of `contact`.
};
using StartDecision = std::variant<Wait, Form, Rejoin>;

/// Decides for the stopped member `self`. A new generation is at least `min_generation`.
StartDecision decide_start(const ClusterView& view, size_t self, uint64_t min_generation);

/// Returns what the operator must do, if all members are stopped and a cold start is refused.
std::optional<std::string> find_cold_start_refusal(const ClusterView& view);

/// Returns why the running member `self` can never regain a quorum, or `std::nullopt` if it may.
std::optional<std::string> find_stop_reason(const ClusterView& view, size_t self);

/// True if the running member `self` is damaged, and can now fetch the log again from the others.
/// Voters go one at a time, and only while a cold start is possible, which the stop may cause.
bool should_replace_damaged_log(const ClusterView& view, size_t self);

/// Returns the member that may now restart with timeout level 0, without interrupting commits. The
/// leader is last, because the others' levels determine how long its replacement takes.
std::optional<size_t> find_member_to_reset(const ClusterView& view);

/// Returns a member whose last linearizable read succeeded.
std::optional<size_t> find_quorum_member(const ClusterView& view);

/// True if all supervisors answer and none has a quorum, so that a cold start is possible.
bool is_stalled(const ClusterView& view);

/// True if all members run `plan`.
bool is_adopted(const ClusterView& view, const GenerationPlan& plan);

}  // namespace talvik
