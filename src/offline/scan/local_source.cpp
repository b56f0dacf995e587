#include "offline/scan/data_source.h"
#include "offline/scan/local_scanner.h"
#include "offline/scan/parallel.h"

namespace talvik {

DataSource open_local_source(const std::filesystem::path& directory) {
  DataSource source{open_data_directory(directory)};
  // Twice the fair share, because the nodes hold unequal amounts and threads wait for the disk.
  const size_t thread_count = 2 * count_usable_cpus() / source.storage_nodes.size() + 1;
  for (const auto& [index, files] : source.storage_nodes) {
    source.scanners[index] =
        std::make_shared<LocalScanner>(files, source.list_archives(), thread_count);
  }
  return source;
}

}  // namespace talvik
