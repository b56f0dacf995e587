// Answers about events and runs, from the ledger archives of the storage nodes.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/config.h"
#include "http/parameters.h"
#include "http/server.h"
#include "wire/control.h"

namespace talvik {

/// The answer would rest on a part of the status that is older than the request. A later status
/// may allow it.
struct OutdatedStatus : HttpError {
  using HttpError::HttpError;
};

/// Throws OutdatedStatus unless the manager of `status` was still active at `request_time`.
void check_confirmation(const ClusterStatus& status, Time request_time);

/// Returns what happened to `event` as of `status`, which is from the active manager. "outcome" may
/// also be "in_flight" or "not_triggered". Throws HttpError if the answer is not known.
nlohmann::json query_event(const Config& config, const ClusterStatus& status, RunNumber run,
                           EventNumber event, Time request_time);

/// Removes from the result of query_outcome the members that only query_trigger needs.
void erase_trigger_checksum(nlohmann::json& outcome);

/// Adds the trigger time, the luminosity block and the latency to the `outcome` of an event, from
/// the result of query_trigger for it.
void add_trigger_members(nlohmann::json& outcome, const nlohmann::json& trigger);

/// Returns the counts and dead time of `run` by luminosity block. Throws HttpError.
nlohmann::json query_run_summary(const Config& config, const ClusterStatus& status, RunNumber run,
                                 QueryParameters parameters);

/// Returns the answer of a storage node's LatencyScanner. Throws HttpError.
nlohmann::json query_run_latency(const Config& config, const ClusterStatus& status, RunNumber run);

/// Returns the answer of query_histograms. Throws HttpError.
nlohmann::json query_run_histograms(const Config& config, const ClusterStatus& status,
                                    RunNumber run, QueryParameters parameters);

/// Returns Command::recorded_blocks for the deletion `command`. Throws HttpError.
RecordedLuminosityBlocks query_recorded_blocks(const Config& config, ClusterStatus status,
                                               const Command& command);

/// Passes GET `path`, one of kShiftQueryPaths, to a storage node. Throws HttpError.
nlohmann::json forward_shift_query(const Config& config, const ClusterStatus& status,
                                   const std::string& path, QueryParameters parameters);

/// Returns the error for an event beyond the end of a run whose count is a lower bound.
std::string describe_uncounted_event(RunNumber run, EventNumber event);

}  // namespace talvik
