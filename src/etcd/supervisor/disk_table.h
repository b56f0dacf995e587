// Which disk each etcd member runs on. The members keep this themselves, because a cold start
// cannot consult the ledger.
#pragma once

#include <algorithm>
#include <compare>

#include "base/codec.h"
#include "base/disk_id.h"

namespace talvik {

/// The disk of one member. Of two records, the later one compares greater.
struct DiskRecord {
  uint64_t restoration_sequence = 0;  ///< See LogPosition.
  uint64_t generation = 0;            ///< That of the plan, until record_rejoin raises it.
  std::vector<uint64_t> replaced_ids;
  uint64_t disk_id = 0;  ///< 0 if the member has had no disk.
  TALVIK_FIELDS(restoration_sequence, generation, replaced_ids, disk_id)

  void set_disk_id(uint64_t id) {
    if (disk_id != 0 && disk_id != id) replaced_ids.push_back(disk_id);
    disk_id = id;
  }
  auto operator<=>(const DiskRecord&) const = default;
};

/// By member.
using DiskTable = std::vector<DiskRecord>;

inline DiskRecord get_disk_record(const DiskTable& table, size_t member) {
  return member < table.size() ? table[member] : DiskRecord{};
}

/// Makes the record of `member` later than that on each earlier image of its disk. The records then
/// differ in their `generation`, unlike those of a plan.
inline void record_rejoin(DiskTable& table, size_t member) {
  table.at(member).generation =
      std::ranges::max_element(table, {}, &DiskRecord::generation)->generation + 1;
}

/// Gives `table` each later record of `other`.
inline void merge_disk_tables(DiskTable& table, const DiskTable& other) {
  table.resize(std::max(table.size(), other.size()));
  for (size_t member = 0; member < other.size(); ++member)
    table[member] = std::max(table[member], other[member]);
}

/// The disk that a supervisor runs on.
struct MemberDisk {
  uint64_t id = 0;
  bool is_adopted = false;  ///< See DiskLabel.
  /// `talvik format` has drawn `id`, and no generation has used it yet. That declares the member's
  /// previous disk lost.
  bool is_new = false;
  std::string format_command;
  TALVIK_FIELDS(id, is_adopted, is_new, format_command)

  bool may_follow(const DiskRecord& record) const {
    return (is_new || record.disk_id == 0 || have_same_origin(id, record.disk_id)) &&
           std::ranges::none_of(record.replaced_ids, [&](uint64_t earlier_id) {
             return is_replaced_id(id, record.disk_id, earlier_id);
           });
  }
};

}  // namespace talvik
