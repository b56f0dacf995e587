#pragma once

#include <memory>

#include "plugin/interface/selection_pool.h"
#include "roles/common/manager_follower.h"

namespace talvik {

/// The menu of one attempt.
struct AttemptMenu {
  uint64_t id = 0;  ///< Computed here, from the other members.
  uint64_t selection_id = 0;
  uint64_t description_id = 0;
  std::vector<double> prescales;  ///< See apply_prescales.
  Reduction reduction;
};

/// Makes a filter's pool run the selections that the active manager asks for, and reports on them.
class MenuFollower {
 public:
  /// The references must outlive it.
  MenuFollower(SelectionPool& pool, ManagerFollower& manager) : pool_(pool), manager_(manager) {}

  /// Returns false unless `frame` is a valid message of menu_messages.h.
  [[nodiscard]] bool handle_message(const Frame& frame);
  /// Call it for a new manager or connection.
  void send_status();
  void send_status_if_changed();
  /// Returns null, and asks for the menu again, unless this filter can decide events by menu `id`.
  std::shared_ptr<const AttemptMenu> find_menu(uint64_t id);

 private:
  bool handle_announcement(const MenuAnnouncement& announcement);

  SelectionPool& pool_;
  ManagerFollower& manager_;
  SelectionStatus sent_status_;
  std::shared_ptr<const AttemptMenu> menu_;  // The last one announced.
  bool stores_unselected_ = false;
};

}  // namespace talvik
