#include "etcd/supervisor/restored_keys.h"

#include "format/record_file.h"

namespace talvik {
namespace {

constexpr RecordFormat kRestoredKeysFormat{0x4b564c54, 1};  // "TLVK"

struct StoredKey {
  std::string key;
  std::string value;
  TALVIK_FIELDS(key, value)
};

}  // namespace

Bytes encode_restored_keys(const KeyValueMap& keys) {
  std::vector<StoredKey> pairs;
  for (const auto& [key, value] : keys) pairs.push_back({key, value});
  Bytes file;
  append_record(file, kRestoredKeysFormat, encode(pairs));
  return file;
}

MemberContents parse_restored_keys(ByteView file) {
  const std::optional<ByteView> body = read_record(file, kRestoredKeysFormat);
  const auto pairs = body ? decode<std::vector<StoredKey>>(*body) : std::nullopt;
  if (!pairs) throw std::runtime_error("the restored keys are damaged");
  MemberContents contents{.term = 1};
  for (const StoredKey& pair : *pairs) contents.keys[pair.key] = pair.value;
  return contents;
}

}  // namespace talvik
