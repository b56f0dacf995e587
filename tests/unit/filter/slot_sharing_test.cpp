// The two ends of an event that is selected in another filter of its pool.
#include <gmock/gmock.h>

#include "roles/filter/pool/slot_borrower.h"
#include "roles/filter/pool/slot_lender.h"
#include "support/recording_transport.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

constexpr uint64_t kSelectionId = 5;
constexpr uint64_t kDescriptionId = 6;
constexpr Duration kTimeout = 90ms;
constexpr size_t kMemorySize = 4096;

/// Two slots, whose events end when the test says so.
class ManualSelection final : public SelectionPool {
 public:
  MutableByteView get_event_memory() override { return memory_; }
  void set_selections(const SelectionRequest& /*request*/) override {}
  const SelectionStatus& get_status() const override { return status_; }
  SelectionDescription get_description(uint64_t /*selection_id*/) const override { return {}; }
  uint32_t get_slot_count() const override { return 2; }
  JobId submit(SelectionJob job, Callback callback) override {
    jobs.emplace_back(std::move(job), std::move(callback));
    return jobs.size() - 1;
  }
  void cancel_events(JobId job, uint32_t /*first_index*/, uint32_t /*end_index*/) override {
    cancelled_jobs.push_back(job);
  }

  void end_job(JobId id, EventResult result = {}, Time now = {}) {
    const auto [job, callback] = jobs.at(id);
    result.event_index = job.event_indices.at(0);
    callback({&result, 1}, now);
  }

  std::vector<std::pair<SelectionJob, Callback>> jobs;
  std::vector<JobId> cancelled_jobs;

 private:
  alignas(64) std::array<uint8_t, kMemorySize> memory_{};
  SelectionStatus status_{0, {{kSelectionId, SelectionState::kReady, kDescriptionId}}};
};

class SlotSharingTest : public testing::Test {
 protected:
  RecordingTransport transport;
  ManualSelection selection;
  LocalSlots slots{kTimeout, 250ms, selection};
};

/// The builder is filter 0. The filters 1 and 2 offer two slots each.
class SlotBorrowerTest : public SlotSharingTest {
 protected:
  SlotBorrowerTest() {
    for (const uint16_t filter : {1, 2}) peers.add_peer(filter);
    for (const uint16_t filter : {0, 1, 2}) peers.set_slot_count(filter, 2);
  }

  SlotBorrower::JobId submit_events(EventNumber first_event, uint32_t count) {
    SelectionJob job{1, first_event, count};
    job.selection_id = kSelectionId;
    for (uint32_t index = 0; index < count; ++index) job.event_indices.push_back(index);
    return borrower.submit(job, kDescriptionId, true, [=, this](auto ended, SlotOwner owner, Time) {
      const EventNumber event = first_event + ended.front().event_index;
      if (ended.front().is_abandoned) return abandoned_events.push_back(event);
      verdicts.emplace_back(event, owner);
    });
  }

  SelectionTask send_event(uint16_t filter) {
    borrower.use_slots({&filter, 1}, {});
    return transport.take_messages<SelectionTask>().at(0);
  }

  void answer_task(uint16_t filter, const SelectionTask& task, bool is_refused = false) {
    EXPECT_TRUE(borrower.handle_result(filter, {task.id, is_refused}, {}));
  }

  /// Returns the filters that have become silent.
  std::vector<uint16_t> check_peers(int check_count) {
    std::vector<uint16_t> filters;
    for (int check = 0; check < check_count; ++check) {
      filters = peers.check_peers([](const auto& peer) { return peer.used_count > 0; },
                                  peers.get_check_time() + kTimeout);
    }
    return filters;
  }

  PoolPeers peers{0, kTimeout, transport};
  SlotBorrower borrower{100, transport, slots, peers};
  std::vector<std::pair<EventNumber, SlotOwner>> verdicts;
  std::vector<EventNumber> abandoned_events;
};

TEST_F(SlotBorrowerTest, send_oldest_event_first_and_name_its_filter) {
  submit_events(20, 1);
  submit_events(10, 1);
  const SelectionTask task = send_event(2);
  EXPECT_EQ(task.event, 10);
  send_event(1);
  EXPECT_EQ(borrower.find_oldest_slot_owner(), 2);
  answer_task(1, task);
  EXPECT_THAT(verdicts, IsEmpty());
  answer_task(2, task);
  answer_task(2, task);
  EXPECT_THAT(verdicts, ElementsAre(Pair(10, SlotOwner{2})));
}

TEST_F(SlotBorrowerTest, take_first_verdict_of_repeated_event) {
  submit_events(10, 1);
  const SelectionTask first_task = send_event(1);
  borrower.recall_events(1, true);
  const SelectionTask second_task = send_event(2);
  answer_task(1, first_task);
  answer_task(2, second_task);
  EXPECT_THAT(verdicts, ElementsAre(Pair(10, SlotOwner{1, true})));
  EXPECT_FALSE(borrower.has_jobs());
  for (const SlotUse& use : borrower.create_demand().filters) EXPECT_EQ(use.used_count, 0);
}

