#include "roles/storage/storage_node.h"

#include "base/log.h"
#include "base/moving_average.h"

#include "roles/storage/archive/run_archiver.h"
#include "roles/storage/disk/disk_monitor.h"
#include "roles/storage/disk/space_manager.h"
#include "roles/storage/intake/credit_issuer.h"
#include "roles/storage/intake/payload_receiver.h"
#include "roles/storage/repair/reconciler.h"
#include "roles/storage/repair/scrubber.h"
#include "wire/manager_messages.h"
#include "wire/storage_messages.h"

namespace talvik::storage {
namespace {

constexpr Duration kMaxStatusInterval = 150ms;
constexpr Duration kMaxManagerStatusDelay = 5s;

/// Routes messages to the parts of the role, and reports their state to the manager.
class StorageNode final : public Node {
 public:
  StorageNode(const StorageSettings& settings, uint16_t index, uint64_t incarnation,
              Transport& transport, const std::function<std::unique_ptr<DiskQueue>()>& create_queue,
              ArchiveObserver observe_archive,
              std::function<TriggerCopyProgress()> get_copy_progress,
              ClosedBlockObserver observe_closed_block)
      : context_{settings,
                 index,
                 incarnation,
                 transport,
                 ManagerFollower(transport),
                 FailureDomains(settings.members)},
        monitor_(create_queue),
        writer_(context_.config,
                [this, create_queue] { return monitor_.monitor_queue(create_queue()); }),
        ledger_queue_(monitor_.monitor_queue(create_queue())),
        maintenance_queue_(monitor_.monitor_queue(create_queue())),
        observe_archive_(std::move(observe_archive)),
        get_copy_progress_(std::move(get_copy_progress)),
        observe_closed_block_(std::move(observe_closed_block)) {}

  void handle_connect(NodeId peer, Time /*now*/) override {
    if (peer.role == Role::kStorage) context_.peers.insert(peer.index);
    if (peer.role == Role::kManager) sent_witnesses_[peer].reset();
  }

  void handle_disconnect(NodeId peer, Time /*now*/) override {
    context_.follower.handle_disconnect(peer);
    sent_witnesses_.erase(peer);
    receiver_.handle_disconnect(peer);
    if (peer.role == Role::kFilter) credits_.handle_disconnect(peer.index);
    if (peer.role != Role::kStorage) return;
    context_.peers.erase(peer.index);
    archive_.handle_disconnect(peer);
    fetcher_.handle_disconnect(peer);
    relocator_.handle_disconnect(peer);
  }

  void handle_membership(const Membership& members, Time /*now*/) override {
    context_.domains = FailureDomains(members);
  }

  PayloadTarget get_payload_target(const Frame& frame, Time now) override {
    if (frame.peer.role == Role::kFilter && frame.type == BatchWrite::kType) {
      if (!is_writable()) return receiver_.discard_payload(frame.peer);
      PayloadTarget target = receiver_.get_target(frame, now);
      target.verify = verify_batch_fragments;
      return target;
    }
    if (frame.peer.role != Role::kStorage ||
        (frame.type != LedgerFileResponse::kType && frame.type != FetchResponse::kType &&
         frame.type != CopyRequest::kType && frame.type != RunSummaryResponse::kType)) {
      return {PayloadTarget::kReject};
    }
    archive_.handle_payload_start(frame.peer, frame.payload_size, now);
    fetcher_.handle_payload_start(frame.peer, frame.payload_size, now);
    return receiver_.get_target(frame, now);
  }

  bool handle_message(const Frame& frame, Time now) override {
    verified_size_ = frame.verified_size;
    switch (frame.peer.role) {
      case Role::kManager:
        return route<ManagerStatus, WitnessRequest, LedgerEntries>(frame, now);
      case Role::kFilter:
        return frame.payload_size > 0
                   ? route<BatchWrite>(frame, now)
                   : route<WriteCreditRequest, WriteCreditReturn, CreditPoll>(frame, now);
      case Role::kStorage:
        return route<LedgerFileRequest, LedgerFileResponse, FetchRequest, FetchResponse,
                     CopyRequest, CopyResponse, RunSummaryRequest, RunSummaryResponse>(frame, now);
      default:
        return false;
    }
  }

