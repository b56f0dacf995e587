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
  /// Returns the run's `selection.files`, unless another library replaces the run's.
  std::vector<std::string> list_files() const;
  /// Throws InputError if an override names a path that `selection` lacks, or if it is the run's
  /// library, and lacks a dependency that the run recorded, or reports another version or other
  /// paths for the same parameters.
  void set_selection(const SelectionDescription& selection);
  /// Returns those of that selection's `fired` paths that keep `event`. Each is prescaled exactly
  /// like the run's path of the same name.
  PathList select_kept_paths(PathView fired, EventNumber event);

 private:
  RunNumber run_;
  RunMenu menus_;  ///< With the selection's new paths after those of the run.
  std::vector<std::string> required_dependencies_;
  bool requires_same_version_ = false;
  std::vector<MenuPath> overridden_paths_;
  PathList menu_indices_;  ///< By the selection's path index.
  std::optional<size_t> version_;
  std::vector<double> prescales_;  ///< Of `version_`.
};

}  // namespace talvik
