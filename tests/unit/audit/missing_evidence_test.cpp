// No command reports success for data that it has not seen.
#include "fixture.h"
#include "offline/scan/data_source.h"
#include "offline/transfer/run_copy.h"

namespace talvik {
namespace {

using MissingEvidenceTest = RecordedRunTest;

TEST_F(MissingEvidenceTest, fail_the_audit_if_the_archives_lack_the_last_run) {
  run_.write_files(directory_);
  DataSource source = open_local_source(directory_);
  source.last_run = 2;
  const std::vector<std::string> errors = create_report(source, {})["audit"]["errors"];
  EXPECT_THAT(errors, match_error("the outcome log has run=2"));
  EXPECT_TRUE(create_report(source, {.runs = {1}})["audit"]["ok"].get<bool>());
}

TEST_F(MissingEvidenceTest, refuse_the_copy_of_another_history_of_the_run) {
  run_.write_files(directory_);
  copy_and_audit_run(open_data_directory(directory_), 1, root_ / "copy");
  RunShape shape = create_shape();
  shape.luminosity_block_size = 90;
  RecordedRun(shape).write_files(directory_);
  EXPECT_THAT([&] { copy_and_audit_run(open_data_directory(directory_), 1, root_ / "copy"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("other luminosity blocks")));
}

}  // namespace
}  // namespace talvik
