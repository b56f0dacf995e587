#include "offline/transfer/transfer.h"

#include <fmt/core.h>

#include <future>

#include "base/random.h"
#include "fixture.h"
#include "ledger/run_summary_file.h"
#include "observed_node.h"
#include "offline/export/replay.h"
#include "offline/query/recorded_luminosity_blocks.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/transfer/destination.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/output_file.h"
#include "offline/transfer/stream_writer.h"
#include "service/data/shift_queries.h"
#include "single_outcomes.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

/// The run has five luminosity blocks, of which the last is empty.
class TransferTest : public RecordedRunTest {
 protected:
  TransferTest() {
    run_ = RecordedRun(create_shape(R"(crash_events = [5000000300]
path = [{name = "jet", streams = ["physics", ".."]}]
[[fault]]
action = "drop_fragments"
target = "readout:1"
at = "98ms"
for = "4ms")"));
    run_.write_files(directory_);
    options_.submit_command = [](const Command& /*command*/) {};
    options_.submit_deletion = [this](const Command& command, const ReceiptCheck& check_receipt) {
      if (!check_receipt()) return false;
      commands_.push_back(command);
      return true;
    };
    options_.print_progress = [](const std::string& /*text*/) {};
    options_.print_error = [this](const std::string& text) { errors_.push_back(text); };
  }

  bool transfer_run() { return transfer_runs(open_data_directory(directory_), options_); }
  bool transfer_and_prune() {
    options_.prune = options_.is_redundant = true;
    std::ranges::for_each(options_.destinations, format_destination);
    return transfer_run();
  }
  LuminosityBlockPrune get_last_prune() const {
    LuminosityBlockPrune last;
    for (const Command& command : commands_) {
      if (command.kind == Command::kPruneBlocks) last = command.pruned_blocks;
    }
    return last;
  }

  fs::path get_file(uint32_t block, const std::string& stream) const {
    return run_directory_.get_path() / get_stream_file_path(1, block, stream);
  }
  std::vector<std::string> audit_destination() const {
    return create_destination_report(destination_, {})["audit"]["errors"];
  }

  /// Makes the two streams of the path "jet" keep only these sources.
  void reduce_streams(std::vector<SourceId> physics, std::vector<SourceId> other) {
    Menu menu = RunReader(directory_, 1).read_menus().menu;
    menu.streams = {{"physics", physics}, {"..", other}};
    run_.entries.front().records.emplace_back(MenuRecord{.run = 1, .menu = menu});
    run_.write_files(directory_);
  }

  /// Returns everything that a reader yields for each event.
  static std::vector<Bytes> read_contents(const fs::path& path,
                                          std::optional<std::string> stream = {},
                                          EventSpan span = {}) {
    std::vector<Bytes> contents;
    const std::unique_ptr<EventReader> reader = RunReader(path, 1).open_events(span, stream);
    while (const std::optional<StoredEvent> event = reader->read_event()) {
      contents.push_back(encode(EventDescription{event->event, event->trigger_time_ns,
                                                 event->selected, event->selection_error,
                                                 event->path_indices, event->missing_sources}));
      for (const ByteView payload : event->fragments)
        Encoder(contents.back()).write(Bytes(payload.begin(), payload.end()));
    }
    return contents;
  }

  fs::path destination_ = root_ / "destination";
  RunDirectory run_directory_{destination_, 1};
  TransferOptions options_{.destinations = {destination_}};
  std::vector<Command> commands_;
  std::vector<std::string> errors_;
};

TEST_F(TransferTest, write_each_event_once_to_each_of_its_streams_at_each_destination) {
  options_.destinations.push_back(root_ / "second");
  ASSERT_TRUE(transfer_run());
  for (const fs::path& destination : options_.destinations) {
    EXPECT_EQ(read_contents(destination), read_contents(directory_));
    for (const char* stream : {"physics", "..", "untagged", "errors", "incomplete"}) {
      EXPECT_FALSE(read_contents(destination, stream).empty()) << stream;
      EXPECT_EQ(read_contents(destination, stream), read_contents(directory_, stream));
    }
  }
  EXPECT_EQ(read_contents(destination_, "incomplete").size(), 4);
  EXPECT_EQ(read_contents(destination_, "errors").size(), 1);
  const LuminosityBlockManifest manifest = run_directory_.read_manifest(1).value();
  for (const ManifestFile& file : manifest.files) {
    EXPECT_EQ(compute_crc32c(read_local_file(get_file(1, file.stream)).value()), file.crc32c);
  }
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferTest, audit_and_replay_destination_after_cluster_is_gone) {
  ASSERT_TRUE(transfer_run());
  const nlohmann::json expected = create_report(directory_, {.audit = false});
  fs::remove_all(directory_);
  EXPECT_THAT(audit_destination(), IsEmpty());
  EXPECT_EQ(create_destination_report(destination_, {.audit = false}), expected);
  ReplayCounts counts;
  capture_lines(
      [&](std::FILE* output) { counts = replay_run(RunReader(destination_, 1), {}, output); });
  EXPECT_EQ(counts.replayed, list_kept_events().size() - 5);
  EXPECT_EQ(counts.different, 0);
}

TEST_F(TransferTest, read_audit_and_transfer_single_outcomes_that_are_seconds_out_of_order) {
  RunShape shape = create_shape();
  shape.event_count = 25'000;
  shape.luminosity_block_size = 2000;
  run_ = RecordedRun(shape);
  decide_events_singly(run_);
  run_.write_files(directory_);
  ASSERT_GT(list_files("storage-0/ledger").size(), 2);
  ASSERT_TRUE(transfer_run());
  for (const fs::path& path : {directory_, destination_}) {
    const RunReader run(path, 1);
    EXPECT_EQ(read_event_numbers(*run.open_events()), list_kept_events());
    const OutcomeColumns rows = run.open_outcomes({kFirstEvent + 12'345})->read_rows(SIZE_MAX);
    ASSERT_EQ(rows.event.size(), 25'000 - 12'345);
    EXPECT_TRUE(std::ranges::is_sorted(rows.event));
  }
  const ReportOptions options{.rejected_sample_size = 100, .destinations = {destination_}};
  EXPECT_THAT(create_report(directory_, options)["audit"]["errors"], IsEmpty());
}

TEST_F(TransferTest, write_flagged_event_with_paths_to_their_streams_too) {
  RecordedBatch& batch = run_.batches.front();
  KeptEvent& kept = run_.find_outcome(batch).kept[0];
  kept.flags = batch.events[0].flags = kEventSelectionError;
  kept.paths = batch.events[0].paths = 1;
  run_.write_files(directory_);
  ASSERT_TRUE(transfer_run());
  for (const fs::path& path : {directory_, destination_}) {
    for (const char* stream : {"physics", "errors"}) {
      const auto reader = RunReader(path, 1).open_events({}, stream);
      EXPECT_THAT(read_event_numbers(*reader), testing::Contains(batch.events[0].event));
    }
  }
  EXPECT_THAT(audit_destination(), IsEmpty());
}

TEST_F(TransferTest, read_renamed_file_alone) {
  ASSERT_TRUE(transfer_run());
  fs::rename(get_file(2, "physics"), root_ / "file");
  fs::remove_all(destination_);
  EXPECT_EQ(read_contents(root_ / "file"),
            read_contents(directory_, "physics", {kFirstEvent + 200, kFirstEvent + 300}));
  const std::vector<LuminosityBlockInfo> blocks =
      RunReader(root_ / "file", 1).read_luminosity_blocks();
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].luminosity_block, 2);
  EXPECT_EQ(blocks[0].accepted + blocks[0].rejected, 100);
  EXPECT_EQ(blocks[0].dead_time_ns, 1'000'000);
}

TEST_F(TransferTest, detect_any_flipped_byte_of_stream_file) {
  ASSERT_TRUE(transfer_run());
  const fs::path file = get_file(0, "incomplete");
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const uint64_t offset = random.draw_below(fs::file_size(file));
    flip_byte(file, offset);
    EXPECT_THROW(read_contents(file), std::runtime_error) << "offset=" << offset;
    flip_byte(file, offset);
  }
}

