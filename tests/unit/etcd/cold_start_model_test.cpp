// Drives the recovery policy through seeded sequences of faults on three members. Each has a
// directory on its disk, and another one in that disk's mount point.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "etcd/supervisor/recovery_policy.h"

namespace talvik {
namespace {

constexpr size_t kMemberCount = 3;
constexpr int kSeedCount = 30'000;
constexpr int kColdStartCount = 6;

/// By member: whether its disk is mounted.
using MountStates = std::array<bool, kMemberCount>;

struct MemberDirectory {
  GenerationPlan plan;
  GenerationRecord record;
  bool has_log = false;
  std::set<int> commits;
};

struct DataDirectory {
  std::vector<MemberDirectory> members;
  bool is_damaged = false;
  bool lists_mount = false;

  // Only the properties use these two.
  /// The memberships whose mounts it has seen, as indices in ClusterModel::memberships_.
  std::set<int> witnessed_membership_ids;
  bool is_current = false;  ///< The member ran from it in the last seeded generation.

  const MemberDirectory* find_log() const {
    const auto found = std::ranges::find(members, true, &MemberDirectory::has_log);
    return found == members.end() ? nullptr : &*found;
  }
};

std::vector<std::string> list_mount_points(bool is_mounted) {
  return is_mounted ? std::vector<std::string>{"/data"} : std::vector<std::string>{};
}

class ClusterModel {
 public:
  explicit ClusterModel(int seed) : random_(seed) {}

  void run_sequence() {
    run_generation(find_plan().value(), kMemberCount);
    for (int index = 0; index < kColdStartCount; ++index) {
      for (size_t fault_count = draw_below(3); fault_count > 0; --fault_count)
        inject_fault(draw_below(kMemberCount));
      const std::optional<GenerationPlan> plan = find_plan();
      if (!plan) {
        trace_ += "wait; ";
        ++wait_count;
        ASSERT_FALSE(is_provably_safe()) << trace_;
        continue;
      }
      if (!check_seed(*plan)) return;
      run_cold_start(*plan);
    }
  }

  int wait_count = 0;

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }
  DataDirectory& get_directory(size_t member) { return directories_[member][is_mounted_[member]]; }

  void inject_fault(size_t member) {
    DataDirectory& directory = get_directory(member);
    const size_t kind = draw_below(5);
    if (kind == 0) {
      trace_ += fmt::format("replace {}; ", member);
      directory = {};
    } else if (kind == 1) {
      trace_ += fmt::format("damage {}; ", member);
      for (MemberDirectory& stored : directory.members) {
        if (!std::exchange(stored.has_log, false)) continue;
        stored.record = {stored.plan.generation, stored.plan.seed_position, stored.plan.mounts};
        directory.is_damaged = true;
        directory.is_current = false;
        directory.witnessed_membership_ids.clear();
      }
    } else {
      is_mounted_[member] = !is_mounted_[member];
      has_mount_changed_ = true;
      trace_ += fmt::format("{} {}; ", is_mounted_[member] ? "mount" : "unmount", member);
    }
  }

  std::optional<GenerationPlan> find_plan() {
    ClusterView view;
    for (size_t member = 0; member < kMemberCount; ++member) {
      const DataDirectory& directory = get_directory(member);
      SupervisorStatus status{.nonce = 1,
                              .damaged = directory.is_damaged,
                              .mounts = {"/data", list_mount_points(is_mounted_[member]),
                                         list_mount_points(directory.lists_mount)}};
      if (const MemberDirectory* log = directory.find_log())
        status.position = log->record.position.value();
      for (const MemberDirectory& stored : directory.members)
        status.records.push_back(stored.record);
      view.emplace_back(std::move(status));
    }
    for (size_t member = 0; member < kMemberCount; ++member) {
      const StartDecision decision = decide_start(view, member, ++min_generation_);
      if (const auto* form = std::get_if<Form>(&decision)) return form->plan;
    }
    return std::nullopt;
  }

  /// Safety: no commit is lost while a hidden directory has it, and a visible one has witnessed
  /// that mount. Returns false if a commit is lost, which ends the sequence.
  bool check_seed(const GenerationPlan& plan) {
    const MemberDirectory* seed = get_directory(plan.seed_member).find_log();
    bool has_all_commits = true;
    for (const auto& [commit, membership_id] : acknowledged_commits_) {
      if (seed != nullptr && seed->commits.contains(commit)) continue;
      has_all_commits = false;
      bool has_witness = false;
      bool is_hidden = false;
      for (size_t member = 0; member < kMemberCount; ++member) {
        has_witness |= get_directory(member).witnessed_membership_ids.contains(membership_id);
        // A new disk declares that the member's previous directory is lost.
        if (is_mounted_[member] && !get_directory(member).lists_mount) continue;
        const MemberDirectory* log =
            directories_[member][memberships_[membership_id][member]].find_log();
        is_hidden |= log != nullptr && log->commits.contains(commit);
      }
      EXPECT_FALSE(has_witness && is_hidden) << trace_ << "lost commit=" << commit;
    }
    return has_all_commits;
  }

