#include "plugin/worker/loaded_libraries.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "base/checksum.h"

namespace talvik {
namespace {

std::vector<dl_phdr_info> list_libraries() {
  std::vector<dl_phdr_info> libraries;
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* output) {
        static_cast<std::vector<dl_phdr_info>*>(output)->push_back(*library);
        return 0;
      },
      &libraries);
  return libraries;
}

/// Returns the hash that the linker wrote, or nothing. Unlike a file, memory cannot have been
/// replaced since the library was loaded.
ByteView find_build_id(const dl_phdr_info& library) {
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const ByteView notes(reinterpret_cast<const uint8_t*>(library.dlpi_addr + segment.p_vaddr),
                         segment.p_memsz);
    const size_t alignment = segment.p_align == 8 ? 8 : 4;
    for (size_t offset = 0; offset + sizeof(Elf64_Nhdr) <= notes.size();) {
      Elf64_Nhdr note{};
      std::memcpy(&note, &notes[offset], sizeof note);
      const size_t data_offset = round_up(offset + sizeof note + note.n_namesz, alignment);
      if (data_offset + note.n_descsz > notes.size()) break;
      if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == sizeof ELF_NOTE_GNU &&
          std::memcmp(&notes[offset + sizeof note], ELF_NOTE_GNU, note.n_namesz) == 0) {
        return notes.subspan(data_offset, note.n_descsz);
      }
      offset = round_up(data_offset + note.n_descsz, alignment);
    }
  }
  return {};
}

std::optional<uint64_t> compute_file_checksum(const char* path) {
  std::ifstream file(path, std::ios::binary);
  std::string chunk(64 << 10, '\0');
  uint64_t checksum = 0;
  while (file.read(chunk.data(), std::ssize(chunk)).gcount() > 0)
    checksum = compute_crc64(view_text(chunk).first(file.gcount()), checksum);
  return file.eof() ? std::optional(checksum) : std::nullopt;
}

std::string identify_library(const dl_phdr_info& library, std::optional<uint64_t> checksum) {
  if (const ByteView id = find_build_id(library); !id.empty())
    return fmt::format("{:02x}", fmt::join(id, ""));
  if (!checksum) throw InputError(fmt::format("cannot read the dependency {}", library.dlpi_name));
  return fmt::format("{:016x}", *checksum);
}

/// Returns nothing if `file` is not open, or if its file server has deleted it.
std::optional<Duration> read_modification_time(const FileDescriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return std::nullopt;
  return status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns;
}

/// Returns a zero byte in a private copy of the file's first page, or null if the file is gone.
/// Truncation discards even such copies, so the byte then reverts to the ELF magic number.
const uint8_t* map_canary(const char* path) {
  const FileDescriptor file(open(path, O_RDONLY | O_CLOEXEC));
  if (!file) return nullptr;
  void* page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
  check_system_call(page != MAP_FAILED, "mmap of a dependency");
  return new (page) uint8_t{0};
}

}  // namespace

LoadedLibraries::LoadedLibraries() {
  for (const dl_phdr_info& library : list_libraries()) initial_paths_.insert(library.dlpi_name);
}

std::vector<std::string> LoadedLibraries::list_dependencies(
    const std::string& plugin_path, std::span<const std::string> unchecked_patterns) {
  std::vector<std::string> dependencies;
  for (const dl_phdr_info& library : list_libraries()) {
    if (library.dlpi_name == plugin_path || initial_paths_.contains(library.dlpi_name)) continue;
    const std::string name = std::filesystem::path(library.dlpi_name).filename();
    const auto matches_name = [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
    };
    if (std::ranges::any_of(unchecked_patterns, matches_name)) continue;
    const ByteView id = find_build_id(library);
    FileDescriptor file(open(library.dlpi_name, O_PATH | O_CLOEXEC));
    const std::optional<Duration> time = read_modification_time(file);
    dependencies_.push_back(
        {id, {id.begin(), id.end()}, map_canary(library.dlpi_name), std::move(file), time});
    const std::optional<uint64_t> checksum = compute_file_checksum(library.dlpi_name);
    checksum_ += checksum.value_or(0);
    dependencies.push_back(name + '=' + identify_library(library, checksum));
  }
  std::ranges::sort(dependencies);
  return dependencies;
}

bool LoadedLibraries::is_overwritten() const {
  return std::ranges::any_of(dependencies_, [](const Dependency& dependency) {
    // Linux sets this time before a write changes any page.
    const std::optional<Duration> time = read_modification_time(dependency.file);
    return (time && time != dependency.modification_time) ||
           (dependency.canary != nullptr && *dependency.canary != 0) ||
           !std::ranges::equal(dependency.mapped_build_id, dependency.build_id);
  });
}

}  // namespace talvik
