#include "etcd/supervisor/recovery_policy.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

const GenerationPlan kPlan{.generation = 7, .seed_member = 1, .nonces = {11, 13, 15}};

ClusterView create_stopped_view(const std::vector<LogPosition>& positions) {
  ClusterView view;
  for (const LogPosition& position : positions) {
    view.push_back(SupervisorStatus{.nonce = kPlan.nonces.at(view.size()),
                                    .position = position,
                                    .highest_generation = position.generation});
  }
  return view;
}

SupervisorStatus create_voter(bool seeded, bool has_quorum = false) {
  return {
      .plan = kPlan, .started = true, .voter = true, .seeded = seeded, .has_quorum = has_quorum};
}

/// Returns the members that would start etcd as initial voters.
std::vector<size_t> list_forming_members(const ClusterView& view) {
  std::vector<size_t> members;
  for (size_t member = 0; member < view.size(); ++member) {
    const std::optional<SupervisorStatus>& status = view[member];
    if (status && !status->plan && std::holds_alternative<Form>(decide_start(view, member, 1))) {
      members.push_back(member);
    }
  }
  return members;
}

using Members = std::vector<size_t>;

TEST(RecoveryPolicy, order_logs_by_generation_then_term_then_index) {
  EXPECT_EQ(list_forming_members(create_stopped_view({{}, {}, {}})), Members{0});
  EXPECT_EQ(list_forming_members(create_stopped_view({{1, 9, 900}, {2, 2, 5}, {}})), Members{1});
  EXPECT_EQ(list_forming_members(create_stopped_view({{1, 2, 900}, {}, {1, 3, 5}})), Members{2});
  EXPECT_EQ(list_forming_members(create_stopped_view({{}, {1, 2, 6}, {1, 2, 5}})), Members{1});
}

TEST(RecoveryPolicy, start_no_log_that_most_members_contradict) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {5, 2, 9}, {4, 2, 900}});
  for (size_t member = 0; member < view.size(); ++member)
    view[member].value().ledger_id = member == 2 ? 8 : 7;
  EXPECT_EQ(list_forming_members(view), Members{0});
  view[2].value().position.generation = 6;
  EXPECT_EQ(list_forming_members(view), Members{});
}

// Member 2 has recorded a commit that the others lack, and the rejoin of each of `members`.
ClusterView create_view_after_rejoins(const Members& members) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {5, 2, 9}, {5, 2, 9}});
  for (std::optional<SupervisorStatus>& status : view) {
    status.value().disk.id = 1;
    status.value().disks = DiskTable(view.size(), {.generation = 5, .disk_id = 1});
    status.value().last_entry = status.value().last_commit = {5, &status == &view[2] ? 30U : 20U};
  }
  for (const size_t member : members) record_rejoin(view[2].value().disks, member);
  return view;
}

TEST(RecoveryPolicy, refuse_majority_of_disks_from_before_their_last_rejoin) {
  EXPECT_TRUE(find_cold_start_refusal(create_view_after_rejoins({0, 1})));
  ClusterView view = create_view_after_rejoins({0, 1, 2});
  view[0].value().disk.is_new = true;
  EXPECT_TRUE(find_cold_start_refusal(view));
  view[1].value().disk.is_new = true;
  EXPECT_FALSE(find_cold_start_refusal(view));
}

TEST(RecoveryPolicy, accept_one_rolled_back_disk_beside_a_lagging_one) {
  ClusterView view = create_view_after_rejoins({0});
  EXPECT_FALSE(find_cold_start_refusal(view));
  view[2].value().disks =
      DiskTable(view.size(), {.generation = 7, .disk_id = 1});  // A failed cold start.
  EXPECT_FALSE(find_cold_start_refusal(view));
}

TEST(RecoveryPolicy, number_a_generation_above_every_known_one) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {}, {}});
  view[2] = SupervisorStatus{.nonce = 15, .highest_generation = 40, .timeout_level = 2};
  const GenerationPlan expected{.generation = 41,
                                .nonces = kPlan.nonces,
                                .timeout_level = 2,
                                .disks = DiskTable(3, {.generation = 41})};
  EXPECT_EQ(std::get<Form>(decide_start(view, 0, 1)).plan, expected);
  EXPECT_EQ(std::get<Form>(decide_start(view, 0, 100)).plan.generation, 100);
}

TEST(RecoveryPolicy, adopt_no_directory_with_the_log_of_an_earlier_generation) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {5, 2, 7}, {4, 2, 3}});
  for (size_t member = 0; member < view.size(); ++member)
    view[member].value().disk = {.id = member + 1, .is_adopted = true};
  EXPECT_EQ(list_forming_members(view), Members{});
  view[2].value().position = {5, 2, 1};
  EXPECT_EQ(list_forming_members(view), Members{0});
  view[0].value().disks = DiskTable(3, {.generation = 6, .disk_id = 1});  // Others were adopted.
  EXPECT_EQ(list_forming_members(view), Members{});
}

TEST(RecoveryPolicy, adopt_no_directory_without_a_commit_that_no_majority_holds) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {5, 2, 7}, {5, 2, 3}});
  for (size_t member = 0; member < view.size(); ++member) {
    SupervisorStatus& status = view[member].value();
    status.disk = {.id = member + 1, .is_adopted = true};
    status.last_entry = {5, status.position.write_count};
  }
  view[0].value().last_commit = {5, 7};
  EXPECT_EQ(list_forming_members(view), Members{0});
  view[0].value().last_commit = {5, 8};
  for (const size_t member : {1, 2}) {
    EXPECT_EQ(list_forming_members(view), Members{});
    view[member].value().disk.is_adopted = false;  // As after `talvik format --renew`.
  }
  EXPECT_EQ(list_forming_members(view), Members{0});
}

