#include "fixture.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"

namespace talvik {
namespace {

using testing::IsEmpty;

/// The luminosity blocks 0 to 3 have 100 events each, and block 4 has only live time.
class LuminosityAuditTest : public RecordedRunTest {
 protected:
  void add_record(LedgerRecord record) {
    run_.entries.front().records.push_back(std::move(record));
  }

  void change_prescale(uint32_t block, EventNumber first_event, double prescale) {
    add_record(PrescaleChange{1, block, {{0, prescale}}});
    add_record(PrescaleStart{1, first_event});
  }

  std::vector<LuminosityBlockRange> list_good_blocks() const {
    return find_good_blocks(RunReader(directory_, 1), {.max_error_fraction = 1});
  }
};

TEST_F(LuminosityAuditTest, require_prescales_to_start_with_their_block) {
  change_prescale(1, kFirstEvent + 100, 1);
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(list_good_blocks(), (std::vector<LuminosityBlockRange>{{0, 4}}));
  change_prescale(2, kFirstEvent + 238, 1);
  EXPECT_THAT(write_and_audit(), match_error("luminosity_block=2 begins at event=5000000200"));
  EXPECT_EQ(list_good_blocks(), (std::vector<LuminosityBlockRange>{{0, 1}, {3, 4}}));
}

TEST_F(LuminosityAuditTest, detect_change_that_never_starts) {
  add_record(PrescaleChange{1, 3, {{0, 1}}});
  EXPECT_THAT(write_and_audit(), match_error("luminosity_block=3 begins at"));
}

TEST_F(LuminosityAuditTest, detect_event_kept_by_disabled_path) {
  change_prescale(1, kFirstEvent + 100, 0);
  EXPECT_THAT(write_and_audit(), match_error("is kept against the prescales"));
}

TEST_F(LuminosityAuditTest, detect_path_counts_that_differ_from_outcomes) {
  add_record(PathCounts{1, 1, pack_path_counts(std::array{PathCount{1, 1}})});
  add_record(PathCounts{1, 4, pack_path_counts(std::array{PathCount{50, 0}})});
  const std::vector<std::string> errors = write_and_audit();
  EXPECT_THAT(errors, match_error("luminosity_block=1: path=jet"));
  EXPECT_THAT(errors, match_error("luminosity_block=4: path=jet has fired=50"));
}

TEST_F(LuminosityAuditTest, warn_of_events_that_an_earlier_release_moved_between_blocks) {
  add_record(PathCounts{1, 2, pack_path_counts(std::array{PathCount{1, 1}})});
  add_record(TriggerRestart{1, true, kFirstEvent + 200, kFirstEvent + 250, kFirstEvent + 250});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_THAT(audit_files()["warnings"].get<std::vector<std::string>>(),
              match_error("luminosity_block=2: path=jet"));
  EXPECT_EQ(list_good_blocks(), (std::vector<LuminosityBlockRange>{{0, 0}, {3, 4}}));
}

}  // namespace
}  // namespace talvik
