// A selection that does what each event's payload says. Its parameters are "directory", where it
// appends "EVENT PID" to the file "attempts" at each call, "create" ("throw" or "abort"), and
// "scripts", which replaces the payloads by pairs of event number and Script.
#include "scripted_selection.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "talvik/plugin.hpp"

namespace talvik {
namespace {

class ScriptedSelection {
 public:
  explicit ScriptedSelection(const talvik_plugin_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    directory_ = parameters.value("directory", "");
    if (parameters.contains("scripts")) scripts_ = parameters["scripts"].get<ScriptMap>();
    if (parameters.value("create", "") == "throw") throw std::runtime_error("no calibration file");
    if (parameters.value("create", "") == "abort") std::abort();
  }

  uint64_t select_event(const talvik_event& event) const {
    std::ofstream(directory_ / "attempts", std::ios::app) << event.event << ' ' << getpid() << '\n';
    auto* payload = static_cast<volatile uint8_t*>(const_cast<void*>(event.fragments[0].payload));
    const auto script = scripts_ ? find_script(event.event) : static_cast<Script>(payload[0]);
    if (script == Script::kThrow) throw std::runtime_error("scripted exception");
    if (script == Script::kAbort) std::abort();
    if (script == Script::kWriteToPayload) payload[1] = 0;
    if (script == Script::kExit) _exit(0);
    if (script == Script::kKillWorker) raise(SIGKILL);
    while (script == Script::kHang) pause();
    while (script == Script::kWaitForGate && !exists(directory_ / "gate")) usleep(1000);
    return scripts_ ? 0 : payload[1];
  }

 private:
  using ScriptMap = std::map<uint64_t, Script>;

  Script find_script(uint64_t event) const {
    const auto script = scripts_->find(event);
    return script == scripts_->end() ? Script::kReturn : script->second;
  }

  std::filesystem::path directory_;
  std::optional<ScriptMap> scripts_;
};

constexpr std::array<const char*, 4> kPathNames{"bit0", "bit1", "bit2", "bit3"};
constexpr auto kPlugin = make_selection_plugin<ScriptedSelection>("scripted", "2.5", kPathNames);

}  // namespace
}  // namespace talvik

const talvik_selection_plugin* talvik_get_selection_plugin() { return &talvik::kPlugin; }
