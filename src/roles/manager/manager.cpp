#include "roles/manager/manager.h"

#include "base/log.h"
#include "wire/manager_messages.h"

namespace talvik {
namespace {

// Each check reads the state of every node.
constexpr Duration kIsolationCheckInterval = 50ms;

}  // namespace

Manager::Manager(ManagerSettings settings, uint16_t index, uint64_t incarnation,
                 Transport& transport, OutcomeLog& log)
    : settings_(std::move(settings)),
      transport_(transport),
      replica_(settings_, index, incarnation, log, *this),
      census_(settings_, index, transport),
      standbys_(settings_.manager_count, census_, transport),
      processes_(settings_, transport, {Role::kManager, index}, restart_sender_),
      connected_managers_{index} {}

void Manager::handle_connect(NodeId peer, Time now) {
  if (peer.role == Role::kManager) {
    connected_managers_.insert(peer.index);
    return;
  }
  connected_peers_.insert(peer);
  if (active_) active_->handle_connect(peer, now);
}

void Manager::handle_disconnect(NodeId peer, Time now) {
  if (peer.role == Role::kManager) {
    connected_managers_.erase(peer.index);
    return replica_.handle_manager_disconnect(peer.index, now);
  }
  connected_peers_.erase(peer);
  replica_.handle_node_disconnect(peer);
  if (active_) active_->handle_disconnect(peer, now);
}

void Manager::handle_membership(const Membership& members, Time now) {
  settings_.members = members;
  if (active_) active_->update_members(now);
}

bool Manager::handle_message(const Frame& frame, Time now) {
  if (frame.type == RestartReport::kType) {
    return dispatch_message<RestartReport>(frame, [&](RestartReport& report) {
      handle_restart_report(frame.peer, std::move(report), now);
    });
  }
  if (frame.peer.role == Role::kManager) {
    return census_.handle_message(frame, now) ||
           dispatch_message<TakeoverDeferral>(
               frame, [&](const auto& deferral) { replica_.handle_deferral(deferral, now); }) ||
           dispatch_message<StandbyConnections>(frame, [&](const StandbyConnections& report) {
             standbys_.handle_report(frame.peer.index, report, connected_peers_, now);
           });
  }
  census_.handle_contact(frame.peer, now);
  if (frame.type == Witness::kType) {
    return dispatch_message<Witness>(
        frame, [&](const Witness& witness) { replica_.handle_witness(frame.peer, witness, now); });
  }
  if (replica_.get_foreign_nodes().contains(frame.peer)) return true;
  if (frame.type == StartWitness::kType) {
    return dispatch_message<StartWitness>(frame, [&](const StartWitness& witness) {
      witnessed_starts_[frame.peer] = {witness.run, now - witness.age};
      apply_witnessed_starts();
    });
  }
  if (!active_ && frame.peer == kTriggerId && frame.type == TriggerRecords::kType) {
    return dispatch_message<TriggerRecords>(frame, [&](const TriggerRecords& records) {
      if (records.run == clock_run_) clock_.add_sample(records.run_time, now);
    });
  }
  return !active_ || active_->handle_message(frame, now);
}

Time Manager::advance(Time now) {
  detect_stall(now);
  return due_time_ = advance_role(now);
}

void Manager::detect_stall(Time now) {
  constexpr Duration kMinStallTime = 100ms;
  if (due_time_ < now - kMinStallTime) stall_ = {std::exchange(due_time_, kNever), now};
}

Time Manager::advance_role(Time now) {
  if (active_ && settings_.manager_count > 1 && replica_.is_writable() &&
      !active_->is_overloaded() && now >= isolation_check_time_) {
    isolation_check_time_ = now + kIsolationCheckInterval;
    resign_if_cut_off(now);
  }
  if (!active_) {
    const bool is_preferred = is_well_connected() && !census_.has_other_successor(now);
    return std::min({census_.advance_as_standby(now), send_wait_cause(now),
                     standbys_.advance_as_standby(connected_peers_, now),
                     replica_.advance_as_standby(is_preferred, now)});
  }
  active_->set_limiting_etcd_member(etcd_health_.limiting_member);
  const Time deadline = active_->advance(now);
  const Time write_time = replica_.advance_writes(now);
  if (const std::optional<TakeoverDeferral> deferral = replica_.create_deferral(now)) {
    for (const uint16_t index : connected_managers_)
      transport_.send({Role::kManager, index}, *deferral);
  }
  return std::min(deadline, write_time);
}

Time Manager::send_wait_cause(Time now) {
  constexpr Duration kWaitReportInterval = 100ms;
  if (!replica_.get_state().is_run_open()) wait_report_time_ = kNever;
  if (now < wait_report_time_) return wait_report_time_;
  BusyCause cause = BusyCause::kManager;
  if (const std::vector<uint16_t> nodes = replica_.list_awaited_nodes(now); !nodes.empty())
    cause = {BusyCause::kStorage, nodes.size() == 1 ? nodes.front() : BusyCause::kNoIndex};
  transport_.send(kTriggerId, ManagerWait{cause});
  return wait_report_time_ = now + kWaitReportInterval;
}

void Manager::resign_if_cut_off(Time now) {
  if (active_->is_isolated(now)) {
    spdlog::warn("resigning: all nodes are silent");
  } else if (const auto successor = census_.find_successor(
                 list_unneeded_sources(replica_.get_state()), active_->get_receive_delay(), now)) {
    spdlog::warn("resigning: manager:{} reaches nodes that are silent here", *successor);
  } else {
    return;
  }
  replica_.resign(now);
}

ClusterStatus Manager::get_cluster_status(Time now) const {
  const LedgerState& ledger = replica_.get_state();
  ClusterStatus status{.active = active_ != nullptr,
                       .active_manager = replica_.get_head().manager,
                       .epoch = replica_.get_head().epoch,
                       .sequence = ledger.position.sequence,
                       .refusal = replica_.get_refusal(),
                       .run = ledger.run,
                       .state = ledger.state,
                       .first_event = ledger.first_event,
                       .decided_below = ledger.decided_below,
                       .luminosity_block_count = ledger.luminosity.luminosity_block,
                       .counts = ledger.counts};
  status.refused_nodes = transport_.list_refused_peers(now);
  std::ranges::copy(replica_.get_foreign_nodes(), std::back_inserter(status.foreign_nodes));
  status.cluster_version = ledger.version;
  status.builds = processes_.list_builds(now);
  status.entry_defect = replica_.get_entry_defect();
  status.manager_count = settings_.manager_count;
  status.cut_off_standbys = standbys_.list_cut_off_standbys(now);
  status.etcd = etcd_health_;
  status.open_alarms = ledger.open_alarms;
  status.counters.malformed_frames = transport_.get_malformed_frame_count();
  for (uint16_t index = 0; index < settings_.manager_count; ++index) {
    if (!connected_managers_.contains(index)) status.unreachable_managers.push_back(index);
  }
  if (active_) {
    active_->fill_cluster_status(status, now);
  } else {
    status.menu.selection_hash = format_selection_hash(settings_.selection_table.hash);
  }
  return status;
}

void Manager::submit_command(const Command& command, std::function<void(CommandResult)> callback,
                             Time /*now*/) {
  if (!active_) return callback({CommandResult::kNotActive, "this manager is a standby"});
  Command queued = command;
  if (command.epoch != 0 && command.epoch != replica_.get_head().epoch)
    queued.deadline = Time::min();
  active_->get_commands().submit(queued, std::move(callback));
}

void Manager::handle_role_change(Time now) {
  census_.handle_role_change(now);
  if (replica_.is_active()) {
    update_timeline(false, now);
    active_ =
        std::make_unique<ActiveManager>(settings_, transport_, replica_, clock_, processes_, now);
  } else {
    std::exchange(active_, nullptr)->get_commands().abandon_commands();
    wait_report_time_ = now;
  }
}

void Manager::request_witnesses() {
  for (const NodeId peer : connected_peers_) transport_.send(peer, WitnessRequest{});
}

void Manager::update_timeline(bool is_recent, Time now) {
  const LedgerState& ledger = replica_.get_state();
  if (std::exchange(clock_run_, ledger.run) != ledger.run) clock_ = {};
  clock_.set_record_owner(ledger.reservation.incarnation);
  clock_.set_undecided_events({ledger.decided_below, ledger.reservation.issued_end}, now);
  using enum RunTimeline::Observation;
  const RunTimeline::Observation observation = active_ ? kOwnCommit : kRecent;
  clock_.get_timeline().handle_state(ledger, is_recent ? observation : kLate, now);
  apply_witnessed_starts();
}

// A readout may connect before this manager has read the start from the log.
void Manager::apply_witnessed_starts() {
  std::erase_if(witnessed_starts_, [this](const auto& entry) {
    const auto [run, time] = entry.second;
    if (run == clock_run_) clock_.get_timeline().add_witnessed_start(time);
    return run <= clock_run_;
  });
}

void Manager::handle_entry(const LedgerEntry& entry, bool is_recent, Time now) {
  transport_.require_version(replica_.get_state().version);
  update_timeline(is_recent || active_, now);
  // etcd's response may have waited throughout a stall of this process.
  if (active_ && std::ranges::any_of(entry.records, [](const LedgerRecord& record) {
        return std::holds_alternative<RunStart>(record);
      })) {
    detect_stall(now);
    const Time stall_start = std::max(stall_.first, replica_.get_confirmation_time());
    if (stall_.second > stall_start)
      clock_.get_timeline().add_witnessed_start(now - (stall_.second - stall_start));
  }
  replica_.set_oldest_event_age(clock_.get_oldest_event_age(now));
  if (active_) active_->handle_commit(entry, now);
}

}  // namespace talvik
