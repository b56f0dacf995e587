// A selection that loads conditions from the files in its parameter "directory". It keeps the even
// events, with the product "context": the loaded run and block, and the event's block and type.
//
// The version is the word in the file "block-N", else in "filter-N" online, else "vN" for block N.
// The words "fail", "crash", "hang", "slow" and "empty" also have that effect. With
// "crash_in_select", each event crashes.
#include <array>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "talvik/selection.hpp"

namespace {

using namespace std::chrono_literals;

class ConditionsSelection {
 public:
  explicit ConditionsSelection(const talvik_selection_context& context)
      : directory_(nlohmann::json::parse(context.parameters).at("directory").get<std::string>()),
        filter_name_(context.is_offline != 0 ? "offline"
                                             : "filter-" + std::to_string(context.filter_index)) {}

  static void reinitialize_after_fork() {}

  std::string load_conditions(uint32_t run, uint32_t luminosity_block) {
    run_ = run;
    luminosity_block_ = luminosity_block;
    std::ofstream(directory_ / "loads", std::ios::app) << luminosity_block << '\n';
    std::string version = "v" + std::to_string(luminosity_block);
    std::ifstream(directory_ / filter_name_) >> version;
    std::ifstream(directory_ / ("block-" + std::to_string(luminosity_block))) >> version;
    crashes_in_select_ = version == "crash_in_select";
    if (version == "fail") throw std::runtime_error("the database does not answer");
    if (version == "crash") std::abort();
    if (version == "hang") std::this_thread::sleep_for(1h);
    if (version == "slow") std::this_thread::sleep_for(1500ms);
    return version == "empty" ? "" : version;
  }

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    if (crashes_in_select_) std::abort();
    if (event.event % 2 == 0) output.fire_path(0);
    output.add_product("context",
                       std::array<uint32_t, 4>{run_, luminosity_block_, event.luminosity_block,
                                               event.trigger_type});
  }

 private:
  std::filesystem::path directory_;
  std::string filter_name_;
  bool crashes_in_select_ = false;
  uint32_t run_ = 0;
  uint32_t luminosity_block_ = 0;
};

constexpr std::array kPathNames{"even"};
constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<ConditionsSelection>("conditions", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
