#include <fmt/format.h>

#include <atomic>

#include "base/system.h"
#include "http/client.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/scan/data_routes.h"
#include "offline/scan/data_source.h"

namespace talvik {
namespace {

constexpr Duration kReadTimeout = 10s;
/// After a timeout, requests to that node fail at once for this long, or until another node
/// stops answering: the first may then be the only one left.
constexpr Duration kSilentNodeDelay = 30s;
constexpr Duration kScanTimeout = 30min;
constexpr Duration kHistogramSumTimeout = 30s;

/// How often a node of a group has failed to answer after it had answered.
using OutageCount = std::atomic<uint64_t>;

/// The client of one node's DataServer.
class RemoteNode final : public NodeFiles, public NodeScanner {
 public:
  RemoteNode(std::shared_ptr<const Config> cluster, NodeId node, const std::stop_token& stop_token,
             std::shared_ptr<OutageCount> outage_count)
      : cluster_(std::move(cluster)),
        node_(node),
        connections_(cluster_, node, stop_token),
        outage_count_(std::move(outage_count)) {}

  std::vector<RunNumber> list_runs() const override {
    return fetch_value<std::vector<RunNumber>>("/v1/files/runs");
  }
  uint64_t count_ledger_files() const override { return fetch_value<uint64_t>("/v1/files/ledger"); }
  std::optional<Bytes> read_ledger_file(uint64_t file_index) const override {
    return fetch_file(fmt::format("/v1/files/ledger/{}", file_index));
  }
  std::optional<Bytes> read_ledger_summary(uint64_t file_index) const override {
    return fetch_file(fmt::format("/v1/files/ledger/{}/summary", file_index));
  }
  std::optional<Bytes> read_run_summary(RunNumber run) const override {
    return fetch_file(fmt::format("/v1/files/runs/{}/summary", run));
  }
  uint32_t count_trigger_records(RunNumber run, TriggerOrigin origin) const override {
    return fetch_value<uint32_t>(
        fmt::format("/v1/files/runs/{}/triggers?incarnation={}&ledger_id={}", run,
                    origin.incarnation, origin.ledger_id));
  }
  std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block,
                                           TriggerOrigin origin) const override {
    return fetch_file(
        fmt::format("/v1/files/runs/{}/triggers/{}?ledger_id={}", run, block, origin.ledger_id));
  }
  std::vector<SegmentFile> list_segments(RunNumber run, EventInterval first_events) const override {
    return fetch_value<std::vector<SegmentFile>>(
        fmt::format("/v1/files/runs/{}/segments?first_event={}&end_event={}", run,
                    first_events.first, first_events.end));
  }

  std::vector<StagedBatch> list_staged_batches(RunNumber run,
                                               EventInterval first_events) const override {
    return fetch_value<std::vector<StagedBatch>>(
        fmt::format("/v1/files/runs/{}/staged?first_event={}&end_event={}", run, first_events.first,
                    first_events.end));
  }

  void read_segment_ranges(RunNumber run, const SegmentName& name,
                           std::span<const ByteRange> ranges,
                           MutableByteView buffer) const override {
    std::vector<uint64_t> offsets;
    std::vector<uint64_t> sizes;
    size_t request_size = 0;
    const auto request_ranges = [&] {
      const std::string path =
          fmt::format("/v1/files/runs/{}/segments/{}?offset={}&size={}", run,
                      format_segment_name(name), fmt::join(offsets, "."), fmt::join(sizes, "."));
      MutableByteView unfilled = buffer.first(request_size);
      run_request([&] { return connections_.download_body(path, kReadTimeout, unfilled); });
      if (!unfilled.empty()) throw_malformed(path);
      buffer = buffer.subspan(std::exchange(request_size, 0));
      offsets.clear();
      sizes.clear();
    };
    for (ByteRange range : ranges) {
      while (range.size > 0) {
        const uint64_t size = std::min(range.size, kMaxSegmentReadSize - request_size);
        offsets.push_back(range.offset);
        sizes.push_back(size);
        range = {range.offset + size, range.size - size};
        request_size += size;
        if (request_size == kMaxSegmentReadSize || sizes.size() == kMaxSegmentRangeCount)
          request_ranges();
      }
    }
    if (request_size > 0) request_ranges();
  }

  std::vector<BatchCopy> search_batches(RunNumber run, EventInterval first_events) const override {
    count_ledger_files();  // Detects a silent node within kReadTimeout.
    return fetch_value<std::vector<BatchCopy>>(
        fmt::format("/v1/files/runs/{}/batches?first_event={}&end_event={}", run,
                    first_events.first, first_events.end),
        kScanTimeout);
  }