TEST_F(TransferTest, report_missing_block_and_missing_file_and_continue) {
  ASSERT_TRUE(transfer_run());
  fs::remove(run_directory_.get_manifest_path(0));
  fs::remove(get_file(1, "errors"));
  EXPECT_THAT(audit_destination(), testing::ElementsAre(HasSubstr("block-000000.json is missing"),
                                                        HasSubstr("block-000001-errors.tvx")));
  const std::unique_ptr<EventReader> reader = RunReader(destination_, 1).open_events();
  for (const char* text : {"lacks the luminosity blocks 0 to 0", "block-000001-errors.tvx"}) {
    EXPECT_THAT([&] { reader->read_event(); }, ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }
  EXPECT_EQ(read_event_numbers(*reader).size(),
            read_contents(directory_, {}, {kFirstEvent + 100}).size());
}

TEST_F(TransferTest, detect_files_that_contradict_the_ledger) {
  ASSERT_TRUE(transfer_run());
  // An exchange leaves the block's path counts as they are.
  uint64_t& paths = run_.find_outcome(run_.batches[0]).kept[0].paths;
  const auto other = std::ranges::find_if(
      run_.batches, [&](const RecordedBatch& batch) { return batch.events[0].paths != paths; });
  std::swap(paths, run_.find_outcome(*other).kept[0].paths);
  run_.write_files(directory_);
  const std::vector<std::string> errors =
      create_report(directory_, {.destinations = {destination_}})["audit"]["errors"];
  EXPECT_THAT(errors, match_error("differs from its outcome in the ledger"));
}

TEST_F(TransferTest, repair_what_a_crash_or_damage_left_before_pruning) {
  ASSERT_TRUE(transfer_run());
  flip_byte(get_file(0, "physics"), fs::file_size(get_file(0, "physics")) - 2000);
  fs::remove(run_directory_.get_manifest_path(1));
  fs::remove(get_file(2, "untagged"));
  fs::create_directories(run_directory_.get_path() / "partial/block-000001.0/file");
  fs::remove_all(run_directory_.get_records_path() / "trigger-0");
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_THAT(audit_destination(), IsEmpty());
  EXPECT_TRUE(fs::is_empty(run_directory_.get_path() / "partial"));
  EXPECT_EQ(get_last_prune().block_count, 5);
  EXPECT_EQ(commands_.back().kind, Command::kPrune);
}

TEST_F(TransferTest, prune_no_batch_that_a_failed_block_needs) {
  // The batch from event 96 to 103 has events of blocks 0 and 1.
  const auto lost = std::ranges::find_if(run_.batches, [](const RecordedBatch& batch) {
    return batch.header.first_event > kFirstEvent + 100;
  });
  lost->nodes.clear();
  run_.write_files(directory_);
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_THAT(errors_, match_error("have no good copy"));
  EXPECT_THAT(run_directory_.list_blocks(), testing::ElementsAre(0, 2, 3, 4));
  EXPECT_EQ(commands_.back().kind, Command::kPruneBlocks);
  EXPECT_EQ(get_last_prune().block_count, 1);
  const Ledger ledger(open_data_directory(directory_));
  const RecordedLuminosityBlocks recorded =
      read_recorded_blocks(ledger, ledger.read_run_index(1), 0, 1);
  EXPECT_EQ(recorded.prunable_end, kFirstEvent + 96);
  EXPECT_EQ(recorded.event_count, commands_.back().receipt.value().event_count);

  options_.allow_lost_events = true;
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_THAT(
      audit_destination(),
      testing::ElementsAre(HasSubstr(fmt::format("without {} lost events", lost->events.size()))));
  EXPECT_THROW(read_contents(destination_), std::runtime_error);
}

TEST_F(TransferTest, keep_earlier_files_of_a_block_whose_events_are_now_lost) {
  ASSERT_TRUE(transfer_run());
  const std::vector<Bytes> expected = read_contents(get_file(1, "physics"));
  fs::remove(run_directory_.get_manifest_path(1));
  for (RecordedBatch& batch : run_.batches) batch.nodes.clear();
  run_.write_files(directory_);
  options_.allow_lost_events = true;
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_EQ(read_contents(get_file(1, "physics")), expected);
  EXPECT_THAT(audit_destination(), IsEmpty());
}

TEST_F(TransferTest, write_again_what_changes_between_its_verification_and_the_deletion) {
  std::map<std::string, fs::path> removals = {
      {"run=1 luminosity_block=1 is written", get_file(1, "physics")},
      {"run=1 is complete", run_directory_.get_records_path() / "trigger-0"}};
  options_.print_progress = [&](const std::string& text) {
    if (auto removal = removals.extract(text.substr(0, text.find(':'))))
      fs::remove_all(removal.mapped());
  };
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_THAT(removals, IsEmpty());
  EXPECT_THAT(audit_destination(), IsEmpty());
}

TEST_F(TransferTest, give_all_concurrent_claims_of_a_file_the_same_text) {
  for (int trial = 0; trial < 20; ++trial) {
    const auto claim = [path = destination_ / std::to_string(trial)](const char* text) {
      claim_file(path, text);
      return read_local_file(path);
    };
    auto other = std::async(std::launch::async, claim, "first");
    const std::optional<Bytes> contents = claim("second");
    EXPECT_EQ(contents, other.get());
  }
}

TEST_F(TransferTest, drop_raw_data_only_with_the_option) {
  reduce_streams({0, 2}, {});
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_THAT(errors_, match_error("--drop-raw-data"));
  EXPECT_THAT(commands_, IsEmpty());
  EXPECT_THAT(audit_destination(), IsEmpty());
  options_.drop_raw_data = true;
  options_.print_progress = [this](const std::string& text) {
    if (text != "run=1 is pruned below luminosity_block=5") return;
    run_.append_entry(
        LuminosityBlockPrune{1, 5, kFirstEvent + kEventCount, /*drops_raw_data=*/true});
    run_.write_files(directory_);
  };
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_TRUE(commands_.front().pruned_blocks.drops_raw_data);
  EXPECT_EQ(create_destination_report(destination_, {})["runs"][0]["raw_data_dropped"], true);
}

TEST_F(TransferTest, join_fragments_of_reduced_streams) {
  reduce_streams({0, 2}, {1, 3});
  ASSERT_TRUE(transfer_run());
  const StoredEvent event =
      RunReader(destination_, 1).open_events({}, "physics")->read_event().value();
  EXPECT_TRUE(event.reduced && event.missing_sources.empty());
  for (size_t source = 0; source < 4; ++source)
    EXPECT_EQ(event.fragments[source].data() != nullptr, source % 2 == 0);
  EXPECT_EQ(read_contents(destination_), read_contents(directory_));
}

TEST_F(TransferTest, refuse_to_prune_with_one_file_system) {
  options_.prune = true;
  options_.destinations.push_back(root_ / "second");
  std::ranges::for_each(options_.destinations, format_destination);
  EXPECT_THAT([&] { transfer_run(); }, ThrowsMessage<InputError>(HasSubstr("--redundant")));
  EXPECT_FALSE(fs::exists(RunDirectory(destination_, 1).get_path()));
}

TEST_F(TransferTest, fail_for_requested_run_that_is_pruned_and_not_at_the_destination) {
  run_.append_entry(RunPrune{1});
  run_.write_files(directory_);
  EXPECT_TRUE(transfer_run());
  options_.last_run = 1;
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("already pruned"));
}

