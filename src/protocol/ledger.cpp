#include "protocol/ledger.h"

namespace talvik {

std::string_view get_run_state_name(RunState state) {
  constexpr std::array<std::string_view, 5> kNames = {"ready", "running", "paused", "draining",
                                                      "stopped"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

}  // namespace talvik
