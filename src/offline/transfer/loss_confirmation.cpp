#include "offline/transfer/loss_confirmation.h"

#include <fmt/core.h>

namespace talvik {
namespace {

/// The holders of each batch, by its first event and id.
using BatchSet = std::map<std::pair<EventNumber, uint64_t>, std::array<uint16_t, 2>>;

/// Returns why `node` may have one of `batches`, or an empty string.
std::string find_possible_copy(const Dataset& source, uint16_t node, RunNumber run,
                               const BatchSet& batches, const TransferOptions& options,
                               const SearchFailures& failures) {
  const NodeId id{Role::kStorage, node};
  const auto is_holder = [&](const auto& batch) { return std::ranges::count(batch.second, node); };
  const bool must_answer =
      !options.given_up.contains(format_node_id(id)) &&
      (!options.retired_nodes.contains(id) || std::ranges::any_of(batches, is_holder));
  const auto entry = source.storage_nodes.find(node);
  if (entry == source.storage_nodes.end()) {
    return must_answer ? describe_silent_node(node, "it is not in the cluster file") : "";
  }
  try {
    const NodeFiles& files = *entry->second;
    for (const BatchCopy& copy : files.search_batches(
             run, {batches.begin()->first.first, batches.rbegin()->first.first + 1})) {
      if (!batches.contains({copy.first_event, copy.batch_id})) continue;
      return fmt::format(
          "{} has an intact copy of the batch with first_event={}; transfer again when that node "
          "is up, has free space and has published it",
          copy.path, copy.first_event);
    }
    if (must_answer && failures.contains(node))
      return describe_silent_node(node, failures.at(node));
    if (must_answer && options.has_cluster_file && files.count_ledger_files() == 0) {
      return describe_silent_node(node, "it has no ledger file; check that its disk is mounted");
    }
  } catch (const std::runtime_error& error) {
    if (must_answer) return describe_silent_node(node, error.what());
  }
  return {};
}

}  // namespace

std::string describe_silent_node(uint16_t node, std::string_view reason) {
  return fmt::format("{}. If its disk is lost for good, add --give-up storage:{}", reason, node);
}

std::set<uint16_t> list_storage_nodes(const Dataset& source, const TransferOptions& options) {
  std::set<uint16_t> nodes;
  for (const auto& [node, files] : source.storage_nodes) nodes.insert(node);
  if (options.has_cluster_file) {
    const size_t node_count = Ledger(source).get_summary().storage_nodes.size();
    for (size_t node = 0; node < node_count; ++node) nodes.insert(node);
  }
  return nodes;
}

void confirm_loss(const Dataset& source, const ExpectedLuminosityBlock& expected,
                  const std::vector<EventNumber>& events, const TransferOptions& options,
                  const SearchFailures& failures) {
  if (events.empty()) return;
  const RunNumber run = expected.description.start.run;
  const uint32_t block = expected.description.block.interval.luminosity_block;
  source.check_holds_run(run);
  // `expected` lacks most relocations. A later one may have made any node a holder.
  const BatchLocator locator(Ledger(source).read_run_header(run));
  BatchSet batches;
  for (const EventNumber event : events) {
    const BlockOutcome& outcome = expected.find_outcome(event).outcome;
    batches[{outcome.get_batch_events().first, outcome.batch_id}] = locator.get_holders(outcome);
  }
  for (const uint16_t node : list_storage_nodes(source, options)) {
    const std::string reason = find_possible_copy(source, node, run, batches, options, failures);
    if (reason.empty()) continue;
    throw std::runtime_error(
        fmt::format("run={} luminosity_block={} has {} events that could not be read, but may be "
                    "on storage:{}: {}",
                    run, block, events.size(), node, reason));
  }
  // After the searches, because a pruning during them also leaves no copy.
  const LedgerSummary ledger = Ledger(source).get_summary();
  if (ledger.is_pruned(run) || ledger.retention.get_prune(run).block_count > block) {
    throw std::runtime_error(
        fmt::format("run={} luminosity_block={} was pruned by another process", run, block));
  }
}

}  // namespace talvik
