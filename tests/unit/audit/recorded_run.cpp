#include "recorded_run.h"

#include <fstream>
#include <utility>

#include "base/random.h"
#include "config/load.h"
#include "offline/reader/events/segment_reader.h"
#include "offline/reader/node_files.h"
#include "offline/scan/parallel.h"
#include "plugin/plugin_source.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

Menu create_menu(const Config& config) {
  return resolve_menu(make_menu_request(config),
                      SelectionPlugin(get_selection_library_path({})).description);
}

namespace fs = std::filesystem;

constexpr RunNumber kRun = 1;
constexpr size_t kBatchesPerSegment = 7;

void write_file(const fs::path& path, ByteView content) {
  fs::create_directories(path.parent_path());
  std::ofstream(path, std::ios::binary)
      .write(reinterpret_cast<const char*>(content.data()), std::ssize(content));
}

template <class Header>
Bytes prepend_header(Header header, const Bytes& body) {
  header.size = sizeof header + body.size();
  header.checksum = compute_header_checksum(header);
  Bytes bytes;
  Encoder(bytes).write_bytes(view_object(header));
  Encoder(bytes).write_bytes(body);
  return bytes;
}

Bytes encode_batch(RecordedBatch batch) {
  Bytes events;
  for (RecordedEvent& event : batch.events) {
    Bytes fragments;
    for (size_t index = 0; index < event.fragments.size(); ++index) {
      event.get_header(index).checksum = compute_fragment_checksum(event.get_header(index));
      Encoder(fragments).write_bytes(event.fragments[index]);
    }
    const StoredEventHeader header{.flags = event.flags,
                                   .fragment_count = static_cast<uint16_t>(event.fragments.size()),
                                   .event = event.event,
                                   .paths = event.paths};
    Encoder(events).write_bytes(prepend_header(header, fragments));
  }
  batch.header.stored_count = batch.events.size();
  return prepend_header(batch.header, events);
}

void write_segment(const fs::path& directory, std::span<const RecordedBatch* const> batches,
                   uint64_t segment_id) {
  Bytes file(kSegmentAlignment);
  SegmentName name{UINT64_MAX, 0, segment_id};
  std::vector<SegmentEntry> entries;
  for (const RecordedBatch* batch : batches) {
    const Bytes bytes = encode_batch(*batch);
    const EventNumber first_event = batch->header.first_event;
    entries.push_back({first_event, batch->header.batch_id, file.size(), bytes.size()});
    Encoder(file).write_bytes(bytes);
    file.resize(round_up(file.size(), kSegmentAlignment));
    name = {std::min(name.lowest_event, first_event), std::max(name.highest_event, first_event),
            segment_id};
  }
  const RunNumber run = batches.front()->header.run;
  std::ranges::copy(encode_segment_header({run, file.size()}), file.begin());
  Encoder(file).write_bytes(encode_segment_index(entries));
  write_file(directory / get_event_directory(run) / format_segment_name(name), file);
}

void write_segments(const fs::path& directory, const std::vector<RecordedBatch>& batches,
                    uint16_t node) {
  std::vector<const RecordedBatch*> held;
  for (const RecordedBatch& batch : batches) {
    held.insert(held.end(), std::ranges::count(batch.nodes, node), &batch);
  }
  for (size_t first = 0; first < held.size(); first += kBatchesPerSegment) {
    const size_t count = std::min(kBatchesPerSegment, held.size() - first);
    write_segment(directory, std::span(held).subspan(first, count), first);
  }
}

BlockOutcome* find_outcome_in(LedgerEntry& entry, EventNumber event) {
  for (LedgerRecord& record : entry.records) {
    auto* outcome = std::get_if<BlockOutcome>(&record);
    if (outcome != nullptr && event - outcome->first_event < outcome->event_count) return outcome;
  }
  return nullptr;
}

/// Precedes each luminosity block with the path counts of its outcomes.
void insert_path_counts(std::vector<LedgerEntry>& entries) {
  std::map<EventNumber, PathList> kept_paths;
  for (LedgerEntry& entry : entries) {
    for (LedgerRecord& record : std::exchange(entry.records, {})) {
      for_each_outcome(record, [&](const BlockOutcome& outcome) {
        for (const KeptEvent& kept : outcome.kept)
          kept_paths[outcome.first_event + kept.index] = kept.get_paths();
      });
      if (const auto* block = std::get_if<LuminosityBlock>(&record)) {
        std::vector<PathCount> counts(kMaxPathCount);
        while (!kept_paths.empty() && kept_paths.begin()->first < block->interval.end_event) {
          for (const uint16_t path : kept_paths.begin()->second)
            counts[path].kept = ++counts[path].fired;
          kept_paths.erase(kept_paths.begin());
        }
        entry.records.emplace_back(
            PathCounts{block->run, block->interval.luminosity_block, pack_path_counts(counts)});
      }
      entry.records.push_back(std::move(record));
    }
  }
}

}  // namespace

