#include "etcd/log_transactions.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"

namespace talvik {
namespace {

constexpr const char* kCheckpointKey = "checkpoint";
constexpr const char* kEntryKeyEnd = "entry0";  // The first key after the prefix "entry/".
constexpr int64_t kMaxEntriesPerRead = 64;
constexpr int kMaxSeedOperations = 100;  // etcd's limit is 128.
constexpr size_t kMaxSeedBytes = 1 << 20;
constexpr size_t kVersion4HeadSize = 43;

void add_put(etcd::Transaction& transaction, const std::string& key, std::string value) {
  etcd::Put& put = *transaction.add_on_success()->mutable_put();
  put.set_key(key);
  put.set_value(std::move(value));
}

void add_checked_put(etcd::Transaction& transaction, const std::string& key, ByteView contents) {
  add_put(transaction, key, add_checksum(key, contents));
}

uint32_t compute_checksum(std::string_view key, ByteView contents) {
  return compute_crc32c(contents, compute_crc32c(view_text(key)));
}

etcd::Transaction create_seed_transaction() {
  etcd::Transaction transaction;
  etcd::Condition& condition = *transaction.add_conditions();
  condition.set_key(kHeadKey);
  condition.set_version(0);
  return transaction;
}

std::optional<LogHead> parse_head(const etcd::TransactionResult& result) {
  if (result.results().empty() || result.results(0).get().pairs().empty()) return std::nullopt;
  return decode_head(result.results(0).get().pairs(0).value());
}

bool evaluate_condition(const etcd::Condition& condition, const KeyValueMap& contents) {
  const auto found = contents.find(condition.key());
  if (condition.target() == etcd::Condition::VERSION) return found == contents.end();
  return found != contents.end() && found->second == condition.value();
}

}  // namespace

std::string format_entry_key(uint64_t sequence) { return fmt::format("entry/{:016x}", sequence); }

std::optional<uint64_t> parse_entry_key(std::string_view key) {
  const std::string_view digits = key.substr(key.find('/') + 1);
  uint64_t sequence = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), sequence, 16);
  return key == format_entry_key(sequence) ? std::optional(sequence) : std::nullopt;
}

std::string add_checksum(std::string_view key, ByteView contents) {
  std::string value = to_text(contents);
  value += to_text(encode(compute_checksum(key, contents)));
  return value;
}

std::optional<ByteView> strip_checksum(std::string_view key, std::string_view value) {
  if (value.size() < sizeof(uint32_t)) return std::nullopt;
  const ByteView contents = view_text(value).first(value.size() - sizeof(uint32_t));
  if (decode<uint32_t>(view_text(value).last(sizeof(uint32_t))) != compute_checksum(key, contents))
    return std::nullopt;
  return contents;
}

std::optional<LogHead> decode_head(std::string_view value) {
  const std::optional<ByteView> contents = strip_checksum(kHeadKey, value);
  return contents ? decode<LogHead>(*contents) : std::nullopt;
}

LogHead get_head(const KeyValueMap& contents) {
  const auto head = contents.find(kHeadKey);
  return head == contents.end() ? LogHead{} : decode_head(head->second).value_or(LogHead{});
}

etcd::Transaction build_swap_transaction(const std::string& key, const std::string& expected_value,
                                         ByteView contents) {
  etcd::Transaction transaction;
  etcd::Condition& condition = *transaction.add_conditions();
  condition.set_target(etcd::Condition::VALUE);
  condition.set_key(key);
  condition.set_value(expected_value);
  add_checked_put(transaction, key, contents);
  return transaction;
}

bool is_damaged_label(std::string_view key, std::string_view value) {
  return !strip_checksum(key, value) &&
         std::ranges::any_of(std::array{kClusterKey, kSeedKey}, [&](std::string_view label) {
           return key == label || strip_checksum(label, value);
         });
}

void upgrade_log(KeyValueMap& contents) {
  const auto head = contents.find(kHeadKey);
  if (head == contents.end() || head->second.size() != kVersion4HeadSize) return;
  head->second.resize(encode(LogHead{}).size());  // The newer fields are 0.
  for (auto& [key, value] : contents) value = add_checksum(key, view_text(value));
}

void verify_log(const KeyValueMap& contents) {
  const auto head_value = contents.find(kHeadKey);
  if (head_value == contents.end() || !decode_head(head_value->second))
    throw std::runtime_error("the head is missing or has a wrong checksum");
  const LogHead head = get_head(contents);
  uint64_t sequence = head.first_sequence;
  for (const auto& [key, value] : contents) {
    if (!strip_checksum(key, value))
      throw std::runtime_error(fmt::format("the value of key={} has a wrong checksum", key));
    if (key.starts_with("entry/") && key != format_entry_key(sequence++))
      throw std::runtime_error(fmt::format("key={} is out of sequence", key));
  }
  if (sequence != head.position.sequence + 1 ||
      (head.first_sequence > 1 && !contents.contains(kCheckpointKey))) {
    throw std::runtime_error(
        fmt::format("keys are missing from the log up to sequence={}", head.position.sequence));
  }
}

