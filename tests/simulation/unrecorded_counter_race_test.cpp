// Front ends with narrow counters, and trigger hardware without records.
#include <gtest/gtest-spi.h>

#include "simulation/hardware_fixture.h"
#include "talvik/counter.h"

namespace talvik::simulation {
namespace {

class UnrecordedCounterRace : public HardwareFixture {
 protected:
  static constexpr unsigned kBitCount = 10;  // The counters wrap in 512 ms.

  /// While `is_link_down`, the fragments of all sources are dropped.
  void start_narrow_counters() {
    start_hardware({"manager.source_timeout=5s", "readout.buffer_size=8MB"},
                   {.record_capacity = 0});
    get_faults().on_fragments = [this](SourceId, const talvik_fragment_batch& batch,
                                       size_t& count) {
      for (FragmentHeader* header : std::span(batch.fragments, count)) {
        if (is_link_down) dropped_events.insert(header->event);
        header->event = talvik_extend_counter(header->event, kBitCount, 0, batch.reference_event);
        header->checksum = compute_fragment_checksum(*header);
      }
      if (is_link_down) count = 0;
    };
    simulator.run_for(1s);  // Until the first wrap, no number can be a period too low.
  }

  void cut_links() {
    get_hardware().faulty_sources = UINT64_MAX;
    is_link_down = true;
  }

  /// The checkers compare each event's fragments with those of its trigger.
  void finish_outage() {
    is_link_down = false;
    simulator.run_for(2s);
    stop_run();
    const RunHistory& run = finish_test();
    EXPECT_EQ(run.decided_below, get_hardware_run().get_next_event());
    EXPECT_EQ(run.incomplete_count, dropped_events.size());
    EXPECT_FALSE(run.is_count_lower_bound);
  }

  bool is_link_down = false;
  std::set<EventNumber> dropped_events;
};

TEST_P(UnrecordedCounterRace, LoseOnlyTheOutageOfAllLinks) {
  start_narrow_counters();
  cut_links();
  simulator.run_for(std::array{400ms, 800ms, 1200ms, 6000ms}.at(GetParam()));
  finish_outage();
}

TEST_P(UnrecordedCounterRace, LoseOnlyTheOutageWhileManagerIsPaused) {
  start_narrow_counters();
  cut_links();
  Process& manager = cluster->get_process(cluster->get_leader());
  manager.pause();
  simulator.run_for(400ms * static_cast<int64_t>(1 + GetParam()));
  is_link_down = false;
  simulator.run_for(500ms);
  manager.resume();
  finish_outage();
}

TEST_P(UnrecordedCounterRace, LoseOnlyTheOutageInWhichTriggerRestarts) {
  start_narrow_counters();
  cut_links();
  simulator.run_for(300ms * static_cast<int64_t>(GetParam()));
  restart_node(kTriggerId, StopMode::kKill);
  simulator.run_for(1s);
  is_link_down = false;
  simulator.run_for(5s);  // The trigger is held while the new process waits for the fragments.
  finish_outage();
}

TEST_P(UnrecordedCounterRace, InventNoEventForJumpByWholePeriods) {
  start_narrow_counters();
  get_faults().on_counters = [](talvik_trigger_counters& counters, int&) {
    counters.next_event += (1 + GetParam() % 2) << kBitCount;
  };
  simulator.run_for(3s);
  stop_run();
  const RunHistory& run = finish_test();
  EXPECT_EQ(run.decided_below, get_hardware_run().get_next_event());
  EXPECT_EQ(run.incomplete_count, 0);
}

// Expected failure: while the trigger node is down, nothing shows the readouts how many periods
// their counters have missed, and the fragments that they number meanwhile are never checked.
class UnreadCounterRace : public UnrecordedCounterRace {
  void TearDown() override {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(simulator.get_failure(), ""), "has a wrong fragment");
  }
};

TEST_P(UnreadCounterRace, KeepNumbersIfLinksReturnWhileTriggerIsDown) {
  start_narrow_counters();
  cut_links();
  cluster->stop_node(kTriggerId, StopMode::kKill);
  simulator.run_for(400ms);
  is_link_down = false;
  simulator.run_for(1s);
  cluster->start_node(kTriggerId);
  simulator.run_for(8s);
}

INSTANTIATE_TEST_SUITE_P(Timing, UnrecordedCounterRace, testing::Range<uint64_t>(0, 4));
INSTANTIATE_TEST_SUITE_P(Timing, UnreadCounterRace, testing::Range<uint64_t>(0, 1));

}  // namespace
}  // namespace talvik::simulation
