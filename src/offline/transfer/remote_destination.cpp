#include "offline/transfer/remote_destination.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <isa-l/igzip_lib.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/checksum.h"
#include "base/paths.h"
#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/transfer/event_salvager.h"
#include "offline/transfer/output_file.h"
#include "plugin/plugin_library.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkSize = 8 << 20;

/// Reads a local file once, and computes its checksums.
class ChunkReader {
 public:
  ChunkReader(const fs::path& path, std::optional<uint32_t> expected_crc32c)
      : file_(path), size_(file_.get_size()), expected_crc32c_(expected_crc32c) {}

  ByteView read_chunk() {
    chunk_.resize(std::min(kChunkSize, size_ - offset_));
    file_.read_exactly(offset_, chunk_);
    offset_ += chunk_.size();
    adler32_ = isal_adler32(adler32_, chunk_.data(), chunk_.size());
    crc32c_ = compute_crc32c(chunk_, crc32c_);
    return chunk_;
  }

  /// Reads the rest. Throws std::runtime_error unless the file has the expected CRC32C.
  uint32_t compute_adler32() {
    while (offset_ < size_) read_chunk();
    if (expected_crc32c_.value_or(crc32c_) == crc32c_) return adler32_;
    throw std::runtime_error(file_.get_path().string() + " differs from its manifest");
  }

 private:
  InputFile file_;
  uint64_t size_;
  std::optional<uint32_t> expected_crc32c_;
  uint64_t offset_ = 0;
  uint32_t adler32_ = 1;
  uint32_t crc32c_ = 0;
  Bytes chunk_;
};

FileServer* open_file_server(const std::string& url) {
  void* module = dlopen(get_private_file_path("libtalvik_xrootd.so").c_str(), RTLD_NOW);
  void* function = module != nullptr ? dlsym(module, "talvik_open_file_server") : nullptr;
  if (function == nullptr)
    throw InputError(fmt::format("cannot load the XRootD client: {}", dlerror()));
  return reinterpret_cast<decltype(&talvik_open_file_server)>(function)(url.c_str());
}

std::string get_remote_path(const ClaimedDirectory& directory, const fs::path& path) {
  return directory.get_path().filename() / path.lexically_relative(directory.get_path());
}

bool has_same_run_id(const std::optional<std::string>& claim, const ClaimedDirectory& directory) {
  const auto document = nlohmann::json::parse(claim.value_or(""), nullptr, false);
  return document.is_object() && document.contains("run_id") &&
         document["run_id"] == directory.get_run_id();
}

}  // namespace

bool RemoteFile::is_current() const {
  return attributes && server->read_attributes(path) == attributes;
}

bool is_remote_url(std::string_view text) {
  return text.starts_with("root://") || text.starts_with("roots://");
}

RemoteDestination::RemoteDestination(const std::string& url)
    : url_(url.substr(0, url.find_last_not_of('/') + 1)) {
  // The ledger records the URL, so it may not have a password or a token.
  if (std::regex_match(url_, std::regex("roots?://([^/:@]+@)?[^/@?]+//[^?]+")))
    server_.reset(open_file_server(url_));
  if (!server_) {
    throw InputError(
        "a URL must have the form root://HOST[:PORT]//DIRECTORY, with two slashes before the "
        "directory, and without a password or parameters");
  }
}

RemoteDestination RemoteDestination::format(const std::string& url) {
  RemoteDestination destination(url);
  destination.create_id();
  destination.claim_file(kDestinationPruningFile, "");
  // Pruning needs checksums, so a server without them is refused now.
  destination.server_->query_adler32(kDestinationIdentityFile);
  return destination;
}

RemoteDestination RemoteDestination::open(const std::string& url, const TransferOptions& options,
                                          const DestinationTable& recorded) {
  RemoteDestination destination(url);
  const DestinationTable::Destination* known = recorded.find_by_path(destination.url_);
  if (known != nullptr && !options.is_new_destination)
    destination.check_identity(known->id, kNewDestinationAdvice);
  if (options.prune &&
      !(destination.read_id() && destination.server_->has_file(kDestinationPruningFile))) {
    throw std::runtime_error(
        fmt::format("pruning needs a formatted destination, but {0} is none; if it is new, run "
                    "`talvik format --destination {0}`",
                    destination.url_));
  }
  destination.create_id();
  return destination;
}