  Time advance(Time now) override {
    Time wake_time = std::min({monitor_.advance(now), archive_.advance(now), writer_.advance(now),
                               receiver_.advance(now)});
    if (!archive_.is_loaded()) return wake_time;
    if (is_writable()) {
      wake_time = std::min(wake_time, credits_.grant_credits(get_write_state(now), now));
    }
    if (early_status_) {
      const auto [manager, status] = *std::exchange(early_status_, {});
      handle(manager, status, now);
    }
    send_witnesses();
    observe_archive_(archive_.is_foreign(), context_.ledger.position.sequence);
    for (const TriggerProgress& block : std::exchange(context_.closed_blocks, {}))
      observe_closed_block_(block);
    if (archive_.is_foreign()) return wake_time;
    space_.add_stored_bytes(staging_.take_published_bytes());
    if (monitor_.take_loss_flag()) report_loss_();
    if (reconciler_.take_removal_flag()) space_.invalidate_stored_bytes();
    // In this order, each part sees what the earlier ones have just finished.
    wake_time = std::min({wake_time, fetcher_.advance(now), relocator_.advance(now),
                          reconciler_.advance(now), staging_.advance(now), space_.advance(now),
                          scrubber_.advance(now), run_archiver_.advance(now)});
    if (status_requested_ && staging_.is_loaded() && monitor_.has_probed()) send_status(now);
    return wake_time;
  }

 private:
  template <class... Message>
  bool route(const Frame& frame, Time now) {
    const auto handler = [&](auto& message) { return handle(frame.peer, message, now); };
    return ((frame.type == Message::kType && dispatch_message<Message>(frame, handler)) || ...);
  }

  bool is_writable() const {
    return archive_.is_healthy() && staging_.is_loaded() && writer_.is_writable() &&
           !monitor_.is_erased();
  }

  bool handle(NodeId peer, const WitnessRequest& /*request*/, Time now) {
    handle_connect(peer, now);
    return true;
  }

  void send_witnesses() {
    const Witness witness = archive_.create_witness();
    for (auto& [manager, sent] : sent_witnesses_) {
      if (sent && sent->ledger_id == witness.ledger_id && sent->is_diverged == witness.is_diverged)
        continue;
      context_.transport.send(manager, *(sent = witness));
    }
  }

  uint64_t get_checked_sequence() const {
    const bool is_checked =
        run_archiver_.has_checked_summaries() && !scrubber_.has_unrepaired_damage();
    return is_checked ? reconciler_.get_checked_sequence() : 0;
  }

  /// An operator discards a disk that stores 0 bytes, so the ledger must place no batch on it.
  uint64_t get_stored_bytes(DiskHealth disk_health) const {
    const bool is_known = disk_health == DiskHealth::kWorking && space_.is_measured() &&
                          reconciler_.get_checked_sequence() > 0 &&
                          reconciler_.get_missing_count() == 0 &&
                          !(reconciler_.has_skipped_files() && staging_.has_quarantined_file());
    return std::max<uint64_t>(space_.get_stored_bytes() + staging_.get_staged_bytes(),
                              is_known ? 0 : 1);
  }

