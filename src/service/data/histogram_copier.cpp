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

bool HistogramCopier::update_copies(const Config& config, const LedgerSummary& summary,
                                    std::vector<RunNumber> runs) {
  if (pass_.valid() && pass_.wait_for(0s) == std::future_status::ready) {
    try {
      copied_sequence_ = pass_.get();
    } catch (const std::runtime_error& error) {
      retry_time_ = get_monotonic_time() + kRetryInterval;
      if (std::exchange(last_error_, error.what()) != error.what())
        spdlog::info("the copy of the histograms waits: {}", last_error_);
    }
  }
  if (runs.empty() || summary.get_storage_node(node_.index).down ||
      copied_sequence_ == summary.storage_change_sequence) {
    return true;
  }
  if (pass_.valid() || get_monotonic_time() < retry_time_) return false;
  pass_ = std::async(std::launch::async, [this, config, summary, runs = std::move(runs)] {
    Dataset cluster = open_cluster_source(config, stop_token_);
    cluster.storage_nodes.at(node_.index) =
        open_node_directory(config.nodes.at(node_).data_directory, node_.role);
    for (const RunNumber run : runs) copy_run(config, summary, cluster, node_, run);
    return summary.storage_change_sequence;
  });
  return false;
}

}  // namespace talvik
