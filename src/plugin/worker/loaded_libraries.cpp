#include "plugin/worker/loaded_libraries.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/random.h"
#include "ledger/selection_version.h"

namespace talvik {
namespace {

// Above the resolution of modification times.
constexpr Duration kTimestampInterval = 20ms;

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

FileDescriptor open_for_reading(const FileDescriptor& file) {
  return FileDescriptor(
      open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDONLY | O_CLOEXEC));
}

/// Covers what the loader maps, except the ELF header, so `strip` does not change the result.
std::optional<uint64_t> compute_segment_checksum(const dl_phdr_info& library, int descriptor) {
  std::optional<uint64_t> checksum = 0;
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    const uint64_t start = std::max<uint64_t>(segment.p_offset, sizeof(Elf64_Ehdr));
    const uint64_t end = segment.p_offset + segment.p_filesz;
    if (segment.p_type == PT_LOAD && checksum && start < end)
      checksum = compute_file_checksum(descriptor, start, end - start, *checksum);
  }
  return checksum;
}

/// Returns a number that changes with the modification time, or nothing if the file is gone. It
/// covers the size, because a truncation discards the pages before it sets the time.
std::optional<uint64_t> read_modification_stamp(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return combine_seeds(combine_seeds(status.st_size, status.st_mtim.tv_sec),
                       status.st_mtim.tv_nsec);
}

/// Makes each write to `file` either precede this call's return or set another modification time,
/// if the present time of `file` is at least kTimestampInterval old. SEEK_DATA takes the lock of
/// the inode, so it waits for a `write`. A store through a shared mapping sets the time only if its
/// page is write-protected, which writeback does. See journal/shared-mappings.md.
/// Returns false if `file` is not open or cannot be synced.
bool flush_earlier_writes(const FileDescriptor& file) {
  lseek(file.get(), 0, SEEK_DATA);
  // A read-only file system may lack the operation.
  return fdatasync(file.get()) == 0 || errno == EINVAL || errno == EROFS;
}

/// Returns a zero byte in a private copy of the file's first page, or null if the file is gone.
/// Truncation discards even such copies, so the byte then reverts to the ELF magic number.
const uint8_t* map_canary(const FileDescriptor& file) {
  if (!file) return nullptr;
  void* page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
  check_system_call(page != MAP_FAILED, "mmap of a dependency");
  return new (page) uint8_t{0};
}

/// The device and inode of each file mapping of this process. Unlike stat, it gives the same pair
/// for every mapping of a file on an overlay or a subvolume.
class MappedInodes {
 public:
  MappedInodes() {
    std::ifstream mappings("/proc/self/maps");
    for (std::string line; std::getline(mappings, line);) {
      Mapping mapping;
      uintptr_t end = 0;
      char separator = 0;
      std::string ignored;
      std::istringstream(line) >> std::hex >> mapping.start >> separator >> end >> ignored >>
          ignored >> mapping.inode.first >> std::dec >> mapping.inode.second;
      if (mapping.inode.second != 0) mappings_[end] = mapping;
    }
  }

  /// True if `library` maps the file that is mapped at `address`, or has moved all its segments to
  /// anonymous memory.
  bool is_same_file(const dl_phdr_info& library, const volatile void* address) const {
    for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
      const auto inode = find_inode(library.dlpi_addr + segment.p_vaddr);
      if (segment.p_type == PT_LOAD && inode)
        return inode == find_inode(reinterpret_cast<uintptr_t>(address));
    }
    return true;
  }

 private:
  using Inode = std::pair<std::string, uint64_t>;
  struct Mapping {
    uintptr_t start = 0;
    Inode inode;
  };

  std::optional<Inode> find_inode(uintptr_t address) const {
    const auto next = mappings_.upper_bound(address);
    if (next == mappings_.end() || next->second.start > address) return std::nullopt;
    return next->second.inode;
  }

  std::map<uintptr_t, Mapping> mappings_;  // By end address.
};

}  // namespace

LoadedLibraries::LoadedLibraries(std::span<const std::string> selection_files) {
  for (const std::string& path : selection_files)
    selection_files_.push_back({path, read_change_stamp(path), {}});
  if (!selection_files_.empty()) std::this_thread::sleep_for(kTimestampInterval);
  for (auto& [path, stamp, identity] : selection_files_) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    memory_files_.add_file(path);
    if (flush_earlier_writes(file)) identity = identify_selection_file(path).value_or("");
    if (identity.empty())
      throw InputError(fmt::format("selection.files: {} is not a readable, regular file", path));
  }
  for (const dl_phdr_info& library : list_libraries()) initial_paths_.insert(library.dlpi_name);
}

