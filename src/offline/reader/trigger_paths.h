#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace talvik {

/// The names and stream tags of a run's trigger paths. Bit i of a mask stands for path i.
class TriggerPaths {
 public:
  /// `plugins` is RunStart::plugins. If it is malformed, there are no paths.
  explicit TriggerPaths(const std::string& plugins);

  std::vector<std::string> list_paths(uint64_t mask = UINT64_MAX) const;
  /// Returns the sorted tags of the paths in `mask`, each once.
  std::vector<std::string> list_streams(uint64_t mask = UINT64_MAX) const;
  /// Returns the paths tagged with `stream`. Throws InputError if there is none.
  uint64_t get_stream_mask(const std::string& stream) const;

 private:
  struct Path {
    uint64_t bit = 0;
    std::string name;
    std::vector<std::string> streams;
  };
  std::vector<Path> paths_;
};

}  // namespace talvik
