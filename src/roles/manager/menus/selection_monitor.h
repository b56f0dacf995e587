#pragma once

#include <map>

#include "roles/manager/scheduling/filter_table.h"
#include "wire/menu_messages.h"

namespace talvik {

/// Sends the active manager's SelectionRequest to the filters, and sums up what they answer. A
/// filter that is retired or has fallen silent counts in no sum.
class SelectionMonitor {
 public:
  /// The state of one selection in the farm.
  struct Summary {
    std::vector<uint16_t> ready_filters;  ///< With `description_id`.
    size_t preparing_count = 0;
    size_t failed_count = 0;  ///< Includes those that are ready with another description.
    uint64_t description_id = 0;
    std::string error;  ///< Of the first failed filter, with its name.
  };

  /// The references must outlive it.
  SelectionMonitor(const Membership& members, const FilterTable& filters, Transport& transport)
      : members_(members), filters_(filters), transport_(transport) {}

  void handle_status(uint16_t filter, SelectionStatus status);
  /// Returns false if `description` is malformed.
  [[nodiscard]] bool handle_description(SelectionDescription description);
  void handle_disconnect(uint16_t filter) { peers_.erase(filter); }
  /// Sends `request` to each filter that has not got it.
  void send_request(const SelectionRequest& request);

  size_t count_filters() const;
  /// Returns null if the filter has not reported.
  const SelectionStatus* find_status(uint16_t filter) const;
  /// Without `description_id`, it takes the most frequent one.
  Summary summarize_selection(uint64_t selection_id, std::optional<uint64_t> description_id,
                              Time now) const;
  /// Returns null, and asks a filter, if it does not have the description yet.
  const SelectionDescription* fetch_description(uint64_t selection_id, const Summary& summary,
                                                Time now);

 private:
  struct Peer {
    SelectionStatus status;
    std::optional<uint64_t> request_hash;  // Of the last one sent.
  };

  bool is_in_service(uint16_t filter) const {
    return !members_.is_retired({Role::kFilter, filter});
  }
  bool is_counted(uint16_t filter, Time now) const;

  const Membership& members_;
  const FilterTable& filters_;
  Transport& transport_;
  std::map<uint16_t, Peer> peers_;
  std::map<uint64_t, SelectionDescription> descriptions_;
  Time next_fetch_time_;
  size_t fetch_count_ = 0;
};

/// Returns why a filter in `state` cannot run a menu with `description_id`; or an empty string if
/// it can, or is preparing to.
std::string describe_mismatch(const SelectionState& state, uint64_t description_id);

}  // namespace talvik
