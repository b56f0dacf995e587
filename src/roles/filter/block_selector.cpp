#include "roles/filter/block_selector.h"

#include <numeric>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

// A larger batch would delay the accepted events behind it.
constexpr uint64_t kMaxBatchBytes = 2 << 20;
// Of a batch's paths and products, before its last event. It also bounds the batch's report.
constexpr size_t kMaxBatchOutputBytes = kMaxOutcomeSize / 4;
// The slots are stalled after this multiple of the mean selection time without a verdict.
constexpr double kStallFactor = 3;
constexpr double kSelectionTimeWindow = 256;
// Products count twice against the memory, which leaves room for those of the running events.
constexpr size_t kProductWeight = 2;

std::vector<uint32_t> sum_payload_sizes(const SelectionJob& job, ByteView event_memory) {
  const auto* location =
      reinterpret_cast<const FragmentLocation*>(event_memory.data() + job.table_offset);
  std::vector<uint32_t> sizes(job.event_count);
  for (uint32_t source = 0; source < job.source_count; ++source) {
    for (uint32_t& size : sizes) size += location++->payload_size;
  }
  return sizes;
}

// Returns the parts of `ranges` within `count` events from `first_index`, relative to that.
std::vector<MissingRange> slice_missing_ranges(const std::vector<MissingRange>& ranges,
                                               uint32_t first_index, uint32_t count) {
  std::vector<MissingRange> parts;
  for (const MissingRange& range : ranges) {
    const uint32_t first = std::max(range.first_index, first_index);
    const uint32_t end = std::min(range.first_index + range.count, first_index + count);
    if (first < end)
      parts.push_back({range.source, range.reason, first - first_index, end - first});
  }
  return parts;
}

// A masked source has a fragment only in the events that it does not answer.
std::vector<std::vector<SourceId>> list_exempt_sources(const Assignment& assignment,
                                                       BlockBuilder& builder) {
  std::vector<std::vector<SourceId>> sources;
  for (const SourceId source : assignment.masked_sources) {
    if (source >= builder.get_source_count()) continue;
    for (uint32_t index = 0; index < assignment.events.count; ++index) {
      if (builder.get_fragment(source, index).empty()) continue;
      sources.resize(assignment.events.count);
      sources[index].push_back(source);
    }
  }
  return sources;
}

void add_conditions(std::vector<ReportedConditions>& conditions, const Assignment& assignment,
                    const Verdict& verdict) {
  const std::string& version = verdict.conditions_version;
  if (version.empty() || std::ranges::count(conditions, version, &ReportedConditions::version) > 0)
    return;
  conditions.push_back({assignment.luminosity_block, version});
}

}  // namespace

BlockSelector::BlockSelector(const FilterSettings& settings, SelectionPool& pool,
                             EventMemory& memory, BatchWriter& writer, ReportSender& sender,
                             EventSampler& sampler)
    : stall_timeout_(settings.hedge_timeout),
      latency_limit_(settings.latency_limit),
      pool_(pool),
      memory_(memory),
      writer_(writer),
      sender_(sender),
      sampler_(sampler),
      selection_seconds_(kSelectionTimeWindow, to_seconds(latency_limit_) / kStallFactor) {}

void BlockSelector::add_block(const std::shared_ptr<Attempt>& attempt, Time now) {
  const AttemptId id = attempt->assignment.attempt;
  SelectionJob job;
  BlockOutcome built = attempt->builder->finish(job);
  Block& block =
      blocks_[id] = {.attempt = attempt,
                     .build_end_time = now,
                     .missing = std::move(built.missing),
                     .exempt_sources = list_exempt_sources(attempt->assignment, *attempt->builder),
                     .payload_sizes = sum_payload_sizes(job, pool_.get_event_memory()),
                     .stages = std::vector(job.event_count, EventStage::kUnselected),
                     .held_count = job.event_count};
  get_progress(block).build = {
      now - attempt->start_time,
      attempt->phase == Attempt::kPulling ? now - attempt->phase_time : 0ns,
      built.payload_bytes + uint64_t{job.event_count} * job.source_count * sizeof(FragmentHeader)};
  get_progress(block).incomplete_count = built.kept.size();
  sender_.handle_build_end();
  attempt->phase = Attempt::kSelecting;
  changed_blocks_.push_back(id);

  for (const KeptEvent& incomplete : built.kept) {
    sample_event(block, incomplete.index, incomplete.flags, {}, now);
    keep_event(block, {incomplete}, now);
  }
  for (uint32_t index = 0; index < job.event_count; ++index) {
    if (attempt->builder->is_released(index)) block.abandoned_indices.push_back(index);
  }
  job.selection_id = attempt->menu->selection_id;
  job.luminosity_block = attempt->assignment.luminosity_block;
  job.trigger_types = attempt->assignment.trigger_types;
  job.trigger_times = attempt->assignment.trigger_times;
  block.unsubmitted = std::move(job);
  submit_events(block, now);
}

