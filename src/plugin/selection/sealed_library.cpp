#include "plugin/selection/sealed_library.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>

#include "base/assert.h"
#include "plugin/plugin_library.h"
#include "plugin/selection/worker_protocol.h"

namespace talvik {
namespace {

constexpr size_t kChunkSize = 64 << 10;
constexpr off_t kMaxLibrarySize = off_t{2000} << 20;

LibraryDigest read_library(const std::filesystem::path& path, bool is_script,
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
  check(is_script || (pread(file.get(), chunk.data(), SELFMAG, 0) == SELFMAG &&
                      std::memcmp(chunk.data(), ELFMAG, SELFMAG) == 0),
        "it is not an ELF shared library, and its name does not end with .py");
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

}  // namespace

SealedLibrary::SealedLibrary(std::filesystem::path path, const std::filesystem::path& copy_path)
    : path_(std::move(path)),
      file_(memfd_create("talvik-selection", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  check_system_call(static_cast<bool>(file_), "memfd_create");
  digest_ = read_library(copy_path, is_python_script(path_), [this](ByteView chunk) {
    check_system_call(write(file_.get(), chunk.data(), chunk.size()) == std::ssize(chunk),
                      "write to a memfd");
    original_size_ += chunk.size();
  });
  if (!is_python_script(path_)) expand_origin();
  check_system_call(fcntl(file_.get(), F_ADD_SEALS,
                          F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE) == 0,
                    "sealing of a memfd");
}

void SealedLibrary::expand_origin() {
  void* address = mmap(nullptr, original_size_, PROT_READ, MAP_PRIVATE, file_.get(), 0);
  check_system_call(address != MAP_FAILED, "mmap of a memfd");
  const ByteView original(static_cast<const uint8_t*>(address), original_size_);
  const std::string directory = absolute(path_).parent_path();
  const std::vector<FileEdit> edits = plan_origin_expansion(original, directory);
  for (const auto& [offset, bytes] : edits) {
    if (offset >= original_size_) continue;
    const ByteView replaced = original.subspan(offset, bytes.size());
    inverse_edits_.push_back({offset, {replaced.begin(), replaced.end()}});
  }
  munmap(address, original_size_);
  if (!edits.empty() && directory.find(':') != std::string::npos) {
    throw InputError(fmt::format(
        "cannot load plug-in {}: it uses $ORIGIN, so its directory must not contain ':'",
        path_.string()));
  }
  for (const auto& [offset, bytes] : edits) {
    check_system_call(pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
                          std::ssize(bytes),
                      "write to a memfd");
  }
}

Bytes SealedLibrary::read_original_bytes() const {
  Bytes original = read_memory_file(file_.get());
  original.resize(original_size_);
  for (const auto& [offset, bytes] : inverse_edits_) std::ranges::copy(bytes, &original[offset]);
  return original;
}

LibraryDigest compute_library_digest(const std::filesystem::path& path) {
  return read_library(path, is_python_script(path), [](ByteView) {});
}

}  // namespace talvik
