#pragma once

#include "random_draws.h"

namespace talvik {

/// What the built-in selection does with one event, beside its algorithm.
struct SelectionDraw {
  double accept_fraction = 0;
  bool crashes = false;
  bool hangs = false;
  bool throws = false;
  Duration extra_time{};
};

/// Draws the same behaviour for an event in every process.
class SelectionSampler {
 public:
  explicit SelectionSampler(SelectionParameters parameters)
      : parameters_(std::move(parameters)),
        time_factors_(parameters_.extra_time.distribution, parameters_.extra_time.sigma) {}

  const SelectionParameters& get_parameters() const { return parameters_; }

  /// Reads no fragment of `event`, whose payloads have `event_size` bytes.
  SelectionDraw draw_behaviour(const talvik_event& event, uint64_t event_size) const {
    Random trigger_random = make_trigger_random(parameters_.seed, event.run, event.trigger_time_ns);
    SelectionDraw draw{draw_mixture(trigger_random, parameters_.class_accept_fractions,
                                    parameters_.accept_fraction)};
    for (const TimedValue& entry : parameters_.timed_accept_fractions) {
      if (entry.contains(event.trigger_time_ns)) draw.accept_fraction = entry.value;
    }
    Random random(combine_seeds(trigger_random.draw_bits(), parameters_.seed));
    // Only an explicit list of failing events uses the event number; the algorithm never does.
    const auto draw_failure = [&](const FailureParameters& failure) {
      return random.draw_uniform() < failure.fraction ||
             std::ranges::find(failure.events, event.event) != failure.events.end();
    };
    draw.crashes = draw_failure(parameters_.crashes);
    draw.hangs = draw_failure(parameters_.hangs);
    draw.throws = draw_failure(parameters_.throws);
    const ExtraTimeParameters& model = parameters_.extra_time;
    const double mean_ns = draw_mixture(random, model.tail_means_ns, model.mean_ns);
    const double time_ns = mean_ns * time_factors_.draw_factor(random) +
                           model.ns_per_byte * static_cast<double>(event_size);
    draw.extra_time = Duration(std::min(static_cast<int64_t>(time_ns), model.max_ns));
    return draw;
  }

 private:
  SelectionParameters parameters_;
  FactorDistribution time_factors_;
};

}  // namespace talvik
