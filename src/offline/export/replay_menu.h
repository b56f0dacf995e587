#pragma once

#include "ledger/menu_request.h"
#include "offline/export/replay.h"

namespace talvik {

/// The menus of a run as the ledger has them, with the changes that ReplayOptions asks for.
class ReplayMenu {
 public:
  /// Throws InputError if the run's library is to be used, and its file has changed since.
  ReplayMenu(const RunInfo& run, RunMenu menus, const ReplayOptions& options);

  const SelectionCode& get_code() const { return menus_.menu.code; }
  /// Throws InputError if an override names a path that `selection` lacks, or if it is the run's
  /// library, and lacks a dependency that the run recorded.
  void set_selection(const SelectionDescription& selection);
  /// Returns the prescale of each path of that selection: that of the run's path of the same name.
  const std::vector<double>& get_prescales(EventNumber event);

 private:
  RunMenu menus_;
  std::vector<std::string> required_dependencies_;
  std::optional<std::vector<MenuPath>> overridden_paths_;
  std::vector<std::string> path_names_;
  std::optional<size_t> version_;
  std::vector<double> prescales_;
};

}  // namespace talvik
