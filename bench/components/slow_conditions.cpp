// A selection that rejects every event, and whose conditions take "load_ms" to load. With the
// parameter "prefetch", it loads those of the next block ahead. See journal/conditions.md.
#include <nlohmann/json.hpp>
#include <thread>

#include "talvik/selection.hpp"

namespace {

class SlowConditions {
 public:
  explicit SlowConditions(const talvik_selection_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    load_time_ = std::chrono::milliseconds(parameters.at("load_ms").get<int>());
    parameters.at("prefetch").get_to(prefetches_);
  }

  static void reinitialize_after_fork() {}

  std::string load_conditions(uint32_t run, uint32_t luminosity_block) {
    const std::string& version = cache_.get_conditions(
        run, luminosity_block, [&] { return read_version(luminosity_block); });
    if (prefetches_) {
      cache_.prefetch_conditions(
          run, luminosity_block + 1, [=, this] { return read_version(luminosity_block + 1); },
          [](const std::string&) { return true; });
    }
    return version;
  }

  static void select_event(const talvik_event&, talvik::SelectionOutput) {}

 private:
  std::string read_version(uint32_t luminosity_block) const {
    std::this_thread::sleep_for(load_time_);
    return "v" + std::to_string(luminosity_block);
  }

  std::chrono::milliseconds load_time_{};
  bool prefetches_ = false;
  talvik::ConditionsCache<std::string> cache_;
};

constexpr std::array kPathNames{"unused"};
constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<SlowConditions>("slow_conditions", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