TEST_F(TransferTest, refuse_destination_of_another_cluster) {
  ASSERT_TRUE(transfer_run());
  ++std::get<RunStart>(run_.entries[0].records[0]).unix_time_ns;
  run_.write_files(directory_);
  EXPECT_THAT([&] { transfer_and_prune(); },
              ThrowsMessage<InputError>(HasSubstr("another cluster")));
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferTest, tell_reader_that_its_events_were_pruned_meanwhile) {
  const RunReader opened(directory_, 1);
  run_.append_entry(LuminosityBlockPrune{1, 2, kFirstEvent + 200});
  std::erase_if(run_.batches,
                [](const auto& batch) { return batch.header.first_event < kFirstEvent + 200; });
  run_.write_files(directory_);
  EXPECT_THAT([&] { opened.open_events()->read_event(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("have been pruned since")));
  EXPECT_THROW(read_contents(directory_), InputError);
  EXPECT_EQ(read_contents(directory_, {}, {kFirstEvent + 200}).size(), list_kept_events().size());
  EXPECT_TRUE(audit_files()["ok"]);
}

TEST_F(TransferTest, prefer_an_original_trigger_file_to_a_placeholder) {
  const fs::path name = fs::path("trigger-0") / get_trigger_record_path(1, 0);
  const fs::path records = run_directory_.get_records_path();
  const Bytes original = read_local_file(directory_ / name).value();
  Bytes placeholder;
  for (const TriggerChunk& chunk : TriggerIndex{.run = 1}.parse_file(original, 0).chunks) {
    TriggerChunk replacement{
        .run = 1, .interval = chunk.interval, .ends_luminosity_block = chunk.ends_luminosity_block};
    replacement.replaces_damage = true;
    append_trigger_chunk(placeholder, replacement);
  }
  const auto transfer_with = [&](const Bytes& contents) {
    fs::remove(directory_ / name);
    write_new_file(directory_ / name, contents);
    EXPECT_TRUE(transfer_run()) << testing::PrintToString(errors_);
    return read_local_file(records / name);
  };
  EXPECT_EQ(transfer_with(placeholder), placeholder);
  EXPECT_EQ(transfer_with(original), original);
  fs::remove(records / kOnlyRunFile);  // The records must be copied again.
  EXPECT_EQ(transfer_with(placeholder), original);
}

TEST_F(TransferTest, give_the_vetoes_of_the_ledger_in_every_reader) {
  for (LedgerEntry& entry : run_.entries) {
    for (size_t index = 0; index < entry.records.size(); ++index) {
      const auto* block = std::get_if<LuminosityBlock>(&entry.records[index]);
      if (block == nullptr) continue;
      const uint32_t number = block->interval.luminosity_block;
      const TriggerProgress progress{.run = 1,
                                     .interval = block->interval,
                                     .uncertainty = {.vetoed_count = number == 2 ? 7U : 0U},
                                     .ends_luminosity_block = true,
                                     .corrections = {.paused_vetoed_count = number > 0 ? 30U : 0U}};
      entry.records.emplace(entry.records.begin() + static_cast<ptrdiff_t>(index++), progress);
    }
  }
  run_.write_files(directory_);
  ASSERT_TRUE(transfer_run()) << errors_.at(0);
  EXPECT_THAT(audit_destination(), IsEmpty());
  using Counts = std::vector<std::array<uint64_t, 2>>;
  for (const fs::path& path : {directory_, destination_, get_file(0, "physics").parent_path()}) {
    Counts counts;
    for (const LuminosityBlockRow& row : RunReader(path, 1).read_block_rows())
      counts.push_back({row.paused_vetoed, row.uncertain_vetoed});
    EXPECT_EQ(counts, (Counts{{0, 0}, {30, 0}, {0, 7}, {0, 0}, {0, 0}})) << path;
  }
}

TEST_F(TransferTest, judge_an_empty_block_by_the_last_one_with_events) {
  RunShape shape = create_shape();
  shape.masked_sources = {1};
  run_ = RecordedRun(shape);
  run_.write_files(directory_);
  ASSERT_TRUE(transfer_run()) << errors_.at(0);
  const auto lacks_source = [](const fs::path& path, uint16_t source) {
    const LuminosityBlockRow row = RunReader(path, 1).read_block_rows({.sources = {source}}).back();
    EXPECT_EQ(row.first_event, row.end_event);
    return (row.quality_flags & LuminosityBlockDetails::kMissingSources) != 0;
  };
  for (const fs::path& path : {directory_, destination_, get_file(4, "errors")}) {
    EXPECT_TRUE(lacks_source(path, 1)) << path;
    EXPECT_FALSE(lacks_source(path, 0)) << path;
  }
}

TEST_F(TransferTest, list_no_good_block_of_an_open_run_whose_files_have_all_left) {
  ASSERT_TRUE(transfer_run());
  fs::remove(run_directory_.get_path() / "complete.json");
  fs::remove_all(run_directory_.get_path() / "streams");
  const nlohmann::json page = answer_transferred_query(destination_, kGoodBlocksPath, {});
  EXPECT_TRUE(page["blocks"].empty());
  EXPECT_THAT(page["errors"].get<std::vector<std::string>>(), match_error("is not complete"));
}

TEST_F(TransferTest, continue_a_run_that_began_elsewhere_only_as_a_new_destination) {
  run_.append_entry(LuminosityBlockPrune{1, 2, kFirstEvent + 200});
  run_.write_files(directory_);
  EXPECT_FALSE(transfer_run());
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_THAT(commands_, IsEmpty());
  options_.prune = false;
  options_.is_new_destination = true;
  EXPECT_TRUE(transfer_run());
  options_.is_new_destination = false;
  transfer_and_prune();
  EXPECT_EQ(get_last_prune().block_count, 5);
}

TEST_F(TransferTest, excuse_no_block_that_the_destination_never_had) {
  run_.append_entry(RunPrune{1});
  run_.write_files(directory_);
  options_.retire = true;
  transfer_and_prune();
  ASSERT_TRUE(fs::exists(run_directory_.get_incompletion_path()));
  options_.retire = options_.prune = false;
  options_.allow_removed_files = true;
  options_.first_run = options_.last_run = 1;
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("was never transferred"));
}

