#include "digitizer.h"

#include <HepMC3/GenEvent.h>
#include <HepMC3/GenParticle.h>
#include <HepMC3/ReaderAscii.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace dijet {
namespace {

/// The energy resolution is this factor times the square root of the energy in GeV.
constexpr double kStochasticTerm = 0.5;

bool deposits_energy(const HepMC3::GenParticle& particle) {
  const int type = std::abs(particle.pid());
  const bool is_muon_or_neutrino = type == 12 || type == 13 || type == 14 || type == 16;
  return particle.status() == 1 && !is_muon_or_neutrino &&
         std::abs(particle.momentum().eta()) < kMaxEta;
}

uint16_t find_cell(const HepMC3::FourVector& momentum) {
  const auto eta_index = static_cast<int>((momentum.eta() + kMaxEta) / kCellEtaWidth);
  const auto phi_index = static_cast<int>((momentum.phi() + std::numbers::pi) / kCellPhiWidth);
  return eta_index * kPhiCellCount + phi_index % kPhiCellCount;
}

}  // namespace

Digitizer::Digitizer(const std::string& path, uint32_t source, uint32_t source_count) {
  HepMC3::ReaderAscii reader(path);
  for (HepMC3::GenEvent event; !reader.failed() && reader.read_event(event);) {
    if (event.particles().empty()) continue;
    event.set_units(HepMC3::Units::GEV, HepMC3::Units::MM);
    auto& energies = collisions_.emplace_back();
    for (const auto& particle : event.particles()) {
      if (!deposits_energy(*particle)) continue;
      const uint16_t cell = find_cell(particle->momentum());
      if (get_region(cell) % source_count == source) energies[cell] += particle->momentum().pt();
    }
  }
  if (collisions_.empty()) throw std::runtime_error("cannot read a HepMC3 event from " + path);
}

std::vector<Hit> Digitizer::digitize_event(uint32_t run, uint64_t event) const {
  std::vector<Hit> hits;
  for (const auto& [cell, energy] : collisions_[event % collisions_.size()]) {
    // Seeding each cell makes its count independent of how regions are divided among sources.
    std::seed_seq seeds{run, static_cast<uint32_t>(event), static_cast<uint32_t>(event >> 32),
                        uint32_t{cell}};
    std::minstd_rand random(seeds);
    std::normal_distribution<double> resolution(energy, kStochasticTerm * std::sqrt(energy));
    const double count = std::min<double>(resolution(random) / kGevPerCount, UINT16_MAX);
    if (count >= 1) hits.push_back({cell, static_cast<uint16_t>(count)});
  }
  return hits;
}

}  // namespace dijet
