#include "fixture.h"
#include "offline/reader/ledger.h"
#include "offline/reader/run_index_reader.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LedgerIdentityTest : public RecordedRunTest {
 protected:
  /// Writes an archive of `entry_count` entries. `ledger_id` is 0 before version 5, where only the
  /// `incarnation` of a storage node differs. If `is_retired`, run 1 and its file are retired.
  void write_ledger(uint16_t node, LedgerId ledger_id, uint64_t incarnation, size_t entry_count,
                    bool is_retired = false) const {
    std::vector<LedgerEntry> entries(std::max<size_t>(entry_count, 2 * kLedgerFileEntries));
    if (ledger_id != 0) entries[0].records = {LedgerIdentity{ledger_id}};
    entries[1].records = {StorageChange{0, true, incarnation}, RunStart{.run = 1}};
    entries[kLedgerFileEntries].records = {RunStart{.run = 2}, RunCheckpoint{2}};
    if (is_retired) entries[kLedgerFileEntries + 1].records = {RunRetirement{1}};
    entries.resize(entry_count);
    const std::filesystem::path path = directory_ / get_node_directory_name({Role::kStorage, node});
    write_archive(path, entries);
    if (is_retired) std::filesystem::remove(path / get_ledger_file_path(0));
  }

  Ledger open_ledger() const { return Ledger(open_data_directory(directory_)); }
};

TEST_F(LedgerIdentityTest, accept_only_archives_that_the_longest_one_continues) {
  for (const bool is_retired : {false, true}) {
    for (const LedgerId ledger_id : {0, 7}) {
      for (const size_t entry_count : {size_t{10}, kLedgerFileEntries, kLedgerFileEntries + 1}) {
        SCOPED_TRACE(testing::Message() << is_retired << " " << ledger_id << " " << entry_count);
        write_ledger(0, ledger_id, 100, entry_count);
        write_ledger(1, ledger_id, 100, 1500, is_retired);
        EXPECT_EQ(open_ledger().get_summary().position.sequence, 1500);
        for (const LedgerId other_id : {0, 8}) {
          write_ledger(0, other_id, 200, entry_count);
          EXPECT_THAT([this] { open_ledger(); }, ThrowsMessage<std::runtime_error>(testing::AllOf(
                                                     HasSubstr("storage:0"), HasSubstr("storage:1"),
                                                     HasSubstr("not of one history"))));
        }
      }
    }
  }
}

TEST_F(LedgerIdentityTest, refuse_ledger_of_next_release) {
  // The first entry of the next release is in the last file, or in an earlier one.
  for (const size_t entry_count : {size_t{20}, 2 * kLedgerFileEntries}) {
    std::vector<LedgerEntry> entries(entry_count);
    for (LedgerEntry& entry : std::span(entries).subspan(10)) entry.version = kLedgerVersion + 1;
    for (const uint16_t node : {0, 1})
      write_archive(directory_ / get_node_directory_name({Role::kStorage, node}), entries);
    EXPECT_THAT([this] { open_ledger(); },
                ThrowsMessage<std::runtime_error>(HasSubstr("install the newer build")));
  }
}

TEST_F(LedgerIdentityTest, refuse_ledger_of_next_release_although_one_archive_ends_before_it) {
  std::vector<LedgerEntry> entries(10);
  write_archive(directory_ / get_node_directory_name({Role::kStorage, 0}), entries);
  entries.emplace_back().version = kLedgerVersion + 1;
  write_archive(directory_ / get_node_directory_name({Role::kStorage, 1}), entries);
  EXPECT_THAT([this] { open_ledger(); },
              ThrowsMessage<InputError>(HasSubstr("install the newer build")));
}

TEST_F(LedgerIdentityTest, refuse_fork_with_the_same_identity) {
  write_ledger(0, 7, 100, 10);
  write_ledger(1, 7, 200, 1500);
  EXPECT_THROW(open_ledger(), std::runtime_error);
}

TEST_F(LedgerIdentityTest, continue_only_an_earlier_summary_of_the_same_history) {
  constexpr std::array<size_t, 4> kEntryCounts{10, kLedgerFileEntries, 1100, 1500};
  for (const uint64_t incarnation : {100, 200}) {
    for (const size_t earlier_count : kEntryCounts) {
      std::filesystem::remove_all(directory_ / get_node_directory_name({Role::kStorage, 0}));
      write_ledger(0, 7, incarnation, earlier_count);
      const LedgerSummary earlier = open_ledger().get_summary();
      for (const size_t entry_count : kEntryCounts) {
        std::filesystem::remove_all(directory_ / get_node_directory_name({Role::kStorage, 0}));
        write_ledger(0, 7, 100, entry_count);
        const Ledger ledger(open_data_directory(directory_), Ledger::OnConflict::kThrow, &earlier);
        EXPECT_EQ(encode(ledger.get_summary()), encode(open_ledger().get_summary()))
            << "earlier_count=" << earlier_count << " entry_count=" << entry_count;
      }
    }
  }
}

TEST_F(LedgerIdentityTest, read_nothing_of_a_ledger_that_replaced_the_snapshot) {
  write_ledger(0, 7, 100, 10);
  const Ledger first = open_ledger();
  RunIndexReader reader;
  reader.build_index(first, 1);
  for (const size_t entry_count : {5, 20}) {
    write_ledger(0, 8, 200, entry_count);
    EXPECT_THROW(first.read_entries(1), std::runtime_error);
    EXPECT_FALSE(open_ledger().is_consistent_with(first.get_summary()));
  }
  EXPECT_THROW(reader.build_index(open_ledger(), 1), std::runtime_error);
}

}  // namespace
}  // namespace talvik
