#include "fixture.h"

#include <fstream>

namespace talvik {

namespace fs = std::filesystem;

RunShape RecordedRunTest::create_shape(const std::string& extra_settings) {
  return {.scenario = R"(
cluster.readouts = 4
cluster.storage_nodes = 3
trigger.first_event = 5000000000
fragments.mean_size = "400B"
[selection]
accept_fraction = 0.2
)" + extra_settings,
          .event_count = kEventCount};
}

std::vector<std::string> RecordedRunTest::write_and_audit() const {
  run_.write_files(directory_);
  const nlohmann::json audit = audit_files();
  EXPECT_EQ(audit["ok"], audit["errors"].empty());
  return audit["errors"];
}

std::vector<fs::path> RecordedRunTest::list_files(const std::string& relative_path) const {
  std::vector<fs::path> files;
  for (const auto& entry : fs::recursive_directory_iterator(directory_ / relative_path)) {
    if (entry.is_regular_file()) files.push_back(entry);
  }
  std::ranges::sort(files);
  return files;
}

std::vector<EventNumber> RecordedRunTest::list_kept_events() const {
  std::vector<EventNumber> events;
  for (const RecordedBatch& batch : run_.batches) {
    for (const RecordedEvent& event : batch.events) events.push_back(event.event);
  }
  return events;
}

std::vector<EventNumber> RecordedRunTest::read_event_numbers(EventReader& reader) {
  std::vector<EventNumber> events;
  while (const std::optional<StoredEvent> event = reader.read_event())
    events.push_back(event->event);
  return events;
}

void RecordedRunTest::flip_byte(const fs::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(~byte))) << path;
}

std::vector<std::string> RecordedRunTest::capture_lines(
    const std::function<void(std::FILE*)>& write) {
  const std::unique_ptr<std::FILE, decltype(&std::fclose)> file(std::tmpfile(), &std::fclose);
  write(file.get());
  std::rewind(file.get());
  std::vector<std::string> lines;
  for (std::array<char, 1000> line{};
       std::fgets(line.data(), line.size(), file.get()) != nullptr;) {
    lines.emplace_back(line.data()).pop_back();
  }
  return lines;
}

Relocation RecordedRunTest::relocate_batch(const RecordedBatch& batch) {
  Relocation relocation{.kept_node = batch.nodes[0],
                        .old_node = batch.nodes[1],
                        .new_node = static_cast<uint16_t>(3 - batch.nodes[0] - batch.nodes[1]),
                        .batches = {{1, batch.header.first_event, batch.header.batch_id}}};
  run_.append_entry(relocation);
  return relocation;
}

}  // namespace talvik
