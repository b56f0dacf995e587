#include "ledger/ledger_state.h"

#include "support/check_property.h"

namespace talvik {
namespace {

constexpr EventNumber kFirstEvent = uint64_t{1} << 40;

void apply_record(LedgerState& state, const LedgerRecord& record) {
  state.apply_entry({.records = {record}}, {state.position.sequence + 1});
}

LedgerState create_running_state() {
  LedgerState state;
  apply_record(state, RunStart{.run = 1, .first_event = kFirstEvent, .source_count = 4});
  return state;
}

TEST(LedgerStateTest, track_outcomes_in_any_order_across_checkpoints) {
  check_property([] {
    std::vector<BlockOutcome> outcomes(draw_between(1, 20));
    EventNumber end_event = kFirstEvent;
    for (BlockOutcome& outcome : outcomes) {
      outcome = {1, end_event, static_cast<uint32_t>(draw_between(1, 4))};
      end_event += outcome.event_count;
    }
    LedgerState state = create_running_state();
    std::vector<bool> decided(end_event - kFirstEvent + 1);
    for (; !outcomes.empty(); outcomes.pop_back()) {
      std::swap(outcomes[draw_between(0, outcomes.size() - 1)], outcomes.back());
      const BlockOutcome& outcome = outcomes.back();
      apply_record(state, outcome);
      state = decode<LedgerState>(encode(state)).value();
      std::fill_n(decided.begin() + static_cast<ptrdiff_t>(outcome.first_event - kFirstEvent),
                  outcome.event_count, true);
      EventNumber first_undecided = end_event;
      for (EventNumber event = end_event; event-- > kFirstEvent;) {
        if (!decided[event - kFirstEvent]) first_undecided = event;
        RC_ASSERT(state.find_undecided(event).first == first_undecided);
      }
      RC_ASSERT(state.decided_below == first_undecided);
    }
    RC_ASSERT(state.decided_above.empty());
    RC_ASSERT(state.counts.rejected == end_event - kFirstEvent);
  });
}

/// A SourceMask before ledger version 6.
struct ReleasedMask {
  SourceId source = 0;
  EventInterval events;
  TALVIK_FIELDS(source, events)
};

TEST(LedgerStateTest, forget_automatic_mask_of_removed_source) {
  LedgerState state = create_running_state();
  for (const SourceId source : {1, 3}) {
    apply_record(state, SourceChange{1, source, SourceChange::kMask, kFirstEvent});
    apply_record(state, SourceFailure{1, source, SourceFailure::kMask});
  }
  const std::vector<SourceFailure> failures = state.source_failures;
  apply_record(state, RunStart{.run = 2, .source_count = 3});
  ASSERT_EQ(state.source_failures.size(), 1);
  EXPECT_EQ(state.source_failures[0].source, 1);

  // A checkpoint of version 4 has 31 fields, and kept the record.
  state.version = 4;
  state.source_failures = failures;
  Bytes checkpoint;
  Encoder encoder(checkpoint, state.version);
  size_t index = 0;
  const auto write_field = [&]<class Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, std::vector<SourceMask>>) {
      encoder.write(std::vector{ReleasedMask{field.at(0).source, field.at(0).events}});
    } else {
      encoder.write(field);
    }
  };
  state.visit_fields(
      [&](auto&... fields) { ((index++ < 31 ? write_field(fields) : void()), ...); });
  const LedgerState decoded = decode_checkpoint(checkpoint).value();
  EXPECT_EQ(decoded.source_failures.size(), 1);
  EXPECT_EQ(decoded.masks.at(0).scheduled_end, SourceMask::kOpen);
}

TEST(LedgerStateTest, carry_only_open_masks_into_the_next_run) {
  LedgerState state = create_running_state();
  apply_record(state, SourceChange{1, 1, SourceChange::kMask, kFirstEvent + 10});
  apply_record(state, SourceChange{1, 1, SourceChange::kUnmask, kFirstEvent + 20});
  apply_record(state, SourceChange{1, 2, SourceChange::kMask, kFirstEvent + 15});
  EXPECT_FALSE(state.is_masked(1, kFirstEvent + 9));
  EXPECT_EQ(state.get_masked_sources(kFirstEvent + 19), (std::vector<SourceId>{1, 2}));
  EXPECT_EQ(state.get_masked_sources(kFirstEvent + 20), std::vector<SourceId>{2});
  EXPECT_EQ(state.find_mask_boundary(kFirstEvent + 10), kFirstEvent + 15);
  apply_record(state, RunStart{.run = 2, .source_count = 4});
  EXPECT_EQ(state.get_masked_sources(0), std::vector<SourceId>{2});
}

TEST(DestinationTable, bound_the_size_of_all_paths_and_keep_the_latest) {
  DestinationTable table;
  DestinationRecord record;
  for (record.id = 1; record.id <= 256; ++record.id) {
    record.paths.clear();
    for (char letter = 'a'; letter < 'i'; ++letter)
      record.paths.push_back(std::string(4000, letter) + std::to_string(record.id));
    table.apply(record);
  }
  EXPECT_LE(encode(table).size(), 1 << 20);
  EXPECT_NE(table.find_by_id(1), nullptr);
  EXPECT_EQ(table.find_by_id(256)->paths, record.paths);
}

TEST(DestinationTable, keep_the_path_of_an_idle_destination_during_many_copies) {
  DestinationTable table;
  table.apply(DestinationRecord{1, {"/tier0"}});
  for (DestinationId id = 2; id < 1000; ++id) table.apply(DestinationRecord{id});
  table.apply(DestinationRecord{1000, {"/backup"}});
  EXPECT_NE(table.find_by_path("/tier0"), nullptr);
  EXPECT_NE(table.find_by_id(999), nullptr);
}

}  // namespace
}  // namespace talvik
