// A destination that has only some luminosity blocks of a run.
#include "base/checksum.h"
#include "fixture.h"
#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/output_file.h"
#include "offline/transfer/transfer.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class OpenTransferTest : public RecordedRunTest {
 protected:
  OpenTransferTest() {
    run_.write_files(directory_);
    TransferOptions options{.destinations = {destination_}};
    options.submit_command = [](const Command& /*command*/) {};
    options.print_progress = options.print_error = [](const std::string& /*text*/) {};
    EXPECT_TRUE(transfer_runs(open_data_directory(directory_), options));
    remove(run_directory_.get_completion_path());
    remove_all(run_directory_.get_records_path());
  }

  std::filesystem::path write_raw_file(SourceId source, int64_t trigger_time_ns) const {
    FragmentHeader header{.trigger_time_ns = trigger_time_ns, .run = 1, .source = source};
    header.checksum = compute_fragment_checksum(header);
    RawBatchGroup batches;
    batches.contents = {.source = source, .hash = compute_crc64(view_object(header))};
    std::filesystem::path path = get_raw_file_path(run_directory_, batches);
    create_directories(path.parent_path());
    write_new_file(path, view_object(header));
    return path;
  }

  std::filesystem::path destination_ = root_ / "destination";
  RunDirectory run_directory_{destination_, 1};
};

TEST_F(OpenTransferTest, read_raw_fragments_without_the_records_of_their_run) {
  flip_byte(write_raw_file(2, 1), 0);
  for (const int64_t time_ns : {30, 10, 20}) write_raw_file(1, time_ns);
  write_raw_file(10, 5);
  const auto reader = RunReader(destination_, 1).open_raw_fragments();
  const auto read_fragment = [&] { return reader->read_fragment(); };
  for (const int64_t time_ns : {10, 20, 30})
    EXPECT_EQ(read_fragment().value().trigger_time_ns, time_ns);
  EXPECT_THAT(read_fragment, ThrowsMessage<std::runtime_error>(HasSubstr("is damaged")));
  EXPECT_EQ(read_fragment().value().source, 10);
  EXPECT_THAT(read_fragment, ThrowsMessage<InputError>(HasSubstr("no complete transfer")));
  EXPECT_FALSE(read_fragment());
}

TEST_F(OpenTransferTest, read_the_intact_part_of_a_lost_raw_batch) {
  const std::filesystem::path path = write_raw_file(1, 10);
  rename(path, std::filesystem::path(path).replace_extension(".lost"));
  const auto reader = RunReader(destination_, 1).open_raw_fragments();
  EXPECT_THAT([&] { reader->read_fragment(); },
              ThrowsMessage<std::runtime_error>(
                  HasSubstr(".tvf was lost before the transfer, except for 1")));
  EXPECT_EQ(reader->read_fragment().value().trigger_time_ns, 10);
}

}  // namespace
}  // namespace talvik
