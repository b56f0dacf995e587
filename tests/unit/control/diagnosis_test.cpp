#include "service/control/diagnosis.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "service/control/alarm_log.h"
#include "service/control/command_json.h"
#include "service/control/status_document.h"
#include "service/control/status_summary.h"
#include "service/control/text_output.h"
#include "unit/control/fake_cluster.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiagnosisTest : public testing::Test {
 protected:
  Finding diagnose() const {
    const RecentActivity activity = history_->get_recent_activity();
    return diagnose_cluster(status_, activity, find_alarms(status_, activity));
  }

  std::vector<std::string_view> get_alarm_codes() const {
    std::vector<std::string_view> codes;
    for (const Finding& alarm : find_alarms(status_, history_->get_recent_activity())) {
      codes.push_back(alarm.code);
    }
    return codes;
  }

  void sample_next_second() {
    now_ += 1s;
    status_.run_time += 1s;
    history_->add_status(status_, now_, to_seconds(now_.time_since_epoch()) + skew_s_);
  }

  /// A standby that has copied the activity, and whose clock is `skew_s` ahead, takes over.
  void fail_over(double skew_s = 0) {
    const SharedActivity activity = history_->share_activity(now_);
    history_.emplace();
    skew_s_ += skew_s;
    status_.active = false;
    sample_next_second();
    history_->inherit_activity(decode<SharedActivity>(encode(activity)).value(), now_ - 1s);
    status_.active = true;
    ++status_.epoch;
    sample_next_second();
  }

  ClusterStatus status_ = create_healthy_status(Config{});
  std::optional<ActivityHistory> history_{std::in_place};
  double skew_s_ = 0;
  Time now_;
};

TEST_F(DiagnosisTest, report_healthy_run_only_after_measuring) {
  sample_next_second();
  EXPECT_EQ(diagnose().severity, Severity::kNotice);
  sample_next_second();
  EXPECT_EQ(diagnose().severity, Severity::kOk);
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, count_unreported_time_as_dead) {
  status_.run_time = 3s;
  history_->add_status(status_, now_, 0);
  status_.unreported_time = 1s;
  history_->add_status(status_, now_ + 1s, 1);
  EXPECT_EQ(get_dead_time_fraction(status_), 0.25);
  status_.counts = {.rejected = 3000};
  status_.vetoed = 0;
  EXPECT_EQ(get_recorded_fraction(status_).recorded, 0.75);
  EXPECT_EQ(get_recorded_fraction(status_).unrecorded.at("trigger"), 0.25);
  EXPECT_EQ(history_->get_samples().back().dead_time_fraction, 1);
}

TEST_F(DiagnosisTest, warn_before_etcd_reaches_its_quota) {
  status_.etcd.quota_fraction = 0.5;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
  status_.etcd.quota_fraction = 0.51;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("etcd_filling"));
  status_.etcd.is_full = true;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("etcd_full"));
}

TEST_F(DiagnosisTest, name_main_cause_of_recent_dead_time) {
  const NodeId earlier_cause{Role::kFilter, 0};
  const BusyCause recent_cause{BusyCause::kReadoutLag, 5};
  status_.dead_times = {{earlier_cause, 9s}};
  sample_next_second();
  status_.dead_times = {{earlier_cause, 9100ms}, {recent_cause, 300ms}};
  status_.readouts[5].fragment_lag = 1s;
  sample_next_second();
  EXPECT_EQ(diagnose().node, recent_cause.get_node());
  EXPECT_THAT(diagnose().message, HasSubstr("Busy 40.0% of the time: readout:5 lags by 1000 ms"));
  EXPECT_THAT(diagnose().advice, HasSubstr("talvik ctl mask 5"));
  sample_next_second();
  EXPECT_EQ(diagnose().code, "running");
}

TEST_F(DiagnosisTest, explain_lack_of_storage_pair) {
  status_.busy_cause = NodeId{Role::kStorage, 1};
  status_.storage_nodes[1].status.writable = false;
  EXPECT_THAT(diagnose().message, HasSubstr("storage:1 has a full or failing disk, and fewer"));
}

TEST_F(DiagnosisTest, ignore_outdated_reports) {
  status_.trigger.age = 5s;
  EXPECT_EQ(diagnose().code, "trigger_unreachable");
  EXPECT_EQ(diagnose().severity, Severity::kCritical);
  status_.commit_age = 5s;
  EXPECT_EQ(diagnose().code, "log_unavailable");
}

