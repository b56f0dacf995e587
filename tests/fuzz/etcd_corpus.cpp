#include "etcd/supervisor/recovery_policy.h"
#include "etcd/supervisor/restored_keys.h"
#include "fuzz/corpus.h"
#include "support/wal_builder.h"

namespace talvik::fuzz {
namespace {

constexpr uint32_t kPageSize = 256;

Bytes encode_fields(auto... fields) {
  Bytes bytes;
  (Encoder(bytes).write(fields), ...);
  return bytes;
}

Bytes operator+(Bytes first, const Bytes& second) {
  Encoder(first).write_bytes(second);
  return first;
}

Bytes encode_page_header(uint64_t id, uint16_t type, uint16_t element_count) {
  return encode_fields(id, type, element_count, 0U);
}

Bytes encode_leaf_page(uint64_t id, const std::map<std::string, Bytes>& pairs) {
  constexpr size_t kElementSize = 16;
  Bytes page = encode_page_header(id, 2, pairs.size());
  Bytes data;
  for (size_t remaining_count = pairs.size(); const auto& [key, value] : pairs) {
    const size_t key_offset = remaining_count-- * kElementSize + data.size();
    for (const uint32_t field : {size_t{0}, key_offset, key.size(), value.size()}) {
      Encoder(page).write(field);
    }
    data = data + Bytes(key.begin(), key.end()) + value;
  }
  return page + data;
}

/// Returns a bbolt file with a branch page and an inline bucket; see etcd_database.cpp.
Bytes create_database() {
  const Bytes metadata = encode_fields(0xED0CDAEDU, 2U, kPageSize, 0U, 1UL, 0UL, 0UL, 4UL, 1UL);
  uint64_t hash = 0xcbf29ce484222325ULL;
  for (const uint8_t byte : metadata) hash = (hash ^ byte) * 0x100000001b3ULL;
  etcd::KeyValue pair;
  pair.set_key(kHeadKey);
  pair.set_value(to_text(encode(LogHead{})));
  const std::string text = pair.SerializeAsString();
  const Bytes inline_page = encode_leaf_page(0, {{"consistent_index", encode_fields(1UL << 56)}});
  Bytes file;
  for (Bytes page :
       {encode_page_header(0, 4, 0) + metadata + encode_fields(hash),
        encode_leaf_page(
            1, {{"key", encode_fields(2UL, 0UL)}, {"meta", encode_fields(0UL, 0UL) + inline_page}}),
        encode_page_header(2, 1, 1) + encode_fields(0U, 0U, 3UL),
        encode_leaf_page(3, {{std::string(17, 'r'), Bytes(text.begin(), text.end())}})}) {
    page.resize(kPageSize);
    file = file + page;
  }
  if (!parse_database(file).keys.contains(kHeadKey)) {
    throw std::runtime_error("the database of the corpus has no head");
  }
  return file;
}

Bytes create_wal() {
  WalBuilder wal;
  wal.add_record(etcd::WalRecord::CRC_SEED, "");
  wal.add_snapshot(1, 0);
  for (uint64_t index = 1; index <= 3; ++index) wal.add_write(2, index, "checkpoint");
  wal.add_write(3, 2);
  return wal.file;
}

}  // namespace

Corpus create_etcd_corpus() {
  const SupervisorStatus stopped{
      .nonce = 1, .position = {1, 2, 3}, .highest_generation = 1, .disks = {{0, 1, {5}, 7}}};
  const SupervisorStatus running{
      .plan = GenerationPlan{2, 0, {1, 1, 1}}, .started = true, .voter = true};
  return {{"etcd_files", create_database()},
          {"etcd_files", create_wal()},
          {"etcd_files",
           encode_restored_keys({{kHeadKey, to_text(encode(LogHead{}))}, {"checkpoint", "state"}})},
          {"supervisor", encode(ClusterView{stopped, stopped, stopped})},
          {"supervisor", encode(ClusterView{running, running, stopped})},
          {"supervisor", encode(ClusterView{running, std::nullopt, stopped})}};
}

}  // namespace talvik::fuzz