etcd::Transaction build_write_transaction(const LogWrite& write) {
  etcd::Transaction transaction = build_swap_transaction(
      kHeadKey, add_checksum(kHeadKey, encode(write.expected)), encode(write.next));
  transaction.add_on_failure()->mutable_get()->set_key(kHeadKey);
  // etcd refuses a transaction that puts a key and deletes it too.
  if (!write.entry.empty() && write.next.position.sequence >= write.next.first_sequence) {
    add_checked_put(transaction, format_entry_key(write.next.position.sequence), write.entry);
  }
  if (!write.checkpoint.empty()) add_checked_put(transaction, kCheckpointKey, write.checkpoint);
  if (write.next.first_sequence > write.expected.first_sequence) {
    etcd::KeyRange& trimmed = *transaction.add_on_success()->mutable_remove();
    trimmed.set_key(format_entry_key(write.expected.first_sequence));
    trimmed.set_end(format_entry_key(write.next.first_sequence));
  }
  return transaction;
}

std::optional<LogHead> parse_write_result(const etcd::TransactionResult& result,
                                          const LogHead& next) {
  return result.succeeded() ? next : parse_head(result);
}

etcd::Transaction build_read_transaction(uint64_t from_sequence, bool with_checkpoint) {
  etcd::Transaction transaction;
  transaction.add_on_success()->mutable_get()->set_key(kHeadKey);
  etcd::KeyRange& entries = *transaction.add_on_success()->mutable_get();
  entries.set_key(format_entry_key(from_sequence));
  entries.set_end(kEntryKeyEnd);
  entries.set_limit(kMaxEntriesPerRead);
  transaction.add_on_success()->mutable_get()->set_key(kClusterKey);
  if (with_checkpoint) transaction.add_on_success()->mutable_get()->set_key(kCheckpointKey);
  return transaction;
}

std::optional<LogSnapshot> parse_read_result(const etcd::TransactionResult& result) {
  const std::optional<LogHead> head = parse_head(result);
  if (!head) return std::nullopt;
  LogSnapshot snapshot{.head = *head};
  for (const etcd::OperationResult& operation : result.results()) {
    for (const etcd::KeyValue& pair : operation.get().pairs()) {
      if (pair.key() == kHeadKey || pair.key() == kClusterKey) continue;
      const std::optional<ByteView> contents = strip_checksum(pair.key(), pair.value());
      if (!contents) return std::nullopt;
      Bytes& value =
          pair.key() == kCheckpointKey ? snapshot.checkpoint : snapshot.entries.emplace_back();
      value.assign(contents->begin(), contents->end());
    }
  }
  return snapshot;
}

std::optional<std::string> find_cluster_name(const etcd::TransactionResult& result) {
  for (const etcd::OperationResult& operation : result.results()) {
    for (const etcd::KeyValue& pair : operation.get().pairs()) {
      if (pair.key() != kClusterKey) continue;
      if (const auto name = strip_checksum(kClusterKey, pair.value())) return to_text(*name);
    }
  }
  return std::nullopt;
}

std::vector<etcd::Transaction> build_seed_transactions(const KeyValueMap& contents) {
  std::vector<etcd::Transaction> transactions{create_seed_transaction()};
  for (const auto& [key, value] : contents) {
    if (key == kHeadKey) continue;
    if (transactions.back().on_success_size() >= kMaxSeedOperations ||
        transactions.back().ByteSizeLong() >= kMaxSeedBytes) {
      transactions.push_back(create_seed_transaction());
    }
    add_put(transactions.back(), key, value);
  }
  const auto head = contents.find(kHeadKey);
  add_put(transactions.back(), kHeadKey,
          head == contents.end() ? add_checksum(kHeadKey, encode(LogHead{})) : head->second);
  return transactions;
}

void apply_transaction(const etcd::Transaction& transaction, KeyValueMap& contents) {
  const auto holds = [&](const auto& condition) { return evaluate_condition(condition, contents); };
  if (!std::ranges::all_of(transaction.conditions(), holds)) return;
  for (const etcd::Operation& operation : transaction.on_success()) {
    if (operation.has_put()) contents[operation.put().key()] = operation.put().value();
    const etcd::KeyRange& removed = operation.remove();
    if (removed.key() < removed.end()) {
      contents.erase(contents.lower_bound(removed.key()), contents.lower_bound(removed.end()));
    }
  }
}

}  // namespace talvik
