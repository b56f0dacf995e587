#include "roles/storage/intake/payload_receiver.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"

namespace talvik::storage {
namespace {

TEST(PayloadReceiver, disconnect_a_sender_only_once_its_bytes_stop) {
  constexpr size_t kSize = 1 << 20;
  constexpr NodeId kSender{Role::kFilter, 0};
  RecordingTransport transport;
  PayloadReceiver receiver(transport, kSize, 0);
  Time now{1h};
  const auto start_payload = [&](NodeId peer) {
    return receiver.get_target({peer, MessageType::kBatchWrite, {}, kSize}, now).action;
  };
  ASSERT_EQ(start_payload(kSender), PayloadTarget::kReceive);
  ASSERT_EQ(start_payload({Role::kFilter, 1}), PayloadTarget::kDefer);
  for (int count = 0; count < 60; ++count) receiver.advance(transport.payload_time = now += 1s);
  EXPECT_TRUE(transport.disconnected_peers.empty());
  receiver.advance(now + get_transfer_timeout(0));
  EXPECT_EQ(transport.disconnected_peers, std::vector{kSender});
}

}  // namespace
}  // namespace talvik::storage
