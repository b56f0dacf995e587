#include "offline/reader/luminosity/trigger_files.h"

#include "base/file_replacement.h"
#include "base/posix_file_system.h"
#include "fixture.h"

namespace talvik {
namespace {

class TriggerFilesTest : public RecordedRunTest {
 protected:
  void write_block(const std::string& node_directory, EventNumber end_event,
                   std::vector<uint32_t> time_offsets) {
    TriggerChunk chunk{.run = 1,
                       .interval = {.end_time = 1s, .end_event = end_event},
                       .time_offsets = std::move(time_offsets),
                       .ends_luminosity_block = true};
    chunk.replaces_damage = chunk.time_offsets.empty();
    Bytes contents;
    append_trigger_chunk(contents, chunk);
    replace_file(*create_file_system(directory_),
                 node_directory + "/" + get_trigger_record_path(1, 0), contents);
  }

  std::vector<uint32_t> read_time_offsets() const {
    return TriggerFiles(open_data_directory(directory_), 1, {})
        .read_file(0)
        .chunks.at(0)
        .time_offsets;
  }
};

TEST_F(TriggerFilesTest, prefer_the_file_with_the_most_times) {
  write_block("trigger-0", 2, {});
  write_block("storage-0/triggers", 2, {});
  write_block("storage-1/triggers", 2, {10, 20});
  EXPECT_EQ(read_time_offsets(), (std::vector<uint32_t>{10, 20}));
}

TEST_F(TriggerFilesTest, ignore_the_times_of_other_events) {
  write_block("trigger-0", 2, {});
  write_block("storage-0/triggers", 3, {10, 20, 30});
  EXPECT_TRUE(read_time_offsets().empty());
}

}  // namespace
}  // namespace talvik
