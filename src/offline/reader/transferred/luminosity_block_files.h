// Which luminosity blocks a run's directory at a destination has, and which it lacks.
#pragma once

#include <functional>

#include "offline/reader/transferred/run_directory.h"

namespace talvik {

/// The files of one luminosity block, or a gap of blocks that should be there.
struct LuminosityBlockFiles {
  EventInterval events;
  EventInterval numbers;  ///< Of its luminosity blocks, as far as they are known to exist.
  std::map<std::string, std::function<StreamFilePointer()>> openers;  ///< By stream.
  std::string gap;  ///< If not empty, the error that a reader gets.

  /// Returns null if no file is intact.
  StreamFilePointer try_open_any_file() const;
};

/// Returns blocks and gaps that cover all events of the run, in order. `block_count` is unset while
/// the transfer is not complete; the last element is then a gap without an end.
std::vector<LuminosityBlockFiles> list_block_files(const RunDirectory& directory,
                                                   std::optional<uint32_t> block_count);

}  // namespace talvik
