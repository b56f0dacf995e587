#include "testbed/faults/faulty_source.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "plugin/fragment_faults.h"
#include "plugin/plugin_setup.h"

namespace talvik {
namespace {

/// The longest time that a reordered fragment waits for its successor.
constexpr Duration kReorderTimeout = 20ms;

class FaultySource final : public FragmentSource {
 public:
  FaultySource(std::unique_ptr<FragmentSource> plugin, Config config, SourceId source)
      : plugin_(std::move(plugin)),
        config_(std::move(config)),
        schedule_(config_),
        source_(source),
        payload_limit_(get_payload_limit(config_, source)) {}

  SourceProperties get_properties() const override {
    SourceProperties properties = plugin_->get_properties();
    properties.descriptor = -1;  // A withheld fragment becomes ready without input.
    return properties;
  }
  void register_memory(MutableByteView memory) override { plugin_->register_memory(memory); }
  TransitionResult apply_transition(const talvik_transition& transition, Time now) override {
    return plugin_->apply_transition(transition, now);
  }
  SourceHealth get_health() override { return plugin_->get_health(); }

  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override {
    for (const talvik_trigger& trigger : triggers) {
      delayed_triggers_.push_back({trigger, now + schedule_.find_faults(source_, trigger).delay});
    }
  }

  size_t read_fragments(const talvik_fragment_batch& batch, Time now) override {
    forward_due_triggers(now);
    return fill_batch(batch, [&](FragmentHeader* fragment) {
      if (pop_copy(fragment, now)) return true;
      while (read_one_fragment(*plugin_, batch, fragment, now)) {
        if (fragment->payload_size > payload_limit_ || apply_faults(*fragment, now)) return true;
      }
      return false;
    });
  }

 private:
  struct DelayedTrigger {
    talvik_trigger trigger;
    Time due_time;
  };
  struct FragmentCopy {
    Bytes bytes;
    Time due_time;
  };

  // A delayed trigger also holds back the later ones, as a slow link would.
  void forward_due_triggers(Time now) {
    while (!delayed_triggers_.empty() && delayed_triggers_.front().due_time <= now) {
      plugin_->add_triggers({&delayed_triggers_.front().trigger, 1}, now);
      delayed_triggers_.pop_front();
    }
  }

  /// Returns false if `fragment` is withheld.
  bool apply_faults(FragmentHeader& fragment, Time now) {
    const FragmentFaults faults =
        schedule_.find_faults(source_, {fragment.event, fragment.trigger_time_ns, fragment.run});
    if (faults.drop) return false;
    damage_fragment(fragment, faults);
    const bool withhold = faults.reorder && copies_.empty();
    for (FragmentCopy& copy : copies_) copy.due_time = now;
    const Time due_time = withhold ? now + kReorderTimeout : now;
    if (withhold) push_copy(fragment, due_time);
    if (faults.duplicate) push_copy(fragment, due_time);
    return !withhold;
  }

  void push_copy(const FragmentHeader& fragment, Time due_time) {
    const auto* start = reinterpret_cast<const uint8_t*>(&fragment);
    copies_.push_back({Bytes(start, start + sizeof fragment + fragment.payload_size), due_time});
  }

  bool pop_copy(FragmentHeader* fragment, Time now) {
    if (copies_.empty() || copies_.front().due_time > now) return false;
    std::memcpy(fragment, copies_.front().bytes.data(), copies_.front().bytes.size());
    copies_.pop_front();
    return true;
  }

  std::unique_ptr<FragmentSource> plugin_;
  Config config_;
  FragmentFaultSchedule schedule_;
  SourceId source_;
  uint32_t payload_limit_;
  std::deque<DelayedTrigger> delayed_triggers_;
  std::deque<FragmentCopy> copies_;  // Duplicates and reordered fragments.
};

}  // namespace

std::unique_ptr<FragmentSource> add_fragment_faults(std::unique_ptr<FragmentSource> plugin,
                                                    const Config& config, SourceId source) {
  if (std::ranges::none_of(config.scenario.faults, is_fragment_fault)) return plugin;
  return std::make_unique<FaultySource>(std::move(plugin), config, source);
}

}  // namespace talvik
