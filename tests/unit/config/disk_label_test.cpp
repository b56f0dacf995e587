#include "config/disk_label.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "base/disk_id.h"
#include "base/paths.h"
#include "base/system.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

class DiskLabelTest : public testing::Test {
 protected:
  DiskLabelTest() { fs::create_directory(directory_); }
  ~DiskLabelTest() override { fs::remove_all(directory_); }

  uint64_t read_disk_id() const { return read_disk_label(directory_).value().disk_id; }

  fs::path directory_ =
      fs::temp_directory_path() / ("talvik-label-" + std::to_string(draw_system_random()));
  fs::path path_ = directory_ / kDiskLabelName;
};

TEST_F(DiskLabelTest, give_a_copy_another_id_in_a_directory_of_the_same_creation_time) {
  struct statx status {};
  ASSERT_EQ(statx(AT_FDCWD, directory_.c_str(), 0, STATX_BTIME, &status), 0);
  if ((status.stx_mask & STATX_BTIME) == 0) GTEST_SKIP() << "the file system has no creation time";
  constexpr uint64_t kDiskId = 0x0123456789abcdef;
  write_disk_label(directory_, {.owner = "etcd:0 of cluster test", .disk_id = kDiskId});
  ASSERT_EQ(read_disk_id(), kDiskId);
  std::this_thread::sleep_for(30ms);  // The kernel's clock for files ticks at least every 10 ms.
  replace_file(path_, read_file_if_exists(path_).value());
  EXPECT_NE(read_disk_id(), kDiskId);
  EXPECT_TRUE(have_same_origin(read_disk_id(), kDiskId));
}

TEST_F(DiskLabelTest, keep_the_id_of_a_label_of_version_6_in_the_upgrade) {
  replace_file(path_, "etcd:0 of cluster test\nledger version 6\ndisk 0123456789abcdef\n");
  const DiskLabel released = read_disk_label(directory_).value();
  write_disk_label(directory_, released);
  EXPECT_GT(read_disk_label(directory_).value().ledger_version, 6);
  EXPECT_EQ(read_disk_id(), released.disk_id);
}

}  // namespace
}  // namespace talvik
