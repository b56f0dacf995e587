// A selection that seeds a random number generator in `create`. For each event it appends one draw
// to the file that its parameter "draws" names. It is built against the headers of each release.
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#ifdef USES_ABI_1
#include "talvik/plugin.hpp"
#else
#include "talvik/selection.hpp"
#endif

namespace {

class RandomSelection {
 public:
  template <class Context>
  explicit RandomSelection(const Context& context)
      : path_(nlohmann::json::parse(context.parameters).at("draws")) {}

  /// Only the present headers put this in the table.
  void reinitialize_after_fork() { generator_.seed(std::random_device()()); }

  uint64_t select_event(const auto&... /*event_and_output*/) {
    std::ofstream(path_, std::ios::app) << generator_() << '\n';
    std::this_thread::sleep_for(
        std::chrono::milliseconds(5));  // So that several workers take events.
    return 0;
  }

 private:
  std::string path_;
  std::mt19937_64 generator_{std::random_device()()};
};

constexpr std::array<const char*, 1> kPathNames{"never"};

}  // namespace

#ifdef USES_ABI_1
const talvik_selection_plugin* talvik_get_selection_plugin() {
  static const auto plugin =
      talvik::make_selection_plugin<RandomSelection>("random", "1", kPathNames);
  return &plugin;
}
#else
const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static const auto plugin =
      talvik::make_selection_plugin_v2<RandomSelection>("random", "1", kPathNames);
  return &plugin;
}
#endif