TEST_F(DiagnosisTest, call_no_node_silent_before_listening) {
  status_.trigger.age = status_.storage_nodes[0].age = status_.readouts[0].age = 8s;
  for (FilterReport& filter : status_.filters) filter.age = 8s;
  status_.listening_time = 0s;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("health_unknown"));
  status_.listening_time = 2s;
  EXPECT_EQ(get_alarm_codes().size(), 5);
}

TEST_F(DiagnosisTest, clear_no_alarm_of_replaced_manager_before_listening) {
  status_.listening_time = 0s;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
  status_.open_alarms = {{.code = "etcd_member_absent"}};
  EXPECT_THAT(get_alarm_codes(), ElementsAre("health_unknown"));
  status_.listening_time = 2s;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, clear_late_alarm_of_replaced_manager_once) {
  const std::vector<Notice> open_alarms{
      {.unix_time_ns = 1, .severity = Severity::kCritical, .code = "stall"}};
  AlarmLog log;
  std::vector<Notice::Kind> kinds;
  for (Duration time = 1s; time < 20s; time += 1s) {
    log.adopt_alarms(open_alarms);
    log.update_alarms({}, time);
    for (const Notice& notice : log.get_pending_notices()) kinds.push_back(notice.kind);
    log.confirm_notices(log.get_pending_notices().size());
  }
  EXPECT_THAT(kinds, ElementsAre(Notice::kCleared));
}

TEST_F(DiagnosisTest, raise_stall_alarm) {
  status_.oldest_event_age = 3s;
  status_.bottleneck = {BusyCause::kFilter, 1};
  EXPECT_EQ(diagnose().code, "stall");
  EXPECT_EQ(diagnose().node, status_.bottleneck.get_node());
}

TEST_F(DiagnosisTest, raise_no_stall_alarm_while_a_backlog_drains) {
  const std::string healthy_code(diagnose().code);
  status_.oldest_event_age = 30s;
  status_.draining_event_count = 500;
  EXPECT_EQ(diagnose().code, healthy_code);
}

TEST_F(DiagnosisTest, order_alarms_by_severity) {
  status_.readouts[0].masked = true;
  status_.readouts[1].response_lag = 50ms;
  status_.storage_nodes[0].status.single_copy_batch_count = 4;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("single_copy", "readout_lag", "readout_masked"));
}

TEST_F(DiagnosisTest, warn_until_restarted_storage_node_has_checked_its_copies) {
  status_.storage_nodes[1].status.checked_sequence = 0;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("copies_unchecked"));
}

TEST_F(DiagnosisTest, warn_of_little_free_space) {
  status_.storage_nodes[1].status.capacity_bytes = 11 * status_.storage_nodes[1].status.free_bytes;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_filling"));
}

TEST_F(DiagnosisTest, warn_of_disk_that_will_be_full_soon) {
  for (int second = 0; second < 60; ++second) {
    status_.storage_nodes[0].status.free_bytes -= 2'000'000'000;
    sample_next_second();
  }
  EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_filling"));
}

TEST_F(DiagnosisTest, warn_of_frequent_failovers_for_one_minute) {
  sample_next_second();
  status_.epoch += 3;
  sample_next_second();
  EXPECT_THAT(get_alarm_codes(), ElementsAre("frequent_failover"));
  now_ += 1min;
  sample_next_second();
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, group_alarms_of_large_cluster) {
  status_.filters.resize(1500);
  const std::vector<Finding> alarms = find_alarms(status_, {});
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_EQ(alarms[0].message, "filter:2-1499 not reporting");
  for (size_t index = 0; index < 1500; index += 2) status_.filters[index] = status_.filters[0];
  std::string expected = "filter:3";
  for (size_t index = 5; index < 1500; index += 2) expected += "," + std::to_string(index);
  EXPECT_EQ(find_alarms(status_, {})[0].message, expected + " not reporting");
  AlarmLog log;
  log.update_alarms(find_alarms(status_, {}), 1s, /*has_all_reports=*/true);
  const std::string logged = log.get_pending_notices().at(0).message;
  EXPECT_LE(logged.size(), kMaxCommentLength);
  EXPECT_THAT(logged, testing::EndsWith(",1499 not reporting"));
}

TEST_F(DiagnosisTest, compute_rates_across_runs) {
  sample_next_second();
  status_.triggered += 500;
  sample_next_second();
  ++status_.run;
  status_.triggered = 200;
  sample_next_second();
  const std::vector<ActivitySample> samples = history_->get_samples();
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].trigger_rate_hz, 500);
  EXPECT_EQ(samples[1].trigger_rate_hz, 200);
  status_.active = false;
  sample_next_second();
  EXPECT_FALSE(history_->get_recent_activity().sample);
}

