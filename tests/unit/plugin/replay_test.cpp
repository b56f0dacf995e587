// The selection and the parameters with which `talvik replay` decides.
#include "offline/export/replay_menu.h"
#include "plugin/selection/offline_worker.h"
#include "unit/plugin/worker_pool_fixture.h"

namespace talvik {
namespace {

using ReplayTest = WorkerPoolTest;

TEST_F(ReplayTest, refuse_a_restarted_worker_with_other_files) {
  const std::filesystem::path input = directory_ / "input";
  std::ofstream(input).put('1');
  OfflineWorker worker(config_.selection.plugin, {config_.selection.parameters, 1}, {input});
  const std::array<uint8_t, 2> payload{static_cast<uint8_t>(Script::kExit)};
  const std::array payloads{ByteView(payload)};
  const auto select_event = [&] {
    worker.select_events(std::array{OfflineEvent{.payloads = payloads}},
                         [](size_t, const Verdict& verdict) { EXPECT_TRUE(verdict.error); });
  };
  select_event();
  select_event();
  std::ofstream(input).put('2');
  EXPECT_THAT(select_event,
              testing::ThrowsMessage<InputError>(testing::HasSubstr("other dependencies")));
}

TEST_F(ReplayTest, give_a_plugin_no_parameters_of_the_builtin_selection) {
  const Config recorded = parse_config("selection.parameters.cut = 1");
  RunInfo run;
  run.configuration = recorded.text;
  const ReplayMenu menu(
      run, {{make_menu_request(recorded).code}},
      {.overrides = {"selection.plugin=/libother.so", "selection.parameters.scale=2"}});
  EXPECT_EQ(menu.get_code().parameters, R"({"cut":1,"scale":2})");
}

}  // namespace
}  // namespace talvik