  void send_status(Time now) {
    status_requested_ = false;
    status_time_ = now;
    const DiskHealth disk_health = monitor_.sample_health(now);
    const LedgerPosition archived = context_.ledger.position;
    const TriggerCopyProgress copy_progress = get_copy_progress_();
    context_.follower.send(StorageStatus{
        .incarnation = context_.incarnation,
        .received_sequence = archive_.get_received_sequence(),
        .archived = archived,
        .writable = is_writable() && disk_health != DiskHealth::kStalled,
        .published_sequence =
            std::min({archived.sequence - (space_.is_pruning() && archived.sequence > 0 ? 1 : 0),
                      staging_.get_published_sequence(), reconciler_.get_reconciled_sequence()}),
        // The inventory reads only indexes, so it takes the batches of a damaged file for present.
        .missing_batch_count = std::max<uint64_t>(reconciler_.get_missing_count(),
                                                  scrubber_.has_unrepaired_damage() ? 1 : 0),
        .single_copy_batch_count = reconciler_.get_single_copy_count(),
        .free_bytes = writer_.get_free_bytes(),
        .capacity_bytes = writer_.get_capacity_bytes(),
        .stored_bytes = get_stored_bytes(disk_health),
        .unsynced_bytes = writer_.get_unsynced_bytes(),
        .counters = {.malformed_frames =
                         context_.transport.get_malformed_frame_count() + invalid_batch_count_,
                     .other_run_messages = other_run_message_count_},
        .lost_events = reconciler_.list_lost_events(),
        .lost_ledger_file_count =
            archive_.get_lost_file_count() + run_archiver_.count_lost_summaries(),
        .unavailable_batch_count = reconciler_.get_unavailable_count(),
        .mean_event_bytes = static_cast<uint64_t>(mean_event_bytes_.get_value()),
        .disk_health = disk_health,
        .checked_sequence = get_checked_sequence(),
        .lacks_trigger_record = !has_trigger_record(copy_progress),
        .trigger_copy = copy_progress.check,
        .is_link_full = credits_.is_link_full()});
  }

  bool has_trigger_record(const TriggerCopyProgress& progress) const {
    const LedgerSummary& latest_ledger = context_.get_pruning_ledger();
    // `progress` excuses the files of nodes that were down, so it is void once one returns.
    for (const uint16_t index : progress.check.awaited_nodes) {
      const StorageNodeSummary node = latest_ledger.get_storage_node(index);
      if (!node.down && node.incarnation != 0) return false;
    }
    const RunNumber run = context_.ledger.run;
    // The archive of a full disk may lack the stop of its last run.
    const bool has_open_run = progress.copied_open_run == run && latest_ledger.run == run &&
                              latest_ledger.state != RunState::kStopped;
    return progress.last_copied_run + (has_open_run ? 1ULL : 0ULL) >= run;
  }

  /// Returns the payload that `peer` has just sent, if it is an intact batch with `key`.
  std::optional<StagingArea::Arrival> take_batch(NodeId peer, const BatchKey& key) {
    std::shared_ptr<BufferPool::Buffer> buffer = receiver_.take_payload(peer);
    if (!buffer) return std::nullopt;
    const auto parsed =
        parse_segment_batch(buffer->get_view(), key.run,
                            {key.first_event, key.batch_id, 0, buffer->size}, verified_size_);
    if (const auto* defect = std::get_if<std::string>(&parsed)) {
      spdlog::warn("refused a batch from {}: {}", format_node_id(peer), *defect);
      ++invalid_batch_count_;
      return std::nullopt;
    }
    return StagingArea::Arrival{std::get<BatchView>(parsed).header, std::move(buffer),
                                peer.role == Role::kStorage};
  }

  void handle(NodeId peer, const ManagerStatus& status, Time now) {
    if (!archive_.is_loaded()) {
      early_status_ = {peer, status};
      return;
    }
    if (!archive_.check_status(status)) return;
    status_requested_ |=
        context_.follower.handle_status(peer, status, now) != ManagerFollower::kStale;
  }

  void handle(NodeId /*peer*/, LedgerEntries& message, Time /*now*/) {
    archive_.add_entries(message);  // A replaced manager, too, sends only committed entries.
  }

  CreditIssuer::WriteState get_write_state(Time now) const {
    return {writer_.predict_write_latency(now), writer_.get_sync_time(), writer_.get_queued_bytes(),
            context_.peers.size() >= kCopyCount, writer_.get_rate_limit().get_state(now)};
  }

  bool handle(NodeId peer, const WriteCreditRequest& request, Time now) {
    return credits_.handle_request(peer.index, request, now);
  }

