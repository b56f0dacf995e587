#pragma once

#include "roles/manager/scheduling/filter_table.h"
#include "wire/pool_messages.h"

namespace talvik {

/// Divides each rack into groups of at most kMaxPoolSize filters, and tells the filters of a group
/// each other's addresses. Those that then connect form a slot pool.
class PoolPlanner {
 public:
  PoolPlanner(const Membership& members, Transport& transport, uint64_t epoch)
      : transport_(transport), epoch_(epoch) {
    set_members(members);
  }

  void set_members(const Membership& members);
  void handle_disconnect(uint16_t filter);
  /// Call periodically. Sends a limited number of the layouts that have changed.
  void send_layouts(const FilterTable& filters);
  /// True if the last call of send_layouts found no change.
  bool is_settled() const { return is_settled_; }

 private:
  struct Group {
    std::vector<uint16_t> filters;
    std::vector<FilterAddress> addresses;  // Of the connected ones, as last sent.
  };

  size_t send_group_layouts(Group& group, const FilterTable& filters);

  Transport& transport_;
  uint64_t epoch_;
  std::vector<Group> groups_;
  size_t next_group_ = 0;
  bool is_settled_ = false;
  std::vector<std::optional<bool>> sent_may_lend_;  // By filter; unset if it has no layout.
};

}  // namespace talvik
