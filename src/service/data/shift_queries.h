// The list of runs, the history of a shift and the good luminosity blocks; see
// docs/reference/api.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "http/parameters.h"
#include "offline/reader/run_index_reader.h"

namespace talvik {

inline constexpr const char* kRunsPath = "/v1/runs";
inline constexpr const char* kLogPath = "/v1/log";
inline constexpr const char* kGoodBlocksPath = "/v1/good-blocks";
inline constexpr std::array kShiftQueryPaths = {kRunsPath, kLogPath, kGoodBlocksPath};

/// Answers GET `path`, one of kShiftQueryPaths. It reads only the indices of the runs that it
/// reports, from the latest back, and for a bounded time; "next_last_run" says where to continue.
/// Throws InputError for a bad parameter.
nlohmann::json answer_shift_query(const Ledger& ledger, RunIndexReader& reader,
                                  std::string_view path, QueryParameters parameters);
/// Likewise from the output of `talvik transfer`, with one run in each answer. Its "errors" name
/// what the answer lacks, and its "warnings" the blocks without files.
nlohmann::json answer_transferred_query(const std::filesystem::path& destination,
                                        std::string_view path, const QueryParameters& parameters);

}  // namespace talvik
