// The trigger plug-in for the emulated detector.
#include <poll.h>

#include <deque>
#include <optional>
#include <talvik/trigger.hpp>
#include <utility>

#include "detector_address.h"
#include "protocol.h"

namespace udp_detector {
namespace {

constexpr int kReceiveBufferSize = 512 << 10;  // Holds a status and its continuations.
constexpr int kMaxUnansweredPings = 3;
constexpr int kFirstPingTimeoutMs = 500;

std::optional<Operation> find_operation(uint32_t transition_kind) {
  switch (transition_kind) {
    case TALVIK_TRANSITION_START:
      return Operation::kStart;
    case TALVIK_TRANSITION_JOIN:
      return Operation::kJoin;
    case TALVIK_TRANSITION_PAUSE:
      return Operation::kPause;
    case TALVIK_TRANSITION_HOLD:
      return Operation::kHold;
    case TALVIK_TRANSITION_RESUME:
      return Operation::kResume;
    case TALVIK_TRANSITION_RESYNC:
      return Operation::kReset;
    case TALVIK_TRANSITION_STOP:
      return Operation::kStop;
    default:
      return std::nullopt;
  }
}

class UdpTrigger {
 public:
  explicit UdpTrigger(const talvik_trigger_context& context)
      : detector_(read_detector_address(context.parameters)) {
    socket_.resize_receive_buffer(kReceiveBufferSize);
    send_ping();
    pollfd descriptor{socket_.get_descriptor(), POLLIN};
    poll(&descriptor, 1, kFirstPingTimeoutMs);
  }

  int apply_transition(const talvik_trigger_transition& transition, int64_t /*now_ns*/) {
    const std::optional<Operation> operation = find_operation(transition.kind);
    if (!operation) return TALVIK_OK;
    if (transition.fencing_token != command_.fencing_token) {
      command_.next_record = transition.counters->next_event;
      records_.clear();
      counters_.reset();
      sequence_ = 0;
      previous_clock_ns_ = 0;
      executed_serial_ = 0;
    }
    if (transition.sequence != sequence_) {
      sequence_ = transition.sequence;
      transition_serial_ = command_.serial + 1;
      result_ = TALVIK_PENDING;
      command_.operation = *operation;
    }
    command_.run = transition.run;
    command_.fencing_token = transition.fencing_token;
    command_.run_id = transition.run_id;
    command_.credit_limit = transition.credit_limit;
    command_.reset_count = transition.resync_count;
    command_.start_time_ns = transition.counters->time_ns;
    command_.luminosity_block_ns = transition.luminosity_block_ns;
    receive_statuses();
    if (highest_token_ > command_.fencing_token) {
      throw std::runtime_error("the detector obeys another process: its fencing_token=" +
                               std::to_string(highest_token_) + " exceeds " +
                               std::to_string(command_.fencing_token));
    }
    if (result_ == TALVIK_PENDING) send_command();
    return result_;
  }

  void set_credit_limit(uint64_t limit, int64_t /*now_ns*/) {
    command_.credit_limit = limit;
    receive_statuses();  // The answer repeats the records that the command does not acknowledge.
    send_command();
  }

  // The next command carries it.
  void set_type_credit(uint16_t type, uint64_t first_event, uint32_t count) {
    has_unsupported_credit_ |= type != kCalibrationType;
    if (type != kCalibrationType) return;
    command_.calibration_credit_start = first_event;
    command_.calibration_credit = count;
  }

  int read_counters(talvik_trigger_counters& counters, int64_t /*now_ns*/) {
    receive_statuses();
    if (result_ == TALVIK_NO_RUN) return result_;
    if (!counters_) return TALVIK_PENDING;
    counters = *std::exchange(counters_, std::nullopt);
    return TALVIK_OK;
  }

  size_t read_records(talvik_trigger_record* records, size_t capacity) {
    const auto count = static_cast<ptrdiff_t>(std::min(capacity, records_.size()));
    std::copy_n(records_.begin(), count, records);
    records_.erase(records_.begin(), records_.begin() + count);
    return count;
  }

  int64_t get_paused_time() const { return paused_time_ns_; }

  void get_health(talvik_health& health) {
    receive_statuses();
    if (unanswered_ping_count_++ >= kMaxUnansweredPings) {
      health.level = TALVIK_HEALTH_ERROR;
      std::snprintf(health.message, sizeof health.message, "the detector at %s:%d does not answer",
                    inet_ntoa(detector_.sin_addr), ntohs(detector_.sin_port));
    } else if (has_unsupported_credit_) {
      health.level = TALVIK_HEALTH_ERROR;
      std::snprintf(health.message, sizeof health.message,
                    "the detector supports max_in_flight only for trigger type %d",
                    kCalibrationType);
    }
    send_ping();
  }

