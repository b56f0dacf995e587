#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/system.h"
#include "offline/audit/report.h"
#include "recorded_run.h"
#include "talvik/reader.h"

namespace talvik {

/// A recorded run of 400 events from kFirstEvent, on three storage nodes.
class RecordedRunTest : public testing::Test {
 protected:
  static constexpr EventNumber kFirstEvent = 5'000'000'000;
  static constexpr uint64_t kEventCount = 400;

  /// `extra_settings` is TOML that follows the keys of the [selection] table.
  static RunShape create_shape(const std::string& extra_settings = "");

  ~RecordedRunTest() override { std::filesystem::remove_all(root_); }

  nlohmann::json audit_files() const { return create_report(directory_, {})["audit"]; }
  /// Writes `run_` and returns the errors of its audit.
  std::vector<std::string> write_and_audit() const;
  /// Returns the files below `relative_path` of the data directory, sorted.
  std::vector<std::filesystem::path> list_files(const std::string& relative_path) const;
  std::vector<EventNumber> list_kept_events() const;
  static std::vector<EventNumber> read_event_numbers(EventReader& reader);
  static void flip_byte(const std::filesystem::path& path, uint64_t offset);
  /// Returns what `write` prints to its argument, as lines.
  static std::vector<std::string> capture_lines(const std::function<void(std::FILE*)>& write);
  /// Commits the move of `batch` from its second node to the third storage node.
  /// The caller updates `batch.nodes`.
  Relocation relocate_batch(const RecordedBatch& batch);

  std::filesystem::path root_ = std::filesystem::temp_directory_path() /
                                ("talvik-audit-" + std::to_string(draw_system_random()));
  std::filesystem::path directory_ = root_ / "data";
  RecordedRun run_{create_shape()};
};

inline auto match_error(const std::string& text) {
  return testing::Contains(testing::HasSubstr(text));
}

}  // namespace talvik
