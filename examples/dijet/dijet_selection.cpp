// The selection plug-in. Its parameter "min_jet_pt_gev" is the jet threshold. Its product "jets"
// is an array of dijet::Jet.
#include <nlohmann/json.hpp>
#include <span>
#include <talvik/selection.hpp>

#include "dijet_trigger.h"

namespace dijet {
namespace {

class DijetSelection {
 public:
  explicit DijetSelection(const talvik_selection_context& context)
      : trigger_(nlohmann::json::parse(context.parameters).at("min_jet_pt_gev").get<double>()) {}

  /// Declares the selection safe to fork. It draws no random numbers, so it has nothing to renew.
  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    std::vector<Hit> hits;
    for (const talvik_fragment& fragment : std::span(event.fragments, event.source_count)) {
      const auto* first_hit = static_cast<const Hit*>(fragment.payload);
      hits.insert(hits.end(), first_hit, first_hit + fragment.payload_size / sizeof(Hit));
    }
    const std::vector<Jet> jets = trigger_.find_jets(std::move(hits));
    for (const uint32_t path : trigger_.find_paths(jets)) output.fire_path(path);
    output.add_product("jets", jets);
  }

 private:
  DijetTrigger trigger_;
};

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<DijetSelection>("fastjet-dijet", "1.0", kPathNames);

}  // namespace
}  // namespace dijet

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &dijet::kPlugin; }
