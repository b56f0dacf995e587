#include "script_types.h"

#include <pybind11/numpy.h>
#include <pybind11/stl.h>

namespace talvik {
namespace {

namespace py = pybind11;

using Values = py::array_t<double, py::array::c_style | py::array::forcecast>;

/// Creates a view only of the fragments that the script asks for.
struct ScriptFragments {
  std::shared_ptr<ScriptEvent> event;
};

struct ScriptHistogram {
  uint32_t id = 0;
};

py::object view_fragment(const ScriptFragments& fragments, int64_t source) {
  const talvik_event& event = fragments.event->get_object();
  if (source < 0 || source >= event.source_count) {
    throw py::index_error(
        "source=" + std::to_string(source) +
        " is not from 0 to below source_count=" + std::to_string(event.source_count));
  }
  const talvik_fragment& fragment = event.fragments[source];
  if (fragment.payload == nullptr) return py::none();
  // With a base, NumPy does not copy. The memory stays mapped for the life of the process.
  py::array_t<uint8_t> view(fragment.payload_size, static_cast<const uint8_t*>(fragment.payload),
                            py::none());
  py::detail::array_proxy(view.ptr())->flags &= ~py::detail::npy_api::NPY_ARRAY_WRITEABLE_;
  return view;
}

Axis convert_axis(const py::handle& object) {
  const auto fields = object.cast<py::tuple>();
  if (fields.size() == 2)
    return {fields[0].cast<std::string>(), fields[1].cast<std::vector<double>>()};
  if (fields.size() != 4)
    throw py::value_error("an axis is (label, bin_count, lower, upper) or (label, edges)");
  return {fields[0].cast<std::string>(), fields[1].cast<uint32_t>(), fields[2].cast<double>(),
          fields[3].cast<double>()};
}

ScriptHistogram book_script_histogram(const ScriptContext& context, const std::string& name,
                                      const std::string& title, const py::args& axes) {
  std::vector<Axis> converted;
  for (const py::handle& axis : axes) converted.push_back(convert_axis(axis));
  return {detail::book_histogram(context.get_object(), name, title, converted)};
}

uint32_t find_path(const ScriptOutput& output, const std::string& name) {
  const py::str key(name);
  if (output.path_indices.contains(key)) return output.path_indices[key].cast<uint32_t>();
  throw py::value_error("\"" + name + "\" is not one of the selection's paths");
}

void add_product(const ScriptOutput& output, const std::string& name, const py::buffer& values) {
  const py::array array = py::array::ensure(py::memoryview(values), py::array::c_style);
  if (!array || array.dtype().attr("hasobject").cast<bool>())
    throw py::type_error("a product must be bytes, or an array without Python objects");
  talvik_selection_output& target = output.get_object();
  target.add_product(&target, name.c_str(), array.data(), array.nbytes());
}

/// Each argument is a number, which counts for all fills, or an array with one for each.
void fill_histogram(const ScriptOutput& output, ScriptHistogram histogram, const Values& x,
                    const std::optional<Values>& y, const Values& weight) {
  const std::array<const Values*, 3> columns = {&x, y ? &*y : &x, &weight};
  std::optional<py::ssize_t> count;
  for (const Values* column : columns) {
    if (column->ndim() == 0) continue;
    if (count.value_or(column->size()) != column->size())
      throw py::value_error("the arrays x, y and weight must have equal sizes");
    count = column->size();
  }
  talvik_selection_output& target = output.get_object();
  for (py::ssize_t index = 0; index < count.value_or(1); ++index) {
    std::array<double, 3> values{};
    for (size_t column = 0; column < columns.size(); ++column)
      values[column] = columns[column]->data()[columns[column]->ndim() == 0 ? 0 : index];
    target.fill_histogram(&target, histogram.id, values.data(), y ? 2 : 1, values[2]);
  }
}

template <class Holder, class Struct, class Field>
auto read_field(Field Struct::*field) {
  return [field](const Holder& holder) { return holder.get_object().*field; };
}

}  // namespace

void define_script_types(py::module_& module) {
  using Context = talvik_selection_context;
  const py::class_<ScriptHistogram> histogram(module, "Histogram");
  py::class_<ScriptContext, std::shared_ptr<ScriptContext>>(module, "Context")
      .def_property_readonly(
          "parameters",
          [](const ScriptContext& context) {
            return py::module_::import("json").attr("loads")(context.get_object().parameters);
          })
      .def_property_readonly("source_count", read_field<ScriptContext>(&Context::source_count))
      .def_property_readonly("filter_index", read_field<ScriptContext>(&Context::filter_index))
      .def_property_readonly(
          "is_offline",
          [](const ScriptContext& context) { return context.get_object().is_offline != 0; })
      .def("book_histogram", book_script_histogram, py::arg("name"), py::arg("title"))
      .def("book_path_times",
           [](const ScriptContext& context) { book_path_times(context.get_object()); });
  py::class_<ScriptFragments>(module, "Fragments")
      .def("__getitem__", view_fragment)
      .def("__len__", [](const ScriptFragments& fragments) {
        return fragments.event->get_object().source_count;
      });
  py::class_<ScriptEvent, std::shared_ptr<ScriptEvent>>(module, "Event")
      .def_property_readonly("run", read_field<ScriptEvent>(&talvik_event::run))
      .def_property_readonly("number", read_field<ScriptEvent>(&talvik_event::event))
      .def_property_readonly("trigger_time_ns",
                             read_field<ScriptEvent>(&talvik_event::trigger_time_ns))
      .def_property_readonly("trigger_type", read_field<ScriptEvent>(&talvik_event::trigger_type))
      .def_property_readonly("luminosity_block",
                             read_field<ScriptEvent>(&talvik_event::luminosity_block))
      .def_property_readonly("fragments", [](std::shared_ptr<ScriptEvent> event) {
        return ScriptFragments{std::move(event)};
      });
  py::class_<ScriptOutput, std::shared_ptr<ScriptOutput>>(module, "Output")
      .def(
          "fire_path",
          [](const ScriptOutput& output, const std::string& path) {
            SelectionOutput(&output.get_object()).fire_path(find_path(output, path));
          },
          py::arg("path"))
      .def("add_product", add_product, py::arg("name"), py::arg("values"))
      .def("fill_histogram", fill_histogram, py::arg("histogram"), py::arg("x"),
           py::arg("y") = py::none(), py::kw_only(), py::arg("weight") = 1.0)
      .def(
          "add_path_time",
          [](const ScriptOutput& output, const std::string& path, int64_t cpu_time_ns) {
            SelectionOutput(&output.get_object())
                .add_path_time(find_path(output, path), std::chrono::nanoseconds(cpu_time_ns));
          },
          py::arg("path"), py::arg("cpu_time_ns"));
}

}  // namespace talvik
