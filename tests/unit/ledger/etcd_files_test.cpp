// tests/cluster/test_etcd.py covers the files that etcd itself writes.
#include "ledger/etcd_files.h"

#include <gtest/gtest.h>

#include "common/checksum.h"

namespace talvik {
namespace {

class WalBuilder {
 public:
  /// Adds an entry that moves the head from write `index - 1` to write `index`.
  void add_write(uint64_t term, uint64_t index, std::string_view checkpoint = "") {
    const ByteView bytes = view_text(checkpoint);
    etcd::RaftCommand command;
    *command.mutable_transaction() =
        build_write_transaction({.expected = {.write_count = index - 1},
                                 .next = {.write_count = index},
                                 .checkpoint = {bytes.begin(), bytes.end()}});
    etcd::RaftEntry entry;
    entry.set_term(term);
    entry.set_index(index);
    entry.set_data(command.SerializeAsString());
    add_record(etcd::WalRecord::ENTRY, entry.SerializeAsString());
  }

  void add_snapshot(uint64_t term, uint64_t index) {
    etcd::WalSnapshot snapshot;
    snapshot.set_term(term);
    snapshot.set_index(index);
    add_record(etcd::WalRecord::SNAPSHOT, snapshot.SerializeAsString());
  }

  void add_record(etcd::WalRecord::Type type, const std::string& data) {
    if (!data.empty()) crc_ = compute_crc32c(view_text(data), crc_);
    etcd::WalRecord record;
    record.set_type(type);
    record.set_crc(crc_);
    record.set_data(data);
    const uint64_t size = record.ByteSizeLong();
    const uint64_t padding = round_up(size, 8) - size;
    Encoder(file).write(padding == 0 ? size : size | (0x80 | padding) << 56);
    Encoder(file).write_bytes(view_text(record.SerializeAsString() + std::string(padding, '\0')));
  }

  Bytes file;

 private:
  uint32_t crc_ = 0;
};

std::string encode_head(uint64_t write_count) {
  return to_text(encode(LogHead{.write_count = write_count}));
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
  EXPECT_EQ(contents.keys.at("checkpoint"), "new");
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
