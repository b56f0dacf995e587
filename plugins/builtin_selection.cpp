// The built-in selection: the calorimeter trigger, plus configurable extra time and failures.
// Offline it takes no extra time, and reports an error where it would crash or hang.
#include <unistd.h>

#include <csignal>
#include <thread>

#include "calorimeter_trigger.h"
#include "selection_sampler.h"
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

class BuiltinSelection {
 public:
  explicit BuiltinSelection(const talvik_selection_context& context)
      : sampler_(nlohmann::json::parse(context.parameters).get<SelectionParameters>()),
        is_offline_(context.is_offline != 0) {
    if (!is_offline_)
      std::this_thread::sleep_for(Duration(sampler_.get_parameters().create_time_ns));
  }

  /// Every draw is a function of the seed and the event, so there is no state to renew.
  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, SelectionOutput output) {
    const CalorimeterSummary summary =
        trigger_.summarize_event({event.fragments, event.source_count});
    const SelectionDraw draw = sampler_.draw_behaviour(event, summary.cell_count);
    inject_failure(draw);
    if (!is_offline_) spend_extra_time(draw.extra_time);
    const uint64_t paths = apply_thresholds(summary, event.source_count, draw.accept_fraction);
    for (uint32_t path = 0; path < kCalorimeterPathNames.size(); ++path) {
      if ((paths >> path & 1) != 0) output.fire_path(path);
    }
  }

 private:
  void inject_failure(const SelectionDraw& draw) const {
    if (draw.crashes && !is_offline_) raise(SIGSEGV);
    if (draw.hangs && !is_offline_) {
      while (true) pause();
    }
    if (draw.crashes || draw.hangs || draw.throws) {
      throw std::runtime_error("the configuration fails this event");
    }
  }

  void spend_extra_time(Duration duration) const {
    if (duration <= 0ns) return;
    if (sampler_.get_parameters().extra_time.sleep) {
      std::this_thread::sleep_for(duration);
    } else {
      spin_for(duration);
    }
  }

  SelectionSampler sampler_;
  bool is_offline_;
  CalorimeterTrigger trigger_;
};

constexpr talvik_selection_plugin_v2 kPlugin =
    make_selection_plugin_v2<BuiltinSelection>("calorimeter", "1", kCalorimeterPathNames);

}  // namespace
}  // namespace talvik

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &talvik::kPlugin; }
