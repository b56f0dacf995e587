#pragma once

#include "ledger/ledger_index.h"

namespace talvik {

/// Returns the menus of `run`. A run of ledger version 1 or 2 has one, made from RunStart::plugins,
/// without a SelectionCode; if that text is malformed, it has no paths.
RunMenu get_run_menu(const RunIndex& run);

/// The names and stream tags of a run's trigger paths.
class TriggerPaths {
 public:
  explicit TriggerPaths(std::vector<MenuPath> paths) : paths_(std::move(paths)) {}
  explicit TriggerPaths(const RunIndex& run) : TriggerPaths(get_run_menu(run).menu.paths) {}
  /// `plugins` is the RunStart::plugins of ledger version 1 or 2.
  explicit TriggerPaths(const std::string& plugins);

  PathList get_all_paths() const;
  std::vector<std::string> list_paths(PathView paths) const;
  /// Returns the sorted tags of `paths`, each once.
  std::vector<std::string> list_streams(PathView paths) const;
  /// Returns the paths tagged with `stream`. Throws InputError if there is none.
  PathList get_stream_paths(const std::string& stream) const;

  std::vector<std::string> list_paths(uint64_t mask) const { return list_paths(join_paths(mask)); }
  std::vector<std::string> list_streams(uint64_t mask) const {
    return list_streams(join_paths(mask));
  }
  uint64_t get_stream_mask(const std::string& stream) const {
    return get_path_mask(get_stream_paths(stream));
  }

 private:
  std::vector<MenuPath> paths_;
};

}  // namespace talvik
