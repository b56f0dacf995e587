#include "offline/export/hdf5/run_export.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/system.h"
#include "offline/export/hdf5/hdf5_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kLayoutVersion = 1;
constexpr size_t kOutcomeChunkRows = 1 << 18;

void write_attributes(const Hdf5File& file, const RunReader& run) {
  const RunInfo& info = run.get_info();
  file.write_attribute("layout_version", kLayoutVersion);
  file.write_attribute("run", info.run);
  file.write_attribute("source_count", info.source_count);
  file.write_attribute("unix_time_ns", info.unix_time_ns);
  file.write_attribute("configuration", info.configuration);
  file.write_attribute("plugins", info.plugins);
  file.write_attribute("path_names", run.list_paths());
  file.write_attribute("outcome_names",
                       std::vector<std::string>{"rejected", "accepted", "incomplete"});
}

uint64_t write_outcomes(const Hdf5File& file, OutcomeReader& reader) {
  Hdf5Column event(file, "outcomes/event", H5T_NATIVE_UINT64);
  Hdf5Column outcome(file, "outcomes/outcome", H5T_NATIVE_UINT8);
  Hdf5Column flags(file, "outcomes/flags", H5T_NATIVE_UINT8);
  Hdf5Column paths(file, "outcomes/paths", H5T_NATIVE_UINT64);
  Hdf5Column time(file, "outcomes/trigger_time_ns", H5T_NATIVE_INT64);
  Hdf5Column latency(file, "outcomes/latency_us", H5T_NATIVE_INT64);
  Hdf5Column block(file, "outcomes/luminosity_block", H5T_NATIVE_INT32);
  Hdf5Column type(file, "outcomes/trigger_type", H5T_NATIVE_UINT16);
  uint64_t count = 0;
  for (OutcomeColumns rows; !(rows = reader.read_rows(kOutcomeChunkRows)).event.empty();) {
    event.append_values(rows.event);
    outcome.append_values(rows.outcome);
    flags.append_values(rows.flags);
    paths.append_values(rows.paths);
    time.append_values(rows.trigger_time_ns);
    latency.append_values(rows.latency_us);
    block.append_values(rows.luminosity_block);
    type.append_values(rows.trigger_type);
    count += rows.event.size();
  }
  for (Hdf5Column* column : {&event, &outcome, &flags, &paths, &time, &latency, &block, &type}) {
    column->flush_rows();
  }
  return count;
}

uint64_t write_events(const Hdf5File& file, EventReader& reader, size_t source_count) {
  Hdf5Column number(file, "events/event", H5T_NATIVE_UINT64);
  Hdf5Column outcome(file, "events/outcome", H5T_NATIVE_UINT8);
  Hdf5Column flags(file, "events/flags", H5T_NATIVE_UINT8);
  Hdf5Column paths(file, "events/paths", H5T_NATIVE_UINT64);
  Hdf5Column time(file, "events/trigger_time_ns", H5T_NATIVE_INT64);
  Hdf5Column offset(file, "events/fragment_offset", H5T_NATIVE_UINT64, source_count);
  Hdf5Column size(file, "events/fragment_size", H5T_NATIVE_INT64, source_count);
  Hdf5Column data(file, "events/data", H5T_NATIVE_UINT8);
  uint64_t count = 0;
  for (uint64_t data_size = 0; const std::optional<StoredEvent> event = reader.read_event();
       ++count) {
    number.append_value(event->event);
    outcome.append_value(event->outcome);
    flags.append_value<uint8_t>(event->selection_error ? OutcomeColumns::kSelectionError : 0);
    paths.append_value(event->paths);
    time.append_value(event->trigger_time_ns.value_or(-1));
    std::vector<uint64_t> offsets;
    std::vector<int64_t> sizes;
    for (const ByteView payload : event->fragments) {
      offsets.push_back(std::exchange(data_size, data_size + payload.size()));
      sizes.push_back(payload.data() != nullptr ? static_cast<int64_t>(payload.size()) : -1);
      data.append_bytes(std::as_bytes(payload));
    }
    offset.append_values(offsets);
    size.append_values(sizes);
  }
  for (Hdf5Column* column : {&number, &outcome, &flags, &paths, &time, &offset, &size, &data}) {
    column->flush_rows();
  }
  return count;
}

ExportCounts write_file(const RunReader& run, const ExportOptions& options, const fs::path& path) {
  const std::unique_ptr<EventReader> events =
      options.outcomes_only ? nullptr : run.open_events(options.span, options.stream);
  const Hdf5File file(path);
  write_attributes(file, run);
  ExportCounts counts{write_outcomes(file, *run.open_outcomes(options.span))};
  if (events) counts.event_count = write_events(file, *events, run.get_info().source_count);
  file.flush_file();
  return counts;
}

}  // namespace

ExportCounts export_run(const RunReader& run, const ExportOptions& options) {
  const std::string output = options.output;
  if (fs::exists(fs::symlink_status(output))) throw InputError(output + " already exists");
  const std::string partial = fmt::format("{}.{}.partial", output, getpid());
  const FileDescriptor file(open(partial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file) {
    throw InputError(
        fmt::format("cannot create {}: {}", output, std::generic_category().message(errno)));
  }
  try {
    const ExportCounts counts = write_file(run, options, partial);
    check_system_call(fsync(file.get()) == 0, "sync " + partial);
    fs::rename(partial, output);
    return counts;
  } catch (...) {
    unlink(partial.c_str());
    throw;
  }
}

}  // namespace talvik
