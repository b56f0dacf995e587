#include "simulation/event_checker.h"

#include "base/checksum.h"
#include "format/raw_fragments.h"
#include "plugin/trigger/schedule.h"

namespace talvik::simulation {
namespace {

constexpr EventNumber kMaxRunEvents = 1'000'000;
constexpr int kDriftDivisor = 1000;  // Two clocks differ by less than this share of an interval.
// The whole interval between the two readings around a step of the clock counts as dead.
constexpr Duration kMaxStepError = 5ms;

SourceSet get_bit(SourceId source) { return SourceSet{1} << source; }
bool contains(SourceSet sources, SourceId source) { return (sources & get_bit(source)) != 0; }

// Returns the sources whose present readout has joined `run` after `event`, or not yet.
SourceSet get_restarted_sources(const RunHistory& run, EventNumber event) {
  SourceSet sources = 0;
  for (const auto& [source, first_event] : run.restart_events) {
    if (event < first_event) sources |= get_bit(source);
  }
  return sources;
}

bool is_faulty(const TriggerHardware* hardware, SourceId source, RunNumber run, EventNumber event) {
  return hardware != nullptr && (hardware->is_fragment_faulty(source, run, event) ||
                                 hardware->is_counter_wrong(source, run, event));
}

const FragmentHeader& get_header(ByteView bytes) {
  return *reinterpret_cast<const FragmentHeader*>(bytes.data());
}

// The last 16 bytes of an empty fragment and the first 16 of the next look like a header whose
// event number consists of its run and source. Only its checksum tells a true header with that
// number.
bool is_false_header(const FragmentHeader& header, ByteView rest) {
  if (header.event != (EventNumber{header.source} << 32 | header.run)) return false;
  const Bytes aligned(rest.begin(), rest.end());
  return aligned.size() < get_fragment_size(header.payload_size) ||
         header.checksum != compute_fragment_checksum(get_header(aligned));
}

// A later part of a response may begin within a fragment. Returns `part` from its first header on.
Bytes skip_partial_fragment(SourceId source, const FragmentResponse& response, ByteView part) {
  for (size_t offset = round_up(response.offset, alignof(FragmentHeader)) - response.offset;
       offset + sizeof(FragmentHeader) <= part.size(); offset += alignof(FragmentHeader)) {
    FragmentHeader header{};
    std::memcpy(&header, &part[offset], sizeof header);
    if (header.run == response.run && header.source >= source &&
        header.source <= source + response.appended_count &&
        header.event - response.events.first < response.events.count &&
        !is_false_header(header, part.subspan(offset))) {
      part = part.subspan(offset);
      return {part.begin(), part.end()};
    }
  }
  return {};
}

}  // namespace

EventChecker::EventChecker(Simulator& simulator, const Config& config, const Workload& workload)
    : simulator_(simulator),
      config_(config),
      workload_(workload),
      runs_{{.state = RunState::kStopped}},
      credits_(config.cluster.readouts) {}

bool EventChecker::is_decided(RunNumber run, EventNumber event) const {
  if (run != get_run()) return run < get_run();
  const RunHistory& history = runs_.back();
  const EventNumber index = event - history.first_event;
  return index < history.events.size() && history.events[index].is_decided;
}

bool EventChecker::is_masked(SourceId source, EventNumber event) const {
  return is_covered(masks_, source, event);
}

SourceSet EventChecker::get_desynchronized_sources() const {
  if (hardware_ == nullptr) return 0;
  const HardwareRun& run = hardware_->get_run(get_run());
  SourceSet sources = 0;
  for (const auto* faults : {&run.missed_triggers, &run.faulty_fragments}) {
    for (const auto& [source, event] : *faults) {
      if (event >= runs_.back().counter_origin && event < run.get_next_event())
        sources |= get_bit(source);
    }
  }
  return sources;
}

bool EventChecker::is_covered(const std::vector<Outage>& outages, SourceId source,
                              EventNumber event) {
  return std::ranges::any_of(outages, [&](const Outage& outage) {
    return outage.source == source && outage.first_event <= event && event < outage.end_event;
  });
}

void EventChecker::end_outages(std::vector<Outage>& outages, const SourceChange& change) const {
  const RunHistory& run = runs_.back();
  for (Outage& outage : outages) {
    if (outage.source != change.source) continue;
    if (outage.end_event > change.event)
      outage.issued_end = std::max(run.reserved_end, run.first_event + run.events.size());
    if (outage.end_event == UINT64_MAX || change.kind == SourceChange::kUnmask)
      outage.end_event = std::min(outage.end_event, change.event);
  }
}

// The sources that have been down or masked at any time since `event` was issued.
SourceSet EventChecker::get_excluded_sources(RunNumber run, EventNumber event) const {
  if (run != get_run()) return runs_.at(run).excluded_sources;
  SourceSet sources = 0;
  for (const std::vector<Outage>* outages : {&masks_, &down_outages_}) {
    for (const Outage& outage : *outages) {
      if (event < std::max(outage.end_event, outage.issued_end)) sources |= get_bit(outage.source);
    }
  }
  return sources;
}

EventHistory& EventChecker::get_event(RunNumber run, EventNumber event) {
  if (run == 0 || run > get_run() || event - runs_[run].first_event >= kMaxRunEvents) {
    simulator_.require(false, "unknown event: run={} event={}", run, event);
    return invalid_event_;
  }
  std::vector<EventHistory>& events = runs_[run].events;
  const size_t index = event - runs_[run].first_event;
  if (index >= events.size()) events.resize(index + 1);
  return events[index];
}

// The trigger does not wait for an excluded source, and cannot announce an event without its stamp.
bool EventChecker::may_skip_trigger(SourceId source, EventNumber event) {
  return contains(get_excluded_sources(get_run(), event), source) ||
         get_event(get_run(), event).lacks_stamp;
}

// True if a fault has changed a trigger file of the run, and `event` may have been recorded by
// then.
bool EventChecker::precedes_record_loss(RunNumber number, EventNumber event) {
  const RunHistory& run = runs_.at(number);
  const EventHistory& history = get_event(number, event);
  const Duration run_time =
      run.record_loss_time - run.get_earliest_origin() + get_skipped_time(number);
  const Duration max_time = run_time + run_time / kDriftDivisor + config_.trigger.lookahead + 1ms;
  return run.has_lost_record &&
         (history.is_replaced || Duration(history.trigger_time_ns.value_or(0)) <= max_time);
}

// A record that the hardware has handed over dies with the process.
bool EventChecker::may_lose_hardware_records(RunNumber run) const {
  return hardware_ != nullptr &&
         (runs_.at(run).trigger_stop_count > 0 ||
          !hardware_->get_run(run).unrecorded_events.empty() ||
          hardware_->get_run(run).has_lost_power || hardware_->has_corrupted_records());
}

bool EventChecker::follows_misnumbered_fragment(SourceId source, RunNumber run,
                                                EventNumber event) const {
  return workload_.get_fault(source, run, event - 1) == FragmentFault::kMisnumber ||
         (hardware_ != nullptr && hardware_->is_counter_wrong(source, run, event));
}

// Each trigger that the front end has missed since its last reset lowers the number.
EventNumber EventChecker::get_fragment_number(SourceId source, EventNumber event) const {
  if (hardware_ == nullptr) return event;
  return event - hardware_->count_missed_triggers(source, get_run(), event);
}

void EventChecker::attach_hardware(TriggerHardware& hardware) {
  hardware_ = &hardware;
  hardware.on_repeated_start = [this] {
    RunHistory& run = runs_.back();
    const auto has_witness = [&](const EventHistory& event) {
      return (event.holding_sources & ~run.excluded_sources) != 0;
    };
    simulator_.require(
        run.reserved_end <= run.first_event && std::ranges::none_of(run.events, has_witness),
        "reused number: run={} starts again after triggers that a node knows", get_run());
    for (size_t index = 0; index < run.events.size(); ++index) {
      const EventNumber event = run.first_event + index;
      for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
        if (contains(run.events[index].holding_sources, source) ||
            workload_.get_fault(source, get_run(), event) == FragmentFault::kLate) {
          run.stale_fragments.emplace(source, get_fragment_number(source, event));
        }
      }
    }
    run.events.clear();
  };
  hardware.on_fire = [this](const talvik_trigger& trigger) {
    check_trigger(trigger);
    for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
      const TriggerCredit& credit = credits_[source];
      if (credit.run == trigger.run && credit.resync_count == runs_.back().resync_count &&
          trigger.event < credit.limit) {
        continue;
      }
      get_event(trigger.run, trigger.event).uncredited_sources |=
          get_bit(source) & (hardware_->overrun_count > 0 ? ~0U : runs_.back().excluded_sources);
    }
  };
}

