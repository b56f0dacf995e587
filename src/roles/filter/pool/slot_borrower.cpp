#include "roles/filter/pool/slot_borrower.h"

#include <utility>

namespace talvik {
namespace {

// Copies of small events share a write, which saves more than the copy costs.
constexpr size_t kMaxCopiedEventSize = 32 << 10;

// Each refusal pauses a lender, so an event that none can take would pause the whole pool.
constexpr int kMaxRefusalCount = 3;

bool is_well_formed(const SelectionResult& result) {
  return result.selection_time >= 0ns && result.hold_time >= 0ns &&
         is_valid_path_list(result.fired_paths, 0, kMaxPathCount) &&
         (result.products.empty() || parse_products(result.products)) &&
         (result.conditions_version.empty() ||
          is_valid_conditions_version(result.conditions_version));
}

}  // namespace

SlotBorrower::JobId SlotBorrower::submit(SelectionJob request, uint64_t description_id,
                                         bool is_pooled, Callback callback) {
  if (!is_pooled || request.selection_id == SelectionJob::kNoSelection) {
    return selection_.submit(std::move(request),
                             [self = peers_.get_self(), callback = std::move(callback)](
                                 auto results, Time now) { callback(results, {self}, now); });
  }
  const std::vector<uint32_t> indices = std::exchange(request.event_indices, {});
  waiting_jobs_.emplace(request.first_event, ++last_job_);
  std::vector<Event> events(request.event_count);
  for (const uint32_t index : indices) events[index].state = Event::kWaiting;
  jobs_[last_job_] = {std::move(request),
                      description_id,
                      std::move(callback),
                      std::move(events),
                      {indices.begin(), indices.end()},
                      indices.size()};
  waiting_count_ += indices.size();
  open_count_ += indices.size();
  is_changed_ = true;
  return last_job_;
}

void SlotBorrower::cancel_job(JobId id) {
  if (id < kPooledJob) return selection_.cancel_job(id);
  const auto job = jobs_.find(id);
  if (job == jobs_.end() || std::exchange(job->second.is_cancelled, true)) return;
  remove_waiting_job(id);
  cancelled_jobs_.push_back(id);
  is_changed_ = true;
}

uint32_t SlotBorrower::get_slot_count() const {
  if (jobs_.empty()) return selection_.get_slot_count();
  return waiting_count_ > 0 ? open_count_ - waiting_count_
                            : std::max<uint32_t>(peers_.get_usable_slot_count(), open_count_ + 1);
}

std::optional<uint16_t> SlotBorrower::find_oldest_slot_owner() const {
  std::optional<std::pair<EventNumber, uint16_t>> oldest;
  for (const auto& [id, job] : jobs_) {
    const auto event = std::ranges::find_if(
        job.events, [](const Event& candidate) { return candidate.state >= Event::kLocal; });
    if (event == job.events.end()) continue;
    const std::pair<EventNumber, uint16_t> owner(
        job.request.first_event + (event - job.events.begin()),
        event->state == Event::kLocal ? peers_.get_self() : tasks_.at(event->task).filter);
    oldest = std::min(oldest.value_or(owner), owner);
  }
  return oldest ? std::optional(oldest->second) : std::nullopt;
}

void SlotBorrower::use_slots(std::span<const uint16_t> filters, Time now) {
  is_changed_ = true;
  for (const uint16_t filter : filters) {
    PoolPeers::Peer* peer = peers_.find_peer(filter);
    if (!waiting_jobs_.empty() && peer != nullptr && peer->count_usable_slots() > 0)
      start_event(*peer, now);
  }
}

// Starts the oldest waiting event.
void SlotBorrower::start_event(PoolPeers::Peer& peer, Time now) {
  const JobId id = waiting_jobs_.begin()->second;
  Job& job = jobs_.at(id);
  const uint32_t index = job.waiting_indices.front();
  job.waiting_indices.pop_front();
  if (job.waiting_indices.empty()) waiting_jobs_.erase(waiting_jobs_.begin());
  --waiting_count_;
  if (peer.filter == peers_.get_self()) return start_local_event(id, job, index);
  ++peer.used_count;
  send_task(id, job, index, peer.filter, now);
}

void SlotBorrower::start_local_event(JobId id, Job& job, uint32_t index) {
  ++peers_.find_peer(peers_.get_self())->used_count;
  job.events[index].state = Event::kLocal;
  SelectionJob request = job.request;
  request.event_indices = {index};
  slots_.submit_event(std::move(request), [this, id](const EventResult& result, Time now) {
    --peers_.find_peer(peers_.get_self())->used_count;
    end_event(id, result, peers_.get_self(), now);
  });
}

void SlotBorrower::send_task(JobId id, Job& job, uint32_t index, uint16_t filter, Time now) {
  const SelectionJob& request = job.request;
  const ByteView memory = selection_.get_event_memory();
  const auto* table = reinterpret_cast<const FragmentLocation*>(&memory[request.table_offset]);
  Event& event = job.events[index];
  for (size_t source = 0; event.lenders.empty() && source < request.source_count; ++source) {
    const auto [word_offset, payload_size] = table[source * request.event_count + index];
    if (word_offset == FragmentLocation::kAbsent) continue;
    event.fragments.push_back(
        memory.subspan(size_t{word_offset} * 8, get_fragment_size(payload_size)));
  }
  event.lenders.push_back(filter);
  event.state = Event::kRemote;
  event.task = ++last_task_;
  tasks_[last_task_] = {id, index, filter, now};
  const SelectionTask task{
      .id = last_task_,
      .run = request.run,
      .event = request.first_event + index,
      .selection_id = request.selection_id,
      .description_id = job.description_id,
      .source_count = static_cast<uint16_t>(request.source_count),
      .fragment_count = static_cast<uint16_t>(event.fragments.size()),
      .luminosity_block = request.luminosity_block,
      .trigger_type = get_trigger_type(request.trigger_types, index),
      .trigger_time = index < request.trigger_times.size() ? request.trigger_times[index] : -1ns};
  size_t size = 0;
  for (const ByteView fragment : event.fragments) size += fragment.size();
  transport_.send({Role::kFilter, filter}, task, event.fragments,
                  size <= kMaxCopiedEventSize ? Delivery::kCopy : Delivery::kBorrow);
}

bool SlotBorrower::handle_result(uint16_t filter, SelectionResult result, Time now) {
  if (!is_well_formed(result)) return false;
  const auto entry = tasks_.find(result.id);
  if (entry == tasks_.end() || entry->second.filter != filter) return true;
  const Task task = tasks_.extract(entry).mapped();
  --peers_.find_peer(filter)->used_count;
  is_changed_ = true;
  if (result.is_refused) {
    requeue_event(result.id, task, true);
    return true;
  }
  peers_.add_hand_over(now - task.send_time - result.hold_time, result.selection_time);
  const auto job = jobs_.find(task.job);
  if (job == jobs_.end()) return true;
  // An own slot reads the block's memory until it ends, so the event must wait for that verdict.
  const Event::State state = job->second.events[task.index].state;
  if (state == Event::kEnded || state == Event::kLocal) return true;
  if (state == Event::kWaiting) {
    std::erase(job->second.waiting_indices, task.index);
    if (job->second.waiting_indices.empty()) remove_waiting_job(task.job);
    --waiting_count_;
  }
  end_event(task.job,
            {.event_index = task.index,
             .verdict = {std::move(result.fired_paths), std::move(result.products), result.error,
                         std::move(result.conditions_version), std::move(result.fills)},
             .selection_time = result.selection_time},
            filter, now);
  return true;
}

void SlotBorrower::recall_events(uint16_t filter, bool is_connected) {
  std::erase_if(tasks_, [&](const auto& entry) {
    if (entry.second.filter != filter) return false;
    requeue_event(entry.first, entry.second, false);
    return !is_connected;
  });
  if (waiting_count_ <= peers_.get_usable_slot_count()) return;
  while (!waiting_jobs_.empty()) cancel_job(waiting_jobs_.begin()->second);
}

void SlotBorrower::requeue_event(uint64_t task_id, const Task& task, bool is_refused) {
  const auto entry = jobs_.find(task.job);
  if (entry == jobs_.end()) return;
  Job& job = entry->second;
  Event& event = job.events[task.index];
  if (event.state != Event::kRemote || event.task != task_id) return;
  if (is_refused && !job.is_cancelled && ++event.refusal_count >= kMaxRefusalCount)
    return start_local_event(task.job, job, task.index);
  event.state = Event::kWaiting;
  event.is_repeated |= !is_refused;
  if (job.is_cancelled) {
    cancelled_jobs_.push_back(task.job);
  } else if (job.waiting_indices.empty()) {
    waiting_jobs_.emplace(job.request.first_event, task.job);
  }
  job.waiting_indices.push_front(task.index);
  ++waiting_count_;
  is_changed_ = true;
}

void SlotBorrower::end_event(JobId id, const EventResult& result, uint16_t filter, Time now) {
  Job& job = jobs_.at(id);
  Event& event = job.events[result.event_index];
  event.state = Event::kEnded;
  const std::vector<ByteView> fragments = std::move(event.fragments);
  for (const uint16_t lender : event.lenders)
    transport_.release_payload({Role::kFilter, lender}, fragments);
  is_changed_ = true;
  job.callback({&result, 1}, {filter, event.is_repeated}, now);
  --open_count_;
  if (--job.open_count == 0) jobs_.erase(id);
}

void SlotBorrower::remove_waiting_job(JobId id) {
  std::erase_if(waiting_jobs_, [&](const auto& entry) { return entry.second == id; });
}

void SlotBorrower::advance(Time now) {
  for (const JobId id : std::exchange(cancelled_jobs_, {})) {
    const auto job = jobs_.find(id);
    if (job == jobs_.end()) continue;
    for (const uint32_t index : std::exchange(job->second.waiting_indices, {})) {
      end_event(id, {.event_index = index, .is_abandoned = true}, peers_.get_self(), now);
      --waiting_count_;
    }
  }
  while (!waiting_jobs_.empty() && peers_.get_usable_slot_count() == 0)
    start_event(*peers_.find_peer(peers_.get_self()), now);
}

SlotDemand SlotBorrower::create_demand() {
  is_changed_ = !cancelled_jobs_.empty();
  SlotDemand demand{peers_.get_dispatcher().grant_sequence};
  demand.transit_percent = peers_.get_transit_percent();
  demand.waiting.reserve(waiting_jobs_.size());
  for (const auto& [first_event, id] : waiting_jobs_) {
    demand.waiting.push_back(
        {first_event, static_cast<uint32_t>(jobs_.at(id).waiting_indices.size())});
  }
  demand.filters.reserve(peers_.get_peers().size());
  for (const PoolPeers::Peer& peer : peers_.get_peers())
    demand.filters.push_back({peer.filter, peer.count_usable_slots(), peer.used_count});
  return demand;
}

}  // namespace talvik
