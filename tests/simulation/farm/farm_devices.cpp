#include "simulation/farm/farm_devices.h"

#include "config/trigger_types.h"
#include "random_draws.h"
#include "simulation/zeroed_memory.h"

#include "simulation/selection_model.h"

namespace talvik::simulation {
namespace {

/// Returns the generator of the properties of `event` that all nodes share.
Random create_event_random(const Config& config, EventNumber event) {
  return Random(combine_seeds(config.scenario.seed, event));
}

/// Must be the first draw of `random`. Returns null for an event in no class.
const EventClass* draw_event_class(const Config& config, Random& random) {
  double draw = random.draw_uniform();
  for (const EventClass& event_class : config.scenario.fragments.classes) {
    if (draw < event_class.fraction) return &event_class;
    draw -= event_class.fraction;
  }
  return nullptr;
}

class Source final : public FragmentSource {
 public:
  Source(const FarmContext& context, Process& process)
      : context_(context),
        process_(process),
        source_(process.get_id().index),
        event_factors_(Distribution::kLognormal, context.config.scenario.fragments.event_sigma),
        random_(combine_seeds(~context.config.scenario.seed, source_)) {
    for (const auto& [id, sizes] : list_type_sizes(context.config, source_)) {
      size_models_.push_back({id,
                              sizes,
                              {sizes.distribution, sizes.sigma},
                              get_max_payload_size(context.config, source_, sizes)});
    }
  }

  SourceProperties get_properties() const override { return {.has_flow_control = true}; }

  void add_triggers(std::span<const talvik_trigger> triggers, Time /*now*/) override {
    pending_.insert(pending_.end(), triggers.begin(), triggers.end());
  }

  bool read_fragment(FragmentHeader* fragment, Time /*now*/) override {
    if (pending_.empty()) return false;
    const talvik_trigger trigger = pending_.front();
    pending_.pop_front();
    context_.timeline.get_event(trigger.event).trigger_time = Duration(trigger.time_ns);
    *fragment = {.payload_size = draw_size(trigger.event, trigger.type),
                 .event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source_};
    process_.consume_cpu(get_byte_time(fragment->payload_size, context_.costs.source_ns_per_byte));
    return true;
  }

 private:
  struct SizeModel {
    TriggerType type;
    FragmentSizes sizes;
    FactorDistribution factors;
    uint32_t max_size;
  };

  uint32_t draw_size(EventNumber event, TriggerType type) {
    const auto match = std::ranges::find(size_models_, type, &SizeModel::type);
    const SizeModel& model = match != size_models_.end() ? *match : size_models_.front();
    if (random_.draw_uniform() < model.sizes.empty_fraction) return 0;
    Random event_random = create_event_random(context_.config, event);
    const EventClass* event_class = draw_event_class(context_.config, event_random);
    const double size = static_cast<double>(model.sizes.mean_size) *
                        model.factors.draw_factor(random_) *
                        event_factors_.draw_factor(event_random) *
                        (event_class != nullptr ? event_class->size_multiplier : 1);
    return static_cast<uint32_t>(std::min<double>(size, model.max_size));
  }

  const FarmContext& context_;
  Process& process_;
  SourceId source_;
  std::vector<SizeModel> size_models_;
  FactorDistribution event_factors_;
  Random random_;
  std::deque<talvik_trigger> pending_;
};

class Selection final : public SelectionModel {
 public:
  Selection(const FarmContext& context, Process& process)
      : context_(context),
        settings_(get_filter_selection(context.config, process.get_id().index)),
        workload_(context.config.scenario.selection),
        process_(process),
        machine_(context.machines.find_machine(process.get_id())),
        speed_(context.config.scenario.nodes.at(process.get_id()).speed),
        time_factors_(workload_.extra_time_distribution, workload_.extra_time_sigma),
        memory_(context.config.filter.memory),
        free_slot_count_(settings_.slots) {}

