#include "config/syntax/units.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace talvik {
namespace {

/// Bounds every quantity, so that the sum of a few fits in int64_t.
constexpr double kMaxQuantity = 2e18;

struct Unit {
  std::string_view suffix;
  double scale;
};

// Formatting uses the first unit of each scale, while the scales ascend.
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"µs", 1e3}});
constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"kB", 1e3},
                                                 {"MB", 1e6},
                                                 {"GB", 1e9},
                                                 {"TB", 1e12},
                                                 {"", 1},
                                                 {"KB", 1e3},
                                                 {"KiB", 0x1p10},
                                                 {"MiB", 0x1p20},
                                                 {"GiB", 0x1p30},
                                                 {"TiB", 0x1p40}});
constexpr auto kRateUnits =
    std::to_array<Unit>({{"Hz", 1}, {"kHz", 1e3}, {"MHz", 1e6}, {"", 1}, {"KHz", 1e3}});
constexpr auto kBitRateUnits = std::to_array<Unit>({{"bit", 1},
                                                    {"kbit", 1e3},
                                                    {"Mbit", 1e6},
                                                    {"Gbit", 1e9},
                                                    {"kb", 1e3},
                                                    {"Mb", 1e6},
                                                    {"Gb", 1e9},
                                                    {"kB", 8e3},
                                                    {"MB", 8e6},
                                                    {"GB", 8e9}});
constexpr auto kNumberUnits = std::to_array<Unit>({{"", 1}, {"%", 0.01}});

double parse_quantity(std::string_view text, std::span<const Unit> units,
                      std::string_view expected) {
  double value = 0;
  const char* end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), end, value);
  std::string_view suffix(number_end, end);
  while (suffix.starts_with(' ')) suffix.remove_prefix(1);
  if (error == std::errc() && value == 0 && suffix.empty()) return 0;
  const auto unit = std::ranges::find(units, suffix, &Unit::suffix);
  if (error != std::errc() || unit == units.end() || std::isnan(value)) {
    throw InputError(fmt::format("expected {}", expected));
  }
  if (std::abs(value * unit->scale) > kMaxQuantity) throw InputError("the value is too large");
  return value * unit->scale;
}

double require_non_negative(double value) {
  if (value < 0) throw InputError("must not be negative");
  return value;
}

std::string format_quantity(double value, std::span<const Unit> units) {
  Unit largest = units.front();
  for (const Unit& unit : units) {
    if (unit.scale < largest.scale || unit.scale > std::abs(value)) break;
    largest = unit;
  }
  return fmt::format("{:g}{}", value / largest.scale, largest.suffix);
}

}  // namespace

Duration parse_duration(std::string_view text) {
  return Duration(std::llround(
      parse_quantity(text, kDurationUnits, "a duration in ns, us, ms, s, min or h, like 250ms")));
}

uint64_t parse_size(std::string_view text) {
  return std::llround(require_non_negative(
      parse_quantity(text, kSizeUnits, "a size in B, kB, MB, GB, KiB, MiB or GiB, like 128kB")));
}

double parse_rate(std::string_view text) {
  return require_non_negative(
      parse_quantity(text, kRateUnits, "a rate in Hz, kHz or MHz, like 5kHz"));
}

double parse_bit_rate(std::string_view text) {
  if (text.ends_with("/s") || text.ends_with("ps")) text.remove_suffix(2);
  return require_non_negative(
      parse_quantity(text, kBitRateUnits, "a bit rate in kbit, Mbit or Gbit, like 1Gbit"));
}

double parse_number(std::string_view text) {
  return parse_quantity(text, kNumberUnits, "a number");
}

uint64_t parse_integer(std::string_view text) {
  uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc() || number_end != end) {
    throw InputError("expected a non-negative 64-bit integer");
  }
  return value;
}

std::string format_duration(Duration duration) {
  return format_quantity(static_cast<double>(duration.count()), kDurationUnits);
}

std::string format_size(uint64_t size) {
  return format_quantity(static_cast<double>(size), kSizeUnits);
}

std::string format_rate(double rate) { return format_quantity(rate, kRateUnits); }

}  // namespace talvik