// A block has one job at a time.
void BlockSelector::submit_events(Block& block, Time now) {
  if (resume_product_bytes_ || block.pool_count > 0 || block.unsubmitted.event_indices.empty())
    return;
  std::vector<uint32_t> indices = std::exchange(block.unsubmitted.event_indices, {});
  std::ranges::sort(indices);
  SelectionJob job = block.unsubmitted;
  job.event_indices = std::move(indices);
  block.pool_count = job.event_indices.size();
  change_pool_count(block.pool_count, now);
  block.job = pool_.submit(std::move(job), [this, &block](auto results, Time time) {
    handle_results(block, results, time);
    submit_events(block, time);
  });
}

void BlockSelector::cancel_waiting_events() {
  for (const auto& [id, block] : blocks_) {
    if (block.pool_count > 0) pool_.cancel_job(block.job);
  }
}

// The size of an event's products is known only after its selection, so the assigned events alone
// may have more than fit.
void BlockSelector::limit_products(Time now) {
  const size_t product_bytes = memory_.get_product_bytes();
  if (resume_product_bytes_) {
    if (product_bytes > *resume_product_bytes_) return;
    resume_product_bytes_.reset();
  } else if (product_bytes == 0) {
    return;
  }
  if (product_bytes > 0 &&
      memory_.get_used_bytes() + (kProductWeight - 1) * product_bytes > memory_.get_capacity()) {
    resume_product_bytes_ = product_bytes / 4 * 3;
    cancel_waiting_events();
  } else {
    for (auto& [id, block] : blocks_) submit_events(block, now);
  }
}

uint64_t BlockSelector::estimate_byte_credits() const {
  double fragment_bytes = 1;
  for (const auto& [id, block] : blocks_)
    fragment_bytes += static_cast<double>(block.attempt->assignment.estimated_bytes);
  const auto product_bytes = static_cast<double>(kProductWeight * memory_.get_product_bytes());
  return static_cast<uint64_t>(static_cast<double>(memory_.get_capacity()) *
                               (fragment_bytes / (fragment_bytes + product_bytes)));
}

bool BlockSelector::cancel_block(AttemptId id) {
  const auto found = blocks_.find(id);
  if (found == blocks_.end()) return false;
  Block& block = found->second;
  std::ranges::fill(block.stages, EventStage::kEnded);
  block.held_count = 0;
  memory_.remove_product_bytes(
      std::accumulate(block.product_sizes.begin(), block.product_sizes.end(), size_t{0}));
  block.product_sizes.clear();
  block.unsubmitted.event_indices.clear();
  block.unwritten_events.clear();
  block.abandoned_indices.clear();
  if (block.pool_count > 0) pool_.cancel_job(block.job);
  writer_.cancel_batches(id);
  changed_blocks_.push_back(id);
  return true;
}

const std::vector<EventStage>* BlockSelector::find_stages(AttemptId id) const {
  const auto found = blocks_.find(id);
  return found == blocks_.end() ? nullptr : &found->second.stages;
}

