#include "roles/manager/menus/conditions_recorder.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace talvik {

void ConditionsRecorder::add_conditions(std::span<const ReportedConditions> reported) {
  if (std::exchange(run_, ledger_.run) != ledger_.run) known_.clear();
  for (const auto& [block, version, filter] : reported) {
    std::pair conditions(block, version);
    if (known_.contains(conditions)) continue;
    const auto version_count = std::ranges::count(known_, block, &decltype(conditions)::first);
    if (version_count >= kMaxVersionsPerBlock) continue;
    if (version_count > 0) {
      spdlog::warn(R"(filter:{} has loaded other conditions, "{}", for luminosity block {})",
                   filter, version, block);
    }
    known_.insert(std::move(conditions));
    uncollected_.push_back({run_, block, filter, version});
  }
}

void ConditionsRecorder::collect_records(std::vector<LedgerRecord>& records) {
  const uint32_t first_open_block = ledger_.luminosity.luminosity_block;
  known_.erase(known_.begin(), known_.lower_bound({first_open_block, {}}));
  for (ConditionsRecord& record : std::exchange(uncollected_, {})) {
    if (record.run == ledger_.run && ledger_.is_run_open() &&
        record.luminosity_block >= first_open_block) {
      records.emplace_back(std::move(record));
    }
  }
}

std::string ConditionsRecorder::get_conflict() const {
  const std::vector<ConditionsRecord>& records = ledger_.conditions;
  const auto last = std::adjacent_find(
      records.rbegin(), records.rend(),
      [](auto& next, auto& first) { return next.luminosity_block == first.luminosity_block; });
  if (last == records.rend() || !ledger_.is_run_open()) return {};
  return fmt::format(
      R"(filter:{} has loaded the conditions "{}" for luminosity block {}, and another worker "{}")",
      last->filter, last->version, last->luminosity_block, std::next(last)->version);
}

}  // namespace talvik
