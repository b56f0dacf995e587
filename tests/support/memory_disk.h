// An in-memory FileSystem that loses unsynced writes, and a DiskQueue that a test steps by hand.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/disk.h"
#include "base/random.h"

namespace talvik {

/// Models what Linux guarantees and no more: contents are durable after File::sync, names after
/// sync_directory, and a failed sync silently gives up on the writes before it.
class MemoryFileSystem final : public FileSystem {
 public:
  struct Inode {
    Bytes contents;  ///< The page cache.
    Bytes durable;
    std::vector<std::pair<size_t, size_t>> dirty_ranges;  ///< Offset and end.

    void copy_to_durable(size_t offset, size_t end) {
      end = std::min({end, contents.size(), durable.size()});
      if (offset < end) std::copy_n(&contents[offset], end - offset, &durable[offset]);
    }
  };

  uint64_t capacity_bytes = uint64_t{1} << 40;
  bool is_read_only = false;      ///< As ext4 after an error, where even a sync fails.
  bool is_copy_on_write = false;  ///< An overwrite needs as much free space as an append.
  /// Called with the name of each operation ("open", "read", "write", "sync", "rename", "remove",
  /// "create_directories", "sync_directory") and its path, before it takes effect. A returned
  /// error is thrown.
  std::function<std::optional<std::errc>(std::string_view operation, const std::string& path)>
      inject_fault;

  /// Drops every unsynced write and name. With `random`, each unsynced sector and each file's
  /// unsynced size may survive instead. Queued jobs must be dropped too.
  void lose_power(Random* random = nullptr) {
    files_ = durable_files_;
    for (auto& [path, inode] : files_) {
      if (random != nullptr) tear_writes(*inode, *random);
      inode->contents = inode->durable;
      inode->dirty_ranges.clear();
    }
  }

  /// Returns the durable state as an independent disk, such as for a restart with an old disk.
  MemoryFileSystem copy_durable_state() const {
    MemoryFileSystem copy;
    copy.capacity_bytes = capacity_bytes;
    copy.directories_ = directories_;
    for (const auto& [path, inode] : durable_files_) {
      copy.files_[path] = std::make_shared<Inode>(Inode{inode->durable, inode->durable});
    }
    copy.durable_files_ = copy.files_;
    return copy;
  }

  using FileMap = std::map<std::string, std::shared_ptr<Inode>>;
  const FileMap& get_files() const { return files_; }
  const FileMap& get_durable_files() const { return durable_files_; }

  /// Inverts one byte, in the page cache and on the disk.
  void corrupt_byte(const std::string& path, size_t offset) {
    Inode& inode = *files_.at(path);
    inode.contents.at(offset) ^= 0xff;
    if (offset < inode.durable.size()) inode.durable[offset] ^= 0xff;
  }

  using FileSystem::open_file;
  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override {
    check_fault("open", path);
    if (mode != OpenMode::kReadOnly) check_writable(path);
    if (!files_.contains(path)) {
      if (mode == OpenMode::kExisting || mode == OpenMode::kReadOnly) {
        fail(std::errc::no_such_file_or_directory, path);
      }
      require_directory(get_parent(path));
      files_[path] = std::make_shared<Inode>();
    }
    return std::make_unique<MemoryFile>(*this, path, mode);
  }

  void create_directories(const std::string& path) override {
    check_fault("create_directories", path);
    for (std::string parent = path; !parent.empty(); parent = get_parent(parent)) {
      directories_.emplace(parent, nullptr);
    }
  }

  std::vector<std::string> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    const std::string prefix = path.empty() ? "" : path + "/";
    const auto add_names = [&](const auto& map) {
      for (auto item = map.lower_bound(prefix);
           item != map.end() && item->first.starts_with(prefix); ++item) {
        if (get_parent(item->first) == path) names.push_back(item->first.substr(prefix.size()));
      }
    };
    add_names(files_);
    add_names(directories_);
    std::ranges::sort(names);
    return names;
  }

  void rename_file(const std::string& from, const std::string& to) override {
    check_fault("rename", from);
    if (!files_.contains(from)) fail(std::errc::no_such_file_or_directory, from);
    require_directory(get_parent(to));
    files_[to] = files_.extract(from).mapped();
  }

  void remove_file(const std::string& path) override {
    check_fault("remove", path);
    if (!list_directory(path).empty()) fail(std::errc::directory_not_empty, path);
    if (directories_.contains(path)) sync_directory(path);
    files_.erase(path);
    directories_.erase(path);
  }

  void sync_directory(const std::string& path) override {
    check_fault("sync_directory", path);
    require_directory(path);
    // A rename is atomic, so a file that has left or entered the directory moves as a whole.
    std::map<const Inode*, std::string> current_paths;
    for (const auto& [name, inode] : files_) current_paths[inode.get()] = name;
    FileMap result;
    for (const auto& [name, inode] : durable_files_) {
      const auto current = current_paths.find(inode.get());
      const bool exists = current != current_paths.end();
      if (get_parent(name) == path) {
        if (exists) result[current->second] = inode;
      } else if (!exists || get_parent(current->second) != path) {
        result.emplace(name, inode);
      }
    }
    for (const auto& [name, inode] : files_) {
      if (get_parent(name) == path) result[name] = inode;
    }
    durable_files_ = std::move(result);
  }

  DiskSpace get_space() override {
    uint64_t used_bytes = 0;
    for (const auto& [path, inode] : files_) used_bytes += inode->contents.size();
    return {capacity_bytes - std::min(capacity_bytes, used_bytes), capacity_bytes};
  }