TEST_F(DiagnosisTest, name_critical_alarm_despite_dead_time) {
  status_.storage_nodes[0].status.lost_events = {{.run = 1, .event_count = 30}};
  status_.oldest_event_age = 3s;
  status_.readouts[1].down = true;
  status_.dead_times = {{BusyCause::kSlots, 0s}};
  sample_next_second();
  for (const auto& [dead_time, severity] :
       {std::pair(300ms, Severity::kWarning), std::pair(900ms, Severity::kCritical)}) {
    status_.dead_times[0].duration += dead_time;
    sample_next_second();
    EXPECT_EQ(diagnose().severity, Severity::kCritical);
    EXPECT_THAT(diagnose().message, testing::ContainsRegex("^No running storage node.*Busy"));
    EXPECT_EQ(explain_busy(status_, history_->get_recent_activity(), {})->severity, severity);
  }
}

TEST_F(DiagnosisTest, blame_no_other_node_while_manager_is_cut_off) {
  status_.listening_time = 0s;
  history_->add_status(status_, now_, 0);
  status_.unreported_time = 1s;
  history_->add_status(status_, now_ + 1s, 1);
  EXPECT_EQ(diagnose().node, (NodeId{Role::kManager, 0}));
  status_.commit_age = 5s;
  status_.etcd.has_quorum = false;
  status_.etcd.absent_members = {1, 2};
  EXPECT_EQ(diagnose().code, "log_unavailable");
  EXPECT_EQ(diagnose().node, std::nullopt);
}

TEST_F(DiagnosisTest, count_failovers_from_before_the_start_of_this_manager) {
  sample_next_second();
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(get_alarm_codes(), ElementsAre());
    fail_over();
  }
  EXPECT_THAT(get_alarm_codes(), ElementsAre("frequent_failover"));
  now_ += 1min;
  fail_over();
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, keep_samples_in_order_when_clock_changes) {
  for (int second = 0; second < 5; ++second) sample_next_second();
  fail_over(-120);
  sample_next_second();
  skew_s_ -= 3600;
  sample_next_second();
  const std::vector<ActivitySample> samples = history_->get_samples();
  ASSERT_EQ(samples.size(), 6);
  EXPECT_NEAR(samples.back().unix_time_s - samples.front().unix_time_s, 7, 0.01);
}

TEST_F(DiagnosisTest, warn_of_disk_that_will_reach_its_reserve_also_after_failover) {
  StorageReport& node = status_.storage_nodes[0];
  node.reserved_bytes = node.status.free_bytes - 500'000'000;
  for (int second = 0; second < 60; ++second) {
    node.status.free_bytes -= 1'000'000;
    sample_next_second();
  }
  EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_filling"));
  fail_over();
  EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_filling"));
}

TEST_F(DiagnosisTest, keep_disk_warning_between_bursts_of_writes) {
  StorageReport& node = status_.storage_nodes[0];
  node.reserved_bytes = node.status.free_bytes - 500'000'000;
  sample_next_second();
  for (int second = 0; second < 600; ++second) {
    if (second % 120 == 0) node.status.free_bytes -= 30'000'000;
    sample_next_second();
    ASSERT_THAT(get_alarm_codes(), ElementsAre("disk_filling")) << second;
  }
  for (int second = 0; second < 600; ++second) sample_next_second();
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, raise_alarms_for_one_fault_in_few_events) {
  sample_next_second();
  status_.counts.rejected += 50;
  status_.filters[1].selection_errors = 1;
  status_.readouts[1].missing.lost = status_.readouts[2].missing.desynchronized = 1;
  sample_next_second();
  EXPECT_THAT(get_alarm_codes(),
              ElementsAre("readout_desynchronized", "fragments_missing", "selection_errors"));
  status_.counts.rejected += 51;
  sample_next_second();
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, count_faults_before_first_sample_of_new_manager) {
  status_.active = false;
  sample_next_second();
  status_.active = true;
  ++status_.epoch;
  status_.counts.incomplete += 5;
  status_.readouts[1].missing.lost = 5;
  sample_next_second();
  EXPECT_THAT(get_alarm_codes(), ElementsAre("fragments_missing"));
}

