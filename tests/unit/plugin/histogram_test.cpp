#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "format/histogram_file.h"
#include "plugin/plugin_library.h"
#include "plugin/selection/selector.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const HistogramLayout kLayout{{{"first", "", {{"x", 3, 0, 1}}}, {"second", "", {{"x", 300, 0, 1}}}},
                              {"path"}};
constexpr uint32_t kCellCount = 5 + 302 + 1;

Selector create_selector(const std::string& fault) {
  return {SelectionPlugin(get_private_file_path("tests/libhistogram_selection.so")),
          {R"({"fault": ")" + fault + R"("})", 1}};
}

Bytes encode_fills(const std::vector<std::pair<uint32_t, double>>& fills) {
  Bytes encoded;
  for (const auto& [cell, weight] : fills) {
    const size_t offset = encoded.size();
    encoded.resize(offset + kMaxFillSize);
    encoded.resize(offset + write_fill(&encoded[offset], cell, weight));
  }
  return encoded;
}

std::vector<double> list_weights(const HistogramSums& sums, size_t section) {
  std::vector<double> weights;
  for (const HistogramCell cell : sums.get_section(section)) weights.push_back(cell.weight_sum);
  return weights;
}

TEST(HistogramAxis, include_the_lower_edge_and_send_nan_to_the_overflow) {
  for (const HistogramAxis& axis :
       {HistogramAxis{"", 4, -1, 1}, HistogramAxis{"", 4, 0, 0, {-1, -0.5, 0, 0.5, 1}}}) {
    std::vector<uint32_t> bins;
    for (const double coordinate : {-HUGE_VAL, std::nextafter(-1, -2), -1.0, -0.5, 0.0,
                                    std::nextafter(1, 0), 1.0, HUGE_VAL, std::nan("")}) {
      bins.push_back(axis.find_bin(coordinate));
    }
    EXPECT_THAT(bins, ElementsAre(0, 0, 1, 2, 3, 4, 5, 5, 5));
  }
}

RC_GTEST_PROP(HistogramSums, keep_every_cell_through_a_file,
              (const std::vector<std::vector<std::pair<uint32_t, int8_t>>>& events)) {
  HistogramSums sums(kLayout);
  std::vector<HistogramCell> expected(kCellCount);
  for (const auto& event : events) {
    std::vector<std::pair<uint32_t, double>> fills;
    for (const auto& [number, quarters] : event) {
      const double weight = quarters % 2 == 0 ? 1 : quarters / 4.0;
      fills.emplace_back(number % kCellCount, weight);
      expected[number % kCellCount].weight_sum += weight;
      expected[number % kCellCount].square_sum += weight * weight;
    }
    RC_ASSERT(sums.add_event(encode_fills(fills)));
  }
  const Bytes contents = encode_histogram_file(1, 2, kLayout, sums.pack_sums());
  const HistogramFileView file = parse_histogram_file(contents).value();
  HistogramSums copy(decode_histogram_layout(file.layout).value());
  RC_ASSERT(copy.add_packed(decode<PackedHistograms>(file.sums).value()));
  std::vector<HistogramCell> cells;
  for (size_t section = 0; section < 3; ++section)
    std::ranges::copy(copy.get_section(section), std::back_inserter(cells));
  RC_ASSERT(cells == expected);
  RC_ASSERT(file.header.coverage.event_count == events.size());
  RC_ASSERT(copy.get_coverage() == file.header.coverage);
}

TEST(HistogramSums, change_nothing_for_malformed_input) {
  HistogramSums sums(kLayout);
  Bytes truncated = encode_fills({{0, 1}, {1, 0.5}});
  truncated.pop_back();
  EXPECT_FALSE(sums.add_event(truncated));
  EXPECT_FALSE(sums.add_event(encode_fills({{0, 1}, {kCellCount, 1}})));
  EXPECT_FALSE(sums.add_event(encode_fills({{0, 1}, {1, NAN}})));
  EXPECT_FALSE(sums.add_packed({{1, 0}, {{0, 1}, {}}}));
  EXPECT_FALSE(sums.add_packed({{1, 0}, {{0, 1}, {}, {2, 1}}}));
  EXPECT_FALSE(sums.add_packed({{1, 0}, {{0, 1}, {1, 0, 0}, {}}}));
  EXPECT_EQ(encode(sums.pack_sums()), encode(HistogramSums(kLayout).pack_sums()));
}

