#include "plugin/fragment_faults.h"

#include <algorithm>

#include "base/random.h"

namespace talvik {
namespace {

void add_fault(FragmentFaults& faults, const FaultConfig& fault) {
  using enum FaultAction;
  if (fault.action == kDelayFragments) faults.delay = std::max(faults.delay, fault.delay);
  faults.drop |= fault.action == kDropFragments;
  faults.duplicate |= fault.action == kDuplicateFragments;
  faults.reorder |= fault.action == kReorderFragments;
  faults.corrupt |= fault.action == kCorruptFragments && !fault.valid_checksum;
  faults.corrupt_before_checksum |= fault.action == kCorruptFragments && fault.valid_checksum;
  faults.misnumber |= fault.action == kMisnumberFragments;
}

}  // namespace

bool is_fragment_fault(const FaultConfig& fault) {
  using enum FaultAction;
  constexpr std::array kActions{kDelayFragments,   kDropFragments,    kDuplicateFragments,
                                kReorderFragments, kCorruptFragments, kMisnumberFragments};
  return std::ranges::find(kActions, fault.action) != kActions.end();
}

void FragmentFaultSchedule::load_run(RunNumber run) {
  run_ = run;
  windows_.clear();
  Duration latest_end{};
  for (const FaultConfig& fault : expand_faults(config_, run)) {
    if (!is_fragment_fault(fault)) continue;
    std::vector<bool> sources(config_.cluster.readouts);
    for (const NodeId node : select_nodes(config_, fault.target)) {
      if (node.role == Role::kReadout) sources.at(node.index) = true;
    }
    latest_end = std::max(latest_end, fault.length ? fault.at + *fault.length : Duration::max());
    windows_.push_back({fault, std::move(sources), latest_end});
  }
}

FragmentFaults FragmentFaultSchedule::find_faults(SourceId source, const talvik_trigger& trigger) {
  if (run_ != trigger.run) load_run(trigger.run);
  FragmentFaults faults;
  const Duration time(trigger.time_ns);
  const auto first_open = std::ranges::upper_bound(windows_, time, {}, &Window::latest_end);
  for (const Window& window : std::span(first_open, windows_.end())) {
    const FaultConfig& fault = window.fault;
    if (time < fault.at) break;
    if (!window.sources[source] || (fault.length && time - fault.at >= *fault.length)) continue;
    const uint64_t window_seed = combine_seeds(config_.scenario.seed, &window - windows_.data());
    Random random(combine_seeds(combine_seeds(window_seed, trigger.run),
                                combine_seeds(trigger.event, source)));
    if (random.draw_uniform() < fault.fraction) add_fault(faults, fault);
  }
  return faults;
}

void damage_fragment(FragmentHeader& fragment, const FragmentFaults& faults) {
  Random random(fragment.checksum);
  const auto flip_payload_bit = [&] {
    const uint64_t bit = random.draw_below(uint64_t{8} * fragment.payload_size);
    reinterpret_cast<uint8_t*>(&fragment + 1)[bit / 8] ^= 1U << (bit % 8);
  };
  if (faults.corrupt_before_checksum && fragment.payload_size > 0) flip_payload_bit();
  if (faults.misnumber) {
    constexpr std::array<int64_t, 4> kOffsets{1, -1, 7, 1 << 24};
    fragment.event += kOffsets[random.draw_below(kOffsets.size())];
  }
  if (faults.corrupt_before_checksum || faults.misnumber) {
    fragment.checksum = compute_fragment_checksum(fragment);
  }
  if (faults.corrupt && fragment.payload_size > 0) flip_payload_bit();
  if (faults.corrupt && fragment.payload_size == 0) fragment.checksum ^= 1;
}

}  // namespace talvik
