// Reads, audits and transfers a run whose batches interleave.
#include "fixture.h"
#include "offline/query/recorded_luminosity_blocks.h"
#include "offline/reader/outcomes/outcome_stream.h"
#include "offline/transfer/transfer.h"

namespace talvik {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class SparseBatchTest : public RecordedRunTest {
 protected:
  SparseBatchTest() {
    RunShape shape = create_shape();
    shape.block_size = 40;
    create_run(shape);
  }

  /// Splits the kept events of each block alternately between two batches.
  void create_run(const RunShape& shape) {
    run_ = RecordedRun(shape);
    kept_events_ = list_kept_events();
    const std::vector<RecordedBatch> batches = std::exchange(run_.batches, {});
    auto batch = batches.begin();
    for (LedgerEntry& entry : run_.entries) {
      const auto* first = std::get_if<BlockOutcome>(entry.records.data());
      if (first == nullptr || first->kept.empty()) continue;
      const BlockOutcome outcome = *first;
      entry.records.front() = create_rejections(outcome);
      for (size_t offset = 0; offset < std::min<size_t>(2, outcome.kept.size()); ++offset)
        entry.records.insert(entry.records.begin(), add_batch(outcome, *batch, offset));
      ++batch;
    }
  }

  static RejectedEvents create_rejections(const BlockOutcome& outcome) {
    std::vector<RejectedRange> ranges;
    for_each_event(outcome, [&](uint32_t index, const KeptEvent* kept) {
      const EventNumber event = outcome.first_event + index;
      if (kept == nullptr) ranges.push_back({{event, event + 1}});
    });
    RejectedEvents rejected{.run = 1, .payload_bytes = outcome.payload_bytes};
    for (const MissingRange& range : outcome.missing)
      rejected.masked_sources.push_back(range.source);
    rejected.pack_ranges(ranges);
    return rejected;
  }

  KeptEvents add_batch(const BlockOutcome& outcome, const RecordedBatch& whole, size_t offset) {
    RecordedBatch& batch = run_.batches.emplace_back(RecordedBatch{whole.header, {}, whole.nodes});
    BlockOutcome part = outcome;
    part.kept.clear();
    for (size_t index = offset; index < outcome.kept.size(); index += 2) {
      batch.events.push_back(whole.events[index]);
      part.kept.emplace_back(outcome.kept[index]).index -= outcome.kept[offset].index;
    }
    batch.header.first_event = part.first_event = batch.events.front().event;
    batch.header.event_count = part.event_count = part.kept.back().index + 1;
    batch.header.batch_id = part.batch_id += offset;
    for (MissingRange& range : part.missing) range.count = part.event_count;
    return {part};
  }

  std::vector<EventNumber> read_run(EventSpan span = {}) const {
    return read_event_numbers(*RunReader(directory_, 1).open_events(span));
  }

  std::vector<EventNumber> kept_events_;
};

TEST_F(SparseBatchTest, read_any_span_in_event_order) {
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["verified_events"], kept_events_.size());
  EXPECT_EQ(read_run(), kept_events_);
  for (auto first = kept_events_.begin(); first + 3 < kept_events_.end(); ++first)
    EXPECT_EQ(read_run({first[0], first[3]}), std::vector(first, first + 3));
}

TEST_F(SparseBatchTest, audit_masked_run) {
  RunShape shape = create_shape();
  shape.block_size = 40;
  shape.masked_sources = {2};
  create_run(shape);
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(read_run(), kept_events_);
}

TEST_F(SparseBatchTest, audit_run_of_several_windows) {
  create_run({.scenario = "cluster.readouts = 1\nfragments.mean_size = '32B'\n"
                          "selection.accept_fraction = 0.9",
              .event_count = 120'000,
              .block_size = 1000,
              .luminosity_block_size = 10'000});
  EXPECT_THAT(write_and_audit(), IsEmpty());
  EXPECT_EQ(audit_files()["verified_events"], kept_events_.size());
  EXPECT_EQ(read_run(), kept_events_);
}

TEST_F(SparseBatchTest, follow_relocation) {
  RecordedBatch& batch = run_.batches[2];
  const Relocation relocation = relocate_batch(batch);
  batch.nodes = {relocation.kept_node, relocation.new_node};
  EXPECT_THAT(write_and_audit(), IsEmpty());
}

TEST_F(SparseBatchTest, report_lost_batch_once_and_read_the_events_between_its_own) {
  ASSERT_GT(run_.batches[0].events.size(), 1);
  run_.batches[0].nodes.clear();
  EXPECT_THAT(write_and_audit(), match_error("has 0 copies"));
  const std::unique_ptr<EventReader> reader = RunReader(directory_, 1).open_events();
  EXPECT_THAT([&] { reader->read_event(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("have no good copy")));
  for (const RecordedEvent& lost : run_.batches[0].events) std::erase(kept_events_, lost.event);
  EXPECT_EQ(read_event_numbers(*reader), kept_events_);
}

TEST_F(SparseBatchTest, detect_batch_that_lacks_an_event) {
  run_.batches[0].events.pop_back();
  EXPECT_THAT(write_and_audit(), match_error("but the ledger keeps"));
  EXPECT_THAT([&] { read_run(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("contradicts the ledger")));
}

TEST_F(SparseBatchTest, transfer_all_events_and_prune_no_batch_with_a_later_event) {
  run_.write_files(directory_);
  const Dataset dataset = open_data_directory(directory_);
  TransferOptions options;
  options.destinations = {root_ / "destination"};
  options.submit_command = [](const Command& /*command*/) {};
  options.print_progress = [](const std::string& /*text*/) {};
  options.print_error = [](const std::string& text) { ADD_FAILURE() << text; };
  ASSERT_TRUE(transfer_runs(dataset, options));
  EXPECT_EQ(read_event_numbers(*RunReader(root_ / "destination", 1).open_events()), kept_events_);

  const Ledger ledger(dataset);
  const RecordedLuminosityBlocks blocks =
      read_recorded_blocks(ledger, ledger.read_run_index(1), 0, 1);
  EventNumber expected_end = blocks.end_event;
  for (const RecordedBatch& batch : run_.batches) {
    if (batch.events.back().event >= blocks.end_event)
      expected_end = std::min(expected_end, batch.header.first_event);
  }
  ASSERT_LT(expected_end, blocks.end_event);
  EXPECT_EQ(blocks.prunable_end, expected_end);
}

}  // namespace
}  // namespace talvik
