#include "emulation/emulated_nodes.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/random.h"
#include "ledger/ledger_state.h"
#include "roles/common/filter_heartbeat.h"
#include "roles/common/manager_follower.h"
#include "wire/filter_messages.h"
#include "wire/manager_messages.h"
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
  void handle_status(bool /*is_new_manager*/, Time now) override {
    const ManagerStatus& manager = manager_.get_status();
    const bool has_reservation = manager.trigger_incarnation == kIncarnation;
    if (has_reservation && emulation_.run_start.load() == kNever) emulation_.run_start = now;
    TriggerStatus status{.run = manager.run,
                         .incarnation = kIncarnation,
                         .echoed_send_time = manager.send_time + (now - manager_.get_status_time()),
                         .totals = {.end_time = get_tick_time(now), .end_event = count_events(now)},
                         .seen_state = manager.state};
    if (has_reservation) {
      status.run_time = now - emulation_.run_start.load();
      status.sendable_end = std::min(status.totals.end_event, manager.reserved_end);
      emulation_.sent_end = status.sendable_end;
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
    if (is_new_manager || now >= status_time_ + kReadoutAnswerInterval) send_status(now);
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
    return dispatch_message<Assignment>(frame, [&](const auto& block) { add_block(block, now); }) ||
           dispatch_message<Cancellation>(frame,
                                          [&](const Cancellation& cancellation) {
                                            std::erase_if(blocks_, [&](const Block& block) {
                                              return block.events == cancellation.events;
                                            });
                                          }) ||
           dispatch_message<FragmentResponse>(frame,
                                              [&](const FragmentResponse& response) {
                                                const auto block = std::ranges::find(
                                                    blocks_, response.events, &Block::events);
                                                if (block != blocks_.end())
                                                  block->size = frame.payload_size;
                                              }) ||
           EmulatedNode::handle_message(frame, now);
  }

  Time advance(Time now) override {
    while (!blocks_.empty() && blocks_.front().size && blocks_.front().end_time <= now) {
      report_block(blocks_.front());
      blocks_.pop_front();
      heartbeat_.record_contact(now);
    }
    if (now >= get_status_time() || has_credit_ != (now >= credit_time_)) send_status(now);
    const bool is_built = !blocks_.empty() && blocks_.front().size;
    return std::min({get_status_time(), has_credit_ ? kNever : credit_time_,
                     is_built ? blocks_.front().end_time : kNever});
  }

 private:
  struct Block {
    EventRange events;
    Duration work_time{};
    Time end_time;
    std::optional<uint64_t> size;  // Unset until the fragments have arrived.
    uint64_t trigger_incarnation = 0;
  };

  void handle_status(bool is_new_manager, Time now) override {
    release_reports(manager_.get_status().decided_below);
    if (!is_new_manager) return;
    send_status(now);
    for (const OutcomeReport& report : reports_) manager_.send(report);
  }

  void release_reports(EventNumber decided_below) {
    std::erase_if(reports_,
                  [&](const auto& report) { return report.outcome.first_event < decided_below; });
  }

  Time get_status_time() const { return heartbeat_.get_due_time(!blocks_.empty(), false); }

  void add_block(const Assignment& assignment, Time now) {
    if (blocks_.empty()) heartbeat_.record_contact(now);
    release_reports(assignment.decided_below);
    const EventRange events = assignment.events;
    ++emulation_.assigned_block_count;
    emulation_.assigned_event_count += events.count;
    const Duration work_time = from_seconds(to_seconds(emulation_.event_time) * events.count *
                                            (0.8 + 0.4 * random_.draw_uniform()));
    const Time start_time = blocks_.empty() ? now : std::max(now, blocks_.back().end_time);
    blocks_.push_back({events, work_time, start_time + work_time, assignment.estimated_bytes,
                       assignment.trigger_incarnation});
    credit_time_ = now + emulation_.block_interval;
    if (!emulation_.pulls_fragments) return;
    blocks_.back().size.reset();
    transport_.send({Role::kReadout, 0}, FragmentRequest{assignment.run, events, UINT32_MAX});
  }

  void report_block(const Block& block) {
    OutcomeReport report{.outcome = {.run = manager_.get_status().run,
                                     .first_event = block.events.first,
                                     .event_count = block.events.count,
                                     .payload_bytes = block.size.value_or(0) -
                                                      sizeof(FragmentHeader) * block.events.count *
                                                          config_.cluster.readouts},
                         .storage_incarnations = {kIncarnation, kIncarnation},
                         .build_time = block.work_time,
                         .trigger_incarnation = block.trigger_incarnation};
    BlockOutcome& outcome = report.outcome;
    for (uint32_t index = 0; index < block.events.count; ++index) {
      if (random_.draw_uniform() >= config_.selection.accept_fraction) continue;
      outcome.kept.push_back({index, 0, 1});
      outcome.batch_id = random_.draw_bits();
      outcome.storage_nodes = {0, 1};
    }
    manager_.send(reports_.emplace_back(std::move(report)));
  }

  void send_status(Time now) {
    heartbeat_.record_status(now);
    has_credit_ = now >= credit_time_;
    const uint32_t credits = emulation_.block_interval > 0ns ? 1 : config_.filter.blocks;
    FilterStatus status{.run = manager_.get_status().run,
                        .block_credits = has_credit_ ? credits : 0,
                        .byte_credits = config_.filter.memory};
    for (const Block& block : blocks_) status.blocks.push_back(block.events);
    manager_.send(status);
  }

  Random random_{combine_seeds(config_.seed, id_.index)};
  FilterHeartbeat heartbeat_{config_};
  std::deque<Block> blocks_;
  std::vector<OutcomeReport> reports_;  // Not known to be committed.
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
    manager_.send(
        StorageStatus{kIncarnation, position.sequence, position, true, position.sequence});
  }

  void verify_entry(const Bytes& encoded) {
    const std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded);
    const LedgerPosition position = advance_position(ledger_.position, encoded);
    if (!entry || entry->previous != ledger_.position) {
      throw std::runtime_error(fmt::format("sequence={} breaks the chain", position.sequence));
    }
    for (const LedgerRecord& record : entry->records) {
      if (const auto* outcome = std::get_if<BlockOutcome>(&record)) {
        const EventNumber first = outcome->first_event;
        const EventInterval undecided = ledger_.find_undecided(first);
        if (undecided.first != first || undecided.end < first + outcome->event_count) {
          throw std::runtime_error(fmt::format("first_event={} is decided twice", first));
        }
      }
      ledger_.apply_entry({.records = {record}}, position);
    }
    ledger_.position = position;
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
