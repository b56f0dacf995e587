#include "fuzz/corpus.h"

#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"
#include "net/handshake.h"
#include "protocol/frame_header.h"
#include "simulation/progress.h"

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
  const Bytes greeting = Handshake(get_config(), {Role::kFilter, 0}, kStorage0).create_greeting();
  append_frame(stream, MessageType::kHello, greeting);
  append_frame(stream, MessageType::kHello, greeting);
  return stream;
}

// The faults add the messages of repair and relocation.
void take_run(Cluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  start_run(cluster);
  simulator.run_for(150ms);
  execute_command(cluster, {Command::kMask, {Role::kReadout, 1}});
  cluster.stop_node({Role::kStorage, 1}, StopMode::kEmptyDisk);
  simulator.run_for(300ms);
  cluster.start_node({Role::kStorage, 1});
  check_progress(cluster);
  if (simulator.has_failed()) throw std::runtime_error(simulator.get_failure());
}

}  // namespace

std::multimap<std::string, Bytes> create_corpus() {
  spdlog::set_level(spdlog::level::off);
  Simulator simulator(0, false);
  Cluster cluster(simulator, get_settings());
  std::multimap<std::string, Bytes> corpus;
  std::map<Role, std::pair<Bytes, Duration>> histories;
  Bytes stream = create_handshake_stream();
  cluster.on_send = [&](const Message& message) {
    if (message.receiver.index != 0) return;
    auto& [history, time] = histories[message.receiver.role];
    if (history.empty()) history = encode(message.receiver.role);
    const auto delay_ms = static_cast<uint8_t>((simulator.get_time() - time) / 1ms);
    time += delay_ms * 1ms;
    const size_t previous_size = history.size();
    Encoder(history).write(
        Step{delay_ms, message.sender, message.type, message.body, message.payload});
    if (std::bit_width(history.size()) > std::bit_width(previous_size))
      corpus.emplace("node", history);
    if (message.type != BatchWrite::kType || stream.size() > 1000) return;
    append_frame(stream, message.type, message.body, message.payload);
    corpus.emplace("event_file", message.payload);
  };
  take_run(cluster);

  corpus.emplace("wire", stream);
  corpus.emplace("ledger", cluster.get_log().contents.checkpoint);
  const std::map<std::string, std::string> targets = {
      {".tve", "event_file"}, {".tvl", "ledger"}, {".tvt", "trigger_record"}};
  for (const NodeId node : {kTriggerId, kStorage0}) {
    for (const auto& [path, inode] : cluster.get_disk(node).get_file_system().get_files()) {
      const auto target = targets.find(std::filesystem::path(path).extension());
      if (target != targets.end()) corpus.emplace(target->second, inode->contents);
    }
  }
  return corpus;
}

}  // namespace talvik::fuzz
