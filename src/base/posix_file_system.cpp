#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/paths.h"
#include "base/posix_file_system.h"
#include "base/system.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  uint64_t get_size() override {
    struct stat status {};
    call("fstat", [&] { return fstat(descriptor_.get(), &status); });
    return static_cast<uint64_t>(status.st_size);
  }

  size_t read(uint64_t offset, MutableByteView buffer) override {
    size_t total = 0;
    while (total < buffer.size()) {
      const size_t count = call("pread", [&] {
        return pread(descriptor_.get(), &buffer[total], buffer.size() - total,
                     static_cast<off_t>(offset + total));
      });
      if (count == 0) break;
      total += count;
    }
    return total;
  }

  void write(uint64_t offset, ByteView data) override {
    for (size_t total = 0; total < data.size();) {
      total += call("pwrite", [&] {
        return pwrite(descriptor_.get(), &data[total], data.size() - total,
                      static_cast<off_t>(offset + total));
      });
    }
  }

  void truncate(uint64_t size) override {
    call("ftruncate", [&] { return ftruncate(descriptor_.get(), static_cast<off_t>(size)); });
  }

  void sync() override {
    call("fdatasync", [&] { return fdatasync(descriptor_.get()); });
  }

  void punch_hole(uint64_t offset, uint64_t size) override {
    if (try_fallocate(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size)) return;
    const Bytes zeros(std::min<uint64_t>(size, 1 << 20));
    for (const uint64_t end = std::min(offset + size, get_size()); offset < end;
         offset += zeros.size()) {
      write(offset, ByteView(zeros).first(std::min<uint64_t>(zeros.size(), end - offset)));
    }
  }

  void allocate(uint64_t size) override {
    if (!try_fallocate(0, 0, size) && get_size() < size) truncate(size);
  }

  void drop_cache() override {
    call("posix_fadvise", [&] {
      errno = posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
      return errno == 0 ? 0 : -1;
    });
  }

 private:
  /// Repeats `system_call` while it is interrupted, and returns its non-negative result.
  size_t call(const char* name, const auto& system_call) const {
    while (true) {
      const auto result = system_call();
      if (result >= 0) return static_cast<size_t>(result);
      const int error = errno;
      if (error != EINTR) {
        throw std::system_error(error, std::generic_category(), name + (" " + path_));
      }
    }
  }

  /// Returns false if the file system does not support `mode`.
  bool try_fallocate(int mode, uint64_t offset, uint64_t size) const {
    bool is_supported = true;
    call("fallocate", [&] {
      const int result =
          fallocate(descriptor_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size));
      is_supported = result == 0 || errno != EOPNOTSUPP;
      return is_supported ? result : 0;
    });
    return is_supported;
  }

  FileDescriptor descriptor_;
  std::string path_;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(const fs::path& directory) : root_(fs::absolute(directory)) {
    create_durable_directories(root_);
  }

  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override {
    const fs::path full_path = root_ / path;
    const std::string operation = "open " + full_path.string();
    const int flags = mode == OpenMode::kReadOnly   ? O_RDONLY
                      : mode == OpenMode::kExisting ? O_RDWR
                                                    : O_RDWR | O_CREAT;
    FileDescriptor descriptor(open(full_path.c_str(), flags | O_CLOEXEC, 0644));
    check_system_call(static_cast<bool>(descriptor), operation);
    // This fails on a file system without direct I/O (tmpfs before Linux 6.6), where the page
    // cache gives the same results.
    if (mode == OpenMode::kCreateDirect) fcntl(descriptor.get(), F_SETFL, O_DIRECT);
    return std::make_unique<PosixFile>(std::move(descriptor), full_path.string());
  }

  void create_directories(const std::string& path) override {
    create_durable_directories(root_);
    fs::create_directories(root_ / path);
    // Also directories that existed may not be durable: an earlier call failed or was killed.
    for (fs::path parent = path; !parent.empty();) {
      parent = parent.parent_path();
      sync_path(root_ / parent);
    }
  }

  std::vector<std::string> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    if (!fs::is_directory(root_ / path)) return names;
    for (const auto& entry : fs::directory_iterator(root_ / path)) {
      names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void rename_file(const std::string& from, const std::string& to) override {
    fs::rename(root_ / from, root_ / to);
  }
  void remove_file(const std::string& path) override { fs::remove(root_ / path); }
  void sync_directory(const std::string& path) override { sync_path(root_ / path); }
  DiskSpace get_space() override {
    const fs::space_info space = fs::space(root_);
    return {space.available, space.capacity - space.free + space.available};
  }

 private:
  fs::path root_;
};

}  // namespace

std::unique_ptr<FileSystem> create_file_system(const std::filesystem::path& directory) {
  return std::make_unique<PosixFileSystem>(directory);
}

}  // namespace talvik
