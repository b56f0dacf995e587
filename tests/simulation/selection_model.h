#pragma once

#include "ledger/selection_version.h"
#include "plugin/interface/selection_pool.h"

namespace talvik::simulation {

/// The paths are named by their indices. The last ones are beyond the mask of a stored event.
inline constexpr uint16_t kPathCount = 70;

/// The base of the simulated pools: each requested selection is ready at once. Its cluster file has
/// an empty MenuRequest.
class SelectionModel : public SelectionPool {
 public:
  void set_selections(const SelectionRequest& request) override {
    status_.selections.clear();
    for (const RequestedSelection& selection : request.selections) {
      const uint64_t id = selection.compute_id();
      status_.selections.push_back({id, SelectionState::kReady, get_description(id).compute_id()});
    }
  }

  const SelectionStatus& get_status() const override { return status_; }

  SelectionDescription get_description(uint64_t selection_id) const override {
    SelectionDescription description{
        "simulated", format_selection_version(
                         {.plugin_version = "1",
                          .histogram_layout_id = get_histogram_layout(selection_id) ? 1U : 0U})};
    for (uint16_t path = 0; path < kPathCount; ++path)
      description.path_names.push_back(std::to_string(path));
    return description;
  }

 private:
  SelectionStatus status_{MenuRequest{}.compute_settings_hash()};
};

}  // namespace talvik::simulation
