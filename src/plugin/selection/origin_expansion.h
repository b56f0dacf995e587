// The dynamic loader takes $ORIGIN from the name under which it opens a library, and that of a
// memfd is in /proc. So the copy of a selection gets the directory written out.
#pragma once

#include <string>

#include "base/types.h"

namespace talvik {

struct FileEdit {
  uint64_t offset = 0;  ///< The edit lies wholly within the file, or wholly after its end.
  Bytes bytes;
};

/// Returns the edits of the 64-bit ELF file `library` that replace $ORIGIN by `directory` in its
/// run path and in the names of its dependencies. Returns none if it has no $ORIGIN, or is
/// malformed.
std::vector<FileEdit> plan_origin_expansion(ByteView library, const std::string& directory);

}  // namespace talvik
