#include "simulation/trigger_hardware.h"

#include <utility>

namespace talvik::simulation {
namespace {

constexpr int64_t kMaxDriftPpm = 250;
constexpr Duration kMaxLateDelay = 600ms;

void call_if_set(const auto& function, auto&&... arguments) {
  if (function) function(arguments...);
}

}  // namespace

/// Sends its whole state every `write_interval`, so a lost message needs no other repair.
class TriggerHardware::Device final : public TriggerDevice {
 public:
  Device(TriggerHardware& hardware, Process& process) : hardware_(hardware), process_(process) {}

  int apply_transition(const talvik_trigger_transition& transition, Time now,
                       std::string& error) override {
    if (transition.sequence != sequence_ || transition.run_id != write_.run_id)
      begin_transition(transition);
    if (transition.kind == TALVIK_TRANSITION_START &&
        std::exchange(started_run_, transition.run) != transition.run)
      start_time_ = now + hardware_.start_delay;
    if (now < start_time_) return TALVIK_PENDING;
    if (result_ != TALVIK_OK) send_write(now);
    if (result_ == TALVIK_FAILED) error = "the hardware has a higher fencing token";
    int result = result_;
    call_if_set(hardware_.plugin_faults.on_trigger_transition, transition.kind, result);
    return result;
  }

  void set_credit_limit(EventNumber limit, Time now) override {
    write_.credit_limit = limit;
    send_write(now);
  }

  void set_type_credit(uint16_t type, EventNumber first_event, uint32_t count,
                       Time /*now*/) override {
    write_.type_credits[type] = {first_event, count};
  }

  int read_counters(talvik_trigger_counters& counters, Time /*now*/) override {
    if (result_ == TALVIK_NO_RUN) return TALVIK_NO_RUN;
    if (!counters_) return TALVIK_PENDING;
    counters = *counters_;
    const PluginFaults& faults = hardware_.plugin_faults;
    hardware_.has_faulted_ |= faults.on_counters || faults.on_records ||
                              faults.on_trigger_transition || hardware_.overrun_count > 0;
    hardware_.has_corrupted_records_ |= faults.on_records != nullptr;
    hardware_.has_corrupted_counters_ |= faults.on_counters != nullptr;
    int result = TALVIK_OK;
    call_if_set(faults.on_counters, counters, result);
    return result;
  }

  std::optional<Duration> get_paused_time() override {
    return hardware_.reports_paused_time ? std::optional(paused_time_) : std::nullopt;
  }

  size_t read_records(std::span<talvik_trigger_record> records) override {
    size_t count = 0;
    for (; count < records.size() && !records_.empty(); records_.pop_front()) {
      records[count++] = records_.front();
      hardware_.read_records_.push_back(records_.front());
    }
    call_if_set(hardware_.plugin_faults.on_records, records, count);
    return count;
  }

 private:
  void begin_transition(const talvik_trigger_transition& transition) {
    sequence_ = transition.sequence;
    result_ = TALVIK_PENDING;
    next_write_time_ = {};
    reply_number_ = write_.number;
    write_.fencing_token = transition.fencing_token;
    write_.run_id = transition.run_id;
    write_.credit_limit = transition.credit_limit;
    write_.transition = transition;
    write_.transition->counters = nullptr;
    if (transition.kind != TALVIK_TRANSITION_START && transition.kind != TALVIK_TRANSITION_JOIN) {
      return;
    }
    write_.initial_counters = *transition.counters;
    write_.acknowledged_end = transition.counters->next_event;
    counters_.reset();
    records_.clear();
  }

