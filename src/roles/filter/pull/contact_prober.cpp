#include "roles/filter/pull/contact_prober.h"

#include <algorithm>
#include <utility>

namespace talvik {

void ContactProber::set_sources(std::vector<SourceId> sources) {
  sources_ = std::move(sources);
  std::erase_if(probes_, [this](const auto& probe) {
    return !std::ranges::binary_search(sources_, probe.first);
  });
}

std::optional<ReadoutContacts> ContactProber::advance(Time now) {
  if (now < get_deadline()) return std::nullopt;
  const Time start_time = std::exchange(probe_time_, now + interval_) - interval_;
  // The connection stalls on a congested link, and a firewall may drop datagrams.
  prefers_datagram_ = !prefers_datagram_;
  ReadoutContacts contacts;
  for (const SourceId source : sources_) {
    const auto [probe, is_first] = probes_.try_emplace(source);
    if (!is_first) {
      // On a slow link, a response can take seconds, and an echo can wait behind those of the farm.
      const NodeId readout = tracker_.get_layout().get_peer(source);
      const bool is_reached = std::exchange(probe->second.is_answered, false) ||
                              transport_.get_payload_progress_time(readout, now) > start_time ||
                              transport_.get_stale_datagram_time(readout) > start_time;
      (is_reached ? contacts.reached_sources : contacts.missed_sources).push_back(source);
      probe->second.miss_count = is_reached ? 0 : probe->second.miss_count + 1;
    }
    tracker_.send_contact_probe(source, prefers_datagram_, now);
  }
  if (contacts.reached_sources.empty() && contacts.missed_sources.empty()) return std::nullopt;
  return contacts;
}

}  // namespace talvik
