#include "etcd/supervisor/etcd_files.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <list>
#include <set>

#include "base/system.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

class MappedFile {
 public:
  explicit MappedFile(const fs::path& path) : size_(fs::file_size(path)) {
    if (size_ == 0) return;
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    check_system_call(static_cast<bool>(file), "open " + path.string());
    address_ = mmap(nullptr, size_, PROT_READ, MAP_PRIVATE, file.get(), 0);
    check_system_call(address_ != MAP_FAILED, "mmap " + path.string());
  }
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile() {
    if (size_ > 0) munmap(address_, size_);
  }

  ByteView get_bytes() const { return {static_cast<const uint8_t*>(address_), size_}; }

 private:
  size_t size_;
  void* address_ = nullptr;
};

std::set<fs::path> list_files(const fs::path& directory, std::string_view suffix) {
  std::set<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.path().string().ends_with(suffix)) paths.insert(entry.path());
  }
  return paths;
}

}  // namespace

MemberContents read_member_contents(const fs::path& data_directory) {
  const fs::path snapshot_directory = data_directory / "member/snap";
  MemberContents contents = parse_database(MappedFile(snapshot_directory / "db").get_bytes());
  // etcd acknowledges a database from the leader before it renames that file to "db".
  for (const fs::path& path : list_files(snapshot_directory, ".snap.db")) {
    MemberContents received = parse_database(MappedFile(path).get_bytes());
    if (received.index > contents.index) contents = std::move(received);
  }
  std::list<MappedFile> mappings;
  std::vector<ByteView> wal_files;
  for (const fs::path& path : list_files(data_directory / "member/wal", ".wal")) {
    wal_files.push_back(mappings.emplace_back(path).get_bytes());
  }
  replay_wal(wal_files, contents);
  return contents;
}

}  // namespace talvik
