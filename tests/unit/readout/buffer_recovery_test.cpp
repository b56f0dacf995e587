#include "roles/readout/buffer_recovery.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/random.h"
#include "unit/readout/buffer_memory.h"
#include "unit/readout/queue_source.h"

namespace talvik {
namespace {

/// What one process has on a BufferMemory.
struct BufferProcess {
  explicit BufferProcess(const BufferMemory& memory, EventNumber first_event = 0,
                         SourceId source_id = 0)
      : max_payload_size(memory.layout.get_max_fragment_size() - sizeof(FragmentHeader)),
        pool(memory.bytes, memory.layout),
        recovery(memory.bytes, memory.layout, source_id),
        buffer({.max_payload_size = max_payload_size, .source_timeout = 1h, .gap_timeout = 1h},
               source, pool, released, raw, kRun, first_event, recovery.recover_fragments(pool)) {
    source.max_payload_size = max_payload_size;
    recovery.write_header({.run = kRun});
  }

  void read_fragments(EventNumber first, EventNumber end, size_t size = kMaxPayload) {
    source.add_fragments(first, end, size);
    release_events({});  // Updates the limits.
    while (buffer.read_fragments({}, Time()).has_more_input) {
    }
  }
  void release_events(const ReleaseState& state) {
    buffer.release_events(released.add_state(state), Time());
  }
  bool holds_fragment(EventNumber event) const {
    const ByteView fragment = buffer.find_fragment(event, get_stamp(event)).bytes;
    return !fragment.empty() && RecoveredFragments(kRun, 0).is_intact(event, fragment) &&
           reinterpret_cast<const FragmentHeader*>(fragment.data())->trigger_time_ns ==
               get_stamp(event).count();
  }
  size_t count_fragments(EventNumber first, EventNumber end) const {
    size_t count = 0;
    for (EventNumber event = first; event < end; ++event) count += holds_fragment(event) ? 1 : 0;
    return count;
  }

  uint32_t max_payload_size;
  QueueSource source{{.needs_triggers = false}};
  ChunkPool pool;
  BufferRecovery recovery;
  ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer;
};

TEST(BufferRecoveryTest, find_fragments_on_both_sides_of_the_position_and_keep_the_credit) {
  const BufferMemory memory(128 * kMaxFragment, kMaxFragment);
  BufferProcess(memory).read_fragments(0, 50);
  BufferProcess process(memory, 40);
  EXPECT_EQ(process.buffer.get_resolved_below(), 50);
  EXPECT_EQ(process.buffer.get_credit_limit(), 128);
  process.read_fragments(50, 128);
  EXPECT_EQ(process.count_fragments(0, 128), 128);
  process.release_events({128});
  EXPECT_EQ(process.pool.get_held_bytes(), 0);
  EXPECT_EQ(BufferProcess(memory, 128).count_fragments(0, 128), 0);
}

TEST(BufferRecoveryTest, find_no_discarded_fragment) {
  const BufferMemory memory(128 * kMaxFragment, kMaxFragment);
  BufferProcess first(memory);
  first.read_fragments(0, 10);
  first.buffer.discard_from(5);
  EXPECT_EQ(BufferProcess(memory, 10).count_fragments(0, 10), 5);
}

TEST(BufferRecoveryTest, find_spilled_and_conflicting_fragments) {
  const BufferMemory memory(8 * kMaxFragment, kMaxFragment);
  BufferProcess first(memory);
  first.buffer.expect_gaps(Time());
  first.source.add_fragment(0).trigger_time_ns = -1;
  first.buffer.mark_requested(20, Time());
  first.read_fragments(0, 20);
  ASSERT_GT(first.pool.get_spilled_slot_count(), 0);
  EXPECT_EQ(BufferProcess(memory, 20).count_fragments(0, 20), 20);
}

TEST(BufferRecoveryTest, find_nothing_of_another_source_or_layout) {
  BufferMemory memory(128 * kMaxFragment, kMaxFragment);
  BufferProcess(memory).read_fragments(0, 10);
  EXPECT_EQ(BufferProcess(memory, 10, 1).pool.get_held_bytes(), 0);
  BufferProcess(memory).read_fragments(0, 10);
  ++memory.layout.get_header(memory.bytes).layout.version;
  EXPECT_EQ(BufferProcess(memory, 10).pool.get_held_bytes(), 0);
}

TEST(BufferRecoveryTest, lose_only_a_damaged_fragment_and_accept_an_early_one_again) {
  const BufferMemory memory(128 * kMaxFragment, kMaxFragment);
  BufferProcess(memory).read_fragments(0, 10);
  for (const size_t event : {2, 8}) memory.bytes[event * kMaxFragment + 40] ^= 1;
  BufferProcess process(memory, 5);
  EXPECT_EQ(process.buffer.find_fragment(2).state, FragmentLookup::kLost);
  EXPECT_EQ(process.buffer.find_fragment(8).state, FragmentLookup::kPending);
  process.read_fragments(8, 9);
  EXPECT_EQ(process.count_fragments(0, 10), 9);
}

TEST(BufferRecoveryTest, stay_usable_after_any_damage_to_the_directories) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    Random random(seed);
    const BufferMemory memory(128 * kMaxFragment, kMaxFragment);
    BufferProcess(memory).read_fragments(0, 100, random.draw_below(kMaxPayload));
    // From the entry counts to the end of the base's directories.
    auto* start = reinterpret_cast<uint8_t*>(&memory.layout.get_header(memory.bytes) + 1);
    const uint8_t* end = memory.layout.get_directories_from(memory.bytes, 1 << 20).data();
    for (uint64_t count = uint64_t{1} << seed % 12; count > 0; --count)
      start[random.draw_below(end - start)] ^= 1U << random.draw_below(8);
    BufferProcess process(memory, 100);
    for (EventNumber event = 0; event < 100; ++event) {
      ASSERT_TRUE(process.holds_fragment(event) ||
                  process.buffer.find_fragment(event).state == FragmentLookup::kLost);
    }
    process.release_events({100});
    ASSERT_EQ(process.pool.get_held_bytes(), 0) << seed;
    process.read_fragments(100, 200);
    ASSERT_EQ(process.count_fragments(100, 200), 100) << seed;
  }
}

