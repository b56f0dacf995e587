// A selection whose paths each fire for the share of the events that the parameter of their name
// gives. Every product repeats the event number. It sleeps for about `sleep_ms`, with the
// distribution of scenarios/production_farm.toml.
#include <array>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <vector>

#include "talvik/selection.hpp"

namespace {

constexpr std::array kPathNames{"physics", "scouting", "calibration"};
constexpr double kSigma = 0.4;
constexpr double kMaxFactor = 150.0 / 80;

class ScoutingSelection {
 public:
  explicit ScoutingSelection(const talvik_selection_context& context) {
    const nlohmann::json parameters = nlohmann::json::parse(context.parameters);
    for (const char* path : kPathNames) shares_.push_back(parameters.value(path, 0.0));
    product_.resize(parameters.value("product_size", 5000U) / sizeof(uint64_t));
    sleep_time_ = std::chrono::duration<double, std::milli>(parameters.value("sleep_ms", 0.0));
  }

  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, talvik::SelectionOutput output) {
    std::seed_seq seed{event.event};
    std::minstd_rand random(seed);
    std::uniform_real_distribution uniform;
    for (uint32_t path = 0; path < shares_.size(); ++path) {
      if (uniform(random) < shares_[path]) output.fire_path(path);
    }
    std::lognormal_distribution factor(-kSigma * kSigma / 2, kSigma);
    std::this_thread::sleep_for(sleep_time_ * std::min(factor(random), kMaxFactor));
    std::ranges::fill(product_, event.event);
    output.add_product("scouting.jets", product_);
    output.add_product("tracks", std::array{event.event});
  }

 private:
  std::vector<double> shares_;
  std::vector<uint64_t> product_;
  std::chrono::duration<double, std::milli> sleep_time_{};
};

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<ScoutingSelection>("scouting", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
