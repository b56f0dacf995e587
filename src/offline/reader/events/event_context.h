// Converts between the stored and the public form of an event's context.
#pragma once

#include "format/selection_output.h"
#include "talvik/reader.h"

namespace talvik {

inline void set_event_context(StoredEvent& event, std::optional<EventContext> context) {
  if (!context) return;
  event.luminosity_block = context->luminosity_block;
  event.trigger_type = context->trigger_type;
  event.conditions_version = std::move(context->conditions_version);
}

inline std::optional<EventContext> get_event_context(const StoredEvent& event) {
  if (!event.luminosity_block || !event.trigger_type) return std::nullopt;
  return EventContext{*event.luminosity_block, *event.trigger_type, event.conditions_version};
}

}  // namespace talvik
