#pragma once

#include "config/config.h"

namespace talvik {

/// Limits the response bytes that a filter has requested and not yet received.
class PullWindow {
 public:
  explicit PullWindow(const Config& config);

  /// The largest response to ask for.
  uint32_t get_max_response_bytes() const;
  /// True if a request for about `expected_bytes` may be sent now.
  bool has_room(size_t expected_bytes) const;

  void add_request(size_t expected_bytes) { outstanding_bytes_ += expected_bytes; }
  /// The request was answered, abandoned, or has been outstanding for too long to count.
  void remove_request(size_t expected_bytes) { outstanding_bytes_ -= expected_bytes; }

 private:
  size_t window_bytes_;
  size_t outstanding_bytes_ = 0;
};

}  // namespace talvik