// The generator may do so only if no readout that it has always waited for still knows the trigger.
bool EventChecker::may_replace_trigger(RunNumber number, EventNumber event) {
  const EventHistory& history = get_event(number, event);
  const RunHistory& run = runs_.at(number);
  const SourceSet witnesses = history.triggered_sources & ~get_excluded_sources(number, event);
  // A damaged chunk may hold triggers that the ledger counts only after the restart.
  const bool is_declared_lost =
      run.has_damaged_record &&
      std::ranges::any_of(run.trigger_restarts, [&](const TriggerRestart& restart) {
        return restart.is_record_lost && restart.recorded_end <= event && event < restart.known_end;
      });
  return (event < run.lost_record_end || is_declared_lost) && precedes_record_loss(number, event) &&
         (history.is_decided || witnesses == 0);
}

void EventChecker::replace_trigger(const talvik_trigger& trigger) {
  EventHistory& event = get_event(trigger.run, trigger.event);
  if (event.is_replaced && event.trigger_time_ns == trigger.time_ns) return;
  simulator_.require(may_replace_trigger(trigger.run, trigger.event),
                     "reused number: run={} event={} is replaced", trigger.run, trigger.event);
  if (!std::exchange(event.is_replaced, true))
    event.original_type = event.trigger_type.value_or(event.original_type);
  event.outdated_sources |= event.triggered_sources | event.holding_sources;
  if (event.trigger_time_ns != trigger.time_ns) event.current_sources = 0;
  event.trigger_time_ns = trigger.time_ns;
  event.trigger_type = trigger.type;
}

void EventChecker::check_trigger(const talvik_trigger& trigger) {
  EventHistory& event = get_event(trigger.run, trigger.event);
  const RunHistory& run = runs_.at(trigger.run);
  simulator_.require(hardware_ != nullptr || trigger.event < run.reserved_end,
                     "unreserved trigger: run={} event={}", trigger.run, trigger.event);
  simulator_.require(event.trigger_time_ns.value_or(trigger.time_ns) == trigger.time_ns,
                     "reused number: run={} event={} has two trigger times", trigger.run,
                     trigger.event);
  simulator_.require(run.state != RunState::kStopped || event.is_decided,
                     "no outcome: run={} event={} was triggered after the run stopped", trigger.run,
                     trigger.event);
  // An interrupted run has no clock, so the triggers that the ledger has counted fire at once.
  const bool may_lack_clock = run.state >= RunState::kDraining && run.trigger_stop_count > 0;
  const Duration elapsed_time =
      simulator_.get_time() - run.get_earliest_origin() + get_skipped_time(trigger.run);
  simulator_.require(
      Duration(trigger.time_ns) <= elapsed_time + elapsed_time / kDriftDivisor + 1ms ||
          may_lack_clock,
      "early trigger: run={} event={} has time={:.4f}s after {:.4f}s", trigger.run, trigger.event,
      to_seconds(Duration(trigger.time_ns)), to_seconds(elapsed_time));
  if (!event.trigger_time_ns && trigger.run == get_run()) on_trigger(trigger);
  event.trigger_time_ns = trigger.time_ns;
  simulator_.require(event.trigger_type.value_or(trigger.type) == trigger.type,
                     "wrong type: run={} event={} has two types", trigger.run, trigger.event);
  event.trigger_type = trigger.type;
}

void EventChecker::observe_trigger(SourceId source, const talvik_trigger& trigger) {
  EventHistory& event = get_event(trigger.run, trigger.event);
  if (trigger.type != kUnknownTriggerType) {
    const std::pair<int64_t, TriggerType> time_and_type(trigger.time_ns, trigger.type);
    simulator_.require(
        !event.is_replaced || event.original_trigger.value_or(time_and_type) == time_and_type,
        "reused number: run={} event={} has two original triggers", trigger.run, trigger.event);
    event.original_trigger = time_and_type;
  }
  // It received the trigger before the generator replaced it.
  if (event.is_replaced && contains(get_excluded_sources(trigger.run, trigger.event), source)) {
    if (event.trigger_time_ns != trigger.time_ns) event.outdated_sources |= get_bit(source);
    return;
  }
  if (hardware_ == nullptr && trigger.type == kUnknownTriggerType) replace_trigger(trigger);
  check_trigger(trigger);
  event.triggered_sources |= get_bit(source) & ~event.uncredited_sources;
}

void EventChecker::observe_fragment(SourceId source, const talvik_trigger& trigger) {
  EventHistory& event = get_event(trigger.run, trigger.event);
  event.holding_sources |= get_bit(source) & ~event.uncredited_sources;
  if (event.trigger_time_ns == trigger.time_ns)
    event.current_sources |= get_bit(source) & event.holding_sources;
}

