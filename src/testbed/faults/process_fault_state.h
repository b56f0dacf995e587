// The memory that the launcher shares with the library that it preloads into a node.
#pragma once

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>

namespace talvik {

/// The environment variable that holds the path of the shared file.
inline constexpr const char* kFaultStateVariable = "TALVIK_FAULT_STATE";

struct ProcessFaultState {
  std::atomic<int64_t> sync_delay_ns = 0;
  std::atomic<int64_t> clock_offset_ns = 0;
  std::atomic<bool> disk_is_full = false;
  std::atomic<bool> disk_is_failing = false;

  // These do not change once the node has started.
  double speed = 1;
  uint16_t relayed_port = 0;  ///< Unless it is 0, a bind to it goes to `replacement_port`.
  uint16_t replacement_port = 0;
  std::array<char, PATH_MAX> data_directory{};  ///< Canonical, with a trailing slash.
};

}  // namespace talvik