void BlockSelector::handle_results(Block& block, std::span<const EventResult> results, Time now) {
  change_pool_count(-std::ssize(results), now);
  block.pool_count -= results.size();
  const Assignment& assignment = block.attempt->assignment;
  changed_blocks_.push_back(assignment.attempt);
  for (const EventResult& result : results) {
    const uint32_t index = result.event_index;
    if (!result.is_abandoned) add_selection_time(block, result.selection_time, now);
    if (block.stages[index] == EventStage::kEnded) continue;
    const Verdict& verdict = result.verdict;
    const PathList paths = apply_prescales(verdict.fired_paths, block.attempt->menu->prescales,
                                           assignment.run, assignment.events.first + index);
    if (result.is_abandoned) {
      (resume_product_bytes_ ? block.unsubmitted.event_indices : block.abandoned_indices)
          .push_back(index);
    } else if (paths.empty() && !verdict.error) {
      sample_event(block, index, 0, paths, now);
      ProgressReport& progress =
          sender_.add_rejected(assignment, {index, block.payload_sizes[index], verdict.fired_paths},
                               block.get_exempt_sources(index));
      add_conditions(progress.conditions, assignment, verdict);
      sender_.handle_verdict(block.attempt->start_time, now);
      end_event(block, index);
    } else {
      const bool is_complete = assignment.masked_sources == block.get_exempt_sources(index);
      const int flags =
          (is_complete ? 0 : kEventIncomplete) | (verdict.error ? kEventSelectionError : 0);
      sample_event(block, index, flags, paths, now);
      const PathView high_paths = get_high_paths(paths);
      keep_event(block,
                 {{index,
                   static_cast<uint16_t>(flags),
                   get_path_mask(paths),
                   {high_paths.begin(), high_paths.end()}},
                  verdict},
                 now);
    }
  }
}

void BlockSelector::add_selection_time(const Block& block, Duration selection_time, Time now) {
  const double capped_seconds = to_seconds(std::min(selection_time, latency_limit_));
  SelectionTimes& times = get_progress(block).times;
  ++times.event_count;
  times.slot_wait += std::max(now - block.build_end_time - selection_time, 0ns);
  times.selection += selection_time;
  times.capped_sum += static_cast<float>(capped_seconds);
  times.capped_square_sum += static_cast<float>(capped_seconds * capped_seconds);
  times.busy += std::exchange(busy_time_, 0ns);
  selection_seconds_.add_sample(to_seconds(selection_time));
  verdict_time_ = now;
}

void BlockSelector::sample_event(Block& block, uint32_t index, uint16_t flags,
                                 const PathList& paths, Time now) {
  const Assignment& assignment = block.attempt->assignment;
  const EventNumber event = assignment.events.first + index;
  if (!sampler_.is_requested(assignment.run, event, now)) return;
  sampler_.offer_sample({.run = assignment.run,
                         .event = event,
                         .flags = flags,
                         .paths = paths,
                         .luminosity_block = assignment.luminosity_block,
                         .trigger_type = get_trigger_type(assignment.trigger_types, index)},
                        *block.attempt->builder, index, now);
}

void BlockSelector::keep_event(Block& block, UnwrittenEvent event, Time now) {
  block.stages[event.index] = EventStage::kStoring;
  get_progress(block).storing_indices.push_back(event.index);
  if (const size_t size = event.verdict.products.size(); size > 0) {
    block.product_sizes.resize(block.stages.size());
    block.product_sizes[event.index] = size;
    memory_.add_product_bytes(size);
  }
  block.unwritten_events.push_back(std::move(event));
  sender_.handle_verdict(block.attempt->start_time, now);
}

void BlockSelector::end_event(Block& block, uint32_t index) {
  TALVIK_ASSERT(block.stages[index] != EventStage::kEnded, "event={} ended twice",
                block.attempt->assignment.events.first + index);
  block.stages[index] = EventStage::kEnded;
  --block.held_count;
  if (!block.product_sizes.empty())
    memory_.remove_product_bytes(std::exchange(block.product_sizes[index], 0));
}

void BlockSelector::change_pool_count(int64_t change, Time now) {
  const int64_t slot_count = pool_.get_slot_count();
  busy_time_ += (now - std::exchange(pool_change_time_, now)) * std::min(pool_count_, slot_count);
  if (pool_count_ < std::max<int64_t>(slot_count, 1)) verdict_time_ = now;
  pool_count_ += change;
}

Time BlockSelector::advance(Time now) {
  for (const AttemptId id : changed_blocks_) {
    write_batches(blocks_.at(id), now);
    return_events(blocks_.at(id));
  }
  std::vector<OutcomeReport> stored;
  const Time deadline = writer_.advance(stored, now);
  for (OutcomeReport& report : stored) {
    Block& block = blocks_.at(changed_blocks_.emplace_back(report.attempt));
    const uint32_t first_index =
        report.outcome.first_event - block.attempt->assignment.events.first;
    for (const KeptEvent& kept : report.outcome.kept) end_event(block, first_index + kept.index);
    sender_.add_outcome(std::move(report), block.attempt->start_time, now);
  }
  for (const AttemptId id : changed_blocks_) {
    const auto block = blocks_.find(id);
    if (block == blocks_.end() || block->second.held_count + block->second.pool_count > 0) continue;
    block->second.attempt->phase = Attempt::kEnded;
    blocks_.erase(block);
    sender_.handle_block_end();
  }
  changed_blocks_.clear();
  limit_products(now);
  return std::min(deadline, check_stall(now));
}