Command RemoteDestination::create_add_command() const {
  return {.kind = Command::kAddDestination, .destination = {id_, {url_}}};
}

std::string RemoteDestination::claim_file(const std::string& path, std::string_view text) const {
  if (std::optional<std::string> contents = server_->read_text(path)) return std::move(*contents);
  ByteView rest = view_text(text);
  if (server_->create_file(path, [&] { return std::exchange(rest, {}); })) return std::string(text);
  throw std::runtime_error(fmt::format("another process is creating {}/{}", url_, path));
}

std::optional<DestinationId> RemoteDestination::read_id() const {
  const std::optional<std::string> text = server_->read_text(kDestinationIdentityFile);
  if (!text) return std::nullopt;
  if (const auto id = parse_destination_id(text->substr(0, text->find('\n')))) return id;
  throw std::runtime_error(fmt::format("{}/{} is damaged", url_, kDestinationIdentityFile));
}

void RemoteDestination::create_id() {
  claim_file(kDestinationIdentityFile, format_destination_id(draw_system_random()) + "\n");
  id_ = read_id().value_or(0);
  check_identity(id_, "");
}

void RemoteDestination::check_identity(DestinationId expected_id, const char* advice) const {
  const std::optional<DestinationId> id = read_id();
  if (id == expected_id) return;
  throw std::runtime_error(
      fmt::format("{}/{} {}, but the destination is {}{}", url_, kDestinationIdentityFile,
                  id ? "has the identity " + format_destination_id(*id) : "has disappeared",
                  format_destination_id(expected_id), advice));
}

void RemoteDestination::claim_run(const ClaimedDirectory& directory) const {
  check_identity(id_, "");
  const fs::path path = directory.get_identity_path();
  const std::optional<std::string> text = read_file_if_exists(path);
  if (!text) throw std::runtime_error(path.string() + " has disappeared");
  if (has_same_run_id(claim_file(get_remote_path(directory, path), *text), directory)) return;
  throw InputError(fmt::format("{}/{} holds a run of another cluster; use another destination",
                               url_, directory.get_path().filename().string()));
}

void RemoteDestination::check_claim(const ClaimedDirectory& directory) const {
  check_identity(id_, "");
  const std::string path = get_remote_path(directory, directory.get_identity_path());
  if (!has_same_run_id(server_->read_text(path), directory))
    throw std::runtime_error(fmt::format("{}/{} has changed or disappeared", url_, path));
}

bool RemoteDestination::is_complete(const ClaimedDirectory& directory) const {
  return server_->has_file(get_remote_path(directory, directory.get_completion_path()));
}

RemoteFile RemoteDestination::mirror_file(const fs::path& path, const std::string& target,
                                          std::optional<uint32_t> crc32c) const {
  RemoteFile file{server_, target, server_->read_attributes(target)};
  const bool exists = file.attributes.has_value();
  if (exists && server_->query_adler32(target) == ChunkReader(path, crc32c).compute_adler32())
    return file;
  const std::string suffix = fmt::format("{:016x}", draw_system_random());
  const std::string partial = target + ".partial-" + suffix;
  ChunkReader reader(path, crc32c);
  if (!server_->create_file(partial, [&] { return reader.read_chunk(); }))
    throw std::runtime_error(fmt::format("{}/{} exists already", url_, partial));
  try {
    file.attributes = server_->read_attributes(partial);
    const uint32_t expected = reader.compute_adler32();
    if (const uint32_t actual = server_->query_adler32(partial); actual != expected) {
      throw std::runtime_error(fmt::format("{}/{} has adler32={:08x} after its upload, not {:08x}",
                                           url_, target, actual, expected));
    }
  } catch (const std::runtime_error&) {
    server_->remove_file(partial);
    throw;
  }
  // Even a damaged file may hold the last copy of an event.
  if (exists) server_->rename_file(target, target + ".replaced-" + suffix);
  server_->rename_file(partial, target);
  return file;
}

