#include "simulation/workload.h"

#include <deque>
#include <map>
#include <utility>

#include "base/assert.h"
#include "simulation/histogram_checker.h"
#include "simulation/selection_model.h"

namespace talvik::simulation {
namespace {

Random create_random(const Workload& workload, uint64_t stream, RunNumber run, EventNumber event) {
  return Random(combine_seeds(workload.seed + (stream << 32) + run, event));
}

constexpr uint64_t kTimeStream = 0;
constexpr uint64_t kFaultStream = 1;
constexpr uint64_t kVerdictStream = 2;
constexpr uint64_t kSizeStream = 3;
constexpr uint64_t kFirstPayloadStream = 4;

class Source final : public FragmentSource {
 public:
  Source(const Workload& workload, SourceId source, WorkloadObserver& observer)
      : workload_(workload), source_(source), observer_(observer) {}

  SourceProperties get_properties() const override {
    return {.has_flow_control = workload_.has_flow_control};
  }

  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override {
    for (const talvik_trigger& trigger : triggers) {
      TALVIK_ASSERT(workload_.answers_type(source_, trigger.type), "source={} got type={}", source_,
                    trigger.type);
      observer_.observe_trigger(source_, trigger);
      const FragmentFault fault = workload_.get_fault(source_, trigger.run, trigger.event);
      if (fault == FragmentFault::kDrop) continue;
      const Duration delay = fault == FragmentFault::kDelay  ? 30ms
                             : fault == FragmentFault::kLate ? 250ms
                                                             : 0ms;
      pending_.emplace(now + delay, std::pair(trigger, fault));
      if (fault == FragmentFault::kRepeat) pending_.emplace(now + 5ms, std::pair(trigger, fault));
    }
  }

  bool read_fragment(FragmentHeader* fragment, Time now) override {
    if (workload_.are_sources_stalled) return false;
    if (pending_.empty() || pending_.begin()->first > now) return false;
    const auto interval = workload_.fragment_intervals.find(source_);
    if (interval != workload_.fragment_intervals.end() && now < read_time_ + interval->second)
      return false;
    read_time_ = now;
    const auto [trigger, fault] = pending_.extract(pending_.begin()).mapped();
    // A plug-in may use all of it.
    std::memset(fragment + 1, 0xee, workload_.get_largest_payload_size());
    workload_.write_fragment(source_, trigger, fragment);
    if (fault == FragmentFault::kCorrupt) {
      ++(fragment->payload_size > 0 ? *reinterpret_cast<uint32_t*>(fragment + 1)
                                    : fragment->checksum);
    } else if (fault == FragmentFault::kMisnumber) {
      ++fragment->event;
      fragment->checksum = compute_fragment_checksum(*fragment);
    } else if (fault != FragmentFault::kLate) {
      observer_.observe_fragment(source_, trigger);
    }
    return true;
  }

 private:
  const Workload& workload_;
  SourceId source_;
  WorkloadObserver& observer_;
  std::multimap<Time, std::pair<talvik_trigger, FragmentFault>> pending_;
  Time read_time_;
};

class Selection final : public SelectionModel {
 public:
  Selection(const Workload& workload, size_t memory_size, uint32_t slot_count, Simulator& simulator,
            Process& process, WorkloadObserver& observer)
      : workload_(workload),
        simulator_(simulator),
        process_(process),
        observer_(observer),
        memory_(memory_size),
        slot_count_(slot_count) {}

  MutableByteView get_event_memory() override { return memory_; }
  uint32_t get_slot_count() const override { return slot_count_; }
  std::shared_ptr<const HistogramLayout> get_histogram_layout(uint64_t /*id*/) const override {
    return workload_.has_histograms ? get_simulated_layout() : nullptr;
  }

