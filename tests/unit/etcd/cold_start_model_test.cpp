// Drives the recovery policy through seeded sequences of faults on three members. Each has any
// number of formatted disks, of which one is mounted.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "etcd/supervisor/recovery_policy.h"

namespace talvik {
namespace {

constexpr size_t kMemberCount = 3;
constexpr int kSeedCount = 30'000;
constexpr int kColdStartCount = 8;

struct Log {
  LogPosition position;
  std::set<int> commits;
  DiskTable disks;
};

struct Disk {
  uint64_t id = 0;
  Log log;
  DiskTable stored_table;
  bool is_table_damaged = false;
};

class ClusterModel {
 public:
  explicit ClusterModel(int seed) : random_(seed) {
    for (size_t member = 0; member < kMemberCount; ++member) format_disk(member);
  }

  void run_sequence() {
    for (int index = 0; index < kColdStartCount; ++index) {
      const std::optional<GenerationPlan> plan = find_plan();
      if (plan && !check_seed(*plan)) return;
      if (plan) {
        run_cold_start(*plan);
      } else {
        trace_ += "wait; ";
        ++wait_count;
        ASSERT_TRUE(has_doubtful_disk()) << trace_;
      }
      for (size_t fault_count = draw_below(4); fault_count > 0; --fault_count)
        inject_fault(draw_below(kMemberCount));
    }
  }

  int wait_count = 0;

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }
  Disk& get_disk(size_t member) { return disks_[member][mounted_indices_[member]]; }

  void format_disk(size_t member) {
    mounted_indices_[member] = disks_[member].size();
    disks_[member].push_back({.id = ++last_disk_id_});
  }

  void inject_fault(size_t member) {
    const size_t kind = draw_below(8);
    if (kind < 3) {
      format_disk(member);
    } else if (kind < 7) {
      mounted_indices_[member] = draw_below(disks_[member].size());
    } else {
      get_disk(member).is_table_damaged = true;
    }
    trace_ += fmt::format("fault {} leaves disk {} on {}; ", kind, get_disk(member).id, member);
  }

  MemberDisk describe_disk(size_t member) {
    const Disk& disk = get_disk(member);
    return {.id = disk.id,
            .is_new = !disk.is_table_damaged &&
                      get_disk_record(disk.stored_table, member).disk_id != disk.id};
  }

  /// Liveness: a cold start waits only for a damaged table, or for a disk that has been replaced.
  bool has_doubtful_disk() {
    for (size_t member = 0; member < kMemberCount; ++member) {
      const Disk& disk = get_disk(member);
      const bool is_unused = describe_disk(member).is_new && !recorded_ids_.contains(disk.id);
      if (disk.is_table_damaged || (!is_unused && disk.id != latest_ids_[member])) return true;
    }
    return false;
  }

  std::optional<GenerationPlan> find_plan() {
    ClusterView view;
    for (size_t member = 0; member < kMemberCount; ++member) {
      const Disk& disk = get_disk(member);
      SupervisorStatus status{.nonce = 1,
                              .position = disk.log.position,
                              .disk = describe_disk(member),
                              .disks = disk.log.disks,
                              .has_damaged_disk_table = disk.is_table_damaged};
      if (!disk.is_table_damaged) merge_disk_tables(status.disks, disk.stored_table);
      view.emplace_back(std::move(status));
    }
    for (size_t member = 0; member < kMemberCount; ++member) {
      const StartDecision decision = decide_start(view, member, ++min_generation_);
      if (const auto* form = std::get_if<Form>(&decision)) return form->plan;
    }
    return std::nullopt;
  }

