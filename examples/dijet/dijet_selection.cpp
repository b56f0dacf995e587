// The selection plug-in. Its parameter "min_jet_pt_gev" is the jet threshold. Its products "jets"
// and "scouting.jets", which has half that threshold, are arrays of dijet::Jet. It fills histograms
// for all events, also the rejected ones.
#include <nlohmann/json.hpp>
#include <numbers>
#include <span>
#include <talvik/selection.hpp>

#include "background_selection.h"
#include "dijet_trigger.h"

namespace dijet {
namespace {

class DijetSelection {
 public:
  explicit DijetSelection(const talvik_selection_context& context)
      : trigger_(nlohmann::json::parse(context.parameters).at("min_jet_pt_gev").get<double>()),
        total_energy_(talvik::book_histogram(context, "total_et", "Total transverse energy",
                                             {"GeV", 50, 0, 500})),
        jet_pt_(talvik::book_histogram(context, "jets/pt", "Transverse momentum of the jets",
                                       {"GeV", {0, 25, 50, 60, 70, 80, 100, 120, 150, 200}})),
        jet_map_(talvik::book_histogram(context, "jets/eta_phi", "Direction of the jets",
                                        {"eta", 14, -2.8, 2.8},
                                        {"phi", 16, -std::numbers::pi, std::numbers::pi})) {
    talvik::book_path_times(context);
  }

  /// Declares the selection safe to fork. It draws no random numbers, so it has nothing to renew.
  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    std::vector<Hit> hits;
    for (const talvik_fragment& fragment : std::span(event.fragments, event.source_count)) {
      const auto* first_hit = static_cast<const Hit*>(fragment.payload);
      hits.insert(hits.end(), first_hit, first_hit + fragment.payload_size / sizeof(Hit));
    }
    double total_energy_gev = 0;
    for (const Hit hit : hits) total_energy_gev += hit.count * kGevPerCount;
    output.fill_histogram(total_energy_, total_energy_gev);
    const std::vector<Jet> jets = [&] {
      const talvik::PathTimer timer(output,
                                    0);  // The first path that needs the jets pays for them.
      return trigger_.find_jets(std::move(hits));
    }();
    for (const Jet& jet : jets) {
      output.fill_histogram(jet_pt_, jet.pt_gev);
      output.fill_histogram(jet_map_, jet.eta, jet.phi);
    }
    for (const uint32_t path : trigger_.find_paths(jets)) output.fire_path(path);
    output.add_product("jets", trigger_.select_hard_jets(jets));
    output.add_product("scouting.jets", jets);
  }

 private:
  DijetTrigger trigger_;
  talvik::Histogram<1> total_energy_;
  talvik::Histogram<1> jet_pt_;
  talvik::Histogram<2> jet_map_;
};

#ifdef DIJET_IN_BACKGROUND
using Selection = BackgroundSelection<DijetSelection>;
#else
using Selection = DijetSelection;
#endif

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<Selection>("fastjet-dijet", "1.0", kPathNames);

}  // namespace
}  // namespace dijet

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &dijet::kPlugin; }
