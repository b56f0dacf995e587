#include "roles/trigger/device/fragment_vote.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace talvik {
namespace {

using FragmentKey = std::pair<int64_t, EventNumber>;  // The stamp and the front end's number.

// What one fragment shows if other readouts confirm it.
struct Candidate {
  EventNumber end_event = 0;
  EventNumber counted_end = 0;  // By the number of fragments before it, which no jump raises.
  bool is_consecutive = false;  // Its number follows that of the previous arrival.
  bool has_stale_stamp = false;
};
using Candidates = std::map<FragmentKey, Candidate>;

// A fragment whose event is known from a record.
struct Reference {
  size_t index = 0;  // In `latest_fragments`.
  EventNumber end_event = 0;
};

// A readout votes on a stamp if it has a fragment with it, or would have one. Returns the number of
// voters for each stamp that most of them have.
std::map<int64_t, size_t> find_majority_stamps(std::span<const FragmentEvidence* const> answers) {
  struct Votes {
    size_t holder_count = 0;
    size_t extra_voter_count = 0;
    const FragmentEvidence* last_holder = nullptr;
  };
  std::map<int64_t, Votes> votes_by_stamp;
  size_t receiving_count = 0;
  for (const FragmentEvidence* answer : answers) {
    receiving_count += answer->receives_every_trigger ? 1 : 0;
    for (const auto* fragments : {&answer->held_fragments, &answer->latest_fragments}) {
      for (const FragmentStamp fragment : *fragments) {
        Votes& votes = votes_by_stamp[fragment.stamp_ns];
        if (std::exchange(votes.last_holder, answer) == answer) continue;
        ++votes.holder_count;
        votes.extra_voter_count += answer->receives_every_trigger ? 0 : 1;
      }
    }
  }
  std::map<int64_t, size_t> voter_counts;
  for (const auto& [stamp_ns, votes] : votes_by_stamp) {
    const size_t voter_count = receiving_count + votes.extra_voter_count;
    if (2 * votes.holder_count > voter_count) voter_counts[stamp_ns] = voter_count;
  }
  return voter_counts;
}

// Whether the stamp of `fragments[index]` lies between those of the adjacent arrivals, but its
// number is none of those that they skip. Such a number says nothing about the counter.
bool is_misnumbered(std::span<const FragmentStamp> fragments, size_t index) {
  if (index == 0 || index + 1 >= fragments.size()) return false;
  const FragmentStamp previous = fragments[index - 1];
  const FragmentStamp next = fragments[index + 1];
  const auto [number, stamp_ns] = fragments[index];
  return previous.stamp_ns < stamp_ns && stamp_ns < next.stamp_ns &&
         previous.event + 1 < next.event && (number <= previous.event || number >= next.event);
}

// Whether the counter seems to jump by 1 at `reference`. That fragment may instead have the number
// of the next one, which is lost, and then a correction would omit a fired trigger.
bool has_ambiguous_jump(std::span<const FragmentStamp> fragments, const Reference& reference,
                        int64_t last_record_ns) {
  const auto [index, end_event] = reference;
  return index > 0 && index + 1 < fragments.size() && fragments[index].event == end_event &&
         fragments[index - 1].event + 2 == end_event &&
         fragments[index + 1].event == end_event + 1 &&
         fragments[index + 1].stamp_ns > last_record_ns;
}

// Only an equal stamp shows that a record is right. A stamp under several numbers may be stale, so
// it cannot show that the counter is wrong.
std::optional<Reference> find_reference(std::span<const FragmentStamp> fragments,
                                        std::span<const talvik_trigger_record> records) {
  std::map<int64_t, size_t> first_indexes;
  std::set<int64_t> repeated_stamps;
  for (size_t index = 0; index < fragments.size(); ++index) {
    const FragmentStamp fragment = fragments[index];
    const size_t first_index = first_indexes.emplace(fragment.stamp_ns, index).first->second;
    if (fragments[first_index].event != fragment.event) repeated_stamps.insert(fragment.stamp_ns);
  }
  for (size_t index = records.size(); index-- > 0;) {
    const talvik_trigger_record& record = records[index];
    const auto match = first_indexes.find(record.time_ns);
    if (match == first_indexes.end() || is_misnumbered(fragments, match->second)) continue;
    if (fragments[match->second].event == record.event || !repeated_stamps.contains(record.time_ns))
      return Reference{match->second, record.event + 1};
  }
  return std::nullopt;
}

Candidates list_held_candidates(const FragmentEvidence& answer, EventNumber first_event) {
  Candidates candidates;
  uint64_t fragment_count = answer.counted_fragment_count;
  for (const auto [number, stamp_ns] : answer.held_fragments) {
    const EventNumber counted_end = fragment_count > 0 ? first_event + fragment_count-- : 0;
    candidates[{stamp_ns, number}] = {number + 1, std::min(counted_end, number + 1)};
  }
  return candidates;
}

// One repetition of a stamp may be a misnumbered copy of the previous fragment.
bool has_stale_stamp(std::span<const FragmentStamp> fragments, size_t index) {
  return index >= 2 && fragments[index].stamp_ns <= fragments[index - 2].stamp_ns &&
         (fragments[index].event == fragments[index - 1].event + 1 ||
          fragments[index].stamp_ns == fragments[index - 1].stamp_ns);
}

// Follows one front end's counter through its latest fragments, in their order of arrival.
Candidates list_candidates(const FragmentEvidence& answer, const CountedTriggers& counted,
                           const std::map<int64_t, size_t>& majority_stamps) {
  std::vector<FragmentStamp> fragments = answer.latest_fragments;
  Candidates candidates = list_held_candidates(answer, counted.end_event);
  // The hardware may have had no credit for a higher number.
  const EventNumber plausible_end =
      std::max({counted.end_event, answer.known_end,
                answer.held_fragments.empty() ? 0 : answer.held_fragments.front().event + 1});
  EventNumber base_number = 0;  // The counter had this value for the event before `base_end`.
  EventNumber base_end = 1;
  EventNumber min_end = 0;  // Rises with each new stamp. It is 0 while no event is known.
  int64_t max_stamp_ns = counted.stamp_ns;
  const std::optional<Reference> reference = find_reference(fragments, counted.records);
  if (reference) {
    base_number = fragments[reference->index].event;
    if (has_ambiguous_jump(fragments, *reference, counted.records.back().time_ns)) --base_number;
    base_end = min_end = reference->end_event;
    max_stamp_ns = fragments[reference->index].stamp_ns;
    candidates.erase(candidates.begin(), candidates.upper_bound({max_stamp_ns, UINT64_MAX}));
  }
  EventNumber counted_end = reference ? reference->end_event : counted.end_event;
  for (size_t index = reference ? reference->index + 1 : 1; index < fragments.size(); ++index) {
    if (is_misnumbered(fragments, index)) {
      candidates.erase({fragments[index].stamp_ns, fragments[index].event});
      fragments[index].event = fragments[index - 1].event + 1;
    }
    const auto [number, stamp_ns] = fragments[index];
    const bool is_consecutive = number == fragments[index - 1].event + 1;
    const bool is_plausible = number < plausible_end;
    const bool has_majority = majority_stamps.contains(stamp_ns);
    ++counted_end;
    EventNumber end_event = EventInterval{base_number, base_end + number}.count_events();
    if (reference && number + 1 == counted_end) end_event = counted_end;  // The counter is right.
    if (stamp_ns > max_stamp_ns && has_majority &&
        (min_end > 0 || (is_consecutive && is_plausible))) {
      max_stamp_ns = stamp_ns;
      min_end = min_end > 0 ? min_end + 1 : end_event;
      base_number = number;
      base_end = end_event = is_plausible ? std::max(end_event, min_end) : min_end;
    } else if (is_consecutive && end_event == min_end + 1) {
      min_end = end_event;
    } else if (!is_plausible) {
      continue;
    }
    Candidate& candidate = candidates[{stamp_ns, number}];
    candidate.end_event = end_event;
    candidate.is_consecutive = is_consecutive;
    candidate.has_stale_stamp = has_stale_stamp(fragments, index);
    const bool is_counted = !reference && has_majority && stamp_ns < counted.end_stamp_ns &&
                            stamp_ns > fragments[index - 1].stamp_ns;
    if (!is_counted) candidate.counted_end = std::max(candidate.counted_end, counted_end);
    candidate.counted_end = std::min(candidate.counted_end, end_event);
    if (!reference) counted_end = std::max(candidate.counted_end, counted.end_event);
  }
  std::erase_if(candidates, [&](const auto& entry) {
    return entry.first.first <= counted.stamp_ns && !entry.second.has_stale_stamp;
  });
  return candidates;
}

}  // namespace

