#pragma once

#include <array>
#include <vector>

#include "calorimeter.h"

namespace dijet {

/// "dijet": two central jets above the threshold. "single_jet": one above twice the threshold.
/// "soft_dijet": two above half of it.
inline constexpr std::array<const char*, 3> kPathNames{"dijet", "single_jet", "soft_dijet"};
inline constexpr uint32_t kSoftDijetPath = 2;

struct Jet {
  float pt_gev;
  float eta;
  float phi;
};

class DijetTrigger {
 public:
  explicit DijetTrigger(double min_jet_pt_gev);

  /// Clusters `hits`, in any order. Returns the central anti-kt jets above half the threshold,
  /// hardest first.
  std::vector<Jet> find_jets(std::vector<Hit> hits) const;
  /// Returns those of `jets` that are above the threshold.
  std::vector<Jet> select_hard_jets(std::vector<Jet> jets) const;
  /// Returns the indices of the kPathNames that `jets` pass.
  std::vector<uint32_t> find_paths(const std::vector<Jet>& jets) const;

 private:
  double min_jet_pt_gev_;
};

}  // namespace dijet
