// A bbolt file is a copy-on-write B+tree of pages. Pages 0 and 1 hold alternating roots.
#include <fmt/core.h>

#include <functional>

#include "etcd/supervisor/etcd_files.h"

namespace talvik {
namespace {

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint32_t kFormatVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
constexpr size_t kMinPageSize = 4096;
constexpr size_t kMaxPageSize = 65536;
constexpr int kMaxTreeDepth = 32;
constexpr size_t kTombstoneKeySize = 18;  // A revision of 17 bytes and a marker.

struct PageHeader {
  uint64_t id;
  uint16_t type;
  uint16_t element_count;
  uint32_t overflow_count;
};
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t child_page;
};
struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From this element. The value follows the key.
  uint32_t key_size;
  uint32_t value_size;
};
struct BucketHeader {
  uint64_t root_page;  // 0 if the only page follows this header.
  uint64_t sequence;
};
struct Metadata {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t freelist_page;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;  // FNV-1a of the preceding fields.
};

ByteView get_slice(ByteView bytes, size_t offset, size_t size) {
  if (offset > bytes.size() || size > bytes.size() - offset) {
    throw std::runtime_error(
        fmt::format("database offset={} size={} is out of bounds", offset, size));
  }
  return bytes.subspan(offset, size);
}

template <class T>
T load_object(ByteView bytes, size_t offset) {
  T object{};
  std::memcpy(&object, get_slice(bytes, offset, sizeof(T)).data(), sizeof(T));
  return object;
}

bool is_valid(const Metadata& metadata) {
  uint64_t hash = 0xcbf29ce484222325ULL;
  for (const uint8_t byte : view_object(metadata).first(offsetof(Metadata, checksum))) {
    hash = (hash ^ byte) * 0x100000001b3ULL;
  }
  return metadata.magic == kMagic && metadata.version == kFormatVersion &&
         metadata.checksum == hash;
}

/// Returns the newer valid root. Page 1 is searched for, because page 0 may be torn.
Metadata find_metadata(ByteView file) {
  std::optional<Metadata> newest;
  for (size_t offset = 0; offset <= kMaxPageSize && offset < file.size();
       offset = std::max(kMinPageSize, 2 * offset)) {
    const auto metadata = load_object<Metadata>(file, offset + sizeof(PageHeader));
    if (!is_valid(metadata) || (offset != 0 && offset != metadata.page_size)) continue;
    if (!newest || metadata.transaction_id > newest->transaction_id) newest = metadata;
  }
  if (!newest) throw std::runtime_error("the database has no valid metadata page");
  return *newest;
}

class Database {
 public:
  using Visitor = std::function<void(ByteView key, ByteView value)>;

  explicit Database(ByteView file) : file_(file), metadata_(find_metadata(file)) {}

  /// Calls `visit` for each pair of the top-level bucket `name`, in key order.
  void visit_bucket(std::string_view name, const Visitor& visit) const {
    const auto visit_if_named = [&](ByteView key, ByteView bucket) {
      if (to_text(key) != name) return;
      const uint64_t root_page = load_object<BucketHeader>(bucket, 0).root_page;
      visit_page(root_page == 0 ? bucket.subspan(sizeof(BucketHeader)) : get_page(root_page), 0,
                 visit);
    };
    visit_page(get_page(metadata_.root.root_page), 0, visit_if_named);
  }

 private:
  ByteView get_page(uint64_t page_id) const {
    const size_t offset = page_id * metadata_.page_size;
    const auto header = load_object<PageHeader>(file_, offset);
    if (header.id != page_id) {
      throw std::runtime_error(fmt::format("database page {} has id {}", page_id, header.id));
    }
    return get_slice(file_, offset, (size_t{header.overflow_count} + 1) * metadata_.page_size);
  }

  // NOLINTNEXTLINE(misc-no-recursion): bounded by kMaxTreeDepth.
  void visit_page(ByteView page, int depth, const Visitor& visit) const {
    const auto header = load_object<PageHeader>(page, 0);
    if (depth > kMaxTreeDepth || (header.type != kBranchPage && header.type != kLeafPage)) {
      throw std::runtime_error(
          fmt::format("database page {} has type={} at depth={}", header.id, header.type, depth));
    }
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    for (size_t index = 0; index < header.element_count; ++index) {
      const size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header.type == kBranchPage) {
        visit_page(get_page(load_object<BranchElement>(page, offset).child_page), depth + 1, visit);
        continue;
      }
      const auto element = load_object<LeafElement>(page, offset);
      const size_t key_offset = offset + element.key_offset;
      visit(get_slice(page, key_offset, element.key_size),
            get_slice(page, key_offset + element.key_size, element.value_size));
    }
  }

  ByteView file_;
  Metadata metadata_;
};

}  // namespace

MemberContents parse_database(ByteView database) {
  const Database buckets(database);
  MemberContents contents;
  buckets.visit_bucket("meta", [&](ByteView key, ByteView value) {
    if (to_text(key) != "consistent_index") return;
    contents.index = __builtin_bswap64(load_object<uint64_t>(value, 0));
  });
  // This bucket holds every uncompacted change, in order of revision.
  buckets.visit_bucket("key", [&](ByteView revision, ByteView value) {
    etcd::KeyValue pair;
    if (!pair.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
      throw std::runtime_error("the database holds a malformed key-value pair");
    }
    contents.keys.erase(pair.key());
    if (revision.size() != kTombstoneKeySize) contents.keys.emplace(pair.key(), pair.value());
  });
  return contents;
}

}  // namespace talvik
