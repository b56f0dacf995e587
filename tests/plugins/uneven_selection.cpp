// A selection that keeps every fifth event, after the parameter `kept_event_ms`. It prints the text
// of its parameters on creation.
#include <array>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "talvik/selection.hpp"

namespace {

class UnevenSelection {
 public:
  explicit UnevenSelection(const talvik_selection_context& context)
      : kept_event_time_(nlohmann::json::parse(context.parameters).value("kept_event_ms", 0)) {
    std::cerr << "parameters=" + nlohmann::json(context.parameters).dump() + "\n";
  }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    if (event.event % 5 != 0) return;
    std::this_thread::sleep_for(kept_event_time_);
    output.fire_path(0);
  }

 private:
  std::chrono::milliseconds kept_event_time_;
};

constexpr std::array kPathNames{"jet"};
constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<UnevenSelection>("uneven", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
