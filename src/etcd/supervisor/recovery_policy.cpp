#include "etcd/supervisor/recovery_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "wire/disk_messages.h"

namespace talvik {
namespace {

using OptionalStatus = std::optional<SupervisorStatus>;

bool is_running(const OptionalStatus& status, const GenerationPlan& plan) {
  return status && status->plan == plan;
}

bool is_stopped(const OptionalStatus& status) {
  return status && !status->plan && status->nonce != 0;
}

bool can_adopt(const ClusterView& view, size_t member, const GenerationPlan& plan) {
  return view[member] && !view[member]->plan && plan.nonces.size() == view.size() &&
         plan.nonces[member] == view[member]->nonce;
}

/// Members start one after another, the seed member first. A starting etcd listens on its peer
/// port, queries the others, and only then answers; simultaneous starts wait out a timeout of 1 s.
bool have_predecessors_started(const ClusterView& view, size_t self, const GenerationPlan& plan) {
  for (size_t member = 0; member < view.size(); ++member) {
    if (member >= self && member != plan.seed_member) continue;
    if (!is_running(view[member], plan) || !view[member]->started) return false;
  }
  return true;
}

/// True if most members hold the log of one ledger, and `seed_member` that of another.
bool is_seed_outvoted(const ClusterView& view, size_t seed_member) {
  return std::ranges::any_of(view, [&](const OptionalStatus& status) {
    const auto count = std::ranges::count(
        view, status->ledger_id, [](const OptionalStatus& other) { return other->ledger_id; });
    return status->ledger_id != 0 && status->ledger_id != view[seed_member]->ledger_id &&
           2 * count > std::ssize(view);
  });
}

DiskTable find_latest_disks(const ClusterView& view) {
  DiskTable disks(view.size());
  for (const OptionalStatus& status : view) merge_disk_tables(disks, status->disks);
  return disks;
}

/// True if `member` lacks a committed entry that no majority holds. Raft commits an entry only once
/// a majority has synced it, so then a directory is not the one in which its member last voted. A
/// member that has moved to another directory always leaves such an entry: that of its rejoin.
bool lacks_commit_without_majority(const ClusterView& view, size_t member) {
  RaftIndex last_commit;
  for (const OptionalStatus& status : view)
    last_commit = std::max(last_commit, status->last_commit);
  const auto has_commit = [&](const OptionalStatus& status) {
    return status->last_entry >= last_commit;
  };
  return !has_commit(view[member]) &&
         2 * std::ranges::count_if(view, has_commit) <= std::ssize(view);
}

/// True if another member has seen `member` join later than its disk says. A plan is no evidence
/// before its generation has a commit, because the cold start may have failed.
bool lacks_latest_join(const ClusterView& view, size_t member) {
  const uint64_t own_generation = get_disk_record(view[member]->disks, member).generation;
  return std::ranges::any_of(view, [&](const OptionalStatus& status) {
    const bool has_rejoin =
        std::ranges::adjacent_find(status->disks, std::not_equal_to(), &DiskRecord::generation) !=
        status->disks.end();
    return own_generation < status->last_commit.generation ||
           (has_rejoin && own_generation < get_disk_record(status->disks, member).generation);
  });
}

/// True if most disks are rolled back or new, and that of `member` is rolled back. Their later
/// versions, such as block-level images, may have commits that no present disk has.
bool is_in_rolled_back_majority(const ClusterView& view, size_t member) {
  const auto is_behind = [&](size_t index) {
    return lacks_latest_join(view, index) && lacks_commit_without_majority(view, index);
  };
  size_t behind_count = 0;
  for (size_t index = 0; index < view.size(); ++index) behind_count += is_behind(index) ? 1 : 0;
  // `talvik format` and `talvik restore-log` declare that the later versions are lost.
  const SupervisorStatus& status = *view[member];
  const DiskRecord record = get_disk_record(status.disks, member);
  const bool is_declared = status.disk.is_new || record.disk_id == 0 ||
                           status.restoration_sequence > record.restoration_sequence;
  return !is_declared && is_behind(member) && 2 * behind_count > view.size();
}

/// Returns why the directory of a stopped member may not be the one in which it last voted.
std::string find_disk_defect(const ClusterView& view, size_t member, const DiskRecord& record,
                             const SupervisorStatus& seed) {
  const SupervisorStatus& status = *view[member];
  if (status.has_damaged_disk_table) {
    return "its file `disks` is damaged; check that no other member runs on a replaced disk, "
           "delete that file, and restart the node";
  }
  // An earlier release may have left an old log in a mount point.
  const bool is_outdated =
      status.disk.is_adopted && record.disk_id == 0 &&
      (status.position.generation != seed.position.generation ||
       status.ledger_id != seed.ledger_id || lacks_commit_without_majority(view, member));
  return is_outdated || is_in_rolled_back_majority(view, member) || !status.disk.may_follow(record)
             ? describe_replaced_disk(status.disk.format_command)
             : "";
}

size_t find_seed_member(const ClusterView& view) {
  const auto get_position = [](const OptionalStatus& status) { return status->position; };
  return std::ranges::max_element(view, {}, get_position) - view.begin();
}

/// Requires that all members are stopped.
StartDecision decide_cold_start(const ClusterView& view, size_t self, uint64_t min_generation) {
  if (const auto refusal = find_cold_start_refusal(view)) return Wait{*refusal};
  GenerationPlan plan{.generation = min_generation};
  plan.seed_member = find_seed_member(view);
  if (plan.seed_member != self)
    return Wait{fmt::format("etcd:{} is the seed member", plan.seed_member)};
  uint64_t restoration_sequence = view[self]->restoration_sequence;
  plan.disks = find_latest_disks(view);
  for (const DiskRecord& record : plan.disks) {
    restoration_sequence = std::max(restoration_sequence, record.restoration_sequence);
    plan.generation = std::max(plan.generation, record.generation + 1);
  }
  for (const OptionalStatus& status : view) {
    plan.generation = std::max(plan.generation, status->highest_generation + 1);
    plan.timeout_level = std::max(plan.timeout_level, status->timeout_level);
    plan.nonces.push_back(status->nonce);
  }
  plan.disks.resize(view.size());
  for (size_t member = 0; member < view.size(); ++member) {
    DiskRecord& record = plan.disks[member];
    record.restoration_sequence = restoration_sequence;
    record.generation = plan.generation;
    record.set_disk_id(view[member]->disk.id);
  }
  plan.seed_size_bytes = view[self]->log_size_bytes;
  return Form{plan};
}

}  // namespace

std::optional<std::string> find_cold_start_refusal(const ClusterView& view) {
  const bool are_all_stopped = !view.empty() && std::ranges::all_of(view, is_stopped);
  const size_t seed_member = are_all_stopped ? find_seed_member(view) : 0;
  const DiskTable disks = are_all_stopped ? find_latest_disks(view) : DiskTable{};
  std::vector<std::string> reasons;
  for (size_t member = 0; member < view.size(); ++member) {
    if (!view[member]) continue;
    const std::string reason =
        are_all_stopped ? find_disk_defect(view, member, disks[member], *view[seed_member])
                        : view[member]->disk_refusal;
    if (!reason.empty()) reasons.push_back(fmt::format("etcd:{}: {}", member, reason));
  }
  if (!reasons.empty()) return fmt::format("{}", fmt::join(reasons, ". "));
  if (!are_all_stopped) return std::nullopt;
  const LogPosition& position = view[seed_member]->position;
  if (position == LogPosition{} &&
      std::ranges::any_of(view, [](const OptionalStatus& status) { return status->damaged; })) {
    return "no member has a readable log and one is damaged; restore a data directory";
  }
  if (!is_seed_outvoted(view, seed_member)) return std::nullopt;
  return fmt::format(
      "etcd:{} has the most recent log, but most members have that of another ledger; take away "
      "the directories that are not of this cluster",
      seed_member);
}

StartDecision decide_start(const ClusterView& view, size_t self, uint64_t min_generation) {
  // A plan that is still to be adopted has no quorum, because it is not seeded.
  if (const auto contact = find_quorum_member(view); contact && view[*contact]->plan) {
    return Rejoin{*view[*contact]->plan, *contact, view[*contact]->timeout_level};
  }
  std::vector<size_t> unreachable;
  std::vector<size_t> not_stopped;
  for (size_t member = 0; member < view.size(); ++member) {
    const OptionalStatus& status = view[member];
    if (!status) {
      unreachable.push_back(member);
    } else if (status->plan && can_adopt(view, self, *status->plan) &&
               have_predecessors_started(view, self, *status->plan)) {
      return Form{*status->plan};
    } else if (!is_stopped(status)) {
      not_stopped.push_back(member);
    }
  }
  if (!unreachable.empty()) {
    return Wait{fmt::format("no quorum, and a cold start needs the supervisor of etcd:{}",
                            fmt::join(unreachable, ", etcd:"))};
  }
  if (!not_stopped.empty()) {
    return Wait{
        fmt::format("no quorum; not yet stopped: etcd:{}", fmt::join(not_stopped, ", etcd:"))};
  }
  return decide_cold_start(view, self, min_generation);
}

std::optional<std::string> find_stop_reason(const ClusterView& view, size_t self) {
  const GenerationPlan& plan = *view[self]->plan;
  if (const auto member = find_quorum_member(view); member && !is_running(view[*member], plan)) {
    return fmt::format("etcd:{} has a quorum in another generation", *member);
  }
  if (!is_stalled(view)) return std::nullopt;
  size_t voter_count = 0;
  bool seeded = false;
  std::optional<size_t> absent_member;
  for (size_t member = 0; member < view.size(); ++member) {
    if (is_running(view[member], plan)) {
      voter_count += view[member]->voter ? 1 : 0;
      seeded |= view[member]->seeded;
    } else if (!can_adopt(view, member, plan)) {
      absent_member = member;
    }
  }
  if (!seeded && absent_member)
    return fmt::format("etcd:{} left during the formation", *absent_member);
  if (seeded && 2 * voter_count <= view.size()) {
    return fmt::format("only {} of {} members are running voters", voter_count, view.size());
  }
  return std::nullopt;
}

bool should_replace_damaged_log(const ClusterView& view, size_t self) {
  if (!view[self]->damaged) return false;
  const auto damaged_voter = std::ranges::find_if(view, [](const OptionalStatus& status) {
    return status && status->voter && status->damaged;
  });
  // A learner would receive the same database again.
  if (!view[self]->voter) return damaged_voter == view.end();
  return &*damaged_voter == &view[self] && is_adopted(view, *view[self]->plan) &&
         std::ranges::any_of(view, [](const OptionalStatus& status) {
           return status->has_quorum && !status->damaged;
         });
}

std::optional<size_t> find_member_to_reset(const ClusterView& view) {
  if (view.size() < 3) return std::nullopt;  // No election replaces a lost member.
  std::optional<size_t> next;
  for (size_t member = 0; member < view.size(); ++member) {
    const OptionalStatus& status = view[member];
    if (!status || !status->has_quorum || status->damaged) return std::nullopt;
    if (status->timeout_level > 0 && (!next || view[*next]->is_leader)) next = member;
  }
  return next;
}

std::optional<size_t> find_quorum_member(const ClusterView& view) {
  for (size_t member = 0; member < view.size(); ++member) {
    if (view[member] && view[member]->has_quorum) return member;
  }
  return std::nullopt;
}

bool is_stalled(const ClusterView& view) {
  return std::ranges::all_of(
      view, [](const OptionalStatus& status) { return status && !status->has_quorum; });
}

bool is_adopted(const ClusterView& view, const GenerationPlan& plan) {
  return std::ranges::all_of(
      view, [&](const OptionalStatus& status) { return is_running(status, plan); });
}

}  // namespace talvik
