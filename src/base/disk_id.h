// A disk id names one directory. `talvik format` draws its low half. Its high half also depends on
// creation times, so it differs between a directory and each of its copies.
#pragma once

#include <cstdint>

namespace talvik {

/// True if both ids are of one formatted directory, or of its copies.
constexpr bool have_same_origin(uint64_t first_id, uint64_t second_id) {
  return static_cast<uint32_t>(first_id) == static_cast<uint32_t>(second_id);
}

/// True if `disk_id` may not follow `current_id`, given that a node has also run on `earlier_id`.
/// An unused copy of the current disk may follow it, like any old disk.
constexpr bool is_replaced_id(uint64_t disk_id, uint64_t current_id, uint64_t earlier_id) {
  return have_same_origin(disk_id, current_id) ? disk_id != current_id && disk_id == earlier_id
                                               : have_same_origin(disk_id, earlier_id);
}

}  // namespace talvik
