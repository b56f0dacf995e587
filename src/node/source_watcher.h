#pragma once

#include <sys/epoll.h>

#include "roles/readout/readout.h"
#include "runtime/event_loop.h"

namespace talvik {

/// Wakes `readout` when its source's `descriptor` is readable, but only while it waits for that. A
/// negative `descriptor` is ignored. Call it after `readout` has been attached to its transport,
/// whose poller must run first.
inline void watch_source(EventLoop& loop, int descriptor, Readout& readout) {
  if (descriptor < 0) return;
  const auto is_armed = std::make_shared<bool>(true);
  loop.watch(descriptor, EPOLLIN | EPOLLONESHOT, [is_armed, &readout](uint32_t, Time) {
    *is_armed = false;
    readout.handle_source_input();
  });
  loop.add_poller([is_armed, descriptor, &loop, &readout](Time) {
    if (!*is_armed && readout.is_waiting_for_source()) {
      *is_armed = true;
      loop.modify(descriptor, EPOLLIN | EPOLLONESHOT);
    }
    return kNever;
  });
}

}  // namespace talvik
