#pragma once

#include "ledger/ledger_index.h"
#include "talvik/reader.h"

namespace talvik {

/// The streams that every run has. They keep whole events.
inline constexpr const char* kErrorStream = "errors";           ///< The selection failed.
inline constexpr const char* kIncompleteStream = "incomplete";  ///< The selection did not run.
inline constexpr const char* kUntaggedStream = "untagged";      ///< Kept by a path with no stream.

/// Returns the menus of `run`, also for a release that recorded its paths in RunStart::plugins. If
/// that is malformed, there are no paths.
RunMenu get_run_menu(const RunIndex& run);

/// The trigger paths and streams of a run, which do not change during it.
class TriggerPaths {
 public:
  TriggerPaths() = default;
  explicit TriggerPaths(Menu menu)
      : paths_(std::move(menu.paths)), streams_(std::move(menu.streams)) {}

  PathList list_all_indices() const;
  std::vector<std::string> list_paths(PathView indices) const;
  /// Returns the sorted stream tags of the paths `indices`, each once.
  std::vector<std::string> list_tags(PathView indices) const;
  /// Returns all tags and the streams that every run has, sorted.
  std::vector<std::string> list_streams() const;
  /// Returns the sorted streams that hold `event`; at least one.
  std::vector<std::string> list_streams(const StoredEvent& event) const;
  /// Throws InputError if the run has no such stream.
  void check_stream(const std::string& stream) const;
  /// Returns what the transferred files of `stream` keep.
  MenuStream get_stream(const std::string& stream) const;

 private:
  std::vector<MenuPath> paths_;
  std::vector<MenuStream> streams_;
};

}  // namespace talvik
