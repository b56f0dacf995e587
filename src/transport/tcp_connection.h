#pragma once

#include "transport/frame_reader.h"
#include "transport/frame_writer.h"
#include "transport/handshake.h"
#include "transport/send_queue_limit.h"
#include "transport/stall_detector.h"
#include "transport/tcp_transport.h"

namespace talvik {

/// One socket, from its creation through the handshake to its removal.
class TcpTransport::Connection final : public FrameHandler {
 public:
  Connection(TcpTransport& owner, FileDescriptor socket, std::optional<NodeId> dialed_peer,
             Time now);
  ~Connection() override;
  void handle_events(uint32_t events, Time now);
  void handle_thread_frame(IoThread::ConnectionId id, FrameReader::Result result, MessageType type,
                           ByteView body, Time now);
  void send(MessageType type, ByteView body, std::span<const ByteView> payload,
            Delivery delivery = Delivery::kCopy);
  void release_payload(std::span<const ByteView> payload) { writer_.release_payload(payload); }
  size_t get_retained_size() const { return writer_.get_retained_size(); }
  bool is_congested();
  Time get_payload_progress_time(Time now);
  void flush();
  void resume(Time now);
  void close();
  void close_with_warning(std::string_view cause);
  void reject(std::string_view cause);
  void expire_handshake();
  /// Closes an unanswered dial in favour of another one to the same peer.
  void cancel_dial();
  /// For an established connection to a readout. While it stalls, the readout is dialed beside it.
  /// Returns true if it must be called again after StallDetector::kCheckInterval.
  bool check_stall(Time now);
  int get_socket() const { return socket_.get(); }
  const Build& get_peer_build() const { return peer_build_; }
  /// Tells the node of the disconnection, and returns the key of this connection.
  int detach(Time now);

  size_t get_max_body_size() const override { return handshake_ ? kMaxHelloSize : kMaxBodySize; }
  bool is_closing() const override { return closing_; }
  PayloadTarget get_payload_target(const FrameHeader& header, ByteView body) override;
  bool delegate_payload(PayloadReader& payload) override;
  bool handle_frame(const FrameHeader& header, ByteView body) override;

 private:
  bool receives_fragments() const { return dialed_ && peer_.role == Role::kReadout; }
  void count_queued_size(size_t size);
  void delegate_backlog();
  void run_operation(const auto& operation);
  void apply_peer_options();
  void finish_dial();
  bool replace_stalled_connection(Time now);
  void schedule_flush();
  void receive();
  void move_to_thread(IoThread& thread);
  void offer_datagrams();
  bool accept_datagram_offer(ByteView body);
  void finish_handshake();
  void establish();

  TcpTransport& owner_;
  FileDescriptor socket_;
  FrameReader reader_;
  FrameWriter writer_;
  SendQueueLimit queue_limit_;
  StallDetector stall_detector_;
  bool is_stalled_ = false;  // The DialQueue has it as failed.
  size_t queued_size_ = 0;   // This connection's part of the owner's.
  bool has_waiting_sender_ = false;
  bool is_sending_payload_ = false;
  Time send_time_;                        // Of the last bytes of a payload.
  std::atomic<Time> receive_time_;        // Likewise.
  bool is_payload_delegated_ = false;     // It implies `deferred_`.
  std::unique_ptr<Handshake> handshake_;  // Null once the connection is established.
  IoThread* thread_ = nullptr;            // Once set, it alone uses the socket.
  IoThread::ConnectionId id_;
  NodeId peer_;
  Build peer_build_;
  uint16_t version_ = kNewestClusterVersion;  // Of the messages after the handshake.
  bool dialed_;
  bool connecting_;
  bool deferred_ = false;
  bool unflushed_ = false;
  bool closing_ = false;
  bool is_cancelled_ = false;
  int handshake_check_count_ = 0;
  uint32_t watched_events_;
  Time now_;
  // Their steps use the members above.
  std::unique_ptr<PayloadThreads::Channel> receive_channel_;
  std::unique_ptr<PayloadThreads::Channel> send_channel_;
};

}  // namespace talvik