 private:
  void send_ping() const {
    const Command ping;
    socket_.send_datagram(detector_, &ping, sizeof ping);
  }

  void send_command() {
    ++command_.serial;
    socket_.send_datagram(detector_, &command_, sizeof command_);
  }

  void receive_statuses() {
    sockaddr_in peer{};
    while (const size_t size = socket_.receive_datagram(peer, &status_, sizeof status_)) {
      if (peer.sin_addr.s_addr != detector_.sin_addr.s_addr ||
          status_.record_count > status_.records.size() || size != status_.get_size()) {
        continue;
      }
      unanswered_ping_count_ = 0;
      highest_token_ = status_.fencing_token;
      if (status_.run_id == command_.run_id && status_.fencing_token == command_.fencing_token) {
        if (status_.luminosity_block_ns > 0) take_records(status_);
      } else if (status_.fencing_token == command_.fencing_token &&
                 status_.serial >= transition_serial_) {
        result_ = TALVIK_NO_RUN;
      }
    }
  }

  // The host checks every value. No value may have a lasting effect here, because it may be
  // corrupt.
  void take_records(const Status& status) {
    const bool is_reordered = status.clock_ns < std::exchange(previous_clock_ns_, status.clock_ns);
    const bool follows_loss = status.serial == 0 && status.first_record > command_.next_record;
    if (is_reordered || follows_loss) return;
    if (status.serial != 0 && std::exchange(executed_serial_, status.serial) != status.serial)
      is_new_serial_ = true;
    const uint64_t end_record = status.first_record + status.record_count;
    if (status.record_count > 0)
      command_.next_record = std::min(command_.next_record, status.next_event);
    uint64_t event = std::max(command_.next_record, status.first_record);
    for (; event < end_record; command_.next_record = ++event) {
      const Record record = status.records[event - status.first_record];
      records_.push_back({.event = event,
                          .time_ns = static_cast<int64_t>(record.crossing) * kCrossingNs,
                          .type = static_cast<uint16_t>(record.type)});
    }
    // Counters may be given only once every record that they count is here or lost.
    if (event < status.next_event) return;
    // The host takes new counters as a sign that its credits are in force.
    if (!std::exchange(is_new_serial_, false)) return;
    const int64_t block = status.time_ns / status.luminosity_block_ns;
    counters_ = {.struct_size = sizeof(talvik_trigger_counters),
                 .luminosity_block = static_cast<uint32_t>(block),
                 .luminosity_block_start_ns = block * status.luminosity_block_ns,
                 .time_ns = status.time_ns,
                 .next_event = status.next_event,
                 .vetoed_count = status.vetoed_count,
                 .dead_time_ns = status.dead_time_ns,
                 .clock_ns = status.clock_ns};
    paused_time_ns_ = status.paused_time_ns;
    if (executed_serial_ < transition_serial_ || result_ != TALVIK_PENDING) return;
    result_ = TALVIK_OK;
    // A further kStart would begin the run again in a detector that has lost power.
    if (command_.operation == Operation::kStart) command_.operation = Operation::kResume;
  }

  sockaddr_in detector_;
  UdpSocket socket_;
  Command command_;
  Status status_{};
  uint64_t sequence_ = 0;           // Of the latest transition.
  uint64_t transition_serial_ = 0;  // Of its first command.
  uint64_t executed_serial_ = 0;    // Of the last status, which its continuations lack.
  bool is_new_serial_ = false;      // No counters were taken since that has changed.
  int result_ = TALVIK_PENDING;
  uint64_t highest_token_ = 0;
  int64_t previous_clock_ns_ = 0;  // Of the last status.
  int unanswered_ping_count_ = kMaxUnansweredPings;
  bool has_unsupported_credit_ = false;
  std::optional<talvik_trigger_counters> counters_;
  int64_t paused_time_ns_ = 0;
  std::deque<talvik_trigger_record> records_;
};

}  // namespace
}  // namespace udp_detector

const talvik_trigger_plugin_v2* talvik_get_trigger_plugin_v2() {
  using udp_detector::UdpTrigger;
  static constexpr talvik_trigger_plugin_v2 kPlugin = [] {
    talvik_trigger_plugin_v2 plugin = talvik::make_trigger_plugin<UdpTrigger>("udp_trigger", "1");
    plugin.get_health = [](void* instance, talvik_health* health, int64_t /*now_ns*/) {
      static_cast<UdpTrigger*>(instance)->get_health(*health);
    };
    plugin.set_type_credit = [](void* instance, uint16_t type, uint64_t first_event, uint32_t count,
                                int64_t /*now_ns*/) {
      static_cast<UdpTrigger*>(instance)->set_type_credit(type, first_event, count);
    };
    plugin.get_paused_time = [](void* instance) {
      return static_cast<UdpTrigger*>(instance)->get_paused_time();
    };
    return plugin;
  }();
  return &kPlugin;
}
