#include "offline/transfer/histogram_transfer.h"

#include <thread>

#include "offline/reader/histograms/histogram_reader.h"
#include "offline/reader/local_files.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/loss_confirmation.h"

namespace talvik {
namespace {

constexpr Duration kPollInterval = 100ms;

/// Returns 0 unless `path` is an intact file.
uint64_t count_covered_events(const std::filesystem::path& path) {
  const Bytes contents = read_local_file(path).value_or(Bytes());
  const std::optional<HistogramFileView> file = parse_histogram_file(contents);
  return file ? file->header.coverage.get_total() : 0;
}

/// Returns the number of events that the file of `directory` covers now.
uint64_t transfer_file(HistogramCopies& copies, RunNumber run, uint32_t block,
                       const ClaimedDirectory& directory) {
  const std::filesystem::path path =
      directory.get_path() / kHistogramDirectory / format_histogram_file_name(block);
  const uint64_t present_count = count_covered_events(path);
  if (copies.count_covered_events(block) <= present_count) return present_count;
  const HistogramSet set = copies.sum_blocks({block, block + uint64_t{1}}, kAllHistograms);
  if (set.sums.coverage.get_total() <= present_count) return present_count;
  const Bytes contents = encode_histogram_file(run, block, set.layout, set.sums);
  directory.check_claim();
  PartialDirectory(directory, get_partial_block_name(block))
      .publish_text(path, {reinterpret_cast<const char*>(contents.data()), contents.size()});
  return set.sums.coverage.get_total();
}

}  // namespace

void transfer_histograms(const Dataset& source, RunNumber run,
                         std::span<const TriggerInterval> blocks,
                         const std::vector<ClaimedDirectory>& directories, Duration timeout) {
  if (blocks.empty()) return;
  const TriggerInterval& last = blocks.back();
  const EventInterval range{blocks.front().luminosity_block, last.luminosity_block + uint64_t{1}};
  const Time deadline = get_monotonic_time() + timeout;
  HistogramCopies copies(source.list_archives(), run, range);
  while (copies.count_covered_events(last.luminosity_block) < last.end_event - last.first_event &&
         get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    copies = HistogramCopies(source.list_archives(), run, range);
  }
  for (const TriggerInterval& block : blocks) {
    for (const ClaimedDirectory& directory : directories)
      transfer_file(copies, run, block.luminosity_block, directory);
  }
}

void transfer_final_histograms(const Dataset& source, RunNumber run,
                               std::span<const TriggerInterval> blocks,
                               const std::vector<ClaimedDirectory>& directories,
                               const TransferOptions& options) {
  HistogramCopies copies(source.list_archives(), run, {0, blocks.size()});
  bool is_complete = true;
  for (const TriggerInterval& block : blocks) {
    for (const ClaimedDirectory& directory : directories) {
      is_complete &= transfer_file(copies, run, block.luminosity_block, directory) >=
                     block.end_event - block.first_event;
    }
  }
  if (is_complete) return;
  for (const uint16_t node : list_storage_nodes(source, options)) {
    const NodeId id{Role::kStorage, node};
    if (options.given_up.contains(format_node_id(id)) || options.retired_nodes.contains(id))
      continue;
    const auto entry = source.storage_nodes.find(node);
    const bool is_known = entry != source.storage_nodes.end();
    const auto error = copies.get_errors().find(std::distance(source.storage_nodes.begin(), entry));
    if (is_known && error == copies.get_errors().end()) continue;
    throw std::runtime_error(fmt::format(
        "run={} may have histograms on storage:{}: {}", run, node,
        describe_silent_node(node, is_known ? error->second : "it is not in the cluster file")));
  }
}

}  // namespace talvik
