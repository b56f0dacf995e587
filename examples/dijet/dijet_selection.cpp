// The selection plug-in. Its parameter "min_jet_pt_gev" is the jet threshold.
#include <nlohmann/json.hpp>
#include <span>
#include <talvik/plugin.hpp>

#include "dijet_trigger.h"

namespace dijet {
namespace {

class DijetSelection {
 public:
  explicit DijetSelection(const talvik_plugin_context& context)
      : trigger_(nlohmann::json::parse(context.parameters).at("min_jet_pt_gev").get<double>()) {}

  uint64_t select_event(const talvik_event& event) const {
    std::vector<Hit> hits;
    for (const talvik_fragment& fragment : std::span(event.fragments, event.source_count)) {
      const auto* first_hit = static_cast<const Hit*>(fragment.payload);
      hits.insert(hits.end(), first_hit, first_hit + fragment.payload_size / sizeof(Hit));
    }
    return trigger_.find_paths(std::move(hits));
  }

 private:
  DijetTrigger trigger_;
};

constexpr auto kPlugin =
    talvik::make_selection_plugin<DijetSelection>("fastjet-dijet", "1.0", kPathNames);

}  // namespace
}  // namespace dijet

const talvik_selection_plugin* talvik_get_selection_plugin() { return &dijet::kPlugin; }
