// talvik._reader: the reader API for talvik/__init__.py.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <mutex>

#include "base/types.h"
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

/// Returns a read-only array that keeps `owner` alive, or None for a missing fragment.
py::object view_payload(ByteView payload, const py::object& owner) {
  if (payload.data() == nullptr) return py::none();
  py::array_t<uint8_t> array(static_cast<py::ssize_t>(payload.size()), payload.data(), owner);
  // pybind11 has no public call for this, and `setflags` costs more than creating the array.
  py::detail::array_proxy(array.ptr())->flags &= ~py::detail::npy_api::NPY_ARRAY_WRITEABLE_;
  return array;
}

template <class T>
py::array_t<T> move_to_array(std::vector<T>& values) {
  auto* owned = new std::vector<T>(std::move(values));
  const py::capsule owner(owned, [](void* data) { delete static_cast<std::vector<T>*>(data); });
  return py::array_t<T>(static_cast<py::ssize_t>(owned->size()), owned->data(), owner);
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
  return columns;
}

void bind_event(py::module_& module) {
  py::class_<StoredEvent>(module, "StoredEvent")
      .def_readonly("event", &StoredEvent::event)
      .def_readonly("trigger_time_ns", &StoredEvent::trigger_time_ns)
      .def_readonly("selection_error", &StoredEvent::selection_error)
      .def_readonly("paths", &StoredEvent::paths)
      .def_readonly("missing_sources", &StoredEvent::missing_sources)
      .def_property_readonly(
          "outcome", [](const StoredEvent& event) { return static_cast<int>(event.outcome); })
      .def("view_fragments", [](const py::object& self) {
        py::list arrays;
        for (const ByteView payload : self.cast<const StoredEvent&>().fragments) {
          arrays.append(view_payload(payload, self));
        }
        return arrays;
      });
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
  py::class_<SharedReader<OutcomeReader>>(module, "OutcomeReader").def("read_rows", &read_rows);
}

void bind_run(py::module_& module) {
  py::class_<RunInfo>(module, "RunInfo")
      .def_readonly("first_event", &RunInfo::first_event)
      .def_readonly("source_count", &RunInfo::source_count)
      .def_readonly("unix_time_ns", &RunInfo::unix_time_ns)
      .def_readonly("stopped", &RunInfo::stopped)
      .def_readonly("pruned", &RunInfo::pruned)
      .def_readonly("configuration", &RunInfo::configuration)
      .def_readonly("plugins", &RunInfo::plugins);
  py::class_<RunReader>(module, "RunReader")
      .def(py::init<const std::filesystem::path&, uint32_t>())
      .def("get_info", &RunReader::get_info)
      .def("list_paths", &RunReader::list_paths)
      .def("list_streams", &RunReader::list_streams)
      .def("open_events",
           [](const RunReader& run, uint64_t first_event, uint64_t end_event,
              const std::optional<std::string>& stream) {
             return std::make_unique<SharedReader<EventReader>>(
                 run.open_events({first_event, end_event}, stream));
           })
      .def("open_outcomes", [](const RunReader& run, uint64_t first_event, uint64_t end_event) {
        return std::make_unique<SharedReader<OutcomeReader>>(
            run.open_outcomes({first_event, end_event}));
      });
  module.def("list_runs", &list_runs, ReleaseGil());
}

}  // namespace
}  // namespace talvik

PYBIND11_MODULE(_reader, module) {
  pybind11::register_exception<talvik::InputError>(module, "InputError", PyExc_ValueError);
  talvik::bind_event(module);
  talvik::bind_readers(module);
  talvik::bind_run(module);
}
