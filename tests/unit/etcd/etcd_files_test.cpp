// tests/cluster/test_etcd.py covers the files that etcd itself writes.
#include "etcd/supervisor/etcd_files.h"

#include <gtest/gtest.h>

#include "etcd/supervisor/restored_keys.h"
#include "support/wal_builder.h"

namespace talvik {
namespace {

std::string encode_head(uint64_t write_count) {
  return add_checksum(kHeadKey, encode(LogHead{.write_count = write_count}));
}

MemberContents replay_from(uint64_t applied_index, const std::vector<ByteView>& files) {
  MemberContents contents{.index = applied_index, .keys = {{kHeadKey, encode_head(applied_index)}}};
  replay_wal(files, contents);
  EXPECT_EQ(contents.keys.at(kHeadKey), encode_head(contents.index));
  return contents;
}

TEST(EtcdWal, replace_the_entries_that_a_later_leader_overwrote) {
  WalBuilder wal;
  for (uint64_t index = 1; index <= 5; ++index) wal.add_write(2, index, "old");
  wal.add_write(3, 3, "new");
  const MemberContents contents = replay_from(1, {wal.file});
  EXPECT_EQ(contents.index, 3);
  EXPECT_EQ(contents.term, 3);
  EXPECT_EQ(contents.keys.at("checkpoint"), add_checksum("checkpoint", view_text("new")));
}

TEST(EtcdWal, continue_across_files_and_after_purged_ones) {
  WalBuilder wal;
  wal.add_write(2, 1);
  Bytes first = std::exchange(wal.file, {});
  first.resize(first.size() + 100);
  wal.add_record(etcd::WalRecord::CRC_SEED, "");
  wal.add_write(2, 2);
  EXPECT_EQ(replay_from(0, {first, wal.file}).index, 2);
  EXPECT_EQ(replay_from(1, {wal.file}).index, 2);
  EXPECT_EQ(replay_from(0, {wal.file}).index, 0);
}

TEST(EtcdWal, take_the_term_of_a_received_snapshot) {
  WalBuilder wal;
  for (uint64_t index = 1; index <= 6; ++index) wal.add_write(2, index);
  wal.add_snapshot(4, 5);
  const MemberContents contents = replay_from(5, {wal.file});
  EXPECT_EQ(contents.index, 5);
  EXPECT_EQ(contents.term, 4);
}

TEST(EtcdWal, end_before_a_torn_or_corrupt_record) {
  WalBuilder wal;
  wal.add_write(2, 1);
  const size_t intact_size = wal.file.size();
  wal.add_write(2, 2);
  for (size_t size = intact_size; size < wal.file.size(); ++size) {
    EXPECT_EQ(replay_from(0, {ByteView(wal.file).first(size)}).index, 1);
  }
  wal.add_write(2, 3);
  wal.file[intact_size + 50] ^= 1;
  EXPECT_EQ(replay_from(0, {wal.file}).index, 1);
}

TEST(EtcdDatabase, refuse_a_file_without_valid_metadata) {
  for (const size_t size : {0, 10, 16384}) {
    EXPECT_THROW(parse_database(Bytes(size, 0xED)), std::runtime_error);
  }
}

TEST(RestoredKeys, refuse_a_torn_file) {
  const KeyValueMap keys{{kHeadKey, encode_head(8)}};
  Bytes file = encode_restored_keys(keys);
  EXPECT_EQ(parse_restored_keys(file).keys, keys);
  file.pop_back();
  EXPECT_THROW(parse_restored_keys(file), std::runtime_error);
}

/// Returns a log with the entries 2 and 3 and a checkpoint.
KeyValueMap create_trimmed_log() {
  KeyValueMap keys{{kHeadKey, encode_head(0)}};
  LogHead head;
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    const LogHead next{.write_count = sequence,
                       .position = {sequence},
                       .first_sequence = std::max<uint64_t>(sequence - 1, 1)};
    apply_transaction(build_write_transaction({std::exchange(head, next), next, {1, 2}, {3}}),
                      keys);
  }
  return keys;
}

TEST(LogTransactions, detect_each_flipped_bit_and_each_missing_key) {
  const KeyValueMap intact = create_trimmed_log();
  ASSERT_EQ(intact.size(), 4);
  EXPECT_NO_THROW(verify_log(intact));
  for (const auto& [key, value] : intact) {
    KeyValueMap others = intact;
    others.erase(key);
    EXPECT_THROW(verify_log(others), std::runtime_error) << key;
    for (size_t bit = 0; bit < 8 * (key.size() + value.size()); ++bit) {
      std::string pair = key + value;
      pair[bit / 8] = static_cast<char>(pair[bit / 8] ^ (1 << (bit % 8)));
      KeyValueMap damaged = others;
      damaged[pair.substr(0, key.size())] = pair.substr(key.size());
      upgrade_log(damaged);
      EXPECT_THROW(verify_log(damaged), std::runtime_error) << key << " bit=" << bit;
    }
  }
}

TEST(LogTransactions, return_no_snapshot_with_a_damaged_value) {
  const KeyValueMap keys = create_trimmed_log();
  for (const bool is_damaged : {false, true}) {
    etcd::TransactionResult result;
    for (const std::string key : {kHeadKey, "checkpoint"}) {
      etcd::KeyValue& pair = *result.add_results()->mutable_get()->add_pairs();
      pair.set_key(key);
      pair.set_value(keys.at(key));
      if (is_damaged && key != kHeadKey) ++pair.mutable_value()->front();
    }
    EXPECT_EQ(parse_read_result(result).value_or(LogSnapshot{}).checkpoint,
              is_damaged ? Bytes{} : Bytes{3});
  }
}

TEST(LogTransactions, seed_the_head_last_and_ignore_delayed_duplicates) {
  KeyValueMap source{{kHeadKey, encode_head(9)}};
  for (int index = 0; index < 250; ++index) source["entry/" + std::to_string(index)] = "value";
  const std::vector<etcd::Transaction> seed = build_seed_transactions(source);
  ASSERT_EQ(seed.size(), 3);
  KeyValueMap copy;
  for (const etcd::Transaction& transaction : seed) {
    EXPECT_FALSE(copy.contains(kHeadKey));
    apply_transaction(transaction, copy);
  }
  EXPECT_EQ(copy, source);
  copy.erase("entry/0");
  apply_transaction(seed.front(), copy);
  EXPECT_FALSE(copy.contains("entry/0"));
}

}  // namespace
}  // namespace talvik
