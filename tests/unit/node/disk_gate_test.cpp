#include "node/disk_gate.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"
#include "wire/manager_messages.h"

namespace talvik {
namespace {

constexpr NodeId kDeposedManager{Role::kManager, 0};
constexpr NodeId kActiveManager{Role::kManager, 1};

struct RecordingNode final : Node {
  void handle_connect(NodeId /*peer*/, Time /*now*/) override {}
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override {}
  bool handle_message(const Frame& frame, Time /*now*/) override {
    senders.push_back(frame.peer);
    return true;
  }
  Time advance(Time /*now*/) override { return kNever; }

  std::vector<NodeId> senders;
};

class DiskGateTest : public testing::Test {
 protected:
  template <class Message>
  void deliver_message(NodeId sender, const Message& message) {
    EXPECT_TRUE(gate_.handle_message({sender, Message::kType, encode(message)}, Time()));
  }

  RecordingNode role_;
  RecordingTransport transport_;
  DiskGate gate_{&role_, transport_, {.disk_id = 5}, [](const std::string&) {}};
};

TEST_F(DiskGateTest, withhold_the_active_manager_from_a_disk_that_a_deposed_one_has_accepted) {
  deliver_message(kDeposedManager, ManagerStatus{});
  deliver_message(kDeposedManager, DiskResult{});
  deliver_message(kActiveManager, ManagerStatus{});
  deliver_message(kActiveManager, DiskResult{"replaced"});
  EXPECT_THAT(role_.senders, testing::ElementsAre(kDeposedManager));
  EXPECT_TRUE(gate_.is_refused());
}

TEST_F(DiskGateTest, release_a_status_only_at_the_result_of_its_sender) {
  deliver_message(kDeposedManager, ManagerStatus{});
  deliver_message(kActiveManager, ManagerStatus{});
  deliver_message(kDeposedManager, DiskResult{});
  EXPECT_THAT(role_.senders, testing::ElementsAre(kDeposedManager));
  deliver_message(kActiveManager, DiskResult{});
  EXPECT_THAT(role_.senders, testing::ElementsAre(kDeposedManager, kActiveManager));
}

}  // namespace
}  // namespace talvik
