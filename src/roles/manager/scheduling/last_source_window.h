#pragma once

#include <algorithm>
#include <deque>

#include "wire/filter_messages.h"

namespace talvik {

/// The source that took longest in each of the latest builds that a report has described. Unlike a
/// response time, it also shows a source whose responses are lost.
class LastSourceWindow {
 public:
  /// Further events of one attempt are ignored.
  void add_attempt(const AttemptTimes& times) {
    if (std::ranges::count(attempts_, times.assignment, &AttemptTimes::assignment) > 0) return;
    attempts_.push_back(times);
    if (attempts_.size() > kAttemptCount) attempts_.pop_front();
  }

  /// Returns the source that took longest in nearly all of those builds, if any.
  std::optional<SourceId> find_usual_source() const {
    for (const AttemptTimes& times : attempts_) {
      if (std::ranges::count(attempts_, times.last_source, &AttemptTimes::last_source) >= kMinCount)
        return times.last_source;
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kAttemptCount = 16;
  // One of two equal sources reaches it by chance in 0.4% of the windows.
  static constexpr ptrdiff_t kMinCount = 14;

  std::deque<AttemptTimes> attempts_;
};

}  // namespace talvik