  JobId submit(SelectionJob request, Callback callback) override {
    const auto job =
        std::make_shared<Job>(Job{std::move(request), std::move(callback), next_job_id_++});
    const std::vector<uint32_t>& indices = job->request.event_indices;
    const auto event_count = static_cast<int64_t>(indices.size());
    const Duration max_time = std::max<Duration>(
        workload_.max_selection_time * std::min<int64_t>(slot_count_, event_count) / event_count,
        2us);
    const double event_share = 1.0 / static_cast<double>(event_count);
    for (const uint32_t index : indices) {
      const bool is_slow = simulator_.draw_chance(workload_.slow_fraction * event_share);
      const bool is_long = workload_.is_long(job->request.run, job->request.first_event + index);
      queue_.push_back({job,
                        {.event_index = index,

                         .selection_time = workload_.event_selection_time +
                                           simulator_.draw_duration(1us, is_long   ? 1500ms
                                                                         : is_slow ? 400ms
                                                                                   : max_time)}});
    }
    start_tasks();
    return job->id;
  }

  void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) override {
    std::erase_if(queue_, [&](const Task& task) {
      const uint32_t index = task.result.event_index;
      if (task.job->id != job || index < first_index || index >= end_index) return false;
      deliver_result(task.job, {.event_index = index, .is_abandoned = true});
      return true;
    });
  }

 private:
  struct Job {
    SelectionJob request;
    Callback callback;
    JobId id = 0;
    std::vector<EventResult> results;  // Not yet delivered.
  };
  struct Task {
    std::shared_ptr<Job> job;
    EventResult result;
  };

  void start_tasks() {
    for (; !queue_.empty() && busy_slot_count_ < slot_count_; queue_.pop_front()) {
      ++busy_slot_count_;
      schedule_end(queue_.front(), queue_.front().result.selection_time);
    }
  }

  void schedule_end(Task task, Duration delay) {
    process_.post(delay, [this, task = std::move(task)](Time) mutable {
      const EventNumber event = task.job->request.first_event + task.result.event_index;
      if (workload_.should_hold && workload_.should_hold(process_.get_id().index, event)) {
        return schedule_end(task, 2ms);
      }
      task.result.verdict = select_event(task.job->request, task.result.event_index);
      --busy_slot_count_;
      start_tasks();
      deliver_result(task.job, task.result);
    });
  }

  // The results of a job that end close together share a callback, and so a batch.
  void deliver_result(const std::shared_ptr<Job>& job, const EventResult& result) {
    job->results.push_back(result);
    if (job->results.size() > 1) return;
    process_.post(simulator_.draw_choice<Duration>({0ns, 1ms}),
                  [job](Time now) { job->callback(std::exchange(job->results, {}), now); });
  }

  // Reads the memory as late as possible, to detect a premature reuse.
  Verdict select_event(const SelectionJob& job, uint32_t index) {
    const auto* table = reinterpret_cast<const FragmentLocation*>(&memory_[job.table_offset]);
    std::vector<const FragmentHeader*> fragments(job.source_count);
    for (size_t source = 0; source < job.source_count; ++source) {
      const size_t offset = table[source * job.event_count + index].word_offset;
      fragments[source] = offset == FragmentLocation::kAbsent
                              ? nullptr
                              : reinterpret_cast<const FragmentHeader*>(&memory_.at(offset * 8));
    }
    observer_.check_input(job.run, job.first_event + index, fragments);
    const uint16_t filter = process_.get_id().index;
    Verdict verdict = workload_.get_verdict(job.run, job.first_event + index, filter);
    if (workload_.has_trigger_types) {
      verdict.conditions_version =
          fmt::format("{}.{}", job.luminosity_block, workload_.has_filter_verdicts ? filter : 0);
    }
    if (workload_.has_histograms && !verdict.error)
      verdict.fills = create_fills(job.first_event + index, filter);
    observer_.check_context(job.run, job.first_event + index, filter,
                            {job.luminosity_block, get_trigger_type(job.trigger_types, index),
                             verdict.conditions_version});
    return verdict;
  }

  const Workload& workload_;
  Simulator& simulator_;
  Process& process_;
  WorkloadObserver& observer_;
  Bytes memory_;
  uint32_t slot_count_;
  uint32_t busy_slot_count_ = 0;
  std::deque<Task> queue_;
  JobId next_job_id_ = 0;
};

}  // namespace

bool Workload::answers_type(SourceId source, TriggerType type) const {
  if (!has_trigger_types || type > kForwardType) return true;
  return source == 1 ? type == kForwardType : source != 2;
}

