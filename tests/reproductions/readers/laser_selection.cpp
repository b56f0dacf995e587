// A selection whose path `laser` fires if source 3 has a payload in an event of type 4, and whose
// path `type_4` fires for each such event. As docs/trigger-types.md advises, it also keeps the
// events of an unknown type.
#include <array>
#include <talvik/selection.hpp>

namespace {

enum Path : uint8_t { kLaser, kType4, kUnknownType };
constexpr std::array kPathNames{"laser", "type_4", "unknown_type"};

struct LaserSelection {
  explicit LaserSelection(const talvik_selection_context& /*context*/) {}

  static void select_event(const talvik_event& event, talvik::SelectionOutput output) {
    if (event.trigger_type == TALVIK_UNKNOWN_TRIGGER_TYPE) output.fire_path(kUnknownType);
    if (event.trigger_type != 4) return;
    output.fire_path(kType4);
    if (event.fragments[3].payload_size > 0) output.fire_path(kLaser);
  }
};

constexpr auto kPlugin = talvik::make_selection_plugin_v2<LaserSelection>("laser", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