TEST_F(TransferTest, excuse_no_block_that_was_pruned_elsewhere_after_the_claim) {
  const RunStart start = Ledger(open_data_directory(directory_)).read_run_header(1).start;
  ClaimedDirectory(create_destination(destination_), start).claim_directory(0);
  run_.append_entry(LuminosityBlockPrune{1, 2, kFirstEvent + 200});
  run_.write_files(directory_);
  options_.allow_removed_files = true;
  EXPECT_FALSE(transfer_run());
  run_.append_entry(RunPrune{1});
  run_.write_files(directory_);
  options_.first_run = options_.last_run = 1;
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("was never transferred"));
}

TEST_F(TransferTest, take_no_receipt_or_earlier_acceptance_for_the_pruned_blocks) {
  const DestinationId id = create_destination(destination_).id;
  ASSERT_TRUE(transfer_run());
  fs::remove(run_directory_.get_completion_path());
  run_.append_entry(LuminosityBlockPrune{1, 1, kFirstEvent + 100});
  run_.write_files(directory_);
  options_.is_new_destination = true;
  ASSERT_TRUE(transfer_run());
  options_.is_new_destination = false;
  fs::remove(run_directory_.get_completion_path());
  fs::remove(run_directory_.get_manifest_path(1));
  run_.append_entry(LuminosityBlockPrune{1, 3, kFirstEvent + 300});
  run_.entries.back().records.emplace_back(DeletionReceipt{1, "", {id}, 2, 3});
  run_.write_files(directory_);
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_THAT(errors_, match_error("is partly pruned to another destination"));
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferTest, report_no_error_for_a_run_that_another_process_retires) {
  ASSERT_TRUE(transfer_run());
  run_.append_entry(RunPrune{1});
  options_.retire = true;
  run_.append_entry(RunStart{.run = 2});
  run_.write_files(directory_);
  options_.last_run = 1;
  options_.first_run = 0;
  options_.submit_deletion = [this](const Command& command, const ReceiptCheck&) -> bool {
    commands_.push_back(command);
    run_.append_entry(RunRetirement{1});
    run_.write_files(directory_);
    throw std::runtime_error("the ledger file is missing");
  };
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_EQ(commands_.size(), 1);
  EXPECT_THAT(errors_, IsEmpty());
}

