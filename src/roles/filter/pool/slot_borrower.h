#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "roles/filter/pool/local_slots.h"
#include "roles/filter/pool/pool_peers.h"
#include "wire/filter_messages.h"

namespace talvik {

/// Takes the events that this filter has built through the selection: in the slots that the
/// dispatcher grants, or in the filter's own. An event whose filter fails waits for another slot.
class SlotBorrower {
 public:
  using JobId = uint64_t;
  /// As SelectionPool::Callback, with the filter that gave `results`.
  using Callback = std::function<void(std::span<const EventResult> results, SlotOwner, Time now)>;

  /// `seed` must differ at each start of each filter. The references must outlive the borrower.
  SlotBorrower(uint64_t seed, Transport& transport, LocalSlots& slots, PoolPeers& peers)
      : transport_(transport),
        slots_(slots),
        selection_(slots.get_selection()),
        peers_(peers),
        last_task_(seed) {}

  /// As SelectionPool::submit. Unless `is_pooled`, the events queue for the filter's own slots.
  JobId submit(SelectionJob request, uint64_t description_id, bool is_pooled, Callback callback);
  /// As SelectionPool::cancel_job.
  void cancel_job(JobId id);
  /// The slots that its events can occupy now.
  uint32_t get_slot_count() const;

  void use_slots(std::span<const uint16_t> filters, Time now);
  /// Returns false if `result` is malformed.
  [[nodiscard]] bool handle_result(uint16_t filter, SelectionResult result, Time now);
  /// The events that `filter` holds wait again. While `is_connected`, its verdicts still count. If
  /// the remaining slots are too few for the waiting events, it abandons those.
  void recall_events(uint16_t filter, bool is_connected);
  /// Returns the events of cancelled jobs, and starts those that have no pool to wait for.
  void advance(Time now);

  /// The filter whose slot has the oldest of the pooled events that have started.
  std::optional<uint16_t> find_oldest_slot_owner() const;
  bool has_jobs() const { return !jobs_.empty(); }
  bool has_waiting_events() const { return waiting_count_ > 0; }
  /// True if `advance` or `create_demand` has something new.
  bool is_changed() const { return is_changed_; }
  SlotDemand create_demand();

 private:
  static constexpr JobId kPooledJob = JobId{1} << 63;

  struct Event {
    enum State : uint8_t { kEnded, kWaiting, kLocal, kRemote };
    State state = kEnded;
    bool is_repeated = false;
    uint8_t refusal_count = 0;
    uint64_t task = 0;  // The latest one.
    // Until the event ends, the transport borrows `fragments` for each of `lenders`.
    std::vector<ByteView> fragments;
    std::vector<uint16_t> lenders;
  };
  struct Job {
    SelectionJob request;  // Without `event_indices`.
    uint64_t description_id = 0;
    Callback callback;
    std::vector<Event> events;  // By index.
    std::deque<uint32_t> waiting_indices;
    size_t open_count = 0;
    bool is_cancelled = false;
  };
  struct Task {
    JobId job = 0;
    uint32_t index = 0;
    uint16_t filter = 0;
    Time send_time;
  };

  void start_event(PoolPeers::Peer& peer, Time now);
  void start_local_event(JobId id, Job& job, uint32_t index);
  void send_task(JobId id, Job& job, uint32_t index, uint16_t filter, Time now);
  void requeue_event(uint64_t task_id, const Task& task, bool is_refused);
  void end_event(JobId id, const EventResult& result, uint16_t filter, Time now);
  void remove_waiting_job(JobId id);

  Transport& transport_;
  LocalSlots& slots_;
  SelectionPool& selection_;
  PoolPeers& peers_;
  std::unordered_map<JobId, Job> jobs_;
  std::multimap<EventNumber, JobId> waiting_jobs_;  // By first event; without cancelled ones.
  std::vector<JobId> cancelled_jobs_;               // They may have waiting events.
  std::unordered_map<uint64_t, Task> tasks_;        // Unanswered.
  JobId last_job_ = kPooledJob;
  uint64_t last_task_;
  size_t waiting_count_ = 0;
  size_t open_count_ = 0;
  bool is_changed_ = false;
};

}  // namespace talvik
