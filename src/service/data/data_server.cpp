#include "service/data/data_server.h"

#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include <sstream>
#include "base/log.h"
#include "base/periodic_task.h"
#include "config/disk_label.h"
#include "http/server.h"
#include "offline/query/queries.h"
#include "offline/query/recorded_luminosity_blocks.h"
#include "offline/query/statistics.h"
#include "offline/reader/histograms/histogram_query.h"
#include "offline/scan/data_routes.h"
#include "offline/scan/data_source.h"
#include "offline/scan/local_scanner.h"
#include "offline/scan/parallel.h"
#include "service/data/latency_scanner.h"
#include "service/data/shift_queries.h"
#include "service/data/trigger_record_copier.h"

namespace talvik {
namespace {

using httplib::Request;
using httplib::Response;
using nlohmann::json;

constexpr size_t kServerThreadCount = 8;
constexpr Duration kIndexLockTimeout = 1s;
// The path counts in one summary. They take about 0.5 kB and 2 us each.
constexpr uint64_t kMaxBlockPathCount = 100'000;
constexpr Duration kSyncTimeout = 1s;
constexpr Duration kIndexInterval = 30s;
constexpr Duration kTriggerCopyInterval = 250ms;

uint64_t get_parameter(const Request& request, const char* name) {
  return parse_parameter<uint64_t>(request.get_param_value(name), name);
}

uint64_t get_parameter(const Request& request, const char* name, uint64_t default_value) {
  return request.has_param(name) ? get_parameter(request, name) : default_value;
}

/// Parses numbers that are separated by periods, which need no escaping in a query.
std::vector<uint64_t> get_list_parameter(const Request& request, const char* name) {
  std::istringstream list(request.get_param_value(name));
  std::vector<uint64_t> numbers;
  for (std::string text; std::getline(list, text, '.');)
    numbers.push_back(parse_parameter<uint64_t>(text, name));
  return numbers;
}

RunNumber get_run(const Request& request) {
  return parse_parameter<RunNumber>(request.matches[1], "run");
}

EventNumber get_event(const Request& request) {
  return parse_parameter<EventNumber>(request.matches[2], "event");
}

TriggerOrigin get_origin(const Request& request) {
  return {get_parameter(request, "incarnation", 0), get_parameter(request, "ledger_id", 0)};
}

LuminosityBlockSelection get_block_selection(const Request& request) {
  return {get_parameter(request, "first_block", 0), get_parameter(request, "end_block", UINT64_MAX),
          std::min(get_parameter(request, "max_paths", UINT64_MAX), kMaxBlockPathCount)};
}

EventInterval get_blocks(const Request& request) {
  return {get_parameter(request, "first_block"), get_parameter(request, "end_block")};
}

HistogramQuery get_histogram_query(const Request& request) {
  HistogramQuery query{get_run(request)};
  for (const auto& [name, value] : request.params) {
    if (name == "first_block") {
      query.first_block = parse_parameter<uint32_t>(value, name);
    } else if (name == "end_block") {
      query.end_block = parse_parameter<uint32_t>(value, name);
    } else if (name == "limit") {
      query.limit = parse_parameter<uint32_t>(value, name);
    } else if (name == "name") {
      query.pattern = value;
    } else if (name != "min_sequence" && name != "nodes") {
      throw InputError(fmt::format("{} is not one of first_block, end_block, name, limit", name));
    }
  }
  return query;
}

void set_binary_body(Response& response, const std::optional<Bytes>& body) {
  if (!body) {
    response.status = kNoContentStatus;
    return;
  }
  response.set_content(reinterpret_cast<const char*>(body->data()), body->size(),
                       "application/octet-stream");
}

/// Runs `scan` on a new thread, whose own threads inherit a priority below that of data taking.
Bytes run_at_low_priority(const std::function<Bytes()>& scan) {
  return std::async(std::launch::async,
                    [&] {
                      setpriority(PRIO_PROCESS, gettid(), kScanNiceness);
                      return scan();
                    })
      .get();
}

void check_not_retired(const Ledger& ledger, RunNumber run) {
  if (run > 0 && ledger.is_retired(run)) {
    throw HttpError(
        410, fmt::format("run={0} is retired: read its transferred files, as with `talvik outcomes "
                         "DESTINATION --run {0}` or `talvik dump DESTINATION --run {0}`",
                         run));
  }
}

/// Answers 404 if `query` finds no such run or event.
json run_query(const std::function<json()>& query) {
  try {
    return query();
  } catch (const InputError& error) {
    throw HttpError(404, error.what());
  }
}

}  // namespace

class DataServer::Implementation {
 public:
  Implementation(const Config& config, NodeId node, SampleBuffer* samples, bool awaits_disk_result)
      : label_path_(config.nodes.at(node).data_directory / kDiskLabelName),
        had_label_(has_label()),
        members_(std::make_shared<const Config>(config)),
        awaits_disk_result_(awaits_disk_result),
        files_(open_node_directory(config.nodes.at(node).data_directory, node.role)),
        scanner_(files_, {files_}, count_usable_cpus()),
        server_(config, node, kServerThreadCount) {
    add_binary_route("/v1/files/runs", [this](auto&) { return encode(files_->list_runs()); });
    add_trigger_file_routes(node.role);
    if (node.role == Role::kTrigger) {
      add_trigger_route();
    } else {
      add_file_routes();
      add_scan_routes();
      latency_scanner_.emplace(open_cluster_source(config));
      trigger_files_ = open_cluster_source(config).trigger;
      add_query_routes();
      add_histogram_routes(node.index);
      indexer_ = start_periodic_task("indexing the last run", kIndexInterval,
                                     [this] { index_last_run(); });
      copier_.emplace(config, node, std::bind_front(&Implementation::visit_run_index, this));
      copier_thread_ = start_periodic_task("copying the trigger record", kTriggerCopyInterval,
                                           [this] { copy_trigger_files(); });
    }
    if (samples != nullptr) add_sample_route(*samples);
    server_.start();
  }
  ~Implementation() {
    scanner_.cancel_scans();
    if (copier_) copier_->cancel_requests();
  }

