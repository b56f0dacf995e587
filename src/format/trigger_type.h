#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "talvik/plugin.h"

namespace talvik {

using TriggerType = uint16_t;

inline constexpr TriggerType kUnknownTriggerType = TALVIK_UNKNOWN_TRIGGER_TYPE;

// Plug-ins that were built without `type` get arrays of this struct.
static_assert(sizeof(talvik_trigger) == 24);

/// Returns element `index` of `types`, a list that is empty if all its elements are 0.
inline TriggerType get_trigger_type(std::span<const TriggerType> types, size_t index) {
  return index < types.size() ? types[index] : 0;
}

/// The trigger types for which a source delivers a fragment.
struct AnsweredTypes {
  std::vector<TriggerType> types;  ///< Ascending. Empty means every type.

  bool is_partial() const { return !types.empty(); }
  /// A trigger of unknown type may need any source.
  bool contains(TriggerType type) const {
    return types.empty() || type == kUnknownTriggerType || std::ranges::binary_search(types, type);
  }
};

}  // namespace talvik
