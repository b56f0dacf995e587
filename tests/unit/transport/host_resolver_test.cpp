#include "transport/host_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/system.h"

namespace talvik {
namespace {

class HostResolverTest : public testing::Test {
 protected:
  /// Lookups of the host fail while `address` is 0.
  struct NameServer {
    std::atomic<uint32_t> address = 0;
    std::atomic<size_t> lookup_count = 0;
  };

  /// Returns 0 if the host has no known address. Each call advances the resolver's clock by 1 s.
  uint32_t find_address() {
    return resolver_.find_address({"peer", 7}, now_ += 1s).value_or(sockaddr_in{}).sin_addr.s_addr;
  }

  void wait_until(const std::function<bool(uint32_t address)>& predicate) {
    const Time deadline = get_monotonic_time() + 20s;
    while (!predicate(find_address())) {
      ASSERT_LT(get_monotonic_time(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }

  std::shared_ptr<NameServer> server = std::make_shared<NameServer>();

 private:
  HostResolver resolver_{[server = server](const Endpoint&) {
    ++server->lookup_count;
    const uint32_t address = server->address;
    if (address == 0) throw InputError("cannot resolve host=peer");
    return sockaddr_in{.sin_addr = {address}};
  }};
  Time now_;
};

TEST_F(HostResolverTest, follow_address_that_appears_and_changes) {
  wait_until([&](uint32_t) { return server->lookup_count >= 2; });
  EXPECT_EQ(find_address(), 0);
  for (const uint32_t expected : {1, 2}) {
    server->address = expected;
    wait_until([&](uint32_t address) { return address == expected; });
  }
}

TEST_F(HostResolverTest, keep_last_address_while_lookups_fail) {
  server->address = 1;
  wait_until([](uint32_t address) { return address == 1; });
  server->address = 0;
  wait_until(
      [&, count = server->lookup_count + 2](uint32_t) { return server->lookup_count >= count; });
  EXPECT_EQ(find_address(), 1);
}

}  // namespace
}  // namespace talvik
