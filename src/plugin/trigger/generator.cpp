#include "plugin/trigger/generator.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "plugin/trigger/schedule.h"
#include "plugin/trigger/type_schedule.h"
#include "talvik/trigger.hpp"

template <>
struct nlohmann::adl_serializer<talvik::Duration> {
  static void to_json(json& value, talvik::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, talvik::Duration& duration) {
    duration = talvik::Duration(value.get<int64_t>());
  }
};

namespace talvik {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RateStep, at, rate, ramp)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TypeFraction, id, fraction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GeneratorConfig, rate, arrivals, modulation_depth,
                                   modulation_period, steps, type_fractions)

namespace {

class Generator {
 public:
  explicit Generator(const talvik_trigger_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    parameters.get_to(config_);
    parameters.at("seed").get_to(seed_);
    types_ = {config_.type_fractions, seed_};
    if (parameters.contains("max_count"))
      config_.max_count = parameters["max_count"].get<uint64_t>();
    for (const nlohmann::json& value : parameters.at("bursts")) {
      TriggerBurst& burst = config_.bursts.emplace_back();
      value.at("at").get_to(burst.at);
      value.at("for").get_to(burst.length);
      value.at("rate").get_to(burst.rate);
      if (value.contains("every")) burst.every = value["every"].get<Duration>();
    }
  }

  int apply_transition(const talvik_trigger_transition& transition, int64_t /*now_ns*/) {
    if (transition.kind != TALVIK_TRANSITION_RESYNC) mode_ = transition.kind;
    credit_limit_ = transition.credit_limit;
    if (transition.kind == TALVIK_TRANSITION_START) {
      mode_ = TALVIK_TRANSITION_RESUME;
      counters_ = *transition.counters;
      block_length_ns_ = transition.luminosity_block_ns;
      records_.clear();
      types_.start_run(transition.run, counters_.next_event);
      schedule_.emplace(config_, seed_, transition.run);
      if (counters_.time_ns > 0) schedule_->skip_to(Duration(counters_.time_ns));
      next_time_ns_ = schedule_->draw_next_time().count();
    }
    return TALVIK_OK;
  }

  void set_credit_limit(uint64_t limit, int64_t /*now_ns*/) { credit_limit_ = limit; }

  TypeSchedule& get_types() { return types_; }

  int read_counters(talvik_trigger_counters& counters, int64_t /*now_ns*/) const {
    counters = counters_;
    return TALVIK_OK;
  }

  size_t read_records(talvik_trigger_record* records, size_t capacity) {
    const size_t count = std::min(capacity, records_.size());
    std::copy_n(records_.begin(), count, records);
    records_.erase(records_.begin(), records_.begin() + static_cast<ptrdiff_t>(count));
    return count;
  }

  // Stops at the end of a luminosity block, so that the host gets exact counters for each.
  void schedule_triggers(int64_t due_ns, int64_t horizon_ns) {
    counters_.luminosity_block = static_cast<uint32_t>(counters_.time_ns / block_length_ns_);
    counters_.luminosity_block_start_ns = counters_.luminosity_block * block_length_ns_;
    horizon_ns = std::min(horizon_ns, counters_.luminosity_block_start_ns + block_length_ns_);
    while (is_live() && next_time_ns_ < horizon_ns) {
      // A trigger whose type has no credit is in that type's dead time, and is no veto.
      if (const std::optional<TriggerType> type = types_.draw_type(counters_.next_event))
        records_.push_back(
            {.event = counters_.next_event++, .time_ns = next_time_ns_, .type = *type});
      counters_.time_ns = next_time_ns_ + 1;
      next_time_ns_ = schedule_->draw_next_time().count();
    }
    if (is_live()) {
      counters_.time_ns = horizon_ns;
    } else {
      veto_triggers(std::clamp(due_ns, counters_.time_ns, horizon_ns));
    }
  }

 private:
  bool is_live() const {
    return mode_ == TALVIK_TRANSITION_RESUME && counters_.next_event < credit_limit_;
  }

  void veto_triggers(int64_t end_ns) {
    for (; next_time_ns_ < end_ns; next_time_ns_ = schedule_->draw_next_time().count()) {
      if (mode_ != TALVIK_TRANSITION_PAUSE) ++counters_.vetoed_count;
    }
    counters_.dead_time_ns += end_ns - counters_.time_ns;
    counters_.time_ns = end_ns;
  }

  GeneratorConfig config_;
  uint64_t seed_ = 0;
  std::optional<TriggerSchedule> schedule_;
  TypeSchedule types_{{}, 0};
  int64_t next_time_ns_ = 0;
  int64_t block_length_ns_ = 0;
  uint32_t mode_ = TALVIK_TRANSITION_STOP;
  uint64_t credit_limit_ = 0;
  talvik_trigger_counters counters_{};
  std::deque<talvik_trigger_record> records_;
};

}  // namespace

const talvik_trigger_plugin_v2& get_generator_plugin() {
  static constexpr talvik_trigger_plugin_v2 kPlugin = [] {
    talvik_trigger_plugin_v2 plugin = make_trigger_plugin<Generator>("generator", "1");
    plugin.schedule_triggers = [](void* instance, int64_t due_ns, int64_t horizon_ns) {
      static_cast<Generator*>(instance)->schedule_triggers(due_ns, horizon_ns);
    };
    plugin.set_type_credit = [](void* instance, uint16_t type, uint64_t first_event, uint32_t count,
                                int64_t /*now_ns*/) {
      static_cast<Generator*>(instance)->get_types().set_credit(type, first_event, count);
    };
    return plugin;
  }();
  return kPlugin;
}

std::string make_generator_parameters(const GeneratorConfig& trigger, uint64_t seed) {
  nlohmann::json parameters = trigger;
  parameters["seed"] = seed;
  if (trigger.max_count) parameters["max_count"] = *trigger.max_count;
  parameters["bursts"] = nlohmann::json::array();
  for (const TriggerBurst& burst : trigger.bursts) {
    nlohmann::json value{{"at", burst.at}, {"for", burst.length}, {"rate", burst.rate}};
    if (burst.every) value["every"] = *burst.every;
    parameters["bursts"].push_back(std::move(value));
  }
  return parameters.dump();
}

}  // namespace talvik
