#include "service/data/data_server.h"

#include <fmt/core.h>

#include "base/checksum.h"
#include "base/file_replacement.h"
#include "base/paths.h"
#include "base/posix_file_system.h"
#include "fixture.h"
#include "http/client.h"
#include "ledger/ledger_id_file.h"
#include "offline/reader/ledger.h"
#include "offline/reader/local_files.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/scan/data_source.h"
#include "support/reserved_port.h"

namespace talvik {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr NodeId kStorage{Role::kStorage, 0};

class DataServerTest : public RecordedRunTest {
 protected:
  DataServerTest() {
    run_.write_files(directory_);
    cluster_.security.api_token = "token";
    for (const NodeId node :
         {kTriggerId, kStorage, NodeId{Role::kStorage, 1}, NodeId{Role::kStorage, 2}}) {
      cluster_.nodes[node].http_port = ports_.emplace_back().get_port();
      cluster_.nodes[node].data_directory = directory_ / get_node_directory_name(node);
      servers_.try_emplace(node, cluster_, node);
    }
  }

  json create_cluster_report() const { return create_report(open_cluster_source(cluster_), {}); }
  int get_status(const std::string& path) const {
    return send_http_request(cluster_, kStorage, path, 60s)->status;
  }
  json get_json(const std::string& path, NodeId node = kStorage) const {
    return json::parse(send_http_request(cluster_, node, path, 60s)->body);
  }
  static std::string get_event_path(EventNumber event, uint64_t min_sequence = 0) {
    return fmt::format("/v1/runs/1/events/{}?min_sequence={}", event, min_sequence);
  }

