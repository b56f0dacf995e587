#include "service/data/histogram_copier.h"

#include "base/file_replacement.h"
#include "base/log.h"
#include "base/posix_file_system.h"
#include "base/system.h"
#include "config/membership.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/scan/data_source.h"

namespace talvik {
namespace {

constexpr Duration kRetryInterval = 1s;
// The filters send the last sums of a luminosity block when it closes.
constexpr Duration kReportDelay = 2s;
constexpr uint32_t kMaxOpenBlockCount = 3;

/// Throws std::runtime_error if the disk fails, or a node that is up does not answer.
void copy_run(const Config& config, const LedgerSummary& summary, const Dataset& cluster,
              NodeId self, RunNumber run) {
  const std::vector<uint16_t> domains = get_membership(config).storage_domains;
  const std::unique_ptr<FileSystem> disk = create_file_system(config.nodes.at(self).data_directory);
  const auto is_up = [&](size_t node) { return !summary.get_storage_node(node).down; };
  HistogramCopies copies(cluster.list_archives(), run, kAllEvents);
  for (const uint32_t block : copies.list_blocks()) {
    std::set<uint16_t> holding_domains;
    for (const size_t node : copies.list_best_nodes(block)) {
      if (is_up(node)) holding_domains.insert(domains.at(node));
    }
    if (holding_domains.size() >= 2 || holding_domains.contains(domains.at(self.index))) continue;
    const HistogramSet set = copies.sum_blocks({block, block + uint64_t{1}}, kAllHistograms);
    if (set.blocks.empty()) continue;
    const Bytes contents = encode_histogram_file(run, block, set.layout, set.sums);
    if (disk->get_free_bytes() < contents.size() + config.storage.reserved_space / 2)
      throw std::runtime_error("the disk is full; transfer and prune data");
    replace_file(*disk,
                 fmt::format("{}/{}{}", get_histogram_directory(run),
                             format_histogram_file_name(block), kHistogramCopySuffix),
                 contents);
  }
  for (const auto& [node, error] : copies.get_errors()) {
    if (is_up(node)) throw std::runtime_error(error);
  }
}

}  // namespace

void HistogramCopier::track_open_blocks(const LedgerSummary& summary, uint32_t closed_block_count) {
  const bool is_open = summary.run > 0 && summary.state != RunState::kStopped;
  if (open_blocks_) {
    const bool has_ended = !is_open || open_blocks_->run != summary.run;
    if (has_ended || open_blocks_->first_block < closed_block_count) {
      due_runs_.emplace_back(get_monotonic_time() + kReportDelay, open_blocks_->run);
      open_blocks_->first_block = closed_block_count;
    }
    if (has_ended || open_blocks_->end_block <= closed_block_count) open_blocks_.reset();
  }
  if (std::exchange(tracked_sequence_, summary.storage_change_sequence) !=
          summary.storage_change_sequence &&
      is_open)
    open_blocks_ = {summary.run, closed_block_count, closed_block_count + kMaxOpenBlockCount};
}

bool HistogramCopier::update_copies(const Config& config, const LedgerSummary& summary,
                                    std::vector<RunNumber> runs, uint32_t closed_block_count) {
  if (pass_.valid() && pass_.wait_for(0s) == std::future_status::ready) {
    try {
      copied_sequence_ = pass_.get();
      std::erase_if(due_runs_, [this](const auto& entry) { return entry.first <= pass_time_; });
    } catch (const std::runtime_error& error) {
      retry_time_ = get_monotonic_time() + kRetryInterval;
      if (std::exchange(last_error_, error.what()) != error.what())
        spdlog::info("the copy of the histograms waits: {}", last_error_);
    }
  }
  track_open_blocks(summary, closed_block_count);
  std::erase_if(due_runs_,
                [&](const auto& entry) { return std::ranges::count(runs, entry.second) == 0; });
  if (runs.empty() || summary.get_storage_node(node_.index).down) return true;
  const bool is_copied = copied_sequence_ == summary.storage_change_sequence;
  const Time now = get_monotonic_time();
  std::erase_if(runs, [&](RunNumber run) {
    return is_copied && std::ranges::none_of(due_runs_, [&](const auto& entry) {
             return entry.first <= now && entry.second == run;
           });
  });
  if (runs.empty() || pass_.valid() || now < retry_time_) return is_copied;
  pass_time_ = now;
  pass_ = std::async(std::launch::async, [this, config, summary, runs = std::move(runs)] {
    Dataset cluster = open_cluster_source(config, stop_token_);
    cluster.storage_nodes.at(node_.index) =
        open_node_directory(config.nodes.at(node_).data_directory, node_.role);
    for (const RunNumber run : runs) copy_run(config, summary, cluster, node_, run);
    return summary.storage_change_sequence;
  });
  return is_copied;
}

}  // namespace talvik
