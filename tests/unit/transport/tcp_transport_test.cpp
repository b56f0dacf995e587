#include "transport/tcp_transport.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <sys/resource.h>

#include "base/log.h"
#include "base/random.h"
#include "support/loop_runner.h"
#include "support/reserved_port.h"
#include "transport/handshake.h"
#include "transport/socket_options.h"
#include "wire/frame_header.h"

namespace talvik {
namespace {

using testing::ElementsAre;

constexpr NodeId kListenerId{Role::kReadout, 0};
constexpr NodeId kDialerId{Role::kFilter, 0};
constexpr MessageType kType = MessageType::kBatchWrite;
constexpr size_t kLargePayloadSize = 24 << 20;  // Exceeds both socket buffers.

Bytes create_bytes(size_t size, uint64_t seed = 1) {
  Bytes bytes(size);
  Random random(seed);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.draw_bits());
  return bytes;
}

Bytes encode_frame(MessageType type, ByteView body, ByteView payload = {}) {
  const FrameHeader header = make_frame_header(type, body, payload.size());
  Bytes frame;
  for (const ByteView part : {view_object(header), body, payload}) Encoder(frame).write_bytes(part);
  return frame;
}

/// Makes the creation of any descriptor fail with EMFILE during its lifetime.
class DescriptorExhaustion {
 public:
  DescriptorExhaustion() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit limit{0, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~DescriptorExhaustion() { setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

/// Drops every packet that arrives at `socket` during its lifetime.
class PacketLoss {
 public:
  explicit PacketLoss(const FileDescriptor& socket) : socket_(socket.get()) {
    sock_filter drop{BPF_RET | BPF_K};
    const sock_fprog program{1, &drop};
    EXPECT_EQ(setsockopt(socket_, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  }
  ~PacketLoss() { setsockopt(socket_, SOL_SOCKET, SO_DETACH_FILTER, &socket_, sizeof socket_); }

 private:
  int socket_;
};

/// Records every call of its transport.
struct RecordingNode final : Node {
  RecordingNode(Config initial_config, NodeId id, EventLoop& loop)
      : config(std::move(initial_config)), transport(config, id, loop) {
    transport.attach(*this);
  }

  void handle_connect(NodeId /*peer*/, Time /*now*/) override { calls.emplace_back("connect"); }
  void handle_disconnect(NodeId /*peer*/, Time /*now*/) override {
    calls.emplace_back("disconnect");
  }
  PayloadTarget get_payload_target(const Frame& frame, Time /*now*/) override {
    ++target_count;
    buffer.assign(frame.payload_size, 0);
    return {action, buffer.data()};
  }
  bool handle_message(const Frame& frame, Time now) override {
    times.insert(times.end(), {now, get_monotonic_time()});
    bodies.emplace_back(frame.body.begin(), frame.body.end());
    payloads.push_back(std::exchange(buffer, {}));
    return frame.type == kType;
  }
  Time advance(Time /*now*/) override { return kNever; }

  Config config;
  TcpTransport transport;
  PayloadTarget::Action action = PayloadTarget::kReceive;
  size_t target_count = 0;
  Bytes buffer;
  std::vector<std::string> calls;
  std::vector<Bytes> bodies;
  std::vector<Bytes> payloads;
  std::vector<Time> times;  // For each message: the given time, and then the true one.
};

class TcpTransportTest : public testing::Test, protected LoopRunner {
 protected:
  TcpTransportTest() {
    config.nodes[kListenerId].endpoint = {"127.0.0.1", port_.get_port()};
    config.nodes[kDialerId].endpoint = {"127.0.0.1", 0};
  }

  void start_listener() { listener.emplace(config, kListenerId, get_loop()); }
  void start_dialer(NodeId id = kDialerId) { dialer.emplace(config, id, get_loop()); }
  void wait_for_calls(size_t count) {
    wait_until([&] { return listener->calls.size() >= count && dialer->calls.size() >= count; });
  }
  void connect_nodes() {
    start_listener();
    start_dialer();
    wait_for_calls(1);
  }

  FileDescriptor open_socket() {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    const sockaddr_in address = resolve_endpoint(config.nodes.at(kListenerId).endpoint);
    EXPECT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
    return client;
  }

  FileDescriptor accept_connection(const FileDescriptor& server) {
    FileDescriptor connection;
    wait_until([&] {
      connection = FileDescriptor(accept4(server.get(), nullptr, nullptr, SOCK_CLOEXEC));
      return static_cast<bool>(connection);
    });
    return connection;
  }

  Bytes create_greeting(NodeId sender, NodeId receiver) const {
    Admission admission(config, sender);
    return Handshake(admission, receiver).create_greeting();
  }

  /// Starts the dialer, and plays the listener's part of the handshake.
  FileDescriptor accept_dialer(const FileDescriptor& server) {
    start_dialer();
    FileDescriptor connection = accept_connection(server);
    const Bytes hello = encode_frame(MessageType::kHello, create_greeting(kListenerId, kDialerId));
    write_bytes(connection, hello);
    write_bytes(connection, hello);
    wait_until([&] { return dialer->calls.size() == 1; });
    set_delayed_acknowledgements(connection.get(), false);  // Leaves nothing to retransmit.
    std::array<uint8_t, kMaxHelloSize> bytes{};
    EXPECT_GT(recv(connection.get(), bytes.data(), bytes.size(), 0), 0);
    return connection;
  }

  /// Without a secret, the dialer's two Hello messages are equal.
  FileDescriptor open_connection(NodeId id = kDialerId) {
    FileDescriptor client = open_socket();
    const size_t call_count = listener->calls.size();
    const Bytes hello = encode_frame(MessageType::kHello, create_greeting(id, kListenerId));
    write_bytes(client, hello);
    write_bytes(client, hello);
    wait_until([&] { return listener->calls.size() > call_count; });
    return client;
  }

  static void write_bytes(const FileDescriptor& client, ByteView bytes) {
    ASSERT_EQ(send(client.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }

  void wait_for_close(const FileDescriptor& client) {
    wait_until([&] {
      std::array<uint8_t, 256> bytes{};
      const ssize_t size = recv(client.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
      return size == 0 || (size < 0 && errno != EAGAIN);
    });
  }

  /// Sends `parts` and a further frame to the dialer, and checks that both arrive intact.
  void expect_delivery(const std::vector<ByteView>& parts) {
    Bytes expected;
    for (const ByteView part : parts) Encoder(expected).write_bytes(part);
    dialer->payloads.clear();
    listener->transport.send_frame_by_reference(kDialerId, kType, {}, parts);
    listener->transport.send_frame(kDialerId, kType, Bytes{7}, {});
    wait_until([&] { return dialer->payloads.size() == 2; });
    EXPECT_TRUE(dialer->payloads[0] == expected);
    EXPECT_EQ(dialer->bodies.back(), Bytes{7});
  }

 private:
  ReservedPort port_;

 protected:
  Config config;
  std::optional<RecordingNode> listener;
  std::optional<RecordingNode> dialer;
};

TEST_F(TcpTransportTest, read_the_clock_after_the_bytes_of_a_message) {
  start_listener();
  const FileDescriptor client = open_connection();
  Bytes frames = encode_frame(kType, Bytes{1});
  Encoder(frames).write_bytes(encode_frame(kType, Bytes{2}));
  write_bytes(client, frames);
  wait_until([&] { return listener->bodies.size() == 2; });
  EXPECT_TRUE(std::ranges::is_sorted(listener->times));
}

TEST_F(TcpTransportTest, close_and_count_only_the_connection_with_a_malformed_frame) {
  constexpr NodeId kOtherId{Role::kFilter, 1};
  config.nodes[kOtherId] = config.nodes[kDialerId];
  connect_nodes();
  listener->action = PayloadTarget::kReject;
  const auto encode_header = [](const FrameHeader& header) {
    return Bytes(view_object(header).begin(), view_object(header).end());
  };
  Bytes corrupt = encode_frame(kType, Bytes{1, 2, 3});
  corrupt.back() ^= 1;
  uint64_t expected_count = 0;
  for (const Bytes& frame :
       {corrupt, encode_header({.version = kWireVersion + 1}),
        encode_header({.body_size = kMaxBodySize + 1}),
        encode_header({.body_size = 1, .payload_size = kMaxPayloadSize + 1}),
        encode_frame(MessageType::kWitness, {}), encode_frame(kType, {}, Bytes{1})}) {
    const FileDescriptor client = open_connection(kOtherId);
    write_bytes(client, frame);
    wait_for_close(client);
    EXPECT_EQ(listener->transport.get_malformed_frame_count(), ++expected_count);
    EXPECT_EQ(listener->calls.back(), "disconnect");
  }
  expect_delivery({});
  EXPECT_THAT(dialer->calls, ElementsAre("connect"));
}

TEST_F(TcpTransportTest, refuse_invalid_first_frame) {
  start_listener();
  const auto encode_hello = [&](NodeId sender, NodeId receiver) {
    return encode_frame(MessageType::kHello, create_greeting(sender, receiver));
  };
  for (const Bytes& frame :
       {encode_frame(kType, {}), encode_frame(MessageType::kHello, Bytes(kMaxHelloSize + 1)),
        encode_hello({Role::kFilter, kMaxFilters}, kListenerId),
        encode_hello(kListenerId, kListenerId), encode_hello(kDialerId, {Role::kReadout, 1})}) {
    const FileDescriptor client = open_socket();
    write_bytes(client, frame);
    wait_for_close(client);
  }
  EXPECT_EQ(listener->transport.get_malformed_frame_count(), 5);
  EXPECT_THAT(listener->calls, ElementsAre());
}

TEST_F(TcpTransportTest, refuse_other_cluster_name) {
  start_listener();
  config.cluster.name = "other";
  start_dialer();
  wait_until([&] { return listener->transport.get_malformed_frame_count() >= 2; });
  EXPECT_EQ(listener->calls.size() + dialer->calls.size(), 0);
}

TEST_F(TcpTransportTest, tell_both_sides_which_shared_setting_differs) {
  config.resolved_keys = {{"cluster.readouts", "8"}, {"filter.memory", "1MB"}};
  start_listener();
  config.resolved_keys = {{"cluster.readouts", "9"}, {"filter.memory", "2MB"}};
  start_dialer();
  wait_until([&] { return !dialer->transport.list_refused_peers(get_monotonic_time()).empty(); });
  for (const RecordingNode* node : {&*listener, &*dialer}) {
    EXPECT_THAT(node->calls, ElementsAre());
    EXPECT_EQ(node->transport.list_refused_peers(Time()).at(0).reason,
              "filter:0 has cluster.readouts=9, but readout:0 has cluster.readouts=8");
  }
}

TEST_F(TcpTransportTest, keep_earlier_of_two_live_processes_with_one_id) {
  connect_nodes();
  RecordingNode duplicate(config, kDialerId, get_loop());
  wait_until([&] { return !duplicate.transport.list_refused_peers(get_monotonic_time()).empty(); });
  wait_until([&] { return dialer->calls.size() == 3; });
  EXPECT_THAT(duplicate.calls, ElementsAre("connect", "disconnect"));
  expect_delivery({});
}

TEST_F(TcpTransportTest, connect_only_with_the_same_secret) {
  config.cluster.secret = "the secret of the listener";
  start_listener();
  config.cluster.secret = "the secret of the dialer";
  start_dialer();
  wait_until([&] { return dialer->transport.get_malformed_frame_count() >= 2; });
  EXPECT_EQ(listener->calls.size() + dialer->calls.size(), 0);
  dialer->config.cluster.secret = listener->config.cluster.secret;
  wait_for_calls(1);
  expect_delivery({});
}

TEST_F(TcpTransportTest, refuse_dialer_that_sends_no_proof) {
  config.cluster.secret = "the secret of the listener";
  start_listener();
  const FileDescriptor client = open_socket();
  const Bytes hello = create_greeting(kDialerId, kListenerId);
  write_bytes(client, encode_frame(MessageType::kHello, hello));
  write_bytes(client, encode_frame(MessageType::kHello, hello));
  wait_for_close(client);
  EXPECT_EQ(listener->transport.get_malformed_frame_count(), 1);
  EXPECT_THAT(listener->calls, ElementsAre());
}

TEST_F(TcpTransportTest, redial_late_listener_and_closed_connection) {
  start_dialer();
  wait_until([] { return true; });
  start_listener();
  wait_for_calls(1);
  listener->transport.disconnect(kDialerId);
  wait_for_calls(3);
  EXPECT_THAT(listener->calls, ElementsAre("connect", "disconnect", "connect"));
  EXPECT_EQ(dialer->calls, listener->calls);
  expect_delivery({});
}

TEST_F(TcpTransportTest, connect_once_after_several_unanswered_dials) {
  const FileDescriptor server = open_listener(config.nodes[kListenerId].endpoint, config.tcp);
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  start_dialer();
  const auto initial_count = count_descriptors();
  {
    const PacketLoss loss(server);
    const Time end_time = get_monotonic_time() + 300ms;
    wait_until([&] { return get_monotonic_time() > end_time; });
    // The first dial stays open beside the latest.
    wait_until([&] { return count_descriptors() == initial_count + 2; });
  }
  const FileDescriptor connection = accept_connection(server);
  FrameHeader header;
  wait_until([&] { return recv(connection.get(), &header, sizeof header, MSG_DONTWAIT) >= 0; });
  EXPECT_EQ(header.type, MessageType::kHello);
  wait_until([&] { return count_descriptors() == initial_count + 2; });  // Its two ends.
}

TEST_F(TcpTransportTest, close_idle_connection_to_a_readout_that_has_vanished) {
  const FileDescriptor server = open_listener(config.nodes[kListenerId].endpoint, config.tcp);
  const FileDescriptor connection = accept_dialer(server);
  const PacketLoss loss(connection);
  wait_until([&] { return dialer->calls.size() == 2; });
}

TEST_F(TcpTransportTest, receive_response_of_a_readout_that_acknowledges_nothing_for_seconds) {
  const FileDescriptor server = open_listener(config.nodes[kListenerId].endpoint, config.tcp);
  const FileDescriptor connection = accept_dialer(server);
  const PacketLoss dial_loss(server);
  {
    const PacketLoss loss(connection);
    dialer->transport.send_frame(kListenerId, kType, Bytes{1}, {});
    const Time end_time = get_monotonic_time() + 3s;
    wait_until([&] { return get_monotonic_time() > end_time; });
  }
  ASSERT_THAT(dialer->calls, ElementsAre("connect"));
  write_bytes(connection, encode_frame(kType, Bytes{2}));
  wait_until([&] { return !dialer->bodies.empty(); });
  EXPECT_THAT(dialer->bodies, ElementsAre(Bytes{2}));
}

TEST_F(TcpTransportTest, replace_stalled_connection_to_a_readout_that_answers_a_dial) {
  const FileDescriptor server = open_listener(config.nodes[kListenerId].endpoint, config.tcp);
  const FileDescriptor connection = accept_dialer(server);
  const PacketLoss loss(connection);
  dialer->transport.send_frame(kListenerId, kType, Bytes{1}, {});
  const FileDescriptor replacement = accept_connection(server);
  const Bytes hello = encode_frame(MessageType::kHello, create_greeting(kListenerId, kDialerId));
  write_bytes(replacement, hello);
  write_bytes(replacement, hello);
  wait_until([&] { return dialer->calls.size() == 3; });
  EXPECT_THAT(dialer->calls, ElementsAre("connect", "disconnect", "connect"));
}

TEST_F(TcpTransportTest, hide_keepalive_from_the_node) {
  connect_nodes();
  dialer->transport.send_frame(kListenerId, MessageType::kKeepalive, {}, {});
  dialer->transport.send_frame(kListenerId, kType, Bytes{1}, {});
  wait_until([&] { return !listener->bodies.empty(); });
  EXPECT_THAT(listener->bodies, ElementsAre(Bytes{1}));
}

/// Returns a duplicate of this process's socket that is connected to `port`.
FileDescriptor find_connected_socket(in_port_t port) {
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
        peer.sin_family == AF_INET && peer.sin_port == port) {
      return FileDescriptor(dup(descriptor));
    }
  }
  throw std::runtime_error("no socket is connected to the port");
}

TEST_F(TcpTransportTest, detect_dead_connection_to_standby_when_another_manager_disconnects) {
  const std::array<ReservedPort, 2> ports;
  const NodeId active_id{Role::kManager, 0};
  const NodeId standby_id{Role::kManager, 1};
  config.nodes[active_id].endpoint = {"127.0.0.1", ports[0].get_port()};
  config.nodes[standby_id].endpoint = {"127.0.0.1", ports[1].get_port()};
  listener.emplace(config, standby_id, get_loop());
  start_dialer();
  wait_for_calls(1);
  const FileDescriptor connection = find_connected_socket(htons(ports[1].get_port()));
  set_option(connection.get(), SOL_SOCKET, SO_KEEPALIVE, 0);
  {
    // The standby resets the connection, and that packet is lost.
    const PacketLoss loss(connection);
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(connection.get(), reinterpret_cast<sockaddr*>(&address), &size);
    const linger reset{1, 0};
    setsockopt(find_connected_socket(address.sin_port).get(), SOL_SOCKET, SO_LINGER, &reset,
               sizeof reset);
    listener.reset();
  }
  listener.emplace(config, active_id, get_loop());
  wait_until([&] { return dialer->calls.size() == 2; });
  listener.reset();
  wait_until([&] { return dialer->calls.size() == 4; });
  EXPECT_THAT(dialer->calls, ElementsAre("connect", "connect", "disconnect", "disconnect"));
}

TEST_F(TcpTransportTest, redial_if_partition_begins_during_the_handshake) {
  config.nodes[kTriggerId] = std::exchange(config.nodes[kListenerId], config.nodes[kDialerId]);
  const FileDescriptor server = open_listener(config.nodes[kTriggerId].endpoint, config.tcp);
  start_dialer({Role::kReadout, 0});
  const FileDescriptor connection = accept_connection(server);
  const PacketLoss loss(connection);
  const Time start_time = get_monotonic_time();
  accept_connection(server);
  EXPECT_LT(get_monotonic_time() - start_time, 10s);  // Half of the handshake timeout.
}

TEST_F(TcpTransportTest, keep_connection_between_managers_after_a_lost_keepalive_probe) {
  const FileDescriptor server = open_listener(config.nodes[kListenerId].endpoint, config.tcp);
  const FileDescriptor standby = open_socket();
  const FileDescriptor active = accept_connection(server);
  set_peer_options(standby.get(), Role::kManager, Role::kManager);
  pollfd events{standby.get(), POLLIN};
  {
    const PacketLoss loss(active);
    EXPECT_EQ(poll(&events, 1, 1500), 0);
  }
  EXPECT_EQ(poll(&events, 1, 1000), 0);
}

TEST(SocketOptions, probe_idle_connections_less_often_in_a_larger_farm) {
  const auto get_idle_seconds = [](Role local, Role remote, size_t dialer_count = 1) {
    const FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    set_peer_options(connection.get(), local, remote, dialer_count);
    int value = 0;
    socklen_t size = sizeof value;
    getsockopt(connection.get(), IPPROTO_TCP, TCP_KEEPIDLE, &value, &size);
    return value;
  };
  EXPECT_EQ(get_idle_seconds(Role::kFilter, Role::kManager), 1);
  EXPECT_EQ(get_idle_seconds(Role::kManager, Role::kReadout), 1);
  EXPECT_EQ(get_idle_seconds(Role::kManager, Role::kFilter), 60);
  EXPECT_EQ(get_idle_seconds(Role::kFilter, Role::kManager, 1500), 7);
  EXPECT_EQ(get_idle_seconds(Role::kFilter, Role::kStorage), 8);
}

TEST(SocketOptions, grow_receive_buffer_without_delaying_small_frames) {
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  set_peer_options(connection.get(), Role::kFilter, Role::kReadout);
  const auto get_option = [&](int name) {
    int value = 0;
    socklen_t size = sizeof value;
    getsockopt(connection.get(), SOL_SOCKET, name, &value, &size);
    return value;
  };
  EXPECT_GE(get_option(SO_RCVBUF), 1'000'000);
  EXPECT_EQ(get_option(SO_RCVLOWAT), 1);
}

TEST_F(TcpTransportTest, name_address_and_both_versions_of_other_build_and_answer_it) {
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  spdlog::default_logger()->sinks().push_back(log);
  start_listener();
  const FileDescriptor client = open_socket();
  FrameHeader header{.version = 2, .type = MessageType::kHello};
  write_bytes(client, view_object(header));
  wait_until([&] { return recv(client.get(), &header, sizeof header, MSG_DONTWAIT) >= 0; });
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_EQ(header.version, kWireVersion);
  EXPECT_THAT(log->last_formatted(),
              ElementsAre(testing::ContainsRegex(
                  fmt::format("at 127.0.0.1:[0-9]+ .*version=2, .*version={}", kWireVersion))));
}

TEST_F(TcpTransportTest, name_peer_of_earlier_wire_version) {
  start_listener();
  Bytes body = encode(config.cluster.name);
  Encoder(body).write(kDialerId);
  FrameHeader header = make_frame_header(MessageType::kHello, body, 0);
  header.version = 5;
  header.checksum = compute_crc32c(body, compute_crc32c(view_object(header).subspan(4)));
  const FileDescriptor client = open_socket();
  write_bytes(client, view_object(header));
  write_bytes(client, body);
  wait_for_close(client);
  const auto refusals = listener->transport.list_refused_peers(get_monotonic_time());
  ASSERT_EQ(refusals.size(), 1);
  EXPECT_THAT(refusals[0].reason, testing::HasSubstr("filter:0 has a build of wire version 5"));
}

TEST_F(TcpTransportTest, admit_only_builds_that_share_a_cluster_version) {
  Admission admission(config, kListenerId);
  const auto find_refusal = [&](int oldest_version, int newest_version, bool has_further_key) {
    NodeProfile profile = Admission(config, kDialerId).get_profile(kListenerId.role);
    profile.build = {"other", static_cast<uint16_t>(oldest_version),
                     static_cast<uint16_t>(newest_version)};
    if (has_further_key) profile.settings.push_back({"trigger.added", "1"});
    return admission.admit_peer(kDialerId, profile, false);
  };
  const int newest = kNewestClusterVersion;
  EXPECT_EQ(find_refusal(newest, newest, false), "");
  EXPECT_EQ(find_refusal(newest, newest + 1, true), "");
  EXPECT_EQ(find_refusal(kOldestClusterVersion - 1, kOldestClusterVersion, false), "");
  EXPECT_THAT(find_refusal(newest, newest, true), testing::HasSubstr("trigger.added=1"));
  EXPECT_THAT(find_refusal(newest + 1, newest + 2, false),
              testing::StartsWith("filter:0 has build other with cluster versions"));
  EXPECT_THAT(find_refusal(1, kOldestClusterVersion - 1, false),
              testing::StartsWith("filter:0 has build other with cluster versions 1 to"));
}

TEST_F(TcpTransportTest, disconnect_and_refuse_peer_below_required_version) {
  connect_nodes();
  ASSERT_NE(dialer->transport.find_build(kListenerId), nullptr);
  EXPECT_EQ(*dialer->transport.find_build(kListenerId), *dialer->transport.find_build(kDialerId));
  listener->transport.require_version(kNewestClusterVersion + 1);
  wait_until([&] { return !dialer->transport.list_refused_peers(get_monotonic_time()).empty(); });
  EXPECT_THAT(listener->calls, ElementsAre("connect", "disconnect"));
  EXPECT_EQ(listener->transport.find_build(kDialerId), nullptr);
}

TEST_F(TcpTransportTest, offer_datagram_path_for_each_connection) {
  connect_nodes();
  const auto has_path = [&] {
    return dialer->transport.check_datagram_path(kListenerId, get_monotonic_time());
  };
  wait_until(has_path);
  dialer->transport.disconnect(kListenerId);
  EXPECT_FALSE(has_path());
  wait_until(has_path);
  const Bytes payload = create_bytes(100);
  listener->transport.send_datagrams(kDialerId, kType, {}, std::array{ByteView(payload)});
  wait_until([&] { return !dialer->payloads.empty(); });
  EXPECT_EQ(dialer->payloads[0], payload);
}

TEST_F(TcpTransportTest, deliver_echo_after_a_frame_that_has_already_arrived) {
  connect_nodes();
  wait_until(
      [&] { return dialer->transport.check_datagram_path(kListenerId, get_monotonic_time()); });
  // A message with a payload is sent at once, so the UDP socket becomes readable first.
  const Bytes payload = create_bytes(100);
  const std::array parts{ByteView(payload)};
  listener->transport.send_datagrams(kDialerId, kType, Bytes{1}, parts);
  listener->transport.send_frame(kDialerId, kType, Bytes{2}, parts);
  listener->transport.send_datagrams(kDialerId, MessageType::kPullEcho, Bytes{3}, parts);
  wait_until([&] { return std::ranges::count(dialer->bodies, Bytes{3}) > 0; });
  EXPECT_EQ(dialer->bodies.size(), 3);
  EXPECT_EQ(dialer->bodies.back(), Bytes{3});
}

TEST_F(TcpTransportTest, report_network_round_trip_of_a_connected_readout) {
  start_dialer();
  EXPECT_FALSE(dialer->transport.get_network_round_trip(kListenerId));
  start_listener();
  wait_for_calls(1);
  EXPECT_TRUE(dialer->transport.get_network_round_trip(kListenerId));
}

TEST_F(TcpTransportTest, report_unavailable_udp_port_and_use_tcp) {
  const FileDescriptor other_program(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address = resolve_endpoint(config.nodes.at(kListenerId).endpoint);
  ASSERT_EQ(bind(other_program.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            0);
  connect_nodes();
  EXPECT_TRUE(listener->transport.get_datagram_faults().is_port_unavailable);
  expect_delivery({});
}

TEST_F(TcpTransportTest, measure_message_cost_of_a_manager_without_io_threads) {
  constexpr NodeId kManagerId{Role::kManager, 0};
  config.nodes[kManagerId] = config.nodes.extract(kListenerId).mapped();
  listener.emplace(config, kManagerId, get_loop());
  start_dialer();
  wait_for_calls(1);
  EXPECT_EQ(listener->transport.get_message_cost(), 0ns);
  for (size_t count = 1; count <= 50; ++count) {
    dialer->transport.send_frame(kManagerId, kType, {}, {});
    wait_until([&] { return listener->bodies.size() == count; });
  }
  EXPECT_GT(listener->transport.get_message_cost(), 0ns);
}

TEST_F(TcpTransportTest, disconnect_peer_that_leaves_64_mib_unread) {
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  spdlog::default_logger()->sinks().push_back(log);
  start_listener();
  const FileDescriptor client = open_connection();
  const Bytes payload(kLargePayloadSize);
  for (int count = 0; count < 5; ++count) {
    listener->transport.send_frame(kDialerId, kType, {}, std::array{ByteView(payload)});
  }
  wait_until([&] {
    listener->transport.send_frame(kDialerId, kType, Bytes(1000), {});
    return listener->calls.size() > 1;
  });
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_THAT(listener->calls, ElementsAre("connect", "disconnect"));
  EXPECT_THAT(log->last_formatted(), ElementsAre(testing::HasSubstr("filter:0: its send queue")));
}

TEST_F(TcpTransportTest, copy_borrowed_payload_only_at_its_release_and_keep_the_order) {
  connect_nodes();
  Transport& transport = listener->transport;
  const std::vector<Bytes> expected{create_bytes(kLargePayloadSize, 1), create_bytes(100, 2),
                                    create_bytes(kLargePayloadSize, 3), create_bytes(100, 4)};
  for (const size_t released_index : {0, 2}) {
    std::vector<Bytes> payloads = expected;
    std::array<std::vector<ByteView>, 4> parts;
    for (const size_t index : {0, 2}) {
      for (size_t offset = 0; offset < kLargePayloadSize; offset += 1536)
        parts[index].push_back(ByteView(payloads[index]).subspan(offset, 1536));
      transport.send_borrowed_frame(kDialerId, kType, {}, parts[index]);
      transport.send_frame(kDialerId, kType, {}, std::array{ByteView(payloads[index + 1])});
    }
    EXPECT_TRUE(transport.is_congested(kDialerId));
    EXPECT_EQ(transport.get_retained_size(kDialerId), 0);
    transport.release_payload(kDialerId, parts[released_index]);
    std::ranges::fill(payloads[released_index], 0);
    EXPECT_GT(transport.get_retained_size(kDialerId), 0);
    wait_until([&] { return dialer->payloads.size() == expected.size(); });
    EXPECT_TRUE(std::exchange(dialer->payloads, {}) == expected);
    EXPECT_EQ(transport.get_retained_size(kDialerId), 0);
    EXPECT_FALSE(transport.is_congested(kDialerId));
  }
}

TEST_F(TcpTransportTest, deliver_burst_above_the_queue_limit_and_report_its_progress) {
  connect_nodes();
  const Time start_time = get_monotonic_time();
  const Bytes payload(kLargePayloadSize);
  for (int count = 0; count < 5; ++count) {
    listener->transport.send_frame(kDialerId, kType, {}, std::array{ByteView(payload)});
  }
  EXPECT_TRUE(listener->transport.is_congested(kDialerId));
  wait_until([&] { return dialer->payloads.size() == 5 || listener->calls.size() > 1; });
  EXPECT_THAT(listener->calls, ElementsAre("connect"));
  EXPECT_FALSE(listener->transport.is_congested(kDialerId));
  const Time now = get_monotonic_time();
  EXPECT_GT(dialer->transport.get_payload_progress_time(kListenerId, now), start_time);
  const Time send_time = listener->transport.get_payload_progress_time(kDialerId, now);
  EXPECT_GT(send_time, start_time);
  EXPECT_EQ(listener->transport.get_payload_progress_time(kDialerId, now + 1h), send_time);
}

TEST_F(TcpTransportTest, deliver_largest_ledger_entry_and_refuse_to_send_an_oversized_body) {
  connect_nodes();
  listener->transport.send_frame(kDialerId, kType, Bytes((10 << 20) + (1 << 20)), {});
  wait_until([&] { return !dialer->bodies.empty() || listener->calls.size() > 1; });
  ASSERT_EQ(dialer->bodies.size(), 1);
  listener->transport.send_frame(kDialerId, kType, Bytes(kMaxBodySize + 1), {});
  wait_for_calls(2);
  EXPECT_EQ(dialer->transport.get_malformed_frame_count(), 0);
}

TEST_F(TcpTransportTest, replace_older_connection_of_the_same_peer) {
  start_listener();
  const FileDescriptor older = open_connection();
  const FileDescriptor newer = open_connection();
  wait_for_close(older);
  write_bytes(newer, encode_frame(kType, Bytes{1}));
  wait_until([&] { return listener->bodies.size() == 1; });
  EXPECT_THAT(listener->calls, ElementsAre("connect", "disconnect", "connect"));
}

TEST_F(TcpTransportTest, back_off_and_recover_without_descriptors) {
  start_listener();
  const FileDescriptor client = open_socket();
  start_dialer();
  {
    const DescriptorExhaustion exhaustion;
    const Time end_time = get_monotonic_time() + 100ms;
    size_t iteration_count = 0;
    wait_until([&] {
      ++iteration_count;
      return get_monotonic_time() > end_time;
    });
    // The fixture's poller wakes the loop every millisecond. Load only lowers the count.
    EXPECT_LT(iteration_count, 200);
    EXPECT_THAT(dialer->calls, ElementsAre());
  }
  wait_for_calls(1);
  expect_delivery({});
}

TEST_F(TcpTransportTest, close_oldest_unauthenticated_connection_above_the_limit) {
  connect_nodes();
  std::vector<FileDescriptor> clients(300);
  for (FileDescriptor& client : clients) client = open_socket();
  // 256 spare handshakes and 2 nodes leave the last 258 open.
  wait_for_close(clients[41]);
  uint8_t byte = 0;
  EXPECT_EQ(recv(clients[42].get(), &byte, 1, MSG_DONTWAIT), -1);
  EXPECT_THAT(listener->calls, ElementsAre("connect"));
  dialer->transport.disconnect(kListenerId);
  wait_for_calls(3);
  expect_delivery({});
}

TEST_F(TcpTransportTest, listen_on_the_source_port_of_an_outgoing_connection) {
  start_listener();
  const std::string host = "127.0.0.77";  // No other socket shares a source port on this address.
  const FileDescriptor client =
      start_connection(resolve_endpoint({host, 0}),
                       resolve_endpoint(config.nodes.at(kListenerId).endpoint), config.tcp);
  sockaddr_in source{};
  socklen_t size = sizeof source;
  ASSERT_EQ(getsockname(client.get(), reinterpret_cast<sockaddr*>(&source), &size), 0);
  EXPECT_NO_THROW(open_listener({host, ntohs(source.sin_port)}, config.tcp));
}

TEST_F(TcpTransportTest, connect_by_name_although_another_host_has_no_address) {
  config.nodes[kListenerId].endpoint.host = "localhost";
  config.nodes[{Role::kReadout, 1}].endpoint = {"::1", 1};  // Fails without a DNS query.
  connect_nodes();
  expect_delivery({});
}

TEST_F(TcpTransportTest, deliver_split_and_coalesced_frames) {
  start_listener();
  const FileDescriptor client = open_connection();
  const std::vector<Bytes> bodies = {create_bytes(5), {}, create_bytes(40), {}};
  const std::vector<Bytes> payloads = {create_bytes(33), {}, {}, create_bytes(9)};
  Bytes stream;
  for (size_t index = 0; index < bodies.size(); ++index) {
    Encoder(stream).write_bytes(encode_frame(kType, bodies[index], payloads[index]));
  }
  for (const size_t write_size : {1, 3, 16, 22, 50, 1000}) {
    for (size_t offset = 0; offset < stream.size(); offset += write_size) {
      write_bytes(client, {&stream[offset], std::min(write_size, stream.size() - offset)});
      wait_until([] { return true; });
    }
    wait_until([&] { return listener->bodies.size() == bodies.size(); });
    EXPECT_EQ(std::exchange(listener->bodies, {}), bodies) << "write_size=" << write_size;
    EXPECT_EQ(std::exchange(listener->payloads, {}), payloads) << "write_size=" << write_size;
  }
}

TEST_F(TcpTransportTest, deliver_nothing_between_defer_and_resume) {
  start_listener();
  const FileDescriptor client = open_connection();
  listener->action = PayloadTarget::kDefer;
  write_bytes(client, encode_frame(kType, Bytes{1}, create_bytes(100)));
  wait_until([&] { return listener->target_count == 1; });
  listener->action = PayloadTarget::kReceive;
  write_bytes(client, encode_frame(kType, Bytes{2}));
  wait_until([count = 0]() mutable { return ++count == 10; });
  EXPECT_THAT(listener->bodies, ElementsAre());
  listener->transport.resume_receive(kDialerId);
  wait_until([&] { return listener->bodies.size() == 2; });
  EXPECT_THAT(listener->bodies, ElementsAre(Bytes{1}, Bytes{2}));
  EXPECT_EQ(listener->payloads[0], create_bytes(100));
}

TEST_F(TcpTransportTest, discard_payload_and_keep_framing) {
  connect_nodes();
  dialer->action = PayloadTarget::kDiscard;
  const Bytes payload = create_bytes(1 << 20);
  listener->transport.send_frame(kDialerId, kType, Bytes{1}, std::array{ByteView(payload)});
  wait_until([&] { return dialer->bodies.size() == 1; });
  EXPECT_EQ(dialer->bodies[0], Bytes{1});
  EXPECT_TRUE(dialer->payloads[0] == Bytes(payload.size()));
  dialer->action = PayloadTarget::kReceive;
  expect_delivery({payload});
}

TEST_F(TcpTransportTest, deliver_large_payload_of_many_parts_through_a_full_socket) {
  connect_nodes();
  const Bytes payload = create_bytes(kLargePayloadSize);
  std::vector<ByteView> parts;  // More than IOV_MAX, and not in memory order.
  for (size_t end = payload.size(); end > 0; end -= 1024) {
    parts.emplace_back(&payload[end - 1024], 1024);
  }
  expect_delivery(parts);
}

TEST_F(TcpTransportTest, send_shared_memory_by_reference) {
  const auto memory = SharedMemory::create_memory("test", kLargePayloadSize);
  const MutableByteView bytes = memory.get_bytes();
  std::ranges::copy(create_bytes(bytes.size()), bytes.begin());
  start_listener();
  listener->transport.enable_zero_copy(memory);
  start_dialer();
  wait_for_calls(1);

  // Only a send by reference lets the peer see a later change.
  const std::array payload{ByteView(bytes.first(16 << 10))};
  listener->transport.send_frame_by_reference(kDialerId, kType, {}, payload);
  listener->transport.send_frame(kDialerId, kType, {}, payload);
  bytes[100] ^= 0xff;
  wait_until([&] { return dialer->payloads.size() == 2; });
  EXPECT_EQ(dialer->payloads[0][100], bytes[100]);
  EXPECT_NE(dialer->payloads[1][100], bytes[100]);

  expect_delivery({bytes.subspan(70'008), bytes.first(70'008)});
  const Bytes outside = create_bytes(64 << 10);
  expect_delivery({bytes.first(64 << 10), outside});
}

}  // namespace
}  // namespace talvik
