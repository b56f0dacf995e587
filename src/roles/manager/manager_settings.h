#pragma once

#include "config/tables/fragments_config.h"
#include "config/tables/role_config.h"
#include "format/playback_file.h"
#include "ledger/menu_request.h"
#include "wire/node.h"

namespace talvik {

struct Config;

/// What a manager needs of the cluster file. A reload changes only `members`,
/// `configuration_text` and `selection_table`.
struct ManagerSettings : ManagerConfig {
  struct SourceGroup {
    size_t index = 0;  ///< The sources outside all groups share the highest.
    FailurePolicy policy;
    bool is_partial = false;  ///< It answers only some trigger types.
  };

  ManagerSettings(const Config& config);

  /// Counts retired nodes too, and no etcd member.
  uint16_t get_node_count(Role role) const;
  /// The time that a new manager takes to send its status to every filter.
  Duration get_announcement_time() const;
  /// `failover_timeout`, or the duration of a takeover if that is longer: replacing a manager
  /// sooner would cost more than waiting for it.
  Duration get_failover_timeout() const;

  SourceGroup get_source_group(SourceId source) const;

  uint16_t source_count;
  std::vector<SourceGroup> source_groups;  ///< By source.
  std::vector<SourceId> first_sources;     ///< By source: the one that names its process.
  uint16_t manager_count;
  uint16_t etcd_member_count;
  Membership members;
  EventNumber first_event;
  std::string configuration_text;    ///< For the record of each run.
  std::optional<Playback> playback;  ///< Likewise.
  Duration storage_timeout;
  Duration selection_create_timeout;
  uint64_t max_unsynced_size;  ///< This and `reserved_space` are of a storage node.
  uint64_t reserved_space;
  uint64_t large_fragment_bytes;  ///< See sum_large_fragment_bytes.
  uint64_t nominal_event_bytes;   ///< See estimate_event_bytes.
  MenuRequest menu;  ///< The constructor leaves it empty, because its digest needs a file.
  SelectionTableId selection_table{menu.compute_settings_hash()};  ///< Of `menu`, until a reload.
};

}  // namespace talvik
