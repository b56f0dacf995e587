#include "offline/audit/data_routes.h"
#include "offline/audit/data_source.h"
#include "service/http/client.h"

namespace talvik {
namespace {

constexpr Duration kReadTimeout = 10s;
constexpr Duration kScanTimeout = 30min;

/// The client of one node's DataServer.
class RemoteNode final : public NodeFiles, public NodeScanner {
 public:
  RemoteNode(std::shared_ptr<const Config> cluster, NodeId node)
      : cluster_(std::move(cluster)), node_(node) {}

  std::vector<RunNumber> list_runs() const override {
    return fetch_value<std::vector<RunNumber>>("/v1/files/runs");
  }
  uint64_t count_ledger_files() const override { return fetch_value<uint64_t>("/v1/files/ledger"); }
  std::optional<Bytes> read_ledger_file(uint64_t file_index) const override {
    return fetch_file(fmt::format("/v1/files/ledger/{}", file_index));
  }
  uint32_t count_trigger_records(RunNumber run, uint64_t incarnation) const override {
    return fetch_value<uint32_t>(
        fmt::format("/v1/files/runs/{}/triggers?incarnation={}", run, incarnation));
  }
  std::optional<Bytes> read_trigger_record(RunNumber run, uint32_t block) const override {
    return fetch_file(fmt::format("/v1/files/runs/{}/triggers/{}", run, block));
  }
  std::vector<SegmentFile> list_segments(RunNumber run) const override {
    return fetch_value<std::vector<SegmentFile>>(fmt::format("/v1/files/runs/{}/segments", run));
  }

  void read_segment(RunNumber run, const SegmentName& name, uint64_t offset,
                    MutableByteView buffer) const override {
    for (size_t done = 0; done < buffer.size(); done += kMaxSegmentReadSize) {
      const size_t size = std::min(buffer.size() - done, kMaxSegmentReadSize);
      const std::string path = fmt::format("/v1/files/runs/{}/segments/{}?offset={}&size={}", run,
                                           format_segment_name(name), offset + done, size);
      const std::string body = send_request(path, kReadTimeout)->body;
      if (body.size() != size) throw_malformed(path);
      std::memcpy(&buffer[done], body.data(), size);
    }
  }

  ArchiveManifest scan_archive() const override {
    count_ledger_files();  // Detects a silent node within kReadTimeout.
    return fetch_value<ArchiveManifest>("/v1/scans/ledger", kScanTimeout);
  }
  ScanManifest scan_events(const ScanRequest& request) const override {
    return fetch_value<ScanManifest>(
        fmt::format("/v1/scans/runs/{}?first_event={}&last_event={}", request.run,
                    request.first_event, request.last_event),
        kScanTimeout);
  }

 private:
  httplib::Result send_request(const std::string& path, Duration timeout) const {
    httplib::Result result = send_http_request(*cluster_, node_, path, timeout);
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
};

}  // namespace

DataSource open_cluster_source(const Config& cluster) {
  const auto shared_cluster = std::make_shared<const Config>(cluster);
  DataSource source;
  source.live = true;
  source.trigger = std::make_shared<RemoteNode>(shared_cluster, kTriggerId);
  for (uint16_t index = 0; index < cluster.cluster.storage_nodes; ++index) {
    const auto node = std::make_shared<RemoteNode>(shared_cluster, NodeId{Role::kStorage, index});
    source.storage_nodes[index] = node;
    source.scanners[index] = node;
  }
  return source;
}

}  // namespace talvik
