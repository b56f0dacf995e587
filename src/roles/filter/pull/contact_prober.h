#pragma once

#include <map>

#include "roles/filter/pull/request_tracker.h"
#include "wire/contact_messages.h"

namespace talvik {

/// Probes the readouts of ManagerStatus::probed_sources, so that the manager learns whether the
/// filter reaches them, also while it has no request for them.
class ContactProber {
 public:
  /// The references must outlive the prober.
  ContactProber(const Transport& transport, RequestTracker& tracker)
      : transport_(transport), tracker_(tracker) {}

  void set_filter_count(uint16_t count) { interval_ = get_contact_probe_interval(count); }
  /// `sources` is sorted.
  void set_sources(std::vector<SourceId> sources) { sources_ = std::move(sources); }
  /// Call it for each message of `source`.
  void handle_contact(SourceId source) {
    if (const auto entry = answers_.find(source); entry != answers_.end()) entry->second = true;
  }

  /// If an interval has ended, returns its result and sends the probes of the next one.
  std::optional<ReadoutContacts> advance(Time now);
  Time get_deadline() const { return sources_.empty() ? kNever : probe_time_; }

 private:
  const Transport& transport_;
  RequestTracker& tracker_;
  Duration interval_ = get_contact_probe_interval(1);
  std::vector<SourceId> sources_;
  std::map<SourceId, bool> answers_;  // Of the sources that were probed in this interval.
  Time probe_time_;
  bool prefers_datagram_ = false;
};

}  // namespace talvik