void LoadedLibraries::record_linked_libraries() {
  for (const dl_phdr_info& library : list_libraries()) {
    const FileDescriptor file(open(library.dlpi_name, O_PATH | O_CLOEXEC));
    linked_stamps_[library.dlpi_name] = read_modification_stamp(file.get()).value_or(0);
  }
}

std::vector<std::string> LoadedLibraries::list_dependencies(
    const std::string& plugin_path, std::span<const std::string> unchecked_patterns) {
  if (is_overwritten()) throw InputError("one of selection.files has changed during create");
  std::vector<std::string> dependencies;
  for (const SelectionFile& file : selection_files_) dependencies.push_back(file.identity);
  std::vector<std::pair<dl_phdr_info, Dependency*>> checked_libraries;
  for (const dl_phdr_info& library : list_libraries()) {
    if (library.dlpi_name == plugin_path || initial_paths_.contains(library.dlpi_name)) continue;
    const std::string name = std::filesystem::path(library.dlpi_name).filename();
    const auto matches_name = [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
    };
    if (std::ranges::any_of(unchecked_patterns, matches_name)) continue;
    Dependency& dependency = dependencies_.emplace_back();
    const ByteView id = dependency.mapped_build_id = find_build_id(library);
    dependency.build_id.assign(id.begin(), id.end());
    dependency.file = FileDescriptor(open(library.dlpi_name, O_PATH | O_CLOEXEC));
    dependency.verified_stamp = read_modification_stamp(dependency.file.get()).value_or(0);
    dependency.canary = map_canary(open_for_reading(dependency.file));
    memory_files_.add_file(library.dlpi_name);
    checked_libraries.emplace_back(library, &dependency);
  }
  if (!checked_libraries.empty()) std::this_thread::sleep_for(kTimestampInterval);
  const MappedInodes inodes;
  for (const auto& [library, dependency] : checked_libraries) {
    const std::string name = std::filesystem::path(library.dlpi_name).filename();
    const ByteView id = dependency->build_id;
    const FileDescriptor file = open_for_reading(dependency->file);
    const bool is_flushed = flush_earlier_writes(file);
    const std::optional<uint64_t> checksum = compute_file_checksum(file.get());
    const std::optional<uint64_t> segment_checksum = compute_segment_checksum(library, file.get());
    if (!is_flushed || !checksum || !segment_checksum)
      throw InputError(fmt::format("cannot read the dependency {}", library.dlpi_name));
    // The checksums must be of the code that `create` has run, and that stays mapped.
    const auto initial_stamp = linked_stamps_.find(library.dlpi_name);
    if (!inodes.is_same_file(library, dependency->canary) ||
        (initial_stamp != linked_stamps_.end() &&
         initial_stamp->second != dependency->verified_stamp)) {
      throw InputError(
          fmt::format("the dependency {} has changed during create", library.dlpi_name));
    }
    dependency->checksum = *checksum;
    dependencies.push_back(
        id.empty() ? fmt::format("{}={:016x}", name, *checksum)
                   : fmt::format("{}={:02x}+{:016x}", name, fmt::join(id, ""), *segment_checksum));
  }
  std::ranges::sort(dependencies);
  return dependencies;
}

// Linux sets the modification time before a write changes any page.
bool LoadedLibraries::Dependency::has_other_contents() const {
  const std::optional<uint64_t> stamp = read_modification_stamp(file.get());
  if (!stamp || stamp == verified_stamp) return false;  // A file server may have deleted it.
  std::this_thread::sleep_for(kTimestampInterval);
  const FileDescriptor contents = open_for_reading(file);
  if (!flush_earlier_writes(contents) || compute_file_checksum(contents.get()) != checksum)
    return true;
  verified_stamp = *stamp;
  return false;
}

bool LoadedLibraries::has_changed_selection_file() const {
  return std::ranges::any_of(selection_files_, [](const SelectionFile& file) {
    return read_change_stamp(file.path) != file.stamp;
  });
}

bool LoadedLibraries::has_new_stamp() const {
  return has_changed_selection_file() ||
         std::ranges::any_of(dependencies_, [](const Dependency& dependency) {
           const std::optional<uint64_t> stamp = read_modification_stamp(dependency.file.get());
           return stamp && stamp != dependency.verified_stamp;
         });
}

bool LoadedLibraries::is_overwritten() const {
  const auto is_library_changed = [](const Dependency& dependency) {
    return dependency.has_other_contents() ||
           (dependency.canary != nullptr && *dependency.canary != 0) ||
           !std::ranges::equal(dependency.mapped_build_id, dependency.build_id);
  };
  return has_changed_selection_file() || std::ranges::any_of(dependencies_, is_library_changed) ||
         memory_files_.is_overwritten();
}

}  // namespace talvik