  TriggerCopyProgress get_copy_progress() const { return copier_->get_copy_progress(); }
  void request_trigger_copy(const TriggerProgress& block) { copier_->request_copy(block); }
  void set_members(const Config& config) {
    copier_->set_members(config);
    members_ = std::make_shared<const Config>(config);
  }

  void set_disk_refusal(const std::string& refusal) {
    const std::lock_guard lock(refusal_mutex_);
    disk_refusal_ = refusal;
    awaits_disk_result_ = false;
  }

  std::atomic<bool> is_foreign = false;
  std::atomic<LedgerId> ledger_id = 0;
  std::atomic<uint64_t> synced_sequence = UINT64_MAX;

 private:
  /// Returns why the files are not this node's, or an empty string.
  std::string find_refusal() const {
    if (is_foreign) return "its disk holds another ledger than the manager's";
    const std::lock_guard lock(refusal_mutex_);
    return disk_refusal_;
  }

  void check_not_refused() const {
    if (const std::string refusal = find_refusal(); !refusal.empty()) throw HttpError(503, refusal);
  }

  /// Returns 0 if the disk has no ledger identity, or if it cannot be read.
  LedgerId read_own_ledger_id(Role role) const {
    if (role == Role::kTrigger) return read_ledger_id(label_path_.parent_path());
    try {
      return Ledger(std::vector{files_}).get_summary().ledger_id;
    } catch (const std::runtime_error&) {
      return 0;
    }
  }

  /// Trigger files do not name their ledger, and `is_foreign` needs an active manager.
  void check_ledger_id(const Request& request, Role role) const {
    LedgerId expected = get_origin(request).ledger_id;
    if (expected == 0) expected = ledger_id;
    if (expected == 0) return;
    if (const LedgerId own = read_own_ledger_id(role); own != 0 && own != expected) {
      throw HttpError(503, fmt::format("its disk has ledger_id={:016x}, but the reader expects "
                                       "ledger_id={:016x}",
                                       own, expected));
    }
  }

  bool has_label() const {
    std::error_code unreadable;
    return std::filesystem::exists(label_path_, unreadable);
  }

  bool is_erased() const { return had_label_ && !has_label(); }

