#include "fuzz/corpus.h"
#include "format/histogram_file.h"

#include <elf.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "fuzz/fuzz_input.h"
#include "ledger/ledger_state.h"
#include "service/control/command_json.h"
#include "simulation/progress.h"
#include "transport/handshake.h"
#include "wire/contact_messages.h"
#include "wire/datagram_header.h"
#include "wire/filter_messages.h"
#include "wire/frame_header.h"
#include "wire/manager_messages.h"
#include "wire/packed_times.h"
#include "wire/pool_messages.h"
#include "wire/pull_messages.h"
#include "wire/storage_messages.h"

namespace talvik::fuzz {
namespace {

using namespace simulation;

constexpr NodeId kStorage0{Role::kStorage, 0};

void append_frame(Bytes& stream, MessageType type, ByteView body, ByteView payload = {}) {
  Encoder encoder(stream);
  encoder.write_bytes(view_object(make_frame_header(type, body, payload.size())));
  encoder.write_bytes(body);
  encoder.write_bytes(payload);
}

Bytes create_handshake_stream() {
  Bytes stream{100};
  Admission admission(get_config(), {Role::kFilter, 0});
  const Bytes greeting = Handshake(admission, kStorage0).create_greeting();
  append_frame(stream, MessageType::kHello, greeting);
  append_frame(stream, MessageType::kHello, greeting);
  return stream;
}

// The faults add the messages and ledger records of hedges, a lost trigger record, repair and
// relocation.
void take_run(Cluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  start_run(cluster);
  cluster.get_network().should_delay = [](const Message& message) {
    return message.sender == NodeId{Role::kReadout, 0} && message.receiver.role == Role::kFilter;
  };
  simulator.run_for(150ms);
  cluster.get_network().should_delay = nullptr;
  cluster.stop_node(kTriggerId, StopMode::kEmptyDisk);
  cluster.start_node(kTriggerId);
  wait_for_events(cluster, 10);
  execute_command(cluster, {Command::kMask, {Role::kReadout, 1}});
  execute_command(cluster, {.kind = Command::kAddDestination, .destination = {1, {"/a"}, {1, 9}}});
  execute_command(cluster, {.kind = Command::kRecordTransfer, .run = 1});
  execute_command(cluster, {.kind = Command::kPruneBlocks,
                            .run = 1,
                            .receipt = DeletionReceipt{.run = 1, .destinations = {1}}});
  cluster.stop_node({Role::kStorage, 1}, StopMode::kEmptyDisk);
  simulator.run_for(300ms);
  cluster.start_node({Role::kStorage, 1});
  check_progress(cluster);
  if (simulator.has_failed()) throw std::runtime_error(simulator.get_failure());
}

struct SimulatedRun {
  std::vector<std::pair<Duration, Message>> messages;
  std::vector<NodeFile> files;
  Bytes checkpoint;
};

SimulatedRun simulate_run() {
  spdlog::set_level(spdlog::level::off);
  Simulator simulator(0, false);
  Cluster cluster(simulator, get_settings());
  SimulatedRun run;
  cluster.on_send = [&](const Message& message) {
    run.messages.emplace_back(simulator.get_time(), message);
  };
  take_run(cluster);
  run.checkpoint = cluster.get_log().contents.checkpoint;
  for (const NodeId node : cluster.get_nodes()) {
    for (const auto& [path, inode] : cluster.get_disk(node).get_file_system().get_files()) {
      run.files.push_back({node, path, inode->contents});
    }
  }
  return run;
}

void check_coverage(bool is_covered, std::string_view name) {
  if (!is_covered) throw std::runtime_error(fmt::format("the corpus has no {}", name));
}

template <class Body>
void append_step(Bytes& input, NodeId peer, const Body& body, bool is_datagram = false) {
  Step step{0, peer, Body::kType, encode(body)};
  if (is_datagram) step.datagram_margins.emplace();
  Encoder(input).write(step);
}

// Returns `history` and then, in place of `message`, related ones that the simulated run lacks.
Bytes append_rare_messages(Bytes history, const Message& message) {
  const NodeId peer = message.sender;
  if (std::optional<FragmentRequest> request = message.decode_as<FragmentRequest>()) {
    request->ranges = {{0, 8}, {16, 40}};
    append_step(history, peer, *request, true);
  } else if (message.type == FragmentResponse::kType && message.payload.size() > 8) {
    const Bytes part(message.payload.begin() + 8, message.payload.end());
    Encoder(history).write(Step{0, peer, message.type, message.body, part, {{8, 0}}});
  } else if (message.receiver.role == Role::kManager) {
    const NodeId other{Role::kManager, static_cast<uint16_t>(1 - message.receiver.index)};
    append_step(history, other, CensusRequest{1, 10ms, {kTriggerId, {Role::kFilter, 0}}});
    append_step(history, {Role::kFilter, 0}, Witness{});
    append_step(history, other, CensusResult{1, {kTriggerId}});
    append_step(history, other, Succession{1});
    append_step(history, other, StandbyConnections{{kTriggerId}});
    append_step(history, other, TakeoverDeferral{1, 100ms});
    append_step(history, {Role::kFilter, 0}, ReadoutContacts{{0}, {1}});
  } else if (message.receiver.role == Role::kFilter &&
             (peer.role == Role::kFilter || message.type == PoolLayout::kType)) {
    append_step(history, peer, PoolProbe{});
  } else if (peer.role == Role::kManager) {
    append_step(history, peer, WitnessRequest{});
  }
  return history;
}

// Adds the history of a node whenever it has doubled or gained a type of message.
void add_messages(const SimulatedRun& run, Corpus& corpus) {
  struct History {
    Bytes input;
    Duration time{};
    std::set<MessageType> types;
  };
  std::map<NodeId, History> histories;
  Bytes stream = create_handshake_stream();
  for (const auto& [time, message] : run.messages) {
    History& history = histories[message.receiver];
    if (history.input.empty()) history.input = encode(message.receiver);
    const auto delay_ms = static_cast<uint8_t>((time - history.time) / 1ms);
    history.time += delay_ms * 1ms;
    const size_t previous_size = history.input.size();
    Encoder(history.input)
        .write(Step{delay_ms, message.sender, message.type, message.body, message.payload});
    if (history.types.insert(message.type).second ||
        std::bit_width(history.input.size()) > std::bit_width(previous_size)) {
      corpus.emplace("node", history.input);
      const Bytes variant =
          append_rare_messages({history.input.data(), &history.input[previous_size]}, message);
      if (variant.size() > previous_size) corpus.emplace("node", variant);
    }
    if (message.type != BatchWrite::kType || stream.size() > 1000) continue;
    append_frame(stream, message.type, message.body, message.payload);
    corpus.emplace("event_file", message.payload);
  }
  using enum MessageType;
  for (const MessageType type : {kReportEnd, kPoolLayout, kSlotOffer, kSlotDemand, kSlotGrant,
                                 kSelectionTask, kSelectionResult}) {
    const auto has_type = [&](const auto& entry) { return entry.second.types.contains(type); };
    check_coverage(std::ranges::any_of(histories, has_type),
                   fmt::format("message of type={}", static_cast<int>(type)));
  }
  corpus.emplace("wire", stream);
  corpus.emplace("wire", encode(pack_times(std::vector<Duration>{25ns, 9us, 10us, 80us})));
  Encoder datagram(corpus.emplace("wire", Bytes())->second);
  datagram.write_bytes(
      view_object(DatagramHeader{.body_size = 2, .payload_offset = 1, .total_payload_size = 9}));
  datagram.write_bytes(view_text("123456"));
}

// A filter once divided by the source count of the second status.
void add_lost_source_count(Corpus& corpus) {
  Bytes input = encode(NodeId{Role::kFilter, 0});
  constexpr NodeId kManager{Role::kManager, 0};
  append_step(input, kManager, ManagerStatus{.epoch = 1, .run = 1, .source_count = 2});
  append_step(input, kManager, Assignment{.epoch = 1, .run = 1, .events = {0, 1}});
  Encoder(input).write(Step{5, {Role::kReadout, 0}});
  append_step(input, kManager, ManagerStatus{.epoch = 1, .run = 1});
  corpus.emplace("node", input);
}

template <class Record>
bool contains_record(ByteView ledger_file) {
  const std::optional<LedgerFile> file = parse_ledger_file(ledger_file, 0);
  return file && std::ranges::any_of(file->entries, [](ByteView entry) {
           return std::ranges::any_of(
               decode<LedgerEntry>(entry).value().records,
               [](const auto& record) { return std::holds_alternative<Record>(record); });
         });
}

template <class... Records>
bool contains_records(ByteView ledger_file) {
  return (contains_record<Records>(ledger_file) && ...);
}

void add_files(const SimulatedRun& run, Corpus& corpus) {
  const std::map<std::string, std::string> targets = {
      {".tve", "event_file"}, {".tvl", "ledger"}, {".tvt", "trigger_record"}};
  bool has_rare_records = false;
  for (uint8_t index = 0; const NodeFile& file : run.files) {
    Encoder(corpus.emplace("dataset", Bytes{index++})->second).write_bytes(file.contents);
    const auto target = targets.find(std::filesystem::path(file.path).extension());
    if (target != targets.end()) corpus.emplace(target->second, file.contents);
    has_rare_records |=
        contains_records<TriggerReservation, TriggerRestart, TriggerProgress, DestinationRecord,
                         DeletionReceipt, TransferProgress, ConditionsRecord>(file.contents);
  }
  // Only earlier releases wrote a lineage: two "TLVG" records.
  Bytes body = encode(std::vector<uint64_t>{1, 2});
  Encoder(body).write(uint32_t{3});
  Bytes& lineage = corpus.emplace("lineage", Bytes{})->second;
  for (int copy = 0; copy < 2; ++copy) append_record(lineage, {0x47564c54, 1}, body);
  check_coverage(has_rare_records, "ledger file with all records of the trigger and of a transfer");
}

void add_checkpoints(Bytes checkpoint, Corpus& corpus) {
  corpus.emplace("ledger", checkpoint);
  checkpoint.at(0) = 1;
  // Later versions only append fields.
  while (!checkpoint.empty() && !decode_checkpoint(checkpoint)) checkpoint.pop_back();
  check_coverage(decode_checkpoint(checkpoint).has_value(), "checkpoint of version 1");
  corpus.emplace("ledger", checkpoint);
}

void add_menus(Corpus& corpus) {
  for (const std::string_view text : {"[selection]\npath = [{name = 'a', prescale = 2.5, streams = "
                                      "['b']}]\nstream = [{name = 'b', sources = '0-1'}]",
                                      "jet=2.5, muon=0"}) {
    corpus.emplace("menu", Bytes(text.begin(), text.end()));
  }
  append_product(corpus.emplace("menu", Bytes())->second, {"jets", view_text("12345")});
  corpus.emplace("menu", pack_path_counts(std::vector<PathCount>{{300, 2}, {}, {1, 1}}));
  const HistogramLayout layout{{{"map", "", {{"x", 2, 0, 1}, {"y", 1, 0, 0, {0, 1}}}}}, {"jet"}};
  corpus.emplace("transferred_files",
                 encode_histogram_file(1, 0, layout, {{3, 1}, {{0, 2, 4, 1}, {0, 1}}}));
  const Elf64_Ehdr header{.e_phoff = sizeof header, .e_phnum = 2};
  const std::array<Elf64_Phdr, 2> segments{
      {{.p_type = PT_LOAD, .p_filesz = 4096},
       {.p_type = PT_DYNAMIC, .p_offset = sizeof header + sizeof segments}}};
  const std::array<Elf64_Dyn, 3> entries{
      {{DT_STRTAB, {sizeof header + sizeof segments + sizeof entries}}, {DT_RUNPATH}}};
  Encoder library(corpus.emplace("menu", Bytes())->second);
  for (const ByteView part :
       {view_object(header), view_object(segments), view_object(entries), view_text("$ORIGIN")})
    library.write_bytes(part);
}

void add_texts(Corpus& corpus) {
  for (const CommandSpec& spec : get_command_specs()) {
    Command command{.kind = spec.kind, .run = 1, .argument = "1", .target_name = "0-1"};
    if (spec.kind == Command::kMask) command.from_event = 100;
    if (spec.kind == Command::kRecordNotices) command.notices = {{.code = "stall"}};
    if (spec.kind == Command::kAddDestination) command.destination = {1, {"/a"}, {1, 9}};
    if (command.is_deletion()) command.receipt = {1, "id", {1, 2}, 0, 3, 40, 500};
    const std::string text = encode_command(command);
    corpus.emplace("command", Bytes(text.begin(), text.end()));
  }
  for (const std::string ending :
       {"Content-Length: 2\r\n\r\n{}", "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"}) {
    const std::string text = "\7POST /v1/commands HTTP/1.1\r\n" + ending;
    corpus.emplace("http", Bytes(text.begin(), text.end()));
  }
  for (const char* directory : {"examples", "packaging", "scenarios"}) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(
             std::filesystem::path(TALVIK_SOURCE_DIRECTORY) / directory)) {
      if (entry.path().extension() != ".toml") continue;
      std::ifstream file(entry.path());
      corpus.emplace("config", Bytes(std::istreambuf_iterator<char>(file), {}));
    }
  }
}

}  // namespace

Corpus create_corpus() {
  const SimulatedRun run = simulate_run();
  Corpus corpus = create_etcd_corpus();
  corpus.merge(create_transfer_corpus());
  add_messages(run, corpus);
  add_lost_source_count(corpus);
  add_files(run, corpus);
  add_checkpoints(run.checkpoint, corpus);
  add_texts(corpus);
  add_menus(corpus);
  Encoder(corpus.emplace("wire", Bytes{4})->second)
      .write(pack_types(std::array<TriggerType, 4>{0, 7, 2, 7}));
  return corpus;
}

std::vector<NodeFile> create_node_files() { return simulate_run().files; }

}  // namespace talvik::fuzz