RecordedRun::RecordedRun(RunShape shape)
    : config(parse_config(shape.scenario)), shape_(std::move(shape)) {
  const EventNumber first_event = config.trigger.first_event;
  const size_t block_count = (shape_.event_count + shape_.block_size - 1) / shape_.block_size;
  std::vector<BlockOutcome> outcomes(block_count);
  batches.resize(block_count);
  run_in_parallel(block_count, std::min(count_usable_cpus(), block_count / 100 + 1), [&] {
    return [&, oracle = SyntheticOracle(config),
            recomputer = Recomputer(config, {})](size_t index) mutable {
      const uint64_t offset = index * shape_.block_size;
      const uint32_t count = std::min<uint64_t>(shape_.block_size, shape_.event_count - offset);
      outcomes[index] = {kRun, first_event + offset, count};
      outcomes[index].assignment_count = 1;
      decide_block(outcomes[index], batches[index], oracle, recomputer);
    };
  });
  std::erase_if(batches, [](const RecordedBatch& batch) { return batch.events.empty(); });

  for (const SourceId source : shape_.masked_sources) {
    append_entry(SourceChange{0, source, SourceChange::kMask});
  }
  append_entry(RunStart{.run = kRun,
                        .first_event = first_event,
                        .source_count = config.cluster.readouts,
                        .configuration = config.text,
                        .plugins = describe_source_plugin(config, 0)});
  entries.back().records.emplace_back(MenuRecord{kRun, {}, create_menu(config)});
  const std::vector<TriggerInterval> intervals = record_triggers();
  auto interval = intervals.begin();
  std::optional<Duration> commit_time;
  for (const BlockOutcome& outcome : outcomes) {
    append_entry(outcome);
    const EventNumber end_event = outcome.first_event + outcome.event_count;
    entries.back().previous_commit_time =
        std::exchange(commit_time, Duration(get_trigger(end_event).time_ns) + shape_.commit_delay);
    for (; interval != intervals.end() && interval->end_event <= end_event; ++interval) {
      entries.back().records.emplace_back(LuminosityBlock{kRun, *interval});
    }
  }
  for (; interval != intervals.end(); ++interval) append_entry(LuminosityBlock{kRun, *interval});
  append_entry(RunStateChange{kRun, RunState::kStopped});
  entries.back().previous_commit_time = commit_time;
}

talvik_trigger RecordedRun::get_trigger(EventNumber event) const {
  const auto index = static_cast<int64_t>(event - config.trigger.first_event);
  return {event, (index * shape_.trigger_period).count(), kRun};
}

std::vector<TriggerInterval> RecordedRun::record_triggers() {
  std::vector<TriggerInterval> intervals;
  const EventNumber end_event = config.trigger.first_event + shape_.event_count;
  EventNumber event = config.trigger.first_event;
  for (bool ends_run = false; !ends_run;) {
    ends_run = event == end_event;
    const uint64_t count = std::min<uint64_t>(shape_.chunk_size, end_event - event);
    const bool starts_block = chunks.empty() || chunks.back().ends_luminosity_block;
    const Duration start(get_trigger(event).time_ns);
    const Duration length = shape_.chunk_size * shape_.trigger_period;
    const Duration end = ends_run ? start + length : Duration(get_trigger(event + count).time_ns);
    const uint32_t block = intervals.size() - (starts_block ? 0 : 1);
    TriggerChunk chunk{kRun, {block, start, end, event, event + count}};
    chunk.interval.vetoed_count = 1;
    chunk.interval.dead_times = {{{BusyCause::kReadout, 2}, (end - start) / 100}};
    for (; event < chunk.interval.end_event; ++event) {
      chunk.time_offsets.push_back(get_trigger(event).time_ns - start.count());
    }
    chunk.ends_run = ends_run;
    chunk.ends_luminosity_block =
        event == end_event ||
        (event - config.trigger.first_event) % shape_.luminosity_block_size == 0;
    starts_block ? intervals.push_back(chunk.interval) : intervals.back().extend(chunk.interval);
    chunks.push_back(std::move(chunk));
  }
  return intervals;
}

