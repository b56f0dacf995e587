#include "ledger/selection_version.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <sstream>

#include "base/checksum.h"
#include "base/random.h"
#include "base/system.h"

namespace talvik {
namespace {

// No dependency starts with it: a file name has no '/', and a path starts with one.
constexpr std::string_view kHistogramPrefix = "histograms/";

}  // namespace

// A NUL byte is the separator, because no part can contain one.
std::string format_selection_version(const SelectionVersion& version) {
  std::string text = version.plugin_version;
  for (const std::string& dependency : version.dependencies) text += '\0' + dependency;
  if (version.histogram_layout_id != 0)
    text += '\0' + fmt::format("{}{:016x}", kHistogramPrefix, version.histogram_layout_id);
  return text;
}

SelectionVersion parse_selection_version(const std::string& text) {
  std::istringstream input(text);
  SelectionVersion version;
  std::getline(input, version.plugin_version, '\0');
  for (std::string part; std::getline(input, part, '\0');) {
    if (part.starts_with(kHistogramPrefix)) {
      std::from_chars(part.data() + kHistogramPrefix.size(), part.data() + part.size(),
                      version.histogram_layout_id, 16);
    } else {
      version.dependencies.push_back(part);
    }
  }
  return version;
}

std::vector<std::string> list_selection_files(const std::string& text) {
  std::vector<std::string> paths;
  for (const std::string& dependency : parse_selection_version(text).dependencies) {
    if (dependency.starts_with('/')) paths.push_back(dependency.substr(0, dependency.rfind('=')));
  }
  return paths;
}

std::string remove_dependency_checksums(const std::string& text) {
  SelectionVersion version = parse_selection_version(text);
  for (std::string& dependency : version.dependencies)
    dependency = dependency.substr(0, dependency.find('+', dependency.rfind('=')));
  return format_selection_version(version);
}

std::optional<uint64_t> compute_file_checksum(int descriptor, uint64_t offset, uint64_t size,
                                              uint64_t seed) {
  for (Bytes chunk(64 << 10); size > 0;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(descriptor, chunk.data(), std::min(chunk.size(), size), static_cast<off_t>(offset)));
    if (count < 0) return std::nullopt;
    if (count == 0) break;
    seed = compute_crc64(ByteView(chunk).first(count), seed);
    offset += count;
    size -= count;
  }
  return seed;
}

std::optional<uint64_t> read_change_stamp(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return combine_seeds(combine_seeds(status.st_ino, status.st_ctim.tv_sec), status.st_ctim.tv_nsec);
}

std::optional<std::string> identify_selection_file(const std::string& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) return std::nullopt;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<uint64_t> checksum = compute_file_checksum(file.get());
  return checksum ? std::optional(fmt::format("{}={:016x}", path, *checksum)) : std::nullopt;
}

}  // namespace talvik