void EventChecker::check_event(RunNumber run, EventNumber event,
                               std::span<const FragmentHeader* const> fragments, bool is_stored) {
  // Without the record, nothing contradicts fragments that all belong to one other trigger.
  // check_selected_type refuses the verdict of a selection whose assignment cannot commit.
  bool may_be_misnumbered =
      get_event(run, event).lacks_stamp ||
      (!is_stored && hardware_ != nullptr && get_event(run, event).lacks_type);
  for (size_t source = 0; source < fragments.size(); ++source) {
    may_be_misnumbered &=
        fragments[source] == nullptr || follows_misnumbered_fragment(source, run, event);
  }
  std::optional<int64_t> time_ns;
  for (size_t source = 0; source < fragments.size(); ++source) {
    const FragmentHeader* fragment = fragments[source];
    if (fragment == nullptr) continue;
    if (!time_ns) time_ns = fragment->trigger_time_ns;
    const bool is_answered =
        workload_.answers_type(source, get_event(run, event).trigger_type.value_or(0));
    simulator_.require(
        fragment->run == run && fragment->event == event && fragment->source == source &&
            fragment->trigger_time_ns == time_ns &&
            (may_be_misnumbered ||
             (get_event(run, event).is_replaced && fragment->payload_size == 0 &&
              !workload_.answers_type(source, get_event(run, event).original_type)) ||
             (is_answered ? workload_.is_authentic(*fragment) : fragment->payload_size == 0)),
        "mixed fragments: run={} event={} has a wrong fragment for source={}", run, event, source);
  }
}

bool EventChecker::is_type_correct(const EventHistory& event, TriggerType type,
                                   bool may_be_unknown) const {
  if (hardware_ != nullptr && hardware_->has_corrupted_records()) return true;
  if (type == kUnknownTriggerType) return may_be_unknown || event.is_replaced;
  return event.trigger_type.value_or(type) == type ||
         (event.is_replaced && type == event.original_type);
}

// Only an assignment whose result can commit explains an unknown type in the committed selection.
void EventChecker::check_selected_type(RunNumber run, EventNumber event) {
  const EventHistory& history = get_event(run, event);
  const auto has_correct_type = [&](const auto& selection) {
    return is_type_correct(history, selection.second.trigger_type, history.lacks_stamp);
  };
  simulator_.require(
      history.selections.empty() || std::ranges::any_of(history.selections, has_correct_type),
      "wrong type: run={} event={} was decided without its type", run, event);
}

void EventChecker::check_context(RunNumber run, EventNumber event, uint16_t filter,
                                 const EventContext& context) {
  EventHistory& history = get_event(run, event);
  simulator_.require(is_type_correct(history, context.trigger_type, history.lacks_type),
                     "wrong type: the selection got type={} for run={} event={}",
                     context.trigger_type, run, event);
  if (!history.is_decided) history.selections.emplace_back(filter, context);
}

void EventChecker::observe_credit(SourceId source, const TriggerCredit& credit) {
  credits_[source] = credit;
  if (credit.run != get_run()) return;
  RunHistory& run = runs_.back();
  if (credit.resync_count == run.resync_count) run.unreset_sources &= ~get_bit(source);
  const auto restart = run.restart_events.find(source);
  if (restart == run.restart_events.end() || restart->second != UINT64_MAX) return;
  // Hardware may have fired more triggers than the readout knows.
  restart->second = hardware_ != nullptr
                        ? std::max(credit.next_event, run.first_event + run.events.size())
                        : credit.next_event;
}

void EventChecker::observe_held_exit(SourceId source) {
  for (EventHistory& event : runs_.back().events)
    event.recovered_sources |= get_bit(source) & event.triggered_sources;
}

void EventChecker::observe_readout_stop(SourceId source) {
  runs_.back().restart_events[source] = UINT64_MAX;
  for (EventHistory& event : runs_.back().events) {
    event.recovered_sources |= get_bit(source) & event.holding_sources;
    event.triggered_sources &= ~get_bit(source);
  }
}

void EventChecker::observe_buffer_loss(SourceId source, EventInterval events) {
  RunHistory& run = runs_.back();
  for (size_t index = 0; index < run.events.size(); ++index) {
    const EventNumber number = get_fragment_number(source, run.first_event + index);
    if (number < events.first || number >= events.end) continue;
    EventHistory& event = run.events[index];
    event.holding_sources &= ~get_bit(source);
    event.current_sources &= ~get_bit(source);
    event.recovered_sources &= ~get_bit(source);
  }
}

void EventChecker::observe_disk_replacement(const MemoryFileSystem::FileMap& previous_files,
                                            const MemoryFileSystem& disk) {
  const MemoryFileSystem::FileMap& files = disk.get_files();
  for (const auto& [path, inode] : previous_files) {
    if (!files.contains(path) || files.at(path)->contents != inode->contents)
      observe_record_loss(path);
  }
}

void EventChecker::observe_record_loss(const std::string& path) {
  for (RunNumber run = 1; run <= get_run(); ++run) {
    if (!path.starts_with(get_run_directory_name(run))) continue;
    runs_[run].has_lost_record = true;
    runs_[run].record_loss_time = simulator_.get_time();
  }
}

void EventChecker::observe_record_damage(const std::string& path) {
  observe_record_loss(path);
  runs_.back().has_damaged_record |= path.starts_with(get_run_directory_name(get_run()));
  const Duration run_time = simulator_.get_time() - runs_.back().get_earliest_origin();
  const int64_t last_block = run_time / config_.trigger.luminosity_block + 1;
  for (uint32_t block = 0; block <= last_block; ++block) {
    if (path == get_trigger_record_path(get_run(), block))
      runs_.back().damaged_blocks.insert(block);
  }
}

// The generator lacks a stamp only if it has lost its record, an excluded readout may hold the
// fragment, and no other readout can receive the trigger again; or if a later event was decided by
// then, and no readout still knows the trigger.
void EventChecker::check_assignment(const Assignment& assignment) {
  kept_verdicts_.check_assignment(assignment);
  const RunHistory& run = runs_.at(assignment.run);
  for (uint32_t index = 0; index < assignment.events.count; ++index) {
    const EventNumber event = assignment.events.first + index;
    const Duration time = assignment.trigger_times.at(index);
    const bool is_substitute =
        hardware_ == nullptr &&
        get_trigger_type(assignment.trigger_types, index) == kUnknownTriggerType;
    // An assignment whose result cannot commit starts a selection too.
    if (time < 0ns || (is_substitute && may_replace_trigger(assignment.run, event)))
      get_event(assignment.run, event).lacks_type = true;
    if (time >= 0ns && !is_substitute && hardware_ == nullptr) {
      EventHistory& history = get_event(assignment.run, event);
      if (!history.is_replaced)
        history.original_type = get_trigger_type(assignment.trigger_types, index);
    }
    if (is_decided(assignment.run, event) ||
        assignment.trigger_incarnation != run.trigger_incarnation) {
      continue;
    }
    if (time < 0ns) {
      get_event(assignment.run, event).lacks_stamp = true;
      const SourceSet excluded = get_excluded_sources(assignment.run, event);
      const bool lacks_receiver = excluded != 0 && (excluded | get_restarted_sources(run, event)) ==
                                                       get_bit(config_.cluster.readouts) - 1;
      const bool is_stamp_unrecoverable =
          event < run.lost_decided_end && may_replace_trigger(assignment.run, event);
      simulator_.require(may_lose_hardware_records(assignment.run) || is_stamp_unrecoverable ||
                             (event < run.lost_record_end && lacks_receiver),
                         "lost stamp: run={} event={} is assigned without it", assignment.run,
                         event);
    } else if (is_substitute) {
      replace_trigger({event, time.count(), assignment.run, kUnknownTriggerType});
    }
  }
}