TEST(BufferRecoveryTest, use_the_extension_last_and_find_its_fragments) {
  const BufferMemory memory(128 * kMaxFragment, kMaxFragment, 1024 * kMaxFragment);
  BufferProcess first(memory);
  EXPECT_EQ(first.buffer.get_credit_limit(), 128);
  first.pool.set_usable_size(512 * kMaxFragment);
  first.buffer.set_extended_count(512);
  first.read_fragments(0, 100);
  EXPECT_EQ(first.buffer.get_credit_limit(), 100 + 128);
  EXPECT_EQ(first.pool.get_used_size(), 128 * kMaxFragment);
  for (const EventNumber event : {100, 200}) first.read_fragments(event, event + 100);
  first.read_fragments(300, 398);

  BufferProcess second(memory, 398);
  EXPECT_EQ(second.pool.get_used_size(), 400 * kMaxFragment);
  EXPECT_EQ(second.pool.get_free_slot_count(), 0);
  EXPECT_EQ(second.count_fragments(0, 398), 398);
  second.release_events({398});
  EXPECT_EQ(second.pool.get_used_size(), 128 * kMaxFragment);
  EXPECT_EQ(second.pool.get_free_slot_count(), 128);
}

/// Runs `run_loop(progress)` in a child process, and kills that at an arbitrary instruction
/// once `progress` has grown by `min_growth`. Returns its last value.
uint64_t run_until_killed(uint64_t initial_progress, uint64_t min_growth,
                          const std::function<void(std::atomic<uint64_t>&)>& run_loop) {
  const auto shared = SharedMemory::create_memory("test", sizeof(uint64_t));
  auto& progress = *new (shared.get_bytes().data()) std::atomic<uint64_t>(initial_progress);
  const pid_t child = fork();
  check_system_call(child >= 0, "fork");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run_loop(progress);
    _exit(1);
  }
  while (progress < initial_progress + min_growth) {
    check_system_call(waitpid(child, nullptr, WNOHANG) == 0, "the loop of the child");
    std::this_thread::sleep_for(100us);
  }
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return progress;
}

