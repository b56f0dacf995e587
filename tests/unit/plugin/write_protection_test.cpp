#include "plugin/worker/write_protection.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <vector>

#include "base/system.h"

namespace talvik {
namespace {

// Takes all protection keys, so that WriteProtection uses mprotect on any processor.
class WriteProtectionTest : public testing::Test {
 protected:
  WriteProtectionTest() {
    for (int key = pkey_alloc(0, 0); key >= 0; key = pkey_alloc(0, 0)) keys_.push_back(key);
  }
  ~WriteProtectionTest() override {
    for (const int key : keys_) pkey_free(key);
  }

  /// Returns how many of 2,000 calls, `call_interval` apart, find `page_count` pages read-only.
  static int count_protected_calls(size_t page_count, Duration call_interval) {
    const size_t size = page_count * static_cast<size_t>(getpagesize());
    void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    check_system_call(memory != MAP_FAILED, "mmap");
    madvise(memory, size, MADV_NOHUGEPAGE);
    std::memset(memory, 1, size);
    const FileDescriptor zeros(open("/dev/zero", O_RDONLY | O_CLOEXEC));
    WriteProtection protection({static_cast<uint8_t*>(memory), size});
    protection.allow_writes();
    int protected_count = 0;
    for (int index = 0; index < 2000; ++index) {
      if (protection.call_protected(Time{} + index * call_interval,
                                    [&] { return read(zeros.get(), memory, 1) < 0; }))
        ++protected_count;
    }
    munmap(memory, size);
    return protected_count;
  }

 private:
  std::vector<int> keys_;
};

TEST_F(WriteProtectionTest, protect_every_call_of_a_slow_selection) {
  EXPECT_EQ(count_protected_calls(1, 20ms), 2000);
}

// The burst has 1,001 calls if mprotect takes at most 25 us, which is 0.8 ns for each of these
// pages. A busy host only lowers the count.
TEST_F(WriteProtectionTest, protect_fewer_calls_if_many_pages_are_resident) {
  const int protected_count = count_protected_calls(32768, 0ms);
  EXPECT_GT(protected_count, 50);
  EXPECT_LT(protected_count, 1000);
}

}  // namespace
}  // namespace talvik