void EventChecker::check_response(SourceId source, const FragmentResponse& response,
                                  ByteView payload) {
  if (response.run == get_run() && runs_.back().state == RunState::kStopped) return;
  EventNumber event = response.events.first;
  Bytes aligned_part;
  if (response.offset > 0) {
    payload = aligned_part = skip_partial_fragment(source, response, payload);
    if (payload.empty()) return;
    event = get_header(payload).event;
    source = get_header(payload).source;
  }
  for (; payload.size() >= sizeof(FragmentHeader); ++event) {
    if (event == response.events.get_end()) {
      event = response.events.first;
      ++source;
    }
    const FragmentHeader& fragment = get_header(payload);
    if (payload.size() < get_fragment_size(fragment.payload_size)) return;
    payload = payload.subspan(get_fragment_size(fragment.payload_size));
    simulator_.require(fragment.flags != kFragmentReleased || is_decided(response.run, event),
                       "release before commit: source={} released run={} event={}", source,
                       response.run, event);
    // check_raw_tail covers the fragments beyond the final count.
    const RunHistory& run = runs_.back();
    if (response.run == get_run() && run.is_count_lower_bound && event >= run.reserved_end)
      continue;
    if (is_decided(response.run, event) || is_masked(source, event) ||
        is_faulty(hardware_, source, response.run, event) ||
        !contains(get_event(response.run, event).holding_sources, source)) {
      continue;
    }
    // Without its trigger, a readout cannot tell which of two fragments with one number is right.
    if (hardware_ != nullptr && fragment.flags == 0 &&
        follows_misnumbered_fragment(source, response.run, event)) {
      continue;
    }
    // A readout that is down does not wait for a fragment with the stamp of a substitute.
    const EventHistory& history = get_event(response.run, event);
    const bool is_outdated = response.is_source_down &&
                             contains(history.outdated_sources & ~history.current_sources, source);
    const bool may_be_lost =
        is_outdated || (may_skip_trigger(source, event) &&
                        workload_.get_fault(source, response.run, event) == FragmentFault::kDelay);
    simulator_.require(
        fragment.event == event &&
            (fragment.flags == kFragmentLost ? may_be_lost : workload_.is_authentic(fragment)),
        "release before commit: source={} no longer holds run={} event={}", source, response.run,
        event);
  }
}

void EventChecker::check_release(RunNumber run, const ReleaseState& released) {
  if (run != get_run()) return;
  auto exception = released.undecided.begin();
  for (EventNumber event = runs_.back().decided_below; event < released.below; ++event) {
    while (exception != released.undecided.end() && exception->end <= event) ++exception;
    if (is_decided(run, event) ||
        (exception != released.undecided.end() && exception->first <= event))
      continue;
    return simulator_.require(false, "release before commit: a status releases run={} event={}",
                              run, event);
  }
}

void EventChecker::check_record(const LedgerRecord& record) {
  menus_.check_record(record);
  for_each_outcome(record, [this](const BlockOutcome& outcome) { check_outcome(outcome); });
  std::visit(
      Overloaded{[this](const RunStart& start) { start_run(start); },
                 [this](const RunStateChange& change) { change_state(change); },
                 [this](const LuminosityBlock& block) { check_luminosity_block(block); },
                 [this](const TriggerProgress& progress) { check_progress(progress); },
                 [this](const SourceChange& change) { change_source(change); },
                 [this](const TriggerReservation& reservation) { add_reservation(reservation); },
                 [this](const Resync& resync) {
                   runs_.back().is_resync_requested = !resync.counter_origin;
                   if (!resync.counter_origin) return;
                   runs_.back().unreset_sources |= get_desynchronized_sources();
                   ++runs_.back().resync_count;
                   runs_.back().counter_origin = *resync.counter_origin;
                 },
                 [this](const RawBatch& batch) { add_raw_batch(batch); },
                 [this](const TriggerRestart& restart) { check_restart(restart); },
                 [this](const UnknownTypeCount& count) {
                   runs_.back().unknown_type_counts[count.luminosity_block] += count.event_count;
                 },
                 [this](const ConditionsRecord& conditions) {
                   runs_.back().conditions.emplace(conditions.luminosity_block, conditions.version);
                 },
                 [](const auto& /*other*/) {}},
      record);
}

void EventChecker::add_reservation(const TriggerReservation& reservation) {
  RunHistory& run = runs_.back();
  run.reserved_end = reservation.reserved_end;
  if (std::exchange(run.trigger_incarnation, reservation.incarnation) != reservation.incarnation &&
      run.has_lost_record) {
    run.lost_record_end = run.reserved_end;
    const auto last = std::find_if(run.events.rbegin(), run.events.rend(),
                                   std::mem_fn(&EventHistory::is_decided));
    run.lost_decided_end = run.first_event + (run.events.rend() - last);
  }
}

void EventChecker::check_restart(const TriggerRestart& restart) {
  RunHistory& run = runs_.back();
  const EventNumber last_event = std::max(restart.known_end, run.first_event + 1) - 1;
  // A restarted trigger declares all losses in its uncommitted record again.
  const bool is_repeated =
      std::ranges::any_of(run.trigger_restarts, [&](const TriggerRestart& earlier) {
        return earlier.is_record_lost && earlier.recorded_end == restart.recorded_end &&
               earlier.known_end == restart.known_end;
      });
  simulator_.require(is_repeated || precedes_record_loss(restart.run, last_event) ||
                         may_lose_hardware_records(restart.run) || !restart.is_record_lost,
                     "wrong restart: run={} declares an intact record lost", restart.run);
  simulator_.require(restart.possible_end == restart.known_end,
                     "wrong restart: run={} has unconfirmed events", restart.run);
  run.trigger_restarts.push_back(restart);
}

void EventChecker::check_outcome(const BlockOutcome& outcome) {
  RunHistory& run = runs_.back();
  simulator_.require(outcome.run == get_run() && run.state != RunState::kStopped,
                     "late outcome: run={} is not open", outcome.run);
  for (uint32_t index = 0; index < outcome.event_count; ++index) {
    const EventNumber event = outcome.first_event + index;
    simulator_.require(hardware_ == nullptr || get_event(outcome.run, event).trigger_time_ns,
                       "unbalanced: run={} event={} has an outcome and never fired", outcome.run,
                       event);
    check_verdict(outcome, index);
    simulator_.require(!std::exchange(get_event(outcome.run, event).is_decided, true),
                       "second outcome: run={} event={}", outcome.run, event);
  }
  while (is_decided(get_run(), run.decided_below)) ++run.decided_below;
}