  Bytes search_events(const BatchHeader& batch) const override {
    count_ledger_files();  // Detects a silent node within kReadTimeout.
    return fetch_value<Bytes>(
        fmt::format("/v1/files/runs/{}/batches/{}?first_event={}&event_count={}&source_count={}"
                    "&size={}",
                    batch.run, batch.batch_id, batch.first_event, batch.event_count,
                    batch.source_count, batch.size),
        kScanTimeout);
  }

  std::vector<HistogramFileHeader> list_histograms(RunNumber run,
                                                   EventInterval blocks) const override {
    return fetch_value<std::vector<HistogramFileHeader>>(fmt::format(
        "/v1/files/runs/{}/histograms?first_block={}&end_block={}", run, blocks.first, blocks.end));
  }

  HistogramSet sum_histograms(RunNumber run, EventInterval blocks,
                              const std::string& pattern) const override {
    return fetch_value<HistogramSet>(
        fmt::format("/v1/files/runs/{}/histogram-sum?first_block={}&end_block={}&name=%{:02x}", run,
                    blocks.first, blocks.end, fmt::join(view_text(pattern), "%")),
        kHistogramSumTimeout);
  }

  ArchiveManifest scan_archive(LedgerFileRange files) const override {
    count_ledger_files();  // Detects a silent node within kReadTimeout.
    return fetch_value<ArchiveManifest>(
        fmt::format("/v1/scans/ledger?first_file={}&last_file={}", files.first, files.last),
        kScanTimeout);
  }
  ScanManifest scan_events(const ScanRequest& request) const override {
    return fetch_value<ScanManifest>(
        fmt::format("/v1/scans/runs/{}?first_event={}&last_event={}", request.run,
                    request.first_event, request.last_event),
        kScanTimeout);
  }

 private:
  httplib::Result send_request(const std::string& path, Duration timeout) const {
    return run_request([&] { return connections_.get_resource(path, timeout); });
  }

  httplib::Result run_request(const std::function<httplib::Result()>& request) const {
    const Time start_time = get_monotonic_time();
    const bool is_skipped =
        start_time < retry_time_.load() && known_outage_count_ == *outage_count_;
    httplib::Result result =
        is_skipped ? httplib::Result(nullptr, httplib::Error::Read) : request();
    if (is_answering_.exchange(static_cast<bool>(result)) && !result) ++*outage_count_;
    if (const Time now = get_monotonic_time(); !result && now - start_time >= kReadTimeout) {
      known_outage_count_ = outage_count_->load();
      retry_time_ = now + kSilentNodeDelay;
    }
    if (result && (result->status == 200 || result->status == kNoContentStatus)) return result;
    const std::string message = describe_http_failure(*cluster_, node_, result);
    if (result && result->status == 401) throw InputError(message);
    throw std::runtime_error(message);
  }

  [[noreturn]] void throw_malformed(const std::string& path) const {
    throw std::runtime_error(
        fmt::format("{}: the response to {} is malformed", format_node_id(node_), path));
  }

  std::optional<Bytes> fetch_file(const std::string& path) const {
    const httplib::Result result = send_request(path, kReadTimeout);
    if (result->status == kNoContentStatus) return std::nullopt;
    return Bytes(result->body.begin(), result->body.end());
  }

  template <class T>
  T fetch_value(const std::string& path, Duration timeout = kReadTimeout) const {
    std::optional<T> value = decode<T>(view_text(send_request(path, timeout)->body));
    if (!value) throw_malformed(path);
    return std::move(*value);
  }

  std::shared_ptr<const Config> cluster_;
  NodeId node_;
  mutable HttpConnectionPool connections_;
  std::shared_ptr<OutageCount> outage_count_;
  mutable std::atomic<bool> is_answering_ = false;
  mutable std::atomic<uint64_t> known_outage_count_ = 0;  ///< At the last timeout.
  mutable std::atomic<Time> retry_time_;
};

}  // namespace

DataSource open_cluster_source(const Config& cluster, const std::stop_token& stop_token) {
  const auto shared_cluster = std::make_shared<const Config>(cluster);
  DataSource source;
  source.live = true;
  source.retired_nodes = cluster.retired_nodes;
  source.trigger = std::make_shared<RemoteNode>(shared_cluster, kTriggerId, stop_token,
                                                std::make_shared<OutageCount>());
  const auto outage_count = std::make_shared<OutageCount>();
  for (uint16_t index = 0; index < cluster.cluster.storage_nodes; ++index) {
    const auto node = std::make_shared<RemoteNode>(shared_cluster, NodeId{Role::kStorage, index},
                                                   stop_token, outage_count);
    source.storage_nodes[index] = node;
    source.scanners[index] = node;
  }
  return source;
}

}  // namespace talvik
