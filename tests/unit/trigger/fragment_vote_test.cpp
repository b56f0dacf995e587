#include "roles/trigger/device/fragment_vote.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace talvik {
namespace {

constexpr EventNumber kFiredEnd = 200;
constexpr EventNumber kCreditLimit = 400;
constexpr int64_t kSkewNs = 1'000'000;

enum class StampFault : uint8_t { kNone, kStale, kAbsent, kCoarse, kCount };

/// The triggers below kFiredEnd have fired.
struct PowerLoss {
  explicit PowerLoss(Random& random) {
    const uint64_t max_interval_ns = uint64_t{20'000} << random.draw_below(10);
    int64_t time_ns = 1;  // Each is odd, so no coarse stamp equals it.
    for (EventNumber event = 0; event < kFiredEnd; ++event) {
      time_ns += 2 * static_cast<int64_t>(1 + random.draw_below(max_interval_ns / 2));
      triggers.push_back({event, time_ns});
    }
    recorded_end = kFiredEnd - random.draw_below(random.draw_below(2) == 0 ? 4 : 40);
    counted_end = recorded_end - random.draw_below(10);
  }

  FragmentEvidence create_answer(const std::vector<FragmentStamp>& fragments) const {
    FragmentEvidence answer{.receives_every_trigger = true, .latest_fragments = fragments};
    std::map<EventNumber, int64_t, std::greater<>> held;
    for (const auto [number, stamp_ns] : fragments) held.emplace(number, stamp_ns);
    for (const auto& [number, stamp_ns] : held) {
      if (number < counted_end || number >= kCreditLimit) continue;
      answer.held_fragments.push_back({number, stamp_ns});
      answer.counted_fragment_count += stamp_ns > triggers[counted_end - 1].time_ns ? 1 : 0;
    }
    return answer;
  }

  EventNumber find_end(const std::vector<std::vector<FragmentStamp>>& fragments_by_source) const {
    std::vector<FragmentEvidence> answers(fragments_by_source.size());
    std::vector<const FragmentEvidence*> pointers(answers.size());
    for (size_t source = 0; source < answers.size(); ++source) {
      answers[source] = create_answer(fragments_by_source[source]);
      pointers[source] = &answers[source];
    }
    const int64_t time_ns = triggers[counted_end - 1].time_ns;
    const CountedTriggers counted{counted_end, time_ns + 1, time_ns - kSkewNs,
                                  std::span(triggers).first(has_records ? recorded_end : 0)};
    return std::max(recorded_end, find_majority_end(pointers, counted).end_event);
  }

  std::vector<FragmentStamp> list_fragments(EventNumber sent_end = kFiredEnd) const {
    std::vector<FragmentStamp> fragments(sent_end);
    for (EventNumber event = 0; event < sent_end; ++event)
      fragments[event] = {event, triggers[event].time_ns};
    return fragments;
  }

  std::vector<talvik_trigger_record> triggers;
  EventNumber recorded_end = 0;
  EventNumber counted_end = 0;  // By the last accepted reading.
  bool has_records = true;      // False after a restart with an empty disk.
};

void step_counter(std::span<FragmentStamp> fragments, uint64_t step) {
  for (FragmentStamp& fragment : fragments) fragment.event += step;
}

void corrupt_stamps(std::vector<FragmentStamp>& fragments, size_t first_index, StampFault fault) {
  for (size_t index = first_index; index < fragments.size(); ++index) {
    int64_t& stamp_ns = fragments[index].stamp_ns;
    if (fault == StampFault::kStale) stamp_ns = fragments[index - 1].stamp_ns;
    if (fault == StampFault::kAbsent) stamp_ns = 0;
    if (fault == StampFault::kCoarse) stamp_ns -= stamp_ns % kSkewNs;
  }
}

// Backward, forward within the credit, or beyond it.
uint64_t draw_step(Random& random) {
  const uint64_t size = 1 + random.draw_below(random.draw_below(2) == 0 ? 3 : 100);
  return std::array{-size, size, size << 20}[random.draw_below(3)];
}

StampFault draw_stamp_fault(Random& random) {
  return static_cast<StampFault>(random.draw_below(static_cast<uint64_t>(StampFault::kCount)));
}

void check_seeds(void (*check)(Random&, PowerLoss&)) {
  for (uint64_t seed = 0; seed < 3000 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PowerLoss loss(random);
    check(random, loss);
  }
}

TEST(FragmentVote, CountExactlyIfRecordShowsCounterStep) {
  check_seeds([](Random& random, PowerLoss& loss) {
    const EventNumber sent_end = kFiredEnd - random.draw_below(4);
    const EventNumber matched_end = std::min(loss.recorded_end, sent_end) - random.draw_below(5);
    const StampFault fault = draw_stamp_fault(random);
    std::vector sources(1 + random.draw_below(4), loss.list_fragments(sent_end));
    for (std::vector<FragmentStamp>& fragments : sources) {
      const uint64_t step = random.draw_below(4) == 0 ? 0 : draw_step(random);
      step_counter(std::span(fragments).subspan(matched_end - 2 - random.draw_below(20)), step);
      corrupt_stamps(fragments, matched_end, fault);
    }
    // One repetition of a counted stamp may be a copy.
    if (fault == StampFault::kStale && matched_end + 1 == sent_end) return;
    EXPECT_EQ(loss.find_end(sources), std::max(loss.recorded_end, sent_end));
  });
}

TEST(FragmentVote, CountExactlyDespiteWrongStamps) {
  check_seeds([](Random& random, PowerLoss& loss) {
    loss.has_records = random.draw_below(2) == 0;
    std::vector sources(1 + random.draw_below(4), loss.list_fragments());
    for (std::vector<FragmentStamp>& fragments : sources) {
      const StampFault fault = draw_stamp_fault(random);
      corrupt_stamps(fragments, kFiredEnd - 2 - random.draw_below(60), fault);
    }
    EXPECT_EQ(loss.find_end(sources), kFiredEnd);
  });
}

// A jump within the credit that no record shows looks like triggers without fragments.
TEST(FragmentVote, OmitNoTriggerAfterAnyCounterStep) {
  check_seeds([](Random& random, PowerLoss& loss) {
    loss.has_records = random.draw_below(2) == 0;
    const size_t min_index = loss.has_records ? 120 : std::min(loss.counted_end + 1, kFiredEnd - 1);
    std::vector sources(1 + random.draw_below(4), loss.list_fragments());
    uint64_t max_jump = 0;
    for (std::vector<FragmentStamp>& fragments : sources) {
      const uint64_t step = draw_step(random);
      const size_t index = min_index + random.draw_below(kFiredEnd - min_index);
      step_counter(std::span(fragments).subspan(index), step);
      if (step < kCreditLimit) max_jump = std::max(max_jump, step);
    }
    EXPECT_GE(loss.find_end(sources), kFiredEnd);
    EXPECT_LE(loss.find_end(sources), kFiredEnd + max_jump);
  });
}

TEST(FragmentVote, CountExactlyDespiteLostReorderedAndRepeatedFragments) {
  check_seeds([](Random& random, PowerLoss& loss) {
    loss.has_records = random.draw_below(2) == 0;
    std::vector sources(1 + random.draw_below(4), loss.list_fragments());
    for (std::vector<FragmentStamp>& fragments : sources) {
      const auto draw_position = [&] {
        return fragments.end() - 1 - static_cast<ptrdiff_t>(random.draw_below(30));
      };
      for (uint64_t count = random.draw_below(4); count > 0; --count)
        fragments.erase(draw_position() - 1);
      for (uint64_t count = random.draw_below(4); count > 0; --count) {
        const FragmentStamp copy = *draw_position();
        fragments.insert(draw_position(), copy);
      }
      for (uint64_t count = random.draw_below(4); count > 0; --count)
        std::iter_swap(draw_position(), draw_position());
    }
    EXPECT_EQ(loss.find_end(sources), kFiredEnd);
  });
}

TEST(FragmentVote, CountExactlyIfCounterRecoversAfterLastRecord) {
  check_seeds([](Random& random, PowerLoss& loss) {
    std::vector<FragmentStamp> fragments = loss.list_fragments();
    const uint64_t step = draw_step(random);
    step_counter(std::span(fragments).first(loss.recorded_end).last(1 + random.draw_below(4)),
                 step);
    EXPECT_EQ(loss.find_end({fragments, fragments}), kFiredEnd);
  });
}

TEST(FragmentVote, CountExactlyDespiteSingleMisnumberedFragment) {
  check_seeds([](Random& random, PowerLoss& loss) {
    loss.has_records = random.draw_below(4) != 0;
    const size_t index = std::min(loss.recorded_end + 2, kFiredEnd - 2) - random.draw_below(6);
    const size_t lost_index = std::min(index + 3, kFiredEnd - 2) - random.draw_below(6);
    const uint64_t step = draw_step(random);
    std::vector sources(1 + random.draw_below(4), loss.list_fragments());
    const size_t faulty_count = random.draw_below(2) == 0 ? 1 : sources.size();
    for (size_t source = 0; source < faulty_count; ++source) sources[source][index].event += step;
    for (std::vector<FragmentStamp>& fragments : sources)
      fragments.erase(fragments.begin() + static_cast<ptrdiff_t>(lost_index));
    EXPECT_EQ(loss.find_end(sources), kFiredEnd);
  });
}

TEST(FragmentVote, CountExactlyIfOneOfTwoCountersRecovers) {
  check_seeds([](Random& random, PowerLoss& loss) {
    const size_t end_index = std::min(loss.recorded_end + 2, kFiredEnd - 1) - random.draw_below(6);
    const auto lost_distance = static_cast<ptrdiff_t>(2 + random.draw_below(40));
    const uint64_t step = draw_step(random);
    std::vector sources(2, loss.list_fragments());
    step_counter(std::span(sources[0]).first(end_index).last(1 + random.draw_below(4)), step);
    for (std::vector<FragmentStamp>& fragments : sources)
      fragments.erase(fragments.end() - lost_distance);
    EXPECT_EQ(loss.find_end(sources), kFiredEnd);
  });
}

TEST(FragmentVote, IgnoreAnyFragmentsOfMinority) {
  check_seeds([](Random& random, PowerLoss& loss) {
    loss.has_records = random.draw_below(2) == 0;
    std::vector sources(3, loss.list_fragments());
    for (uint64_t count = random.draw_below(50); count > 0; --count) {
      const int64_t stamp_ns = loss.triggers[kFiredEnd - 1 - random.draw_below(5)].time_ns;
      sources[0].push_back({kFiredEnd - 5 + random.draw_below(20),
                            stamp_ns + static_cast<int64_t>(random.draw_below(2))});
    }
    EXPECT_EQ(loss.find_end(sources), kFiredEnd);
  });
}

// Known issues: journal/bugs/new-counter-jump-before-power-loss.md.
TEST(FragmentVote, CountExactlyDespiteAmbiguousLastFragment) {
  Random random(0);
  PowerLoss loss(random);
  loss.counted_end = loss.recorded_end = kFiredEnd - 1;
  std::vector<FragmentStamp> fragments = loss.list_fragments();
  fragments.back().event += 50;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss.find_end({fragments}), kFiredEnd), "kFiredEnd");
  fragments = loss.list_fragments(kFiredEnd - 1);
  ++fragments.back().event;  // It has the stamp of the previous trigger, whose fragment is lost.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss.find_end({fragments}), kFiredEnd), "kFiredEnd");
  // After a lost fragment, either of two different last numbers may be the wrong one.
  loss.counted_end = loss.recorded_end = kFiredEnd - 2;
  fragments = loss.list_fragments();
  fragments.erase(fragments.end() - 2);
  std::vector sources(2, fragments);
  --sources[0].back().event;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss.find_end(sources), kFiredEnd), "kFiredEnd");
}

