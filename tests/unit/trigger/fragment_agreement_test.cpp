#include "roles/trigger/device/fragment_agreement.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace talvik {
namespace {

constexpr EventNumber kCountedEnd = 100;
constexpr EventNumber kFiredEnd = 140;

using Fragments = std::vector<FragmentStamp>;  // Of one source, in their order of arrival.

int64_t get_stamp_ns(EventNumber event) { return static_cast<int64_t>(1000 * event); }

Fragments list_fragments() {
  Fragments fragments;
  for (EventNumber event = 0; event < kFiredEnd; ++event)
    fragments.push_back({event, get_stamp_ns(event)});
  return fragments;
}

/// Like a readout, it holds the first fragment with each number.
FragmentEvidence create_answer(const Fragments& fragments) {
  FragmentEvidence answer{.receives_every_trigger = true};
  answer.stamps_ns.assign(kFiredEnd, kNoStamp);
  for (const auto [number, stamp_ns] : fragments) {
    const size_t index = number - kCountedEnd;
    if (index < kFiredEnd && answer.stamps_ns[index] == kNoStamp)
      answer.stamps_ns[index] = stamp_ns;
  }
  return answer;
}

EventNumber find_end(const std::vector<FragmentEvidence>& answers,
                     int64_t max_stamp_ns = INT64_MAX) {
  std::vector<const FragmentEvidence*> pointers(answers.size());
  std::ranges::transform(answers, pointers.begin(), [](const auto& answer) { return &answer; });
  return find_agreed_end(pointers, {kCountedEnd, get_stamp_ns(kCountedEnd - 1)}, max_stamp_ns)
      .end_event;
}

TEST(FragmentAgreement, CountEveryTriggerOfHealthySources) {
  const FragmentEvidence healthy = create_answer(list_fragments());
  EXPECT_EQ(find_end({healthy, healthy}), kFiredEnd);
  EXPECT_EQ(find_end({healthy}, get_stamp_ns(119)), 120);
  EXPECT_EQ(find_end({}), kCountedEnd);
}

TEST(FragmentAgreement, EndAtLastTriggerOnWhichAllSourcesAgree) {
  const FragmentEvidence healthy = create_answer(list_fragments());
  FragmentEvidence faulty = healthy;
  faulty.stamps_ns[3] = kNoStamp;
  faulty.stamps_ns[7] += 1;
  EXPECT_EQ(find_end({healthy, healthy, faulty}), kFiredEnd);
  faulty.stamps_ns.resize(8);
  EXPECT_EQ(find_end({healthy, healthy, faulty}), kCountedEnd + 7);
}

TEST(FragmentAgreement, CompareOnlyHeldFragmentsOfPartialSource) {
  const FragmentEvidence healthy = create_answer(list_fragments());
  FragmentEvidence partial{.stamps_ns = std::vector(kFiredEnd - kCountedEnd, kNoStamp)};
  EXPECT_EQ(find_end({healthy, partial}), kFiredEnd);
  partial.stamps_ns.back() = 1;
  EXPECT_EQ(find_end({healthy, partial}), kFiredEnd - 1);
}

TEST(FragmentAgreement, AddNoEventForJumpOfEveryCounter) {
  for (const EventNumber jump_event : {kCountedEnd - 5, kCountedEnd, kCountedEnd + 5}) {
    Fragments fragments = list_fragments();
    for (FragmentStamp& fragment : std::span(fragments).subspan(jump_event)) ++fragment.event;
    const FragmentEvidence answer = create_answer(fragments);
    EXPECT_EQ(find_end({answer, answer}), std::max(jump_event, kCountedEnd));
  }
}

void inject_fault(Random& random, Fragments& fragments) {
  const size_t index = fragments.size() - 1 - random.draw_below(50);
  const uint64_t step = random.draw_below(7) - 3;
  switch (random.draw_below(6)) {
    case 0:
      fragments.erase(fragments.begin() + static_cast<ptrdiff_t>(index));
      break;
    case 1:
      std::swap(fragments[index], fragments.back());
      break;
    case 2:
      fragments[index].event += step;
      break;
    case 3:
      fragments.push_back({fragments.back().event + 1, fragments[index].stamp_ns});
      break;
    case 4:
      fragments[index].stamp_ns = fragments[index - 1].stamp_ns;
      break;
    default:
      for (FragmentStamp& fragment : std::span(fragments).subspan(index)) fragment.event += step;
  }
}

TEST(FragmentAgreement, NeverCountMoreTriggersThanFired) {
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    Random random(seed);
    Fragments common = list_fragments();
    for (uint64_t count = random.draw_below(3); count > 0; --count) inject_fault(random, common);
    std::vector<FragmentEvidence> answers(1 + random.draw_below(4));
    for (FragmentEvidence& answer : answers) {
      Fragments fragments = common;
      for (uint64_t count = random.draw_below(3); count > 0; --count)
        inject_fault(random, fragments);
      answer = create_answer(fragments);
    }
    ASSERT_LE(find_end(answers), kFiredEnd) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace talvik
