#pragma once

#include <map>

#include "wire/message_types.h"

namespace talvik {

/// Keeps the messages that a role sends, without their payloads.
class RecordingTransport : public Transport {
 public:
  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    frames_.push_back({peer, type, {body.begin(), body.end()}});
  }
  void send_borrowed_frame(NodeId peer, MessageType type, ByteView body,
                           std::span<const ByteView> payload) override {
    send_frame(peer, type, body, payload);
    borrowed_payloads[peer] = payload.data();
  }
  void release_payload(NodeId peer, std::span<const ByteView> payload) override {
    const auto borrowed = borrowed_payloads.find(peer);
    if (borrowed == borrowed_payloads.end() || borrowed->second != payload.data()) return;
    borrowed_payloads.erase(borrowed);
  }
  void disconnect(NodeId peer) override { disconnected_peers.push_back(peer); }
  bool is_congested(NodeId peer) override { return peer == congested_peer; }
  Time get_payload_progress_time(NodeId peer, Time /*now*/) override {
    return peer == stalled_peer ? Time::min() : payload_time;
  }
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  /// Removes and returns the messages of one type, each with the index of its receiver.
  template <class Message>
  std::vector<std::pair<uint16_t, Message>> take_addressed_messages() {
    std::vector<std::pair<uint16_t, Message>> messages;
    std::erase_if(frames_, [&](const SentFrame& frame) {
      if (frame.type != Message::kType) return false;
      messages.emplace_back(frame.peer.index, decode<Message>(frame.body).value());
      return true;
    });
    return messages;
  }

  template <class Message>
  std::vector<Message> take_messages() {
    std::vector<Message> messages;
    for (auto& sent : take_addressed_messages<Message>())
      messages.push_back(std::move(sent.second));
    return messages;
  }

  std::map<NodeId, const ByteView*> borrowed_payloads;  ///< Each peer's last, until its release.
  std::optional<NodeId> congested_peer;
  Time payload_time;  ///< Of all peers except `stalled_peer`.
  std::optional<NodeId> stalled_peer;
  std::vector<NodeId> disconnected_peers;

 private:
  struct SentFrame {
    NodeId peer;
    MessageType type;
    Bytes body;
  };
  std::vector<SentFrame> frames_;
};

}  // namespace talvik
