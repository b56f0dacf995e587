#include "unit/storage/storage_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "config/membership.h"
#include "ledger/ledger_state.h"
#include "roles/common/failure_domains.h"
#include "roles/storage/storage_node.h"
#include "support/batch_builder.h"
#include "support/segment_parser.h"
#include "wire/manager_messages.h"

namespace talvik {
namespace {

constexpr NodeId kManager{Role::kManager, 0};

template <class T>
T decode_body(const Bytes& body) {
  std::optional<T> message = decode<T>(body);
  if (!message) throw std::logic_error("a storage node sent a malformed message");
  return *message;
}

}  // namespace

struct StorageCluster::Host final : Transport {
  struct Connection {
    std::deque<Message> inbox;
    std::optional<PayloadTarget> target;
    bool closed = false;  ///< The node has not learned that yet.
  };

  Host(StorageCluster& owner, uint16_t index) : cluster(owner), id{Role::kStorage, index} {}

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override {
    if (!is_open(peer)) return;
    Message message{type, {body.begin(), body.end()}};
    for (const ByteView part : payload) Encoder(message.payload).write_bytes(part);
    cluster.route_message(*this, peer, std::move(message));
  }
  void disconnect(NodeId peer) override { cluster.break_connection(id.index, peer); }
  void resume_receive(NodeId peer) override { connections.at(peer).target.reset(); }
  uint64_t get_malformed_frame_count() const override { return 0; }

  bool is_open(NodeId peer) const {
    return connections.contains(peer) && !connections.at(peer).closed;
  }
  template <class T>
  void enqueue(NodeId peer, const T& message, Bytes payload = {}) {
    if (!is_open(peer)) return;
    connections.at(peer).inbox.push_back({T::kType, encode(message), std::move(payload)});
  }

  StorageCluster& cluster;
  NodeId id;
  std::unique_ptr<MemoryFileSystem> disk = std::make_unique<MemoryFileSystem>();
  std::vector<ManualDiskQueue*> queues;
  std::map<NodeId, Connection> connections;
  std::unique_ptr<Node> node;
  Time wake_time;