  void send_write(Time now) {
    if (now < next_write_time_) return;
    next_write_time_ = now + hardware_.settings_.write_interval;
    ++write_.number;
    Simulator& simulator = hardware_.simulator_;
    if (simulator.draw_chance(hardware_.loss_probability)) return;
    const Duration max_delay = hardware_.settings_.max_link_delay;
    const bool is_late = simulator.draw_chance(hardware_.late_probability);
    // The device may be destroyed before the write arrives.
    simulator.schedule(
        simulator.draw_duration(10us, is_late ? kMaxLateDelay : max_delay),
        [this, &simulator, &hardware = hardware_, &process = process_, max_delay,
         generation = process_.get_generation(), write = write_] {
          std::optional<Reply> reply = hardware.apply_write(write);
          if (!reply || hardware.drops_replies || process.get_generation() != generation ||
              simulator.draw_chance(hardware.loss_probability)) {
            return;
          }
          process.post(simulator.draw_duration(10us, max_delay),
                       [this, reply = std::move(*reply)](Time) { handle_reply(reply); });
        });
  }

  void handle_reply(const Reply& reply) {
    if (reply.write_number <= reply_number_) return;
    reply_number_ = reply.write_number;
    result_ = reply.result;
    if (result_ != TALVIK_OK) return;
    write_.transition.reset();
    std::ranges::copy_if(reply.records, std::back_inserter(records_), [&](const auto& record) {
      return record.event >= write_.acknowledged_end;
    });
    write_.acknowledged_end = std::max(write_.acknowledged_end, reply.counters.next_event);
    counters_ = reply.counters;
    paused_time_ = reply.paused_time;
  }

  RunNumber started_run_ = 0;
  Time start_time_ = Time::min();
  TriggerHardware& hardware_;
  Process& process_;
  Write write_;
  Time next_write_time_;
  std::optional<uint64_t> sequence_;
  uint64_t reply_number_ = 0;  // Replies to this write and earlier ones are stale.
  int result_ = TALVIK_PENDING;
  std::optional<talvik_trigger_counters> counters_;
  Duration paused_time_{};
  std::deque<talvik_trigger_record> records_;
};

class TriggerHardware::FrontEnd final : public FragmentSource {
 public:
  FrontEnd(TriggerHardware& hardware, Process& process, std::unique_ptr<FragmentSource> source)
      : hardware_(hardware), process_(process), source_(std::move(source)) {
    hardware.front_ends_[process.get_id().index] = this;
  }
  FrontEnd(const FrontEnd&) = delete;
  FrontEnd& operator=(const FrontEnd&) = delete;
  ~FrontEnd() override {
    std::erase_if(hardware_.front_ends_,
                  [this](const auto& entry) { return entry.second == this; });
  }

  SourceProperties get_properties() const override {
    return {.needs_triggers = false,
            .has_flow_control = hardware_.settings_.has_flow_control,
            .max_unread_fragments = hardware_.settings_.max_unread_fragments};
  }

  TransitionResult apply_transition(const talvik_transition& transition, Time /*now*/) override {
    if (is_stalled() || hardware_.simulator_.draw_chance(0.5)) return {TransitionResult::kPending};
    TransitionResult result;
    call_if_set(hardware_.plugin_faults.on_source_transition, process_.get_id().index,
                transition.kind, result);
    if (result.status == TransitionResult::kDone) run_ = transition.run;
    return result;
  }

  size_t read_fragments(const talvik_fragment_batch& batch, Time now) override {
    // A result of 0 means that no fragment is ready, so a batch that a fault has emptied is
    // skipped.
    while (true) {
      const size_t read_count = FragmentSource::read_fragments(batch, now);
      const size_t count = apply_fragment_faults(batch, read_count);
      if (count > 0 || read_count == 0) return count;
    }
  }

