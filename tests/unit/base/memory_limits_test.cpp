#include "base/memory_limits.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "base/shared_memory.h"
#include "node/spare_memory.h"

namespace talvik {
namespace {

class MemoryLimitsTest : public testing::Test {
 protected:
  MemoryLimitsTest() {
    write_file("proc/meminfo", "MemTotal: 1000000 kB\nMemFree: 1 kB\nMemAvailable: 800000 kB\n");
  }

  ~MemoryLimitsTest() override { std::filesystem::remove_all(root); }

  void write_file(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  }

  void write_cgroup(uint64_t used_bytes) const {
    write_file("proc/self/cgroup", "0::/system.slice/talvik.service\n");
    write_file("sys/fs/cgroup/system.slice/talvik.service/memory.max", "max\n");
    write_file("sys/fs/cgroup/system.slice/memory.max", "100000000\n");
    write_file("sys/fs/cgroup/system.slice/memory.current", std::to_string(used_bytes));
    write_file("sys/fs/cgroup/system.slice/memory.stat",
               "file 30000000\nshmem 20000000\ninactive_file 7000000\nactive_file 3000000\n");
  }

  std::filesystem::path root =
      std::filesystem::temp_directory_path() / ("talvik-" + std::to_string(draw_system_random()));
};

TEST_F(MemoryLimitsTest, read_host_and_ancestor_cgroup_without_its_page_cache) {
  write_cgroup(50'000'000);
  const std::vector<MemoryLimit> limits = read_memory_limits(root);
  ASSERT_EQ(limits.size(), 2);
  EXPECT_EQ(limits[0].total_bytes, 1'024'000'000);
  EXPECT_EQ(limits[0].available_bytes, 819'200'000);
  EXPECT_EQ(limits[1].total_bytes, 100'000'000);
  EXPECT_EQ(limits[1].available_bytes, 60'000'000);
}

TEST_F(MemoryLimitsTest, read_cgroup_of_version_1) {
  write_file("proc/self/cgroup", "5:devices:/\n4:memory:/talvik\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("sys/fs/cgroup/memory/talvik/memory.limit_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/talvik/memory.usage_in_bytes", "4000\n");
  write_file("sys/fs/cgroup/memory/talvik/memory.stat", "active_file 1\ntotal_active_file 500\n");
  const std::vector<MemoryLimit> limits = read_memory_limits(root);
  ASSERT_EQ(limits.size(), 2);
  EXPECT_EQ(limits[1].available_bytes, 1500);
}

TEST_F(MemoryLimitsTest, allocate_only_while_a_quarter_of_each_limit_stays_available) {
  const SharedMemory memory = SharedMemory::create_memory("test", 8 << 20);
  const auto measure_allocated_bytes = [&] {
    struct stat status {};
    fstat(memory.get_descriptor(), &status);
    return status.st_blocks * 512;
  };
  SpareMemory spare(root);
  write_cgroup(80'000'000);
  EXPECT_TRUE(spare.allocate_pages(memory.get_bytes().first(4 << 20)));
  EXPECT_EQ(measure_allocated_bytes(), 4 << 20);
  write_cgroup(84'000'000);
  EXPECT_FALSE(spare.allocate_pages(memory.get_bytes().subspan(4 << 20)));
  write_cgroup(0);
  write_file("proc/meminfo", "MemTotal: 1000000 kB\nMemAvailable: 250000 kB\n");
  EXPECT_FALSE(spare.allocate_pages(memory.get_bytes().subspan(4 << 20)));

  memory.get_bytes()[99] = 1;
  spare.release_pages(memory.get_bytes().subspan(100));
  EXPECT_LE(measure_allocated_bytes(), 2 << 20);
  EXPECT_EQ(memory.get_bytes()[99], 1);
}

}  // namespace
}  // namespace talvik