// Each batch takes consecutive events that lack the same masked sources.
void BlockSelector::write_batches(Block& block, Time now) {
  std::vector<UnwrittenEvent>& events = block.unwritten_events;
  std::ranges::sort(events, {}, &KeptEvent::index);
  const Attempt& attempt = *block.attempt;
  const size_t source_count = attempt.builder->get_source_count();
  const size_t max_count =
      kMaxOutcomeSize / 2 /
      (sizeof(KeptEvent) + std::min(block.missing.size(), source_count) * sizeof(MissingRange));
  for (auto event = events.begin(); event != events.end();) {
    const uint32_t first_index = event->index;
    BlockOutcome outcome{attempt.assignment.run, attempt.assignment.events.first + first_index};
    std::vector<PathList> fired_paths;
    std::vector<Bytes> trailers;
    std::vector<ReportedConditions> conditions;
    std::vector<SourceId> exempt_sources = block.get_exempt_sources(first_index);
    size_t output_bytes = 0;
    for (; event != events.end() && event->index == first_index + outcome.event_count; ++event) {
      const uint64_t payload_bytes = outcome.payload_bytes + block.payload_sizes[event->index];
      const uint64_t header_bytes = outcome.event_count * source_count * sizeof(FragmentHeader);
      if (outcome.event_count > 0 &&
          (payload_bytes + header_bytes > kMaxBatchBytes || outcome.event_count >= max_count ||
           output_bytes > kMaxBatchOutputBytes ||
           block.get_exempt_sources(event->index) != exempt_sources)) {
        break;
      }
      outcome.payload_bytes = payload_bytes;
      fired_paths.push_back(event->verdict.fired_paths);
      add_conditions(conditions, attempt.assignment, event->verdict);
      const EventContext context{attempt.assignment.luminosity_block,
                                 get_trigger_type(attempt.assignment.trigger_types, event->index),
                                 event->verdict.conditions_version};
      trailers.push_back(encode_event_trailer(outcome.first_event + outcome.event_count, context,
                                              event->high_paths, event->verdict.products));
      output_bytes += PathView(fired_paths.back()).size_bytes() + trailers.back().size();
      outcome.kept.emplace_back(*event).index = outcome.event_count++;
    }
    outcome.missing = slice_missing_ranges(block.missing, first_index, outcome.event_count);
    writer_.add_batch(block.attempt,
                      {.outcome = std::move(outcome),
                       .gaps = attempt.gaps,
                       .trigger_incarnation = attempt.assignment.trigger_incarnation,
                       .attempt = attempt.assignment.attempt,
                       .menu_id = attempt.menu->id,
                       .fired_paths = std::move(fired_paths),
                       .conditions = std::move(conditions),
                       .exempt_sources = std::move(exempt_sources)},
                      std::move(trailers), now);
  }
  events.clear();
}

void BlockSelector::return_events(Block& block) {
  std::vector<uint32_t>& indices = block.abandoned_indices;
  std::ranges::sort(indices);
  const Assignment& assignment = block.attempt->assignment;
  for (auto index = indices.begin(); index != indices.end();) {
    EventRange events{assignment.events.first + *index};
    for (; index != indices.end() && assignment.events.first + *index == events.get_end();
         ++index) {
      end_event(block, *index);
      ++events.count;
    }
    sender_.send_return({assignment.run, assignment.attempt, events});
  }
  indices.clear();
}

Time BlockSelector::check_stall(Time now) {
  const bool is_full = pool_count_ >= std::max<int64_t>(pool_.get_slot_count(), 1);
  const Time stall_time =
      verdict_time_ +
      std::max(stall_timeout_, from_seconds(kStallFactor * selection_seconds_.get_value()));
  is_stalled_ = is_full && now >= stall_time;
  if (is_stalled_ && pool_count_ > pool_.get_slot_count()) cancel_waiting_events();
  return is_full && !is_stalled_ ? stall_time : kNever;
}

}  // namespace talvik
