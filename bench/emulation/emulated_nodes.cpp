#include "emulation/emulated_nodes.h"

#include <fmt/core.h>

#include <algorithm>
#include <queue>
#include <utility>

#include "base/random.h"
#include "ledger/ledger_state.h"
#include "roles/common/manager_follower.h"
#include "roles/filter/report_sender.h"
#include "wire/filter_messages.h"
#include "wire/manager_messages.h"
#include "wire/menu_messages.h"
#include "wire/pool_messages.h"
#include "wire/pull_messages.h"
#include "wire/storage_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {
namespace {

constexpr uint64_t kIncarnation = 1;
constexpr uint32_t kFragmentBytes = 2500 + sizeof(FragmentHeader);
constexpr Duration kSendTimePerReadout = 10us;  // The trigger writes to the readouts in turn.
constexpr Duration kCommitPollInterval = 1ms;

class EmulatedNode : public Node {
 public:
  EmulatedNode(const Config& config, NodeId id, Transport& transport, Emulation& emulation)
      : config_(config),
        id_(id),
        transport_(transport),
        emulation_(emulation),
        manager_(transport) {}

  void handle_connect(NodeId peer, Time /*now*/) override { manager_.handle_connect(peer); }
  void handle_disconnect(NodeId peer, Time /*now*/) override { manager_.handle_disconnect(peer); }

  bool handle_message(const Frame& frame, Time now) override {
    if (manager_.handle_witness_request(frame)) return true;
    return dispatch_message<ManagerStatus>(frame, [&](const ManagerStatus& status) {
      const ManagerFollower::Result result = manager_.handle_status(frame.peer, status, now);
      if (result != ManagerFollower::kStale) {
        handle_status(result == ManagerFollower::kNewManager, now);
      }
    });
  }

 protected:
  virtual void handle_status(bool is_new_manager, Time now) = 0;

  /// The run time of the last trigger tick at `now`.
  Duration get_tick_time(Time now) const {
    const Time start = emulation_.run_start;
    return now < start ? 0ns : (now - start) / config_.trigger.tick * config_.trigger.tick;
  }
  EventNumber count_events(Time now) const {
    return static_cast<EventNumber>(to_seconds(get_tick_time(now)) * config_.trigger.rate);
  }
  Time get_next_tick(Time now) const {
    const Time start = emulation_.run_start;
    return std::min(now, start) + get_tick_time(now) + config_.trigger.tick;
  }

  const Config& config_;
  NodeId id_;
  Transport& transport_;
  Emulation& emulation_;
  ManagerFollower manager_;
  Time status_time_;
};

/// Triggers are periodic and never vetoed, so an overload shows as a growing latency.
class EmulatedTrigger final : public EmulatedNode {
 public:
  using EmulatedNode::EmulatedNode;

  Time advance(Time now) override {
    if (get_tick_time(now) != get_tick_time(status_time_)) handle_status(false, now);
    return get_next_tick(now);
  }

 private:
  void handle_status(bool is_new_manager, Time now) override {
    const ManagerStatus& manager = manager_.get_status();
    if (is_new_manager) emulation_.sent_end = manager.decided_below;
    const bool has_reservation = manager.trigger && manager.trigger->incarnation == kIncarnation;
    if (has_reservation && emulation_.run_start.load() == kNever) emulation_.run_start = now;
    TriggerStatus status{.run = manager.run,
                         .incarnation = kIncarnation,
                         .echoed_send_time = manager.send_time + (now - manager_.get_status_time()),
                         .totals = {.end_time = get_tick_time(now), .end_event = count_events(now)},
                         .seen_state = manager.state};
    if (has_reservation) {
      status.run_time = now - emulation_.run_start.load();
      status.progress = {{manager.run, status.totals}};
      TriggerSpan span{{emulation_.sent_end, status.totals.end_event}};
      for (EventNumber event = span.events.first; event < span.events.end; ++event) {
        span.times.push_back(from_seconds(static_cast<double>(event) / config_.trigger.rate));
      }
      emulation_.sent_end = span.events.end;
      if (span.is_valid())
        manager_.send(TriggerRecords{manager.run, status.run_time, span, kIncarnation});
    } else {
      status.claim.emplace();
    }
    status_time_ = now;
    manager_.send(status);
  }
};

class EmulatedReadout final : public EmulatedNode {
 public:
  using EmulatedNode::EmulatedNode;

  Time advance(Time now) override {
    const Duration delay = id_.index * kSendTimePerReadout;
    const EventNumber triggered_end = count_events(now - delay);
    const EventNumber resolved_below = std::min(triggered_end, emulation_.sent_end.load());
    if (std::exchange(resolved_below_, resolved_below) != resolved_below) send_status(now);
    if (resolved_below < triggered_end) return now + kCommitPollInterval;
    return get_next_tick(now - delay) + delay;
  }

 private:
  void handle_status(bool is_new_manager, Time now) override {
    if (is_new_manager ||
        now >= status_time_ + get_readout_answer_interval(config_.cluster.readouts))
      send_status(now);
  }