  Config cluster_ = run_.config;
  std::vector<ReservedPort> ports_;
  std::map<NodeId, DataServer> servers_;
};

TEST_F(DataServerTest, create_same_report_as_from_directory) {
  EXPECT_TRUE(create_cluster_report()["audit"]["ok"]);
  EXPECT_EQ(create_cluster_report(), create_report(directory_, {}));
  flip_byte(list_files("storage-1/events")[0], 4096 + 130);
  EXPECT_FALSE(create_cluster_report()["audit"]["ok"]);
  EXPECT_EQ(create_cluster_report(), create_report(directory_, {}));
}

TEST_F(DataServerTest, copy_a_block_whose_end_the_archive_does_not_have_yet) {
  constexpr uint32_t kBlock = 99;
  const TriggerChunk chunk{.run = 1, .interval = {kBlock}, .ends_luminosity_block = true};
  Bytes contents;
  const TriggerProgress block{
      .run = 1, .interval = chunk.interval, .checksum = append_trigger_chunk(contents, chunk)};
  const std::string path = get_trigger_record_path(1, kBlock);
  replace_file(*create_file_system(directory_), "trigger-0/" + path, contents);
  const std::filesystem::path copy_path = directory_ / "storage-0/triggers" / path;
  // A request is ignored before the copier's first pass.
  for (int attempt = 0; attempt < 3000 && !std::filesystem::exists(copy_path); ++attempt) {
    servers_.at(kStorage).request_trigger_copy(block);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(read_local_file(copy_path), contents);
}

TEST_F(DataServerTest, read_events_but_fail_audit_with_one_node_unreachable) {
  servers_.erase(kStorage);
  EXPECT_EQ(read_event_numbers(*RunReader(open_cluster_source(cluster_), 1).open_events()),
            list_kept_events());
  EXPECT_THAT(create_cluster_report()["audit"]["errors"][0], HasSubstr("no connection"));
}

TEST_F(DataServerTest, omit_warnings_about_retired_node_but_report_its_batches) {
  run_.append_entry(StorageChange{kStorage.index, false});
  run_.write_files(directory_);
  servers_.erase(kStorage);
  EXPECT_THAT(create_cluster_report()["audit"]["warnings"].dump(), HasSubstr("no connection"));
  cluster_.retired_nodes = {kStorage};
  const json audit = create_cluster_report()["audit"];
  EXPECT_EQ(audit["warnings"], json::array());
  EXPECT_THAT(audit["errors"].dump(), HasSubstr("has 0 copies on storage:0"));
}

TEST_F(DataServerTest, fail_audit_if_unreachable_retired_node_is_still_in_service) {
  servers_.erase(kStorage);
  cluster_.retired_nodes = {kStorage};
  EXPECT_THAT(create_cluster_report()["audit"]["errors"][0], HasSubstr("no connection"));
}

TEST_F(DataServerTest, name_commands_for_an_event_of_a_retired_run) {
  run_.append_entry(RunPrune{1});
  run_.append_entry(RunRetirement{1});
  run_.write_files(directory_);
  const auto names_command = HasSubstr("`talvik outcomes DESTINATION --run 1`");
  EXPECT_THAT(get_json(get_event_path(0, run_.entries.size())).dump(), names_command);
  EXPECT_THAT([&] { Ledger(open_data_directory(directory_)).read_run_header(1); },
              testing::ThrowsMessage<InputError>(names_command));
}

TEST_F(DataServerTest, refuse_wrong_token) {
  cluster_.security.api_token = "other";
  EXPECT_EQ(get_status("/v1/files/ledger/0"), 401);
  EXPECT_THROW(create_cluster_report(), InputError);
}

TEST_F(DataServerTest, refuse_malformed_requests) {
  const std::string segments = "/v1/files/runs/1/segments/";
  const std::string segment = segments + list_files("storage-0/events")[0].filename().string();
  EXPECT_EQ(get_status(segment + "?offset=0&size=10"), 200);
  EXPECT_EQ(get_status(segment + "?offset=0&size=999999999999"), 400);
  EXPECT_EQ(get_status(segment + "?offset=-1&size=10"), 400);
  EXPECT_EQ(get_status(segments + "../../ledger/000000/000000000.tvl?offset=0&size=10"), 404);
  EXPECT_EQ(get_status("/v1/runs/99999999999/summary?min_sequence=0"), 400);
  EXPECT_EQ(get_status("/v1/runs/1/summary"), 400);
}

TEST_F(DataServerTest, name_no_holder_from_partly_damaged_ledger_file) {
  const auto append_entries = [&](size_t count) {
    run_.entries.insert(run_.entries.end(), count, {.epoch = 1});
  };
  append_entries(kLedgerFileEntries * 7 / 4 - run_.entries.size());
  relocate_batch(run_.batches.front());
  append_entries(kLedgerFileEntries);
  servers_.clear();
  run_.write_files(directory_);
  const auto path = directory_ / get_node_directory_name(kStorage) / get_ledger_file_path(1);
  flip_byte(path, std::filesystem::file_size(path) / 2);
  servers_.try_emplace(kStorage, cluster_, kStorage);
  EXPECT_GE(get_status(get_event_path(list_kept_events().front())), 500);
}

TEST_F(DataServerTest, answer_for_events_in_any_ledger_file) {
  run_.entries.insert(run_.entries.begin() + 20, 3 * kLedgerFileEntries, {.epoch = 1});
  const Relocation relocation = relocate_batch(run_.batches.back());
  run_.append_entry(RunStart{.run = 2});
  servers_.clear();  // They copy trigger files into the directories that `write_files` removes.
  run_.write_files(directory_);
  for (const NodeId node : {kTriggerId, kStorage}) servers_.try_emplace(node, cluster_, node);
  const auto trigger_files = open_node_directory(directory_ / "trigger-0", Role::kTrigger);
  const std::vector<EventNumber> kept = list_kept_events();
  for (EventNumber event = kFirstEvent; event < kFirstEvent + kEventCount; event += 13) {
    EXPECT_EQ(get_json(get_event_path(event))["outcome"],
              std::ranges::binary_search(kept, event) ? "accepted" : "rejected");
    const auto block = static_cast<uint32_t>((event - kFirstEvent) / 100);
    const uint64_t checksum =
        compute_crc64(trigger_files->read_trigger_record(1, block, {}).value());
    const auto get_trigger_path = [&](uint64_t expected) {
      return fmt::format("/v1/runs/1/events/{}?block={}&checksum={}", event, block, expected);
    };
    EXPECT_EQ(send_http_request(cluster_, kTriggerId, get_event_path(event), 60s)->status, 400);
    EXPECT_EQ(send_http_request(cluster_, kTriggerId, get_trigger_path(~checksum), 60s)->status,
              404);
    const json trigger = get_json(get_trigger_path(checksum), kTriggerId);
    EXPECT_DOUBLE_EQ(trigger["time_s"], (event - kFirstEvent) / 1e3);
    EXPECT_EQ(trigger["luminosity_block"], (event - kFirstEvent) / 100);
  }
  EXPECT_EQ(get_json(get_event_path(kept.back()))["storage_nodes"],
            json({relocation.kept_node, relocation.new_node}));
  EXPECT_EQ(get_status(get_event_path(kFirstEvent - 1)), 404);
  EXPECT_EQ(get_status(get_event_path(kFirstEvent + kEventCount)), 404);
  EXPECT_EQ(get_status("/v1/runs/3/summary?min_sequence=0"), 404);
}

TEST_F(DataServerTest, refuse_to_answer_until_archive_has_caught_up) {
  const uint64_t sequence = run_.entries.size();
  const std::string event_path = get_event_path(kFirstEvent + 399, sequence);
  servers_.erase(kStorage);  // An archive gets shorter only while its node is down.
  write_archive(directory_ / "storage-0", {run_.entries.begin(), run_.entries.begin() + 20});
  servers_.try_emplace(kStorage, cluster_, kStorage);
  EXPECT_EQ(get_status(event_path), 503);
  const json early = get_json("/v1/runs/1/summary?min_sequence=20");
  EXPECT_EQ(early["state"], "running");
  EXPECT_EQ(early["luminosity_blocks"].size(), 1);

  write_archive(directory_ / "storage-0", run_.entries);
  EXPECT_EQ(get_json(event_path)["archived_sequence"], sequence);
  const json late = get_json(fmt::format("/v1/runs/1/summary?min_sequence={}", sequence));
  EXPECT_EQ(late["luminosity_blocks"].size(), 5);
  EXPECT_EQ(late["accepted"], list_kept_events().size());
}

TEST_F(DataServerTest, deny_no_batch_unless_the_disk_is_accepted) {
  servers_.erase(kStorage);
  servers_.try_emplace(kStorage, cluster_, kStorage, nullptr, /*awaits_disk_result=*/true);
  const std::string path = "/v1/files/runs/1/batches?first_event=0&end_event=9";
  EXPECT_EQ(send_http_request(cluster_, kStorage, path, 60s)->status, 503);
  servers_.at(kStorage).set_disk_refusal("replaced");
  EXPECT_EQ(send_http_request(cluster_, kStorage, path, 60s)->status, 503);
  EXPECT_EQ(send_http_request(cluster_, kStorage, "/v1/files/ledger", 60s)->status, 503);
  servers_.at(kStorage).set_disk_refusal("");
  EXPECT_EQ(send_http_request(cluster_, kStorage, path, 60s)->status, 200);
}

TEST_F(DataServerTest, limit_the_path_counts_of_one_summary) {
  constexpr size_t kPathCount = 4000;
  constexpr uint32_t kBlockCount = 30;
  servers_.clear();
  Menu menu;
  for (size_t path = 0; path < kPathCount; ++path) menu.paths.push_back({std::to_string(path)});
  LedgerEntry entry{.records = {RunStart{.run = 1}, MenuRecord{1, {}, menu}}};
  const Bytes counts = pack_path_counts(std::vector(kPathCount, PathCount{2, 1}));
  for (uint32_t block = 0; block < kBlockCount; ++block) {
    entry.records.emplace_back(PathCounts{1, block, counts});
    entry.records.emplace_back(LuminosityBlock{1, {block}});
  }
  write_archive(directory_ / "storage-0", {entry});
  servers_.try_emplace(kStorage, cluster_, kStorage);
  const std::string path = "/v1/runs/1/summary?min_sequence=0";
  const json first = get_json(path);
  ASSERT_EQ(first["luminosity_blocks"].size(), kBlockCount);
  ASSERT_EQ(first.value("next_paths_block", 0), 25);
  EXPECT_EQ(first["luminosity_blocks"][24]["paths"].size(), kPathCount);
  EXPECT_TRUE(first["luminosity_blocks"][25].at("paths").is_null());
  EXPECT_EQ(first["paths"]["0"]["fired"], 2 * kBlockCount);

  const json second = get_json(path + "&first_block=25&end_block=29");
  ASSERT_EQ(second["luminosity_blocks"].size(), 4);
  EXPECT_FALSE(second.contains("next_paths_block"));
  EXPECT_EQ(second["luminosity_blocks"][0]["luminosity_block"], 25);
  EXPECT_EQ(second["luminosity_blocks"][3]["paths"].size(), kPathCount);
  EXPECT_EQ(second["paths"], first["paths"]);
  EXPECT_EQ(get_json(path + "&max_paths=0")["next_paths_block"], 0);
}

TEST_F(DataServerTest, deny_no_file_of_an_erased_directory) {
  for (const NodeId node : {kStorage, kTriggerId}) {
    const std::filesystem::path directory = cluster_.nodes[node].data_directory;
    servers_.erase(node);
    replace_file(directory / "identity", "label");
    servers_.try_emplace(node, cluster_, node);
    std::vector<std::string> paths = {"/v1/files/runs/1/triggers", "/v1/files/runs/1/triggers/9"};
    if (node == kStorage) paths.emplace_back("/v1/files/runs/1/batches?first_event=0&end_event=9");
    std::filesystem::rename(directory, root_ / "disk");
    for (const std::string& path : paths)
      EXPECT_EQ(send_http_request(cluster_, node, path, 60s)->status, 503) << path;
    std::filesystem::create_directories(directory);
    replace_file(directory / "identity", "label");
    for (const std::string& path : paths)
      EXPECT_LT(send_http_request(cluster_, node, path, 60s)->status, 300) << path;
    std::filesystem::remove_all(root_ / "disk");
  }
}

/// The ledger has `kLedgerId`, and only the trigger has a trigger record.
class ForeignTriggerFilesTest : public DataServerTest {
 protected:
  static constexpr LedgerId kLedgerId = 7;

  ForeignTriggerFilesTest() {
    servers_.clear();
    set_ledger_id(kLedgerId);
    run_.write_files(directory_);
  }

  void set_ledger_id(LedgerId ledger_id) { run_.entries[0].records = {LedgerIdentity{ledger_id}}; }
  void bind_trigger(LedgerId ledger_id) const {
    const Bytes contents = encode_ledger_id_file(ledger_id);
    replace_file(directory_ / "trigger-0" / kLedgerIdFile,
                 std::string(contents.begin(), contents.end()));
  }
  void copy_record(NodeId node) const {
    std::filesystem::copy(directory_ / "trigger-0",
                          cluster_.nodes.at(node).data_directory / kTriggerCopyDirectory,
                          std::filesystem::copy_options::recursive);
  }
  TriggerFiles open_files() const {
    const Ledger ledger(std::vector{open_node_directory(directory_ / "storage-0", Role::kStorage)});
    return {open_cluster_source(cluster_), {1, {.ledger_id = ledger.get_summary().ledger_id}}};
  }
};

TEST_F(ForeignTriggerFilesTest, read_nothing_from_a_trigger_of_another_ledger) {
  bind_trigger(kLedgerId);
  servers_.try_emplace(kTriggerId, cluster_, kTriggerId);
  const TriggerFiles files = open_files();
  EXPECT_TRUE(files.read_file(0).is_whole);
  bind_trigger(kLedgerId + 1);
  EXPECT_THROW(files.read_file(1), std::runtime_error);
  EXPECT_THROW(open_files().count_blocks(), std::runtime_error);

  copy_record(kStorage);
  servers_.try_emplace(kStorage, cluster_, kStorage);
  EXPECT_TRUE(open_files().read_file(1).is_whole);
}

TEST_F(ForeignTriggerFilesTest, read_no_copy_from_a_storage_node_of_another_ledger) {
  const NodeId node{Role::kStorage, 1};
  copy_record(node);
  servers_.try_emplace(node, cluster_, node);
  EXPECT_TRUE(open_files().read_file(0).is_whole);
  servers_.clear();
  set_ledger_id(kLedgerId + 1);
  write_archive(directory_ / "storage-1", run_.entries);
  servers_.try_emplace(node, cluster_, node);
  EXPECT_THROW(open_files().count_blocks(), std::runtime_error);
}

}  // namespace
}  // namespace talvik