TEST(HistogramFile, refuse_each_damaged_byte) {
  Bytes contents = encode_histogram_file(1, 2, kLayout, HistogramSums(kLayout).pack_sums());
  for (uint8_t& byte : contents) {
    byte ^= 1;
    EXPECT_FALSE(parse_histogram_file(contents));
    byte ^= 1;
  }
  EXPECT_TRUE(parse_histogram_file(contents));
}

TEST(HistogramSelection, fill_the_cells_of_the_coordinates) {
  Selector selector = create_selector("");
  HistogramSums sums(selector.get_histogram_layout());
  for (const EventNumber event : {0, 1, 11, 13})
    EXPECT_TRUE(sums.add_event(selector.select_event({.event = event}).fills));
  EXPECT_THAT(list_weights(sums, 0), ElementsAre(1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1));
  EXPECT_THAT(list_weights(sums, 1), ElementsAre(0, 0.5, 1.5, 0, 0));
  EXPECT_EQ(sums.get_section(1)[2].square_sum, 0.75);
  EXPECT_EQ(list_weights(sums, 2).at(2 * 7 + 4), 1);  // Event 13 has x = 1 and y = 3.
  EXPECT_DOUBLE_EQ(list_weights(sums, 3).at(0), 0.008);
}

TEST(HistogramSelection, count_the_fills_of_concurrent_threads) {
  Selector selector = create_selector("threads");
  HistogramSums sums(selector.get_histogram_layout());
  EXPECT_TRUE(sums.add_event(selector.select_event({}).fills));
  EXPECT_EQ(list_weights(sums, 0).at(1), 100000);
}

TEST(HistogramSelection, refuse_an_invalid_booking_with_its_cause) {
  for (const auto& [fault, cause] : std::map<std::string, std::string>{
           {"repeated_name", "histogram \"remainder\": its name is booked already"},
           {"bad_name", "histogram \"jet pt\": name must have 1 to 255 letters"},
           {"no_bins", "axis 0: bin_count=0 is not in 1.."},
           {"bad_range", "axis 1: lower=0 and upper=nan must be finite and ascending"},
           {"bad_edges", "edges must be finite and ascending, but 1 follows 2"},
           {"too_large", "its 4008004 bins exceed the limit of 2097152"}}) {
    EXPECT_THAT([name = fault] { create_selector(name); },
                ThrowsMessage<InputError>(HasSubstr(cause)));
  }
}

TEST(HistogramSelection, treat_an_invalid_fill_as_an_error_of_its_event) {
  for (const auto& [fault, cause] : std::map<std::string, std::string>{
           {"bad_id", "select filled histogram id=3, but 3 are booked"},
           {"bad_axes", "histogram maps/xy has axis_count=2, but select gave 1 coordinates"},
           {"bad_weight", "histogram remainder got weight=nan"},
           {"bad_path", "select timed path=2, but path_count=2"},
           {"bad_time", "path=0 got the negative cpu_time_ns=-1"},
           {"too_many", "its fills exceed the event's limit of 4194304 bytes"},
           {"unbooked_time", "create did not call book_path_times"}}) {
    Selector selector = create_selector(fault);
    const Verdict verdict = selector.select_event({.event = 7});
    EXPECT_TRUE(verdict.error && verdict.fills.empty());
    EXPECT_THAT(selector.get_last_error(), HasSubstr(cause));
    EXPECT_EQ(selector.select_event({.event = 8}).error, fault == "unbooked_time");
  }
}

}  // namespace
}  // namespace talvik
