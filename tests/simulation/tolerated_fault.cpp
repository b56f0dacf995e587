#include "simulation/tolerated_fault.h"

#include "simulation/progress.h"

namespace talvik::simulation {
namespace {

using Undo = std::function<void()>;

// With the least `storage.memory`, each copy waits for the sync of the previous one.
constexpr Duration kMaxCopyTime = 30ms;

Undo block_links(Cluster& cluster, NodeId node, const std::vector<NodeId>& peers) {
  const int directions = cluster.get_simulator().draw_choice({1, 2, 3});
  cluster.get_simulator().trace("fault: cut {} off from {} peers, directions={}",
                                format_node_id(node), peers.size(), directions);
  const auto apply = [=, &network = cluster.get_network()](auto method) {
    for (const NodeId peer : peers) {
      if ((directions & 1) != 0) (network.*method)(node, peer);
      if ((directions & 2) != 0) (network.*method)(peer, node);
    }
  };
  apply(&Network::block_link);
  return [=] { apply(&Network::unblock_link); };
}

Undo impair_disk(Cluster& cluster, NodeId node) {
  Disk& disk = cluster.get_disk(node);
  Simulator& simulator = cluster.get_simulator();
  if (simulator.draw_chance(0.5)) {
    disk.begin_fault();
    return [&disk] { disk.end_fault(); };
  }
  // Otherwise this disk may hold the last copy of a batch.
  const ClusterStatus status = cluster.get_status(cluster.get_leader());
  const bool has_all_copies =
      !cluster.get_checker().get_storage().has_corruption() && status.active &&
      std::ranges::all_of(status.storage_nodes, [&](const StorageReport& report) {
        return has_two_copies_of_all(report, status.storage_change_sequence);
      });
  using enum Disk::Failure;
  disk.begin_failure(simulator.draw_choice({kDead, kReadOnly, kHung}));
  return [&cluster, &disk, node, has_all_copies] {
    const StorageChecker& storage = cluster.get_checker().get_storage();
    if (has_all_copies) {
      wait_until(
          cluster, "the copies of the failed disk are restored",
          [&] { return storage.count_batches(node.index) == 0; },
          2 * kProgressTimeout + cluster.get_config().storage.timeout +
              kMaxCopyTime * storage.count_batches(node.index));
    }
    disk.end_failure();
  };
}

Undo cut_off_log(Cluster& cluster, NodeId node) {
  using enum LogModel::Fault;
  LogModel& log = cluster.get_log();
  const auto previous = std::exchange(
      log.choose_fault,
      [=, fault = cluster.get_simulator().draw_choice({kLoseRequest, kLoseResponse})](
          uint16_t manager, const LogWrite*) { return manager == node.index ? fault : kNone; });
  return [&log, previous] { log.choose_fault = previous; };
}

// A fault that only this role can have.
Undo impair_role(Cluster& cluster, NodeId node) {
  if (node.role == Role::kManager) return cut_off_log(cluster, node);
  if (node.role == Role::kStorage) return impair_disk(cluster, node);
  const Role role =
      cluster.get_simulator().draw_choice({Role::kReadout, Role::kStorage, Role::kFilter});
  return block_links(cluster, node, {cluster.draw_node(role)});
}

}  // namespace

Undo begin_tolerated_fault(Cluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  const Role role = simulator.draw_choice({Role::kManager, Role::kFilter, Role::kStorage});
  if (get_node_count(cluster.get_config().cluster, role) < (role == Role::kStorage ? 3 : 2)) {
    return [] {};
  }
  const NodeId node = role == Role::kManager ? cluster.get_leader() : cluster.draw_node(role);
  const uint64_t kind = simulator.get_random().draw_below(5);
  simulator.trace("fault: lasting kind={} on {}", kind, format_node_id(node));
  if (kind == 0) {
    cluster.stop_node(node, simulator.draw_choice({StopMode::kKill, StopMode::kPowerLoss}));
    return [=, &cluster] { cluster.start_node(node); };
  }
  if (kind == 1) {
    cluster.get_process(node).pause();
    return [=, &cluster] { cluster.get_process(node).resume(); };
  }
  return kind == 2 ? block_links(cluster, node, cluster.get_nodes()) : impair_role(cluster, node);
}

}  // namespace talvik::simulation
