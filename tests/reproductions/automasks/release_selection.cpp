// A selection that leaves the decision to the library libalgorithm.so in its own directory.
// With -DKEPT_MODULUS=N, this file is that library, which keeps every Nth event.
// With N = 0, `create` fails.
#include <cstdint>

extern "C" bool is_interesting(uint64_t event);

#ifdef KEPT_MODULUS
constexpr uint64_t kModulus = KEPT_MODULUS > 0 ? KEPT_MODULUS : 1;
bool is_interesting(uint64_t event) { return KEPT_MODULUS > 0 && event % kModulus == 0; }
#else
#include <stdexcept>
#include <talvik/selection.hpp>

struct ReleaseSelection {
  explicit ReleaseSelection(const talvik_selection_context&) {
    if (!is_interesting(0)) throw std::runtime_error("libalgorithm.so failed its self-test");
  }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) {
    if (is_interesting(event.event)) output.fire_path(0);
  }
};

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static const char* const path_names[] = {"jet"};
  static const auto plugin =
      talvik::make_selection_plugin_v2<ReleaseSelection>("release", "1.0", path_names);
  return &plugin;
}
#endif
