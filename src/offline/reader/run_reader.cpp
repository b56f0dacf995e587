#include <fmt/core.h>

#include <numeric>

#include "offline/reader/run_state.h"

namespace talvik {

RunReader::State::State(Dataset source, RunNumber run)
    : dataset(std::move(source)),
      ledger(dataset),
      header(ledger.read_run_header(run)),
      paths(header.start.plugins),
      info{.run = run,
           .first_event = header.start.first_event,
           .source_count = header.start.source_count,
           .unix_time_ns = header.start.unix_time_ns,
           .stopped = header.state == RunState::kStopped,
           .pruned = header.pruned,
           .configuration = header.start.configuration,
           .plugins = header.start.plugins} {}

RunReader::RunReader(const std::filesystem::path& data_directory, uint32_t run)
    : RunReader(open_data_directory(data_directory), run) {}

RunReader::RunReader(const Dataset& dataset, uint32_t run) {
  dataset.check_holds_run(run);
  state_ = std::make_shared<const State>(dataset, run);
}

const RunInfo& RunReader::get_info() const { return state_->info; }

std::vector<std::string> RunReader::list_paths(uint64_t paths) const {
  return state_->paths.list_paths(paths);
}

std::vector<std::string> RunReader::list_streams(uint64_t paths) const {
  return state_->paths.list_streams(paths);
}

std::unique_ptr<EventReader> RunReader::open_events(
    EventSpan span, const std::optional<std::string>& stream) const {
  if (state_->info.pruned) {
    throw InputError(fmt::format("run={} is pruned: only its outcomes remain", state_->info.run));
  }
  const EventNumber pruned_end = state_->header.pruned_blocks.end_event;
  if (std::max(span.first_event, state_->info.first_event) < pruned_end) {
    throw InputError(
        fmt::format("run={}: the events below {} are pruned; read the transferred files, or start "
                    "at that event",
                    state_->info.run, pruned_end));
  }
  return create_event_reader(
      state_, span, stream ? std::optional(state_->paths.get_stream_mask(*stream)) : std::nullopt);
}

std::unique_ptr<OutcomeReader> RunReader::open_outcomes(EventSpan span) const {
  return create_outcome_reader(state_, span);
}

std::vector<uint32_t> list_runs(const std::filesystem::path& data_directory) {
  const Dataset dataset = open_data_directory(data_directory);
  if (dataset.only_run) return {*dataset.only_run};
  std::vector<uint32_t> runs(Ledger(dataset).get_summary().run);
  std::iota(runs.begin(), runs.end(), 1);
  return runs;
}

}  // namespace talvik
