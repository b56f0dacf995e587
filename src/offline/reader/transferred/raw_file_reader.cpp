#include "offline/reader/transferred/raw_file_reader.h"

#include <fmt/core.h>

#include <charconv>

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/local_files.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Returns `std::nullopt` unless `path` is a raw file of `directory`, or records the loss of one.
std::optional<RawBatchGroup> parse_raw_path(const RunDirectory& directory, const fs::path& path) {
  const std::string source = path.parent_path().filename();
  const std::string hash = path.stem();
  RawBatchGroup batches;
  std::from_chars(source.data() + (source.rfind('-') + 1), source.data() + source.size(),
                  batches.contents.source);
  std::from_chars(hash.data(), hash.data() + hash.size(), batches.contents.hash, 16);
  const fs::path file_path = get_raw_file_path(directory, batches);
  if (path == file_path || (path == get_raw_loss_path(directory, batches) && !exists(file_path)))
    return batches;
  return std::nullopt;
}

int64_t read_first_time(const fs::path& path) {
  const Bytes bytes = read_local_file(path, sizeof(FragmentHeader)).value_or(Bytes{});
  FragmentHeader header{};
  if (bytes.size() == sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return header.trigger_time_ns;
}

std::vector<RawBatchGroup> list_raw_files(const RunDirectory& directory, RunNumber run) {
  const fs::path root = get_raw_file_path(directory, {}).parent_path().parent_path();
  if (!exists(root)) return {};
  std::map<std::tuple<SourceId, int64_t, uint64_t>, RawBatchGroup> files;
  for (const fs::path& path : fs::recursive_directory_iterator(root)) {
    if (const std::optional<RawBatchGroup> batches = parse_raw_path(directory, path))
      files[{batches->contents.source, read_first_time(path), batches->contents.hash}] = *batches;
  }
  std::vector<RawBatchGroup> groups;
  groups.reserve(files.size());
  for (auto& [key, batches] : files) groups.emplace_back(std::move(batches)).contents.run = run;
  return groups;
}

class RawFileReader final : public RawFragmentReader {
 public:
  RawFileReader(const RunDirectory& directory, RunNumber run)
      : path_(directory.get_path()),
        files_(create_raw_fragment_reader(list_raw_files(directory, run),
                                          std::bind_front(read_raw_file, directory))) {}

  std::optional<RawFragment> read_fragment() override {
    std::optional<RawFragment> fragment = files_->read_fragment();
    if (fragment || std::exchange(has_ended_, true)) return fragment;
    throw InputError(
        fmt::format("{} holds no complete transfer, so its run may have further raw fragments",
                    path_.string()));
  }

 private:
  fs::path path_;
  std::unique_ptr<RawFragmentReader> files_;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<RawFragmentReader> open_raw_files(const RunDirectory& directory, RunNumber run) {
  return std::make_unique<RawFileReader>(directory, run);
}

}  // namespace talvik
