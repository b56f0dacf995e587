#include "runtime/posix_disk.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "roles/storage/disk/file_io.h"
#include "roles/storage/intake/buffer_pool.h"
#include "runtime/event_loop.h"

static bool has_fallocate = true;

/// Replaces the C library's function in this program.
extern "C" int fallocate(int descriptor, int mode, off_t offset, off_t size) {  // NOLINT
  if (has_fallocate)
    return static_cast<int>(syscall(SYS_fallocate, descriptor, mode, offset, size));
  errno = EOPNOTSUPP;
  return -1;
}

namespace talvik {
namespace {

class PosixDiskTest : public testing::Test {
 protected:
  ~PosixDiskTest() override {
    has_fallocate = true;
    std::filesystem::remove_all(directory);
  }
  std::filesystem::path directory = std::filesystem::temp_directory_path() /
                                    ("talvik-disk-" + std::to_string(draw_system_random()));
};

TEST_F(PosixDiskTest, read_direct_write_around_punched_hole) {
  const auto disk = create_file_system(directory / "node");
  disk->create_directories("a/b");
  const auto buffer = storage::BufferPool(1 << 20).acquire_buffer(3 * kDirectIoAlignment);
  std::fill_n(buffer->data, buffer->size, 7);
  disk->open_file("a/b/file", OpenMode::kCreateDirect)->write(0, buffer->get_view());
  disk->rename_file("a/b/file", "a/file");
  EXPECT_THAT(disk->list_directory("a"), testing::ElementsAre("b", "file"));
  EXPECT_EQ(storage::open_existing_file(*disk, "a/b/file"), nullptr);

  const auto file = disk->open_file("a/file", OpenMode::kExisting);
  file->punch_hole(kDirectIoAlignment, kDirectIoAlignment);
  file->sync();
  file->drop_cache();
  Bytes expected(buffer->size, 7);
  std::fill_n(&expected[kDirectIoAlignment], kDirectIoAlignment, 0);
  EXPECT_EQ(read_range(*file, 0, UINT64_MAX), expected);
}

TEST_F(PosixDiskTest, write_zeros_where_the_file_system_cannot_punch_holes) {
  has_fallocate = false;
  constexpr size_t kSize = 3 << 20;
  const auto file = create_file_system(directory)->open_file("file");
  Bytes expected(kSize, 7);
  file->write(0, expected);
  file->punch_hole(100, kSize - 300);
  file->punch_hole(kSize - 100, 5000);
  file->allocate(kSize + 10);
  std::fill_n(&expected[100], kSize - 300, 0);
  std::fill_n(&expected[kSize - 100], 100, 0);
  expected.resize(kSize + 10);
  EXPECT_TRUE(read_range(*file, 0, UINT64_MAX) == expected);
}

TEST_F(PosixDiskTest, complete_jobs_in_order_with_their_errors) {
  EventLoop loop;
  const auto queue = create_disk_queue(directory, loop);
  std::vector<std::error_code> errors;
  for (const OpenMode mode : {OpenMode::kExisting, OpenMode::kCreate, OpenMode::kExisting}) {
    queue->submit([mode](FileSystem& disk) { disk.open_file("file", mode); },
                  [&](std::error_code error, Time /*now*/) {
                    errors.push_back(error);
                    if (errors.size() == 3) loop.stop();
                  });
  }
  loop.run();
  EXPECT_EQ(errors[0], std::errc::no_such_file_or_directory);
  EXPECT_FALSE(errors[1] || errors[2]);
}

}  // namespace
}  // namespace talvik
