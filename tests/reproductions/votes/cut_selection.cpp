// A selection whose path `jet` fires if any of the parameter tables `cuts` matches: the event
// number is a multiple of its `divisor`, and below its optional `end_event`.
//   -DHASH_PARAMETERS   appends a hash of context.parameters to the version.
#include <array>
#include <cstdio>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <talvik/selection.hpp>

namespace {

constexpr std::array kPathNames{"jet"};

class CutSelection {
 public:
  explicit CutSelection(const talvik_selection_context& context)
      : cuts_(nlohmann::json::parse(context.parameters).at("cuts")) {
#ifdef HASH_PARAMETERS
    version_ += "+" + std::to_string(std::hash<std::string>()(context.parameters));
#endif
    std::fputs(("cuts=" + cuts_.dump() + "\n").c_str(), stderr);
  }

  const char* get_version() const { return version_.c_str(); }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    for (const nlohmann::json& cut : cuts_) {
      if (event.event % cut.at("divisor").get<uint64_t>() == 0 &&
          event.event < cut.value("end_event", UINT64_MAX)) {
        output.fire_path(0);
      }
    }
  }

 private:
  nlohmann::json cuts_;
  std::string version_ = "1.0";
};

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static constexpr talvik_selection_plugin_v2 kPlugin = [] {
    auto plugin = talvik::make_selection_plugin_v2<CutSelection>("cuts", "1.0", kPathNames);
    plugin.describe = [](void* instance, talvik_selection_description* description) {
      description->version = static_cast<CutSelection*>(instance)->get_version();
    };
    return plugin;
  }();
  return &kPlugin;
}
