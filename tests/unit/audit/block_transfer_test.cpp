// The evidence on which a transfer lists an event as lost or replaces a file.
#include "fixture.h"
#include "observed_node.h"
#include "offline/reader/transferred/run_directory.h"
#include "offline/transfer/destination.h"
#include "offline/transfer/output_file.h"
#include "offline/transfer/transfer.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;

/// A storage node that lists its ledger files, and fails to read any event file.
class UnreadableNode final : public ObservedNode {
 public:
  using ObservedNode::ObservedNode;

  void read_segment_ranges(RunNumber /*run*/, const SegmentName& /*name*/,
                           std::span<const ByteRange> /*ranges*/,
                           MutableByteView /*buffer*/) const override {
    throw std::runtime_error("connection reset");
  }
  std::vector<BatchCopy> search_batches(RunNumber run, EventInterval events) const override {
    if (is_search_failing) throw std::runtime_error("connection reset");
    return ObservedNode::search_batches(run, events);
  }

  bool is_search_failing = false;
};

class BlockTransferTest : public RecordedRunTest {
 protected:
  BlockTransferTest() {
    run_.write_files(directory_);
    source_ = open_data_directory(directory_);
    options_.submit_command = [this](const Command& command) {
      deletion_count_ += command.is_deletion() ? 1 : 0;
    };
    options_.submit_deletion = [this](const Command& command, const ReceiptCheck& check_receipt) {
      if (!check_receipt()) return false;
      options_.submit_command(command);
      return true;
    };
    options_.print_progress = [](const std::string& /*text*/) {};
    options_.print_error = [this](const std::string& text) { errors_.push_back(text); };
  }

  bool transfer_and_prune() {
    options_.prune = options_.is_redundant = options_.has_cluster_file = true;
    format_destination(options_.destinations.front());
    options_.allow_lost_events = true;
    return transfer_runs(source_, options_);
  }

  void expect_refusal(const std::string& message) {
    errors_.clear();
    EXPECT_FALSE(transfer_and_prune());
    EXPECT_THAT(errors_, match_error(message));
    EXPECT_EQ(deletion_count_, 0);
  }

  std::vector<fs::path> list_segments() const {
    std::vector<fs::path> paths;
    for (const char* directory : {"storage-0/events", "storage-1/events", "storage-2/events"})
      std::ranges::copy(list_files(directory), std::back_inserter(paths));
    return paths;
  }

  std::map<fs::path, Bytes> read_destination() const {
    std::map<fs::path, Bytes> contents;
    for (const fs::path& path : list_files("../destination"))
      contents[path] = read_local_file(path).value();
    return contents;
  }

  /// Makes the cluster hold the same run with luminosity blocks of another size.
  void change_history() {
    RunShape shape = create_shape();
    shape.luminosity_block_size = 90;
    run_ = RecordedRun(shape);
    run_.write_files(directory_);
  }

  Dataset source_;
  RunDirectory run_directory_{root_ / "destination", 1};
  TransferOptions options_{.destinations = {root_ / "destination"}};
  size_t deletion_count_ = 0;
  std::vector<std::string> errors_;
};

TEST_F(BlockTransferTest, list_no_staged_event_as_lost) {
  for (const fs::path& path : list_segments()) {
    const fs::path staging = path.parent_path().parent_path().parent_path() / kStagingDirectory;
    fs::create_directories(staging);
    fs::rename(path, staging / (path.stem().string() + ".tvs"));
  }
  expect_refusal(".tvs has an intact copy");
}

TEST_F(BlockTransferTest, list_no_event_of_a_damaged_or_quarantined_segment_as_lost) {
  for (const fs::path& path : list_segments()) flip_byte(path, fs::file_size(path) - 1);
  expect_refusal(".tve has an intact copy");
  for (const fs::path& path : list_segments()) fs::rename(path, path.string() + ".damaged-1");
  expect_refusal(".damaged-1 has an intact copy");
}

TEST_F(BlockTransferTest, list_no_event_as_lost_after_a_failed_read) {
  for (auto& [node, files] : source_.storage_nodes) files = std::make_shared<UnreadableNode>(files);
  expect_refusal("has an intact copy");
}

TEST_F(BlockTransferTest, list_events_as_lost_only_if_each_node_answers_or_is_given_up) {
  for (const fs::path& path : list_segments()) fs::remove(path);
  const auto failing = std::make_shared<UnreadableNode>(source_.storage_nodes.at(2));
  failing->is_search_failing = true;
  source_.storage_nodes.at(2) = failing;
  expect_refusal("add --give-up storage:2");
  source_.storage_nodes.at(2) = open_node_directory(root_ / "unmounted", Role::kStorage);
  expect_refusal("check that its disk is mounted");
  source_.storage_nodes.at(2) = failing;
  options_.retired_nodes = {{Role::kStorage, 2}};
  expect_refusal("add --give-up storage:2");  // Its retirement has not moved its batches.
  options_.given_up = {"storage:2"};
  EXPECT_TRUE(transfer_and_prune());
}

