#include "transport/listener_probe.h"

#include "support/loop_runner.h"
#include "support/reserved_port.h"
#include "transport/sockets.h"

namespace talvik {
namespace {

TEST(ListenerProbeTest, report_a_closed_port_but_not_a_listener_that_accepts_nothing) {
  LoopRunner runner;
  const ReservedPort port;
  const sockaddr_in address = resolve_endpoint({.port = port.get_port()});
  const auto is_refused = [&] {
    bool has_refusal = false;
    ListenerProbe probe(runner.get_loop(), start_connection(address, address, {}),
                        [&] { has_refusal = true; });
    runner.wait_until([&] { return !probe.is_pending(); });
    return has_refusal;
  };
  EXPECT_TRUE(is_refused());
  ASSERT_EQ(listen(port.get_descriptor(), 1), 0);
  EXPECT_FALSE(is_refused());
}

}  // namespace
}  // namespace talvik