  MutableByteView get_event_memory() override { return memory_.get_bytes(); }
  uint32_t get_slot_count() const override { return settings_.slots; }

  JobId submit(SelectionJob job, Callback callback) override {
    const auto* table =
        reinterpret_cast<const FragmentLocation*>(&memory_.get_bytes()[job.table_offset]);
    const auto shared_callback = std::make_shared<Callback>(std::move(callback));
    ++job_count_;
    for (const uint32_t index : job.event_indices) {
      size_t event_size = 0;
      for (size_t source = 0; source < job.source_count; ++source) {
        event_size += table[source * job.event_count + index].payload_size;
      }
      tasks_.push_back({job_count_, index, job.first_event + index, event_size,
                        context_.simulator.get_time(), shared_callback});
    }
    start_tasks();
    return job_count_;
  }

  void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) override {
    std::erase_if(tasks_, [&](const Task& task) {
      if (task.job != job || task.index < first_index || task.index >= end_index) return false;
      post_result(task, {.event_index = task.index, .is_abandoned = true});
      return true;
    });
  }

 private:
  struct Task {
    JobId job;
    uint32_t index;
    EventNumber event;
    size_t event_size;
    Duration submit_time;
    std::shared_ptr<Callback> callback;
  };

  // A worker takes its next task without the filter's thread.
  void start_tasks() {
    for (; free_slot_count_ > 0 && !tasks_.empty(); --free_slot_count_, tasks_.pop_front()) {
      const EventResult result = run_task(tasks_.front());
      context_.simulator.schedule(result.selection_time,
                                  [this, &process = process_, task = tasks_.front(), result,
                                   generation = process_.get_generation()] {
                                    if (process.get_generation() == generation) {
                                      finish_task(task, result);
                                    }
                                  });
    }
  }

  void finish_task(const Task& task, const EventResult& result) {
    context_.timeline.slot_time += result.selection_time;
    ++free_slot_count_;
    start_tasks();
    post_result(task, result);
  }

  void post_result(const Task& task, const EventResult& result) {
    process_.post(0ns, [this, task, result, end_time = context_.simulator.get_time()](Time now) {
      EventTimes& times = context_.timeline.get_event(task.event);
      if (!result.is_abandoned && times.selection_end_time == 0ns) {
        times.build_end_time = task.submit_time;
        times.selection_start_time = end_time - result.selection_time;
        times.selection_end_time = end_time;
        times.filter = process_.get_id().index;
      }
      (*task.callback)({&result, 1}, now);
    });
  }

  // As in the testbed, `speed` stretches computation but not sleep.
  EventResult run_task(const Task& task) {
    Random event_random = create_event_random(context_.config, task.event);
    const EventClass* event_class = draw_event_class(context_.config, event_random);
    Random random(combine_seeds(event_random.draw_bits(), context_.config.scenario.seed));
    const double accept_fraction =
        event_class != nullptr ? event_class->accept_fraction.value_or(workload_.accept_fraction)
                               : workload_.accept_fraction;
    const bool is_accepted = random.draw_uniform() < accept_fraction;
    const double mean_seconds = to_seconds(draw_mean_time(random));
    const Duration extra_time =
        std::min(from_seconds(mean_seconds * time_factors_.draw_factor(random) +
                              to_seconds(workload_.extra_time_per_mb * task.event_size) / 1e6),
                 workload_.extra_time_max.value_or(Duration::max()));
    const Duration sleep_time =
        workload_.extra_time_mode == ExtraTimeMode::kSleep ? extra_time : 0ns;
    const Duration cpu_time = extra_time - sleep_time + context_.costs.slot_overhead +
                              get_byte_time(task.event_size, context_.costs.selection_ns_per_byte);
    if (machine_ != nullptr) machine_->get_cores().occupy_core(cpu_time);
    const Duration time = sleep_time + from_seconds(to_seconds(cpu_time) / get_speed());
    EventResult result{.event_index = task.index,
                       .selection_time = std::min(time, settings_.timeout)};
    result.verdict.error = time > settings_.timeout;
    if (is_accepted && !result.verdict.error) result.verdict.fired_paths = {0};
    return result;
  }

