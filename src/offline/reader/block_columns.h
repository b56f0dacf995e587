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
}

}  // namespace talvik