TEST_F(TransferTest, report_no_failed_job_of_a_run_that_another_process_retires) {
  ASSERT_TRUE(transfer_run());
  Dataset source = open_data_directory(directory_);
  const auto trigger = std::make_shared<ObservedNode>(source.trigger);
  source.trigger = trigger;
  fs::remove_all(run_directory_.get_records_path());
  bool is_retired = false;
  trigger->before_request = [&](std::string_view /*method*/) {
    if (std::exchange(is_retired, true)) return;
    run_.append_entry(RunPrune{1});
    run_.append_entry(RunRetirement{1});
    // The transfer's main thread reads the ledger meanwhile, so no file may be absent or partial.
    const fs::path later_directory = directory_ / "later";
    write_archive(later_directory, run_.entries);
    for (uint16_t node = 0; node < run_.config.cluster.storage_nodes; ++node) {
      const fs::path file = get_ledger_file_path(0);
      fs::copy_file(later_directory / file, later_directory / "copy");
      fs::rename(later_directory / "copy",
                 directory_ / get_node_directory_name({Role::kStorage, node}) / file);
    }
    for (const char* node : {"trigger-0", "storage-0/trigger", "storage-1/trigger"})
      fs::remove_all(directory_ / node);
  };
  EXPECT_TRUE(transfer_runs(source, options_));
  EXPECT_TRUE(is_retired);
  EXPECT_THAT(errors_, IsEmpty());
}

TEST_F(TransferTest, refuse_an_unknown_source_group_for_a_destination) {
  ASSERT_TRUE(transfer_run());
  EXPECT_THROW(answer_transferred_query(destination_, kGoodBlocksPath, {{"sources", "unknown"}}),
               InputError);
}

TEST_F(TransferTest, write_a_block_again_that_disappears_during_the_transfer) {
  bool is_removed = false;
  options_.print_progress = [&](const std::string& text) {
    if (text.find("luminosity_block=4 is written") != std::string::npos &&
        !std::exchange(is_removed, true)) {
      fs::remove(run_directory_.get_manifest_path(4));
    }
  };
  EXPECT_TRUE(transfer_run());
  EXPECT_TRUE(is_removed);
  EXPECT_TRUE(fs::exists(run_directory_.get_completion_path()));
}

TEST_F(TransferTest, trust_no_directory_in_which_two_archives_are_absent) {
  for (const char* name : {"storage-0/ledger", "storage-1/ledger"})
    fs::remove_all(directory_ / name);
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("may omit luminosity blocks"));
}

TEST_F(TransferTest, start_again_if_a_later_archive_shows_an_empty_mount_point) {
  const fs::path volume = root_ / "volume";
  const DestinationId id = create_destination(volume).id;
  options_.follow = true;
  options_.first_run = options_.last_run = 1;
  options_.try_command = [&](const Command& command) {
    if (command.kind != Command::kAddDestination) {
      EXPECT_EQ(read_destination_id(destination_), id);
    } else if (command.destination.id != id) {
      run_.append_entry(DestinationRecord{id, command.destination.paths});
      run_.write_files(directory_);
      throw std::runtime_error("refused");
    }
    return true;
  };
  options_.print_error = [&](const std::string& text) {
    if (text.find("is mounted") == std::string::npos) return;
    fs::remove_all(destination_);
    fs::rename(volume, destination_);
  };
  EXPECT_TRUE(transfer_run());
  EXPECT_EQ(read_destination_id(destination_), id);
  EXPECT_THAT(audit_destination(), IsEmpty());
}

TEST_F(TransferTest, refuse_destination_of_another_cluster_for_a_pruned_run) {
  ASSERT_TRUE(transfer_run());
  ++std::get<RunStart>(run_.entries[0].records[0]).unix_time_ns;
  run_.append_entry(RunPrune{1});
  run_.write_files(directory_);
  options_.last_run = 1;
  for (const bool allow_removed_files : {false, true}) {
    options_.allow_removed_files = allow_removed_files;
    EXPECT_THAT([&] { transfer_run(); }, ThrowsMessage<InputError>(HasSubstr("another cluster")));
  }
}

TEST_F(TransferTest, excuse_damaged_records_of_a_pruned_run_with_no_option) {
  ASSERT_TRUE(transfer_run());
  run_.append_entry(RunPrune{1});
  run_.write_files(directory_);
  options_.last_run = 1;
  for (const bool is_intact : {true, false}) {
    for (bool* option : {&options_.allow_removed_files, &options_.allow_lost_events,
                         &options_.is_new_destination}) {
      *option = true;
      EXPECT_EQ(transfer_run(), is_intact);
      *option = false;
    }
    fs::remove_all(run_directory_.get_records_path() / "trigger-0");
  }
}