  void handle(NodeId peer, const WriteCreditReturn& message, Time /*now*/) {
    credits_.release_credit(peer.index, message.batch_id);
    writer_.request_measurement();
  }

  StandingCredit issue_standing_credit(Time now) {
    return is_writable() ? credits_.issue_standing_credit(get_write_state(now), now)
                         : StandingCredit{};
  }

  void handle(NodeId peer, const CreditPoll& poll, Time now) {
    context_.transport.send(peer, CreditPollResult{poll.poll_time, issue_standing_credit(now)});
    if (get_write_state(now).has_alternatives &&
        context_.follower.get_status().state == RunState::kRunning)
      writer_.request_measurement();
  }

  void handle(NodeId peer, const BatchWrite& write, Time now) {
    const BatchKey key = write.key;
    const auto acknowledge = [this, peer, key](bool synced, Time time) {
      credits_.release_credit(peer.index, key.batch_id);
      const StandingCredit credit = synced ? issue_standing_credit(time) : StandingCredit{};
      context_.transport.send(peer, BatchWriteResult{key, synced, context_.incarnation, credit});
    };
    // The manager's status may be waiting behind such batches, which must not make this node
    // silent.
    status_requested_ |= now >= status_time_ + kMaxStatusInterval &&
                         now < context_.follower.get_status_time() + kMaxManagerStatusDelay;
    std::optional<StagingArea::Arrival> arrival = take_batch(peer, key);
    if (!arrival) return acknowledge(false, now);
    if (context_.ledger.is_decided(key)) {
      // No later outcome can cite this acknowledgement, and a winner is here or being restored.
      if (key.run != context_.ledger.run) ++other_run_message_count_;
      return acknowledge(archive_.is_verified(), now);
    }
    const auto event_count = static_cast<double>(arrival->header.stored_count);
    if (!is_raw_batch(key.first_event))
      mean_event_bytes_.add_sample(static_cast<double>(arrival->header.size) / event_count,
                                   event_count);
    credits_.use_credit(peer.index, key.batch_id, arrival->header.size, now);
    arrival->acknowledge = acknowledge;
    staging_.add_batch(std::move(*arrival), now);
  }

  void handle(NodeId peer, const CopyRequest& request, Time now) {
    const auto acknowledge = [this, peer, request](bool synced, Time /*time*/) {
      context_.transport.send(
          peer, CopyResponse{request.key, request.term, synced, context_.incarnation});
    };
    std::optional<StagingArea::Arrival> arrival = take_batch(peer, request.key);
    if (!arrival || !is_writable() || !context_.is_registered() ||
        request.term != get_relocation_term(context_.ledger, peer.index)) {
      return acknowledge(false, now);
    }
    arrival->claim = {peer.index, request.term};
    arrival->acknowledge = acknowledge;
    staging_.add_batch(std::move(*arrival), now);
  }

  void handle(NodeId peer, const CopyResponse& response, Time now) {
    relocator_.handle_response(peer, response, now);
  }

  void handle(NodeId peer, const FetchRequest& request, Time /*now*/) {
    const FetchResponse response{
        request.key, staging_.is_loaded() && !context_.get_pruning_ledger().is_pruned(request.key)};
    if (request.is_probe) {
      return reader_.probe_batch(
          request.key, request.verifies, [this, peer, response](std::optional<bool> is_present) {
            // A prune can overtake a probe that waits for its disk job.
            const bool is_final = response.is_final && is_present.has_value() &&
                                  !context_.get_pruning_ledger().is_pruned(response.key);
            context_.transport.send(
                peer, FetchResponse{response.key, is_final, is_present.value_or(false)});
          });
    }
    reader_.read(request.key, [this, peer, response](std::optional<ByteView> batch, Time /*now*/) {
      const ByteView payload = batch.value_or(ByteView{});
      context_.transport.send(peer, FetchResponse{response.key, response.is_final && batch},
                              {&payload, 1});
    });
  }

