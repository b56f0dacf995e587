#include "etcd/supervisor/recovery_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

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

/// Returns advice for the operator if `member` last voted from another directory of the same path,
/// which was on `recorded_mount_points`.
std::optional<std::string> describe_mount_change(
    size_t member, const MountReport& mounts,
    const std::vector<std::string>& recorded_mount_points) {
  const std::string directory = fmt::format("{}/etcd-{}", mounts.host_directory, member);
  if (const auto mount_point = mounts.find_missing_mount_point(recorded_mount_points))
    return describe_missing_mount(*mount_point, directory);
  for (const std::string& mount_point : mounts.mount_points) {
    // A directory that was moved onto a mount does not list it yet.
    if (std::ranges::count(recorded_mount_points, mount_point) > 0 ||
        std::ranges::count(mounts.previous_mount_points, mount_point) == 0) {
      continue;
    }
    return fmt::format(
        "{} covers the directory in which the member last ran; unmount it, or remove that line "
        "from {}/{} to give up that directory, and restart the node",
        mount_point, directory, kMountListName);
  }
  return std::nullopt;
}

std::vector<GenerationRecord> list_records(const ClusterView& view) {
  std::vector<GenerationRecord> records;
  for (const OptionalStatus& status : view)
    records.insert(records.end(), status->records.begin(), status->records.end());
  return records;
}

bool is_older(const GenerationRecord& record, const GenerationRecord& other) {
  return std::tie(record.generation, record.position, record.mounts_revision) <
         std::tie(other.generation, other.position, other.mounts_revision);
}

/// Returns the generations that may have an acknowledged write beyond `position`, each with the
/// mounts on which `records` place its logs. A seed has every such write of the earlier ones.
std::map<uint64_t, std::vector<MemberMounts>> list_candidate_generations(
    const std::vector<GenerationRecord>& records, const LogPosition& position) {
  GenerationRecord latest;  // Of those at `position`.
  for (const GenerationRecord& record : records) {
    if (record.position == position && is_older(latest, record)) latest = record;
  }
  const auto is_unwritten = [&](uint64_t generation) {
    return generation > position.generation &&
           std::ranges::any_of(records, [&](const GenerationRecord& record) {
             if (record.generation == generation) return record.is_unseeded;
             return record.generation > generation && record.position &&
                    record.position->generation < generation;
           });
  };
  std::map<uint64_t, std::vector<MemberMounts>> candidates;
  for (const GenerationRecord& record : records) {
    if (!record.position || is_older(record, latest)) continue;
    if (!is_unwritten(record.generation)) candidates[record.generation].push_back(record.mounts);
    if (*record.position > position)
      candidates[record.position->generation].push_back(record.mounts);
  }
  return candidates;
}

std::optional<std::string> find_mount_change(size_t member, const MountReport& mounts,
                                             const std::vector<MemberMounts>& recorded_mounts) {
  for (const MemberMounts& recorded : recorded_mounts) {
    if (member >= recorded.size() || !recorded[member]) continue;
    if (auto advice = describe_mount_change(member, mounts, *recorded[member])) return advice;
  }
  return std::nullopt;
}

/// Returns why an unmounted or covered directory may have an acknowledged write beyond `position`.
/// Two members had that write in a directory of its generation, so both must lack that directory.
std::optional<std::string> find_unmounted_log(const ClusterView& view,
                                              const LogPosition& position) {
  for (const auto& [generation, mounts] :
       list_candidate_generations(list_records(view), position)) {
    std::vector<std::string> reasons;
    size_t absent_directory_count = 0;
    for (size_t member = 0; member < view.size(); ++member) {
      const SupervisorStatus& status = *view[member];
      const auto advice = find_mount_change(member, status.mounts, mounts);
      if (advice) reasons.push_back(fmt::format("etcd:{}: {}", member, *advice));
      if (advice || status.damaged ||
          std::ranges::count(status.records, generation, &GenerationRecord::generation) == 0) {
        ++absent_directory_count;
      }
    }
    if (absent_directory_count > 1 && !reasons.empty())
      return fmt::format("{}", fmt::join(reasons, ". "));
  }
  return std::nullopt;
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
  for (const OptionalStatus& status : view) {
    for (const GenerationRecord& record : status->records)
      plan.generation = std::max(plan.generation, record.generation + 1);
    plan.timeout_level = std::max(plan.timeout_level, status->timeout_level);
    plan.nonces.push_back(status->nonce);
    plan.mounts.emplace_back(status->mounts.mount_points);
  }
  plan.seed_size_bytes = view[self]->log_size_bytes;
  plan.seed_position = view[self]->position;
  return Form{plan};
}

}  // namespace

std::optional<std::string> find_cold_start_refusal(const ClusterView& view) {
  if (view.empty() || !std::ranges::all_of(view, is_stopped)) return std::nullopt;
  const size_t seed_member = find_seed_member(view);
  const LogPosition& position = view[seed_member]->position;
  if (auto reason = find_unmounted_log(view, position)) return reason;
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