  /// Liveness: true if a log is visible, and no mount has ever changed. Also true if two members
  /// have their current directories, no other log is ahead of these, and each visible failed start
  /// is shown as unseeded. A damaged directory proves nothing.
  bool is_provably_safe() {
    size_t current_count = 0;
    std::pair<LogPosition, bool> best_log;  // With DataDirectory::is_current.
    std::map<uint64_t, bool> is_unseeded;   // By failed generation.
    for (size_t member = 0; member < kMemberCount; ++member) {
      const DataDirectory& directory = get_directory(member);
      current_count += directory.is_current && !directory.is_damaged ? 1 : 0;
      if (const MemberDirectory* log = directory.find_log())
        best_log = std::max(best_log, {log->record.position.value(), directory.is_current});
      for (const MemberDirectory& stored : directory.members) {
        if (stored.plan.generation > seeded_generation_)
          is_unseeded[stored.plan.generation] |= stored.record.is_unseeded && !directory.is_damaged;
      }
    }
    const bool has_possible_write =
        std::ranges::any_of(is_unseeded, [](const auto& pair) { return !pair.second; });
    return best_log.first != LogPosition{} &&
           (!has_mount_changed_ || (current_count > 1 && best_log.second && !has_possible_write));
  }

  /// Like MemberStore, keeps one failed start for each seed position and set of mounts.
  void create_member_directory(size_t member, const GenerationPlan& plan, bool is_unseeded) {
    std::vector<MemberDirectory>& members = get_directory(member).members;
    std::erase_if(members, [&](const MemberDirectory& stored) {
      return !stored.has_log && stored.plan.seed_position == plan.seed_position &&
             stored.plan.mounts == plan.mounts;
    });
    members.push_back({plan, {plan.generation, plan.seed_position, plan.mounts, is_unseeded}});
  }

  /// Crashes after each member's start, after the seeding has begun, or not at all.
  void run_cold_start(const GenerationPlan& plan) {
    const size_t step_count = 1 + draw_below(2 * (kMemberCount + 1));
    trace_ += fmt::format("start seed_member={} step_count={}; ", plan.seed_member, step_count);
    std::vector<size_t> order{plan.seed_member};
    for (size_t member = 0; member < kMemberCount && order.size() < step_count; ++member) {
      if (member != plan.seed_member) order.push_back(member);
    }
    for (const size_t member : order)
      create_member_directory(member, plan, member == order[0] && step_count <= kMemberCount);
    if (step_count <= kMemberCount + 1) return;
    const size_t crashed_member = draw_below(2 * kMemberCount);
    run_generation(plan, crashed_member == plan.seed_member ? kMemberCount : crashed_member);
  }

  /// Stores `log` on every member but `stopped_member`, which may be out of range.
  void replicate_log(const MemberDirectory& log, size_t stopped_member) {
    for (size_t member = 0; member < kMemberCount; ++member) {
      if (member == stopped_member) continue;
      DataDirectory& directory = get_directory(member);
      directory.members = {log};
      directory.is_damaged = false;
      directory.lists_mount = is_mounted_[member];
    }
  }

  void record_membership() {
    for (size_t member = 0; member < kMemberCount; ++member) {
      get_directory(member).witnessed_membership_ids.insert(std::ssize(memberships_));
      get_directory(member).is_current = true;
      directories_[member][!is_mounted_[member]].is_current = false;
    }
    memberships_.push_back(is_mounted_);
  }

  void append_entry(MemberDirectory& log) {
    log.commits.insert(++commit_count_);
    log.record.position = {log.plan.generation, 1, log.commits.size()};
  }

  /// `stopped_member` crashes before it has received the seed.
  void run_generation(const GenerationPlan& plan, size_t stopped_member) {
    MemberDirectory log{plan, {plan.generation, plan.seed_position, plan.mounts}, true};
    if (const MemberDirectory* seed = get_directory(plan.seed_member).find_log())
      log.commits = seed->commits;
    trace_ += fmt::format("seeded without {}; ", stopped_member);
    seeded_generation_ = plan.generation;
    if (log.commits.empty()) append_entry(log);  // The ledger's identity.
    record_membership();
    replicate_log(log, stopped_member);
    for (size_t event_count = draw_below(5); event_count > 0; --event_count) {
      const size_t member = draw_below(kMemberCount);
      const size_t kind = stopped_member < kMemberCount ? 0 : draw_below(3);
      if (kind == 0) {
        append_entry(log);
        acknowledged_commits_[commit_count_] = std::ssize(memberships_) - 1;
        trace_ += fmt::format("commit {}; ", commit_count_);
      } else if (kind == 1) {
        trace_ += fmt::format("stop {}; ", member);
        stopped_member = member;
      } else {
        inject_fault(member);
        trace_ += "rejoin; ";
        log.record.mounts[member] = list_mount_points(is_mounted_[member]);
        ++log.record.mounts_revision;
        record_membership();
      }
      replicate_log(log, stopped_member);
    }
    if (const size_t leader = draw_below(2 * kMemberCount);
        leader < kMemberCount && leader != stopped_member) {
      trace_ += fmt::format("unacknowledged write on {}; ", leader);
      append_entry(get_directory(leader).members.front());
    }
  }

  std::mt19937 random_;
  std::string trace_;
  MountStates is_mounted_{true, true, true};
  bool has_mount_changed_ = false;
  std::array<std::array<DataDirectory, 2>, kMemberCount> directories_;  // By is_mounted_.
  std::vector<MountStates> memberships_;     // After each seeding and each promotion.
  std::map<int, int> acknowledged_commits_;  // With their indices in `memberships_`.
  uint64_t seeded_generation_ = 0;
  uint64_t min_generation_ = 0;
  int commit_count_ = 0;
};

TEST(ColdStartModel, lose_no_hidden_commit_and_wait_only_for_a_possible_one) {
  int wait_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ClusterModel model(seed);
    model.run_sequence();
    wait_count += model.wait_count;
  }
  EXPECT_GT(wait_count, 0);
}

}  // namespace
}  // namespace talvik
