#include "roles/storage/histograms/histogram_collector.h"

#include <utility>

namespace talvik {
namespace {

// Each merge rewrites the files of its luminosity blocks.
constexpr Duration kMergeInterval = 100ms;
constexpr Duration kTotalsInterval = 250ms;
// Further reports are omitted while the disk or the merge lags.
constexpr size_t kMaxQueuedBytes = 512 << 20;

bool is_report(const Frame& frame) {
  return frame.type == HistogramReport::kType && frame.peer.role == Role::kFilter;
}

}  // namespace

void HistogramCollector::handle_disconnect(NodeId peer, Time now) {
  if (peer.role == Role::kFilter) {
    if (const auto payload = payloads_.extract(peer.index))
      queued_bytes_ -= payload.mapped().size();
  }
  storage_->handle_disconnect(peer, now);
}

PayloadTarget HistogramCollector::get_payload_target(const Frame& frame, Time now) {
  if (!is_report(frame)) return storage_->get_payload_target(frame, now);
  if (frame.payload_size > HistogramReport::kMaxPayloadSize) return {PayloadTarget::kReject};
  if (queued_bytes_ + frame.payload_size > kMaxQueuedBytes) return {PayloadTarget::kDiscard};
  queued_bytes_ += frame.payload_size;
  return {PayloadTarget::kReceive,
          (payloads_[frame.peer.index] = Bytes(frame.payload_size)).data()};
}

bool HistogramCollector::handle_message(const Frame& frame, Time now) {
  if (is_report(frame)) {
    return dispatch_message<HistogramReport>(
        frame, [&](const HistogramReport& report) { return handle_report(frame, report); });
  }
  if (frame.type == MessageType::kManagerStatus && totals_.run != 0 && now >= totals_time_) {
    transport_.send(frame.peer, totals_);
    totals_time_ = now + kTotalsInterval;
  }
  return storage_->handle_message(frame, now);
}

bool HistogramCollector::handle_report(const Frame& frame, const HistogramReport& report) {
  if (report.layout_size >= frame.payload_size) return false;
  if (auto payload = payloads_.extract(frame.peer.index))
    reports_.push_back({report, std::move(payload.mapped())});
  return true;
}

Time HistogramCollector::advance(Time now) {
  if (!reports_.empty() && now >= merge_time_) start_merge();
  return std::min(storage_->advance(now), reports_.empty() ? kNever : merge_time_);
}

void HistogramCollector::start_merge() {
  for (const ReceivedHistograms& received : reports_) queued_bytes_ -= received.payload.size();
  if (!queue_) queue_ = create_queue_();
  merge_time_ = kNever;
  queue_->submit([merger = merger_, reports = std::exchange(reports_, {})](
                     FileSystem& disk) { merger->merge_reports(disk, reports); },
                 [this](std::error_code /*error*/, Time now) {
                   totals_ = merger_->get_totals();
                   merge_time_ = now + kMergeInterval;
                 });
}

}  // namespace talvik
