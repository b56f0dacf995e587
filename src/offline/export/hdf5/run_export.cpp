#include "offline/export/hdf5/run_export.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <map>

#include "base/paths.h"
#include "base/system.h"
#include "offline/export/hdf5/hdf5_file.h"
#include "offline/reader/luminosity/luminosity_block_columns.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kLayoutVersion = 1;
constexpr int64_t kMissingSize = -1;
constexpr int64_t kDroppedSize = -2;  ///< The stream does not keep the source.
constexpr size_t kOutcomeChunkRows = 1 << 18;

void write_attributes(const Hdf5File& file, const RunReader& run) {
  const RunInfo& info = run.get_info();
  file.write_attribute("layout_version", kLayoutVersion);
  file.write_attribute("run", info.run);
  file.write_attribute("stopped", int64_t{info.stopped});
  file.write_attribute("source_count", info.source_count);
  file.write_attribute("unix_time_ns", info.unix_time_ns);
  file.write_attribute("configuration", info.configuration);
  file.write_attribute("plugins", info.plugins);
  file.write_attribute("path_names", run.list_paths());
  file.write_attribute("outcome_names",
                       std::vector<std::string>{"rejected", "accepted", "incomplete"});
}

/// The stored events whose outcome has a flag other than kReduced, in order, with their flags.
using EventFlags = std::vector<std::pair<uint64_t, uint8_t>>;

/// `event_flags` is unset without outcomes. These take precedence over an older stream file.
uint8_t get_event_flags(const std::optional<EventFlags>& event_flags, const StoredEvent& event) {
  const uint8_t flags = (event.selection_error ? OutcomeColumns::kSelectionError : 0) |
                        (event.outcome == OutcomeKind::kRejected ? OutcomeColumns::kReduced : 0);
  if (!event_flags) return flags | event.timing_flags;
  const auto found =
      std::ranges::lower_bound(*event_flags, event.event, {}, &EventFlags::value_type::first);
  return found != event_flags->end() && found->first == event.event ? found->second : flags;
}

uint64_t write_outcomes(Hdf5File& file, OutcomeReader& reader, EventFlags& event_flags) {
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
    file.start_write_back();
    for (size_t row = 0; row < rows.event.size(); ++row) {
      const bool is_whole = OutcomeKind{rows.outcome[row]} != OutcomeKind::kRejected;
      const bool is_reduced = (rows.flags[row] & OutcomeColumns::kReduced) != 0;
      if ((is_whole || is_reduced) && (rows.flags[row] & ~OutcomeColumns::kReduced) != 0)
        event_flags.emplace_back(rows.event[row], rows.flags[row]);
    }
  }
  for (Hdf5Column* column : {&event, &outcome, &flags, &paths, &time, &latency, &block, &type}) {
    column->finish_column();
  }
  return count;
}

template <class T>
hid_t get_column_type() {
  if (std::is_same_v<T, float>) return H5T_NATIVE_FLOAT;
  if (std::is_floating_point_v<T>) return H5T_NATIVE_DOUBLE;
  if (std::is_signed_v<T>) return H5T_NATIVE_INT64;
  return std::is_same_v<T, uint32_t> ? H5T_NATIVE_UINT32 : H5T_NATIVE_UINT64;
}

void write_luminosity_blocks(const Hdf5File& file, const RunReader& run) {
  const std::vector<LuminosityBlockEntry> blocks = run.read_block_entries();
  for (const auto& [type, dead_times_ns] : collect_type_dead_times(blocks)) {
    Hdf5Column column(file, fmt::format("type_dead_time_ns/{}", type).c_str(), H5T_NATIVE_INT64);
    column.append_values(dead_times_ns);
    column.finish_column();
  }
  visit_block_columns([&]<class T, class Block>(const std::string& name, T Block::*member) {
    Hdf5Column column(file, ("luminosity_blocks/" + name).c_str(), get_column_type<T>());
    for (const Block& block : blocks) column.append_value(block.*member);
    column.finish_column();
  });
  const size_t path_count = run.list_paths().size();
  visit_path_columns(
      [&]<class T, class Block>(const std::string& name, std::vector<T> Block::*member) {
        Hdf5Column column(file, ("path_counts/" + name).c_str(), get_column_type<T>(), path_count);
        for (const Block& block : blocks) column.append_values(block.*member);
        column.finish_column();
      });
}