  // A slowdown of the filter's thread is one of its workers too.
  double get_speed() const {
    return speed_ * (to_seconds(initial_second_) / to_seconds(process_.scale_cpu_time(1s)));
  }

  Duration draw_mean_time(Random& random) const {
    double draw = random.draw_uniform();
    for (const SelectionTail& tail : workload_.tails) {
      if (draw < tail.fraction) return tail.extra_time;
      draw -= tail.fraction;
    }
    return workload_.extra_time;
  }

  const FarmContext& context_;
  const SelectionConfig settings_;
  const BuiltinSelectionConfig& workload_;
  Process& process_;
  Machine* machine_;
  double speed_;
  Duration initial_second_ = process_.scale_cpu_time(1s);
  FactorDistribution time_factors_;
  ZeroedMemory memory_;
  uint32_t free_slot_count_;
  JobId job_count_ = 0;
  std::deque<Task> tasks_;  // Not yet started.
};

class TimedDiskQueue final : public DiskQueue {
 public:
  TimedDiskQueue(const FarmContext& context, Process& process, MemoryFileSystem& file_system,
                 DiskTiming& timing)
      : context_(context),
        process_(process),
        file_system_(file_system),
        timing_(timing),
        jobs_(std::make_shared<ManualDiskQueue>(file_system)) {}

  void submit(Job job, Completion completion) override {
    jobs_->submit(std::move(job), std::move(completion));
    context_.simulator.schedule(0ns, [this, jobs = std::weak_ptr(jobs_)] {
      if (!jobs.expired()) run_job();
    });
  }

 private:
  // The job takes effect at once, and its operations determine when it completes.
  void run_job() {
    Simulator& simulator = context_.simulator;
    const CostModel& costs = context_.costs;
    end_time_ = std::max(end_time_, simulator.get_time());
    const Duration start_time = end_time_;
    file_system_.inject_fault = [&](std::string_view operation, const std::string& /*path*/) {
      if (operation.starts_with("sync")) {
        end_time_ += simulator.draw_duration(costs.sync_time / 2, costs.sync_time * 3 / 2) +
                     timing_.extra_sync_time;
      }
      return std::nullopt;
    };
    const auto free_bytes = static_cast<double>(file_system_.get_free_bytes());
    jobs_->run_job();
    file_system_.inject_fault = nullptr;
    const double written_bytes = free_bytes - static_cast<double>(file_system_.get_free_bytes());
    if (written_bytes > 0) {
      timing_.transfer_end_time = std::max(timing_.transfer_end_time, start_time) +
                                  from_seconds(written_bytes / costs.disk_bytes_per_second);
      end_time_ += timing_.transfer_end_time - start_time;
    }
    process_.post(end_time_ - simulator.get_time(), [jobs = std::weak_ptr(jobs_)](Time now) {
      if (!jobs.expired()) jobs.lock()->run_completion(now);
    });
  }

  const FarmContext& context_;
  Process& process_;
  MemoryFileSystem& file_system_;
  DiskTiming& timing_;
  std::shared_ptr<ManualDiskQueue> jobs_;
  Duration end_time_{};
};

}  // namespace

std::unique_ptr<FragmentSource> create_farm_source(const FarmContext& context, Process& readout) {
  return std::make_unique<Source>(context, readout);
}

std::unique_ptr<SelectionPool> create_farm_selection(const FarmContext& context, Process& filter) {
  return std::make_unique<Selection>(context, filter);
}

std::unique_ptr<DiskQueue> create_farm_disk_queue(const FarmContext& context, Process& process,
                                                  MemoryFileSystem& file_system,
                                                  DiskTiming& timing) {
  return std::make_unique<TimedDiskQueue>(context, process, file_system, timing);
}

}  // namespace talvik::simulation
