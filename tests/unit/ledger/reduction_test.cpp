#include "ledger/reduction.h"

#include <gtest/gtest.h>

#include "ledger/ledger_index.h"

namespace talvik {
namespace {

using Sources = std::vector<SourceId>;
using Names = std::vector<std::string>;

Reduction create_test_reduction() {
  return create_reduction({.paths = {{"physics", 1, {"physics", "scouting"}},
                                     {"scouting", 1, {"scouting"}},
                                     {"calibration", 1, {"calibration", "pixels"}},
                                     {"untagged"},
                                     {"monitor", 1, {"monitor"}}},
                           .streams = {{"scouting", Sources{}, Names{"scouting.*", "e?"}, true},
                                       {"calibration", Sources{1, 3, 9}, Names{}, true},
                                       {"pixels", Sources{0, 1}, Names{"tracks"}, true},
                                       {"monitor", Sources{2}}}});
}

TEST(Reduction, ReduceOnlyIfEveryStreamOfEveryPathIsReduced) {
  const Reduction reduction = create_test_reduction();
  for (const PathList& paths : {PathList{1}, {2}, {1, 2}}) EXPECT_TRUE(reduction.is_reduced(paths));
  for (const PathList& paths : {PathList{}, {0}, {0, 1}, {1, 3}, {1, 4}, {1, 5}})
    EXPECT_FALSE(reduction.is_reduced(paths));
}

TEST(Reduction, KeepUnionOfSourcesAndProducts) {
  const Reduction reduction = create_test_reduction();
  EXPECT_EQ(reduction.list_sources(PathList{1}, 4), Sources{});
  EXPECT_EQ(reduction.list_sources(PathList{1, 2}, 4), (Sources{0, 1, 3}));
  const auto encode_products = [](const Names& names) {
    Bytes products;
    for (const std::string& name : names) append_product(products, {name, view_text(name)});
    return products;
  };
  const Bytes products = encode_products({"tracks", "scouting.jets", "et", "eta"});
  EXPECT_EQ(reduction.select_products(PathList{1}, products),
            encode_products({"scouting.jets", "et"}));
  EXPECT_EQ(reduction.select_products(PathList{1, 2}, products),
            encode_products({"tracks", "scouting.jets", "et"}));
}

TEST(Reduction, EncodeStreamsAndCountsAsEarlierReleasesUnlessTheyUseIt) {
  EXPECT_EQ(encode(MenuStream{"a", Sources{7}}), (Bytes{1, 0, 0, 0, 'a', 1, 1, 0, 0, 0, 7, 0}));
  EXPECT_FALSE(decode<MenuStream>(Bytes{1, 0, 0, 0, 'a', 0x80}));
  EXPECT_EQ(encode(OutcomeCounts{1, 2, 3, 4, 5}), encode(std::array<uint64_t, 5>{1, 2, 3, 4, 5}));
  const auto counts = decode<OutcomeCounts>(encode(OutcomeCounts{1, 9, 3, 4, 5, 6, 7})).value();
  EXPECT_EQ(std::tie(counts.rejected, counts.incomplete, counts.reduced, counts.reduced_bytes),
            std::tuple(9, 3, 6, 7));
  const auto block =
      decode<LuminositySummary>(encode(LuminositySummary{.rejected = 9, .reduced = 6})).value();
  EXPECT_EQ(std::tie(block.rejected, block.reduced), std::tuple(9, 6));
}

TEST(Reduction, RefuseRecordOfEventThatLacksUnmaskedSource) {
  BlockOutcome outcome{.event_count = 1,
                       .storage_nodes = {0, 1},
                       .kept = {{0, kEventReduced, 1}},
                       .missing = {{0, MissingReason::kMasked, 0, 1}}};
  EXPECT_TRUE(is_well_formed(outcome, 2));
  outcome.missing[0].reason = MissingReason::kLost;
  EXPECT_FALSE(is_well_formed(outcome, 2));
  outcome.kept[0].flags |= kEventIncomplete;
  EXPECT_FALSE(is_well_formed(outcome, 2));
}

}  // namespace
}  // namespace talvik
