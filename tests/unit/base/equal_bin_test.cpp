#include <gtest/gtest.h>

#include <cmath>

#include "format/histogram_layout.h"

namespace talvik {
namespace {

TEST(EqualBinTest, count_each_lower_edge_in_its_bin_and_the_previous_value_below) {
  for (const auto& [lower, upper] : {std::pair(0.0, 100.0), {-2.5, 2.5}, {0.1, 0.7}, {-1e9, 3.0}}) {
    for (const uint32_t bin_count : {1, 7, 50, 100, 1000}) {
      for (uint32_t index = 0; index <= bin_count; ++index) {
        const double edge =
            index == bin_count ? upper : index * ((upper - lower) / bin_count) + lower;
        ASSERT_EQ(find_equal_bin(edge, lower, upper, bin_count), index + 1) << edge;
        ASSERT_EQ(find_equal_bin(std::nextafter(edge, -INFINITY), lower, upper, bin_count), index)
            << edge;
      }
    }
  }
}

}  // namespace
}  // namespace talvik