struct NameTable {
  /// Returns the index of `name` in `names`.
  uint32_t add_name(const std::string& name) {
    const auto [entry, is_new] = indices.try_emplace(name, names.size());
    if (is_new) names.push_back(name);
    return entry->second;
  }

  std::map<std::string, uint32_t> indices;
  std::vector<std::string> names;
};

/// The context of each stored event, and the tables with any number of rows for each.
class EventDetails {
 public:
  explicit EventDetails(const Hdf5File& file) : file_(file) {}

  void add_event(uint64_t row, const StoredEvent& event) {
    type_.append_value<int32_t>(event.trigger_type ? *event.trigger_type : -1);
    block_.append_value<int64_t>(event.luminosity_block ? int64_t{*event.luminosity_block} : -1);
    conditions_index_.append_value(conditions_versions_.add_name(event.conditions_version));
    for (const uint16_t index : event.path_indices) {
      path_row_.append_value(row);
      path_index_.append_value(index);
    }
    for (const StoredProduct& product : event.products) {
      product_row_.append_value(row);
      name_index_.append_value(product_names_.add_name(product.name));
      offset_.append_value(std::exchange(data_size_, data_size_ + product.data.size()));
      size_.append_value<uint64_t>(product.data.size());
      data_.append_bytes(std::as_bytes(product.data));
    }
  }

  void finish_tables() {
    for (Hdf5Column* column : {&path_row_, &path_index_, &product_row_, &name_index_, &offset_,
                               &size_, &data_, &type_, &block_, &conditions_index_}) {
      column->finish_column();
    }
    file_.write_attribute("product_names", product_names_.names);
    file_.write_attribute("conditions_versions", conditions_versions_.names);
  }

 private:
  const Hdf5File& file_;
  Hdf5Column path_row_{file_, "event_paths/event_row", H5T_NATIVE_UINT64};
  Hdf5Column path_index_{file_, "event_paths/path_index", H5T_NATIVE_UINT16};
  Hdf5Column product_row_{file_, "products/event_row", H5T_NATIVE_UINT64};
  Hdf5Column name_index_{file_, "products/name_index", H5T_NATIVE_UINT32};
  Hdf5Column offset_{file_, "products/offset", H5T_NATIVE_UINT64};
  Hdf5Column size_{file_, "products/size", H5T_NATIVE_UINT64};
  Hdf5Column data_{file_, "products/data", H5T_NATIVE_UINT8};
  Hdf5Column type_{file_, "events/trigger_type", H5T_NATIVE_INT32};
  Hdf5Column block_{file_, "events/luminosity_block", H5T_NATIVE_INT64};
  Hdf5Column conditions_index_{file_, "events/conditions_index", H5T_NATIVE_UINT32};
  NameTable product_names_;
  NameTable conditions_versions_;
  uint64_t data_size_ = 0;
};

