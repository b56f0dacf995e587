// Storage nodes on in-memory disks and connections, with a model of the manager and of filters.
#pragma once

#include <set>

#include "config/config.h"
#include "support/memory_disk.h"
#include "wire/storage_messages.h"

namespace talvik {

using NodePair = std::array<uint16_t, 2>;

class StorageCluster {
 public:
  StorageCluster(uint16_t node_count, const StorageConfig& config, uint64_t seed = 1);
  ~StorageCluster();

  /// Advances the simulated time by 2 ms. Messages and disk jobs make progress at random.
  void step();
  void run_for(Duration duration);
  /// Returns false if `predicate` is still false after a simulated minute.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate);

  /// Sets NodeConfig::failure_domain of each node. By default each is a domain of its own.
  void set_failure_domains(const std::vector<uint16_t>& domains);
  void start_node(uint16_t index);
  void kill_node(uint16_t index);
  /// Applies to the node's later processes.
  void retire_node(uint16_t index);
  void cut_power(uint16_t index);
  void replace_disk(uint16_t index, MemoryFileSystem disk = {});
  /// Closes the connection, which reopens a few steps later.
  void break_connection(uint16_t index, NodeId peer);
  bool is_running(uint16_t index) const;
  MemoryFileSystem& get_disk(uint16_t index);
  /// The latest status of the running process, or a default one.
  const StorageStatus& get_status(uint16_t index) const;

  void commit(LedgerRecord record);
  void commit_empty_entries(size_t entry_count);
  /// Commits the outcome of the one event of `key`.
  void commit_outcome(const BatchKey& key, NodePair nodes);
  void commit_relocation(const Relocation& relocation);
  /// Stops streaming the entries committed so far.
  void trim_log() { trimmed_sequence_ = position_.sequence; }
  /// False if the manager would refuse an outcome that cites this acknowledgement.
  bool is_committable(uint16_t index, const BatchKey& key) const;

  void send_write(uint16_t index, const BatchKey& key, Bytes payload, uint16_t filter = 0);
  void send_write(uint16_t index, const BatchKey& key);
  std::optional<BatchWriteResult> get_result(uint16_t index, const BatchKey& key) const;
  /// Sends a batch and returns whether it was acknowledged as synced.
  bool write_batch(uint16_t index, const BatchKey& key);

  /// True if every running node reports that it has published the whole ledger.
  bool is_settled() const;
  /// Returns the keys in a node's event files, and fails the test if one of them is invalid.
  std::multiset<BatchKey> read_published(uint16_t index);
  /// Returns the keys that the ledger places on a node.
  std::multiset<BatchKey> get_placed(uint16_t index) const;
  std::vector<std::string> list_files(uint16_t index, std::string_view suffix);

  bool accept_relocations = true;
  bool stall_disks = false;
  std::optional<uint64_t> repair_reserve_bytes;      ///< See ManagerStatus.
  bool stall_ledger = false;                         ///< The manager streams no entries.
  std::optional<uint16_t> stalled_maintenance_node;  ///< The jobs of its last queue do not run.
  /// Payloads of this filter begin to arrive and never end.
  std::optional<uint16_t> stalled_filter;
  std::vector<RelocationRequest> refused_relocations;
  void handle_relocation(const RelocationRequest& request);
  std::map<uint16_t, LedgerPosition> witnesses;

  static constexpr uint16_t kFilterCount = 8;

 private:
  struct Host;
  struct Message {
    MessageType type;
    Bytes body;
    Bytes payload;
  };

  void route_message(Host& sender, NodeId peer, Message message);
  void handle_status(Host& host, const StorageStatus& status);
  void send_manager_messages(Host& host);
  void connect_peers(Host& host);
  bool deliver_message(Host& host, NodeId peer);
  void step_host(Host& host);

  Config config_;
  Random random_;
  Time now_ = Time{} + 1h;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::vector<Bytes> entries_;
  LedgerPosition position_;
  uint64_t trimmed_sequence_ = 0;
  uint64_t storage_change_sequence_ = 0;
  std::map<BatchKey, NodePair> holders_;
  std::map<std::pair<uint16_t, BatchKey>, BatchWriteResult> results_;
};

}  // namespace talvik
