// The built-in selection: the calorimeter trigger, plus configurable extra time and failures.
// Offline it takes no extra time, and reports an error where it would crash or hang.
#include <unistd.h>

#include <csignal>
#include <thread>

#include "calorimeter_trigger.h"
#include "random_draws.h"
#include "talvik/selection.hpp"

namespace talvik {
namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// Consumes CPU time, as a real algorithm does, so it takes longer on a contended core.
void spin_for(Duration duration) {
  const Duration end = get_thread_cpu_time() + duration;
  for (Duration remaining = duration; remaining > 0ns; remaining = end - get_thread_cpu_time()) {
    // Unlike the CPU clock, the steady clock needs no system call.
    const Time deadline = std::chrono::steady_clock::now() + remaining;
    while (std::chrono::steady_clock::now() < deadline) {
    }
  }
}

/// Only an explicit list of failing events uses the event number; the algorithm never does.
bool draw_failure(const FailureParameters& failure, const talvik_event& event, Random& random) {
  return random.draw_uniform() < failure.fraction ||
         std::ranges::find(failure.events, event.event) != failure.events.end();
}

class BuiltinSelection {
 public:
  explicit BuiltinSelection(const talvik_selection_context& context)
      : parameters_(nlohmann::json::parse(context.parameters).get<SelectionParameters>()),
        time_factors_(parameters_.extra_time.distribution, parameters_.extra_time.sigma),
        is_offline_(context.is_offline != 0) {
    if (!is_offline_) std::this_thread::sleep_for(Duration(parameters_.create_time_ns));
  }

  void select_event(const talvik_event& event, SelectionOutput output) {
    const CalorimeterSummary summary =
        trigger_.summarize_event({event.fragments, event.source_count});
    Random trigger_random = make_trigger_random(parameters_.seed, event.run, event.trigger_time_ns);
    const double accept_fraction = draw_accept_fraction(event, trigger_random);
    Random random(combine_seeds(trigger_random.draw_bits(), parameters_.seed));
    inject_failure(event, random);
    if (!is_offline_) spend_extra_time(summary.cell_count, random);
    const uint64_t paths = apply_thresholds(summary, event.source_count, accept_fraction);
    for (uint32_t path = 0; path < kCalorimeterPathNames.size(); ++path) {
      if ((paths >> path & 1) != 0) output.fire_path(path);
    }
  }

 private:
  double draw_accept_fraction(const talvik_event& event, Random& trigger_random) const {
    double fraction = draw_mixture(trigger_random, parameters_.class_accept_fractions,
                                   parameters_.accept_fraction);
    for (const TimedValue& entry : parameters_.timed_accept_fractions) {
      if (entry.contains(event.trigger_time_ns)) fraction = entry.value;
    }
    return fraction;
  }

  void inject_failure(const talvik_event& event, Random& random) const {
    const bool crashes = draw_failure(parameters_.crashes, event, random);
    const bool hangs = draw_failure(parameters_.hangs, event, random);
    const bool throws = draw_failure(parameters_.throws, event, random);
    if (crashes && !is_offline_) raise(SIGSEGV);
    if (hangs && !is_offline_) {
      while (true) pause();
    }
    if (crashes || hangs || throws) throw std::runtime_error("the configuration fails this event");
  }

  void spend_extra_time(uint64_t event_size, Random& random) const {
    const ExtraTimeParameters& model = parameters_.extra_time;
    const double mean_ns = draw_mixture(random, model.tail_means_ns, model.mean_ns);
    const double time_ns = mean_ns * time_factors_.draw_factor(random) +
                           model.ns_per_byte * static_cast<double>(event_size);
    const Duration duration(std::min(static_cast<int64_t>(time_ns), model.max_ns));
    if (duration <= 0ns) return;
    if (model.sleep) {
      std::this_thread::sleep_for(duration);
    } else {
      spin_for(duration);
    }
  }

  SelectionParameters parameters_;
  FactorDistribution time_factors_;
  bool is_offline_;
  CalorimeterTrigger trigger_;
};

constexpr talvik_selection_plugin_v2 kPlugin =
    make_selection_plugin_v2<BuiltinSelection>("calorimeter", "1", kCalorimeterPathNames);

}  // namespace
}  // namespace talvik

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &talvik::kPlugin; }
