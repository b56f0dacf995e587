#include <gtest/gtest.h>

#include "unit/storage/storage_cluster.h"

namespace talvik {
namespace {

constexpr uint16_t kNodeCount = 4;

/// Writes batches while nodes crash, lose power, fail disk operations and are declared down.
/// A disk is lost or damaged only when every batch has two copies, as the promises assume.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : random_(seed), cluster_(kNodeCount, draw_config(), seed) {
    cluster_.commit(RunStart{.run = 1});
  }

  void run_round() {
    for (int step = 0; step < 1500; ++step) {
      cluster_.step();
      if (random_.draw_below(25) == 0) start_write();
      if (random_.draw_below(30) == 0) cluster_.commit_empty_entries(random_.draw_below(30));
      if (random_.draw_below(120) == 0) inject_fault(draw_node());
      if (step % 100 == 0) expect_no_loser_or_duplicate();
      commit_outcomes();
    }
    heal_and_verify();
  }

  void lose_disk_contents() {
    const uint16_t node = draw_node();
    MemoryFileSystem current = cluster_.get_disk(node).copy_durable_state();
    cluster_.replace_disk(node, std::exchange(old_disks_[node], std::move(current)));
    cluster_.trim_log();
  }

 private:
  StorageConfig draw_config() {
    return {.memory = 32 << 10,
            .segment_size = uint64_t{8192} << random_.draw_below(5),
            .segment_idle_time = 300ms,
            .max_unsynced_size = 8192,
            .direct_io = random_.draw_below(2) == 0,
            .preallocate = random_.draw_below(2) == 0,
            .scrub_interval = 1s};
  }

  uint16_t draw_node() { return random_.draw_below(kNodeCount); }

  void start_write() {
    const bool is_hedge = !attempts_.empty() && random_.draw_below(5) == 0;
    const BatchKey key{1, is_hedge ? attempts_.back().first_event : next_event_++,
                       random_.draw_bits()};
    attempts_.push_back(key);
    for (int copy = 0; copy < 3; ++copy) cluster_.send_write(draw_node(), key);
  }

  void commit_outcomes() {
    for (const BatchKey& key : attempts_) {
      if (winners_.contains(key.first_event) || random_.draw_below(10) != 0) continue;
      std::vector<uint16_t> nodes;
      for (uint16_t node = 0; node < kNodeCount; ++node) {
        if (cluster_.is_committable(node, key)) nodes.push_back(node);
      }
      if (nodes.size() < 2) {
        if (random_.draw_below(5) == 0) cluster_.send_write(draw_node(), key);
        continue;
      }
      cluster_.commit_outcome(key, {nodes.back(), nodes.front()});
      winners_[key.first_event] = key;
    }
    std::erase_if(attempts_, [&](const auto& key) { return winners_.contains(key.first_event); });
  }

  void inject_fault(uint16_t node) {
    cluster_.get_disk(node).inject_fault = nullptr;
    const uint64_t choice = random_.draw_below(6);
    if (!cluster_.is_running(node)) return cluster_.start_node(node);
    if (choice == 0) {
      cluster_.get_disk(node).inject_fault = [this](std::string_view, const auto&) {
        const bool fails = random_.draw_below(10) == 0;
        return fails ? std::optional(std::errc::io_error) : std::nullopt;
      };
    } else if (choice == 1) {
      cluster_.break_connection(node, {Role::kStorage, draw_node()});
    } else if (choice == 2) {
      cluster_.commit(StorageChange{node, false});  // It was only slow, and rejoins by itself.
    } else {
      if (choice == 3) cluster_.kill_node(node);
      if (choice > 3) cluster_.cut_power(node);
      if (random_.draw_below(2) == 0) return cluster_.start_node(node);
      cluster_.commit(StorageChange{node, false});
    }
  }

  void expect_no_loser_or_duplicate() {
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      const std::multiset<BatchKey> keys = cluster_.read_published(node);
      EXPECT_EQ(std::ranges::adjacent_find(keys), keys.end()) << "node=" << node;
      for (const BatchKey& key : keys) {
        EXPECT_TRUE(winners_.contains(key.first_event) && winners_[key.first_event] == key);
      }
    }
  }

  void heal_and_verify() {
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      cluster_.get_disk(node).inject_fault = nullptr;
      if (!cluster_.is_running(node)) cluster_.start_node(node);
    }
    ASSERT_TRUE(cluster_.run_until([&] {
      commit_outcomes();
      return attempts_.empty() && cluster_.is_settled();
    }));
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      ASSERT_EQ(cluster_.read_published(node), cluster_.get_placed(node)) << "node=" << node;
    }
    ASSERT_TRUE(cluster_.run_until([&] {
      return std::ranges::all_of(std::array{0, 1, 2, 3}, [&](int node) {
        return cluster_.list_files(node, ".tvs").empty();
      });
    }));
  }

  Random random_;
  StorageCluster cluster_;
  std::array<MemoryFileSystem, kNodeCount> old_disks_;
  std::vector<BatchKey> attempts_;
  std::map<EventNumber, BatchKey> winners_;
  EventNumber next_event_ = 0;
};

/// TALVIK_STORAGE_SEEDS sets the number of seeds.
TEST(StorageRandomFaultsTest, converge_to_exactly_two_copies) {
  const char* seed_count = std::getenv("TALVIK_STORAGE_SEEDS");
  for (uint64_t seed = 1; seed <= (seed_count != nullptr ? std::stoull(seed_count) : 20); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomFaultRun run(seed);
    for (int round = 0; round < 4; ++round) {
      run.run_round();
      ASSERT_FALSE(HasFailure()) << "round=" << round;
      run.lose_disk_contents();
    }
  }
}

}  // namespace
}  // namespace talvik
