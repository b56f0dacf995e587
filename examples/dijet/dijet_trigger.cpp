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

std::vector<Jet> DijetTrigger::find_jets(std::vector<Hit> hits) const {
  // Distances on a grid are often equal, and FastJet breaks such ties by input order.
  std::ranges::sort(hits, {}, &Hit::cell);
  std::vector<fastjet::PseudoJet> cells(hits.size());
  std::ranges::transform(hits, cells.begin(), make_cell_momentum);
  const fastjet::ClusterSequence sequence(cells, {fastjet::antikt_algorithm, kJetRadius});
  std::vector<Jet> jets;
  for (const fastjet::PseudoJet& jet : fastjet::sorted_by_pt(
           fastjet::SelectorAbsEtaMax(kMaxJetEta)(sequence.inclusive_jets(min_jet_pt_gev_ / 2)))) {
    jets.push_back({static_cast<float>(jet.pt()), static_cast<float>(jet.eta()),
                    static_cast<float>(jet.phi_std())});
  }
  return jets;
}

std::vector<Jet> DijetTrigger::select_hard_jets(std::vector<Jet> jets) const {
  std::erase_if(jets, [this](const Jet& jet) { return jet.pt_gev < min_jet_pt_gev_; });
  return jets;
}

std::vector<uint32_t> DijetTrigger::find_paths(const std::vector<Jet>& jets) const {
  std::vector<uint32_t> paths;
  if (select_hard_jets(jets).size() >= 2) paths.push_back(0);
  if (!jets.empty() && jets[0].pt_gev > 2 * min_jet_pt_gev_) paths.push_back(1);
  if (jets.size() >= 2) paths.push_back(kSoftDijetPath);
  return paths;
}

}  // namespace dijet