// Without the trigger's record, nothing verifies the only stamp of an event before a resync.
bool EventChecker::has_unverified_stamp(const BlockOutcome& outcome, uint32_t index) {
  const EventNumber event = outcome.first_event + index;
  const RunHistory& run = runs_.back();
  size_t missing_count = 0;
  size_t stamp_count = 0;
  for (const MissingRange& range : outcome.missing) {
    if (index - range.first_index >= range.count) continue;
    ++missing_count;
    stamp_count += range.reason == MissingReason::kDesynchronized ? 1 : 0;
  }
  return get_event(outcome.run, event).lacks_stamp && stamp_count == 1 &&
         missing_count == config_.cluster.readouts &&
         (run.is_resync_requested || event < run.counter_origin);
}

// Without the trigger's record, one misnumbered fragment leaves the right stamp unknown.
bool EventChecker::has_conflicting_stamps(const BlockOutcome& outcome, uint32_t index) {
  const EventNumber event = outcome.first_event + index;
  return get_event(outcome.run, event).lacks_stamp &&
         std::ranges::any_of(outcome.missing, [&](const MissingRange& range) {
           return index - range.first_index < range.count &&
                  range.reason == MissingReason::kDesynchronized &&
                  follows_misnumbered_fragment(range.source, outcome.run, event);
         });
}

void EventChecker::check_verdict(const BlockOutcome& outcome, uint32_t index) {
  const EventNumber event = outcome.first_event + index;
  SourceSet missing_sources = 0;
  SourceSet masked_sources = 0;
  const bool has_conflict =
      has_conflicting_stamps(outcome, index) || has_unverified_stamp(outcome, index);
  for (const MissingRange& range : outcome.missing) {
    if (index < range.first_index || index >= range.first_index + range.count) continue;
    (range.reason == MissingReason::kMasked ? masked_sources : missing_sources) |=
        get_bit(range.source);
    simulator_.require((has_conflict && range.reason == MissingReason::kDesynchronized) ||
                           is_justified(range.source, event, range.reason),
                       "unjustified loss: run={} event={} lacks source={} with reason={}",
                       outcome.run, event, range.source, static_cast<int>(range.reason));
  }
  for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
    const std::optional<TriggerType> type = get_event(outcome.run, event).trigger_type;
    const bool is_answered = workload_.answers_type(source, type.value_or(0));
    const bool may_be_answered = is_answered || !type || get_event(outcome.run, event).lacks_stamp;
    // A masked readout can give the replaced trigger back to a later process.
    const EventHistory& history = get_event(outcome.run, event);
    const bool may_be_unanswered =
        !is_answered || (history.is_replaced && runs_.back().trigger_stop_count > 1 &&
                         !workload_.answers_type(source, history.original_type));
    simulator_.require(contains(masked_sources, source)
                           ? is_masked(source, event) && may_be_answered
                           : !is_masked(source, event) || may_be_unanswered,
                       "wrong mask: run={} event={} source={}", outcome.run, event, source);
  }

  Verdict verdict =
      missing_sources != 0 ? Verdict{} : workload_.get_verdict(outcome.run, event, outcome.filter);
  const KeptVerdict* first = missing_sources == 0 && !verdict.error
                                 ? kept_verdicts_.find_assigned_verdict(outcome, event)
                                 : nullptr;
  std::erase_if(get_event(outcome.run, event).selections, [&](const auto& selection) {
    return missing_sources != 0 || selection.first != outcome.filter;
  });
  check_selected_type(outcome.run, event);
  const bool is_incomplete = (missing_sources | masked_sources) != 0;
  const PathList paths =
      menus_.add_outcome(event, first != nullptr ? first->fired_paths : verdict.fired_paths);
  verdict.error |= first != nullptr && !std::ranges::includes(verdict.fired_paths, paths) &&
                   compute_crc32c(verdict.products) != first->products_checksum;
  const bool is_kept = missing_sources != 0 || !paths.empty() || verdict.error;
  const bool is_reduced =
      menus_.has_reduced_streams() && !verdict.error && !paths.empty() && paths[0] != kPhysicsPath;
  const int whole_flags =
      (is_incomplete ? kEventIncomplete : 0) | (verdict.error ? kEventSelectionError : 0);
  const int flags = is_reduced ? kEventReduced : whole_flags;
  const auto kept = std::ranges::find(outcome.kept, index, &KeptEvent::index);
  simulator_.require(kept == outcome.kept.end()
                         ? !is_kept
                         : is_kept && kept->flags == flags && kept->get_paths() == paths,
                     "wrong verdict: run={} event={}", outcome.run, event);
  RunHistory& run = runs_.back();
  run.reduced_count += is_reduced ? 1 : 0;
  uint64_t& whole_count = is_incomplete ? run.incomplete_count : run.accepted_count;
  ++(is_kept && !is_reduced ? whole_count : run.rejected_count);
}

bool EventChecker::is_justified(SourceId source, EventNumber event, MissingReason reason) {
  const RunHistory& run = runs_.back();
  const FragmentFault fault = workload_.get_fault(source, get_run(), event);
  if (is_faulty(hardware_, source, get_run(), event) && reason != MissingReason::kMasked &&
      reason != MissingReason::kDown) {
    return true;
  }
  const EventHistory& history = get_event(get_run(), event);
  if (hardware_ != nullptr && hardware_->wrongly_stamped_events.contains(event) &&
      reason == MissingReason::kDesynchronized) {
    return true;
  }
  if ((history.trigger_type || history.lacks_stamp) &&
      !workload_.answers_type(source, history.trigger_type.value_or(0)) &&
      reason != MissingReason::kMasked) {
    return history.lacks_stamp;
  }
  const SourceSet excluded_sources = get_excluded_sources(get_run(), event);
  // It had received the trigger that the generator then replaced.
  // A restart loses the announcements, even if the fragments survive.
  // Part of a damaged buffer may survive too, but only a fragment that exists has a wrong stamp.
  const SourceSet restarted_sources =
      get_restarted_sources(run, event) &
      (reason == MissingReason::kLost ? history.recovered_sources : ~SourceSet{0});
  if (history.is_replaced && contains(excluded_sources | restarted_sources, source) &&
      (reason == MissingReason::kDesynchronized || reason == MissingReason::kLost)) {
    return true;
  }
  switch (reason) {
    case MissingReason::kMasked:
      return is_masked(source, event);
    case MissingReason::kDown:
      return is_covered(down_outages_, source, event);
    case MissingReason::kCorrupt:
      return fault == FragmentFault::kCorrupt;
    case MissingReason::kDesynchronized:
      return (follows_misnumbered_fragment(source, get_run(), event) ||
              run.stale_fragments.contains({source, event})) &&
             is_justified(source, event, MissingReason::kLost);
    case MissingReason::kLost:
      if (fault >= FragmentFault::kLate) return true;
      if (fault != FragmentFault::kDelay) unexplained_losses_.emplace_back(source, event);
      if (contains(history.triggered_sources | history.recovered_sources, source)) {
        return fault == FragmentFault::kDelay && may_skip_trigger(source, event);
      }
      // The generator cannot announce a trigger that has fired, and whose stamp is lost.
      if (hardware_ == nullptr && history.lacks_stamp && event < run.lost_decided_end) return true;
      return contains(
          get_restarted_sources(run, event) | excluded_sources | history.uncredited_sources,
          source);
  }
  return false;
}

