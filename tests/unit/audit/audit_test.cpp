#include <fmt/core.h>

#include "base/random.h"
#include "fixture.h"
#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AuditTest : public RecordedRunTest {
 protected:
  /// Returns an outcome with no kept event that does not close a luminosity block.
  BlockOutcome& find_rejected_block(EventNumber after = kFirstEvent) {
    for (EventNumber event = after + 8;; event += 8) {
      if (run_.find_outcome(event).kept.empty() && run_.find_entry(event).records.size() == 1) {
        return run_.find_outcome(event);
      }
    }
  }

  RecordedBatch& find_batch_of_two_events() {
    return *std::ranges::find_if(run_.batches,
                                 [](const auto& batch) { return batch.events.size() >= 2; });
  }

  /// Stores the first kept event without source 1, and returns its number.
  EventNumber remove_source(MissingReason reason) {
    RecordedBatch& batch = run_.batches[5];
    RecordedEvent& event = batch.events.front();
    BlockOutcome& outcome = run_.find_outcome(batch);
    event.fragments.erase(event.fragments.begin() + 1);
    outcome.kept[0].flags = event.flags = kEventIncomplete;
    outcome.kept[0].paths = event.paths = 0;
    outcome.missing.push_back({1, reason, outcome.kept[0].index, 1});
    return event.event;
  }

  void record_source_change(SourceChange::Kind kind, EventNumber event, SourceId source = 1) {
    run_.entries.front().records.emplace_back(SourceChange{1, source, kind, event});
  }
};

TEST_F(AuditTest, verify_every_event_of_clean_run) {
  EXPECT_THAT(write_and_audit(), IsEmpty());
  const nlohmann::json audit = audit_files();
  const size_t kept_count = list_kept_events().size();
  ASSERT_GT(kept_count, 40);
  EXPECT_EQ(audit["verified_events"], kept_count);
  EXPECT_EQ(audit["recomputed_kept_verdicts"], kept_count);
  EXPECT_EQ(audit["recomputed_rejected_verdicts"], kEventCount - kept_count);
  EXPECT_EQ(audit["warning_count"], 0);
}