TEST_F(TransferTest, stop_pruning_when_another_process_prunes_a_block_that_the_destination_lacks) {
  options_.follow = true;
  options_.last_run = 1;
  options_.job_count = 1;
  Dataset source = open_data_directory(directory_);
  const fs::path later_directory = root_ / "later";
  run_.append_entry(LuminosityBlockPrune{1, 2, kFirstEvent + 200});
  run_.write_files(later_directory);
  fs::create_directories(run_directory_.get_path());
  WorkLocks locks(run_directory_);
  ASSERT_TRUE(locks.try_lock(1));
  options_.reload_members = [&](Dataset& polled_source, TransferOptions& /*options*/) {
    if (!commands_.empty()) polled_source = open_data_directory(later_directory);
  };
  std::optional<uint32_t> pruned_count_at_refusal;
  options_.print_error = [&](const std::string& text) {
    if (text.find("is partly pruned to another destination") == std::string::npos) return;
    pruned_count_at_refusal = get_last_prune().block_count;
    ClaimedDirectory(create_destination(destination_), Ledger(source).read_run_header(1).start)
        .accept_missing_blocks(2);
  };
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_EQ(pruned_count_at_refusal, 1);
  EXPECT_EQ(get_last_prune().block_count, 5);
}

/// `destination_` lacks block 1 of the pruned run 1, and `whole_destination_` lacks nothing.
class TransferGapTest : public TransferTest {
 protected:
  TransferGapTest() {
    options_.destinations.push_back(whole_destination_);
    EXPECT_TRUE(transfer_run());
    fs::remove(run_directory_.get_completion_path());
    fs::remove(run_directory_.get_manifest_path(1));
    fs::remove(get_file(1, "physics"));
    run_.append_entry(LuminosityBlockPrune{1, 5, kFirstEvent + kEventCount});
    run_.entries.back().records.emplace_back(
        DeletionReceipt{1, "", {create_destination(whole_destination_).id}, 0, 5});
    prune_run_and_start_next();
    options_.retire = true;
    options_.last_run = 1;
  }

  void prune_run_and_start_next() {
    run_.append_entry(RunPrune{1});
    run_.append_entry(RunStart{.run = 2});
    run_.write_files(directory_);
  }

  bool retire_run() {
    commands_.clear();
    return transfer_and_prune() && commands_.at(0).kind == Command::kRetireRun;
  }

  fs::path whole_destination_ = root_ / "whole";
};

TEST_F(TransferGapTest, retire_if_another_destination_has_the_block) {
  EXPECT_TRUE(retire_run());
  fs::remove(RunDirectory(whole_destination_, 1).get_manifest_path(1));
  EXPECT_FALSE(retire_run());
  options_.is_new_destination = true;
  EXPECT_FALSE(retire_run());
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferGapTest, retire_without_exactly_the_accepted_blocks) {
  options_.destinations.pop_back();
  EXPECT_FALSE(retire_run());
  for (const bool is_new_destination : {true, false}) {
    options_.is_new_destination = is_new_destination;
    EXPECT_TRUE(retire_run());
  }
  fs::remove(run_directory_.get_manifest_path(0));
  EXPECT_FALSE(retire_run());
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferGapTest, take_no_accepted_gap_for_a_copy_of_the_block) {
  options_.destinations = {destination_};
  options_.is_new_destination = true;
  ASSERT_TRUE(retire_run());
  const RunDirectory rolled_back(whole_destination_, 1);
  fs::remove(rolled_back.get_completion_path());
  fs::remove(rolled_back.get_manifest_path(1));
  options_.destinations = {destination_, whole_destination_};
  options_.is_new_destination = false;
  EXPECT_FALSE(retire_run());
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferTest, excuse_no_gap_whose_receipt_is_later_than_the_ledger_snapshot) {
  run_.append_entry(RunStart{.run = 2});
  run_.write_files(directory_);
  options_.retire = true;
  options_.last_run = 1;
  options_.print_progress = [this](const std::string& text) {
    if (text.ends_with("is pruned below luminosity_block=5"))
      fs::remove(run_directory_.get_manifest_path(1));
  };
  EXPECT_FALSE(transfer_and_prune());
  ASSERT_FALSE(commands_.empty());
  EXPECT_EQ(commands_.back().kind, Command::kPrune);
  EXPECT_THAT(errors_, match_error("was pruned to this destination"));
}

TEST_F(TransferGapTest, retire_a_run_that_a_copy_has_pruned) {
  run_.entries.resize(run_.entries.size() - 3);  // A copy commits no LuminosityBlockPrune.
  prune_run_and_start_next();
  options_.destinations = {root_ / "empty"};
  EXPECT_TRUE(retire_run());
}

TEST_F(TransferGapTest, excuse_no_gap_by_the_claim_or_as_removed_files) {
  for (const fs::path& destination : {root_ / "empty", destination_}) {
    options_.destinations = {destination};
    for (const bool allow_removed_files : {false, true}) {
      options_.allow_removed_files = allow_removed_files;
      EXPECT_FALSE(retire_run()) << destination << allow_removed_files;
      EXPECT_THAT(commands_, IsEmpty());
    }
  }
  options_.destinations.push_back(whole_destination_);
  for (const char* name : {"blocks", "streams"})
    fs::remove_all(RunDirectory(whole_destination_, 1).get_path() / name);
  EXPECT_TRUE(retire_run());
}