  /// An answer that a file is absent can justify a deletion, so no erased directory may give it.
  void check_not_erased() const {
    if (is_erased()) throw HttpError(503, "its directory has lost its file `identity`");
  }

  void copy_trigger_files() {
    if (!find_refusal().empty() || is_erased()) return copier_->suspend_copies();
    copier_->update_copies();
  }

  /// An outcome that a client has been told must be on a disk, so that `restore-log` finds it.
  void wait_for_sync(uint64_t sequence) const {
    const Time deadline = get_monotonic_time() + kSyncTimeout;
    while (synced_sequence < sequence) {
      if (get_monotonic_time() >= deadline)
        throw HttpError(503, fmt::format("ledger entry sequence={} is not synced yet", sequence));
      std::this_thread::sleep_for(1ms);
    }
  }

  void add_binary_route(const char* pattern,
                        std::function<std::optional<Bytes>(const Request&)> handler) {
    server_.Get(pattern,
                [this, handler = std::move(handler)](const Request& request, Response& response) {
                  check_not_refused();
                  set_binary_body(response, handler(request));
                });
  }

  void add_sample_route(SampleBuffer& samples) {
    add_binary_route("/v1/samples", [&samples](const Request& request) {
      const auto cursor = request.has_param("cursor")
                              ? std::optional(get_parameter(request, "cursor"))
                              : std::nullopt;
      const auto rate_hz = parse_parameter<uint32_t>(request.get_param_value("rate"), "rate");
      return samples.read_samples(cursor, get_parameter(request, "count"), rate_hz,
                                  request.get_param_value("context") == "true",
                                  get_monotonic_time());
    });
  }

  void add_trigger_file_routes(Role role) {
    add_binary_route(R"(/v1/files/runs/(\d+)/triggers)", [this, role](const Request& request) {
      check_ledger_id(request, role);
      const uint32_t block_count =
          files_->count_trigger_records(get_run(request), get_origin(request));
      if (block_count == 0 || role == Role::kStorage) check_not_erased();
      return encode(block_count);
    });
    add_binary_route(
        R"(/v1/files/runs/(\d+)/triggers/(\d+))", [this, role](const Request& request) {
          check_ledger_id(request, role);
          const auto block = parse_parameter<uint32_t>(request.matches[2], "block");
          std::optional<Bytes> contents = files_->read_trigger_record(get_run(request), block, {});
          if (!contents) check_not_erased();
          return contents;
        });
  }

  void add_trigger_route() {
    server_.Get(
        R"(/v1/runs/(\d+)/events/(\d+))", [this](const Request& request, Response& response) {
          check_ledger_id(request, Role::kTrigger);
          const auto block = parse_parameter<uint32_t>(request.get_param_value("block"), "block");
          const uint64_t checksum = get_parameter(request, "checksum");
          set_json_body(response, run_query([&] {
                          return query_trigger(*files_, get_run(request), get_event(request), block,
                                               checksum);
                        }));
        });
  }

  /// An empty result of `search` justifies a loss, so only the node's own disk may give it.
  Bytes run_search(const std::function<Bytes()>& search) {
    if (awaits_disk_result_)
      throw HttpError(503, "no manager has confirmed yet that it runs on its disk");
    check_not_erased();
    Bytes result = run_at_low_priority(search);
    check_not_erased();
    return result;
  }

