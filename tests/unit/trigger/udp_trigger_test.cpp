// The example's trigger plug-in, with a socket of the test as its detector.
#include <gtest/gtest.h>

#include "../../../examples/udp_detector/detector_address.cpp"  // NOLINT(bugprone-suspicious-include)
#include "../../../examples/udp_detector/udp_trigger.cpp"  // NOLINT(bugprone-suspicious-include)

namespace udp_detector {
namespace {

constexpr int kTimeoutMs = 30'000;

/// Returns the next command other than kPing, and sets `peer` to its sender.
Command receive_command(const UdpSocket& socket, sockaddr_in& peer) {
  Command command;
  pollfd descriptor{socket.get_descriptor(), POLLIN};
  while (command.operation == Operation::kPing && poll(&descriptor, 1, kTimeoutMs) == 1)
    socket.receive_datagram(peer, &command, sizeof command);
  return command;
}

bool has_detector_answered(UdpTrigger& trigger) {
  talvik_health health{};
  trigger.get_health(health);
  return health.level != TALVIK_HEALTH_ERROR;
}

TEST(UdpTrigger, RepeatNoStartAfterHealthPollReadsAcknowledgement) {
  const UdpSocket detector;
  const uint16_t port = detector.bind_address(parse_address("127.0.0.1", 0));
  const std::string parameters = nlohmann::json{{"port", port}}.dump();
  UdpTrigger trigger(talvik_trigger_context{.parameters = parameters.c_str()});
  const talvik_trigger_counters counters{};
  const talvik_trigger_transition start{.kind = TALVIK_TRANSITION_START,
                                        .sequence = 1,
                                        .fencing_token = 1,
                                        .run_id = 7,
                                        .counters = &counters};
  ASSERT_EQ(trigger.apply_transition(start, 0), TALVIK_PENDING);
  sockaddr_in peer{};
  const Command command = receive_command(detector, peer);
  ASSERT_EQ(command.operation, Operation::kStart);
  ASSERT_FALSE(has_detector_answered(trigger));

  const Status status{
      .fencing_token = 1, .serial = command.serial, .run_id = 7, .luminosity_block_ns = 1000};
  detector.send_datagram(peer, &status, status.get_size());
  for (int elapsed_ms = 0; !has_detector_answered(trigger); ++elapsed_ms) {
    ASSERT_LT(elapsed_ms, kTimeoutMs);
    poll(nullptr, 0, 1);
  }
  ASSERT_EQ(trigger.apply_transition(start, 0), TALVIK_OK);
  trigger.set_credit_limit(100, 0);
  EXPECT_EQ(receive_command(detector, peer).operation, Operation::kResume);
}

TEST(UdpTrigger, GiveNoCountersWhileCommandsAreLost) {
  const UdpSocket detector;
  const uint16_t port = detector.bind_address(parse_address("127.0.0.1", 0));
  const std::string parameters = nlohmann::json{{"port", port}}.dump();
  UdpTrigger trigger(talvik_trigger_context{.parameters = parameters.c_str()});
  talvik_trigger_counters counters{};
  trigger.apply_transition({.kind = TALVIK_TRANSITION_RESUME,
                            .sequence = 1,
                            .fencing_token = 1,
                            .run_id = 7,
                            .counters = &counters},
                           0);
  sockaddr_in peer{};
  Status status{.fencing_token = 1,
                .serial = receive_command(detector, peer).serial,
                .run_id = 7,
                .luminosity_block_ns = 1000};
  const auto wait_for_counters = [&] {
    detector.send_datagram(peer, &status, status.get_size());
    for (int elapsed_ms = 0; trigger.read_counters(counters, 0) != TALVIK_OK; ++elapsed_ms) {
      ASSERT_LT(elapsed_ms, kTimeoutMs);
      poll(nullptr, 0, 1);
    }
  };
  wait_for_counters();
  for (int count = 0; count < 200; ++count) trigger.set_credit_limit(100, 0);
  detector.send_datagram(peer, &status, status.get_size());
  EXPECT_EQ(trigger.read_counters(counters, 0), TALVIK_PENDING);
  status.serial += 200;
  wait_for_counters();
}

TEST(UdpTrigger, GiveOnlyCountersThatAcknowledgeNewCommand) {
  const UdpSocket detector;
  const uint16_t port = detector.bind_address(parse_address("127.0.0.1", 0));
  const std::string parameters = nlohmann::json{{"port", port}}.dump();
  UdpTrigger trigger(talvik_trigger_context{.parameters = parameters.c_str()});
  talvik_trigger_counters counters{};
  trigger.apply_transition({.kind = TALVIK_TRANSITION_RESUME,
                            .sequence = 1,
                            .fencing_token = 1,
                            .run_id = 7,
                            .counters = &counters},
                           0);
  sockaddr_in peer{};
  Status status{.fencing_token = 1,
                .serial = receive_command(detector, peer).serial,
                .run_id = 7,
                .luminosity_block_ns = 1000};
  status.time_ns = status.clock_ns = 10;
  detector.send_datagram(peer, &status, status.get_size());
  // The unit reports a trigger, and has executed no further command.
  status.time_ns = status.clock_ns = 20;
  status.next_event = status.record_count = 1;
  detector.send_datagram(peer, &status, status.get_size());
  talvik_trigger_record record{};
  for (int elapsed_ms = 0;
       trigger.read_counters(counters, 0), trigger.read_records(&record, 1) == 0; ++elapsed_ms) {
    ASSERT_LT(elapsed_ms, kTimeoutMs);
    poll(nullptr, 0, 1);
  }
  EXPECT_EQ(counters.time_ns, 10);
}

TEST(UdpTrigger, AcknowledgeTransitionWhoseRecordsNeedContinuation) {
  const UdpSocket detector;
  const uint16_t port = detector.bind_address(parse_address("127.0.0.1", 0));
  const std::string parameters = nlohmann::json{{"port", port}}.dump();
  UdpTrigger trigger(talvik_trigger_context{.parameters = parameters.c_str()});
  const talvik_trigger_counters counters{};
  const talvik_trigger_transition resume{.kind = TALVIK_TRANSITION_RESUME,
                                         .sequence = 1,
                                         .fencing_token = 1,
                                         .run_id = 7,
                                         .counters = &counters};
  ASSERT_EQ(trigger.apply_transition(resume, 0), TALVIK_PENDING);
  sockaddr_in peer{};
  Status status{.fencing_token = 1,
                .serial = receive_command(detector, peer).serial,
                .run_id = 7,
                .luminosity_block_ns = 1000,
                .next_event = 2,
                .record_count = 1};
  detector.send_datagram(peer, &status, status.get_size());
  status.serial = 0;
  status.first_record = 1;
  detector.send_datagram(peer, &status, status.get_size());
  for (int elapsed_ms = 0; trigger.apply_transition(resume, 0) != TALVIK_OK; ++elapsed_ms) {
    ASSERT_LT(elapsed_ms, kTimeoutMs);
    poll(nullptr, 0, 1);
  }
}

}  // namespace
}  // namespace udp_detector