void EventChecker::start_run(const RunStart& start) {
  simulator_.require(start.run == get_run() + 1 && runs_.back().state == RunState::kStopped,
                     "wrong state: run={} starts before run={} stops", start.run, get_run());
  gaps_.clear();
  RunHistory& run = runs_.emplace_back();
  run.start_time = simulator_.get_time();
  run.command_time = Duration(start.unix_time_ns) - kInitialUnixTime;
  run.first_event = run.decided_below = run.luminosity.end_event = start.first_event;
  for (std::vector<Outage>* outages : {&masks_, &down_outages_}) {
    std::erase_if(*outages, [](const Outage& outage) { return outage.end_event != UINT64_MAX; });
    for (Outage& outage : *outages) {
      outage.first_event = start.first_event;
      run.excluded_sources |= get_bit(outage.source);
    }
  }
}

void EventChecker::change_state(const RunStateChange& change) {
  RunHistory& run = runs_.back();
  simulator_.require(
      change.run == get_run() && (run.state < RunState::kDraining || change.state > run.state),
      "wrong state: run={} goes from {} to {}", change.run, get_run_state_name(run.state),
      get_run_state_name(change.state));
  run.state = change.state;
  if (run.state != RunState::kStopped) return;
  run.stop_time = simulator_.get_time();
  for (const auto& [source, event] : std::exchange(unexplained_losses_, {})) {
    simulator_.require(is_covered(gaps_, source, event) || is_covered(down_outages_, source, event),
                       "unrecorded loss: no SourceChange covers source={} event={}", source, event);
  }
  const EventNumber end_event = run.luminosity.end_event;
  simulator_.require(run.decided_below == end_event && run.luminosity_block_count > 0,
                     "unbalanced: run={} has triggers below {} and outcomes below {}", change.run,
                     end_event, run.decided_below);
  for (size_t index = end_event - run.first_event; index < run.events.size(); ++index) {
    const EventHistory& event = run.events[index];
    simulator_.require(
        !event.is_decided && (!event.trigger_time_ns || may_omit_event(run.first_event + index)),
        "unbalanced: run={} stopped at event={} and omits event={}", change.run, end_event,
        run.first_event + index);
  }
  if (hardware_ == nullptr) return;
  check_raw_tail();
  check_hardware_counters();
}

void EventChecker::add_raw_batch(const RawBatch& batch) {
  RunHistory& run = runs_.back();
  const auto fragments = split_raw_fragments(raw_payloads_[batch.contents]);
  simulator_.require(batch.contents.run == get_run() && run.state != RunState::kStopped &&
                         !fragments.empty() && fragments.size() == batch.contents.fragment_count,
                     "wrong raw batch: run={} source={}", batch.contents.run,
                     batch.contents.source);
  for (const FragmentHeader* fragment : fragments)
    run.raw_fragments.emplace(fragment->source, fragment->trigger_time_ns);
}

// A fragment with the number of a counted event may be in that event instead.
void EventChecker::check_raw_tail() {
  const RunHistory& run = runs_.back();
  for (EventNumber event = run.decided_below; event < run.first_event + run.events.size();
       ++event) {
    const EventHistory& history = get_event(get_run(), event);
    for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
      simulator_.require(
          !contains(history.holding_sources & ~get_excluded_sources(get_run(), event), source) ||
              get_fragment_number(source, event) < run.decided_below ||
              hardware_->is_fragment_faulty(source, get_run(), event) ||
              run.raw_fragments.contains({source, history.trigger_time_ns.value_or(-1)}),
          "lost tail: run={} stopped without saving the fragment of source={} event={}", get_run(),
          source, event);
    }
  }
}

SourceSet EventChecker::get_witnesses(RunNumber run, EventNumber event) {
  // A restarted readout cannot vouch that it has received every trigger. check_raw_tail covers it.
  const EventHistory& history = get_event(run, event);
  SourceSet witnesses =
      history.holding_sources & ~history.recovered_sources & ~get_excluded_sources(run, event);
  for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
    if (follows_misnumbered_fragment(source, run, event) ||
        is_faulty(hardware_, source, run, event))
      witnesses &= ~get_bit(source);
  }
  return witnesses;
}

// True if `source` holds the fragment of a later trigger under the number `event`.
bool EventChecker::holds_lagging_fragment(SourceId source, EventNumber event) const {
  const RunHistory& run = runs_.back();
  for (EventNumber later = event + 1; later < run.first_event + run.events.size(); ++later) {
    if (contains(run.events[later - run.first_event].holding_sources, source) &&
        get_fragment_number(source, later) == event) {
      return true;
    }
  }
  return false;
}

// Only a marked run omits a trigger. With the hardware's counter, one fragment confirms a trigger.
// Without it, the run must go on for as long as all sources agree.
bool EventChecker::may_omit_event(EventNumber event) {
  const RunHistory& run = runs_.back();
  if (!run.is_count_lower_bound || !may_lose_hardware_records(get_run())) return false;
  const SourceSet witnesses = get_witnesses(get_run(), event);
  if (!hardware_->get_run(get_run()).has_lost_power)
    return witnesses == 0 || event >= hardware_->frozen_count;
  SourceSet voting_sources = 0;
  for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
    const bool is_excluded = contains(get_excluded_sources(get_run(), event), source);
    if (workload_.answers_type(source, get_event(get_run(), event).trigger_type.value()) ||
        (!is_excluded && holds_lagging_fragment(source, event))) {
      voting_sources |= get_bit(source);
    }
  }
  return event > run.luminosity.end_event || witnesses == 0 || witnesses != voting_sources;
}

