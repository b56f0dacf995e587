// A selection that does what each event's payload says. Its parameters are:
//   directory        It appends "EVENT PID" to the file "attempts" there for each event, "PID" to
//                    "creations" for each instance, and "PID" to "forks" for each forked copy.
//                    While the file "create_gate" exists, `create` waits. The files "fork_gate",
//                    "fork_throw" and "fork_abort" make reinitialize_after_fork wait or fail.
//   create           What `create` does: see acquire_resource.
//   first_select_ms  The duration of each instance's first call. The file "first_select_ms"
//                    replaces it.
//   scripts          Pairs of event number and Script, which replace the payloads.
#include "scripted_selection.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>
#include <utility>

#include "talvik/selection.hpp"

namespace talvik {
namespace {

void overwrite_task_queue(bool removes_protection) {
  std::ifstream file("/proc/self/maps");
  for (std::string line; std::getline(file, line);) {
    if (line.find("talvik-tasks") == std::string::npos) continue;
    const uintptr_t first = std::stoull(line, nullptr, 16);
    const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    void* queue = reinterpret_cast<void*>(first);  // NOLINT(*-no-int-to-ptr)
    if (removes_protection && pkey_mprotect(queue, end - first, PROT_READ | PROT_WRITE, 0) != 0)
      mprotect(queue, end - first, PROT_READ | PROT_WRITE);
    std::memset(queue, 0x55, end - first);
  }
}

class ScriptedSelection {
 public:
  explicit ScriptedSelection(const talvik_selection_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    directory_ = parameters.value("directory", "");
    if (parameters.contains("scripts")) scripts_ = parameters["scripts"].get<ScriptMap>();
    first_select_ms_ = parameters.value("first_select_ms", 0);
    std::ofstream(directory_ / "creations", std::ios::app) << getpid() << '\n';
    for (std::error_code error; exists(directory_ / "create_gate", error);) usleep(1000);
    acquire_resource(parameters.value("create", ""));
    // A file lock stands for a device that only one process can open.
    if (parameters.value("locks_device", false) &&
        lockf(creat((directory_ / "device").c_str(), 0600), F_TLOCK, 0) != 0) {
      throw std::runtime_error("the device is busy");
    }
  }

  void reinitialize_after_fork() const {
    std::ofstream(directory_ / "forks", std::ios::app) << getpid() << '\n';
    while (exists(directory_ / "fork_gate")) usleep(1000);
    if (exists(directory_ / "fork_throw")) throw std::runtime_error("no entropy source");
    if (exists(directory_ / "fork_abort")) std::abort();
  }

  void select_event(const talvik_event& event, SelectionOutput output) {
    const uint64_t paths = run_script(event);
    for (uint32_t path = 0; paths >> path != 0; ++path) {
      if ((paths >> path & 1) != 0) output.fire_path(path);
    }
  }

 private:
  using ScriptMap = std::map<uint64_t, Script>;

  uint8_t run_script(const talvik_event& event) {
    std::ofstream(directory_ / "attempts", std::ios::app) << event.event << ' ' << getpid() << '\n';
    if (std::exchange(is_first_select_, false)) {
      std::ifstream(directory_ / "first_select_ms") >> first_select_ms_;
      std::this_thread::sleep_for(std::chrono::milliseconds(first_select_ms_));
    }
    auto* payload = static_cast<volatile uint8_t*>(const_cast<void*>(event.fragments[0].payload));
    const auto script = scripts_ ? find_script(event.event) : static_cast<Script>(payload[0]);
    if (script == Script::kThrow) throw std::runtime_error("scripted exception");
    if (script == Script::kAbort) std::abort();
    if (script == Script::kWriteToPayload) payload[1] = 0;
    if (script == Script::kOverwriteQueue) overwrite_task_queue(false);
    if (script == Script::kOverwriteUnprotectedQueue) overwrite_task_queue(true);
    if (script == Script::kLeak) memory_.assign(256 << 20, 1);
    if (script == Script::kExit) _exit(0);
    if (script == Script::kCallExit) {
      static const std::filesystem::path marker = directory_ / "exit_handler";
      std::atexit([] { std::ofstream(marker).put('\n'); });
      std::exit(0);
    }
    if (script == Script::kAbortInChild) {
      if (fork() == 0) std::abort();
      wait(nullptr);
    }
    if (script == Script::kKillWorker || script == Script::kAbortInChild) raise(SIGKILL);
    while (script == Script::kHang) pause();
    while (script == Script::kWaitForGate && !exists(directory_ / "gate")) usleep(1000);
    if (uint8_t byte = 0; script == Script::kReadInput && read(descriptor_, &byte, 1) == 1)
      return byte;
    return scripts_ ? 0 : payload[1];
  }

  void acquire_resource(const std::string& action) {
    if (action == "throw") throw std::runtime_error("no calibration file");
    if (action == "abort") std::abort();
    if (action == "thread") std::thread(pause).detach();
    if (action == "timer") alarm(3600);
    if (action == "socket") descriptor_ = socket(AF_UNIX, SOCK_DGRAM, 0);
    if (action == "input") descriptor_ = open((directory_ / "input").c_str(), O_RDONLY);
    if (action == "locked_input" &&
        flock(open((directory_ / "creations").c_str(), O_RDONLY), LOCK_EX | LOCK_NB) != 0) {
      throw std::runtime_error("the input is locked");
    }
    if (action == "output") descriptor_ = creat((directory_ / "output").c_str(), 0600);
    if (action == "log")
      descriptor_ = open((directory_ / "log").c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (action == "mapping")
      std::ignore = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (action == "memory") memory_.assign(64 << 20, 1);
  }

  Script find_script(uint64_t event) const {
    const auto script = scripts_->find(event);
    return script == scripts_->end() ? Script::kReturn : script->second;
  }

  std::filesystem::path directory_;
  std::optional<ScriptMap> scripts_;
  int first_select_ms_ = 0;
  bool is_first_select_ = true;
  int descriptor_ = -1;
  std::vector<char> memory_;
};

constexpr std::array<const char*, 4> kPathNames{"bit0", "bit1", "bit2", "bit3"};
constexpr auto kPlugin = make_selection_plugin_v2<ScriptedSelection>("scripted", "2.5", kPathNames);

}  // namespace
}  // namespace talvik

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &talvik::kPlugin; }
