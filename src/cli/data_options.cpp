#include "cli/data_options.h"

#include "config/load.h"

namespace talvik {

void DataOptions::add_options(CLI::App& parser) {
  CLI::Option* local = parser.add_option("directory", directory, "A data directory on this host");
  parser.add_option("--config", cluster_file, "Read from the running nodes of this cluster file")
      ->excludes(local);
}

DataSource DataOptions::open_source() const {
  if (!cluster_file.empty()) return open_cluster_source(load_config(cluster_file));
  if (directory.empty()) throw InputError("expected a data directory or --config CLUSTER_FILE");
  return open_local_source(directory);
}

void RunOptions::add_options(CLI::App& parser) {
  data.add_options(parser);
  parser.add_option("--run", run, "The run number")->required();
}

}  // namespace talvik