  /// Safety: while one disk of a commit's membership is mounted, the commit is lost only if a later
  /// `talvik format` has replaced each disk that held it. Returns false if a commit is lost.
  bool check_seed(const GenerationPlan& plan) {
    bool has_all_commits = true;
    for (const auto& [commit, membership] : acknowledged_commits_) {
      if (get_disk(plan.seed_member).log.commits.contains(commit)) continue;
      has_all_commits = false;
      bool has_witness = false;
      bool has_undeclared_loss = false;
      for (size_t member = 0; member < kMemberCount; ++member) {
        const uint64_t disk_id = get_disk(member).id;
        has_witness |= disk_id == membership[member];
        const Disk& former = *std::ranges::find(disks_[member], membership[member], &Disk::id);
        has_undeclared_loss |= former.log.commits.contains(commit) &&
                               !describe_disk(member).is_new &&
                               first_use_commits_.at(disk_id) < commit;
      }
      EXPECT_FALSE(has_witness && has_undeclared_loss) << trace_ << "lost commit=" << commit;
    }
    return has_all_commits;
  }

  void store_table(size_t member, const DiskTable& table) {
    get_disk(member).stored_table = table;
    get_disk(member).is_table_damaged = false;
    for (size_t index = 0; index < kMemberCount; ++index) {
      latest_ids_[index] = table[index].disk_id;
      recorded_ids_.insert(table[index].disk_id);
    }
    first_use_commits_.try_emplace(get_disk(member).id, commit_count_);
  }

  /// Crashes after any member has stored the plan, or seeds the generation.
  void run_cold_start(const GenerationPlan& plan) {
    const size_t step_count = 1 + draw_below(3 * kMemberCount);
    trace_ += fmt::format("start seed_member={} step_count={}; ", plan.seed_member, step_count);
    for (size_t step = 0; step < std::min(step_count, kMemberCount); ++step)
      store_table((plan.seed_member + step) % kMemberCount, plan.disks);
    if (step_count <= kMemberCount) return;
    Log log = get_disk(plan.seed_member).log;
    log.disks = plan.disks;
    size_t stopped_member = draw_below(2 * kMemberCount);  // It may miss even the seed.
    for (size_t event_count = 1 + draw_below(5); event_count > 0; --event_count) {
      const size_t member = draw_below(kMemberCount);
      const size_t kind = stopped_member < kMemberCount || log.commits.empty() ? 0 : draw_below(3);
      if (kind == 0) {
        log.commits.insert(++commit_count_);
        log.position = {plan.generation, 1, log.commits.size()};
        acknowledged_commits_[commit_count_] = latest_ids_;
        trace_ += fmt::format("commit {} without {}; ", commit_count_, stopped_member);
      } else if (kind == 1 || !rejoin_member(member, log)) {
        stopped_member = member;
      }
      for (size_t index = 0; index < kMemberCount; ++index) {
        if (index != stopped_member) get_disk(index).log = log;
      }
    }
  }

  bool rejoin_member(size_t member, Log& log) {
    inject_fault(member);
    DiskRecord& record = log.disks[member];
    if (!describe_disk(member).may_follow(record)) return false;
    record.set_disk_id(get_disk(member).id);
    store_table(member, log.disks);
    trace_ += "rejoin; ";
    return true;
  }

  using Membership = std::array<uint64_t, kMemberCount>;  // The disk id of each member.

  std::mt19937 random_;
  std::string trace_;
  std::array<std::vector<Disk>, kMemberCount> disks_;
  std::array<size_t, kMemberCount> mounted_indices_{};
  Membership latest_ids_{};
  std::set<uint64_t> recorded_ids_;
  std::map<int, Membership> acknowledged_commits_;
  std::map<uint64_t, int> first_use_commits_;  // By disk id: the last commit before its first use.
  uint64_t last_disk_id_ = 0;
  uint64_t min_generation_ = 0;
  int commit_count_ = 0;
};

TEST(ColdStartModel, lose_no_commit_of_an_unmounted_disk_and_wait_only_for_a_doubtful_one) {
  int wait_count = 0;
  for (int seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ClusterModel model(seed);
    model.run_sequence();
    wait_count += model.wait_count;
  }
  EXPECT_GT(wait_count, 0);
}

}  // namespace
}  // namespace talvik
