#pragma once

#include "roles/storage/histograms/histogram_merger.h"

namespace talvik {

/// Wraps a storage node, which gets every message but the HistogramReports. It merges those into
/// files on a disk queue of its own, so that no batch waits for them.
class HistogramCollector final : public Node {
 public:
  /// It calls `create_queue` at the first report. `transport` must outlive it.
  HistogramCollector(std::unique_ptr<Node> storage, Transport& transport,
                     std::function<std::unique_ptr<DiskQueue>()> create_queue)
      : storage_(std::move(storage)),
        transport_(transport),
        create_queue_(std::move(create_queue)) {}

  void handle_connect(NodeId peer, Time now) override { storage_->handle_connect(peer, now); }
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time now) override {
    storage_->handle_membership(members, now);
  }
  PayloadTarget get_payload_target(const Frame& frame, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

 private:
  bool handle_report(const Frame& frame, const HistogramReport& report);
  void start_merge();

  std::unique_ptr<Node> storage_;
  Transport& transport_;
  std::function<std::unique_ptr<DiskQueue>()> create_queue_;
  std::map<uint16_t, Bytes> payloads_;  // By filter: that of the report that is arriving.
  std::vector<ReceivedHistograms> reports_;
  size_t queued_bytes_ = 0;  // Of `payloads_` and `reports_`.
  Time merge_time_;          // kNever during a merge.
  std::shared_ptr<HistogramMerger> merger_ = std::make_shared<HistogramMerger>();
  HistogramTotals totals_;
  Time totals_time_;  // Of the next message.
  std::unique_ptr<DiskQueue> queue_;
};

}  // namespace talvik
