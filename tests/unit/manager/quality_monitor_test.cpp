#include "roles/manager/diagnosis/quality_monitor.h"

#include <gmock/gmock.h>

#include "support/check_property.h"
#include "support/recording_transport.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A farm that decides one event every millisecond.
class Farm {
 public:
  using FailurePredicate = std::function<bool(uint16_t filter, EventNumber event)>;

  /// With `prefers_first`, the first filter that is not excluded gets every event.
  Farm(uint16_t filter_count, bool prefers_first)
      : filters(filter_count), connected_count(filter_count), prefers_first_(prefers_first) {}

  /// Returns the number of errors. Throws if every filter is excluded.
  size_t decide_events(size_t event_count, const FailurePredicate& fails) {
    size_t error_count = 0;
    for (const EventNumber end = event_ + event_count; event_ < end; ++event_) {
      const Time now(event_ * 1ms);
      for (uint16_t index = 0; index < connected_count; ++index)
        filters.handle_status(index, {}, now);
      monitor_.update_exclusions(event_, now);
      std::vector<uint16_t> usable;
      for (uint16_t index = 0; index < connected_count; ++index) {
        if (filters.get_filter(index).exclusions.none()) usable.push_back(index);
      }
      const uint16_t filter =
          usable.at(prefers_first_ || usable.empty() ? 0 : event_ % usable.size());
      const uint16_t flags = fails(filter, event_) ? kEventSelectionError : 0;
      error_count += flags != 0 ? 1 : 0;
      monitor_.handle_commit({.records = {BlockOutcome{.first_event = event_,
                                                       .event_count = 1,
                                                       .filter = filter,
                                                       .kept = {{0, flags, kept_paths}}}}});
    }
    return error_count;
  }

  std::vector<uint16_t> find_failing_filters() const {
    ClusterStatus status;
    status.filters.resize(filters.get_size());
    monitor_.fill_reports(status);
    return find_nodes_if(status.filters, std::mem_fn(&FilterReport::failing));
  }

  FilterTable filters;
  uint16_t connected_count;
  uint64_t kept_paths = 0;

 private:
  bool prefers_first_;
  QualityMonitor monitor_{filters};
  EventNumber event_ = 0;
};

TEST(QualityMonitorTest, exclude_failing_filters_even_if_they_take_every_event) {
  for (const bool prefers_first : {false, true}) {
    Farm farm(3, prefers_first);
    const auto fails = [](uint16_t filter, EventNumber) { return filter < 2; };
    EXPECT_LT(farm.decide_events(1000, fails), 100);
    EXPECT_THAT(farm.find_failing_filters(), ElementsAre(0, 1));
    EXPECT_EQ(farm.decide_events(100'000, fails), 0);
  }
}

TEST(QualityMonitorTest, readmit_failing_filter_if_no_other_is_left) {
  Farm farm(2, false);
  const auto fails = [](uint16_t filter, EventNumber) { return filter == 0; };
  farm.decide_events(1000, fails);
  ASSERT_THAT(farm.find_failing_filters(), ElementsAre(0));
  farm.filters.handle_disconnect(--farm.connected_count);
  EXPECT_EQ(farm.decide_events(1000, fails), 1000);
}

TEST(QualityMonitorTest, restore_no_exclusion_that_precedes_an_undrain) {
  FilterTable filters(3);
  QualityMonitor monitor(filters);
  LedgerState ledger{.run = 1};  // An earlier manager has committed the undrain.
  ledger.apply_entry({.records = {FilterChange{0, false}, FilterChange{2, false}}},
                     {.sequence = 8});
  ledger = decode_checkpoint(encode(ledger)).value();
  monitor.restore_exclusion(0, {.run = 1, .sequence = 7}, ledger);
  monitor.restore_exclusion(1, {.run = 1, .sequence = 7}, ledger);
  monitor.restore_exclusion(2, {.run = 1, .sequence = 8}, ledger);
  EXPECT_TRUE(filters.get_filter(2).is_excluded(Exclusion::kFailing));
  EXPECT_FALSE(filters.get_filter(0).is_excluded(Exclusion::kFailing));
  EXPECT_TRUE(filters.get_filter(1).is_excluded(Exclusion::kFailing));
  RecordingTransport transport;
  monitor.send_exclusions({.epoch = 1, .run = 1}, transport);
  const auto messages = transport.take_addressed_messages<FilterExclusion>();
  ASSERT_THAT(messages, ElementsAre(testing::Key(0)));
  EXPECT_EQ(messages[0].second.run, 0);
}

TEST(QualityMonitorTest, exclude_no_filter_for_events_that_fail_everywhere) {
  check_property([] {
    Farm farm(draw_between(1, 8), *rc::gen::arbitrary<bool>());
    const auto burst_end = draw_between(100, 4000);
    farm.decide_events(5000, [&](uint16_t, EventNumber event) {
      return (event >= 100 && event < burst_end) || event % 97 == 0;
    });
    RC_ASSERT(farm.find_failing_filters().empty());
  });
  Farm farm(4, true);
  farm.decide_events(100'000, [](uint16_t, EventNumber) { return true; });
  EXPECT_THAT(farm.find_failing_filters(), IsEmpty());
}

TEST(QualityMonitorTest, suspect_no_filter_for_flagged_events_with_an_earlier_verdict) {
  Farm farm(4, false);
  farm.kept_paths = 1;
  EXPECT_EQ(farm.decide_events(20'000, [](uint16_t filter, EventNumber) { return filter == 0; }),
            5000);
}

TEST(QualityMonitorTest, count_events_that_lack_only_masked_sources_as_selected) {
  FilterTable filters(1);
  QualityMonitor monitor(filters);
  BlockOutcome outcome{.event_count = 6};
  for (uint32_t index = 0; index < 5; ++index) outcome.kept.push_back({index, kEventIncomplete});
  outcome.missing = {{0, MissingReason::kLost, 2, 2},
                     {1, MissingReason::kMasked, 0, 6},
                     {2, MissingReason::kCorrupt, 1, 2}};
  monitor.handle_commit({.records = {outcome}});
  ClusterStatus status{.counts = {.accepted = 100, .rejected = 10, .incomplete = 5}};
  monitor.fill_reports(status);
  EXPECT_EQ(status.selected_events, 112);
}

}  // namespace
}  // namespace talvik
