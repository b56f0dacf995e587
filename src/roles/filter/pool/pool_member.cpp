#include "roles/filter/pool/pool_member.h"

#include <utility>

#include "config/tables/cluster_config.h"

namespace talvik {
namespace {

bool is_well_formed(const SlotDemand& demand) {
  return std::ranges::all_of(demand.filters,
                             [](const SlotUse& use) { return use.filter < kMaxFilters; });
}

}  // namespace

PoolMember::PoolMember(const FilterSettings& settings, uint16_t self, uint64_t seed,
                       Transport& transport, SelectionPool& selection, EventMemory& memory)
    : transport_(transport),
      selection_(selection),
      slots_(settings.hedge_timeout, settings.latency_limit, selection),
      peers_(self, settings.hedge_timeout, transport),
      borrower_(seed, transport, slots_, peers_),
      lender_(settings.hedge_timeout, transport, slots_, memory),
      demand_receiver_(self) {}

void PoolMember::handle_layout(const PoolLayout& layout) {
  lender_.set_may_lend(layout.may_lend);
  peers_.set_may_lend(peers_.get_self(), layout.may_lend);
  transport_.set_dialed_filters(layout.lower_filters);
}

void PoolMember::handle_connect(uint16_t filter) {
  peers_.add_peer(filter);
  transport_.send({Role::kFilter, filter}, offer_);
}

void PoolMember::handle_disconnect(uint16_t filter) {
  lender_.handle_disconnect(filter);
  dispatcher_.remove_builder(filter);
  peers_.remove_peer(filter);
  borrower_.recall_events(filter, false);
}

PayloadTarget PoolMember::get_payload_target(const Frame& frame) {
  return lender_.get_payload_target(frame);
}

bool PoolMember::handle_message(const Frame& frame, Time now) {
  const uint16_t filter = frame.peer.index;
  if (peers_.find_peer(filter) == nullptr) return false;
  peers_.handle_contact(filter);
  const auto handle_task = [&](const SelectionTask& task) {
    if (task.source_count > 0) lender_.handle_task(filter, task, frame, now);
    return task.source_count > 0;
  };
  const auto handle_result = [&](SelectionResult& result) {
    return borrower_.handle_result(filter, std::move(result), now);
  };
  const auto handle_demand = [&](SlotDemand& demand) {
    if (!is_well_formed(demand)) return false;
    dispatcher_.handle_demand(filter, std::move(demand));
    return true;
  };
  const auto handle_offer = [&](const SlotOffer& offer) {
    peers_.set_slot_count(filter, offer.slot_count);
    peers_.set_may_lend(filter, offer.may_lend);
  };
  const auto handle_probe = [&](const PoolProbe&) {
    transport_.send(frame.peer, offer_);
    // The dispatcher may have found this filter silent, and dropped its demand.
    if (filter == demand_receiver_) demand_version_ = 0;
  };
  return dispatch_message<SelectionTask>(frame, handle_task) ||
         dispatch_message<SelectionResult>(frame, handle_result) ||
         dispatch_message<SlotDemand>(frame, handle_demand) ||
         dispatch_message<SlotGrant>(
             frame, [&](const SlotGrant& grant) { handle_grant(filter, grant, now); }) ||
         dispatch_message<SlotOffer>(frame, handle_offer) ||
         dispatch_message<PoolProbe>(frame, handle_probe);
}

void PoolMember::handle_grant(uint16_t dispatcher, const SlotGrant& grant, Time now) {
  peers_.find_peer(dispatcher)->grant_sequence = grant.sequence;
  borrower_.use_slots(grant.filters, now);
}

Time PoolMember::advance(bool needs_memory, Time now) {
  slots_.advance(now);
  const auto slot_count = static_cast<uint16_t>(is_stalled() ? 0 : selection_.get_slot_count());
  const bool is_paused = now < lender_.get_resume_time();
  peers_.set_slot_count(peers_.get_self(), slot_count);
  send_offers(may_lend() && !needs_memory && !is_paused ? slot_count : 0);
  const bool is_active = borrower_.has_jobs() || !dispatcher_.is_idle();
  send_demand();  // A new dispatcher is awaited from the first check on.
  if (is_active && now >= peers_.get_check_time()) check_peers(now);
  borrower_.advance(now);
  send_demand();
  for (const auto& [builder, grant] : dispatcher_.grant_slots()) {
    builder == peers_.get_self() ? handle_grant(builder, grant, now)
                                 : transport_.send({Role::kFilter, builder}, grant);
  }
  send_demand();
  return std::min({is_active ? peers_.get_check_time() : kNever,
                   is_paused ? lender_.get_resume_time() : kNever, slots_.advance(now)});
}

void PoolMember::send_offers(uint16_t slot_count) {
  if (offer_.slot_count == slot_count && offer_.may_lend == may_lend()) return;
  offer_ = {slot_count, may_lend()};
  for (const PoolPeers::Peer& peer : peers_.get_peers()) {
    if (peer.filter != peers_.get_self()) transport_.send({Role::kFilter, peer.filter}, offer_);
  }
}

void PoolMember::check_peers(Time now) {
  const auto is_awaited = [this](const PoolPeers::Peer& peer) {
    return peer.used_count > 0 || dispatcher_.has_builder(peer.filter) ||
           (peer.filter == demand_receiver_ && borrower_.has_waiting_events());
  };
  for (const uint16_t filter : peers_.check_peers(is_awaited, now)) {
    borrower_.recall_events(filter, true);
    dispatcher_.remove_builder(filter);
  }
}

void PoolMember::send_demand() {
  const bool has_other_peers =
      std::exchange(demand_version_, peers_.get_version()) != peers_.get_version();
  if (!borrower_.is_changed() && !(has_other_peers && borrower_.has_jobs())) return;
  const auto send_to = [this](uint16_t filter, SlotDemand demand) {
    filter == peers_.get_self() ? dispatcher_.handle_demand(filter, std::move(demand))
                                : transport_.send({Role::kFilter, filter}, demand);
  };
  const uint16_t receiver = peers_.get_dispatcher().filter;
  if (const uint16_t previous = std::exchange(demand_receiver_, receiver); previous != receiver)
    send_to(previous, {.grant_sequence = UINT64_MAX});
  send_to(receiver, borrower_.create_demand());
}

}  // namespace talvik
