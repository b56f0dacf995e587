#include "roles/manager/manager_settings.h"

#include "config/membership.h"
#include "config/trigger_types.h"
#include "roles/manager/scheduling/filter_status_sender.h"

namespace talvik {
namespace {

ManagerSettings::SourceGroup find_source_group(const FragmentsConfig& fragments, SourceId source) {
  const FragmentGroup* group = find_group(fragments, source);
  if (group == nullptr)
    return {fragments.groups.size(), fragments.failure_policy,
            fragments.types.answered.is_partial()};
  return {static_cast<size_t>(group - fragments.groups.data()), group->failure_policy,
          group->types.answered.is_partial()};
}

}  // namespace

ManagerSettings::ManagerSettings(const Config& config)
    : ManagerConfig(config.manager),
      source_count(config.cluster.readouts),
      manager_count(config.cluster.managers),
      etcd_member_count(config.cluster.etcd_members),
      members(get_membership(config)),
      first_event(config.trigger.first_event),
      configuration_text(config.text),
      playback(config.playback),
      storage_timeout(config.storage.timeout),
      selection_create_timeout(config.selection.create_timeout),
      max_unsynced_size(config.storage.max_unsynced_size),
      reserved_space(config.storage.reserved_space),
      large_fragment_bytes(sum_large_fragment_bytes(config)),
      nominal_event_bytes(estimate_event_bytes(config)) {
  for (SourceId source = 0; source < source_count; ++source) {
    source_groups.push_back(find_source_group(config.fragments, source));
    const auto node = config.nodes.find({Role::kReadout, source});
    first_sources.push_back(node != config.nodes.end() ? node->second.first_source : source);
  }
}

// An open run may have more sources than a changed cluster file.
ManagerSettings::SourceGroup ManagerSettings::get_source_group(SourceId source) const {
  return source < source_groups.size() ? source_groups[source] : SourceGroup{SIZE_MAX};
}

uint16_t ManagerSettings::get_node_count(Role role) const {
  const std::array<size_t, kRoleCount> counts = {
      1, source_count, manager_count, members.filter_count, members.storage_domains.size(), 0};
  const auto index = static_cast<size_t>(role);
  return index < counts.size() ? counts[index] : 0;
}

Duration ManagerSettings::get_announcement_time() const {
  return members.filter_count * get_filter_status_spacing(members.filter_count);
}

Duration ManagerSettings::get_failover_timeout() const {
  return std::max(failover_timeout, 2 * get_announcement_time());
}

}  // namespace talvik