TEST(BufferRecoveryTest, lose_no_fragment_to_kills_under_load) {
  constexpr EventNumber kSlowAge = 90;  // Every third event is released only at this age.
  const BufferMemory memory(64 * kMaxFragment, kMaxFragment);
  const auto read_and_release = [&](std::atomic<EventNumber>& read_end) {
    BufferProcess process(memory, read_end);
    for (EventNumber event = process.buffer.get_resolved_below();; read_end = ++event) {
      ReleaseState state{event};
      for (EventNumber slow = round_up(count_events(kSlowAge, event - 1), 3); slow < event;
           slow += 3) {
        state.undecided.push_back({slow, slow + 1});
      }
      process.release_events(state);
      process.read_fragments(event, event + 1, event % 3 == 0 ? kMaxPayload : 24);
      if (!process.holds_fragment(event)) return;
    }
  };
  EventNumber read_end = 1;
  for (int kill_count = 0; kill_count < 100; ++kill_count) {
    read_end = run_until_killed(read_end, 2 * kSlowAge, read_and_release);
    const BufferProcess process(memory, read_end);
    for (EventNumber event = round_up(read_end - kSlowAge, 3); event < read_end; event += 3)
      ASSERT_TRUE(process.holds_fragment(event)) << event << " of " << read_end;
  }
}

TEST(BufferRecoveryTest, lose_no_fragment_to_a_kill_while_it_overwrites_itself) {
  constexpr size_t kPayloadSize = 64 << 10;
  for (int kill_count = 0; kill_count < 50; ++kill_count) {
    const BufferMemory memory(8 * get_fragment_size(kPayloadSize), get_fragment_size(kPayloadSize));
    // Each of the two chunks gets an empty fragment and three large ones, which then move by the
    // size of the empty one. The progress is odd while the large ones are held.
    const uint64_t progress = run_until_killed(0, 6, [&](std::atomic<uint64_t>& step_count) {
      for (;; ++step_count) {
        memory.layout.get_header(memory.bytes) = {};
        BufferProcess process(memory);
        for (EventNumber event = 0; event < 8; ++event)
          process.read_fragments(event, event + 1, event % 4 == 0 ? 0 : kPayloadSize);
        ++step_count;
        process.release_events({5, {{1, 4}}});
        FragmentBuffer::Contents contents = process.buffer.take_contents();
        process.pool.compact_chunks(contents.index, true);
      }
    });
    if (progress % 2 == 0) continue;
    const BufferProcess process(memory, 8);
    ASSERT_EQ(process.count_fragments(1, 4), 3);
    ASSERT_EQ(process.count_fragments(5, 8), 3);
  }
}

/// Compacts the chunks of `process`, and exits with 0 at the first write to the page of `address`.
void compact_until_write(BufferProcess& process, uint8_t* address) {
  const auto page_size = static_cast<size_t>(getpagesize());
  uint8_t* page = address - reinterpret_cast<uintptr_t>(address) % page_size;
  check_system_call(mprotect(page, page_size, PROT_READ) == 0, "mprotect");
  std::signal(SIGSEGV, [](int /*signal*/) { _exit(0); });
  FragmentBuffer::Contents contents = process.buffer.take_contents();
  process.pool.compact_chunks(contents.index, true);
}

TEST(BufferRecoveryTest, lose_no_fragment_to_a_kill_during_a_move_while_the_spill_area_is_full) {
  constexpr size_t kPayloadSize = 256 << 10;
  constexpr size_t kFragmentSize = get_fragment_size(kPayloadSize);
  for (size_t moved_count = 0; moved_count < 3; ++moved_count) {
    const BufferMemory memory(8 * kFragmentSize, kFragmentSize);
    BufferProcess first(memory);
    for (EventNumber event = 0; event < 8; ++event)
      first.read_fragments(event, event + 1, event % 4 == 0 ? 0 : kPayloadSize);
    first.release_events({1});
    const Bytes filler(kFragmentSize);
    while (!first.pool.get_spill_area().add_copy(0, filler).empty()) {
    }
    uint8_t* middle = &memory.bytes[moved_count * kFragmentSize + kFragmentSize / 2];
    ASSERT_EXIT(compact_until_write(first, middle), testing::ExitedWithCode(0), "");
    EXPECT_EQ(BufferProcess(memory, 8).count_fragments(1, 8), 7) << moved_count;
    EXPECT_EQ(BufferProcess(memory, 8).count_fragments(1, 8), 7) << moved_count;
  }
}

}  // namespace
}  // namespace talvik
