// Types that every component uses.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

namespace talvik {

using namespace std::chrono_literals;

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

using Duration = std::chrono::nanoseconds;
/// A monotonic time, comparable only within one process.
using Time = std::chrono::steady_clock::time_point;
inline constexpr Time kNever = Time::max();

using RunNumber = uint32_t;  ///< 0 means that there has been no run.
using EventNumber = uint64_t;
using SourceId = uint16_t;

/// Bad user input. The command line prints `what()` and exits with status 2.
struct InputError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

template <class T>
ByteView view_object(const T& object) {
  return {reinterpret_cast<const uint8_t*>(&object), sizeof(T)};
}

inline ByteView view_text(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace talvik
