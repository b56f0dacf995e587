#pragma once

#include "talvik/reader.h"

namespace talvik {

/// Calls `visit(name, member)` for each column of the luminosity block table in Python and HDF5.
template <class Visitor>
void visit_block_columns(const Visitor& visit) {
  visit("luminosity_block", &LuminosityBlockInfo::luminosity_block);
  visit("first_event", &LuminosityBlockInfo::first_event);
  visit("end_event", &LuminosityBlockInfo::end_event);
  visit("start_time_ns", &LuminosityBlockInfo::start_time_ns);
  visit("end_time_ns", &LuminosityBlockInfo::end_time_ns);
  visit("paused_time_ns", &LuminosityBlockInfo::paused_time_ns);
  visit("dead_time_ns", &LuminosityBlockInfo::dead_time_ns);
  visit("vetoed", &LuminosityBlockInfo::vetoed);
  visit("accepted", &LuminosityBlockInfo::accepted);
  visit("rejected", &LuminosityBlockInfo::rejected);
  visit("incomplete", &LuminosityBlockInfo::incomplete);
  visit("reduced", &LuminosityBlockEntry::reduced);
  visit("live_time_ns", &LuminosityBlockDetails::live_time_ns);
  visit("uncertain_live_time_ns", &LuminosityBlockDetails::uncertain_live_time_ns);
  visit("uncertain_events", &LuminosityBlockDetails::uncertain_events);
  visit("paused_vetoed", &LuminosityBlockEntry::paused_vetoed);
  visit("uncertain_vetoed", &LuminosityBlockEntry::uncertain_vetoed);
  visit("selection_errors", &LuminosityBlockDetails::selection_errors);
  visit("selected_fraction", &LuminosityBlockDetails::selected_fraction);
  visit("quality_flags", &LuminosityBlockDetails::quality_flags);
}

/// Likewise for the tables with one value for each luminosity block and path.
template <class Visitor>
void visit_path_columns(const Visitor& visit) {
  visit("prescale", &LuminosityBlockDetails::prescales);
  visit("fired", &LuminosityBlockDetails::fired);
  visit("kept", &LuminosityBlockDetails::kept);
}

/// Returns a column with one value for each of `blocks`, for each trigger type that has dead time.
inline std::map<uint16_t, std::vector<int64_t>> collect_type_dead_times(
    const std::vector<LuminosityBlockEntry>& blocks) {
  std::map<uint16_t, std::vector<int64_t>> columns;
  for (size_t row = 0; row < blocks.size(); ++row) {
    for (const auto& [type, dead_time_ns] : blocks[row].type_dead_times_ns)
      columns.try_emplace(type, blocks.size()).first->second[row] = dead_time_ns;
  }
  return columns;
}

}  // namespace talvik
