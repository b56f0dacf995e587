#include <gtest/gtest.h>

#include "config/load.h"
#include "config/shared_settings.h"

namespace talvik {
namespace {

constexpr const char* kPlayback =
    R"(playback = {directory = "/a", sample = "0123456789abcdef", run = 3, blocks = "1,4-5"})";

bool can_connect(const Config& first, const Config& second, Role role) {
  return compare_settings(list_shared_settings(first, role, Role::kManager),
                          list_shared_settings(second, role, Role::kManager))
      .empty();
}

TEST(Playback, CycleThroughBlocks) {
  const Playback playback = parse_config(kPlayback).playback.value();
  EXPECT_EQ(playback.get_original_block(0), 1);
  EXPECT_EQ(playback.get_original_block(2), 5);
  EXPECT_EQ(playback.get_original_block(4), 4);
}

TEST(Playback, RefuseNodeThatWouldPlayOtherEvents) {
  const Config config = parse_config(kPlayback);
  const auto change = [](const char* setting) { return parse_config(kPlayback, "a", {setting}); };
  for (const Role role : {Role::kTrigger, Role::kReadout, Role::kFilter}) {
    EXPECT_TRUE(can_connect(config, change("playback.directory=/b"), role));
    EXPECT_FALSE(can_connect(config, parse_config(""), role));
    EXPECT_FALSE(can_connect(config, change("playback.blocks=1"), role));
    EXPECT_FALSE(can_connect(config, change("trigger.luminosity_block=7s"), role));
  }
}

}  // namespace
}  // namespace talvik