TEST_F(TransferGapTest, find_a_gap_despite_the_completion_file_of_an_earlier_release) {
  write_new_file(run_directory_.get_completion_path(), view_text(R"({"block_count": 5})"));
  options_.retire = false;
  options_.allow_removed_files = true;
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("was never transferred"));
  options_.retire = true;
  options_.allow_removed_files = false;
  EXPECT_TRUE(retire_run());
  EXPECT_FALSE(fs::exists(run_directory_.get_completion_path()));
}

TEST_F(TransferGapTest, take_the_block_count_from_the_ledger_and_not_from_a_completion_file) {
  write_new_file(run_directory_.get_completion_path(), view_text(R"({"block_count": 1})"));
  options_.destinations.pop_back();
  options_.allow_removed_files = true;
  EXPECT_FALSE(retire_run());
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(TransferTest, report_no_loss_of_a_block_that_another_instance_has_taken_over_and_pruned) {
  ASSERT_TRUE(transfer_run());
  const auto move_files = [](const fs::path& from, const fs::path& to) {
    for (const char* name : {"blocks", "streams"}) fs::rename(from / name, to / name);
  };
  move_files(run_directory_.get_path(), root_);
  options_.job_count = 1;
  std::once_flag takeover;
  Dataset source = open_data_directory(directory_);
  for (auto& [index, files] : source.storage_nodes) {
    const auto node = std::make_shared<ObservedNode>(files);
    node->before_request = [&](std::string_view method) {
      if (method != "list_segments") return;
      std::call_once(takeover, [&] {
        move_files(root_, run_directory_.get_path());
        for (const char* name : {"storage-0", "storage-1", "storage-2"})
          fs::remove_all(directory_ / name / kEventDirectory);
      });
    };
    files = node;
  }
  EXPECT_TRUE(transfer_runs(source, options_));
  EXPECT_THAT(errors_, IsEmpty());
  EXPECT_FALSE(fs::exists(root_ / "blocks"));
}

TEST_F(TransferTest, allow_removed_records_only_for_a_retired_run) {
  ASSERT_TRUE(transfer_run());
  const Bytes summary =
      encode_run_summary(Ledger(open_data_directory(directory_)).read_run_index(1));
  fs::remove_all(run_directory_.get_records_path());
  run_.append_entry(RunPrune{1});
  run_.append_entry(RunStart{.run = 2});
  run_.write_files(directory_);
  options_.last_run = 1;
  options_.allow_removed_files = true;
  EXPECT_FALSE(transfer_run());
  run_.append_entry(RunRetirement{1});
  run_.write_files(directory_);
  fs::create_directories(directory_ / "storage-0" / kRunSummaryDirectory);
  write_new_file(directory_ / "storage-0" / get_run_summary_path(1), summary);
  EXPECT_TRUE(transfer_run()) << errors_.back();
}

TEST_F(TransferTest, accept_no_block_that_another_process_prunes_during_a_pass) {
  options_.is_new_destination = true;
  options_.last_run = 1;
  options_.job_count = 1;
  const fs::path later_directory = root_ / "later";
  run_.append_entry(LuminosityBlockPrune{1, 2, kFirstEvent + 200});
  run_.write_files(later_directory);
  fs::create_directories(run_directory_.get_path());
  WorkLocks locks(run_directory_);
  ASSERT_TRUE(locks.try_lock(1));
  options_.reload_members = [&](Dataset& source, TransferOptions& /*options*/) {
    if (!commands_.empty()) source = open_data_directory(later_directory);
  };
  EXPECT_FALSE(transfer_and_prune());
  EXPECT_EQ(get_last_prune().block_count, 1);
}

TEST_F(TransferTest, count_the_storage_nodes_that_have_no_directory) {
  ASSERT_TRUE(transfer_run());
  for (const char* name : {"storage-1", "storage-2"}) fs::remove_all(directory_ / name);
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, match_error("the archives of 2 storage nodes cannot be read"));
}

TEST_F(TransferTest, judge_an_empty_block_of_version_2_by_the_records_or_as_unknown) {
  using Details = LuminosityBlockDetails;
  const auto read_flags = [](const fs::path& path) {
    return RunReader(path, 1).read_block_rows().back().quality_flags &
           (Details::kMissingSources | Details::kQualityUnknown);
  };
  const fs::path path = get_file(4, "errors");
  ASSERT_TRUE(transfer_run());
  EXPECT_EQ(read_flags(path) & Details::kQualityUnknown, 0);

  fs::remove_all(destination_);
  RunShape shape = create_shape();
  shape.masked_sources = {1};
  run_ = RecordedRun(shape);
  run_.write_files(directory_);
  ASSERT_TRUE(transfer_run());
  StreamFileHeader header = StreamFile(path).get_header();
  header.description.extension.reset();
  fs::remove_all(run_directory_.get_path() / "streams");
  fs::create_directories(path.parent_path());
  LuminosityBlockManifest manifest = run_directory_.read_manifest(4).value();
  manifest.files = {StreamWriter({path}, header).finish_file({})};
  fs::remove(run_directory_.get_manifest_path(4));
  write_new_file(run_directory_.get_manifest_path(4), view_text(format_block_manifest(manifest)));
  EXPECT_EQ(read_flags(destination_), Details::kMissingSources);
  EXPECT_EQ(read_flags(path), Details::kQualityUnknown);
}

TEST(ReferenceLuminosityBlock, keep_the_outages_at_the_end_of_each_block_before_the_first_event) {
  LedgerIndexBuilder builder;
  const auto add_record = [&](LedgerRecord record) {
    builder.add_entry({.records = {std::move(record)}}, {});
  };
  add_record(RunStart{.run = 1, .source_count = 2});
  uint32_t block = 0;
  for (const auto kind : {SourceChange::kMask, SourceChange::kUnmask, SourceChange::kDown}) {
    add_record(LuminosityBlock{.run = 1, .interval = {.luminosity_block = block++}});
    add_record(SourceChange{1, 1, kind});
  }
  add_record(LuminosityBlock{.run = 1, .interval = {.luminosity_block = block}});
  const RunIndex& run = builder.get_index().get_run(1);
  for (const RunIndex& index : {run, parse_run_summary(encode_run_summary(run), 1).value()}) {
    for (size_t number = 0; number <= block; ++number)
      EXPECT_EQ(find_reference_block(index, number).has_value(), number % 2 == 1) << number;
  }
}