TEST(RecoveryPolicy, take_no_replaced_disk_for_a_new_one) {
  ClusterView view = create_stopped_view({{5, 2, 9}, {}, {}});
  view[0].value().disks = {{}, {.generation = 5, .replaced_ids = {3}, .disk_id = 5}};
  view[1].value().disk = {.id = 3, .is_new = true};
  EXPECT_EQ(list_forming_members(view), Members{});
  view[1].value().disk.id = 7;
  EXPECT_EQ(std::get<Form>(decide_start(view, 0, 1)).plan.disks[1].replaced_ids,
            (std::vector<uint64_t>{3, 5}));
}

TEST(RecoveryPolicy, found_nothing_until_every_member_has_reported_its_position) {
  ClusterView view = create_stopped_view({{1, 2, 9}, {1, 2, 9}, {}});
  view[2].reset();
  EXPECT_EQ(list_forming_members(view), Members{});
  view[2] = SupervisorStatus{};
  EXPECT_EQ(list_forming_members(view), Members{});
}

TEST(RecoveryPolicy, bootstrap_only_without_a_damaged_directory) {
  ClusterView view = create_stopped_view({{}, {}, {}});
  view[2] = SupervisorStatus{.nonce = 15, .damaged = true};
  EXPECT_EQ(list_forming_members(view), Members{});
  view[1] = SupervisorStatus{.nonce = 13, .position = {1, 2, 3}};
  EXPECT_EQ(list_forming_members(view), Members{1});
}

TEST(RecoveryPolicy, adopt_a_plan_in_order_and_only_with_the_current_nonce) {
  ClusterView view = create_stopped_view({{}, {}, {}});
  view[1] = create_voter(false);
  EXPECT_EQ(list_forming_members(view), Members{0});
  EXPECT_FALSE(find_stop_reason(view, 1));
  view[0] = create_voter(false);
  EXPECT_EQ(list_forming_members(view), Members{2});
  EXPECT_FALSE(is_adopted(view, kPlan));
  view[2] = SupervisorStatus{.nonce = 17};
  EXPECT_EQ(list_forming_members(view), Members{});
  EXPECT_TRUE(find_stop_reason(view, 1));
}

TEST(RecoveryPolicy, rejoin_a_quorum_even_with_a_more_advanced_directory) {
  const ClusterView view{SupervisorStatus{.nonce = 3, .position = {7, 9, 900}}, std::nullopt,
                         create_voter(true, true)};
  EXPECT_EQ(std::get<Rejoin>(decide_start(view, 0, 1)).contact, 2);
}

TEST(RecoveryPolicy, stop_a_survivor_only_if_a_cold_start_is_needed_and_possible) {
  const SupervisorStatus stopped{.nonce = 3};
  const SupervisorStatus learner{.plan = kPlan, .started = true, .seeded = true};
  EXPECT_TRUE(find_stop_reason({create_voter(true), stopped, stopped}, 0));
  EXPECT_TRUE(find_stop_reason({create_voter(true), learner, stopped}, 0));
  EXPECT_FALSE(find_stop_reason({create_voter(true), stopped, std::nullopt}, 0));
  EXPECT_FALSE(find_stop_reason({create_voter(true), create_voter(true), stopped}, 0));
}

TEST(RecoveryPolicy, abandon_a_plan_if_another_generation_has_a_quorum) {
  SupervisorStatus other = create_voter(true, true);
  EXPECT_FALSE(find_stop_reason({create_voter(false), other, other}, 0));
  other.plan = GenerationPlan{.generation = 6};
  EXPECT_TRUE(find_stop_reason({create_voter(false), other, other}, 0));
}

TEST(RecoveryPolicy, replace_damaged_logs_one_at_a_time_and_voters_first) {
  ClusterView view(3, create_voter(true, true));
  const auto list_stopping_members = [&] {
    Members members;
    for (size_t member = 0; member < view.size(); ++member) {
      if (view[member] && should_replace_damaged_log(view, member)) members.push_back(member);
    }
    return members;
  };
  EXPECT_EQ(list_stopping_members(), Members{});
  view[0]->damaged = view[1]->damaged = true;
  EXPECT_EQ(list_stopping_members(), Members{0});
  view[0]->voter = view[0]->has_quorum = false;
  EXPECT_EQ(list_stopping_members(), Members{1});
  view[2]->damaged = true;  // No intact copy is left.
  EXPECT_EQ(list_stopping_members(), Members{});
  view[1]->damaged = view[2]->damaged = false;
  EXPECT_EQ(list_stopping_members(), Members{0});
  view[0].reset();  // The quorum needs the damaged member.
  view[1]->damaged = true;
  EXPECT_EQ(list_stopping_members(), Members{});
}

TEST(RecoveryPolicy, reset_timeout_levels_one_at_a_time_and_the_leader_last) {
  ClusterView view(3, create_voter(true, true));
  for (std::optional<SupervisorStatus>& status : view) status->timeout_level = 2;
  view[0]->is_leader = true;
  for (const size_t member : {1, 2, 0}) {
    EXPECT_EQ(find_member_to_reset(view), member);
    view[member]->timeout_level = 0;
    view[member]->has_quorum = false;
    EXPECT_EQ(find_member_to_reset(view), std::nullopt);
    view[member]->has_quorum = true;
  }
  EXPECT_EQ(find_member_to_reset(view), std::nullopt);
}

}  // namespace
}  // namespace talvik
