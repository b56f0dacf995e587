#include "etcd/supervisor/member_store.h"

#include <gtest/gtest.h>

#include "base/paths.h"
#include "etcd/supervisor/restored_keys.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

class MemberStoreTest : public testing::Test {
 protected:
  ~MemberStoreTest() override { fs::remove_all(root_); }

  static LogHead create_head(uint64_t sequence, LedgerId ledger_id = 7) {
    return {.write_count = sequence,
            .position = {sequence, sequence},
            .first_sequence = sequence + 1,
            .ledger_id = ledger_id};
  }

  /// Adds a directory that has caught up with a log that ends at `head`, and started from `seed`.
  fs::path add_directory(uint64_t generation, const LogHead& head, LogPosition seed = {}) const {
    const StoredLog log{seed,
                        {{kHeadKey, add_checksum(kHeadKey, encode(head))},
                         {"checkpoint", add_checksum("checkpoint", {})}}};
    fs::path path = store_.create_member_directory(generation);
    fs::create_directory(path / "member/snap");
    replace_file(path / "restored-keys", to_text(encode_restored_keys(log.create_seed_keys("a"))));
    replace_file(path / "caught-up", "");
    return path;
  }

  static bool is_set_aside(const fs::path& path) {
    return !exists(path) && exists(path.parent_path() / ("replaced-" + path.filename().string()));
  }

  static fs::path create_root() {
    fs::path root =
        fs::temp_directory_path() / ("talvik-etcd-" + std::to_string(draw_system_random()));
    fs::create_directory(root);
    return root;
  }

  fs::path root_ = create_root();
  MemberStore store_{root_};
};

TEST_F(MemberStoreTest, rank_unwritten_generation_as_its_seed) {
  add_directory(5, create_head(50));
  add_directory(6, LogHead{});
  add_directory(7, create_head(20), {4, 1, 20});
  EXPECT_EQ(get_head(store_.read_log().keys).position, create_head(50).position);
  add_directory(8, create_head(21), {4, 1, 20});
  EXPECT_EQ(get_head(store_.read_log().keys).position, create_head(21).position);
}

TEST_F(MemberStoreTest, prefer_written_restored_log_to_any_earlier_generation) {
  store_.replace_log({{kHeadKey, add_checksum(kHeadKey, encode(create_head(30)))},
                      {"checkpoint", add_checksum("checkpoint", {})}});
  KeyValueMap keys = store_.read_log().create_seed_keys("a");
  const auto store_generation = [&] {
    replace_file(store_.create_member_directory(5) / "restored-keys",
                 to_text(encode_restored_keys(keys)));
  };
  add_directory(9000, create_head(50));  // Its clock was ahead.
  store_generation();
  EXPECT_EQ(get_head(store_.read_log().keys).position, create_head(50).position);
  keys[kHeadKey] = add_checksum(kHeadKey, encode(create_head(31)));
  store_generation();
  EXPECT_EQ(get_head(store_.read_log().keys).position, create_head(31).position);
}

TEST_F(MemberStoreTest, remove_only_superseded_logs) {
  LogHead fork = create_head(30);
  ++fork.position.chain_hash;
  const fs::path damaged = add_directory(5, create_head(10));
  replace_file(damaged / "restored-keys", "damaged");
  const std::array kept{damaged, add_directory(5, create_head(31)), add_directory(5, fork),
                        add_directory(5, create_head(10, 8))};
  // Within the generation, a longer log has only uncommitted entries in addition.
  const std::array removed{add_directory(5, create_head(30)), add_directory(5, create_head(10, 0)),
                           add_directory(6, create_head(31))};
  store_.retire_old_directories(add_directory(6, create_head(30)), create_head(30));
  for (const fs::path& path : kept) EXPECT_TRUE(is_set_aside(path)) << path;
  for (const fs::path& path : removed) EXPECT_FALSE(exists(path) || is_set_aside(path)) << path;
}

TEST_F(MemberStoreTest, prefer_own_log_after_joining_an_empty_generation) {
  add_directory(5, create_head(50));
  store_.retire_old_directories(add_directory(6, LogHead{}), LogHead{});
  EXPECT_EQ(get_head(store_.read_log().keys).position, create_head(50).position);
}

TEST_F(MemberStoreTest, reject_write_that_was_prepared_before_a_cold_start) {
  add_directory(5, create_head(50));
  const StoredLog log = store_.read_log();
  KeyValueMap keys = log.create_seed_keys("a");
  LogWrite write{.expected = get_head(log.keys), .next = create_head(51)};
  apply_transaction(build_write_transaction(write), keys);
  EXPECT_EQ(get_head(keys).write_count, 50);
  write.expected.cold_start_id = get_head(keys).cold_start_id;
  apply_transaction(build_write_transaction(write), keys);
  EXPECT_EQ(get_head(keys).write_count, 51);
}

}  // namespace
}  // namespace talvik