TEST_F(SlotBorrowerTest, end_no_event_that_an_own_slot_still_reads) {
  submit_events(10, 1);
  const SelectionTask task = send_event(1);
  borrower.recall_events(1, true);
  borrower.use_slots(std::array<uint16_t, 1>{0}, {});
  answer_task(1, task);
  EXPECT_THAT(verdicts, IsEmpty());
  selection.end_job(0);
  EXPECT_THAT(verdicts, ElementsAre(Pair(10, SlotOwner{0, true})));
}

TEST_F(SlotBorrowerTest, select_event_in_own_slot_after_third_refusal) {
  submit_events(10, 1);
  for (const uint16_t filter : {1, 2, 1}) {
    EXPECT_THAT(selection.jobs, IsEmpty());
    answer_task(filter, send_event(filter), true);
  }
  EXPECT_FALSE(borrower.has_waiting_events());
  selection.end_job(0);
  EXPECT_THAT(verdicts, ElementsAre(Pair(10, SlotOwner{0})));
}

TEST_F(SlotBorrowerTest, return_each_event_of_cancelled_job_once) {
  const SlotBorrower::JobId job = submit_events(10, 3);
  const SelectionTask task = send_event(1);
  send_event(2);
  borrower.cancel_job(job);
  borrower.advance({});
  EXPECT_THAT(abandoned_events, ElementsAre(12));
  answer_task(1, task, true);
  borrower.recall_events(2, false);
  borrower.advance({});
  EXPECT_THAT(abandoned_events, ElementsAre(12, 11, 10));
  EXPECT_FALSE(borrower.has_jobs());
}

TEST_F(SlotBorrowerTest, abandon_events_that_exceed_the_remaining_slots) {
  submit_events(10, 4);
  peers.remove_peer(1);
  borrower.recall_events(1, false);
  borrower.advance({});
  EXPECT_THAT(abandoned_events, IsEmpty());
  peers.remove_peer(2);
  borrower.recall_events(2, false);
  borrower.advance({});
  EXPECT_THAT(abandoned_events, SizeIs(4));
}

TEST_F(SlotBorrowerTest, refuse_malformed_verdict) {
  submit_events(10, 1);
  const SelectionTask task = send_event(1);
  EXPECT_FALSE(borrower.handle_result(1, {.id = task.id, .fired_paths = {3, 2}}, {}));
  EXPECT_FALSE(borrower.handle_result(1, {.id = task.id, .products = {1}}, {}));
  EXPECT_THAT(verdicts, IsEmpty());
}

TEST_F(SlotBorrowerTest, report_transit_time_without_the_wait_in_the_lender) {
  submit_events(10, 1);
  ASSERT_TRUE(borrower.handle_result(
      1, {.id = send_event(1).id, .selection_time = 80ms, .hold_time = 100ms}, Time(141ms)));
  EXPECT_EQ(borrower.create_demand().transit_percent, 51);
}

TEST_F(SlotBorrowerTest, extend_timeout_while_hand_overs_are_slow) {
  const auto get_check_interval = [&] {
    peers.check_peers([](const auto&) { return false; }, {});
    return to_seconds(peers.get_check_time() - Time{});
  };
  EXPECT_NEAR(get_check_interval(), 0.03, 1e-6);
  peers.add_hand_over(100ms, 80ms);
  EXPECT_NEAR(get_check_interval(), 0.1, 1e-6);
}

TEST_F(SlotBorrowerTest, choose_no_drained_filter_as_dispatcher) {
  const std::span<const PoolPeers::Peer> members = peers.get_peers();
  for (const PoolPeers::Peer& member : members) {
    EXPECT_EQ(peers.get_dispatcher().filter, member.filter);
    peers.set_may_lend(member.filter, false);
  }
  EXPECT_EQ(peers.get_dispatcher().filter, peers.get_self());
}

TEST_F(SlotBorrowerTest, probe_whole_pool_once_one_filter_is_late) {
  submit_events(10, 1);
  send_event(1);
  check_peers(2);
  EXPECT_THAT(transport.take_addressed_messages<PoolProbe>(), ElementsAre(testing::Key(1)));
  EXPECT_EQ(peers.get_usable_slot_count(), 6);
  check_peers(1);
  EXPECT_THAT(transport.take_addressed_messages<PoolProbe>(), ElementsAre(testing::Key(2)));
  EXPECT_EQ(peers.get_reachable_slot_count(), 4);
  peers.handle_contact(2);
  EXPECT_THAT(check_peers(3), ElementsAre(1));
  peers.handle_contact(1);
  EXPECT_EQ(peers.get_reachable_slot_count(), std::nullopt);
}

