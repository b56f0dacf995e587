#include "roles/filter/block_selector.h"

#include <numeric>
#include <utility>

#include "base/assert.h"
#include "base/checksum.h"
#include "ledger/uniform_paths.h"

namespace talvik {
namespace {

// A larger batch would delay the accepted events behind it.
constexpr uint64_t kMaxBatchBytes = 2 << 20;
// Small kept events wait up to kMaxWriteDelay for further ones of their block, because each batch
// costs 25 us of CPU time and fills whole pages on disk.
constexpr uint64_t kMinBatchBytes = 128 << 10;
constexpr Duration kMaxWriteDelay = 2ms;
// Records wait longer, until the padding of their batch's last page averages 6% of it. See
// journal/reduced-streams.md.
constexpr uint64_t kMinRecordBytes = 32 << 10;
constexpr Duration kMaxRecordDelay = 30ms;
// Of a batch's paths and products, before its last event. It also bounds the batch's report.
constexpr size_t kMaxBatchOutputBytes = kMaxOutcomeSize / 4;
// The slots are stalled after this multiple of the mean selection time without a verdict.
constexpr double kStallFactor = 3;
constexpr double kSelectionTimeWindow = 256;
// Products count twice against the memory, which leaves room for those of the running events.
constexpr size_t kProductWeight = 2;

std::vector<uint32_t> sum_payload_sizes(const SelectionJob& job, const uint8_t* event_memory) {
  const auto* location = reinterpret_cast<const FragmentLocation*>(event_memory + job.table_offset);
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
                    const Verdict& verdict, SlotOwner owner) {
  const std::string& version = verdict.conditions_version;
  if (version.empty() || std::ranges::count(conditions, version, &ReportedConditions::version) > 0)
    return;
  conditions.push_back({assignment.luminosity_block, version, owner.filter});
}

// Returns the fragments that are stored of `event`.
std::vector<ByteView> list_fragments(Attempt& attempt, const KeptEvent& event) {
  BlockBuilder& builder = *attempt.builder;
  std::vector<ByteView> fragments;
  const auto add_fragment = [&](SourceId source) {
    const ByteView fragment = builder.get_fragment(source, event.index);
    if (!fragment.empty()) fragments.push_back(fragment);
  };
  const uint16_t source_count = builder.get_source_count();
  if (event.is_reduced()) {
    std::ranges::for_each(attempt.menu->reduction.list_sources(event.get_paths(), source_count),
                          add_fragment);
  } else {
    fragments.reserve(source_count);
    for (SourceId source = 0; source < source_count; ++source) add_fragment(source);
  }
  return fragments;
}

std::optional<Duration> find_trigger_time(BlockBuilder& builder, uint32_t index) {
  for (SourceId source = 0; source < builder.get_source_count(); ++source) {
    if (const ByteView fragment = builder.get_fragment(source, index); !fragment.empty())
      return Duration(reinterpret_cast<const FragmentHeader*>(fragment.data())->trigger_time_ns);
  }
  return std::nullopt;
}

static_assert(kMaxBlockEvents - 1 <= UINT16_MAX, "RejectedEvent::index has 16 bits");

bool is_late(const Attempt& attempt, uint32_t index, Duration latency_limit, Time now) {
  const std::vector<Duration>& trigger_times = attempt.assignment.trigger_times;
  if (index >= trigger_times.size() || trigger_times[index] < 0ns) return false;
  const Duration run_time = attempt.assignment.run_time + (now - attempt.start_time);
  return run_time - latency_limit > trigger_times[index];
}

// An event is selected again only for its products and fills, if an earlier attempt has kept it.
const KeptVerdict* find_first_verdict(const Assignment& assignment, const EventResult& result) {
  const std::vector<KeptVerdict>& verdicts = assignment.kept_verdicts;
  const auto kept = std::ranges::lower_bound(verdicts, result.event_index, {}, &KeptVerdict::index);
  const bool is_kept = kept != verdicts.end() && kept->index == result.event_index;
  return is_kept && !result.verdict.error ? &*kept : nullptr;
}

KeptVerdict describe_verdict(const Assignment& assignment, const EventResult& result) {
  const auto index = static_cast<uint16_t>(result.event_index);
  if (result.verdict.error) return {index};
  const std::vector<Duration>& times = assignment.trigger_times;
  return {index, result.verdict.fired_paths, compute_crc32c(result.verdict.products),
          index < times.size() ? times[index] : -1ns};
}

// True if the products of `verdict` may lack what the `first` one had added for `kept_paths`.
bool lacks_first_products(const Verdict& verdict, const KeptVerdict& first,
                          const PathList& kept_paths) {
  return !std::ranges::includes(verdict.fired_paths, kept_paths) &&
         compute_crc32c(verdict.products) != first.products_checksum;
}

}  // namespace

BlockSelector::BlockSelector(const FilterSettings& settings, SlotBorrower& pool,
                             EventMemory& memory, BatchWriter& writer, ReportSender& sender,
                             EventSampler& sampler, HistogramAccumulator& histograms)
    : stall_timeout_(settings.hedge_timeout),
      latency_limit_(settings.latency_limit),
      pool_(pool),
      memory_(memory),
      writer_(writer),
      sender_(sender),
      sampler_(sampler),
      histograms_(histograms),
      selection_seconds_(kSelectionTimeWindow, to_seconds(latency_limit_) / kStallFactor) {}

void BlockSelector::add_block(const std::shared_ptr<Attempt>& attempt, Time now) {
  const AttemptId id = attempt->assignment.attempt;
  SelectionJob job;
  BlockOutcome built = attempt->builder->finish(job);
  Block& block = blocks_[id] = {
      .attempt = attempt,
      .build_end_time = now,
      .times = {attempt->assignment.run_time, to_microseconds(now - attempt->start_time),
                attempt->pull.trace.get_slowest_source()},
      .missing = std::move(built.missing),
      .exempt_sources = list_exempt_sources(attempt->assignment, *attempt->builder),
      .payload_sizes = sum_payload_sizes(job, memory_.get_base()),
      .stages = std::vector(job.event_count, EventStage::kUnselected),
      .held_count = job.event_count};
  sender_.add_build(
      attempt->assignment,
      {now - attempt->start_time,
       attempt->phase == Attempt::kPulling ? now - attempt->phase_time : 0ns,
       built.payload_bytes + uint64_t{job.event_count} * job.source_count * sizeof(FragmentHeader),
       static_cast<uint32_t>(built.kept.size())});
  attempt->phase = Attempt::kSelecting;
  changed_blocks_.push_back(id);

  block.has_histograms = histograms_.add_block(attempt->assignment, attempt->menu->selection_id);
  for (const KeptEvent& incomplete : built.kept) {
    if (block.has_histograms) histograms_.add_event(id, incomplete.index, nullptr);
    sample_event(block, incomplete.index, incomplete.flags, {}, now);
    sender_.add_storing(attempt->assignment, {static_cast<uint16_t>(incomplete.index)});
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
  block.job = pool_.submit(std::move(job), block.attempt->menu->description_id,
                           block.attempt->assignment.is_pooled,
                           [this, &block](auto results, SlotOwner owner, Time time) {
                             handle_results(block, results, owner, time);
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
  schedule_write(block, kNever);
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

void BlockSelector::handle_results(Block& block, std::span<const EventResult> results,
                                   SlotOwner owner, Time now) {
  change_pool_count(-std::ssize(results), now);
  block.pool_count -= results.size();
  const Assignment& assignment = block.attempt->assignment;
  changed_blocks_.push_back(assignment.attempt);
  for (const EventResult& result : results) {
    const uint32_t index = result.event_index;
    if (!result.is_abandoned) add_selection_time(block, result.selection_time, now);
    if (block.stages[index] == EventStage::kEnded) continue;
    const Verdict& verdict = result.verdict;
    if (block.has_histograms && !result.is_abandoned)
      histograms_.add_event(assignment.attempt, index, &verdict);
    const SlotTimes times{to_microseconds(now - block.build_end_time - result.selection_time),
                          to_microseconds(result.selection_time)};
    const KeptVerdict* first = find_first_verdict(assignment, result);
    const PathList& fired_paths = first != nullptr ? first->fired_paths : verdict.fired_paths;
    const PathList paths = apply_prescales(fired_paths, block.attempt->menu->prescales,
                                           assignment.run, assignment.events.first + index);
    if (result.is_abandoned) {
      (resume_product_bytes_ ? block.unsubmitted.event_indices : block.abandoned_indices)
          .push_back(index);
    } else if (paths.empty() && !verdict.error) {
      sample_event(block, index, 0, paths, now);
      AttemptProgress& progress =
          sender_.add_rejected(assignment,
                               {static_cast<uint16_t>(index), block.payload_sizes[index],
                                fired_paths, CompactDuration::from_microseconds(times.selection)},
                               block.get_exempt_sources(index));
      if (assignment.is_pooled) progress.owners.push_back(owner);
      if (is_late(*block.attempt, index, latency_limit_, now))
        sender_.add_late_verdict(progress, {static_cast<uint16_t>(index), block.times, times});
      add_conditions(progress.conditions, assignment, verdict, owner);
      end_event(block, index);
    } else {
      const bool is_complete = assignment.masked_sources == block.get_exempt_sources(index);
      const bool has_error =
          verdict.error || (first != nullptr && lacks_first_products(verdict, *first, paths));
      int flags = (is_complete ? 0 : kEventIncomplete) | (has_error ? kEventSelectionError : 0);
      if (!has_error && block.attempt->menu->reduction.is_reduced(paths)) flags = kEventReduced;
      sample_event(block, index, flags, paths, now);
      sender_.add_storing(assignment,
                          first != nullptr ? *first : describe_verdict(assignment, result));
      const PathView high_paths = get_high_paths(paths);
      keep_event(block,
                 {{index,
                   static_cast<uint16_t>(flags),
                   get_path_mask(paths),
                   {high_paths.begin(), high_paths.end()}},
                  {fired_paths, verdict.products, verdict.error, verdict.conditions_version},
                  times,
                  owner},
                 now);
    }
  }
}

void BlockSelector::add_selection_time(const Block& block, Duration selection_time, Time now) {
  const double capped_seconds = to_seconds(std::min(selection_time, latency_limit_));
  SelectionTimes& times = sender_.get_times(block.attempt->assignment);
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
  Bytes& products = event.verdict.products;
  if (event.is_reduced()) {
    products =
        block.attempt->menu->reduction.select_products(event.get_paths(), std::move(products));
  }
  if (const size_t size = products.size(); size > 0) {
    block.product_sizes.resize(block.stages.size());
    block.product_sizes[event.index] = size;
    memory_.add_product_bytes(size);
  }
  event.fragments = list_fragments(*block.attempt, event);
  event.size_bytes = products.size();
  for (const ByteView fragment : event.fragments) event.size_bytes += fragment.size();
  if (!event.is_reduced()) event.whole_size = std::min<uint64_t>(event.size_bytes, UINT32_MAX);
  block.unwritten_bytes += event.size_bytes;
  Duration delay = 0ns;
  if (event.is_reduced() && block.unwritten_bytes < kMinRecordBytes) {
    delay = kMaxRecordDelay;
  } else if (block.unwritten_bytes < kMinBatchBytes &&
             selection_seconds_.get_value() < to_seconds(kMaxWriteDelay)) {
    delay = kMaxWriteDelay;
  }
  if (now + delay < block.write_time) schedule_write(block, now + delay);
  block.unwritten_events.push_back(std::move(event));
}

void BlockSelector::schedule_write(Block& block, Time write_time) {
  const AttemptId id = block.attempt->assignment.attempt;
  write_times_.erase({std::exchange(block.write_time, write_time), id});
  if (write_time != kNever) write_times_.emplace(write_time, id);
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
    if (blocks_.at(id).pool_count == 0) write_batches(blocks_.at(id), now);
    return_events(blocks_.at(id));
  }
  while (!write_times_.empty() && write_times_.begin()->first <= now)
    write_batches(blocks_.at(write_times_.begin()->second), now);
  std::vector<OutcomeReport> stored;
  const Time deadline = writer_.advance(stored, now);
  for (OutcomeReport& report : stored) {
    Block& block = blocks_.at(changed_blocks_.emplace_back(report.attempt));
    const uint32_t first_index =
        report.outcome.first_event - block.attempt->assignment.events.first;
    for (const KeptEvent& kept : report.outcome.kept) end_event(block, first_index + kept.index);
    sender_.add_outcome(std::move(report));
  }
  for (const AttemptId id : changed_blocks_) {
    const auto block = blocks_.find(id);
    if (block == blocks_.end() || block->second.held_count + block->second.pool_count > 0) continue;
    block->second.attempt->phase = Attempt::kEnded;
    sender_.handle_block_end(block->second.attempt->assignment);
    blocks_.erase(block);
  }
  changed_blocks_.clear();
  limit_products(now);
  return std::min(
      {deadline, check_stall(now), write_times_.empty() ? kNever : write_times_.begin()->first});
}

// A batch takes selected events with equal conditions and numbers of attempts, or consecutive
// unselected ones, that lack the same masked sources.
void BlockSelector::write_batches(Block& block, Time now) {
  std::vector<UnwrittenEvent>& events = block.unwritten_events;
  const auto get_group = [&](const UnwrittenEvent& event) {
    return std::tuple(event.owner.has_value(), event.owner && event.owner->is_repeated,
                      std::string_view(event.verdict.conditions_version),
                      block.get_exempt_sources(event.index));
  };
  std::ranges::sort(events, {},
                    [&](const auto& event) { return std::pair(get_group(event), event.index); });
  Attempt& attempt = *block.attempt;
  const size_t source_count = attempt.builder->get_source_count();
  const size_t max_count =
      kMaxOutcomeSize / 2 /
      (sizeof(KeptEvent) + std::min(block.missing.size(), source_count) * sizeof(MissingRange));
  for (auto event = events.begin(); event != events.end();) {
    const uint32_t first_index = event->index;
    const auto group = get_group(*event);
    const std::optional<SlotOwner> owner = event->owner;
    BlockOutcome outcome{attempt.assignment.run, attempt.assignment.events.first + first_index};
    std::vector<PathList> fired_paths;
    std::vector<SlotTimes> slot_times;
    std::vector<BatchWriter::EventContents> contents;
    std::vector<ReportedConditions> conditions;
    size_t output_bytes = 0;
    uint64_t batch_bytes = 0;
    bool has_products = false;
    for (; event != events.end() && get_group(*event) == group; ++event) {
      const uint32_t index = event->index - first_index;
      batch_bytes += event->size_bytes;
      if (outcome.event_count > 0 &&
          (batch_bytes > kMaxBatchBytes || outcome.kept.size() >= max_count ||
           output_bytes > kMaxBatchOutputBytes || (!owner && index > outcome.event_count))) {
        break;
      }
      outcome.payload_bytes += block.payload_sizes[event->index];
      has_products |= !event->verdict.products.empty();
      fired_paths.push_back(event->verdict.fired_paths);
      slot_times.push_back(event->times);
      add_conditions(conditions, attempt.assignment, event->verdict,
                     event->owner.value_or(SlotOwner{}));
      const EventContext context{attempt.assignment.luminosity_block,
                                 get_trigger_type(attempt.assignment.trigger_types, event->index),
                                 event->verdict.conditions_version};
      const std::optional<Duration> trigger_time =
          event->fragments.empty() ? find_trigger_time(*attempt.builder, event->index)
                                   : std::nullopt;
      contents.push_back(
          {std::move(event->fragments),
           encode_event_trailer(outcome.first_event + index, context, event->high_paths,
                                event->verdict.products, trigger_time)});
      output_bytes += PathView(fired_paths.back()).size_bytes() + contents.back().trailer.size();
      outcome.kept.emplace_back(*event).index = index;
      if (event->owner != owner) outcome.kept.back().filter = event->owner->filter;
      outcome.event_count = index + 1;
    }
    // The ledger's size limits the rate.
    if (!has_products && has_uniform_paths(outcome.kept)) {
      for (KeptEvent& kept : outcome.kept) kept.whole_size = 0;
    }
    // Selected events lack only masked sources, as the first one does.
    outcome.missing =
        slice_missing_ranges(block.missing, first_index, owner ? 1 : outcome.event_count);
    if (owner) {
      for (MissingRange& range : outcome.missing) range.count = outcome.event_count;
    }
    writer_.add_batch(block.attempt,
                      {.outcome = std::move(outcome),
                       .gaps = attempt.gaps,
                       .trigger_incarnation = attempt.assignment.trigger_incarnation,
                       .attempt = attempt.assignment.attempt,
                       .menu_id = attempt.menu->id,
                       .fired_paths = std::move(fired_paths),
                       .conditions = std::move(conditions),
                       .exempt_sources = block.get_exempt_sources(first_index),
                       .attempt_times = block.times,
                       .slot_times = std::move(slot_times),
                       .owner = owner},
                      std::move(contents), now);
  }
  events.clear();
  block.unwritten_bytes = 0;
  schedule_write(block, kNever);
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
