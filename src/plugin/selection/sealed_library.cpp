#include "plugin/selection/sealed_library.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <sstream>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kChunkSize = 64 << 10;
constexpr off_t kMaxLibrarySize = off_t{2000} << 20;

LibraryDigest read_library(const std::filesystem::path& path,
                           const std::function<void(ByteView)>& consume) {
  const auto check = [&](bool is_valid, const char* defect = nullptr) {
    if (is_valid) return;
    throw InputError(fmt::format("cannot load plug-in {}: {}", path.string(),
                                 defect != nullptr ? defect : std::strerror(errno)));
  };
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  check(file && fstat(file.get(), &status) == 0);
  check(S_ISREG(status.st_mode), "it is not a regular file");
  check(status.st_size <= kMaxLibrarySize, "it exceeds 2000 MiB");
  Bytes chunk(kChunkSize);
  check(pread(file.get(), chunk.data(), SELFMAG, 0) == SELFMAG &&
            std::memcmp(chunk.data(), ELFMAG, SELFMAG) == 0,
        "it is not an ELF shared library");
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool is_hashed = hash && EVP_DigestInit_ex(hash.get(), EVP_sha256(), nullptr) == 1;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), chunk.data(), chunk.size()))) {
    check(size > 0);
    is_hashed = is_hashed && EVP_DigestUpdate(hash.get(), chunk.data(), size) == 1;
    consume(ByteView(chunk).first(size));
  }
  LibraryDigest digest{};
  is_hashed = is_hashed && EVP_DigestFinal_ex(hash.get(), digest.data(), nullptr) == 1;
  TALVIK_ASSERT(is_hashed, "OpenSSL cannot compute the SHA-256 of {}", path.string());
  return digest;
}

/// Returns zeros if the object is not within `file`.
template <class T>
T read_object(ByteView file, uint64_t offset) {
  T object{};
  if (offset <= file.size() && sizeof object <= file.size() - offset)
    std::memcpy(&object, &file[offset], sizeof object);
  return object;
}

}  // namespace

SealedLibrary::SealedLibrary(const std::filesystem::path& file_path)
    : path(file_path), file(memfd_create("talvik-selection", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  check_system_call(static_cast<bool>(file), "memfd_create");
  digest = read_library(file_path, [this](ByteView chunk) {
    check_system_call(write(file.get(), chunk.data(), chunk.size()) == std::ssize(chunk),
                      "write to a memfd");
  });
  check_system_call(
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE) == 0,
      "sealing of a memfd");
}

std::vector<std::string> SealedLibrary::list_origin_directories() const {
  const size_t size = lseek(file.get(), 0, SEEK_END);
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  check_system_call(address != MAP_FAILED, "mmap of a memfd");
  std::istringstream run_path(read_run_path({static_cast<const uint8_t*>(address), size}));
  munmap(address, size);
  std::vector<std::string> directories;
  for (std::string entry; std::getline(run_path, entry, ':');) {
    for (const std::string_view token : {"$ORIGIN", "${ORIGIN}"}) {
      if (entry.starts_with(token))
        directories.push_back(path.parent_path().string() + entry.substr(token.size()));
    }
  }
  return directories;
}

LibraryDigest compute_library_digest(const std::filesystem::path& path) {
  return read_library(path, [](ByteView) {});
}

std::string read_run_path(ByteView library) {
  const auto header = read_object<Elf64_Ehdr>(library, 0);
  std::vector<Elf64_Phdr> segments;
  for (size_t index = 0; index < header.e_phnum; ++index) {
    segments.push_back(
        read_object<Elf64_Phdr>(library, header.e_phoff + index * sizeof(Elf64_Phdr)));
  }
  const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end()) return {};
  uint64_t strings_address = 0;
  std::optional<uint64_t> string_offset;
  for (uint64_t offset = dynamic->p_offset;; offset += sizeof(Elf64_Dyn)) {
    const auto entry = read_object<Elf64_Dyn>(library, offset);
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_STRTAB) strings_address = entry.d_un.d_ptr;
    if (entry.d_tag == DT_RUNPATH || (entry.d_tag == DT_RPATH && !string_offset))
      string_offset = entry.d_un.d_val;
  }
  const auto strings = std::ranges::find_if(segments, [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && strings_address - segment.p_vaddr < segment.p_filesz;
  });
  if (!string_offset || strings == segments.end()) return {};
  std::string run_path;
  uint64_t offset = strings->p_offset + (strings_address - strings->p_vaddr) + *string_offset;
  while (const char character = read_object<char>(library, offset++)) run_path += character;
  return run_path;
}

}  // namespace talvik
