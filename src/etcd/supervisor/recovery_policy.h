// The decisions of an etcd supervisor, as functions of the statuses that all supervisors publish.
//
// Safety rests on three rules. No etcd data directory is started twice, so a rolled-back disk never
// votes. A new generation accepts writes only after every supervisor has adopted its plan, which
// proves that all were stopped, with the reported positions, when the seed member made it. A member
// takes part only with the disk that the members have recorded for it, or with a new one. Stopping
// etcd is always safe, so timeouts affect only availability. See docs/internals/outcome-log.md.
#pragma once

#include <compare>
#include <optional>
#include <tuple>
#include <variant>

#include "etcd/supervisor/disk_table.h"

namespace talvik {

/// Orders logs as Raft does within a generation. Generation 0 means that there is no log. Until a
/// manager writes to it, a generation has the position of the log that it was seeded with.
struct LogPosition {
  uint64_t generation = 0;
  uint64_t term = 0;
  uint64_t write_count = 0;  ///< Of the LogHead. Unlike Raft's index, it has a checksum.
  /// The ledger entry with which `talvik restore-log` began this log, or 0. It outranks the other
  /// fields, because the clocks that have numbered the lost generations may have been ahead.
  uint64_t restoration_sequence = 0;
  TALVIK_FIELDS(generation, term, write_count, restoration_sequence)
  bool operator==(const LogPosition&) const = default;
  auto operator<=>(const LogPosition& other) const {
    return std::tie(restoration_sequence, generation, term, write_count) <=>
           std::tie(other.restoration_sequence, other.generation, other.term, other.write_count);
  }
};

/// An entry of the Raft log of one generation. Unlike LogPosition, it counts membership changes.
struct RaftIndex {
  uint64_t generation = 0;
  uint64_t index = 0;
  TALVIK_FIELDS(generation, index)
  auto operator<=>(const RaftIndex&) const = default;
};

/// Defines one generation: an etcd cluster from its formation to the next cold start.
struct GenerationPlan {
  uint64_t generation = 0;
  uint16_t seed_member = 0;      ///< The member that copies its log into the cluster.
  std::vector<uint64_t> nonces;  ///< By member: the stop in which it may adopt this plan.
  uint8_t timeout_level = 0;     ///< The number of preceding generations that stalled.
  uint64_t seed_size_bytes = 0;  ///< Of the keys and values that the seed member copies.
  DiskTable disks;               ///< Each member stores it before it adopts the plan.
  TALVIK_FIELDS(generation, seed_member, nonces, timeout_level, seed_size_bytes, disks)
  bool operator==(const GenerationPlan&) const = default;
};

inline constexpr uint8_t kMaxTimeoutLevel = 3;

struct SupervisorStatus {
  uint64_t fingerprint = 0;  ///< Of the protocol version, the cluster name and the addresses.
  /// Unless it is empty, the member has no disk that it may use, and counts as unreachable.
  std::string disk_refusal;

  // While etcd is stopped:
  uint64_t nonce = 0;  ///< Random, and new at each stop. 0 until `position` is known.
  LogPosition position;
  RaftIndex last_entry;               ///< The latest in its member directories.
  RaftIndex last_commit;              ///< The latest that they record as committed.
  uint64_t ledger_id = 0;             ///< Of the log at `position`.
  uint64_t log_size_bytes = 0;        ///< Of its keys and values.
  uint64_t highest_generation = 0;    ///< Of its member directories, also those without a log.
  uint64_t restoration_sequence = 0;  ///< Of the log, even if no manager has written to it.
  /// A directory that once held the log is unreadable. While etcd runs: its values are damaged.
  bool damaged = false;
  /// Requested for the next generation. While etcd runs: that of this member.
  uint8_t timeout_level = 0;
  MemberDisk disk;
  DiskTable disks;  ///< The latest records in the member's directory.
  bool has_damaged_disk_table = false;

  // While etcd runs:
  std::optional<GenerationPlan> plan;
  bool started = false;  ///< etcd has created its write-ahead log.
  bool voter = false;
  bool seeded = false;      ///< The generation is known to hold the log.
  bool has_quorum = false;  ///< The last linearizable read of the head succeeded.
  bool is_leader = false;   ///< Known only if `timeout_level` is above 0.

  TALVIK_FIELDS(fingerprint, disk_refusal, nonce, position, last_entry, last_commit, ledger_id,
                log_size_bytes, highest_generation, restoration_sequence, damaged, timeout_level,
                disk, disks, has_damaged_disk_table, plan, started, voter, seeded, has_quorum,
                is_leader)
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

/// Returns what the operator must do, if a member lacks its disk, or if all members are stopped and
/// a cold start is refused.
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
