#include "roles/filter/pull/contact_prober.h"

#include <utility>

namespace talvik {

std::optional<ReadoutContacts> ContactProber::advance(Time now) {
  if (sources_.empty()) answers_.clear();
  if (now < get_deadline()) return std::nullopt;
  const Time start_time = std::exchange(probe_time_, now + interval_) - interval_;
  // The connection stalls on a congested link, and a firewall may drop datagrams.
  prefers_datagram_ = !prefers_datagram_;
  ReadoutContacts contacts;
  const std::map<SourceId, bool> answers = std::exchange(answers_, {});
  for (const SourceId source : sources_) {
    if (const auto answer = answers.find(source); answer != answers.end()) {
      // Seconds of responses on a slow link close the connections, and delay every new handshake.
      const bool is_reached = answer->second || transport_.get_stale_datagram_time(
                                                    {Role::kReadout, source}) > start_time;
      (is_reached ? contacts.reached_sources : contacts.missed_sources).push_back(source);
    }
    answers_[source] = false;
    tracker_.send_contact_probe(source, prefers_datagram_, now);
  }
  return answers.empty() ? std::nullopt : std::optional(std::move(contacts));
}

}  // namespace talvik