TEST_F(TransferTest, find_an_initial_mask_despite_a_run_summary_of_version_2) {
  run_.entries.resize(1);
  run_.entries[0].records = {RunStart{.run = 1, .source_count = 2}};
  run_.batches.clear();
  uint32_t block = 0;
  for (const auto kind : {SourceChange::kMask, SourceChange::kUnmask}) {
    run_.append_entry(SourceChange{1, 1, kind});
    run_.append_entry(LuminosityBlock{.run = 1, .interval = {.luminosity_block = block++}});
  }
  run_.append_entry(RunStart{.run = 2});
  run_.write_files(directory_);
  const auto read_index = [&] { return Ledger(open_data_directory(directory_)).read_run_index(1); };
  Bytes summary;
  Bytes body = encode(read_index());
  body.resize(body.size() - encode(read_index().trigger_details).size());
  append_record(summary, {0x52564c54, 2}, body);
  for (const bool is_retired : {false, true}) {
    if (is_retired) run_.append_entry(RunRetirement{1});
    run_.write_files(directory_);
    const fs::path path = directory_ / "storage-0" / get_run_summary_path(1);
    fs::create_directories(path.parent_path());
    fs::remove(path);
    write_new_file(path, summary);
    EXPECT_TRUE(find_reference_block(read_index(), 0).has_value()) << is_retired;
    EXPECT_EQ(find_reference_block(read_index(), 1).has_value(), is_retired);
  }
}

TEST(ReferenceLuminosityBlock, take_the_masks_of_the_start_before_the_first_event) {
  RunIndex run{.start = {.source_count = 2},
               .luminosity_blocks = {{{.end_time = 1s}}},
               .block_qualities = {LuminosityBlockQuality{}}};
  EXPECT_EQ(find_good_blocks(run, {}).size(), 1);
  run.outages = {{1, SourceChange::kMask}};
  EXPECT_THAT(find_good_blocks(run, {}), IsEmpty());
  EXPECT_EQ(find_good_blocks(run, {.sources = {0}}).size(), 1);
}

TEST(ReferenceLuminosityBlock, ignore_the_outages_of_a_removed_source) {
  for (const auto kind : {SourceChange::kMask, SourceChange::kDown}) {
    LedgerIndexBuilder builder;
    const auto add_record = [&](LedgerRecord record) {
      builder.add_entry({.records = {std::move(record)}}, {});
    };
    add_record(RunStart{.run = 1, .source_count = 3});
    add_record(SourceChange{1, 2, kind});
    add_record(RunStart{.run = 2, .source_count = 2});
    add_record(LuminosityBlock{.run = 2, .interval = {.end_time = 1s}});
    add_record(LuminosityBlock{
        .run = 2, .interval = {.luminosity_block = 1, .end_time = 1s, .end_event = 10}});
    add_record(RunStart{.run = 3, .source_count = 3});
    const RunIndex& run = builder.get_index().get_run(2);
    const std::vector<LuminosityBlockRange> all_blocks{{0, 1}};
    EXPECT_EQ(find_good_blocks(run, {}), all_blocks);
    EXPECT_THAT(builder.get_index().get_run(3).outages, IsEmpty());

    RunIndex released_run = run;
    released_run.outages = {{2, kind}};
    const Bytes summary = encode_run_summary(released_run);
    EXPECT_EQ(find_good_blocks(parse_run_summary(summary, 2).value(), {}), all_blocks);
    EXPECT_TRUE(is_summary_of(summary, run));
  }
}

TEST(ReferenceLuminosityBlock, count_each_event_of_an_outage_once_although_none_lacks_the_source) {
  RunIndex run{.start = {.source_count = 2},
               .block_qualities = std::vector<LuminosityBlockQuality>(4)};
  for (const auto& [first, end] : {EventInterval{0, 10}, {10, 20}, {20, 20}, {20, 30}}) {
    const auto block = static_cast<uint32_t>(run.luminosity_blocks.size());
    run.luminosity_blocks.push_back(
        {{.luminosity_block = block, .end_time = 1s, .first_event = first, .end_event = end}});
  }
  run.outages = {{1, SourceChange::kDown, 15, 19},
                 {1, SourceChange::kMask, 16, 20},
                 {1, SourceChange::kGap, 0, 19}};
  const std::vector<LuminosityBlockRange> all_blocks{{0, 3}};
  EXPECT_EQ(find_good_blocks(run, {.max_missing_fraction = 0.45}),
            (std::vector<LuminosityBlockRange>{{0, 0}, {3, 3}}));
  EXPECT_EQ(find_good_blocks(run, {.max_missing_fraction = 0.5}), all_blocks);
  EXPECT_EQ(find_good_blocks(run, {.sources = {0}}), all_blocks);
}

TEST_F(TransferTest, complete_no_directory_with_a_block_after_the_end_of_the_run) {
  ASSERT_TRUE(transfer_run());
  fs::remove(run_directory_.get_completion_path());
  fs::copy(run_directory_.get_manifest_path(4), run_directory_.get_manifest_path(5));
  EXPECT_FALSE(transfer_run());
  EXPECT_THAT(errors_, testing::Contains(HasSubstr("luminosity_block=5 differs from the ledger")));
  EXPECT_FALSE(fs::exists(run_directory_.get_completion_path()));
}

}  // namespace
}  // namespace talvik