 private:
  class MemoryFile final : public File {
   public:
    MemoryFile(MemoryFileSystem& disk, const std::string& path, OpenMode mode)
        : disk_(disk), path_(path), inode_(disk.files_.at(path)), mode_(mode) {}

    uint64_t get_size() override { return inode_->contents.size(); }
    size_t read(uint64_t offset, MutableByteView buffer) override {
      disk_.check_fault("read", path_);
      if (offset >= get_size()) return 0;
      const size_t size = std::min<size_t>(buffer.size(), get_size() - offset);
      std::copy_n(&inode_->contents[offset], size, buffer.data());
      return size;
    }
    void write(uint64_t offset, ByteView data) override {
      if (mode_ == OpenMode::kCreateDirect &&
          (offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) % kDirectIoAlignment !=
              0) {
        fail(std::errc::invalid_argument, path_);
      }
      if (disk_.is_copy_on_write && data.size() > disk_.get_free_bytes())
        fail(std::errc::no_space_on_device, path_);
      allocate(offset + data.size());
      std::ranges::copy(data, inode_->contents.data() + offset);
      inode_->dirty_ranges.emplace_back(offset, offset + data.size());
    }
    void truncate(uint64_t size) override {
      allocate(size);
      inode_->dirty_ranges.emplace_back(size, get_size());
      inode_->contents.resize(size);
    }
    void sync() override {
      try {
        disk_.check_fault("sync", path_);
      } catch (const std::system_error&) {
        inode_->dirty_ranges.clear();
        throw;
      }
      const auto ranges = std::exchange(inode_->dirty_ranges, {});
      inode_->durable.resize(get_size());
      for (const auto& [offset, end] : ranges) inode_->copy_to_durable(offset, end);
    }
    void punch_hole(uint64_t offset, uint64_t size) override {
      if (offset < get_size()) write(offset, Bytes(std::min(size, get_size() - offset)));
    }
    void allocate(uint64_t size) override {
      disk_.check_fault("write", path_);
      if (mode_ == OpenMode::kReadOnly) fail(std::errc::bad_file_descriptor, path_);
      if (size <= get_size()) return;
      if (size - get_size() > disk_.get_free_bytes()) fail(std::errc::no_space_on_device, path_);
      inode_->contents.resize(size);
    }
    void drop_cache() override {
      if (!inode_->dirty_ranges.empty()) return;
      const size_t size = get_size();
      inode_->contents = inode_->durable;
      inode_->contents.resize(size);
    }

   private:
    MemoryFileSystem& disk_;
    std::string path_;
    std::shared_ptr<Inode> inode_;
    OpenMode mode_;
  };

  static void tear_writes(Inode& inode, Random& random) {
    constexpr size_t kSectorSize = 512;
    if (random.draw_below(2) == 0) inode.durable.resize(inode.contents.size());
    for (const auto& [offset, end] : inode.dirty_ranges) {
      const bool complete = random.draw_below(3) == 0;
      for (size_t sector = offset / kSectorSize * kSectorSize; sector < end;
           sector += kSectorSize) {
        if (!complete && random.draw_below(2) == 0) continue;
        inode.copy_to_durable(std::max(sector, offset), std::min(sector + kSectorSize, end));
      }
    }
  }

  static std::string get_parent(const std::string& path) {
    const size_t separator = path.rfind('/');
    return separator == std::string::npos ? "" : path.substr(0, separator);
  }
  [[noreturn]] static void fail(std::errc error, const std::string& path) {
    throw std::system_error(std::make_error_code(error), path);
  }
  void check_writable(const std::string& path) const {
    if (is_read_only) fail(std::errc::read_only_file_system, path);
  }
  void check_fault(std::string_view operation, const std::string& path) const {
    if (operation != "open" && operation != "read") check_writable(path);
    if (!inject_fault) return;
    if (const std::optional<std::errc> error = inject_fault(operation, path)) fail(*error, path);
  }
  void require_directory(const std::string& path) const {
    if (!path.empty() && !directories_.contains(path)) {
      fail(std::errc::no_such_file_or_directory, path);
    }
  }

  FileMap files_;
  FileMap durable_files_;
  FileMap directories_;  // Without inodes.
};

/// Runs each job and each completion only when the test asks for it.
class ManualDiskQueue final : public DiskQueue {
 public:
  explicit ManualDiskQueue(FileSystem& disk) : disk_(disk) {}

  void submit(Job job, Completion completion) override {
    jobs_.emplace_back(std::move(job), std::move(completion));
  }

  /// Returns false if no job is queued.
  bool run_job() {
    if (jobs_.empty()) return false;
    auto [job, completion] = std::move(jobs_.front());
    jobs_.pop_front();
    std::error_code error;
    try {
      job(disk_);
    } catch (const std::system_error& exception) {
      error = exception.code();
    }
    completions_.emplace_back(std::move(completion), error);
    return true;
  }

  /// Returns false if no finished job awaits its completion.
  bool run_completion(Time now) {
    if (completions_.empty()) return false;
    const auto [completion, error] = std::move(completions_.front());
    completions_.pop_front();
    if (completion) completion(error, now);
    return true;
  }

 private:
  FileSystem& disk_;
  std::deque<std::pair<Job, Completion>> jobs_;
  std::deque<std::pair<Completion, std::error_code>> completions_;
};

}  // namespace talvik
