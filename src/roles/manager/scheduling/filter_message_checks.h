// The checks of a filter's messages that do not depend on the scheduler's state.
#pragma once

#include "wire/filter_messages.h"

namespace talvik {

bool is_well_formed(const HeldBlock& block);
bool is_well_formed(const ProgressReport& report);
inline bool is_well_formed(const BlockReturn& block_return) {
  return block_return.events.is_valid();
}
bool is_well_formed(const OutcomeReport& report, uint16_t source_count);

}  // namespace talvik
