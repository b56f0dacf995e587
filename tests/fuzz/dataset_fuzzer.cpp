// A data directory in which one file is replaced on every node, as the audit and the queries read
// it.
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/system.h"
#include "fuzz/corpus.h"
#include "fuzz/fuzz_input.h"
#include "offline/audit/outcome_csv.h"
#include "offline/audit/report.h"
#include "offline/query/queries.h"
#include "offline/query/statistics.h"
#include "offline/scan/data_source.h"
#include "offline/scan/local_scanner.h"
#include "service/data/shift_queries.h"

namespace talvik::fuzz {
namespace {

namespace fs = std::filesystem;

class DataDirectory {
 public:
  DataDirectory() {
    check_system_call(mkdtemp(root_.data()) != nullptr, "mkdtemp");
    for (const NodeFile& file : files_) write_file(file, file.contents);
  }
  DataDirectory(const DataDirectory&) = delete;
  DataDirectory& operator=(const DataDirectory&) = delete;
  ~DataDirectory() { fs::remove_all(root_); }

  void read_with_replacement(uint8_t index, ByteView contents) const {
    const std::string& path = files_[index % files_.size()].path;
    for (const NodeFile& file : files_) {
      if (file.path == path) write_file(file, contents);
    }
    read_files();
    for (const NodeFile& file : files_) {
      if (file.path == path) write_file(file, file.contents);
    }
  }

 private:
  void write_file(const NodeFile& file, ByteView contents) const {
    const fs::path path = fs::path(root_) / get_node_directory_name(file.node) / file.path;
    fs::create_directories(path.parent_path());
    fs::remove(path);  // ext4 flushes a file that was truncated and written again.
    std::ofstream(path, std::ios::binary) << std::string(contents.begin(), contents.end());
  }

  void read_files() const {
    DataSource source{open_data_directory(root_)};
    for (const auto& [index, files] : source.storage_nodes) {
      source.scanners[index] = std::make_shared<LocalScanner>(files, source.list_archives(), 1);
    }
    ignore_runtime_error([&] {
      const nlohmann::json report =
          create_report(source, {.rejected_sample_size = 2, .allow_lost_trigger_record = true});
      format_summary(report);
      format_luminosity_table(report);
    });
    const std::unique_ptr<FILE, int (*)(FILE*)> output(std::fopen("/dev/null", "w"), std::fclose);
    ignore_runtime_error([&] { write_outcome_csv(source, 1, output.get()); });
    ignore_runtime_error([&] {
      const Ledger ledger(source);
      RunIndexReader reader;
      format_run_index(reader.read_index(ledger, 1));
      for (const char* path : kShiftQueryPaths) {
        answer_shift_query(ledger, reader, path, {{"last_run", "1"}});
      }
    });
    ignore_runtime_error([&] { query_outcome(Ledger(source), 1, 20); });
    ignore_runtime_error([&] {
      query_trigger({source, read_trigger_index(Ledger(source), 1)}, 20);
    });
  }

  std::string root_ = fs::temp_directory_path() / "talvik-fuzz-XXXXXX";
  std::vector<NodeFile> files_ = create_node_files();
};

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const talvik::fuzz::DataDirectory kDirectory;
  if (size > 0) kDirectory.read_with_replacement(data[0], {data + 1, size - 1});
  return 0;
}