std::optional<Bytes> RemoteDestination::read_file(const ClaimedDirectory& directory,
                                                  const fs::path& path) const {
  Bytes contents;
  const auto append_chunk = [&](ByteView chunk) {
    contents.insert(contents.end(), chunk.begin(), chunk.end());
    return true;
  };
  if (!server_->read_file(get_remote_path(directory, path), kChunkSize, append_chunk))
    return std::nullopt;
  return contents;
}

StreamFilePointer RemoteDestination::download_stream_file(const ClaimedDirectory& directory,
                                                          const fs::path& path) const {
  const PartialDirectory partial(directory, std::string(kPartialBlockPrefix) + "download");
  OutputFile file(partial.get_path(path));
  const auto append_chunk = [&](ByteView chunk) {
    file.append_bytes(chunk);
    return true;
  };
  file.append_bytes({});
  if (!server_->read_file(get_remote_path(directory, path), kChunkSize, append_chunk))
    return nullptr;
  file.finish_file();
  StreamFilePointer result = try_open_stream_file(partial.get_path(path));
  // Its removal by another job must not look like damage on the server.
  if (!result && partial.is_revoked())
    throw std::runtime_error("the download of " + path.filename().string() + " was removed");
  return result;
}

// The file of a pruned luminosity block was verified long ago, and may have been damaged since.
RemoteFile RemoteDestination::mirror_raw_file(const ClaimedDirectory& directory,
                                              const fs::path& path) const {
  const std::string target = get_remote_path(directory, path);
  RemoteFile uploaded{server_, target, server_->read_attributes(target)};
  if (path.extension() == ".lost")
    return uploaded.attributes ? uploaded : mirror_file(path, target);
  const auto is_intact = [&](const std::optional<Bytes>& contents) {
    return contents && path.filename() == get_raw_file_name(compute_crc64(*contents));
  };
  if (const std::optional<Bytes> contents = read_local_file(path); is_intact(contents))
    return mirror_file(path, target, compute_crc32c(*contents));
  if (is_intact(read_file(directory, path))) return uploaded;
  throw std::runtime_error(fmt::format("{} is damaged, and {}/{} is missing or damaged too",
                                       path.string(), url_, target));
}

std::vector<RemoteFile> RemoteDestination::mirror_files(const ClaimedDirectory& directory,
                                                        const std::vector<FileStamp>& files) const {
  if (files.empty()) return {};
  check_claim(directory);
  std::vector<RemoteFile> uploaded;
  uploaded.reserve(files.size());
  for (const FileStamp& file : files)
    uploaded.push_back(mirror_file(file.path, get_remote_path(directory, file.path)));
  return uploaded;
}

std::vector<RemoteFile> RemoteDestination::mirror_block(const ClaimedDirectory& directory,
                                                        uint32_t block) const {
  check_claim(directory);
  const fs::path manifest_path = directory.get_manifest_path(block);
  const std::optional<LuminosityBlockManifest> manifest = directory.read_manifest(block);
  if (!manifest) throw std::runtime_error(manifest_path.string() + " has disappeared");
  std::vector<RemoteFile> files;
  for (const ManifestFile& file : manifest->files) {
    const fs::path path =
        directory.get_path() / get_stream_file_path(manifest->run, block, file.stream);
    const std::string target = get_remote_path(directory, path);
    const RemoteFile uploaded{server_, target, server_->read_attributes(target)};
    if (uploaded.attributes && server_->query_adler32(target) == file.adler32) {
      files.push_back(uploaded);
    } else if (fs::exists(path)) {
      const std::vector<EventNumber> lost_events =
          directory.open_file(*manifest, file)->get_index().lost_events;
      if (!lost_events.empty())
        check_no_event_dropped(download_stream_file(directory, path), url_ + "/" + target,
                               lost_events);
      files.push_back(mirror_file(path, uploaded.path, file.crc32c));
    } else {
      throw std::runtime_error(
          fmt::format("{}/{} is missing or differs from its manifest, and {} is gone", url_,
                      uploaded.path, path.string()));
    }
  }
  if (const std::optional<fs::path> path = verify_histogram_file(directory.get_path(), block))
    mirror_file(*path, get_remote_path(directory, *path));
  files.push_back(mirror_file(manifest_path, get_remote_path(directory, manifest_path)));
  return files;
}

