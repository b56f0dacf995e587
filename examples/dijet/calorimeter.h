// The geometry and data format of the example's calorimeter: 20 x 20 regions of 5 x 4 cells.
#pragma once

#include <cstdint>
#include <numbers>

namespace dijet {

inline constexpr double kMaxEta = 5;
inline constexpr int kEtaCellCount = 100;
inline constexpr int kPhiCellCount = 80;
inline constexpr int kEtaCellsPerRegion = 5;
inline constexpr int kPhiCellsPerRegion = 4;
inline constexpr double kCellEtaWidth = 2 * kMaxEta / kEtaCellCount;
inline constexpr double kCellPhiWidth = 2 * std::numbers::pi / kPhiCellCount;
inline constexpr double kGevPerCount = 0.05;

/// A fragment's payload is an array of these, one for each cell with a nonzero count.
struct Hit {
  uint16_t cell;   ///< eta_index * kPhiCellCount + phi_index
  uint16_t count;  ///< Transverse energy, in units of kGevPerCount.
};

/// Returns a value in 0..399.
constexpr int get_region(int cell) {
  return cell / kPhiCellCount / kEtaCellsPerRegion * (kPhiCellCount / kPhiCellsPerRegion) +
         cell % kPhiCellCount / kPhiCellsPerRegion;
}

}  // namespace dijet