class SlotLenderTest : public SlotSharingTest {
 protected:
  SlotLenderTest() { lender.set_may_lend(true); }

  void append_fragment(SourceId source, EventNumber event) {
    std::array<FragmentHeader, 2> fragment{};
    fragment[0] = {
        .payload_size = sizeof(FragmentHeader), .event = event, .run = 1, .source = source};
    fragment[0].checksum = compute_fragment_checksum(fragment[0]);
    Encoder(payload).write_bytes(view_object(fragment));
    ++task.fragment_count;
  }

  void receive_payload() {
    const Bytes body = encode(task);
    const PayloadTarget target =
        lender.get_payload_target({{Role::kFilter, 3}, SelectionTask::kType, body, payload.size()});
    if (target.action == PayloadTarget::kReceive) std::ranges::copy(payload, target.buffer);
  }

  /// Returns true if the lender refuses `task`.
  bool send_task() {
    if (!payload.empty()) receive_payload();
    lender.handle_task(3, task, {{Role::kFilter, 3}, SelectionTask::kType, {}, payload.size()}, {});
    const std::vector<SelectionResult> results = transport.take_messages<SelectionResult>();
    return !results.empty() && results[0].is_refused;
  }

  EventMemory memory{selection.get_event_memory()};
  SlotLender lender{kTimeout, transport, slots, memory};
  SelectionTask task{9, 1, 10, kSelectionId, kDescriptionId, 3};
  Bytes payload;
};

TEST_F(SlotLenderTest, return_verdict_and_free_memory) {
  append_fragment(0, 10);
  append_fragment(2, 10);
  ASSERT_FALSE(send_task());
  const auto* table = reinterpret_cast<const FragmentLocation*>(
      memory.get_base() + selection.jobs.at(0).first.table_offset);
  EXPECT_EQ(table[1].word_offset, FragmentLocation::kAbsent);
  EXPECT_EQ(table[2].payload_size, sizeof(FragmentHeader));
  EXPECT_EQ(lender.get_guest_count(), 1);
  selection.end_job(0, {.verdict = {.fired_paths = {4}, .conditions_version = "v2"}});
  const auto [builder, result] = transport.take_addressed_messages<SelectionResult>().at(0);
  EXPECT_EQ(std::tie(builder, result.id, result.conditions_version), std::tuple(3, 9, "v2"));
  EXPECT_THAT(result.fired_paths, ElementsAre(4));
  EXPECT_EQ(lender.get_guest_count() + memory.get_used_bytes(), 0);
}

TEST_F(SlotLenderTest, refuse_payload_with_any_flipped_byte) {
  append_fragment(0, 10);
  append_fragment(1, 10);
  for (uint8_t& byte : payload) {
    byte ^= 1;
    EXPECT_TRUE(send_task());
    byte ^= 1;
  }
  EXPECT_EQ(memory.get_used_bytes(), 0);
}

TEST_F(SlotLenderTest, refuse_fragment_of_other_event_or_repeated_source) {
  for (const auto& [source, event] : {std::pair(1, 11), {0, 10}, {3, 10}}) {
    payload.clear();
    task.fragment_count = 0;
    append_fragment(0, 10);
    append_fragment(source, event);
    EXPECT_TRUE(send_task());
  }
}

TEST_F(SlotLenderTest, refuse_task_of_other_selection_and_pause) {
  ++task.description_id;
  EXPECT_TRUE(send_task());
  EXPECT_EQ(lender.get_resume_time(), Time() + kTimeout);
}

TEST_F(SlotLenderTest, refuse_task_that_crossed_a_drain) {
  lender.set_may_lend(false);
  EXPECT_TRUE(send_task());
}

TEST_F(SlotLenderTest, refuse_task_beyond_memory) {
  payload.resize(kMemorySize);
  EXPECT_TRUE(send_task());
}

TEST_F(SlotLenderTest, free_partial_payload_of_closed_connection) {
  append_fragment(0, 10);
  receive_payload();
  lender.handle_disconnect(3);
  EXPECT_EQ(memory.get_used_bytes(), 0);
}

TEST_F(SlotLenderTest, return_spare_event_behind_stalled_slots) {
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(send_task());
  const Time stall_time = slots.advance({});
  EXPECT_FALSE(slots.is_stalled());
  slots.advance(stall_time);
  EXPECT_TRUE(slots.is_stalled());
  ASSERT_THAT(selection.cancelled_jobs, ElementsAre(2));
  selection.end_job(2, {.is_abandoned = true});
  EXPECT_TRUE(transport.take_messages<SelectionResult>().at(0).is_refused);
  selection.end_job(0);
  slots.advance(stall_time);
  EXPECT_FALSE(slots.is_stalled());
}

}  // namespace
}  // namespace talvik