bool RemoteDestination::can_mirror_block(const ClaimedDirectory& directory, uint32_t block) const {
  const std::optional<LuminosityBlockManifest> manifest = directory.read_manifest(block);
  return manifest && std::ranges::all_of(manifest->files, [&](const ManifestFile& file) {
           const fs::path path =
               directory.get_path() / get_stream_file_path(manifest->run, block, file.stream);
           return fs::exists(path) || server_->has_file(get_remote_path(directory, path));
         });
}

MirroredRecords RemoteDestination::mirror_records(const ClaimedDirectory& directory,
                                                  const TransferOptions& options,
                                                  bool checks_all_blocks) const {
  check_claim(directory);
  const std::optional<uint32_t> block_count = directory.read_block_count();
  if (!block_count)
    throw std::runtime_error(directory.get_completion_path().string() + " has disappeared");
  const bool was_complete = is_complete(directory);
  MirroredRecords result;
  std::vector<uint32_t> gaps;
  for (uint32_t block = 0; block < *block_count; ++block) {
    const bool has_manifest =
        server_->has_file(get_remote_path(directory, directory.get_manifest_path(block)));
    if (!has_manifest || (checks_all_blocks && directory.has_manifest(block))) {
      if (can_mirror_block(directory, block)) {
        std::ranges::move(mirror_block(directory, block), std::back_inserter(result.files));
      } else if (!was_complete || !options.allow_removed_files) {
        gaps.push_back(block);
      }
    }
    if (const std::optional<fs::path> path = verify_histogram_file(directory.get_path(), block))
      result.files.push_back(mirror_file(*path, get_remote_path(directory, *path)));
  }
  for (const std::string_view name : {"raw", "records"}) {
    if (!fs::exists(directory.get_path() / name)) continue;
    for (const auto& entry : fs::recursive_directory_iterator(directory.get_path() / name)) {
      if (!entry.is_regular_file()) continue;
      const fs::path& path = entry.path();
      const bool has_fragments = path.extension() == ".tvf" || path.extension() == ".lost";
      result.files.push_back(has_fragments ? mirror_raw_file(directory, path)
                                           : mirror_file(path, get_remote_path(directory, path)));
    }
  }
  // Like a directory, a server stays complete if its files move on later.
  publish_completion(directory, {*block_count, was_complete || gaps.empty()});
  if (gaps.empty()) return result;
  result.gap =
      fmt::format("{}/{} lacks {} luminosity blocks from {} to {}, which are not at {} either",
                  url_, directory.get_path().filename().string(), gaps.size(), gaps.front(),
                  gaps.back(), directory.get_destination().path.string());
  if (!checks_all_blocks || options.is_new_destination) return result;
  throw std::runtime_error(
      result.gap + ". Restore their files, or give --new-destination to go on without them");
}

void RemoteDestination::publish_completion(const ClaimedDirectory& directory,
                                           RunCompletion completion) const {
  const std::string complete = get_remote_path(directory, directory.get_completion_path());
  const std::string incomplete = get_remote_path(directory, directory.get_incompletion_path());
  const std::string& target = completion.has_all_blocks ? complete : incomplete;
  if (!server_->has_file(target)) {
    const std::string text = format_completion(completion);
    const std::string partial = fmt::format("{}.partial-{:016x}", target, draw_system_random());
    claim_file(partial, text);
    if (server_->read_text(partial) != text)
      throw std::runtime_error(fmt::format("{}/{} differs after its upload", url_, partial));
    server_->rename_file(partial, target);
  }
  if (completion.has_all_blocks && server_->has_file(incomplete)) server_->remove_file(incomplete);
}

}  // namespace talvik
