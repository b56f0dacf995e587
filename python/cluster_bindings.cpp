// The module talvik._cluster, which reads cluster files for talvik.subscribe.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "config/copied_directory.h"
#include "config/load.h"
#include "http/access_policy.h"

namespace talvik {
namespace {

std::tuple<std::vector<std::string>, std::string, std::string, std::string> read_cluster_file(
    const std::string& path) {
  try {
    const bool is_directory = std::filesystem::is_directory(path);
    const Config config = load_config(is_directory ? path + "/cluster.toml" : path);
    if (is_directory) check_original_directory(path, config);
    std::vector<std::string> manager_urls(config.cluster.managers);
    for (uint16_t index = 0; index < config.cluster.managers; ++index) {
      manager_urls[index] = get_http_origin(config, {Role::kManager, index});
    }
    return {manager_urls, config.security.api_token, config.security.tls_directory,
            compute_cluster_tag(config)};
  } catch (const InputError& error) {
    throw pybind11::value_error(error.what());
  }
}

}  // namespace
}  // namespace talvik

PYBIND11_MODULE(_cluster, module) { module.def("read_cluster_file", &talvik::read_cluster_file); }
