// A transfer that accepts a loss keeps every event that has an intact copy anywhere.
#include "fixture.h"
#include "observed_node.h"
#include "offline/transfer/luminosity_block_transfer.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Fails, or calls `after_search` once, when a transfer searches it.
class SearchedNode final : public ObservedNode {
 public:
  using ObservedNode::ObservedNode;

  Bytes search_events(const BatchHeader& batch) const override {
    if (is_failing) throw std::runtime_error("connection reset");
    return ObservedNode::search_events(batch);
  }
  std::vector<BatchCopy> search_batches(RunNumber run, EventInterval events) const override {
    std::vector<BatchCopy> copies = ObservedNode::search_batches(run, events);
    if (after_search) std::exchange(after_search, {})();
    return copies;
  }

  bool is_failing = false;
  mutable std::function<void()> after_search;
};

class EventSalvageTest : public RecordedRunTest {
 protected:
  EventSalvageTest() {
    run_.write_files(directory_);
    source_ = open_data_directory(directory_);
    const Ledger ledger(source_);
    const RunIndex run = ledger.read_run_index(1);
    expected_ = read_expected_block(ledger, run, describe_block(run, 0));
    for (const char* name : {"first", "second"})
      destinations_.emplace_back(create_destination(root_ / name), run.start).claim_directory(0);
    for (const RecordedBatch& batch : run_.batches) {
      if (batch.events.size() >= 2 && batch.events.back().event < expected_.get_span().end_event)
        batches_.push_back(batch);
    }
  }

  /// Flips the byte at `distance` from a fragment of `event` on the holder `copy_index`.
  void damage_event(const RecordedBatch& batch, size_t copy_index, const RecordedEvent& event,
                    int64_t distance = sizeof(FragmentHeader)) const {
    for (const fs::path& path :
         list_files(fmt::format("storage-{}/events", batch.nodes.at(copy_index)))) {
      const Bytes bytes = read_local_file(path).value();
      const Bytes& fragment = event.fragments.front();
      const auto found = std::search(bytes.begin(), bytes.end(), fragment.begin(), fragment.end());
      if (found != bytes.end()) return flip_byte(path, found - bytes.begin() + distance);
    }
    FAIL() << "no file has event=" << event.event;
  }

  void destroy_event(const RecordedBatch& batch) const {
    for (const size_t copy_index : {0, 1}) damage_event(batch, copy_index, batch.events.front());
  }

  /// Returns the number of lost events.
  uint64_t transfer_to(const std::vector<ClaimedDirectory>& directories) const {
    return transfer_block(source_, expected_, directories, {.allow_lost_events = true})
        .verified.lost_count;
  }

  uint64_t count_lost_events(size_t destination_index) const {
    return verify_transferred_block(destinations_.at(destination_index), expected_).lost_count;
  }

  std::shared_ptr<SearchedNode> observe_node(uint16_t index) {
    auto node = std::make_shared<SearchedNode>(source_.storage_nodes.at(index));
    source_.storage_nodes.at(index) = node;
    return node;
  }

  Dataset source_;
  ExpectedLuminosityBlock expected_;
  std::vector<ClaimedDirectory> destinations_;
  std::vector<RecordedBatch> batches_;  ///< Those of block 0 with several events.
};

TEST_F(EventSalvageTest, lose_no_event_if_the_copies_are_damaged_in_different_events) {
  const RecordedBatch& batch = batches_.at(0);
  for (const size_t index : {0, 1}) damage_event(batch, index, batch.events.at(index));
  EXPECT_EQ(transfer_to(destinations_), 0);
}

TEST_F(EventSalvageTest, lose_no_event_if_both_batch_headers_are_damaged) {
  const RecordedBatch& batch = batches_.at(0);
  constexpr int64_t kHeaderSize = sizeof(BatchHeader) + sizeof(StoredEventHeader);
  for (const size_t index : {0, 1}) damage_event(batch, index, batch.events.front(), -kHeaderSize);
  transfer_to({destinations_[0]});
  EXPECT_EQ(count_lost_events(0), 0);
}

TEST_F(EventSalvageTest, lose_only_the_event_that_is_damaged_in_both_copies) {
  destroy_event(batches_.at(0));
  EXPECT_EQ(transfer_to(destinations_), 1);
}

TEST_F(EventSalvageTest, lose_no_event_if_the_search_of_a_node_fails) {
  const RecordedBatch& batch = batches_.at(0);
  for (const size_t index : {0, 1}) damage_event(batch, index, batch.events.at(index));
  observe_node(batch.nodes.at(0))->is_failing = true;
  EXPECT_THAT([&] { transfer_to(destinations_); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("--give-up")));
}

TEST_F(EventSalvageTest, keep_transferred_events_that_the_cluster_has_lost_since) {
  destroy_event(batches_.at(0));
  ASSERT_EQ(transfer_to({destinations_[0]}), 1);
  destroy_event(batches_.at(1));
  EXPECT_EQ(transfer_to({destinations_[0]}), 1);
}

TEST_F(EventSalvageTest, complete_a_destination_from_another_one) {
  ASSERT_EQ(transfer_to({destinations_[0]}), 0);
  destroy_event(batches_.at(0));
  transfer_to(destinations_);
  EXPECT_EQ(count_lost_events(1), 0);
}

TEST_F(EventSalvageTest, keep_the_block_that_another_job_has_completed_meanwhile) {
  const Dataset intact_source = open_data_directory([&] {
    run_.write_files(root_ / "intact");
    return root_ / "intact";
  }());
  destroy_event(batches_.at(0));
  observe_node(2)->after_search = [&] {
    transfer_block(intact_source, expected_, {destinations_[0]}, {});
  };
  EXPECT_EQ(transfer_to({destinations_[0]}), 0);
  EXPECT_EQ(count_lost_events(0), 0);
}

TEST_F(EventSalvageTest, change_no_published_file_through_a_revoked_directory) {
  const RunDirectory& run = destinations_[0];
  const fs::path path = run.get_path() / "blocks/file";
  const PartialDirectory revoked(run, "block");
  const PartialDirectory current(run, "block");
  revoked.publish_text(path, "first");
  current.revoke_others("block.");
  current.publish_text(path, "second");
  EXPECT_THROW(revoked.publish_text(path, "third"), std::system_error);
  EXPECT_THROW(revoked.rename_published_file(path, run.get_path() / "moved"), std::system_error);
  current.rename_published_file(path, run.get_path() / "moved");
  EXPECT_EQ(read_local_file(run.get_path() / "moved").value().size(), 6);
}

TEST_F(EventSalvageTest, report_a_recorded_loss_in_the_audit_of_the_cluster) {
  run_.append_entry(EventLoss{1, {{2, 3}}});
  EXPECT_THAT(write_and_audit(), match_error("luminosity blocks 2 to 2 have lost events"));
}

}  // namespace
}  // namespace talvik