  // The manager's view.
  StorageStatus status;
  StorageChange change{.up = false};
  uint64_t relocation_sequence = 0;
  std::optional<uint64_t> streamed_sequence;
  Time next_status_time;
};

StorageCluster::StorageCluster(uint16_t node_count, const StorageConfig& config, uint64_t seed)
    : random_(seed) {
  spdlog::set_level(spdlog::level::off);
  config_.storage = config;
  for (uint16_t index = 0; index < node_count; ++index) {
    hosts_.push_back(std::make_unique<Host>(*this, index));
    start_node(index);
  }
}

StorageCluster::~StorageCluster() { spdlog::set_level(spdlog::level::info); }

void StorageCluster::set_failure_domains(const std::vector<uint16_t>& domains) {
  for (const auto& host : hosts_)
    config_.nodes[host->id].failure_domain = domains.at(host->id.index);
  for (const auto& host : hosts_) {
    if (host->node) host->node->handle_membership({.storage_domains = domains}, Time());
  }
}

void StorageCluster::start_node(uint16_t index) {
  Host& host = *hosts_[index];
  host.wake_time = {};
  host.node = create_storage_node(config_, index, random_.draw_bits(), host, [&host] {
    auto queue = std::make_unique<ManualDiskQueue>(*host.disk);
    host.queues.push_back(queue.get());
    return queue;
  });
}

void StorageCluster::kill_node(uint16_t index) {
  Host& host = *hosts_[index];
  for (const auto& [peer, connection] : host.connections) break_connection(index, peer);
  host.connections.clear();
  host.node.reset();
  host.queues.clear();
  host.status = {};
}

void StorageCluster::retire_node(uint16_t index) {
  config_.retired_nodes.insert(hosts_[index]->id);
  commit(StorageChange{index, false, hosts_[index]->change.incarnation});
}

void StorageCluster::cut_power(uint16_t index) {
  kill_node(index);
  get_disk(index).lose_power(&random_);
}

void StorageCluster::replace_disk(uint16_t index, MemoryFileSystem disk) {
  kill_node(index);
  get_disk(index) = std::move(disk);
}

void StorageCluster::break_connection(uint16_t index, NodeId peer) {
  Host& host = *hosts_[index];
  if (!host.is_open(peer)) return;
  host.connections.at(peer).closed = true;
  if (peer == kManager) host.streamed_sequence.reset();
  if (peer.role == Role::kStorage) break_connection(peer.index, host.id);
}

bool StorageCluster::is_running(uint16_t index) const { return hosts_[index]->node != nullptr; }
MemoryFileSystem& StorageCluster::get_disk(uint16_t index) { return *hosts_[index]->disk; }
const StorageStatus& StorageCluster::get_status(uint16_t index) const {
  return hosts_[index]->status;
}

void StorageCluster::commit(LedgerRecord record) {
  LedgerEntry entry{.previous = position_, .epoch = 1, .records = {record}};
  if (const auto* start = std::get_if<RunStart>(&record)) {
    entry.records.emplace_back(RunCheckpoint{start->run, encode(LedgerState{})});
  }
  entries_.push_back(encode(entry));
  position_ = advance_position(position_, entries_.back());
  if (const auto* change = std::get_if<StorageChange>(&record)) {
    hosts_[change->node]->change = *change;
    storage_change_sequence_ = position_.sequence;
  } else if (const auto* prune = std::get_if<RunPrune>(&record)) {
    std::erase_if(holders_, [&](const auto& pair) { return pair.first.run == prune->run; });
  } else if (const auto* blocks = std::get_if<LuminosityBlockPrune>(&record)) {
    holders_.erase(holders_.lower_bound({blocks->run}),
                   holders_.lower_bound({blocks->run, blocks->end_event}));
  }
}

void StorageCluster::commit_empty_entries(size_t entry_count) {
  for (; entry_count > 0; --entry_count) commit(OperatorAction{});
}

void StorageCluster::commit_outcome(const BatchKey& key, NodePair nodes) {
  commit(BlockOutcome{.run = key.run,
                      .first_event = key.first_event,
                      .event_count = 1,
                      .batch_id = key.batch_id,
                      .storage_nodes = nodes,
                      .kept = {{}}});
  holders_[key] = nodes;
}

bool StorageCluster::is_committable(uint16_t index, const BatchKey& key) const {
  const std::optional<BatchWriteResult> result = get_result(index, key);
  const StorageChange& change = hosts_[index]->change;
  return result && result->synced && change.up && result->incarnation == change.incarnation;
}

void StorageCluster::handle_relocation(const RelocationRequest& request) {
  const Relocation& relocation = request.relocation;
  Host& kept = *hosts_[relocation.kept_node];
  const StorageChange& target = hosts_[relocation.new_node]->change;
  const FailureDomains domains(get_membership(config_));
  EXPECT_FALSE(domains.share_domain(relocation.kept_node, relocation.new_node));
  const bool is_needed = domains.must_replace(relocation.kept_node, relocation.old_node,
                                              !hosts_[relocation.old_node]->change.up);
  const bool has_last_copies =
      config_.retired_nodes.contains(kept.id) && !hosts_[relocation.old_node]->change.up &&
      std::ranges::all_of(hosts_, [&](const auto& host) {
        return host->change.up || host->relocation_sequence <= request.basis_sequence;
      });
  if (!accept_relocations || !is_needed || (!kept.change.up && !has_last_copies) || !target.up ||
      target.incarnation != request.new_incarnation ||
      request.basis_sequence < std::max(storage_change_sequence_, kept.relocation_sequence)) {
    refused_relocations.push_back(request);
    return;
  }
  commit_relocation(relocation);
}

void StorageCluster::commit_relocation(const Relocation& relocation) {
  for (const BatchKey& key : relocation.batches) {
    if (!holders_.contains(key)) continue;  // Pruned.
    const NodePair expected{relocation.kept_node, relocation.old_node};
    EXPECT_TRUE(std::ranges::is_permutation(holders_[key], expected));
    holders_[key] = {relocation.kept_node, relocation.new_node};
  }
  commit(relocation);
  hosts_[relocation.kept_node]->relocation_sequence = position_.sequence;
}

void StorageCluster::handle_status(Host& host, const StorageStatus& status) {
  host.status = status;
  const bool is_retired = config_.retired_nodes.contains(host.id);
  if ((!host.change.up && !is_retired) || host.change.incarnation != status.incarnation) {
    commit(StorageChange{host.id.index, true, status.incarnation});
    if (is_retired) retire_node(host.id.index);
  }
  if (!host.streamed_sequence) host.streamed_sequence = status.received_sequence;
}

void StorageCluster::route_message(Host& sender, NodeId peer, Message message) {
  if (peer.role == Role::kStorage) {
    hosts_[peer.index]->connections.at(sender.id).inbox.push_back(std::move(message));
  } else if (message.type == StorageStatus::kType) {
    handle_status(sender, decode_body<StorageStatus>(message.body));
  } else if (message.type == RelocationRequest::kType) {
    handle_relocation(decode_body<RelocationRequest>(message.body));
  } else if (message.type == Witness::kType) {
    witnesses[sender.id.index] = decode_body<Witness>(message.body).position;
  } else {
    const auto result = decode_body<BatchWriteResult>(message.body);
    results_[{sender.id.index, result.key}] = result;
  }
}

void StorageCluster::send_manager_messages(Host& host) {
  if (host.streamed_sequence && !stall_ledger) {
    const uint64_t start = std::max(*host.streamed_sequence, trimmed_sequence_);
    if (start < position_.sequence) {
      host.enqueue(kManager, LedgerEntries{start + 1, {entries_.begin() + start, entries_.end()}});
      host.streamed_sequence = position_.sequence;
    }
  }
  if (now_ < host.next_status_time) return;
  host.next_status_time = now_ + 50ms;
  ManagerStatus status{
      .epoch = 1, .position = position_, .repair_reserve_bytes = repair_reserve_bytes};
  for (const auto& other : hosts_) {
    if (other->change.up && other->status.writable) {
      status.writable_storage.push_back(other->id.index);
    }
  }
  host.enqueue(kManager, status);
}

void StorageCluster::connect_peers(Host& host) {
  const auto open = [this](Host& side, NodeId peer) {
    if (!side.connections.try_emplace(peer).second) return;
    side.node->handle_connect(peer, now_);
    side.wake_time = now_;
  };
  open(host, kManager);
  for (uint16_t filter = 0; filter < kFilterCount; ++filter) open(host, {Role::kFilter, filter});
  for (const auto& other : hosts_) {
    if (other->id > host.id && other->node && !other->connections.contains(host.id) &&
        !host.connections.contains(other->id)) {
      open(host, other->id);
      open(*other, host.id);
    }
  }
}

bool StorageCluster::deliver_message(Host& host, NodeId peer) {
  Host::Connection& connection = host.connections.at(peer);
  if (connection.inbox.empty() || connection.closed) return false;
  const Message& message = connection.inbox.front();
  const Frame frame{peer, message.type, message.body, message.payload.size()};
  if (!message.payload.empty()) {
    if (!connection.target) {
      connection.target = host.node->get_payload_target(frame, now_);
      EXPECT_NE(connection.target->action, PayloadTarget::kReject);
      return true;
    }
    if (connection.target->action == PayloadTarget::kDefer ||
        (peer.role == Role::kFilter && peer.index == stalled_filter)) {
      return false;
    }
    if (connection.target->action == PayloadTarget::kReceive) {
      std::ranges::copy(message.payload, connection.target->buffer);
    }
  }
  EXPECT_TRUE(host.node->handle_message(frame, now_));
  connection.target.reset();
  connection.inbox.pop_front();
  return true;
}

void StorageCluster::step_host(Host& host) {
  if (random_.draw_below(8) == 0) connect_peers(host);
  send_manager_messages(host);
  bool called = std::erase_if(host.connections, [&](const auto& pair) {
                  if (pair.second.closed) host.node->handle_disconnect(pair.first, now_);
                  return pair.second.closed;
                }) > 0;
  for (const auto& [peer, connection] : host.connections) {
    while (!connection.inbox.empty() && random_.draw_below(4) != 0) {
      called |= deliver_message(host, peer);
    }
  }
  for (ManualDiskQueue* queue : host.queues) {
    const bool stalled =
        stall_disks || (host.id.index == stalled_maintenance_node && queue == host.queues.at(3));
    if (!stalled && random_.draw_below(2) == 0) queue->run_job();
    if (random_.draw_below(2) == 0) called |= queue->run_completion(now_);
  }
  if (called || now_ >= host.wake_time) host.wake_time = host.node->advance(now_);
}

void StorageCluster::step() {
  now_ += 2ms;
  for (const auto& host : hosts_) {
    if (host->node) step_host(*host);
  }
}

void StorageCluster::run_for(Duration duration) {
  for (const Time end = now_ + duration; now_ < end;) step();
}

bool StorageCluster::run_until(const std::function<bool()>& predicate) {
  for (const Time end = now_ + 60s; now_ < end; step()) {
    if (predicate()) return true;
  }
  return false;
}

void StorageCluster::send_write(uint16_t index, const BatchKey& key, Bytes payload,
                                uint16_t filter) {
  results_.erase({index, key});
  hosts_[index]->enqueue({Role::kFilter, filter}, BatchWrite{key}, std::move(payload));
}

void StorageCluster::send_write(uint16_t index, const BatchKey& key) {
  send_write(index, key, build_batch(key, mix_bits(key.first_event) % 9000),
             key.first_event % kFilterCount);
}

std::optional<BatchWriteResult> StorageCluster::get_result(uint16_t index,
                                                           const BatchKey& key) const {
  const auto result = results_.find({index, key});
  return result == results_.end() ? std::nullopt : std::optional(result->second);
}

bool StorageCluster::write_batch(uint16_t index, const BatchKey& key) {
  send_write(index, key);
  EXPECT_TRUE(run_until([&] { return get_result(index, key).has_value(); }));
  return get_result(index, key).value_or(BatchWriteResult{}).synced;
}

bool StorageCluster::is_settled() const {
  return std::ranges::all_of(hosts_, [&](const auto& host) {
    const StorageStatus& status = host->status;
    return !host->node || (status.writable && status.published_sequence == position_.sequence &&
                           status.missing_batch_count == 0 && status.single_copy_batch_count == 0);
  });
}

std::vector<std::string> StorageCluster::list_files(uint16_t index, std::string_view suffix) {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : get_disk(index).get_files()) {
    if (path.ends_with(suffix)) paths.push_back(path);
  }
  return paths;
}