void EventChecker::check_hardware_counters() {
  const RunHistory& run = runs_.back();
  const HardwareRun& expected = hardware_->get_run(get_run());
  if (expected.trigger_times_ns.empty()) return;  // The run may have stopped before it started.
  const Duration excess_time =
      run.inactive_time - Duration(expected.dead_time_ns) - expected.skipped_time;
  simulator_.require(expected.is_stopped, "unbalanced: run={} stopped before the hardware",
                     get_run());
  simulator_.require(
      run.is_count_lower_bound
          ? may_lose_hardware_records(get_run()) || hardware_->has_corrupted_counters()
          : run.decided_below == expected.get_next_event(),
      "unbalanced: run={} has is_count_lower_bound={}", get_run(), run.is_count_lower_bound);
  // A power loss takes the counts since the last reading, and damage those of a chunk.
  const uint64_t vetoed_count = run.vetoed_count + run.paused_vetoed_count;
  uint64_t damaged_vetoed_count = 0;
  for (const auto& [block, count] : expected.block_vetoed_counts) {
    if (run.damaged_blocks.contains(block)) damaged_vetoed_count += count;
  }
  const Duration damaged_time = std::ssize(run.damaged_blocks) * config_.trigger.luminosity_block;
  // The run goes on until the trigger node sees the power loss, which excuses no earlier commit.
  const Duration unmeasured_time =
      expected.has_lost_power
          ? std::min(run.unmeasured_time, run.luminosity.end_time - run.powered_time)
          : 0ns;
  const Duration max_run_time = run.stop_time - run.get_earliest_origin() + expected.skipped_time;
  simulator_.require(!expected.has_lost_power || run.luminosity.end_time < max_run_time + 10ms,
                     "wrong dead time: run={} ends at {:.4f}s, but stopped at {:.4f}s", get_run(),
                     to_seconds(run.luminosity.end_time), to_seconds(max_run_time));
  simulator_.require(
      (excess_time > -1ms || expected.has_lost_power) &&
          excess_time - unmeasured_time <
              damaged_time + (expected.skipped_time > 0ns ? kMaxStepError : 1ms) &&
          vetoed_count <= expected.vetoed_count &&
          (vetoed_count + damaged_vetoed_count >= expected.vetoed_count || expected.has_lost_power),
      "wrong dead time: run={} has vetoed_count={} and {:.4f}s dead or paused, the hardware {} and "
      "{:.4f}s",
      get_run(), vetoed_count, to_seconds(run.inactive_time), expected.vetoed_count,
      to_seconds(Duration(expected.dead_time_ns)));
}

void EventChecker::check_progress(const TriggerProgress& progress) {
  simulator_.require(progress.checksum != 0, "trigger record: block={} has no checksum",
                     progress.interval.luminosity_block);
  runs_.back().trigger_checksums[progress.interval.luminosity_block] = progress.checksum;
  if (progress.ends_luminosity_block) check_closed_block(progress);
  // A repetition after a loss of the block's file has older totals.
  if (progress.ends_luminosity_block) {
    TriggerProgress totals = progress;
    totals.checksum = 0;
    totals.uncertainty.flags |= Uncertainty::kTimesLost;
    const auto [closed, is_new] =
        runs_.back().closed_totals.try_emplace(progress.interval.luminosity_block, encode(totals));
    simulator_.require(closed->second == encode(totals),
                       "wrong dead time: closed block={} is repeated with other totals",
                       closed->first);
    if (!is_new) return;
  }
  if (hardware_ != nullptr && !hardware_->get_run(progress.run).has_lost_power)
    runs_.back().powered_time = progress.interval.end_time;
  const uint64_t paused_vetoed_count = progress.corrections.paused_vetoed_count;
  const uint64_t previous_count =
      std::exchange(runs_.back().paused_vetoed_count, paused_vetoed_count);
  simulator_.require(
      paused_vetoed_count <= previous_count || progress.interval.paused_time > 0ns,
      "wrong dead time: paused_vetoed_count rises to {} in block={}, which has no paused time",
      paused_vetoed_count, progress.interval.luminosity_block);
  if (!progress.ends_luminosity_block) return;
  Duration& type_dead_time = runs_.back().type_dead_times[progress.interval.luminosity_block];
  for (const TypeDeadTime& total : progress.corrections.type_dead_times)
    type_dead_time += total.duration;
  runs_.back().is_count_lower_bound =
      (progress.uncertainty.flags & Uncertainty::kCountIsLowerBound) != 0;
}

void EventChecker::check_closed_block(const TriggerProgress& progress) {
  // The flag excuses misplaced events, so it needs a fault.
  simulator_.require((progress.uncertainty.flags & Uncertainty::kCountDisputed) == 0 ||
                         may_lose_hardware_records(progress.run) ||
                         (hardware_ != nullptr && hardware_->has_corrupted_counters()),
                     "wrong luminosity block: run={} block={} is disputed without a fault",
                     progress.run, progress.interval.luminosity_block);
  const TriggerInterval& block = progress.interval;
  uint64_t misplaced_count = 0;
  for (EventNumber event = block.first_event; event < block.end_event; ++event) {
    const Duration time(
        get_event(progress.run, event).trigger_time_ns.value_or(block.start_time.count()));
    misplaced_count += time < block.start_time || time > block.end_time ? 1 : 0;
  }
  simulator_.require(misplaced_count <= progress.uncertainty.event_count ||
                         (progress.uncertainty.flags & Uncertainty::kCountDisputed) != 0,
                     "wrong luminosity block: run={} block={} has {} events of other blocks",
                     progress.run, block.luminosity_block, misplaced_count);
}

void EventChecker::check_luminosity_block(const LuminosityBlock& block) {
  RunHistory& run = runs_.back();
  const TriggerInterval& interval = block.interval;
  simulator_.require(
      block.run == get_run() && interval.luminosity_block == run.luminosity_block_count &&
          interval.first_event == run.luminosity.end_event &&
          interval.first_event <= interval.end_event && interval.end_event <= run.decided_below &&
          interval.start_time == run.luminosity.end_time,
      "wrong luminosity block: run={} block={} events=[{}, {})", block.run,
      interval.luminosity_block, interval.first_event, interval.end_event);
  // A restarted trigger draws other Poisson times.
  if (hardware_ == nullptr && !run.damaged_blocks.contains(interval.luminosity_block) &&
      config_.scenario.generator.arrivals == Arrivals::kPeriodic) {
    check_offered_count(interval);
  }
  for (EventNumber event = interval.first_event;
       event < std::min(interval.end_event, run.decided_below); ++event) {
    check_selected_block(event, interval.luminosity_block);
  }
  check_unknown_type_count(interval);
  run.luminosity = interval;
  run.vetoed_count += interval.vetoed_count;
  run.inactive_time += interval.paused_time;
  if (run.is_count_lower_bound) run.unmeasured_time += interval.paused_time;
  for (const auto& [cause, duration] : interval.dead_times) {
    if (cause == BusyCause::kUnmeasured) run.unmeasured_time += duration;
  }
  for (const DeadTime& dead_time : interval.dead_times) run.inactive_time += dead_time.duration;
  ++run.luminosity_block_count;
}

// The winning filter may have selected an event both with and without its type.
void EventChecker::check_unknown_type_count(const TriggerInterval& block) {
  const auto lacks_type = [](const auto& selection) {
    return selection.second.trigger_type == kUnknownTriggerType;
  };
  uint64_t min_count = 0;
  uint64_t max_count = 0;
  for (EventNumber event = block.first_event; event < block.end_event; ++event) {
    const auto& selections = get_event(get_run(), event).selections;
    if (selections.empty() || workload_.get_verdict(get_run(), event, selections[0].first).error)
      continue;
    min_count += std::ranges::all_of(selections, lacks_type) ? 1 : 0;
    max_count += std::ranges::any_of(selections, lacks_type) ? 1 : 0;
  }
  const uint64_t count = runs_.back().unknown_type_counts[block.luminosity_block];
  simulator_.require(min_count <= count && count <= max_count,
                     "wrong type: block={} counts {} verdicts without a type, expected {} to {}",
                     block.luminosity_block, count, min_count, max_count);
}