// If most readouts have a stamp, but for different events, a counter has missed a trigger or has
// jumped, and the count of fragments decides. So it does if their stamps differ. That count lacks
// lost fragments, so a number that most readouts have is a minimum, unless each has corrected it.
ProvenEnd find_majority_end(std::span<const FragmentEvidence* const> answers,
                            const CountedTriggers& counted) {
  struct Votes {
    std::map<EventNumber, std::set<const FragmentEvidence*>> holders_by_end;
    std::map<EventNumber, size_t> holder_counts_by_number;
    std::set<const FragmentEvidence*> holders;
    EventNumber counted_end = 0;
  };
  const std::map<int64_t, size_t> majority_stamps = find_majority_stamps(answers);
  std::map<int64_t, Votes> votes_by_stamp;
  std::vector<EventNumber> counted_ends;  // Of each readout that receives every trigger.
  for (const FragmentEvidence* answer : answers) {
    EventNumber counted_end = 0;
    for (const auto& [key, candidate] : list_candidates(*answer, counted, majority_stamps)) {
      Votes& votes = votes_by_stamp[key.first];
      votes.holders.insert(answer);
      ++votes.holder_counts_by_number[key.second];
      votes.holders_by_end[candidate.end_event].insert(answer);
      votes.counted_end = std::max(votes.counted_end, candidate.counted_end);
      if (candidate.is_consecutive) counted_end = std::max(counted_end, candidate.counted_end);
    }
    if (answer->receives_every_trigger) counted_ends.push_back(counted_end);
  }
  ProvenEnd result;
  for (const auto& [stamp_ns, voter_count] : majority_stamps) {
    const Votes& votes = votes_by_stamp[stamp_ns];
    if (2 * votes.holders.size() <= voter_count) continue;
    EventNumber end_event = votes.counted_end;
    for (const auto& [number, holder_count] : votes.holder_counts_by_number) {
      if (2 * holder_count > voter_count && votes.holders_by_end.contains(number + 1))
        end_event = std::max(end_event, number + 1);
    }
    for (const auto& [voted_end, holders] : votes.holders_by_end) {
      if (2 * holders.size() > voter_count) end_event = voted_end;
    }
    if (end_event > result.end_event) result = {end_event, stamp_ns};
  }
  std::ranges::sort(counted_ends);
  if (!counted_ends.empty())
    result.end_event = std::max(result.end_event, counted_ends[(counted_ends.size() - 1) / 2]);
  return result;
}

}  // namespace talvik
