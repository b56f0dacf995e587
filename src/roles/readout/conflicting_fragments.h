#pragma once

#include <map>

#include "base/types.h"

namespace talvik {

/// Copies of the fragments that have the event number of a held one, and another stamp. Without the
/// trigger's stamp, only a filter can choose between them.
class ConflictingFragments {
 public:
  /// Returns false if it has a fragment of `event` with `stamp` already, or has too many.
  bool add_fragment(EventNumber event, Duration stamp, ByteView fragment);
  /// Returns an empty view if there is none.
  ByteView find_fragment(EventNumber event, Duration stamp) const;
  void remove_fragments(EventNumber first, EventNumber end);

 private:
  std::multimap<EventNumber, std::pair<Duration, Bytes>> fragments_;
  size_t size_bytes_ = 0;
};

}  // namespace talvik
