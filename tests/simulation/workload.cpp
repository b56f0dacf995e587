#include "simulation/workload.h"

#include <map>

namespace talvik::simulation {
namespace {

Random create_random(const Workload& workload, uint64_t stream, RunNumber run, EventNumber event) {
  return Random(combine_seeds(workload.seed + (stream << 32) + run, event));
}

constexpr uint64_t kFaultStream = 1;
constexpr uint64_t kVerdictStream = 2;
constexpr uint64_t kSizeStream = 3;
constexpr uint64_t kFirstPayloadStream = 4;

class Source final : public FragmentSource {
 public:
  Source(const Workload& workload, SourceId source, WorkloadObserver& observer)
      : workload_(workload), source_(source), observer_(observer) {}

  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override {
    for (const talvik_trigger& trigger : triggers) {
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
    if (pending_.empty() || pending_.begin()->first > now) return false;
    const auto [trigger, fault] = pending_.extract(pending_.begin()).mapped();
    std::memset(fragment + 1, 0xee, workload_.max_payload_size);  // A plug-in may use all of it.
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
};

class Selection final : public SelectionPool {
 public:
  Selection(const Workload& workload, size_t memory_size, Simulator& simulator, Process& process,
            WorkloadObserver& observer)
      : workload_(workload),
        simulator_(simulator),
        process_(process),
        observer_(observer),
        memory_(memory_size) {}

  MutableByteView get_event_memory() override { return memory_; }

  void submit(SelectionJob job, Callback callback) override {
    const bool is_slow = simulator_.draw_chance(workload_.slow_fraction);
    const Duration time =
        simulator_.draw_duration(10us, is_slow ? 400ms : workload_.max_selection_time);
    const bool is_abandoned = job.is_speculative && simulator_.draw_chance(0.3);
    process_.post(time, [this, time, is_abandoned, job = std::move(job),
                         callback = std::move(callback)](Time now) {
      callback({select_events(job), time, is_abandoned}, now);
    });
  }

 private:
  // Reads the memory as late as possible, to detect a premature reuse.
  std::vector<Verdict> select_events(const SelectionJob& job) {
    const auto* table = reinterpret_cast<const FragmentLocation*>(&memory_[job.table_offset]);
    std::vector<const FragmentHeader*> fragments(job.source_count);
    std::vector<Verdict> verdicts;
    for (const uint32_t index : job.event_indices) {
      for (size_t source = 0; source < job.source_count; ++source) {
        const size_t offset = table[source * job.event_count + index].word_offset;
        fragments[source] = offset == FragmentLocation::kAbsent
                                ? nullptr
                                : reinterpret_cast<const FragmentHeader*>(&memory_.at(offset * 8));
      }
      observer_.check_event(job.run, job.first_event + index, fragments);
      verdicts.push_back(workload_.get_verdict(job.run, job.first_event + index));
    }
    return verdicts;
  }

  const Workload& workload_;
  Simulator& simulator_;
  Process& process_;
  WorkloadObserver& observer_;
  Bytes memory_;
};

}  // namespace

FragmentFault Workload::get_fault(SourceId source, RunNumber run, EventNumber event) const {
  if (source != 0 || fault_fraction == 0) return FragmentFault::kNone;
  Random random = create_random(*this, kFaultStream, run, event);
  if (random.draw_uniform() >= fault_fraction) return FragmentFault::kNone;
  return static_cast<FragmentFault>(
      1 + random.draw_below(static_cast<uint64_t>(FragmentFault::kMisnumber)));
}

Verdict Workload::get_verdict(RunNumber run, EventNumber event) const {
  Random random = create_random(*this, kVerdictStream, run, event);
  if (random.draw_uniform() < error_fraction) return {.error = true};
  return {.paths = random.draw_uniform() < accept_fraction ? 1 + random.draw_below(7) : 0};
}

void Workload::write_fragment(SourceId source, const talvik_trigger& trigger,
                              FragmentHeader* output) const {
  Random random = create_random(*this, kFirstPayloadStream + source, trigger.run,
                                combine_seeds(trigger.event, trigger.time_ns));
  const bool is_large =
      create_random(*this, kSizeStream, trigger.run, trigger.event).draw_uniform() < large_fraction;
  *output = {};
  output->payload_size = is_large ? max_payload_size : random.draw_below(max_payload_size / 4);
  output->event = trigger.event;
  output->trigger_time_ns = trigger.time_ns;
  output->run = trigger.run;
  output->source = source;
  auto* words = reinterpret_cast<uint64_t*>(output + 1);
  std::fill_n(words, round_up(output->payload_size, 8) / 8, random.draw_bits());
  output->checksum = compute_fragment_checksum(*output);
}

bool Workload::is_authentic(const FragmentHeader& fragment) const {
  std::vector<FragmentHeader> expected(2 + max_payload_size / sizeof fragment);
  write_fragment(fragment.source, {fragment.event, fragment.trigger_time_ns, fragment.run},
                 expected.data());
  return fragment.payload_size == expected[0].payload_size &&
         std::memcmp(&fragment, expected.data(), sizeof fragment + fragment.payload_size) == 0;
}

std::unique_ptr<FragmentSource> create_source(const Workload& workload, SourceId source,
                                              WorkloadObserver& observer) {
  return std::make_unique<Source>(workload, source, observer);
}

std::unique_ptr<SelectionPool> create_selection(const Workload& workload, size_t memory_size,
                                                Simulator& simulator, Process& process,
                                                WorkloadObserver& observer) {
  return std::make_unique<Selection>(workload, memory_size, simulator, process, observer);
}

}  // namespace talvik::simulation