TEST_F(AuditTest, pass_run_without_events) {
  RunShape shape = create_shape();
  shape.event_count = 0;
  run_ = RecordedRun(shape);
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(AuditTest, pass_outcomes_committed_out_of_order) {
  std::swap(run_.find_entry(kFirstEvent).records, run_.find_entry(kFirstEvent + 80).records);
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(AuditTest, pass_run_of_several_windows_and_ledger_files) {
  run_ = RecordedRun({.scenario = "cluster.readouts = 1\nfragments.mean_size = '32B'\n"
                                  "selection.accept_fraction = 1",
                      .event_count = 110'000,
                      .block_size = 50,
                      .luminosity_block_size = 10'000});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_GT(list_files("storage-0/ledger").size(), 2);
  EXPECT_GT(audit_files()["verified_events"], 100'000);
}

TEST_F(AuditTest, limit_rejections_to_sample_size) {
  run_.write_files(directory_);
  const uint64_t count = create_report(directory_, {.rejected_sample_size = 50})
                             .at("/audit/recomputed_rejected_verdicts"_json_pointer);
  EXPECT_THAT(count, testing::AllOf(testing::Ge(40), testing::Le(50)));
}

TEST_F(AuditTest, detect_dropped_outcome) {
  const EventNumber event = find_rejected_block().first_event;
  run_.find_entry(event).records.clear();
  EXPECT_THAT(write_and_audit(),
              match_error(fmt::format("events {} to {} have no outcome", event, event + 7)));
}

TEST_F(AuditTest, detect_dropped_last_outcome) {
  auto& records = run_.find_entry(kFirstEvent + kEventCount - 1).records;
  records.erase(records.begin());
  const std::vector<std::string> errors = write_and_audit();
  EXPECT_THAT(errors, match_error("events 5000000392 to 5000000399 have no outcome"));
  EXPECT_THAT(errors, match_error("luminosity_block=3 does not balance"));
}

TEST_F(AuditTest, detect_duplicate_outcome) {
  const BlockOutcome outcome = find_rejected_block();
  run_.find_entry(outcome.first_event).records.emplace_back(outcome);
  EXPECT_THAT(write_and_audit(), match_error("have a duplicate outcome"));
}

TEST_F(AuditTest, detect_dropped_and_duplicate_outcome_whose_counts_cancel) {
  // Shifting a block by one event decides one event twice and another never.
  --find_rejected_block().first_event;
  const std::vector<std::string> errors = write_and_audit();
  EXPECT_THAT(errors, match_error("have a duplicate outcome"));
  EXPECT_THAT(errors, match_error("have no outcome"));
  EXPECT_THAT(errors, testing::Not(match_error("does not balance")));
}

TEST_F(AuditTest, detect_outcome_of_event_that_was_not_triggered) {
  run_.find_entry(kFirstEvent).records.emplace_back(BlockOutcome{1, kFirstEvent + kEventCount, 1});
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("is not in the trigger record")));
}

TEST_F(AuditTest, detect_outcome_after_stop) {
  run_.append_entry(find_rejected_block());
  EXPECT_THAT(write_and_audit(), match_error("lie outside their run"));
}

TEST_F(AuditTest, detect_malformed_outcome) {
  find_rejected_block().kept.push_back({.index = 8});
  EXPECT_THAT(write_and_audit(), match_error("is malformed"));
}

TEST_F(AuditTest, detect_verdict_flipped_to_rejected) {
  RecordedBatch& batch = find_batch_of_two_events();
  batch.events.pop_back();
  run_.find_outcome(batch).kept.pop_back();
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("rejected, but the recomputed verdict")));
}

TEST_F(AuditTest, detect_verdict_flipped_to_accepted) {
  RecordedBatch& batch = *std::ranges::find_if(run_.batches, [](const RecordedBatch& candidate) {
    return candidate.events.back().event < candidate.header.first_event + 7;
  });
  SyntheticOracle oracle(run_.config);
  batch.events.push_back(run_.build_event(batch.header.first_event + 7, oracle));
  batch.events.back().paths = 1;
  run_.find_outcome(batch).kept.push_back({7, 0, 1});
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("the recomputed verdict is paths=0")));
}

TEST_F(AuditTest, detect_paths_that_differ_from_stored_event) {
  run_.find_outcome(run_.batches[0]).kept[0].paths ^= 4;
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("the ledger has flags=0 paths=")));
}

TEST_F(AuditTest, detect_fragments_swapped_between_events) {
  RecordedBatch& batch = find_batch_of_two_events();
  std::swap(batch.events[0].fragments[2], batch.events[1].fragments[2]);
  EXPECT_THAT(write_and_audit(), match_error("fragment 2 has the wrong stamp"));
}

TEST_F(AuditTest, detect_swapped_fragments_with_forged_stamps) {
  std::vector<RecordedEvent>& events = find_batch_of_two_events().events;
  std::swap(events[0].fragments[2], events[1].fragments[2]);
  std::swap(events[0].get_header(2).event, events[1].get_header(2).event);
  std::swap(events[0].get_header(2).trigger_time_ns, events[1].get_header(2).trigger_time_ns);
  EXPECT_THAT(write_and_audit(), match_error("source=2 differs from the recomputed fragment"));
}

TEST_F(AuditTest, detect_trigger_time_that_differs_from_trigger_record) {
  const uint64_t index = list_kept_events().front() - kFirstEvent;
  ++run_.chunks[index / 10].time_offsets[index % 10];
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("differs from the trigger record's")));
}

TEST_F(AuditTest, detect_missing_copy) {
  run_.batches[3].nodes.pop_back();
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("has 0 copies on storage:")));
}

TEST_F(AuditTest, detect_second_copy_on_one_node) {
  run_.batches[3].nodes.push_back(run_.batches[3].nodes[0]);
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("has 2 copies on storage:")));
}

