#include <numeric>
#include <thread>

#include "base/system.h"
#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/reader/transferred/transferred_run.h"

namespace talvik {
namespace {

constexpr Duration kDecisionTimeout = 2s;
constexpr Duration kDecisionPollInterval = 50ms;

/// True if the run of `start` is open, and has an undecided event below `end_event`.
bool has_undecided_events(const LedgerSummary& summary, const RunStart& start,
                          EventNumber end_event) {
  if (summary.run != start.run || summary.state == RunState::kStopped || summary.decided.empty())
    return false;
  return summary.decided.front().first > start.first_event ||
         summary.decided.front().end < end_event;
}

/// A reader opens its files on demand, possibly after a change of the working directory.
std::filesystem::path get_absolute_path(const std::filesystem::path& path) {
  return path.empty() ? path : std::filesystem::absolute(path);
}

PathList expand_mask(const TriggerPaths& paths, uint64_t mask) {
  return mask == UINT64_MAX ? paths.list_all_indices() : join_paths(mask);
}

}  // namespace

void RunReader::State::set_start(const RunStart& start) {
  info.run = start.run;
  info.first_event = start.first_event;
  info.source_count = start.source_count;
  info.unix_time_ns = start.unix_time_ns;
  info.configuration = start.configuration;
  info.plugins = start.plugins;
}

StoredRun::StoredRun(Dataset source, RunNumber run) : dataset(std::move(source)), ledger(dataset) {
  dataset.check_holds_run(run);
  header = ledger.read_run_header(run);
  if (header.state != RunState::kStopped) {
    const std::vector<EventInterval>& decided = ledger.get_summary().decided;
    const EventNumber end_event = decided.empty() ? header.start.first_event : decided.back().end;
    // Outcomes commit out of order, so even a healthy run has gaps, which close within its latency.
    const Time deadline = get_monotonic_time() + kDecisionTimeout;
    while (has_undecided_events(ledger.get_summary(), header.start, end_event) &&
           get_monotonic_time() < deadline) {
      std::this_thread::sleep_for(kDecisionPollInterval);
      Ledger later(dataset);
      if (later.get_summary().position.sequence <= ledger.get_summary().position.sequence) continue;
      ledger = std::move(later);
      header = ledger.read_run_header(run);
    }
    // The later ledger may have closed further luminosity blocks, whose events must be read too.
    const std::vector<EventInterval>& later_decided = ledger.get_summary().decided;
    if (header.state != RunState::kStopped)
      info.end_event =
          later_decided.empty() ? end_event : std::max(end_event, later_decided.front().end);
  }
  paths = TriggerPaths(get_run_menu(header).menu);
  set_start(header.start);
  info.stopped = header.state == RunState::kStopped;
  info.pruned = header.pruned;
}

std::vector<LuminosityBlockEntry> StoredRun::read_block_entries(
    const BlockConditions& conditions) const {
  const RunIndex run = ledger.read_run_index(info.run);
  const RunMenu menus = get_run_menu(run);
  std::vector<LuminosityBlockEntry> blocks;
  for (size_t index = 0; index < run.luminosity_blocks.size(); ++index) {
    blocks.push_back(create_block_row(get_block_view(run, menus, index), conditions));
  }
  return blocks;
}

std::unique_ptr<RawFragmentReader> StoredRun::open_raw_fragments() const {
  std::vector<RawBatchGroup> batches = list_distinct_raw_batches(ledger, info.run);
  if (info.pruned && !batches.empty())
    throw InputError(
        fmt::format("run={} is pruned; read its raw fragments at its destination", info.run));
  return create_raw_fragment_reader(
      std::move(batches),
      [finder = create_raw_batch_finder(dataset, info.run),
       pruned_count = ledger.get_summary().retention.get_prune(info.run).block_count](
          const RawBatchGroup& group) {
        if (!group.belongs_to_block([=](uint32_t block) { return block >= pruned_count; })) {
          throw InputError(
              fmt::format("{} raw fragments of source={} are pruned with luminosity_block={}; read "
                          "them at their destination",
                          group.contents.fragment_count, group.contents.source,
                          get_raw_batch_block(group.first_event)));
        }
        return fetch_raw_fragments(*finder, group);
      });
}

void warn_if_open(const RunInfo& run) {
  if (run.end_event == UINT64_MAX) return;
  fmt::print(stderr, "talvik: run={} is not stopped; its outcomes so far are below end_event={}\n",
             run.run, run.end_event);
}

RunReader::RunReader(const std::filesystem::path& path, uint32_t run)
    : state_(is_data_directory(path) ? std::make_shared<const StoredRun>(
                                           open_data_directory(get_absolute_path(path)), run)
                                     : open_transferred_run(get_absolute_path(path), run)) {}

RunReader::RunReader(const Dataset& dataset, uint32_t run)
    : state_(std::make_shared<const StoredRun>(dataset, run)) {}

const RunInfo& RunReader::get_info() const { return state_->info; }

std::vector<std::string> RunReader::list_paths(uint64_t paths) const {
  return state_->paths.list_paths(expand_mask(state_->paths, paths));
}

std::vector<std::string> RunReader::list_streams(uint64_t paths) const {
  return state_->paths.list_tags(expand_mask(state_->paths, paths));
}

std::vector<std::string> RunReader::list_event_paths(const StoredEvent& event) const {
  return state_->paths.list_paths(event.path_indices);
}

std::vector<std::string> RunReader::list_event_tags(const StoredEvent& event) const {
  return state_->paths.list_tags(event.path_indices);
}

std::vector<LuminosityBlockInfo> RunReader::read_luminosity_blocks() const {
  const std::vector<LuminosityBlockDetails> blocks = read_block_details();
  return {blocks.begin(), blocks.end()};
}

std::vector<LuminosityBlockDetails> RunReader::read_block_details(
    const BlockConditions& conditions) const {
  const std::vector<LuminosityBlockEntry> rows = read_block_entries(conditions);
  return {rows.begin(), rows.end()};
}

std::vector<LuminosityBlockRow> RunReader::read_block_rows(
    const BlockConditions& conditions) const {
  const std::vector<LuminosityBlockEntry> rows = read_block_entries(conditions);
  return {rows.begin(), rows.end()};
}

std::vector<LuminosityBlockEntry> RunReader::read_block_entries(
    const BlockConditions& conditions) const {
  return state_->read_block_entries(conditions);
}

RunMenu RunReader::read_menus() const { return state_->read_menus(); }

std::unique_ptr<EventReader> RunReader::open_events(
    EventSpan span, const std::optional<std::string>& stream) const {
  if (stream) state_->paths.check_stream(*stream);
  return state_->open_events(span, stream);
}

std::unique_ptr<OutcomeReader> RunReader::open_outcomes(EventSpan span) const {
  return state_->open_outcomes(span);
}

std::unique_ptr<RawFragmentReader> RunReader::open_raw_fragments() const {
  return state_->open_raw_fragments();
}

std::vector<uint32_t> list_runs(const std::filesystem::path& path) {
  if (std::vector<uint32_t> runs = list_transferred_runs(path); !runs.empty()) return runs;
  const Dataset dataset = open_data_directory(path);
  if (dataset.only_run) return {*dataset.only_run};
  const Ledger ledger(dataset);
  ledger.check_end_is_intact();
  std::vector<uint32_t> runs(ledger.get_summary().run);
  std::iota(runs.begin(), runs.end(), 1);
  return runs;
}

}  // namespace talvik