FragmentFault Workload::get_fault(SourceId source, RunNumber run, EventNumber event) const {
  if (source != 0 || fault_fraction == 0 || std::pair(run, event) >= fault_end)
    return FragmentFault::kNone;
  Random random = create_random(*this, kFaultStream, run, event);
  if (random.draw_uniform() >= fault_fraction) return FragmentFault::kNone;
  return static_cast<FragmentFault>(
      1 + random.draw_below(static_cast<uint64_t>(FragmentFault::kMisnumber)));
}

bool Workload::is_long(RunNumber run, EventNumber event) const {
  return create_random(*this, kTimeStream, run, event).draw_uniform() < long_fraction;
}

Verdict Workload::get_verdict(RunNumber run, EventNumber event, uint16_t filter) const {
  Random random = create_random(*this, kVerdictStream, run,
                                has_filter_verdicts ? combine_seeds(event, filter) : event);
  if (random.draw_uniform() < error_fraction) return {.error = true};
  if (failing_filter && filter == failing_filter->first && event >= failing_filter->second)
    return {.error = true};
  if (random.draw_uniform() >= accept_fraction) return {};
  Verdict verdict{join_paths(1 + random.draw_below(7))};
  if (random.draw_below(4) == 0) verdict.fired_paths.push_back(kPathCount - 1);
  if (random.draw_below(4) == 0) append_product(verdict.products, {"event", view_object(event)});
  return verdict;
}

void Workload::write_fragment(SourceId source, const talvik_trigger& trigger,
                              FragmentHeader* output) const {
  Random random = create_random(*this, kFirstPayloadStream + source, trigger.run,
                                combine_seeds(trigger.event, trigger.time_ns));
  const bool is_large =
      create_random(*this, kSizeStream, trigger.run, trigger.event).draw_uniform() < large_fraction;
  *output = {};
  output->payload_size = is_large ? max_payload_size : random.draw_below(max_payload_size / 4);
  if (has_trigger_types && trigger.type == kCalibrationType)
    output->payload_size = get_largest_payload_size() - output->payload_size;
  output->event = trigger.event;
  output->trigger_time_ns = trigger.time_ns;
  output->run = trigger.run;
  output->source = source;
  auto* words = reinterpret_cast<uint64_t*>(output + 1);
  std::fill_n(words, round_up(output->payload_size, 8) / 8, random.draw_bits());
  output->checksum = compute_fragment_checksum(*output);
}

bool Workload::is_authentic(const FragmentHeader& fragment) const {
  std::vector<FragmentHeader> expected(2 + get_largest_payload_size() / sizeof fragment);
  write_fragment(fragment.source,
                 {fragment.event, fragment.trigger_time_ns, fragment.run,
                  fragment.payload_size > max_payload_size ? kCalibrationType : TriggerType{0}},
                 expected.data());
  return fragment.payload_size == expected[0].payload_size &&
         std::memcmp(&fragment, expected.data(), sizeof fragment + fragment.payload_size) == 0;
}

MenuRequest create_reduced_menu() {
  using Sources = std::vector<SourceId>;
  using Products = std::vector<std::string>;
  return {.paths = {{std::to_string(kPhysicsPath), 1, {"physics", "scouting"}},
                    {"1", 1, {"scouting"}},
                    {std::to_string(kPartialPath), 1, {"partial"}},
                    {std::to_string(kPathCount - 1), 1, {"scouting"}}},
          .streams = {{"scouting", Sources{}, Products{"ev*"}, true},
                      {"partial", Sources{kRecordSource}, Products{}, true}}};
}

std::unique_ptr<FragmentSource> create_source(const Workload& workload, SourceId source,
                                              WorkloadObserver& observer) {
  return std::make_unique<Source>(workload, source, observer);
}

std::unique_ptr<SelectionPool> create_selection(const Workload& workload, size_t memory_size,
                                                uint32_t slot_count, Simulator& simulator,
                                                Process& process, WorkloadObserver& observer) {
  return std::make_unique<Selection>(workload, memory_size, slot_count, simulator, process,
                                     observer);
}

}  // namespace talvik::simulation