// A known issue, so the check is expected to fail. The front end misses one trigger, and its
// counter lags from then on. Then the first fragment without a record is lost.
TEST(FragmentVote, CountExactlyIfLostFragmentCancelsCounterLag) {
  Random random(0);
  PowerLoss loss(random);
  loss.counted_end = loss.recorded_end = kFiredEnd - 2;
  std::vector<FragmentStamp> fragments = loss.list_fragments();
  step_counter(std::span(fragments).last(10), UINT64_MAX);
  fragments.erase(fragments.end() - 11);
  ASSERT_EQ(loss.find_end({fragments}), kFiredEnd);
  fragments.erase(fragments.end() - 2);
  EXPECT_GE(loss.find_end({fragments}), kFiredEnd - 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss.find_end({fragments}), kFiredEnd), "kFiredEnd");
}

// A known issue, so the check is expected to fail: journal/bugs/failing-seeds-trigger.md.
TEST(FragmentVote, CountExactlyIfMisnumberedFragmentFollowsLateFragment) {
  Random random(0);
  PowerLoss loss(random);
  loss.counted_end = loss.recorded_end = kFiredEnd - 4;
  std::vector sources(2, loss.list_fragments());
  const auto misnumbered = sources[0].end() - 4;
  ++misnumbered->event;
  ASSERT_EQ(loss.find_end(sources), kFiredEnd);
  std::rotate(misnumbered - 10, misnumbered - 9, misnumbered);
  EXPECT_GE(loss.find_end(sources), kFiredEnd);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss.find_end(sources), kFiredEnd), "kFiredEnd");
}

}  // namespace
}  // namespace talvik