TEST_F(AuditTest, detect_outcome_that_names_one_node_twice) {
  RecordedBatch& batch = run_.batches[3];
  batch.nodes.pop_back();
  run_.find_outcome(batch).storage_nodes.fill(batch.nodes[0]);
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("names one node twice")));
}

TEST_F(AuditTest, detect_copy_on_third_node) {
  run_.batches[3].nodes = {0, 1, 2};
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("is published but not committed")));
}

TEST_F(AuditTest, detect_published_losing_attempt) {
  run_.batches.push_back(run_.batches[3]);
  ++run_.batches.back().header.batch_id;
  EXPECT_THAT(write_and_audit(), testing::AllOf(testing::SizeIs(2), Each(HasSubstr("published"))));
}

TEST_F(AuditTest, detect_copies_that_differ) {
  run_.batches.push_back(run_.batches[3]);
  run_.batches[3].nodes.pop_back();
  run_.batches.back().nodes.erase(run_.batches.back().nodes.begin());
  run_.batches.back().events[0].paths ^= 4;
  EXPECT_THAT(write_and_audit(), match_error("has copies that differ"));
}

TEST_F(AuditTest, detect_any_flipped_byte) {
  run_.write_files(directory_);
  const std::vector<fs::path> files = list_files("");
  Random random(1);
  for (const fs::path& file : files) {
    for (int trial = 0; trial < 3; ++trial) {
      const uint64_t offset = random.draw_below(fs::file_size(file));
      flip_byte(file, offset);
      EXPECT_FALSE(audit_files()["ok"]) << file << " offset=" << offset;
      flip_byte(file, offset);
    }
  }
  EXPECT_TRUE(audit_files()["ok"]);
}

TEST_F(AuditTest, detect_false_missing_source) {
  for (const MissingReason reason : {MissingReason::kLost, MissingReason::kCorrupt,
                                     MissingReason::kDown, MissingReason::kMasked}) {
    run_ = RecordedRun(create_shape());
    remove_source(reason);
    EXPECT_THAT(write_and_audit(), match_error("no ledger record or configured fault explains it"));
  }
}

TEST_F(AuditTest, detect_missing_source_that_is_stored) {
  const EventNumber event = remove_source(MissingReason::kLost);
  run_.find_outcome(event).missing[0].source = 2;
  record_source_change(SourceChange::kGap, event + 1, 2);
  EXPECT_THAT(write_and_audit(),
              ElementsAre(HasSubstr("lacks sources [1], but the ledger lists [2]")));
}

TEST_F(AuditTest, detect_rejection_on_partial_data) {
  find_rejected_block().missing.push_back({1, MissingReason::kDown, 0, 1});
  record_source_change(SourceChange::kDown, 0);
  EXPECT_THAT(write_and_audit(), match_error("is not stored as incomplete"));
}

TEST_F(AuditTest, justify_lost_fragment_only_below_gap_end) {
  const EventNumber event = remove_source(MissingReason::kLost);
  record_source_change(SourceChange::kGap, event);
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("is missing as lost")));
  record_source_change(SourceChange::kGap, event + 1);
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(AuditTest, justify_down_source_only_until_it_is_up) {
  const EventNumber event = remove_source(MissingReason::kDown);
  record_source_change(SourceChange::kDown, event);
  EXPECT_THAT(write_and_audit(), IsEmpty());
  record_source_change(SourceChange::kUp, event);
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("is missing as down")));
}

TEST_F(AuditTest, justify_missing_source_by_configured_fault) {
  run_ = RecordedRun(create_shape(
      "[[fault]]\naction = 'drop_fragments'\ntarget = 'readout:3'\nat = '100ms'\nfor = '50ms'"));
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(create_report(directory_, {})["missing_sources"], R"({"3": 50})"_json);
}

