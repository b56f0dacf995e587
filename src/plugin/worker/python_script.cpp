#include "plugin/worker/python_script.h"

#include "plugin/plugin_table.h"
#include "plugin/worker/program_environment.h"

namespace talvik {

std::string load_python_script(const WorkerSetup& setup) {
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("libpython_selection.so");
  load_as_program(path);
  using Loader = int (*)(const char*, size_t, const char*, const char* const*, char*, size_t);
  const auto load_script = reinterpret_cast<Loader>(find_plugin_symbol(path, "talvik_load_script"));
  const Bytes source = read_memory_file(kLibraryDescriptor);
  std::vector<const char*> files;
  files.reserve(setup.files.size() + 1);
  for (const std::string& file : setup.files) files.push_back(file.c_str());
  files.push_back(nullptr);
  std::array<char, 1024> error{};
  const int status = load_script(
      reinterpret_cast<const char*>(source.data()), source.size(), setup.library_path.c_str(),
      setup.context.is_offline ? nullptr : files.data(), error.data(), error.size());
  check_plugin_table(status == TALVIK_OK, setup.library_path, error.data());
  return path;
}

}  // namespace talvik
