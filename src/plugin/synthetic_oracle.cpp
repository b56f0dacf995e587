#include "plugin/synthetic_oracle.h"

#include "config/trigger_types.h"
#include "plugin/fragment_faults.h"
#include "plugin/plugin_setup.h"
#include "plugin/plugin_source.h"

namespace talvik {

struct SyntheticOracle::State {
  struct Generator {
    std::unique_ptr<FragmentSource> plugin;
    AnsweredTypes answered_types;
    size_t buffer_size;
    // Uninitialized, so that only the pages of actual fragments become resident.
    std::unique_ptr<uint64_t[]> buffer;  // NOLINT(*-avoid-c-arrays)
  };

  FragmentFaultSchedule schedule;
  std::vector<Generator> generators;  // Indexed by source id.
};

SyntheticOracle::SyntheticOracle(const Config& config)
    : state_(std::make_unique<State>(State{FragmentFaultSchedule(config)})) {
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    const size_t word_count = get_fragment_size(get_payload_limit(config, source)) / 8;
    state_->generators.push_back(
        {create_plugin_source(config, source), get_answered_types(config.fragments, source),
         8 * word_count,
         std::make_unique_for_overwrite<uint64_t[]>(word_count)});  // NOLINT(*-avoid-c-arrays)
  }
}

SyntheticOracle::SyntheticOracle(SyntheticOracle&&) noexcept = default;
SyntheticOracle::~SyntheticOracle() = default;

const FragmentHeader& SyntheticOracle::generate_fragment(SourceId source,
                                                         const talvik_trigger& trigger) {
  auto& [plugin, answered_types, buffer_size, buffer] = state_->generators.at(source);
  auto* fragment = reinterpret_cast<FragmentHeader*>(buffer.get());
  if (!answered_types.contains(trigger.type)) {
    *fragment = {.event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source};
    fragment->checksum = compute_fragment_checksum(*fragment);
    return *fragment;
  }
  plugin->add_triggers({&trigger, 1}, Time{});
  read_one_fragment(*plugin, {.max_fragment_size = buffer_size}, fragment, Time{});
  if (state_->schedule.find_faults(source, trigger).corrupt_before_checksum) {
    damage_fragment(*fragment, {.corrupt_before_checksum = true});
  }
  return *fragment;
}

bool SyntheticOracle::is_destroyed_by_fault(SourceId source, const talvik_trigger& trigger) const {
  const FragmentFaults faults = state_->schedule.find_faults(source, trigger);
  return faults.drop || faults.corrupt || faults.misnumber;
}

}  // namespace talvik