void EventChecker::check_selected_block(EventNumber event, uint32_t luminosity_block) {
  const auto& selections = get_event(get_run(), event).selections;
  const auto is_recorded = [&](const auto& selection) {
    const auto& [block, type, version] = selection.second;
    return block == luminosity_block &&
           (version.empty() || runs_.back().conditions.contains({block, version}));
  };
  simulator_.require(
      selections.empty() || std::ranges::any_of(selections, is_recorded),
      "wrong conditions: event={} of block={} was selected with others than the ledger has", event,
      luminosity_block);
}

// Each scheduled trigger outside a pause is issued or vetoed, also while the trigger is down.
// Only one whose type has no credit is neither, and that needs dead time of the type.
void EventChecker::check_offered_count(const TriggerInterval& interval) {
  TriggerSchedule schedule(config_.scenario.generator, config_.scenario.seed, get_run());
  uint64_t scheduled_count = 0;
  for (Duration time{}; (time = schedule.draw_next_time()) < interval.end_time;) {
    scheduled_count += time >= interval.start_time ? 1 : 0;
  }
  const uint64_t offered_count = interval.end_event - interval.first_event + interval.vetoed_count;
  const uint64_t tolerance = runs_.back().trigger_stop_count;  // A restart shifts the phase.
  const std::map<uint32_t, Duration>& type_dead_times = runs_.back().type_dead_times;
  const uint32_t block = interval.luminosity_block;
  const Duration limited_time =
      type_dead_times.at(block) - (block > 0 ? type_dead_times.at(block - 1) : 0ns);
  // A tenth of the triggers in that time has the limited type. This is six standard deviations
  // more.
  const uint64_t max_skipped_count =
      limited_time > 0ns ? scheduled_count * limited_time.count() /
                                   (interval.end_time - interval.start_time).count() / 5 +
                               9
                         : 0;
  simulator_.require(offered_count <= scheduled_count + tolerance &&
                         (offered_count + tolerance + max_skipped_count >= scheduled_count ||
                          interval.paused_time > 0ns),
                     "wrong dead time: block={} offers {} of {} scheduled triggers",
                     interval.luminosity_block, offered_count, scheduled_count);
}

void EventChecker::change_source(const SourceChange& change) {
  RunHistory& run = runs_.back();
  const SourceSet bit = get_bit(change.source);
  if (change.kind == SourceChange::kDown) {
    down_sources_ |= bit;
    run.excluded_sources |= bit;
    down_outages_.push_back({change.source, change.event});
  } else if (change.kind == SourceChange::kUp) {
    down_sources_ &= ~bit;
    end_outages(down_outages_, change);
  } else if (change.kind == SourceChange::kGap) {
    gaps_.push_back({change.source, 0, change.event});
  }
  if (change.kind < SourceChange::kMask) return;
  for (EventNumber event = change.event; event - run.first_event < run.events.size(); ++event) {
    simulator_.require(!is_decided(get_run(), event), "wrong mask: event={} is already decided",
                       event);
  }
  if (change.kind == SourceChange::kMask) {
    masks_.push_back({change.source, change.event});
    run.excluded_sources |= bit;
  } else {
    end_outages(masks_, change);
  }
}

void EventChecker::check_trigger_times(const MemoryFileSystem& disk) {
  const MemoryFileSystem::FileMap& files = disk.get_files();
  const auto read_file = [&](const std::string& path) {
    return files.contains(path) ? ByteView(files.at(path)->contents) : ByteView();
  };
  for (RunNumber number = 1; number <= get_run(); ++number) {
    const RunHistory& run = runs_[number];
    // The uncommitted blocks count if the last committed one does, since a trigger continues them.
    bool is_valid = run.trigger_checksums.empty();
    for (uint32_t block = 0; block < run.trigger_checksums.size() + files.size(); ++block) {
      std::vector<TriggerChunk> chunks;
      ByteView input = read_file(get_trigger_record_path(number, block));
      while (auto chunk = read_trigger_chunk(input, chunks.empty() ? 0 : chunks.back().checksum))
        chunks.push_back(std::move(*chunk));
      if (const auto found = run.trigger_checksums.find(block);
          found != run.trigger_checksums.end())
        is_valid = std::ranges::count(chunks, found->second, &TriggerChunk::checksum) > 0;
      if (!is_valid) continue;
      for (const TriggerChunk& chunk : chunks) check_chunk_times(chunk);
    }
  }
}

void EventChecker::check_chunk_times(const TriggerChunk& chunk) {
  const RunHistory& run = runs_.at(chunk.run);
  simulator_.require(run.state != RunState::kStopped ||
                         chunk.interval.luminosity_block < run.luminosity_block_count,
                     "trigger record: run={} has block={}, which the ledger lacks", chunk.run,
                     chunk.interval.luminosity_block);
  EventNumber event = chunk.interval.first_event;
  for (const uint32_t offset : chunk.time_offsets) {
    const int64_t time_ns = chunk.interval.start_time.count() + offset;
    simulator_.require(
        get_event(chunk.run, event).trigger_time_ns.value_or(time_ns) == time_ns ||
            (hardware_ != nullptr && hardware_->wrongly_stamped_events.contains(event)),
        "wrong time: the record of run={} event={} differs from the sent trigger", chunk.run,
        event);
    ++event;
  }
}

void EventChecker::check_trigger_record(const MemoryFileSystem& disk) {
  check_trigger_times(disk);
  for (RunNumber number = 1; number <= get_run(); ++number) {
    const RunHistory& run = runs_[number];
    if (run.has_lost_record) continue;
    TriggerChunk last{.interval = {.end_event = run.first_event}};
    for (const auto& [path, inode] : disk.get_durable_files()) {
      if (!path.starts_with(get_run_directory_name(number))) continue;
      ByteView input = inode->durable;
      while (std::optional<TriggerChunk> next = read_trigger_chunk(input)) {
        TriggerChunk& chunk = *next;
        simulator_.require(
            chunk.interval.first_event == last.interval.end_event &&
                chunk.interval.start_time == last.interval.end_time && !last.ends_run,
            "trigger record: {} has a discontinuity at event={}", path, chunk.interval.first_event);
        last = std::move(chunk);
      }
    }
    simulator_.require(last.ends_run && last.interval.end_event == run.decided_below,
                       "unbalanced: the record of run={} ends at event={}, its outcomes at {}",
                       number, last.interval.end_event, run.decided_below);
  }
}

}  // namespace talvik::simulation