  bool read_fragment(FragmentHeader* fragment, Time now) override {
    std::deque<Bytes>& injected = hardware_.injected_fragments;
    if (!injected.empty()) std::memcpy(fragment, injected.front().data(), injected.front().size());
    if (!injected.empty() && fragment->source == process_.get_id().index) {
      injected.pop_front();
      return true;
    }
    if (is_stalled()) {
      for (const auto& [run, event] : std::exchange(unread_events_, {})) mark_faulty(run, event);
      return false;
    }
    const bool has_fragment = source_->read_fragment(fragment, now);
    if (has_fragment) unread_events_.erase({fragment->run, fragment->event});
    unread_count_ = has_fragment && unread_count_ > 0 ? unread_count_ - 1 : 0;
    if (const size_t lag = has_fragment ? hardware_.count_missed_triggers(
                                              fragment->source, fragment->run, fragment->event)
                                        : 0) {
      fragment->event -= lag;
      fragment->checksum = compute_fragment_checksum(*fragment);
    }
    return has_fragment;
  }

  void handle_trigger(const talvik_trigger& trigger) {
    if (!process_.is_running() || trigger.run != run_ ||
        unread_count_ >= hardware_.settings_.max_unread_fragments) {
      return;
    }
    if (hardware_.should_miss_trigger &&
        hardware_.should_miss_trigger(process_.get_id().index, trigger.event)) {
      hardware_.runs_[run_].missed_triggers.emplace(process_.get_id().index, trigger.event);
      return;
    }
    const std::vector<AnsweredTypes>& answered = hardware_.answered_types;
    if (!answered.empty() && !answered.at(process_.get_id().index).contains(trigger.type)) return;
    ++unread_count_;
    unread_events_.emplace(trigger.run, trigger.event);
    source_->add_triggers({&trigger, 1}, process_.get_local_time());
  }

 private:
  void mark_faulty(RunNumber run, EventNumber event) {
    const SourceId source = process_.get_id().index;
    if ((hardware_.faulty_sources >> source & 1) != 0)
      hardware_.runs_[run].faulty_fragments.emplace(source, event);
  }

  // Returns the number of fragments that the plug-in reports instead of `read_count`.
  size_t apply_fragment_faults(const talvik_fragment_batch& batch, size_t read_count) {
    if (!hardware_.plugin_faults.on_fragments) return read_count;
    const std::vector<FragmentHeader*> addresses(batch.fragments, batch.fragments + read_count);
    std::vector<FragmentHeader> headers(read_count);
    std::ranges::transform(addresses, headers.begin(), [](const auto* header) { return *header; });
    size_t count = read_count;
    hardware_.plugin_faults.on_fragments(process_.get_id().index, batch, count);
    bool is_changed = count != read_count;
    for (size_t index = 0; index < read_count; ++index) {
      is_changed |= batch.fragments[index] != addresses[index] ||
                    std::memcmp(addresses[index], &headers[index], sizeof(FragmentHeader)) != 0;
    }
    for (size_t index = 0; is_changed && index < read_count; ++index) {
      mark_faulty(headers[index].run, headers[index].event);
      mark_faulty(headers[index].run, addresses[index]->event);  // The number that it now claims.
    }
    return count;
  }

  bool is_stalled() const {
    return hardware_.is_front_end_stalled &&
           hardware_.is_front_end_stalled(process_.get_id().index);
  }