TEST_F(BlockTransferTest, list_events_as_lost_whose_copies_are_all_damaged) {
  for (const fs::path& path : list_segments()) {
    for (uint64_t offset = kSegmentAlignment + 130; offset < fs::file_size(path);
         offset += kSegmentAlignment) {
      flip_byte(path, offset);
    }
  }
  EXPECT_TRUE(transfer_and_prune());
  const std::vector<std::string> errors =
      create_destination_report(root_ / "destination", {})["audit"]["errors"];
  EXPECT_THAT(errors, match_error("lost events"));
}

TEST_F(BlockTransferTest, change_no_file_of_another_history_of_the_run) {
  format_destination(options_.destinations.front());
  ASSERT_TRUE(transfer_runs(source_, options_));
  const std::map<fs::path, Bytes> expected = read_destination();
  change_history();
  expect_refusal("restored from a backup");
  EXPECT_TRUE(read_destination() == expected);
  fs::remove_all(run_directory_.get_path() / "streams");
  expect_refusal("block-000000.json, and the files there");
}

TEST_F(BlockTransferTest, keep_a_replaced_file_whose_contents_are_unknown) {
  ASSERT_TRUE(transfer_runs(source_, options_));
  const fs::path path = run_directory_.get_path() / get_stream_file_path(1, 0, "untagged");
  flip_byte(path, 20);
  const Bytes expected = read_local_file(path).value();
  EXPECT_TRUE(transfer_and_prune());
  const std::string name = list_names(path.parent_path()).at(1);
  ASSERT_THAT(name, testing::HasSubstr(".replaced-"));
  EXPECT_EQ(read_local_file(path.parent_path() / name), expected);
}

TEST_F(BlockTransferTest, detect_and_repair_any_flipped_byte_of_a_manifest) {
  ASSERT_TRUE(transfer_runs(source_, options_));
  const fs::path path = run_directory_.get_manifest_path(0);
  const Bytes expected = read_local_file(path).value();
  const auto is_accepted = [&] {
    try {
      const LuminosityBlockManifest manifest = run_directory_.read_manifest(0).value();
      return std::ranges::equal(view_text(format_block_manifest(manifest)), expected);
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  for (size_t offset = 0; offset < expected.size(); ++offset) {
    Bytes damaged = expected;
    damaged[offset] ^= 1;
    fs::remove(path);
    write_new_file(path, damaged);
    EXPECT_FALSE(is_accepted()) << "offset=" << offset;
  }
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_EQ(read_local_file(path), expected);
  EXPECT_THAT(errors_, IsEmpty());
}

TEST_F(BlockTransferTest, audit_and_repair_any_flipped_byte_of_an_adler32_in_a_manifest) {
  ASSERT_TRUE(transfer_runs(source_, options_));
  const auto audit_destination = [&]() -> std::vector<std::string> {
    return create_destination_report(options_.destinations.front(), {})["audit"]["errors"];
  };
  ASSERT_THAT(audit_destination(), IsEmpty());
  const fs::path path = run_directory_.get_manifest_path(0);
  const Bytes expected = read_local_file(path).value();
  const size_t first_offset = std::string(expected.begin(), expected.end()).rfind("adler32");
  const size_t member_size = std::string_view(R"(adler32": "01234567)").size();
  for (size_t offset = first_offset; offset < first_offset + member_size; ++offset) {
    Bytes damaged = expected;
    damaged.at(offset) ^= 1;
    fs::remove(path);
    write_new_file(path, damaged);
    EXPECT_THAT(audit_destination(), testing::Not(IsEmpty())) << "offset=" << offset;
  }
  EXPECT_TRUE(transfer_and_prune());
  EXPECT_EQ(read_local_file(path), expected);
}

TEST_F(BlockTransferTest, audit_the_blocks_that_a_damaged_first_block_would_hide) {
  ASSERT_TRUE(transfer_runs(source_, options_));
  RunIdentity identity = run_directory_.read_identity().value();
  identity.first_block = 4;
  fs::remove(run_directory_.get_identity_path());
  write_new_file(run_directory_.get_identity_path(), view_text(format_run_identity(identity)));
  fs::remove(run_directory_.get_path() / get_stream_file_path(1, 0, "untagged"));
  const std::vector<std::string> errors =
      create_destination_report(root_ / "destination", {})["audit"]["errors"];
  EXPECT_THAT(errors, match_error("block-000000-untagged.tvx"));
}

}  // namespace
}  // namespace talvik
