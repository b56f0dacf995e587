#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "roles/filter/pull/fragment_puller.h"
#include "roles/readout/request_server.h"

namespace talvik {

/// One FragmentPuller and its RequestServers, behind a drop-tail port. A frame of a connection is
/// never dropped.
class PullModel {
 public:
  struct Settings {
    uint16_t source_count = 100;
    uint32_t payload_size = 2500;
    uint32_t block_events = 4;
    double link_bytes_per_second = 125e6;
    double queue_bytes = 1e6;
    Duration round_trip = 100us;
    std::optional<Duration> network_round_trip;  ///< The rest of `round_trip` is processor delay.
    size_t part_size = 8900;
    double loss_probability = 0;  ///< Of each datagram, in both directions.
    double duplication_probability = 0;
    Duration max_jitter{};  ///< Of each datagram.
  };

  class Source final : public Transport, public FragmentStore {
   public:
    Source(PullModel& model, SourceId id) : server(id, *this, *this), model_(model), id_(id) {}

    RequestServer server;
    Duration response_delay{};
    Duration frame_delay{};  ///< As after a retransmission timeout.
    EventNumber pending_from = UINT64_MAX;
    bool drops_datagrams = false;
    bool drops_frames = false;
    /// The next datagrams with a payload that are dropped. Echoes still arrive.
    size_t payload_drop_count = 0;
    bool overwrites_references = false;
    size_t sent_bytes = 0;  ///< Of payloads.
    size_t sent_message_count = 0;

   private:
    FragmentLookup find_fragment(RunNumber run, EventNumber event,
                                 std::optional<Duration> stamp) const override;
    EventNumber get_gap_end(RunNumber /*run*/) const override { return 0; }
    void send_frame(NodeId peer, MessageType type, ByteView body,
                    std::span<const ByteView> payload) override;
    void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                                 std::span<const ByteView> payload) override;
    void send_datagrams(NodeId peer, MessageType type, ByteView body,
                        std::span<const ByteView> payload) override;
    void disconnect(NodeId /*peer*/) override {}
    void resume_receive(NodeId /*peer*/) override {}
    uint64_t get_malformed_frame_count() const override { return 0; }
    Bytes join_parts(std::span<const ByteView> payload);
    void send_packet(Frame frame, ByteView payload);

    PullModel& model_;
    SourceId id_;
    mutable std::list<Bytes> fragments_;  // Of the last response.
  };

  explicit PullModel(const Settings& initial_settings);

  Source& get_source(SourceId source) { return *sources_[source]; }
  void set_filter_count(uint16_t count) { puller_.set_filter_count(count); }
  /// Declares `source` down and out of the manager's reach, while its readout still answers.
  void serve_only_backlog(SourceId source);
  const FragmentPuller& get_puller() const { return puller_; }
  const EventMemory& get_memory() const { return memory_; }
  const NodeCounters& get_counters() const { return counters_; }
  size_t get_block_bytes() const;

  void assign_block();
  /// Assigns a block that ranks before all others, as an orphan does.
  void assign_oldest_block() {
    assign_block();
    std::rotate(attempts_.begin(), attempts_.end() - 1, attempts_.end());
  }
  /// Keeps `block_count` blocks assigned, and returns the share of the link that built blocks used.
  double run_for(Duration duration, size_t block_count = 0);
  /// Assigns a block, and returns the time until no block is left. Fails the test after 10 s.
  Duration build_block();
  /// Stops the filter and its path, and then runs its timers before any message arrives.
  void pause_filter(Duration duration);

  Settings settings;
  /// The connection closes within the payload of the next response on it, and opens again.
  bool breaks_next_frame = false;
  size_t built_count = 0;
  /// Set by serve_only_backlog. Otherwise a missing fragment fails the test.
  std::optional<size_t> missing_fragment_count;
  size_t path_reset_count = 0;
  size_t packet_count = 0;  ///< Toward the filter.
  size_t drop_count = 0;    ///< At the port.

 private:
  class FilterTransport final : public Transport {
   public:
    explicit FilterTransport(PullModel& model) : model_(model) {}

   private:
    void send_frame(NodeId peer, MessageType type, ByteView body,
                    std::span<const ByteView> payload) override;
    bool check_datagram_path(NodeId peer, Time now) override;
    std::optional<Duration> get_network_round_trip(NodeId /*peer*/) const override {
      return model_.settings.network_round_trip;
    }
    void reset_datagram_path(NodeId peer) override {
      untested_paths_.insert(peer.index);
      ++model_.path_reset_count;
    }
    void send_datagrams(NodeId peer, MessageType type, ByteView body,
                        std::span<const ByteView> payload) override;
    void disconnect(NodeId /*peer*/) override {}
    void resume_receive(NodeId /*peer*/) override {}
    uint64_t get_malformed_frame_count() const override { return 0; }
    void send_packet(SourceId source, Frame frame);

    PullModel& model_;
    std::set<SourceId> untested_paths_;
  };

  void schedule_delivery(const Source& source, bool is_datagram, Time time,
                         const std::function<void()>& deliver);
  void run_step(Time end_time);

  Time now_{1s};
  Time deadline_ = kNever;
  Time port_idle_time_;
  Random random_{1};
  std::multimap<Time, std::function<void()>> deliveries_;
  std::vector<std::unique_ptr<Source>> sources_;
  FilterTransport transport_{*this};
  Bytes memory_bytes_ = Bytes(32 << 20);
  EventMemory memory_{memory_bytes_};
  AttemptList attempts_;
  NodeCounters counters_;
  FragmentPuller puller_{{},         250ms,   ReadoutLayout(settings.source_count),
                         transport_, memory_, attempts_,
                         counters_,  1};
  EventNumber next_event_ = 0;
};

}  // namespace talvik
