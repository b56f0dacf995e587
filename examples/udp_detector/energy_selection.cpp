// A selection for the emulated detector. It keeps each calibration event, and each physics event
// whose cells exceed the pedestal by the parameter "min_energy" on average. The pedestal depends on
// the luminosity block, and comes from the file that the parameter "pedestals" names.
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>
#include <span>
#include <talvik/selection.hpp>

#include "protocol.h"

namespace udp_detector {
namespace {

enum Path : uint32_t { kEnergy, kCalibration, kUnknownType };
constexpr std::array kPathNames{"energy", "calibration", "unknown_type"};

struct Pedestal {
  std::string version;
  double value = 0;
  std::filesystem::file_time_type write_time;  // Of the file, before it was read.
};

class EnergySelection {
 public:
  explicit EnergySelection(const talvik_selection_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    parameters.at("pedestals").get_to(pedestal_path_);
    parameters.at("min_energy").get_to(min_energy_);
  }

  static void reinitialize_after_fork() {}

  std::string load_conditions(uint32_t run, uint32_t luminosity_block) {
    pedestal_ = &cache_.get_conditions(run, luminosity_block,
                                       [&] { return read_pedestal(luminosity_block); });
    cache_.prefetch_conditions(
        run, luminosity_block + 1, [=, this] { return read_pedestal(luminosity_block + 1); },
        [this](const Pedestal& next) {
          return next.write_time == std::filesystem::last_write_time(pedestal_path_);
        });
    return pedestal_->version;
  }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    if (event.trigger_type == kCalibrationType) return output.fire_path(kCalibration);
    if (event.trigger_type == TALVIK_UNKNOWN_TRIGGER_TYPE) return output.fire_path(kUnknownType);
    double sum = 0;
    double cell_count = 0;
    for (const talvik_fragment& fragment : std::span(event.fragments, event.source_count)) {
      const auto* cells = static_cast<const uint8_t*>(fragment.payload);
      sum += std::accumulate(cells, cells + fragment.payload_size, 0U);
      cell_count += fragment.payload_size;
    }
    if (sum > cell_count * (pedestal_->value + min_energy_)) output.fire_path(kEnergy);
  }

 private:
  // Each line has the first block for which it is valid, a version and a value.
  Pedestal read_pedestal(uint32_t luminosity_block) const {
    Pedestal pedestal;
    pedestal.write_time = std::filesystem::last_write_time(pedestal_path_);
    std::ifstream file(pedestal_path_);
    std::optional<Pedestal> result;
    for (uint32_t first_block = 0; file >> first_block >> pedestal.version >> pedestal.value;) {
      if (first_block <= luminosity_block) result = pedestal;
    }
    if (result && file.eof()) return *result;
    throw std::runtime_error(pedestal_path_ + " is unreadable, malformed, or lacks this block");
  }

  std::string pedestal_path_;
  double min_energy_ = 0;
  talvik::ConditionsCache<Pedestal> cache_;
  const Pedestal* pedestal_ = nullptr;
};

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<EnergySelection>("energy", "1", kPathNames);

}  // namespace
}  // namespace udp_detector

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  return &udp_detector::kPlugin;
}