  void handle(NodeId peer, const FetchResponse& response, Time now) {
    fetcher_.handle_response(peer, response, take_batch(peer, response.key), now);
  }

  void handle(NodeId peer, const LedgerFileRequest& request, Time /*now*/) {
    archive_.serve_file(peer, request.file_index);
  }

  void handle(NodeId peer, const LedgerFileResponse& response, Time now) {
    const std::shared_ptr<BufferPool::Buffer> buffer = receiver_.take_payload(peer);
    const ByteView contents = buffer ? buffer->get_view() : ByteView{};
    archive_.handle_file(peer, response, {contents.begin(), contents.end()}, now);
  }

  void handle(NodeId peer, const RunSummaryRequest& request, Time /*now*/) {
    if (archive_.is_verified()) run_archiver_.serve_summary(peer, request.run);
  }

  void handle(NodeId peer, const RunSummaryResponse& response, Time /*now*/) {
    const std::shared_ptr<BufferPool::Buffer> buffer = receiver_.take_payload(peer);
    run_archiver_.handle_summary(peer.index, response.run,
                                 buffer ? buffer->get_view() : ByteView{});
  }

  Context context_;
  DiskMonitor monitor_;
  // Acknowledgements wait only for the queues of `writer_`. Jobs hold no reference into this
  // object.
  SegmentWriter writer_;
  std::unique_ptr<DiskQueue> ledger_queue_;
  std::unique_ptr<DiskQueue> maintenance_queue_;
  ArchiveObserver observe_archive_;
  std::function<TriggerCopyProgress()> get_copy_progress_;
  ClosedBlockObserver observe_closed_block_;

  std::function<void()> report_loss_ = [this] {
    reconciler_.start_sweep();
    space_.invalidate_stored_bytes();
  };
  PayloadReceiver receiver_{context_.transport, context_.config.memory,
                            context_.config.resident_memory};
  CreditIssuer credits_{context_.config, context_.transport};
  LedgerArchive archive_{
      context_, *ledger_queue_,
      [this](const LedgerEntry& entry) { reconciler_.handle_entry(entry); },
      [this](uint64_t file_end) { staging_.protect_unplaced_batches(file_end); }};
  StagingArea staging_{context_, writer_, *maintenance_queue_, report_loss_};
  BatchReader reader_{staging_, *maintenance_queue_, report_loss_};
  BatchFetcher fetcher_{context_, writer_, staging_};
  Relocator relocator_{context_, reader_};
  Reconciler reconciler_{context_, {archive_, staging_, fetcher_, relocator_, *maintenance_queue_}};
  Scrubber scrubber_{context_.config, *maintenance_queue_, report_loss_};
  SpaceManager space_{context_, *maintenance_queue_};
  RunArchiver run_archiver_{context_, *maintenance_queue_};

  std::map<NodeId, std::optional<Witness>> sent_witnesses_;       // By connected manager.
  std::optional<std::pair<NodeId, ManagerStatus>> early_status_;  // Waits for the archive.
  MovingAverage mean_event_bytes_{/*window=*/64};
  bool status_requested_ = false;
  Time status_time_;
  uint64_t invalid_batch_count_ = 0;
  size_t verified_size_ = 0;  // Of the frame that is being handled.
  uint64_t other_run_message_count_ = 0;
};

}  // namespace
}  // namespace talvik::storage

namespace talvik {

std::unique_ptr<Node> create_storage_node(
    const StorageSettings& settings, uint16_t index, uint64_t incarnation, Transport& transport,
    const std::function<std::unique_ptr<DiskQueue>()>& create_queue,
    ArchiveObserver observe_archive, std::function<TriggerCopyProgress()> get_copy_progress,
    ClosedBlockObserver observe_closed_block) {
  return std::make_unique<storage::StorageNode>(
      settings, index, incarnation, transport, create_queue, std::move(observe_archive),
      std::move(get_copy_progress), std::move(observe_closed_block));
}

}  // namespace talvik
