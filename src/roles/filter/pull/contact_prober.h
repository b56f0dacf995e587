#pragma once

#include <set>

#include <map>

#include "roles/filter/pull/request_tracker.h"
#include "wire/contact_messages.h"

namespace talvik {

/// Probes the readouts of ManagerStatus::probed_sources, so that the manager learns whether the
/// filter reaches them, also while it has no request for them.
class ContactProber {
 public:
  /// The references must outlive the prober.
  ContactProber(Transport& transport, RequestTracker& tracker)
      : transport_(transport), tracker_(tracker) {}

  void set_filter_count(uint16_t count) { interval_ = get_contact_probe_interval(count); }
  /// `sources` is sorted.
  void set_sources(std::vector<SourceId> sources);
  /// Probes `source` once on its connection. It is missed until end_test.
  void test_source(SourceId source, Time now) {
    if (tested_sources_.insert(source).second) tracker_.send_contact_probe(source, false, now);
  }
  /// Returns false if `source` has no test.
  bool end_test(SourceId source) { return tested_sources_.erase(source) > 0; }
  /// Call it for each message of `source`.
  void handle_contact(SourceId source) {
    if (const auto entry = probes_.find(source); entry != probes_.end())
      entry->second.is_answered = true;
  }
  /// True if `source` has answered neither the last datagram nor the last probe on its connection.
  bool is_missed(SourceId source) const {
    const auto entry = probes_.find(source);
    return (entry != probes_.end() && entry->second.miss_count >= 2) ||
           tested_sources_.contains(source);
  }

  /// If an interval has ended, returns its result and sends the probes of the next one.
  std::optional<ReadoutContacts> advance(Time now);
  Time get_deadline() const { return sources_.empty() ? kNever : probe_time_; }

 private:
  struct Probe {
    bool is_answered = false;  // In this interval.
    uint64_t miss_count = 0;   // Of the consecutive intervals before it.
  };

  Transport& transport_;
  RequestTracker& tracker_;
  Duration interval_ = get_contact_probe_interval(1);
  std::vector<SourceId> sources_;
  std::map<SourceId, Probe> probes_;  // Of the sources that were probed in this interval.
  std::set<SourceId> tested_sources_;
  Time probe_time_;
  bool prefers_datagram_ = false;
};

}  // namespace talvik