TEST_F(AuditTest, recompute_verdicts_without_source_masked_before_run) {
  RunShape shape = create_shape();
  shape.masked_sources = {0};
  run_ = RecordedRun(shape);
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["recomputed_kept_verdicts"], list_kept_events().size());
}

TEST_F(AuditTest, warn_of_selection_error_that_does_not_recur) {
  RecordedBatch& batch = run_.batches[0];
  run_.find_outcome(batch).kept[0].flags = batch.events[0].flags = kEventSelectionError;
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["warning_count"], 1);
}

TEST_F(AuditTest, warn_instead_of_recomputing_another_source_version) {
  ++run_.batches[0].events[0].fragments[0][sizeof(FragmentHeader)];
  EXPECT_THAT(write_and_audit(), match_error("differs from the recomputed fragment"));
  std::string& plugins = std::get<RunStart>(run_.entries[0].records[0]).plugins;
  plugins = R"({"source": {"version": "old"}, "selection": {"version": "old"}})";
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_THAT(audit_files()["warnings"][0], HasSubstr("another version of a built-in plug-in"));
}

TEST_F(AuditTest, allow_stale_copy_only_on_node_that_is_down) {
  RecordedBatch& batch = run_.batches[3];
  const Relocation relocation = relocate_batch(batch);
  EXPECT_THAT(write_and_audit(), match_error("has 0 copies"));
  batch.nodes.push_back(relocation.new_node);
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("is published but not committed")));
  run_.append_entry(StorageChange{relocation.old_node, false});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_THAT(audit_files()["warnings"][0], HasSubstr("is down and holds 1 stale batches"));
}

TEST_F(AuditTest, pass_pruned_run_without_event_files) {
  run_.batches.clear();
  EXPECT_THAT(write_and_audit(), match_error("has 0 copies"));
  run_.append_entry(RunPrune{1});
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(AuditTest, warn_of_announced_deletion_until_it_commits) {
  run_.append_entry(OperatorAction{.run = 1, .command = "prepare prune 1"});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_THAT(audit_files()["warnings"][0], HasSubstr("the last command is `prepare prune 1`"));
  run_.append_entry(OperatorAction{.run = 1, .command = "prune 1"});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["warning_count"], 0);
}

TEST_F(AuditTest, warn_of_deletion_that_committed_late) {
  run_.append_entry(Notice{.run = 1, .kind = Notice::kDeletion, .message = "3.0 s late"});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["warnings"][0], "3.0 s late");
}

TEST_F(AuditTest, detect_luminosity_block_that_differs_from_trigger_record) {
  ++run_.chunks[15].interval.vetoed_count;
  EXPECT_THAT(write_and_audit(),
              ElementsAre(HasSubstr("block-000001.tvt is missing, truncated or damaged")));
  // With its committed checksum, the file is read and recounted.
  TriggerProgress progress{.run = 1, .interval = {.luminosity_block = 1}};
  Bytes contents;
  for (const TriggerChunk& chunk : run_.chunks) {
    if (chunk.interval.luminosity_block == 1)
      progress.checksum = append_trigger_chunk(contents, chunk, progress.checksum);
  }
  auto& records = run_.find_entry(kFirstEvent + kEventCount - 1).records;
  records.insert(records.begin(), progress);
  EXPECT_THAT(write_and_audit(), match_error("luminosity_block=1 differs"));
}

TEST_F(AuditTest, name_trigger_record_that_claims_years) {
  run_.chunks.back().interval.end_time += std::chrono::years(10);
  EXPECT_THAT(write_and_audit(), match_error("block-000004.tvt is missing, truncated or damaged"));
  run_.entries.resize(3);  // No luminosity block is closed.
  EXPECT_THAT(write_and_audit(), match_error("block-000004.tvt claims the time"));
}

TEST_F(AuditTest, detect_dropped_empty_luminosity_block) {
  run_.find_entry(kFirstEvent + kEventCount - 1).records.pop_back();
  EXPECT_THAT(write_and_audit(),
              ElementsAre(HasSubstr("has 5 luminosity blocks, and the ledger 4")));
}

