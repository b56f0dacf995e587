#pragma once

#include <map>

#include "roles/readout/spill_area.h"

namespace talvik {

/// Copies of the fragments that have the event number of a held one, and another stamp. Without the
/// trigger's stamp, only a filter can choose between them.
class ConflictingFragments {
 public:
  /// `area` must outlive it.
  explicit ConflictingFragments(SpillArea& area) : area_(&area) {}

  /// Returns false if it has a fragment of `event` with that stamp already, or has too many.
  bool add_fragment(EventNumber event, ByteView fragment);
  /// Takes over a `copy` that a previous process has left in the area.
  void adopt_copy(EventNumber event, ByteView copy) { fragments_.emplace(event, copy); }
  /// Returns an empty view if there is none.
  ByteView find_fragment(EventNumber event, Duration stamp) const;
  bool contains(EventNumber event) const { return fragments_.contains(event); }
  void remove_fragments(EventNumber first, EventNumber end);

 private:
  SpillArea* area_;
  std::multimap<EventNumber, ByteView> fragments_;
};

}  // namespace talvik