  TriggerHardware& hardware_;
  Process& process_;
  std::unique_ptr<FragmentSource> source_;
  RunNumber run_ = 0;
  uint64_t unread_count_ = 0;
  std::set<std::pair<RunNumber, EventNumber>> unread_events_;  // No stall has delayed them yet.
};

TriggerHardware::TriggerHardware(Simulator& simulator, const HardwareSettings& settings,
                                 double rate)
    : simulator_(simulator),
      settings_(settings),
      rate_(rate),
      drift_ppm_(static_cast<int64_t>(simulator.get_random().draw_below(2 * kMaxDriftPpm + 1)) -
                 kMaxDriftPpm) {
  offer_trigger();
}

std::unique_ptr<TriggerDevice> TriggerHardware::create_device(Process& trigger) {
  read_records_.clear();
  for (auto& [number, run] : runs_)
    run.inherited_acknowledgement_count = run.acknowledged_events.size();
  return std::make_unique<Device>(*this, trigger);
}

std::unique_ptr<FragmentSource> TriggerHardware::create_front_end(
    Process& readout, std::unique_ptr<FragmentSource> source) {
  return std::make_unique<FrontEnd>(*this, readout, std::move(source));
}

void TriggerHardware::lose_power() {
  runs_[run_].is_stopped = runs_[run_].has_lost_power = true;
  run_ = 0;
  mode_ = TALVIK_TRANSITION_STOP;
  last_write_ = {};
  records_.clear();
  // The restart outlasts every write that was sent before the power failed.
  ready_time_ = simulator_.get_time() + kMaxLateDelay;
}

void TriggerHardware::step_clock(Duration length) {
  advance_counters();
  has_faulted_ = true;
  clock_offset_ns_ += length.count();
  time_ns_ += length.count();
  runs_[run_].skipped_time += length;
}

size_t TriggerHardware::count_missed_triggers(SourceId source, RunNumber number,
                                              EventNumber event) const {
  if (!runs_.contains(number)) return 0;
  const HardwareRun& run = runs_.at(number);
  const auto next_reset = std::ranges::upper_bound(run.reset_events, event);
  const EventNumber origin = next_reset == run.reset_events.begin() ? 0 : *std::prev(next_reset);
  return std::distance(run.missed_triggers.lower_bound({source, origin}),
                       run.missed_triggers.upper_bound({source, event}));
}

EventNumber TriggerHardware::find_read_end(RunNumber number, EventNumber event) const {
  const HardwareRun& run = runs_.at(number);
  EventNumber end_event = run.first_event;
  for (const talvik_trigger_record& record : read_records_) {
    // The stamp identifies the run of a record.
    if (end_event <= record.event && record.event <= event &&
        record.time_ns == run.trigger_times_ns.at(record.event - run.first_event)) {
      end_event = record.event + 1;
    }
  }
  return end_event;
}

std::optional<TriggerHardware::Reply> TriggerHardware::apply_write(const Write& write) {
  if (simulator_.get_time() <= ready_time_) return std::nullopt;
  if (write.fencing_token < last_write_.first) return Reply{write.number, TALVIK_FAILED};
  if (std::pair(write.fencing_token, write.number) <= last_write_) return std::nullopt;
  last_write_ = {write.fencing_token, write.number};
  advance_counters();
  if (write.transition) {
    const int result = apply_transition(*write.transition, write.initial_counters);
    simulator_.trace("hardware: transition kind={} run={} token={} result={}",
                     write.transition->kind, write.transition->run, write.fencing_token, result);
    if (result != TALVIK_OK) return Reply{write.number, result};
  }
  if (run_ == 0 || write.run_id != run_id_) return Reply{write.number, TALVIK_NO_RUN};
  credit_limit_ = write.credit_limit;
  for (const auto& [type, credit] : write.type_credits)
    types.set_credit(type, credit.first, credit.second);
  while (!records_.empty() && records_.front().event < write.acknowledged_end) {
    runs_[run_].acknowledged_events.push_back(records_.front().event);
    records_.pop_front();
  }
  const HardwareRun& run = runs_[run_];
  return Reply{
      .write_number = write.number,
      .counters = {.struct_size = sizeof(talvik_trigger_counters),
                   .luminosity_block = static_cast<uint32_t>(time_ns_ / luminosity_block_ns_),
                   .luminosity_block_start_ns = time_ns_ - time_ns_ % luminosity_block_ns_,
                   .time_ns = time_ns_,
                   .next_event = run.get_next_event(),
                   .vetoed_count = run.vetoed_count,
                   .dead_time_ns = run.dead_time_ns,
                   .clock_ns = read_clock_ns()},
      .records = {records_.begin(), records_.end()},
      .paused_time = run.paused_time};
}

int TriggerHardware::apply_transition(const talvik_trigger_transition& transition,
                                      const talvik_trigger_counters& initial_counters) {
  if (transition.run_id != run_id_ || run_ == 0) {
    if (transition.kind != TALVIK_TRANSITION_START) return TALVIK_NO_RUN;
    const bool has_forgotten_run = runs_[transition.run].has_lost_power;
    if (has_forgotten_run) call_if_set(on_repeated_start);
    simulator_.require(runs_[run_].is_stopped &&
                           (runs_[transition.run].trigger_times_ns.empty() || has_forgotten_run),
                       "counter reset: START of run={} discards the counters of run={}",
                       transition.run, run_);
    run_ = transition.run;
    run_id_ = transition.run_id;
    types.start_run(run_, initial_counters.next_event);
    runs_[run_] = {.first_event = initial_counters.next_event,
                   .vetoed_count = initial_counters.vetoed_count,
                   .dead_time_ns = initial_counters.dead_time_ns};
    mode_ = TALVIK_TRANSITION_RESUME;
    resync_count_ = transition.resync_count;
    luminosity_block_ns_ = transition.luminosity_block_ns;
    time_ns_ = initial_counters.time_ns;
    clock_offset_ns_ += time_ns_ - read_clock_ns();
    records_.clear();
  }
  HardwareRun& run = runs_[run_];
  if (transition.kind == TALVIK_TRANSITION_RESYNC) {
    if (transition.resync_count != resync_count_) {
      run.reset_events.push_back(run.get_next_event());
    }
    resync_count_ = transition.resync_count;
  } else if (transition.kind != TALVIK_TRANSITION_START &&
             transition.kind != TALVIK_TRANSITION_JOIN && !run.is_stopped) {
    mode_ = transition.kind;
    run.is_stopped = mode_ == TALVIK_TRANSITION_STOP;
  }
  return TALVIK_OK;
}

void TriggerHardware::offer_trigger() {
  const Duration interval = from_seconds(simulator_.get_random().draw_exponential(1 / rate_));
  simulator_.schedule(interval + 25ns, [this] { offer_trigger(); });
  if (mode_ == TALVIK_TRANSITION_STOP || mode_ == TALVIK_TRANSITION_PAUSE) return;
  advance_counters();
  HardwareRun& run = runs_[run_];
  if (!can_fire()) {
    ++run.vetoed_count;
    ++run.block_vetoed_counts[time_ns_ / luminosity_block_ns_];
    return;
  }
  const talvik_trigger trigger{run.get_next_event(), time_ns_, run_,
                               types.draw_type(run.get_next_event()).value_or(0)};
  simulator_.trace("hardware: fire event={}", trigger.event);
  run.trigger_times_ns.push_back(time_ns_);
  if (records_.size() < settings_.record_capacity) {
    records_.push_back({trigger.event, time_ns_, trigger.type});
  } else {
    run.unrecorded_events.insert(trigger.event);
  }
  if (on_fire) on_fire(trigger);
  for (const auto& [source, front_end] : front_ends_) front_end->handle_trigger(trigger);
}

int64_t TriggerHardware::read_clock_ns() const {
  const int64_t time_ns = simulator_.get_time().count();
  return clock_offset_ns_ + time_ns + time_ns * drift_ppm_ / 1'000'000;
}

bool TriggerHardware::can_fire() {
  return mode_ == TALVIK_TRANSITION_RESUME &&
         runs_[run_].get_next_event() + credit_margin < credit_limit_ + overrun_count;
}

void TriggerHardware::advance_counters() {
  if (mode_ == TALVIK_TRANSITION_STOP) return;
  if (!can_fire()) runs_[run_].dead_time_ns += read_clock_ns() - time_ns_;
  if (mode_ == TALVIK_TRANSITION_PAUSE)
    runs_[run_].paused_time += Duration(read_clock_ns() - time_ns_);
  time_ns_ = read_clock_ns();
}

}  // namespace talvik::simulation