TEST_F(AuditTest, detect_missing_trigger_record) {
  run_.write_files(directory_);
  fs::remove(list_files("trigger-0")[1]);
  EXPECT_THAT(audit_files()["errors"][0], HasSubstr("block-000001.tvt is missing"));
  const nlohmann::json allowed = create_report(directory_, {.allow_lost_trigger_record = true});
  EXPECT_EQ(allowed["triggered"], kEventCount);
  EXPECT_TRUE(allowed["audit"]["ok"]);
  EXPECT_EQ(allowed["audit"]["warning_count"], 1);
}

TEST_F(AuditTest, allow_lost_trigger_record_if_scenario_replaces_its_disk) {
  run_ = RecordedRun(create_shape(
      "[[fault]]\naction = 'restart'\ntarget = 'trigger'\nat = '150ms'\ndisk = 'empty'"));
  run_.chunks.erase(run_.chunks.begin(), run_.chunks.begin() + 10);
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(AuditTest, allow_torn_end_of_third_archive) {
  run_.write_files(directory_);
  fs::resize_file(list_files("storage-1/ledger")[0], 3000);
  EXPECT_TRUE(audit_files()["ok"]);
}

TEST_F(AuditTest, justify_lost_fragment_only_by_delay_beyond_source_timeout) {
  for (const int seconds : {1, 6}) {
    run_ = RecordedRun(create_shape(fmt::format(
        "[[fault]]\naction = 'delay_fragments'\ntarget = 'readout:1'\nat = '0s'\ndelay = '{}s'",
        seconds)));
    remove_source(MissingReason::kLost);
    EXPECT_EQ(write_and_audit().empty(), seconds == 6);
  }
}

TEST_F(AuditTest, detect_run_that_is_not_stopped) {
  run_.entries.pop_back();
  EXPECT_THAT(write_and_audit(), ElementsAre(HasSubstr("run=1 is not stopped")));
}

TEST_F(AuditTest, detect_run_that_ledger_lacks) {
  run_.entries.clear();
  const std::vector<std::string> errors = write_and_audit();
  EXPECT_THAT(errors, match_error("trigger:0 holds run=1, which is not in the ledger"));
  EXPECT_THAT(errors, match_error("storage:2 holds run=1"));
}

TEST_F(AuditTest, require_two_whole_archives) {
  run_.write_files(directory_);
  run_.entries.pop_back();
  write_archive(directory_ / "storage-0", run_.entries);
  EXPECT_TRUE(audit_files()["ok"]);
  write_archive(directory_ / "storage-2", run_.entries);
  EXPECT_THAT(audit_files()["errors"][0], HasSubstr("1 ledger archives reach"));
}

TEST_F(AuditTest, detect_archives_that_disagree) {
  run_.write_files(directory_);
  ++find_rejected_block().filter;
  run_.entries.pop_back();
  write_archive(directory_ / "storage-2", run_.entries);
  EXPECT_THAT(audit_files()["errors"][0], HasSubstr("archives of storage:2 and storage:0 differ"));
}

TEST_F(AuditTest, detect_broken_hash_chain_between_files) {
  run_.entries.resize(kLedgerFileEntries + 5);
  run_.write_files(directory_);
  ++find_rejected_block().filter;
  write_archive(root_ / "forged", run_.entries);
  for (const char* node : {"storage-0", "storage-1", "storage-2"}) {
    fs::copy_file(root_ / "forged" / get_ledger_file_path(0),
                  directory_ / node / get_ledger_file_path(0),
                  fs::copy_options::overwrite_existing);
  }
  EXPECT_THAT(audit_files()["errors"][0], HasSubstr("hash chain contradicts"));
}

TEST_F(AuditTest, refuse_unknown_directory_and_run) {
  EXPECT_THROW(create_report(directory_, {}), InputError);
  run_.write_files(directory_);
  EXPECT_THROW(create_report(directory_, {.runs = {2}}), InputError);
}

}  // namespace
}  // namespace talvik