uint64_t write_events(Hdf5File& file, EventReader& reader, size_t source_count,
                      const std::optional<EventFlags>& event_flags) {
  Hdf5Column number(file, "events/event", H5T_NATIVE_UINT64);
  Hdf5Column outcome(file, "events/outcome", H5T_NATIVE_UINT8);
  Hdf5Column flags(file, "events/flags", H5T_NATIVE_UINT8);
  Hdf5Column paths(file, "events/paths", H5T_NATIVE_UINT64);
  Hdf5Column time(file, "events/trigger_time_ns", H5T_NATIVE_INT64);
  Hdf5Column offset(file, "events/fragment_offset", H5T_NATIVE_UINT64, source_count);
  Hdf5Column size(file, "events/fragment_size", H5T_NATIVE_INT64, source_count);
  Hdf5Column data(file, "events/data", H5T_NATIVE_UINT8);
  EventDetails details(file);
  uint64_t count = 0;
  for (uint64_t data_size = 0; const std::optional<StoredEvent> event = reader.read_event();
       ++count) {
    number.append_value(event->event);
    outcome.append_value(event->outcome);
    flags.append_value(get_event_flags(event_flags, *event));
    paths.append_value(event->paths);
    time.append_value(event->trigger_time_ns.value_or(-1));
    std::vector<uint64_t> offsets;
    std::vector<int64_t> sizes;
    for (const ByteView payload : event->fragments) {
      offsets.push_back(std::exchange(data_size, data_size + payload.size()));
      sizes.push_back(payload.data() != nullptr ? static_cast<int64_t>(payload.size())
                                                : kDroppedSize);
      data.append_bytes(std::as_bytes(payload));
    }
    for (const SourceId source : event->missing_sources) sizes.at(source) = kMissingSize;
    offset.append_values(offsets);
    size.append_values(sizes);
    details.add_event(count, *event);
    file.start_write_back();
  }
  details.finish_tables();
  for (Hdf5Column* column : {&number, &outcome, &flags, &paths, &time, &offset, &size, &data}) {
    column->finish_column();
  }
  return count;
}

ExportCounts write_file(const RunReader& run, const ExportOptions& options, const fs::path& path) {
  const std::unique_ptr<EventReader> events =
      options.outcomes_only ? nullptr : run.open_events(options.span, options.stream);
  Hdf5File file(path);
  write_attributes(file, run);
  const auto [first_event, end_event] = options.span;
  if (first_event > 0) file.write_attribute("first_event", static_cast<int64_t>(first_event));
  if (end_event <= INT64_MAX) file.write_attribute("end_event", static_cast<int64_t>(end_event));
  write_luminosity_blocks(file, run);
  ExportCounts counts;
  std::optional<EventFlags> event_flags;
  if (run.get_info().has_outcomes || options.outcomes_only) {
    counts.outcome_count =
        write_outcomes(file, *run.open_outcomes(options.span), event_flags.emplace());
  }
  if (events)
    counts.event_count = write_events(file, *events, run.get_info().source_count, event_flags);
  file.finish_file();
  return counts;
}

void check_absent(const std::string& output) {
  if (fs::exists(fs::symlink_status(output))) throw InputError(output + " already exists");
}

/// Renames `partial` to `output` durably. Throws InputError if `output` exists.
void publish_file(const std::string& partial, const std::string& output) {
  int result = renameat2(AT_FDCWD, partial.c_str(), AT_FDCWD, output.c_str(), RENAME_NOREPLACE);
  // NFS has hard links but not that flag, and some other file systems have only the flag.
  if (result != 0 && errno == EINVAL) {
    result = link(partial.c_str(), output.c_str());
    if (result == 0) {
      unlink(partial.c_str());
    } else if (errno != EEXIST) {
      // An object store has neither, so the check and the rename cannot be one step.
      check_absent(output);
      result = rename(partial.c_str(), output.c_str());
    }
  }
  if (result != 0 && errno == EEXIST) throw InputError(output + " already exists");
  check_system_call(result == 0, "create " + output);
  sync_path(fs::absolute(output).parent_path());
}

}  // namespace

ExportCounts export_run(const RunReader& run, const ExportOptions& options) {
  const std::string output = options.output;
  check_absent(output);
  const std::string partial = fmt::format("{}.{}.partial", output, getpid());
  const FileDescriptor file(open(partial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file) {
    throw InputError(
        fmt::format("cannot create {}: {}", output, std::generic_category().message(errno)));
  }
  try {
    const ExportCounts counts = write_file(run, options, partial);
    check_system_call(fsync(file.get()) == 0, "sync " + partial);
    publish_file(partial, output);
    return counts;
  } catch (...) {
    unlink(partial.c_str());
    throw;
  }
}

}  // namespace talvik
