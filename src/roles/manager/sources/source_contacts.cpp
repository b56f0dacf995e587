#include "roles/manager/sources/source_contacts.h"

#include <utility>

namespace talvik {

void SourceContacts::handle_status(bool is_starting, Time now) {
  manager_time_ = now;
  if (!std::exchange(is_starting_, is_starting) || !is_starting) started_time_ = now;
}

void SourceContacts::handle_filter_contact(Time now) {
  filter_time_ = now;
  miss_time_.reset();
  miss_duration_ = {};
}

// A time in which no filter reported proves nothing: the manager itself may have been cut off.
void SourceContacts::handle_filter_miss(Duration probe_interval, Time now) {
  miss_duration_ += std::min(now - miss_time_.value_or(now), 2 * probe_interval);
  miss_time_ = now;
}

bool SourceContacts::is_missed_by_filters(Duration timeout, Time now) const {
  return now - filter_time_ > timeout && miss_duration_ >= timeout / 2;
}

bool SourceContacts::has_failed(Duration timeout, Time now) const {
  return manager_time_ - started_time_ > timeout ||
         (get_manager_silence(now) > timeout && is_missed_by_filters(timeout, now));
}

bool SourceContacts::has_failed_path(Duration timeout, Time now) const {
  // A starved manager hears no filter either.
  const bool is_missed_by_manager =
      get_manager_silence(now) > timeout && filter_time_ > manager_time_ + timeout;
  return is_missed_by_manager || get_trigger_silence(now) > timeout ||
         is_missed_by_filters(timeout, now);
}

}  // namespace talvik