  void send_status(Time now) {
    status_time_ = now;
    const ManagerStatus& manager = manager_.get_status();
    manager_.send(
        ReadoutStatus{.run = manager.run,
                      .resolved_below = resolved_below_,
                      .mean_fragment_bytes = kFragmentBytes,
                      .held_bytes = (resolved_below_ - manager.decided_below) * kFragmentBytes});
  }

  EventNumber resolved_below_ = 0;
};

class EmulatedFilter final : public EmulatedNode {
 public:
  using EmulatedNode::EmulatedNode;

  PayloadTarget get_payload_target(const Frame& frame, Time /*now*/) override {
    response_.resize(frame.payload_size);
    return {PayloadTarget::kReceive, response_.data()};
  }

  bool handle_message(const Frame& frame, Time now) override {
    const auto handle_response = [&](const FragmentResponse& response) {
      for (auto& [id, block] : blocks_) {
        if (block.events == response.events && !block.is_built) start_selection(block, now);
      }
    };
    return dispatch_message<Assignment>(frame, [&](const auto& block) { add_block(block, now); }) ||
           dispatch_message<Cancellation>(
               frame, [&](const auto& message) { blocks_.erase(message.attempt); }) ||
           dispatch_message<FragmentResponse>(frame, handle_response) ||
           dispatch_message<PoolProbe>(frame, [&](const auto& /*probe*/) { send_status(now); }) ||
           handle_menu_message(frame) || EmulatedNode::handle_message(frame, now);
  }

  bool handle_menu_message(const Frame& frame) {
    static const SelectionDescription description{"emulated", "1", {"all"}};
    const auto report_ready = [this](const SelectionRequest& request) {
      const uint64_t id = request.selections.at(0).compute_id();
      manager_.send(
          SelectionStatus{.selections = {{id, SelectionState::kReady, description.compute_id()}}});
    };
    return frame.type == MenuAnnouncement::kType ||
           dispatch_message<SelectionRequest>(frame, report_ready) ||
           dispatch_message<DescriptionRequest>(
               frame, [this](const auto&) { manager_.send(DescriptionResponse{description}); });
  }

  Time advance(Time now) override {
    decide_events(now);
    if (now >= status_time_ + kIdleStatusTimeout || has_credit_ != (now >= credit_time_))
      send_status(now);
    if (now >= sender_.get_due_time(!blocks_.empty())) sender_.send_reports(now);
    return std::min({status_time_ + kIdleStatusTimeout, has_credit_ ? kNever : credit_time_,
                     sender_.get_due_time(!blocks_.empty()),
                     verdicts_.empty() ? kNever : std::get<Time>(verdicts_.top())});
  }

 private:
  struct Block : HeldBlock {
    Assignment assignment;
    Time start_time;
    uint32_t ended_count = 0;
  };

  void handle_status(bool is_new_manager, Time now) override {
    sender_.handle_status(manager_.get_status(), now);
    if (!is_new_manager) return;
    manager_.send(SelectionStatus{});
    send_status(now);
    for (const auto& [id, block] : blocks_) manager_.send<HeldBlock>(block);
    sender_.repeat_reports();
  }

  void add_block(const Assignment& assignment, Time now) {
    sender_.handle_assignment(assignment, blocks_.empty(), now);
    const EventRange events = assignment.events;
    ++emulation_.assigned_block_count;
    emulation_.assigned_event_count += events.count;
    Block& block = blocks_[assignment.attempt] = {
        {assignment.run, assignment.attempt, events, assignment.estimated_bytes, false,
         std::vector(events.count, EventStage::kUnselected)},
        assignment,
        now};
    credit_time_ = now + emulation_.block_interval;
    if (!emulation_.pulls_fragments) return start_selection(block, now);
    const NodeId readout{Role::kReadout, 0};
    const bool is_datagram = assignment.estimated_bytes <= config_.pull.max_datagram_response &&
                             transport_.check_datagram_path(readout, now);
    transport_.send(readout, FragmentRequest{assignment.run, events, UINT32_MAX}, {},
                    is_datagram ? Delivery::kDatagram : Delivery::kCopy);
  }

  void start_selection(Block& block, Time now) {
    block.is_built = true;
    sender_.add_build(block.assignment,
                      {now - block.start_time, now - block.start_time, block.estimated_bytes});
    for (uint32_t index = 0; index < block.events.count; ++index) {
      Time& slot_time = *std::ranges::min_element(slot_times_);
      if (block.assignment.is_pooled) slot_time = now;
      slot_time = std::max(slot_time, now) +
                  from_seconds(to_seconds(emulation_.event_time) * (0.5 + random_.draw_uniform()));
      verdicts_.emplace(slot_time, block.attempt, index);
    }
  }

  void decide_events(Time now) {
    for (; !verdicts_.empty() && std::get<Time>(verdicts_.top()) <= now; verdicts_.pop()) {
      const auto [time, id, index] = verdicts_.top();
      const auto block = blocks_.find(id);
      if (block == blocks_.end()) continue;
      decide_event(block->second, index);
      if (++block->second.ended_count < block->second.events.count) continue;
      sender_.handle_block_end(block->second.assignment);
      blocks_.erase(block);
    }
  }