RecordedEvent RecordedRun::build_event(EventNumber event, SyntheticOracle& oracle) const {
  RecordedEvent built{event};
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    if (std::ranges::count(shape_.masked_sources, source) > 0 ||
        oracle.is_destroyed_by_fault(source, get_trigger(event))) {
      built.flags = kEventIncomplete;
      continue;
    }
    const FragmentHeader& fragment = oracle.generate_fragment(source, get_trigger(event));
    Bytes& bytes = built.fragments.emplace_back(get_fragment_size(fragment.payload_size));
    std::memcpy(bytes.data(), &fragment, sizeof fragment + fragment.payload_size);
  }
  return built;
}

void RecordedRun::decide_block(BlockOutcome& outcome, RecordedBatch& batch, SyntheticOracle& oracle,
                               Recomputer& recomputer) const {
  const RunMenu menus{create_menu(config)};
  for (const SourceId source : shape_.masked_sources) {
    outcome.missing.push_back({source, MissingReason::kMasked, 0, outcome.event_count});
  }
  for (uint32_t index = 0; index < outcome.event_count; ++index) {
    const talvik_trigger trigger = get_trigger(outcome.first_event + index);
    bool lost = false;
    for (SourceId source = 0; source < config.cluster.readouts; ++source) {
      if (!oracle.is_destroyed_by_fault(source, trigger)) continue;
      outcome.missing.push_back({source, MissingReason::kLost, index, 1});
      lost = true;
    }
    outcome.payload_bytes += shape_.event_bytes;
    const Verdict verdict =
        lost ? Verdict{} : recomputer.select_generated_event(trigger, shape_.masked_sources);
    const uint64_t paths =
        apply_run_prescales(get_path_mask(verdict.fired_paths), menus, kRun, trigger.event);
    if (!lost && paths == 0 && !verdict.error) continue;
    RecordedEvent& event = batch.events.emplace_back(build_event(trigger.event, oracle));
    event.paths = paths;
    if (verdict.error) event.flags |= kEventSelectionError;
    outcome.kept.push_back({index, event.flags, event.paths});
  }
  if (outcome.kept.empty()) return;
  outcome.batch_id = mix_bits(outcome.first_event + 1);
  const uint16_t node_count = config.cluster.storage_nodes;
  const uint16_t node = outcome.first_event / shape_.block_size % node_count;
  outcome.storage_nodes = {node, static_cast<uint16_t>((node + 1) % node_count)};
  batch.nodes.assign(outcome.storage_nodes.begin(), outcome.storage_nodes.end());
  batch.header = {.source_count = config.cluster.readouts,
                  .run = kRun,
                  .batch_id = outcome.batch_id,
                  .first_event = outcome.first_event,
                  .event_count = outcome.event_count};
}

void RecordedRun::append_entry(LedgerRecord record) {
  entries.push_back({.epoch = 1, .records = {std::move(record)}});
}

LedgerEntry& RecordedRun::find_entry(EventNumber event) {
  for (LedgerEntry& entry : entries) {
    if (find_outcome_in(entry, event) != nullptr) return entry;
  }
  throw std::out_of_range("no outcome");
}

BlockOutcome& RecordedRun::find_outcome(EventNumber event) {
  return *find_outcome_in(find_entry(event), event);
}

void write_archive(const fs::path& node_directory, std::vector<LedgerEntry> entries) {
  insert_path_counts(entries);
  fs::remove_all(node_directory / kLedgerDirectory);
  LedgerSummary summary;
  Bytes file;
  for (LedgerEntry& entry : entries) {
    if (file.empty()) append_ledger_summary(file, summary);
    entry.previous = summary.position;
    const Bytes encoded = encode(entry);
    summary.apply(entry, encoded);
    append_record(file, kLedgerEntryFormat, encoded);
    const uint64_t sequence = summary.position.sequence;
    if (sequence % kLedgerFileEntries == 0 || sequence == entries.size()) {
      write_file(node_directory / get_ledger_file_path(get_ledger_file_index(sequence)), file);
      file.clear();
    }
  }
}

void RecordedRun::write_files(const fs::path& directory) const {
  fs::remove_all(directory);
  std::map<std::string, Bytes> trigger_files;
  for (const TriggerChunk& chunk : chunks) {
    append_record(
        trigger_files[get_trigger_record_path(chunk.run, chunk.interval.luminosity_block)],
        kTriggerRecordFormat, encode(chunk));
  }
  for (const auto& [path, content] : trigger_files) {
    write_file(directory / get_node_directory_name(kTriggerId) / path, content);
  }
  for (uint16_t node = 0; node < config.cluster.storage_nodes; ++node) {
    const fs::path node_directory = directory / get_node_directory_name({Role::kStorage, node});
    write_archive(node_directory, entries);
    write_segments(node_directory, batches, node);
  }
}

}  // namespace talvik
