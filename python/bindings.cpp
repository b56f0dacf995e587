// talvik._reader: the reader API for talvik/__init__.py.
//
// Arrays come from numpy.frombuffer. pybind11/numpy.h before 2.12 has the struct layouts of NumPy 1
// built in, and creates arrays with a stride of 0 under NumPy 2.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/types.h"
#include "offline/reader/histograms/histogram_query.h"
#include "offline/reader/luminosity/luminosity_block_columns.h"
#include "talvik/reader.h"

namespace talvik {
namespace {

namespace py = pybind11;

using ReleaseGil = py::call_guard<py::gil_scoped_release>;

/// Lets Python threads share a reader, whose calls run without the GIL.
template <class Reader>
struct SharedReader {
  explicit SharedReader(std::unique_ptr<Reader> owned) : reader(std::move(owned)) {}
  std::unique_ptr<Reader> reader;
  std::mutex mutex;
};

/// Exposes `bytes` through the buffer protocol.
struct Memory {
  ByteView bytes;
  std::shared_ptr<const void> owner;
  bool is_read_only = true;
};

template <class T>
py::object create_array(Memory memory) {
  const char* integer_kind = std::is_signed_v<T> ? "i" : "u";
  const std::string type_name =
      (std::is_floating_point_v<T> ? "f" : integer_kind) + std::to_string(sizeof(T));
  return py::module_::import("numpy").attr("frombuffer")(std::move(memory), type_name);
}

/// Returns a read-only array for each of `payloads`, or None for a null one. They must all lie in
/// the one allocation that `owner` keeps alive.
py::list view_payloads(const std::vector<ByteView>& payloads, std::shared_ptr<const void> owner) {
  const uint8_t* begin = nullptr;
  const uint8_t* end = nullptr;
  for (const ByteView payload : payloads) {
    if (payload.data() == nullptr) continue;
    if (begin == nullptr) begin = end = payload.data();
    begin = std::min(begin, payload.data());
    end = std::max(end, payload.data() + payload.size());
  }
  const py::object array = create_array<uint8_t>({{begin, end}, std::move(owner)});
  py::list views;
  for (const ByteView payload : payloads) {
    if (payload.data() == nullptr) {
      views.append(py::none());
    } else {
      const py::ssize_t offset = payload.data() - begin;
      views.append(array[py::slice(offset, offset + std::ssize(payload), 1)]);
    }
  }
  return views;
}

template <class T>
py::object move_to_array(std::vector<T>& values) {
  const auto owner = std::make_shared<std::vector<T>>(std::move(values));
  const ByteView bytes(reinterpret_cast<const uint8_t*>(owner->data()), owner->size() * sizeof(T));
  return create_array<T>({.bytes = bytes, .owner = owner, .is_read_only = false});
}

py::dict read_rows(SharedReader<OutcomeReader>& shared, size_t max_row_count) {
  OutcomeColumns rows;
  {
    const py::gil_scoped_release released;
    const std::lock_guard lock(shared.mutex);
    rows = shared.reader->read_rows(max_row_count);
  }
  py::dict columns;
  columns["event"] = move_to_array(rows.event);
  columns["outcome"] = move_to_array(rows.outcome);
  columns["flags"] = move_to_array(rows.flags);
  columns["paths"] = move_to_array(rows.paths);
  columns["trigger_time_ns"] = move_to_array(rows.trigger_time_ns);
  columns["latency_us"] = move_to_array(rows.latency_us);
  columns["luminosity_block"] = move_to_array(rows.luminosity_block);
  columns["trigger_type"] = move_to_array(rows.trigger_type);
  return columns;
}

py::dict read_luminosity_blocks(const RunReader& run, double max_dead_time, double max_missing,
                                double max_errors, double max_uncertainty,
                                std::set<uint16_t> sources) {
  const std::vector<LuminosityBlockEntry> blocks = run.read_block_entries(
      {max_dead_time, max_missing, max_errors, max_uncertainty, std::move(sources)});
  py::dict columns;
  visit_block_columns([&]<class T, class Block>(const char* name, T Block::*member) {
    std::vector<T> values(blocks.size());
    std::ranges::transform(blocks, values.begin(), member);
    columns[name] = move_to_array(values);
  });
  return columns;
}

py::dict read_path_counts(const RunReader& run) {
  const std::vector<LuminosityBlockDetails> blocks = run.read_block_details();
  py::dict columns;
  visit_path_columns([&]<class T, class Block>(const char* name, std::vector<T> Block::*member) {
    std::vector<T> values;
    for (const Block& block : blocks) std::ranges::copy(block.*member, std::back_inserter(values));
    columns[name] = move_to_array(values).attr("reshape")(blocks.size(), run.list_paths().size());
  });
  return columns;
}

py::dict read_type_dead_times(const RunReader& run) {
  py::dict columns;
  for (auto& [type, dead_times_ns] : collect_type_dead_times(run.read_block_entries()))
    columns[py::int_(type)] = move_to_array(dead_times_ns);
  return columns;
}

std::map<uint32_t, std::vector<std::string>> read_conditions(const RunReader& run) {
  std::map<uint32_t, std::vector<std::string>> versions;
  for (LuminosityBlockDetails& block : run.read_block_details()) {
    versions[block.luminosity_block] = std::move(block.conditions_versions);
  }
  return versions;
}

/// A plug-in's names need not be UTF-8. Each invalid byte becomes an escape sequence.
py::list decode_names(const std::vector<std::string>& names) {
  py::list decoded;
  for (const std::string& name : names)
    decoded.append(py::bytes(name).attr("decode")("utf-8", "backslashreplace"));
  return decoded;
}

void bind_event(py::module_& module) {
  py::class_<Memory>(module, "Memory", py::buffer_protocol()).def_buffer([](Memory& memory) {
    return py::buffer_info(memory.bytes.data(), std::ssize(memory.bytes), memory.is_read_only);
  });
  py::class_<StoredEvent>(module, "StoredEvent")
      .def_readonly("event", &StoredEvent::event)
      .def_readonly("trigger_time_ns", &StoredEvent::trigger_time_ns)
      .def_readonly("selection_error", &StoredEvent::selection_error)
      .def_readonly("trigger_type", &StoredEvent::trigger_type)
      .def_readonly("luminosity_block", &StoredEvent::luminosity_block)
      .def_readonly("conditions_version", &StoredEvent::conditions_version)
      .def_readonly("reduced", &StoredEvent::reduced)
      .def_readonly("missing_sources", &StoredEvent::missing_sources)
      .def_property_readonly(
          "outcome", [](const StoredEvent& event) { return static_cast<int>(event.outcome); })
      .def(
          "view_products",
          [](const StoredEvent& event) {
            py::dict products;
            for (const StoredProduct& product : event.products) {
              products[py::str(product.name)] = create_array<uint8_t>({product.data, event.memory});
            }
            return products;
          })
      .def("view_fragments",
           [](const StoredEvent& event) { return view_payloads(event.fragments, event.memory); });
}

void bind_readers(py::module_& module) {
  py::class_<SharedReader<EventReader>>(module, "EventReader")
      .def(
          "read_event",
          [](SharedReader<EventReader>& shared) {
            const std::lock_guard lock(shared.mutex);
            return shared.reader->read_event();
          },
          ReleaseGil());
  py::class_<RawFragment>(module, "RawFragment")
      .def_readonly("source", &RawFragment::source)
      .def_readonly("event", &RawFragment::event)
      .def_readonly("trigger_time_ns", &RawFragment::trigger_time_ns)
      .def_readonly("has_valid_checksum", &RawFragment::has_valid_checksum)
      .def_property_readonly("payload", [](const RawFragment& fragment) {
        return create_array<uint8_t>({fragment.payload, fragment.memory});
      });
  py::class_<SharedReader<RawFragmentReader>>(module, "RawFragmentReader")
      .def(
          "read_fragment",
          [](SharedReader<RawFragmentReader>& shared) {
            const std::lock_guard lock(shared.mutex);
            return shared.reader->read_fragment();
          },
          ReleaseGil());
  py::class_<SharedReader<OutcomeReader>>(module, "OutcomeReader").def("read_rows", &read_rows);
}

void bind_run(py::module_& module) {
  py::class_<RunInfo>(module, "RunInfo")
      .def_readonly("first_event", &RunInfo::first_event)
      .def_readonly("source_count", &RunInfo::source_count)
      .def_readonly("unix_time_ns", &RunInfo::unix_time_ns)
      .def_readonly("end_event", &RunInfo::end_event)
      .def_readonly("stopped", &RunInfo::stopped)
      .def_readonly("pruned", &RunInfo::pruned)
      .def_readonly("configuration", &RunInfo::configuration)
      .def_readonly("plugins", &RunInfo::plugins);
  py::class_<RunReader>(module, "RunReader")
      .def(py::init<const std::filesystem::path&, uint32_t>())
      .def("get_info", &RunReader::get_info)
      .def("list_paths",
           [](const RunReader& run, uint64_t paths) { return decode_names(run.list_paths(paths)); })
      .def("list_streams", &RunReader::list_streams)
      .def("list_event_paths",
           [](const RunReader& run, const StoredEvent& event) {
             return decode_names(run.list_event_paths(event));
           })
      .def("list_event_tags", &RunReader::list_event_tags)
      .def("read_luminosity_blocks", &read_luminosity_blocks)
      .def("read_path_counts", &read_path_counts)
      .def("read_type_dead_times", &read_type_dead_times)
      .def("read_conditions", &read_conditions)
      .def("open_events",
           [](const RunReader& run, uint64_t first_event, uint64_t end_event,
              const std::optional<std::string>& stream) {
             return std::make_unique<SharedReader<EventReader>>(
                 run.open_events({first_event, end_event}, stream));
           })
      .def("open_raw_fragments",
           [](const RunReader& run) {
             return std::make_unique<SharedReader<RawFragmentReader>>(run.open_raw_fragments());
           })
      .def("open_outcomes", [](const RunReader& run, uint64_t first_event, uint64_t end_event) {
        return std::make_unique<SharedReader<OutcomeReader>>(
            run.open_outcomes({first_event, end_event}));
      });
  module.def("list_runs", &list_runs, ReleaseGil());
  module.def(
      "query_histograms",
      [](const std::filesystem::path& directory, RunNumber run, uint32_t first_block,
         std::optional<uint32_t> end_block, const std::string& pattern) {
        return query_histograms(directory, {run, first_block, end_block, pattern})
            .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
      },
      ReleaseGil());
}

}  // namespace
}  // namespace talvik

PYBIND11_MODULE(_reader, module) {
  pybind11::register_exception<talvik::InputError>(module, "InputError", PyExc_ValueError);
  talvik::bind_event(module);
  talvik::bind_readers(module);
  talvik::bind_run(module);
}
