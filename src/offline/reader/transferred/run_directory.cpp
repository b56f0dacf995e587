#include "offline/reader/transferred/run_directory.h"

#include <fmt/core.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/paths.h"
#include "format/segment_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kManifestDirectory = "blocks";

/// Returns a file name that differs for each `stream`, and has no special character.
std::string escape_stream_name(const std::string& stream) {
  constexpr size_t kMaxSize = 100;
  std::string name;
  for (const unsigned char byte : stream) {
    const bool is_plain = (byte < 128 && std::isalnum(byte) != 0) || byte == '_' || byte == '-';
    name += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  if (!name.empty() && name.size() <= kMaxSize) return name;
  return fmt::format("{}+{:016x}", name.substr(0, kMaxSize), compute_crc64(view_text(stream)));
}

std::string format_document(const json& document) {
  return document.dump(2, ' ', false, json::error_handler_t::replace) + "\n";
}

template <class T>
std::optional<T> read_document(const fs::path& path, T (*convert)(const json&)) {
  const std::optional<Bytes> contents = read_local_file(path);
  if (!contents) return std::nullopt;
  try {
    return convert(json::parse(*contents));
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is malformed: {}", path.string(), error.what()));
  }
}

/// Returns `std::nullopt` if `file` has only the members that earlier releases wrote.
std::optional<uint32_t> parse_adler32(const json& file) {
  constexpr size_t kReleasedMemberCount = 5;
  if (file.size() == kReleasedMemberCount) return std::nullopt;
  const std::string text = file.at("adler32");
  uint32_t checksum = 0;
  std::from_chars(text.data(), text.data() + text.size(), checksum, 16);
  if (text != fmt::format("{:08x}", checksum))
    throw std::invalid_argument(fmt::format("adler32={} should be 8 hexadecimal digits", text));
  return checksum;
}

}  // namespace

std::string compute_run_id(const RunStart& start) {
  return fmt::format("{:016x}", compute_crc64(encode(start)));
}

std::optional<DestinationId> read_destination_id(const fs::path& destination) {
  const fs::path path = destination / kDestinationIdentityFile;
  const std::string text = read_file_if_exists(path).value_or("");
  if (text.empty()) return std::nullopt;
  if (const auto id = parse_destination_id(text.substr(0, text.find('\n')))) return id;
  throw std::runtime_error(path.string() + " is malformed");
}

std::string get_stream_file_path(RunNumber run, uint32_t block, const std::string& stream) {
  return fmt::format("streams/{0}/{1}-block-{2:06}-{0}{3}", escape_stream_name(stream),
                     get_run_directory_name(run), block, kStreamFileSuffix);
}

std::string format_run_identity(const RunIdentity& identity) {
  return format_document(
      {{"run", identity.run}, {"run_id", identity.run_id}, {"first_block", identity.first_block}});
}

std::string format_block_manifest(const LuminosityBlockManifest& manifest) {
  json files = json::array();
  for (const ManifestFile& file : manifest.files) {
    files.push_back(
        {{"stream", file.stream},
         {"path", get_stream_file_path(manifest.run, manifest.luminosity_block, file.stream)},
         {"size", file.size},
         {"event_count", file.event_count},
         {"crc32c", file.crc32c}});
    if (file.adler32) files.back()["adler32"] = fmt::format("{:08x}", *file.adler32);
  }
  return format_document({{"run", manifest.run},
                          {"luminosity_block", manifest.luminosity_block},
                          {"first_event", manifest.first_event},
                          {"end_event", manifest.end_event},
                          {"files", files}});
}

std::string format_completion(const RunCompletion& completion) {
  return format_document(
      {{"block_count", completion.block_count}, {"has_all_blocks", completion.has_all_blocks}});
}

fs::path RunDirectory::get_manifest_path(uint32_t block) const {
  return path_ / kManifestDirectory / fmt::format("block-{:06}.json", block);
}

std::optional<RunIdentity> RunDirectory::read_identity() const {
  if (!fs::is_directory(path_)) return std::nullopt;
  const auto convert = [](const json& document) {
    return RunIdentity{document.at("run"), document.at("run_id"), document.at("first_block")};
  };
  std::optional<RunIdentity> identity = read_document<RunIdentity>(get_identity_path(), convert);
  if (!identity || identity->first_block == 0) return identity;
  // `first_block` exempts blocks from every check and has no checksum, so its claim must agree.
  const fs::path claim_path = get_identity_path().string() + ".claim/text";
  const std::optional<RunIdentity> claim = read_document<RunIdentity>(claim_path, convert);
  if (claim) identity->first_block = std::min(identity->first_block, claim->first_block);
  return identity;
}

