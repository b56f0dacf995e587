// A selection plug-in that embeds Python. The worker loads it in place of a script, and calls
// talvik_load_script before it asks for the table. The interpreter is never finalized.
#include <pybind11/embed.h>
#include <pybind11/stl.h>

#include <filesystem>

#include "script_types.h"

namespace py = pybind11;

PYBIND11_EMBEDDED_MODULE(talvik_selection_types, module) { talvik::define_script_types(module); }

namespace talvik {
namespace {

constexpr const char* kLoaderSource =
#include "load_script.inc"
    ;

py::handle selection_class;
std::string selection_name;
talvik_selection_plugin_v2 plugin_table;

/// Holds the interpreter's lock during `function`. Prints the traceback of a Python exception, and
/// throws its type and message.
auto call_python(const auto& function) {
  const py::gil_scoped_acquire lock;
  try {
    return function();
  } catch (const py::error_already_set& error) {
    PyErr_Display(error.type().ptr(), error.value().ptr(), error.trace().ptr());
    throw std::runtime_error(
        py::str("{}: {}").format(error.type().attr("__name__"), error.value()).cast<std::string>());
  }
}

class ScriptSelection {
 public:
  explicit ScriptSelection(const talvik_selection_context& context) {
    call_python([&] {
      const ScopedArgument argument(ScriptContext{{&context}});
      py::object instance = selection_class(argument.get_object());
      const py::object paths = py::getattr(instance, "paths", py::none());
      if (!py::isinstance<py::list>(paths) && !py::isinstance<py::tuple>(paths))
        throw std::runtime_error("Selection.paths must be a list of names");
      py::dict path_indices;
      for (const py::handle& path : paths) {
        if (!py::isinstance<py::str>(path))
          throw std::runtime_error("each element of Selection.paths must be a string");
        path_indices[path] = path_names_.size();
        path_names_.push_back(path.cast<std::string>());
      }
      for (const char* name :
           {"load_conditions", "end_block", "end_run", "reinitialize_after_fork"}) {
        if (py::hasattr(instance, name) && !py::hasattr(selection_class, name))
          throw std::runtime_error(std::string(name) + " must be a method of the class Selection");
      }
      version_ = py::str(py::getattr(instance, "version", py::str("unversioned")));
      instance_ = instance.release();
      path_indices_ = path_indices.release();
    });
    for (const std::string& name : path_names_) path_pointers_.push_back(name.c_str());
  }
  ScriptSelection(const ScriptSelection&) = delete;
  ScriptSelection& operator=(const ScriptSelection&) = delete;

  void describe(talvik_selection_description& description) const {
    description.path_count = path_pointers_.size();
    description.path_names = path_pointers_.data();
    description.version = version_.c_str();
  }

  void select_event(const talvik_event& event, SelectionOutput output) const {
    call_python([&] {
      const ScopedArgument event_argument(ScriptEvent{{&event}});
      const ScopedArgument output_argument(
          ScriptOutput{{output.get_handle()}, py::reinterpret_borrow<py::dict>(path_indices_)});
      // A script that returns its verdict would otherwise reject every event.
      if (!instance_.attr("select_event")(event_argument.get_object(), output_argument.get_object())
               .is_none()) {
        throw std::runtime_error(
            "select_event must return None; keep an event by output.fire_path");
      }
    });
  }

  std::string load_conditions(uint32_t run, uint32_t luminosity_block) const {
    return call_python([&] {
      const py::object version = instance_.attr("load_conditions")(run, luminosity_block);
      if (py::isinstance<py::str>(version)) return version.cast<std::string>();
      throw std::runtime_error("load_conditions must return the version as a string");
    });
  }
  void end_block(uint32_t run, uint32_t luminosity_block) const {
    call_python([&] { instance_.attr("end_block")(run, luminosity_block); });
  }
  void end_run(uint32_t run) const {
    call_python([&] { instance_.attr("end_run")(run); });
  }
  void reinitialize_after_fork() const {
    call_python([&] {
      PyOS_AfterFork_Child();
      instance_.attr("reinitialize_after_fork")();
    });
  }

 private:
  py::handle instance_;  // These two live as long as the interpreter.
  py::handle path_indices_;
  std::vector<std::string> path_names_;
  std::vector<const char*> path_pointers_;
  std::string version_;
};

void start_interpreter() {
  PyConfig config;
  PyConfig_InitPythonConfig(&config);
  config.install_signal_handlers = 0;
  config.write_bytecode = 0;
  config.buffered_stdio = 0;
  // Otherwise the first python3 in PATH would decide which standard library it uses.
  PyStatus status = PyConfig_SetBytesString(&config, &config.program_name, TALVIK_PYTHON);
  if (PyStatus_Exception(status) == 0) status = Py_InitializeFromConfig(&config);
  PyConfig_Clear(&config);
  if (PyStatus_Exception(status) != 0)
    throw std::runtime_error(std::string("Python does not start: ") + status.err_msg);
  PyEval_SaveThread();
}

void load_script(std::string_view source, const char* path, const char* const* listed_files) {
  start_interpreter();
  call_python([&] {
    py::module_::import("numpy");
    py::module_::import("talvik_selection_types");
    std::optional<std::vector<std::string>> files;
    if (listed_files != nullptr) files.emplace();
    for (; files && *listed_files != nullptr; ++listed_files) files->emplace_back(*listed_files);
    const py::dict loader;
    py::exec(kLoaderSource, loader);
    selection_class = loader["load_selection_class"](py::bytes(source), path, files).release();

    selection_name = std::filesystem::path(path).stem();
    plugin_table = make_selection_plugin_v2<ScriptSelection>(selection_name.c_str(), "");
    plugin_table.describe = [](void* instance, talvik_selection_description* description) {
      static_cast<ScriptSelection*>(instance)->describe(*description);
    };
    const auto clear_unless_defined = [](auto& function, const char* name) {
      if (!py::hasattr(selection_class, name)) function = nullptr;
    };
    clear_unless_defined(plugin_table.load_conditions, "load_conditions");
    clear_unless_defined(plugin_table.end_block, "end_block");
    clear_unless_defined(plugin_table.end_run, "end_run");
    clear_unless_defined(plugin_table.reinitialize_after_fork, "reinitialize_after_fork");
  });
}

}  // namespace
}  // namespace talvik

/// Runs `source`, the contents of the script `path`. `listed_files` ends with a null pointer, and
/// has the modules beside the script that it may import. If it is null, the script may import all.
extern "C" TALVIK_EXPORT int talvik_load_script(const char* source, size_t size, const char* path,
                                                const char* const* listed_files, char* error,
                                                size_t error_capacity) {
  return talvik::detail::call_selection(
      [&] {
        talvik::load_script({source, size}, path, listed_files);
      },
      error, error_capacity);
}

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &talvik::plugin_table; }