TEST_F(DiagnosisTest, omit_events_of_earlier_managers_from_share_of_faults) {
  history_->add_status(ClusterStatus{}, now_, 0);  // It has not read the log.
  status_.counts = {.rejected = 1'000'000, .incomplete = 500};
  status_.filters[0].decided_events = 600;
  status_.filters[1].decided_events = 400;
  status_.readouts[1].missing.lost = 500;
  sample_next_second();
  EXPECT_THAT(find_alarms(status_, history_->get_recent_activity()),
              ElementsAre(testing::Field(&Finding::message, HasSubstr("50%"))));
}

TEST_F(DiagnosisTest, report_no_dead_time_while_another_manager_may_have_taken_over) {
  sample_next_second();
  status_.unreported_time = 1s;
  history_->add_status(status_, now_ + 1s, 2);
  const RecentActivity activity = history_->get_recent_activity();
  EXPECT_TRUE(explain_busy(status_, activity, {}));
  status_.is_unconfirmed = true;
  EXPECT_FALSE(explain_busy(status_, activity, {}));
  EXPECT_NE(diagnose_cluster(status_, activity, {}).severity, Severity::kOk);
}

TEST_F(DiagnosisTest, keep_path_alarm_through_failover_but_not_into_next_run) {
  status_.paths = {{.name = "jet"}};
  const auto select_events = [&](uint64_t fired_count) {
    status_.selected_events += 1000;
    status_.paths[0].fired += fired_count;
    sample_next_second();
  };
  for (int second = 0; second < 10; ++second) select_events(50);
  select_events(0);
  fail_over();
  select_events(0);
  EXPECT_THAT(get_alarm_codes(), ElementsAre("path_silent"));
  ++status_.run;
  status_.paths[0].fired = 0;
  select_events(0);
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
}

TEST_F(DiagnosisTest, name_nodes_of_all_conditions_in_one_alarm_for_each_code) {
  status_.foreign_nodes = {kTriggerId, {Role::kStorage, 1}};
  status_.readouts[0].status.counters.datagram_faults.is_port_unavailable = true;
  status_.filters[1].status.counters.datagram_faults.failed_path_count = 2;
  status_.readouts[1].is_desynchronized = true;
  sample_next_second();
  status_.readouts[1].missing.desynchronized = status_.readouts[3].missing.desynchronized = 5;
  sample_next_second();
  EXPECT_THAT(
      find_alarms(status_, history_->get_recent_activity()),
      ElementsAre(
          testing::Field(&Finding::message, testing::ContainsRegex("trigger:0.*storage:1")),
          testing::Field(&Finding::message, testing::ContainsRegex("^readout:1 .*; readout:3 ")),
          testing::Field(&Finding::message, testing::ContainsRegex("readout:0.*filter:1"))));
}

TEST_F(DiagnosisTest, escape_control_characters_of_a_plugin_in_the_status_text) {
  status_.readouts[0].status.health = {SourceHealth::kWarning, "hot\nOK: \x1b[2J"};
  Config config;
  config.cluster.managers = 1;
  config.cluster.storage_nodes = 0;
  config.nodes[{Role::kManager, 0}].http_port = 8000;
  const std::string text =
      format_status_text(create_status_document(config, status_, {}, NodeDetail::kNone).dump());
  EXPECT_THAT(text, HasSubstr(R"(hot\nOK: \x1b[2J)"));
}

TEST_F(DiagnosisTest, report_invalid_menu_beside_mismatched_filter) {
  status_.filters[0].menu_error = "another library";
  status_.menu.next_run_error = "selection.path: unknown path";
  EXPECT_THAT(get_alarm_codes(), ElementsAre("filter_mismatched", "menu_invalid"));
}

TEST_F(DiagnosisTest, keep_alarm_of_uncopied_trigger_record_through_failover) {
  status_.state = RunState::kStopped;
  status_.storage_nodes[0].status.lacks_trigger_record = true;
  for (int second = 0; second < 6; ++second) {
    EXPECT_THAT(get_alarm_codes(), ElementsAre());
    sample_next_second();
  }
  EXPECT_THAT(get_alarm_codes(), ElementsAre("trigger_record_uncopied"));
  const StorageReport report = std::exchange(status_.storage_nodes[0], {{}, /*up=*/true});
  fail_over();
  status_.storage_nodes[0] = report;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("trigger_record_uncopied"));
  for (const bool lacks_record : {false, true}) {
    status_.storage_nodes[0].status.lacks_trigger_record = lacks_record;
    sample_next_second();
    EXPECT_THAT(get_alarm_codes(), ElementsAre());
  }
}

}  // namespace
}  // namespace talvik