std::optional<LuminosityBlockManifest> RunDirectory::read_manifest(uint32_t block) const {
  auto result =
      read_document<LuminosityBlockManifest>(get_manifest_path(block), [](const json& document) {
        LuminosityBlockManifest manifest{document.at("run"), document.at("luminosity_block"),
                                         document.at("first_event"), document.at("end_event")};
        for (const json& file : document.at("files")) {
          manifest.files.push_back({file.at("stream"), file.at("size"), file.at("event_count"),
                                    file.at("crc32c"), parse_adler32(file)});
          const std::string expected_path = get_stream_file_path(
              manifest.run, manifest.luminosity_block, manifest.files.back().stream);
          if (const std::string path = file.at("path"); path != expected_path) {
            throw std::invalid_argument(fmt::format("path={} should be {}", path, expected_path));
          }
        }
        return manifest;
      });
  if (result && (result->files.empty() || result->luminosity_block != block)) {
    throw std::runtime_error(get_manifest_path(block).string() + " lists no file of its block");
  }
  return result;
}

std::optional<RunCompletion> RunDirectory::read_completion() const {
  const std::optional<Bytes> contents = read_local_file(get_completion_path());
  if (!contents) return std::nullopt;
  try {
    const json document = json::parse(*contents);
    return RunCompletion{document.at("block_count"), document.value("has_all_blocks", false)};
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

std::optional<uint32_t> RunDirectory::read_block_count() const {
  const auto convert = [](const json& document) {
    return document.at("block_count").get<uint32_t>();
  };
  const std::optional<uint32_t> count = read_document<uint32_t>(get_completion_path(), convert);
  return count ? count : read_document<uint32_t>(get_incompletion_path(), convert);
}

std::vector<uint32_t> RunDirectory::list_blocks() const {
  std::vector<uint32_t> blocks;
  for (const std::string& name : list_names(path_ / kManifestDirectory)) {
    uint32_t block = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), block);
    if (get_manifest_path(block).filename() == name) blocks.push_back(block);
  }
  std::ranges::sort(blocks);
  return blocks;
}

StreamFilePointer RunDirectory::open_file(const LuminosityBlockManifest& manifest,
                                          const ManifestFile& file, bool bypass_cache) const {
  const fs::path path =
      path_ / get_stream_file_path(manifest.run, manifest.luminosity_block, file.stream);
  auto opened = std::make_shared<const StreamFile>(path, bypass_cache);
  if (opened->get_size() != file.size || opened->get_checksum() != file.crc32c ||
      opened->get_index().entries.size() != file.event_count) {
    throw std::runtime_error(path.string() + " differs from its manifest");
  }
  return opened;
}

std::optional<RunDirectory> find_run_directory(const fs::path& path, RunNumber run) {
  for (const RunDirectory& directory : {RunDirectory(path, run), RunDirectory(path)}) {
    const std::optional<RunIdentity> identity = directory.read_identity();
    if (identity && identity->run == run) return directory;
  }
  return std::nullopt;
}

std::vector<RunNumber> list_run_directories(const fs::path& path) {
  if (const auto identity = RunDirectory(path).read_identity()) return {identity->run};
  std::vector<RunNumber> runs;
  for (const std::string& name : list_names(path)) {
    const std::optional<RunNumber> run = parse_run_directory_name(name);
    if (run && fs::exists(RunDirectory(path, *run).get_identity_path())) runs.push_back(*run);
  }
  std::ranges::sort(runs);
  return runs;
}

std::vector<RunNumber> list_unidentified_runs(const fs::path& destination) {
  std::vector<RunNumber> runs;
  for (const std::string& name : list_names(destination)) {
    const std::optional<RunNumber> run = parse_run_directory_name(name);
    if (!run || fs::exists(RunDirectory(destination, *run).get_identity_path())) continue;
    const auto has_part = [&](const char* part) { return fs::exists(destination / name / part); };
    if (has_part(kManifestDirectory) || has_part("streams") || has_part("records"))
      runs.push_back(*run);
  }
  return runs;
}

}  // namespace talvik
