#include "roles/filter/menu_follower.h"

namespace talvik {

bool MenuFollower::handle_message(const Frame& frame) {
  const auto handle_selections = [this](const SelectionRequest& request) {
    if (request.selections.size() > SelectionRequest::kMaxCount) return false;
    if (request.epoch != manager_.get_status().epoch) return true;
    stores_unselected_ = request.stores_unselected;
    pool_.set_selections(request);
    return true;
  };
  const auto send_description = [this](const DescriptionRequest& request) {
    const DescriptionResponse response{pool_.get_description(request.selection_id)};
    if (!response.description.path_names.empty()) manager_.send(response);
  };
  return dispatch_message<MenuAnnouncement>(
             frame, std::bind_front(&MenuFollower::handle_announcement, this)) ||
         dispatch_message<SelectionRequest>(frame, handle_selections) ||
         dispatch_message<DescriptionRequest>(frame, send_description);
}

bool MenuFollower::handle_announcement(const MenuAnnouncement& announcement) {
  const CompactMenu& compact = announcement.menu;
  AttemptMenu menu{compact.compute_id(), compact.selection_id, compact.description_id};
  menu.reduction = compact.reduction;
  for (const auto& [path, prescale] : compact.prescales) {
    if (path >= kMaxPathCount || !is_valid_prescale(prescale)) return false;
    menu.prescales.resize(std::max<size_t>(menu.prescales.size(), path + 1), 1);
    menu.prescales[path] = prescale;
  }
  if (announcement.epoch == manager_.get_status().epoch)
    menu_ = std::make_shared<AttemptMenu>(std::move(menu));
  return true;
}

void MenuFollower::send_status() {
  sent_status_ = pool_.get_status();
  manager_.send(sent_status_);
}

void MenuFollower::send_status_if_changed() {
  if (pool_.get_status() != sent_status_) send_status();
}

std::shared_ptr<const AttemptMenu> MenuFollower::find_menu(uint64_t id) {
  if (stores_unselected_)
    return std::make_shared<AttemptMenu>(AttemptMenu{id, SelectionJob::kNoSelection});
  if (menu_ && menu_->id == id &&
      pool_.get_status().is_ready(menu_->selection_id, menu_->description_id))
    return menu_;
  send_status();
  return nullptr;
}

}  // namespace talvik
