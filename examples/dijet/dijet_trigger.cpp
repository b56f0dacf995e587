#include "dijet_trigger.h"

#include <algorithm>
#include <fastjet/ClusterSequence.hh>
#include <fastjet/Selector.hh>
#include <iostream>

namespace dijet {
namespace {

constexpr double kJetRadius = 0.4;
constexpr double kMaxJetEta = 2.8;

fastjet::PseudoJet make_cell_momentum(Hit hit) {
  const int eta_index = hit.cell / kPhiCellCount;
  const int phi_index = hit.cell % kPhiCellCount;
  return fastjet::PtYPhiM(hit.count * kGevPerCount, (eta_index + 0.5) * kCellEtaWidth - kMaxEta,
                          (phi_index + 0.5) * kCellPhiWidth - std::numbers::pi);
}

}  // namespace

DijetTrigger::DijetTrigger(double min_jet_pt_gev) : min_jet_pt_gev_(min_jet_pt_gev) {
  fastjet::ClusterSequence::set_fastjet_banner_stream(&std::cerr);
  fastjet::ClusterSequence::print_banner();
}

uint64_t DijetTrigger::find_paths(std::vector<Hit> hits) const {
  // Distances on a grid are often equal, and FastJet breaks such ties by input order.
  std::ranges::sort(hits, {}, &Hit::cell);
  std::vector<fastjet::PseudoJet> cells(hits.size());
  std::ranges::transform(hits, cells.begin(), make_cell_momentum);
  const fastjet::ClusterSequence sequence(cells, {fastjet::antikt_algorithm, kJetRadius});
  const std::vector<fastjet::PseudoJet> jets = fastjet::sorted_by_pt(
      fastjet::SelectorAbsEtaMax(kMaxJetEta)(sequence.inclusive_jets(min_jet_pt_gev_)));
  const bool passes_dijet = jets.size() >= 2;
  const bool passes_single_jet = !jets.empty() && jets[0].pt() > 2 * min_jet_pt_gev_;
  return (passes_dijet ? 1 : 0) | (passes_single_jet ? 2 : 0);
}

}  // namespace dijet
