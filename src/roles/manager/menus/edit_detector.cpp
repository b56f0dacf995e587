#include "roles/manager/menus/edit_detector.h"

#include <algorithm>

namespace talvik {
namespace {

// Each one is part of every checkpoint.
constexpr size_t kMaxReplacedCount = 256;

}  // namespace

EditDetector::EditDetector(std::span<const NodeSettings> baselines, NodeSettings manager,
                           std::vector<NodeSettings> filters, size_t filter_count)
    : manager_(manager), filters_(std::move(filters)) {
  for (const auto& [node, hash] : baselines) {
    if (node.role == Role::kTrigger && node.index > 0) {
      replaced_hashes_.emplace(node.index, hash);
    } else if (node.role != Role::kFilter || node.index < filter_count) {
      baselines_[node] = hash;
    }
  }
}

bool EditDetector::is_known_hash(uint64_t hash) const {
  return std::ranges::any_of(baselines_, [&](const auto& entry) { return entry.second == hash; });
}

bool EditDetector::has_changed(const NodeSettings& settings) const {
  const auto baseline = baselines_.find(settings.node);
  return baseline == baselines_.end() ? !is_known_hash(settings.hash)
                                      : baseline->second != settings.hash;
}

// In a rollback, the filters return to a hash that was replaced together with the manager's.
bool EditDetector::is_manager_stale(std::span<const NodeSettings> changed_filters) const {
  if (baselines_.contains(manager_.node)) return false;
  bool has_replaced_hash = false;
  for (const auto& [age, hash] : replaced_hashes_) {
    if (hash != manager_.hash) continue;
    for (const NodeSettings& filter : changed_filters) {
      if (replaced_hashes_.contains({age, filter.hash})) return false;
    }
    has_replaced_hash = true;
  }
  return has_replaced_hash;
}

bool EditDetector::is_edited(bool is_manager_newer) const {
  // Filters without a baseline count only if no other one is connected.
  std::vector<NodeSettings> voters = filters_;
  std::erase_if(voters,
                [&](const NodeSettings& voter) { return !baselines_.contains(voter.node); });
  const bool has_own_baselines = !voters.empty();
  if (!has_own_baselines) voters = filters_;
  const size_t voter_count = voters.size();
  std::erase_if(voters, [&](const NodeSettings& voter) { return !has_changed(voter); });
  if (2 * voters.size() <= voter_count) return false;
  if (is_manager_newer) return true;
  const size_t baseline_count = std::ranges::count_if(
      baselines_, [](const auto& entry) { return entry.first.role == Role::kFilter; });
  if (has_changed(manager_) && !is_manager_stale(voters))
    return has_own_baselines || baselines_.contains(manager_.node) || baseline_count == 0;
  // The filters may have changed to what the manager had already. Absent ones count against that.
  return has_own_baselines && 2 * voters.size() > baseline_count &&
         std::ranges::count(voters, manager_.hash, &NodeSettings::hash) > 0;
}

bool EditDetector::has_changed_baselines() const {
  const size_t changed_count = std::ranges::count_if(filters_, [&](const NodeSettings& filter) {
    return baselines_.contains(filter.node) && has_changed(filter);
  });
  return 2 * changed_count > filters_.size();
}

std::vector<NodeSettings> EditDetector::list_connected_nodes() const {
  std::vector<NodeSettings> nodes = filters_;
  nodes.push_back(manager_);
  return nodes;
}

std::vector<NodeSettings> EditDetector::list_settings(
    const std::map<NodeId, uint64_t>& hashes) const {
  const bool replaces_baseline = !std::ranges::includes(hashes, baselines_);
  ReplacedHashes replaced_hashes;
  if (replaces_baseline) {
    for (const auto& [node, hash] : baselines_) replaced_hashes.emplace(1, hash);
  }
  for (const auto& [age, hash] : replaced_hashes_)
    replaced_hashes.emplace(age + (replaces_baseline ? 1 : 0), hash);
  std::vector<NodeSettings> settings;
  settings.reserve(replaced_hashes.size() + hashes.size());
  for (const auto& [age, hash] : replaced_hashes) {
    if (settings.size() < kMaxReplacedCount) settings.push_back({{Role::kTrigger, age}, hash});
  }
  for (const auto& [node, hash] : hashes) settings.push_back({node, hash});
  return settings;
}

bool EditDetector::can_extend_baselines() const {
  return extend_baselines().size() > list_settings(baselines_).size();
}

std::vector<NodeSettings> EditDetector::update_baselines() const {
  std::map<NodeId, uint64_t> hashes = baselines_;
  for (const auto& [node, hash] : list_connected_nodes()) hashes[node] = hash;
  return list_settings(hashes);
}

std::vector<NodeSettings> EditDetector::replace_baselines() const {
  std::map<NodeId, uint64_t> hashes{{manager_.node, manager_.hash}};
  for (const NodeSettings& filter : filters_) {
    if (has_changed(filter) || filter.hash == manager_.hash) hashes[filter.node] = filter.hash;
  }
  return list_settings(hashes);
}

std::vector<NodeSettings> EditDetector::extend_baselines() const {
  std::map<NodeId, uint64_t> hashes = baselines_;
  for (const auto& [node, hash] : list_connected_nodes()) {
    if (is_known_hash(hash)) hashes.emplace(node, hash);
  }
  return list_settings(hashes);
}

}  // namespace talvik