std::multiset<BatchKey> StorageCluster::read_published(uint16_t index) {
  std::multiset<BatchKey> keys;
  for (const std::string& path : list_files(index, ".tve")) {
    const ByteView file = get_disk(index).get_files().at(path)->contents;
    const auto parsed = parse_segment(file);
    if (const auto* defect = std::get_if<std::string>(&parsed)) {
      ADD_FAILURE() << path << ": " << *defect;
      continue;
    }
    const auto& segment = std::get<SegmentIndex>(parsed);
    for (const ByteRange gap : get_segment_gaps(segment)) {
      EXPECT_TRUE(is_all_zero(file.subspan(gap.offset, gap.size))) << path;
    }
    for (const SegmentEntry& entry : segment.entries) {
      const auto batch = parse_segment_batch(file.subspan(entry.offset), segment.header.run, entry);
      EXPECT_TRUE(std::holds_alternative<BatchView>(batch)) << path;
      keys.insert({segment.header.run, entry.first_event, entry.batch_id});
    }
  }
  return keys;
}

std::multiset<BatchKey> StorageCluster::get_placed(uint16_t index) const {
  std::multiset<BatchKey> keys;
  for (const auto& [key, nodes] : holders_) {
    if (nodes[0] == index || nodes[1] == index) keys.insert(key);
  }
  return keys;
}

}  // namespace talvik
