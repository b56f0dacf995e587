#pragma once

#include "roles/common/trigger_window.h"
#include "roles/readout/fragment_buffer.h"
#include "wire/evidence_messages.h"
#include "wire/manager_messages.h"

namespace talvik {

/// Tells the trigger what this readout knows of the events of a run, so that neither the trigger's
/// disk nor its hardware is the only one to know them.
class EvidenceServer {
 public:
  /// `transport` must outlive it.
  explicit EvidenceServer(Transport& transport) : transport_(transport) {}

  /// Forgets the announcements of the previous run.
  void start_run(RunNumber run);
  /// Keeps the announced triggers from `first_event` on. `types` is empty if all are 0.
  void add_announcement(EventNumber first_event, std::span<const Duration> times,
                        std::span<const TriggerType> types);
  /// Notes a filter's request or the trigger's query. It shows that a trigger process has counted
  /// the events below `end_event`.
  void add_request(EventNumber end_event) { known_end_ = std::max(known_end_, end_event); }
  void release_events(const ManagerStatus& status);

  void send_announcements(const AnnouncementRequest& request);
  /// `buffer` is null unless a front end pushes the fragments of `request.run` into it.
  /// `is_partial` if that source answers only some trigger types.
  void send_evidence(const EvidenceRequest& request, const FragmentBuffer* buffer, bool is_partial,
                     Time now);

 private:
  void add_known_trigger(EventNumber event, Duration time);

  Transport& transport_;
  RunNumber run_ = 0;
  TriggerWindow announced_;
  EventNumber known_end_ = 0;
  FragmentStamp known_trigger_;
};

}  // namespace talvik