  void decide_event(Block& block, uint32_t index) {
    block.stages[index] = EventStage::kEnded;
    SelectionTimes& times = sender_.get_times(block.assignment);
    ++times.event_count;
    times.busy = times.selection += emulation_.event_time;
    const auto seconds = static_cast<float>(to_seconds(emulation_.event_time));
    times.capped_sum += seconds;
    times.capped_square_sum += seconds * seconds;
    const uint32_t event_bytes = block.estimated_bytes / block.events.count;
    const uint32_t payload_bytes =
        event_bytes -
        std::min<uint32_t>(event_bytes, sizeof(FragmentHeader) * config_.cluster.readouts);
    std::optional<SlotOwner> owner;
    if (block.assignment.is_pooled) {
      const uint16_t member_count =
          std::min<uint16_t>(emulation_.pool_size, config_.cluster.filters - get_pool());
      owner = {static_cast<uint16_t>(get_pool() + random_.draw_below(member_count))};
    }
    if (random_.draw_uniform() >= config_.scenario.selection.accept_fraction) {
      AttemptProgress& progress =
          sender_.add_rejected(block.assignment, {static_cast<uint16_t>(index), payload_bytes}, {});
      if (owner) progress.owners.push_back(*owner);
      return;
    }
    sender_.add_outcome(OutcomeReport{.outcome = {.run = block.run,
                                                  .first_event = block.events.first + index,
                                                  .event_count = 1,
                                                  .payload_bytes = payload_bytes,
                                                  .batch_id = random_.draw_bits(),
                                                  .storage_nodes = {0, 1},
                                                  .kept = {{0, 0, 1}}},
                                      .storage_incarnations = {kIncarnation, kIncarnation},
                                      .trigger_incarnation = block.assignment.trigger_incarnation,
                                      .attempt = block.attempt,
                                      .menu_id = block.assignment.menu_id,
                                      .fired_paths = {PathList{0}},
                                      .owner = owner});
  }

  uint16_t get_pool() const { return id_.index - id_.index % emulation_.pool_size; }

  void send_status(Time now) {
    status_time_ = now;
    has_credit_ = now >= credit_time_;
    FilterStatus status{has_credit_ ? config_.selection.slots : 0, config_.filter.memory};
    if (emulation_.pool_size > 1) status.pool = get_pool();
    manager_.send(status);
  }

  using DueVerdict = std::tuple<Time, AttemptId, uint32_t>;

  Random random_{combine_seeds(config_.scenario.seed, id_.index)};
  ReportSender sender_{manager_, config_.manager.hedge_timeout};
  Time status_time_;
  std::map<AttemptId, Block> blocks_;
  std::vector<Time> slot_times_ = std::vector<Time>(config_.selection.slots);  // When each is free.
  std::priority_queue<DueVerdict, std::vector<DueVerdict>, std::greater<>> verdicts_;
  Time credit_time_;
  bool has_credit_ = true;
  Bytes response_;
};

class EmulatedStorage final : public EmulatedNode {
 public:
  using EmulatedNode::EmulatedNode;

  bool handle_message(const Frame& frame, Time now) override {
    return dispatch_message<LedgerEntries>(frame,
                                           [&](const LedgerEntries& message) {
                                             uint64_t sequence = message.first_sequence;
                                             for (const Bytes& entry : message.entries) {
                                               if (sequence++ > ledger_.position.sequence)
                                                 verify_entry(entry);
                                             }
                                           }) ||
           EmulatedNode::handle_message(frame, now);
  }
  Time advance(Time /*now*/) override { return kNever; }

 private:
  void handle_status(bool /*is_new_manager*/, Time /*now*/) override {
    const LedgerPosition position = ledger_.position;
    manager_.send(StorageStatus{.incarnation = kIncarnation,
                                .received_sequence = position.sequence,
                                .archived = position,
                                .writable = true,
                                .published_sequence = position.sequence,
                                .free_bytes = uint64_t{1} << 46});
  }

  void verify_entry(const Bytes& encoded) {
    const std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded);
    const LedgerPosition position = advance_position(ledger_.position, encoded);
    if (!entry || entry->previous != ledger_.position) {
      throw std::runtime_error(fmt::format("sequence={} breaks the chain", position.sequence));
    }
    ledger_.apply_entry(*entry, position);  // It asserts that no event is decided twice.
  }

  LedgerState ledger_;
};

}  // namespace

std::unique_ptr<Node> create_emulated_node(const Config& config, NodeId id, Transport& transport,
                                           Emulation& emulation) {
  switch (id.role) {
    case Role::kTrigger:
      return std::make_unique<EmulatedTrigger>(config, id, transport, emulation);
    case Role::kReadout:
      return std::make_unique<EmulatedReadout>(config, id, transport, emulation);
    case Role::kFilter:
      return std::make_unique<EmulatedFilter>(config, id, transport, emulation);
    default:
      return std::make_unique<EmulatedStorage>(config, id, transport, emulation);
  }
}

}  // namespace talvik
