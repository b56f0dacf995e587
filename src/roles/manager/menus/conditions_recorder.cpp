#include "roles/manager/menus/conditions_recorder.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace talvik {

void ConditionsRecorder::add_conditions(std::span<const ReportedConditions> reported,
                                        uint16_t filter) {
  if (std::exchange(run_, ledger_.run) != ledger_.run) {
    known_.clear();
    conflict_.clear();
  }
  for (const ReportedConditions& conditions : reported) {
    if (known_.contains(conditions)) continue;
    const uint32_t block = conditions.luminosity_block;
    const auto version_count =
        std::ranges::count(known_, block, &ReportedConditions::luminosity_block);
    if (version_count >= kMaxVersionsPerBlock) continue;
    if (version_count > 0) {
      conflict_block_ = block;
      conflict_ = fmt::format(
          R"(filter:{} has loaded the conditions "{}" for luminosity block {}, and another worker "{}")",
          filter, conditions.version, block, known_.lower_bound({block})->version);
      spdlog::warn("{}", conflict_);
    }
    known_.insert(conditions);
    uncollected_.push_back({run_, block, filter, conditions.version});
  }
}

void ConditionsRecorder::collect_records(std::vector<LedgerRecord>& records) {
  const uint32_t first_open_block = ledger_.luminosity.luminosity_block;
  known_.erase(known_.begin(), known_.lower_bound({first_open_block}));
  for (ConditionsRecord& record : std::exchange(uncollected_, {})) {
    if (record.run == ledger_.run && ledger_.is_run_open() &&
        record.luminosity_block >= first_open_block) {
      records.emplace_back(std::move(record));
    }
  }
}

std::string ConditionsRecorder::get_conflict() const {
  const bool is_recent = run_ == ledger_.run && ledger_.is_run_open() &&
                         ledger_.luminosity.luminosity_block <= conflict_block_ + 1;
  return is_recent ? conflict_ : "";
}

}  // namespace talvik