  void add_file_routes() {
    add_binary_route("/v1/disk", [this](auto&) {
      return encode(read_disk_label(label_path_.parent_path()).value_or(DiskLabel{}).disk_id);
    });
    add_binary_route("/v1/files/ledger", [this](auto&) {
      const uint64_t file_count = files_->count_ledger_files();
      if (file_count == 0) check_not_erased();
      return encode(file_count);
    });
    add_binary_route(R"(/v1/files/ledger/(\d+))", [this](const Request& request) {
      return files_->read_ledger_file(parse_parameter<uint64_t>(request.matches[1], "file_index"));
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/segments)", [this](const Request& request) {
      return encode(files_->list_segments(get_run(request), {get_parameter(request, "first_event"),
                                                             get_parameter(request, "end_event")}));
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/staged)", [this](const Request& request) {
      return encode(files_->list_staged_batches(
          get_run(request),
          {get_parameter(request, "first_event"), get_parameter(request, "end_event")}));
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/batches)", [this](const Request& request) {
      const RunNumber run = get_run(request);
      const EventInterval first_events{get_parameter(request, "first_event"),
                                       get_parameter(request, "end_event")};
      return run_search([&] { return encode(files_->search_batches(run, first_events)); });
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/batches/(\d+))", [this](const Request& request) {
      const BatchHeader batch{.source_count = parse_parameter<uint16_t>(
                                  request.get_param_value("source_count"), "source_count"),
                              .run = get_run(request),
                              .batch_id = parse_parameter<uint64_t>(request.matches[2], "batch_id"),
                              .size = get_parameter(request, "size", 0),
                              .first_event = get_parameter(request, "first_event"),
                              .event_count = parse_parameter<uint32_t>(
                                  request.get_param_value("event_count"), "event_count")};
      return run_search([&] { return encode(files_->search_events(batch)); });
    });
    add_binary_route(R"(/v1/files/ledger/(\d+)/summary)", [this](const Request& request) {
      return files_->read_ledger_summary(
          parse_parameter<uint64_t>(request.matches[1], "file_index"));
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/summary)", [this](const Request& request) {
      return files_->read_run_summary(get_run(request));
    });
    server_.Get(
        R"(/v1/files/runs/(\d+)/segments/([0-9a-f-]{1,64}\.tve))",
        [this](const Request& request, Response& response) { send_segment(request, response); });
  }

  void send_segment(const Request& request, Response& response) const {
    const std::optional<SegmentName> name = parse_segment_name(request.matches[2].str());
    if (!name) throw InputError("the segment name is malformed");
    const std::vector<uint64_t> offsets = get_list_parameter(request, "offset");
    const std::vector<uint64_t> sizes = get_list_parameter(request, "size");
    if (offsets.size() != sizes.size())
      throw InputError("offset and size must list equally many numbers");
    std::vector<ByteRange> ranges;
    uint64_t total_size = 0;
    for (size_t index = 0; index < sizes.size(); ++index) {
      if (sizes[index] > kMaxSegmentReadSize - total_size) {
        throw InputError(
            fmt::format("the sum of size exceeds the limit of {}", kMaxSegmentReadSize));
      }
      ranges.push_back({offsets[index], sizes[index]});
      total_size += sizes[index];
    }
    if (total_size == 0) throw InputError("the sum of size must be positive");
    const std::shared_ptr<ReadBuffer> buffer = acquire_read_buffer();
    const MutableByteView bytes = buffer->allocate_bytes(total_size);
    files_->read_segment_ranges(get_run(request), *name, ranges, bytes);
    response.set_content_provider(
        total_size, "application/octet-stream",
        [buffer, bytes](size_t offset, size_t size, httplib::DataSink& sink) {
          // The library passes on a Range header without checking it.
          return offset <= bytes.size() && size <= bytes.size() - offset &&
                 sink.write(reinterpret_cast<const char*>(bytes.data()) + offset, size);
        });
  }

  void add_scan_routes() {
    add_binary_route("/v1/scans/ledger", [this](const Request& request) {
      const LedgerFileRange files{get_parameter(request, "first_file"),
                                  get_parameter(request, "last_file")};
      return run_at_low_priority([&] { return encode(scanner_.scan_archive(files)); });
    });
    add_binary_route(R"(/v1/scans/runs/(\d+))", [this](const Request& request) {
      const ScanRequest scan{get_run(request), get_parameter(request, "first_event"),
                             get_parameter(request, "last_event")};
      return run_at_low_priority([&] { return encode(scanner_.scan_events(scan)); });
    });
  }

  void add_query_routes() {
    add_ledger_query(R"(/v1/runs/(\d+)/events/(\d+))", [](const Request& request, auto& ledger) {
      const RunNumber run = get_run(request);
      check_not_retired(ledger, run);
      const EventNumber event = get_event(request);
      return run_query([&] { return query_outcome(ledger, run, event); });
    });
    add_ledger_query(R"(/v1/runs/(\d+)/triggers/(\d+))",
                     std::bind_front(&Implementation::query_trigger_copy, this));
    add_ledger_query(R"(/v1/runs/(\d+)/summary)", [this](const Request& request, auto& ledger) {
      const RunNumber run = get_run(request);
      const LuminosityBlockSelection selection = get_block_selection(request);
      return run_query([&] { return format_run_index(read_run_index(ledger, run), selection); });
    });
    add_ledger_query(R"(/v1/runs/(\d+)/latency)", [this](const Request& request, auto& ledger) {
      const RunNumber run = get_run(request);
      check_not_retired(ledger, run);
      return run_query([&] { return latency_scanner_->query_latency(ledger, run); });
    });
    add_ledger_query(R"(/v1/runs/(\d+)/recorded-blocks)",
                     std::bind_front(&Implementation::query_recorded_blocks, this));
    for (const char* path : kShiftQueryPaths) {
      add_ledger_query(path, [this, path](const Request& request, auto& ledger) {
        QueryParameters parameters = request.params;
        parameters.erase("min_sequence");
        const auto lock = lock_index_reader();
        return answer_shift_query(ledger, index_reader_, path, std::move(parameters));
      });
    }
  }

  void add_histogram_routes(uint16_t own_index) {
    add_binary_route(R"(/v1/files/runs/(\d+)/histograms)", [this](const Request& request) {
      return encode(files_->list_histograms(get_run(request), get_blocks(request)));
    });
    add_binary_route(R"(/v1/files/runs/(\d+)/histogram-sum)", [this](const Request& request) {
      return encode(files_->sum_histograms(get_run(request), get_blocks(request),
                                           request.get_param_value("name")));
    });
    add_ledger_query(R"(/v1/runs/(\d+)/histograms)",
                     std::bind_front(&Implementation::query_cluster_histograms, this, own_index));
  }

  /// The parameter `nodes` lists the storage nodes that can be expected to answer.
  json query_cluster_histograms(uint16_t own_index, const Request& request, const Ledger& ledger) {
    const HistogramQuery query = get_histogram_query(request);
    check_not_retired(ledger, query.run);
    auto lock = lock_index_reader();
    const HistogramBlocks blocks(index_reader_.load_index(ledger, query.run));
    lock.unlock();
    const DataSource cluster = open_cluster_source(*members_.load());
    std::vector<NodeFilesPointer> nodes;
    for (const uint64_t index : get_list_parameter(request, "nodes")) {
      if (index != own_index && index < cluster.storage_nodes.size())
        nodes.push_back(cluster.storage_nodes.at(index));
    }
    nodes.push_back(files_);  // The last of equal copies is read.
    return query_histograms(nodes, blocks, query);
  }

  RunIndex read_run_index(const Ledger& ledger, RunNumber run) {
    const auto lock = lock_index_reader();
    return index_reader_.read_index(ledger, run);
  }

  json query_trigger_copy(const Request& request, const Ledger& ledger) {
    const RunNumber run = get_run(request);
    const EventNumber event = get_event(request);
    const bool is_last_attempt = request.get_param_value("is_file_lost") == "true";
    return run_query([&] {
      auto lock = lock_index_reader();
      const RunIndex& index = index_reader_.load_index(ledger, run);
      const TriggerIndex triggers = create_trigger_index(ledger, index);
      json lost_trigger = query_lost_trigger(index, event);
      // Until the block closes, a restarted trigger can still commit another file for it.
      const bool is_final =
          index.state == RunState::kStopped || !lost_trigger["luminosity_block"].is_null();
      lock.unlock();
      try {
        return query_trigger({Dataset{is_last_attempt ? trigger_files_ : files_}, triggers}, event);
      } catch (const InputError&) {
        if (!is_last_attempt || !is_final) throw;
        return lost_trigger;
      }
    });
  }

  json query_recorded_blocks(const Request& request, const Ledger& ledger) {
    const RunNumber run = get_run(request);
    const auto get_block = [&](const char* name) {
      return parse_parameter<uint32_t>(request.get_param_value(name), name);
    };
    if (run <= ledger.get_summary().run) {
      const auto lock = lock_index_reader();
      const RunIndex& index = index_reader_.load_index(ledger, run);
      if (index.state == RunState::kStopped ||
          get_block("end_block") <= index.luminosity_blocks.size()) {
        return encode_recorded_blocks(
            read_recorded_blocks(ledger, index, get_block("first_block"), get_block("end_block")));
      }
    }
    throw HttpError(503,
                    fmt::format("those luminosity blocks of run={} are not archived yet", run));
  }

  /// The last run has no summary file yet, and no query should have to read hours of its entries.
  void index_last_run() {
    const Ledger ledger(std::vector{files_});
    const LedgerSummary& summary = ledger.get_summary();
    const uint64_t sequence = summary.position.sequence;
    if (summary.run == 0 || std::exchange(indexed_sequence_, sequence) == sequence) return;
    const std::lock_guard lock(index_mutex_);
    index_reader_.load_index(ledger, summary.run);
  }

  /// Does nothing while the index is in use.
  void visit_run_index(const Ledger& ledger, RunNumber run,
                       const std::function<void(const RunIndex&)>& visit) {
    const std::unique_lock lock(index_mutex_, std::try_to_lock);
    if (lock) visit(index_reader_.load_index(ledger, run));
  }

  /// After a restart, indexing a long run takes minutes. Queries must not hold every thread
  /// meanwhile.
  std::unique_lock<std::timed_mutex> lock_index_reader() {
    std::unique_lock lock(index_mutex_, kIndexLockTimeout);
    if (!lock) throw HttpError(503, "the node is still reading the run's ledger; ask again");
    return lock;
  }

  /// A node cannot tell from its own files that it is behind, so the caller states the last entry
  /// that the answer must reflect.
  void add_ledger_query(const char* pattern,
                        std::function<json(const Request&, const Ledger&)> query) {
    server_.Get(
        pattern, [this, query = std::move(query)](const Request& request, Response& response) {
          check_not_refused();
          const uint64_t min_sequence = get_parameter(request, "min_sequence");
          const Ledger ledger(std::vector{files_});
          const uint64_t sequence = ledger.get_summary().position.sequence;
          if (sequence < min_sequence) {
            throw HttpError(503, fmt::format("archived_sequence={} is behind min_sequence={}",
                                             sequence, min_sequence));
          }
          wait_for_sync(sequence);
          json answer = query(request, ledger);
          answer["archived_sequence"] = sequence;
          set_json_body(response, answer);
        });
  }

  std::filesystem::path label_path_;
  bool had_label_;
  std::atomic<std::shared_ptr<const Config>> members_;
  std::atomic<bool> awaits_disk_result_;
  mutable std::mutex refusal_mutex_;
  std::string disk_refusal_;  ///< Guarded by `refusal_mutex_`.
  NodeFilesPointer files_;
  NodeFilesPointer trigger_files_;  ///< Those of the trigger, on a storage node.
  LocalScanner scanner_;
  std::timed_mutex index_mutex_;
  RunIndexReader index_reader_;    ///< Guarded by `index_mutex_`.
  uint64_t indexed_sequence_ = 0;  ///< Used only by `indexer_`.
  std::optional<LatencyScanner> latency_scanner_;
  std::optional<TriggerRecordCopier> copier_;
  HttpServer server_;
  std::jthread indexer_;
  std::jthread copier_thread_;
};

DataServer::DataServer(const Config& config, NodeId node, SampleBuffer* samples,
                       bool awaits_disk_result)
    : implementation_(std::make_unique<Implementation>(config, node, samples, awaits_disk_result)) {
}

DataServer::~DataServer() = default;

TriggerCopyProgress DataServer::get_copy_progress() const {
  return implementation_->get_copy_progress();
}

void DataServer::request_trigger_copy(const TriggerProgress& closed_block) {
  implementation_->request_trigger_copy(closed_block);
}

void DataServer::set_members(const Config& config) { implementation_->set_members(config); }

void DataServer::set_disk_refusal(const std::string& refusal) {
  implementation_->set_disk_refusal(refusal);
}

void DataServer::set_ledger_id(uint64_t ledger_id) { implementation_->ledger_id = ledger_id; }

void DataServer::set_archive_state(bool is_foreign, uint64_t synced_sequence) {
  implementation_->is_foreign = is_foreign;
  implementation_->synced_sequence = synced_sequence;
}

}  // namespace talvik
