#include "roles/manager/menus/menu_controller.h"

#include <gmock/gmock.h>

#include <set>

#include "config/load.h"
#include "ledger/released_checkpoint.h"
#include "ledger/selection_version.h"
#include "roles/manager/menus/conditions_recorder.h"

namespace talvik {
namespace {

constexpr uint16_t kFilterCount = 3;

/// `text` is the parameters, or the path of a library if it has a directory.
MenuRequest create_request(const std::string& text) {
  if (text.find('/') == std::string::npos) return {{.parameters = text}};
  return {{.library = text}};
}

/// Returns MenuOrigin::settings_hash as cluster version 6 computed it.
uint64_t compute_released_hash(const MenuRequest& table) {
  const std::string& library = table.code.library;
  Bytes settings =
      encode(SelectionCode{library.substr(library.rfind('/') + 1), {}, table.code.parameters});
  Encoder encoder(settings);
  encoder.write(table.paths);
  encoder.write(table.streams);
  for (const std::string& file : table.files) encoder.write(file);
  return compute_crc64(settings) ^ compute_crc64(view_text(library));
}

/// Plays three filters, on which every requested selection is ready at once.
class MenuControllerTest : public testing::Test, public Transport {
 protected:
  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> /*payload*/) override {
    if (type == SelectionRequest::kType) request_ = decode<SelectionRequest>(body).value();
    if (type == DescriptionRequest::kType) asked_filter_ = peer.index;
  }
  void disconnect(NodeId /*peer*/) override {}
  void resume_receive(NodeId /*peer*/) override {}
  uint64_t get_malformed_frame_count() const override { return 0; }

  void activate_manager(const std::string& file_text) {
    activate_manager(create_request(file_text));
  }

  void activate_manager(const MenuRequest& table, const std::string& library_target = {}) {
    settings_.menu = table;
    settings_.selection_table = identify_selection_table(table, library_target);
    controller_.emplace(settings_, ledger_, filters_, *this, 1, now_);
    exchange_messages();
  }

  void exchange_messages() {
    for (int round = 0; round < 3; ++round) {
      for (uint16_t filter = 0; filter < kFilterCount; ++filter) send_status(filter);
      if (asked_filter_) {
        ASSERT_TRUE(controller_->handle_description(describe_plugin(*asked_filter_)));
      }
      controller_->update(now_);
    }
  }

  SelectionDescription describe_plugin(uint16_t filter) const {
    return {"test", versions_[filter], path_names_};
  }

  void send_status(uint16_t filter) {
    SelectionStatus status;
    for (const RequestedSelection& selection : request_.selections) {
      status.selections.push_back(
          {selection.compute_id(), SelectionState::kReady, describe_plugin(filter).compute_id()});
    }
    controller_->handle_status(filter, status);
    filters_.handle_status(filter, {}, now_);
  }

  void commit_records(const MenuController::Translation& translation,
                      uint16_t version = kLedgerVersion) {
    ledger_.apply_entry(
        {.version = version, .records = std::get<MenuController::Records>(translation)}, {});
    exchange_messages();
  }

  MenuReport get_report() const {
    ClusterStatus status;
    controller_->fill_cluster_status(status);
    return status.menu;
  }

  Command create_configure(const std::string& parameters) {
    Command command{.kind = Command::kConfigure, .menu = create_request(parameters)};
    command.request_id = ++request_count_;
    return command;
  }

  uint64_t get_first_selection_id() const { return request_.selections.at(0).compute_id(); }

  void configure_menu(const std::string& parameters) { set_menu(create_configure(parameters)); }

  void apply_file(const std::string& text) {
    Command command = create_configure(text);
    command.kind = Command::kApply;
    set_menu(command);
  }

  /// Applies the manager's table. Returns the reason for a refusal, or an empty string.
  std::string apply_table() {
    const Command command{
        .kind = Command::kApply, .request_id = ++request_count_, .menu = settings_.menu};
    controller_->prepare_command(command);
    exchange_messages();
    EXPECT_TRUE(controller_->prepare_command(command));
    const MenuController::Translation translation = controller_->translate_configure(command);
    controller_->clear_candidate();
    if (const auto* reason = std::get_if<std::string>(&translation)) return *reason;
    commit_records(translation);
    return {};
  }

  void set_menu(const Command& command) {
    EXPECT_FALSE(controller_->prepare_command(command));
    exchange_messages();
    ASSERT_TRUE(controller_->prepare_command(command));
    commit_records(controller_->translate_configure(command));
    controller_->clear_candidate();
  }

  void start_run() {
    commit_records(controller_->translate_start({.run = ledger_.run + 1, .plugins = "{}"}));
  }

  void set_prescales(const std::string& prescales) {
    Command command{.kind = Command::kPrescale};
    command.argument = prescales;
    ASSERT_TRUE(controller_->prepare_command(command));
    commit_records(controller_->translate_prescale(command));
  }

  double get_next_prescale() const { return ledger_.menus.get_latest_menu().paths.at(0).prescale; }

  /// Returns the parameters of the run.
  std::string take_run() {
    start_run();
    commit_records(MenuController::Records{RunStateChange{ledger_.run, RunState::kStopped}});
    return ledger_.menus.run_menu.menu.code.parameters;
  }

  std::array<std::string, kFilterCount> versions_{"1", "1", "1"};
  std::vector<std::string> path_names_{"all"};
  ManagerSettings settings_{parse_config("cluster.filters = 3", "test", {})};
  LedgerState ledger_;
  FilterTable filters_{kFilterCount};
  std::optional<MenuController> controller_;
  SelectionRequest request_;
  std::optional<uint16_t> asked_filter_;
  Time now_;
  uint64_t request_count_ = 0;
};

TEST_F(MenuControllerTest, keep_menu_and_prescales_under_a_manager_with_another_file) {
  activate_manager("v1/selection.so");
  set_prescales("all=2");
  for (const char* text : {"v0/selection.so", "v1/other.so", "parameters"}) {
    activate_manager(text);
    EXPECT_TRUE(get_report().ignores_cluster_file);
    take_run();
    set_prescales("all=2");
    EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
    EXPECT_EQ(ledger_.menus.run_menu.menu.paths.at(0).prescale, 2);
    EXPECT_TRUE(get_report().ignores_cluster_file);
  }
  activate_manager("v1/selection.so");
  EXPECT_FALSE(get_report().ignores_cluster_file);
}

TEST_F(MenuControllerTest, apply_an_edit_and_its_reversal) {
  activate_manager("old");
  configure_menu("configured");
  for (const char* parameters : {"new", "old"}) {
    set_prescales("all=2");
    activate_manager(parameters);
    EXPECT_TRUE(get_report().ignores_cluster_file);
    apply_file(parameters);
    EXPECT_FALSE(get_report().ignores_cluster_file);
    EXPECT_EQ(take_run(), parameters);
    EXPECT_EQ(get_next_prescale(), 1);
  }
}

TEST_F(MenuControllerTest, report_a_reloaded_edit_before_the_first_menu) {
  activate_manager("old");
  settings_.selection_table = identify_selection_table(create_request("new"));
  EXPECT_TRUE(get_report().ignores_cluster_file);
  apply_file("new");
  EXPECT_FALSE(get_report().ignores_cluster_file);
  EXPECT_EQ(take_run(), "new");
}

TEST_F(MenuControllerTest, refuse_to_apply_another_file_than_the_managers) {
  activate_manager("old");
  Command command = create_configure("new");
  command.kind = Command::kApply;
  controller_->prepare_command(command);
  exchange_messages();
  EXPECT_TRUE(std::holds_alternative<std::string>(controller_->translate_configure(command)));
}

TEST_F(MenuControllerTest, let_configure_supersede_an_unapplied_edit) {
  activate_manager("old");
  take_run();
  activate_manager("new");
  configure_menu("configured");
  EXPECT_FALSE(get_report().ignores_cluster_file);
  EXPECT_EQ(take_run(), "configured");
}

TEST_F(MenuControllerTest, take_changed_files_only_by_apply_which_keeps_the_settings) {
  activate_manager("old");
  configure_menu("configured");
  set_prescales("all=2");
  versions_.fill("2");
  path_names_ = {"added", "all"};
  exchange_messages();
  EXPECT_THAT(get_report().next_run_error, testing::HasSubstr("talvik ctl apply"));
  EXPECT_EQ(ledger_.menus.get_latest_menu().version, "1");
  apply_file("");
  EXPECT_EQ(get_report().next_run_error, "");
  EXPECT_TRUE(get_report().is_configured);
  EXPECT_EQ(take_run(), "configured");
  EXPECT_EQ(ledger_.menus.run_menu.menu.version, "2");
  EXPECT_THAT(ledger_.menus.run_menu.get_prescales(0), testing::ElementsAre(1, 2));
}

TEST_F(MenuControllerTest, inherit_prescale_that_follows_an_apply_but_not_a_configure) {
  activate_manager("old");
  start_run();
  activate_manager("new");
  apply_file("new");
  set_prescales("all=3");
  EXPECT_EQ(get_next_prescale(), 3);
  commit_records(MenuController::Records{PrescaleChange{1, 1, {{0, 3}}}});
  configure_menu("configured");
  set_prescales("all=4");
  EXPECT_EQ(get_next_prescale(), 1);
}

TEST_F(MenuControllerTest, inherit_prescale_after_apply_of_a_menu_configured_before_the_run) {
  activate_manager("old");
  start_run();
  configure_menu("configured");
  commit_records(MenuController::Records{RunStateChange{1, RunState::kStopped}});
  start_run();
  ASSERT_EQ(apply_table(), "");
  set_prescales("all=3");
  EXPECT_EQ(get_next_prescale(), 3);
  EXPECT_EQ(ledger_.menus.get_latest_menu().code.parameters, "configured");
}

TEST_F(MenuControllerTest, refuse_library_that_lacks_a_declared_path) {
  MenuRequest table = create_request("old");
  table.paths = {{"all", 5, {"physics"}}};
  activate_manager(table);
  take_run();
  for (const bool is_configured : {false, true}) {
    if (is_configured) set_menu({.kind = Command::kConfigure, .menu = table});
    path_names_ = {"renamed"};
    EXPECT_THAT(apply_table(), testing::HasSubstr("\"all\" is not a path"));
    path_names_ = {"all"};
    ASSERT_EQ(apply_table(), "");
    EXPECT_EQ(encode(ledger_.menus.get_latest_menu().paths), encode(table.paths));
  }
}

TEST_F(MenuControllerTest, keep_prescale_of_a_path_through_a_library_without_it) {
  const auto apply_library = [&](const std::string& path_name) {
    path_names_ = {path_name};
    EXPECT_EQ(apply_table(), "");
    ledger_ = decode_checkpoint(encode_checkpoint(ledger_)).value();
    return get_next_prescale();
  };
  activate_manager("old");
  set_prescales("all=0");
  EXPECT_EQ(apply_library("renamed"), 1);
  take_run();
  EXPECT_EQ(apply_library("all"), 0);
  start_run();
  EXPECT_EQ(apply_library("renamed"), 1);
  set_prescales("all=7");
  commit_records(MenuController::Records{PrescaleChange{2, 1, {{0, 7}}}});
  EXPECT_EQ(apply_library("all"), 7);
  EXPECT_TRUE(ledger_.menus.origin.absent_paths.value.empty());
}

TEST_F(MenuControllerTest, notice_equal_edits_of_the_library_and_of_a_file) {
  const MenuRequest first{.code = {"/v1/libdijet.so"}, .files = {"/v1/tagger.onnx"}};
  const MenuRequest second{.code = {"/v2/libdijet.so"}, .files = {"/v2/tagger.onnx"}};
  ASSERT_EQ(compute_released_hash(first), compute_released_hash(second));
  activate_manager(first);
  commit_records(
      MenuController::Records{MenuRecord{
          0, {false, compute_released_hash(first)}, resolve_menu(first, describe_plugin(0))}},
      6);
  for (int run = 0; run < 2; ++run) {  // The first run replaces the hash of version 6.
    activate_manager(second);
    EXPECT_TRUE(get_report().ignores_cluster_file);
    activate_manager(first);
    EXPECT_FALSE(get_report().ignores_cluster_file);
    take_run();
  }
}

TEST_F(MenuControllerTest, follow_link_whose_target_version_6_has_recorded) {
  const MenuRequest target = create_request("/menu/selection.so.1");
  const MenuRequest link = create_request("/menu/selection.so");
  Menu menu = resolve_menu(target, describe_plugin(0));
  menu.paths[0].prescale = 2;
  activate_manager(link, target.code.library);
  commit_records(
      MenuController::Records{MenuRecord{0, {false, compute_released_hash(target)}, menu}}, 6);
  EXPECT_FALSE(get_report().ignores_cluster_file);
  take_run();
  activate_manager(link, "/menu/selection.so.2");
  EXPECT_FALSE(get_report().ignores_cluster_file);
  EXPECT_EQ(get_report().next_library, link.code.library);
  ASSERT_EQ(apply_table(), "");
  EXPECT_EQ(ledger_.menus.get_latest_menu().code.library, link.code.library);
  EXPECT_EQ(get_next_prescale(), 2);
}

TEST_F(MenuControllerTest, inherit_prescale_that_a_manager_with_a_stale_file_has_set) {
  activate_manager("current");
  start_run();
  activate_manager("stale");
  set_prescales("all=2");
  commit_records(MenuController::Records{PrescaleChange{1, 1, ledger_.pending_prescales->prescales},
                                         RunStateChange{1, RunState::kStopped}});
  EXPECT_EQ(take_run(), "current");
  EXPECT_EQ(ledger_.menus.run_menu.menu.paths.at(0).prescale, 2);
}

TEST_F(MenuControllerTest, notice_an_edit_of_the_directory_during_an_upgrade) {
  const MenuRequest file = create_request("v1/selection.so");
  // Before version 6, the origin's hash lacks the directory.
  const uint64_t hash = compute_released_hash(file) ^ compute_crc64(view_text(file.code.library));
  const Menu menu = resolve_menu(file, describe_plugin(0));
  const auto expect_only_edit_is_reported = [&] {
    activate_manager("v2/selection.so");
    EXPECT_TRUE(get_report().ignores_cluster_file);
    activate_manager("v1/selection.so");
    EXPECT_FALSE(get_report().ignores_cluster_file);
  };
  activate_manager("v1/selection.so");
  for (const bool is_configured : {false, true}) {
    commit_records(MenuController::Records{MenuRecord{0, {is_configured, hash}, menu}}, 4);
    expect_only_edit_is_reported();
  }
  commit_records(
      MenuController::Records{
          MenuRecord{0, {true, hash}, resolve_menu(create_request("other"), describe_plugin(0))},
          MenuGeneration{0, 1, {{{Role::kManager, 0}, compute_released_hash(file)}}}},
      5);
  expect_only_edit_is_reported();
}

TEST_F(MenuControllerTest, keep_another_library_that_ledger_version_4_has_configured) {
  const MenuRequest file = create_request("site/selection.so");
  const uint64_t hash = compute_released_hash(file) ^ compute_crc64(view_text(file.code.library));
  const Menu menu = resolve_menu(create_request("home/test.so"), describe_plugin(0));
  activate_manager(file.code.library);
  commit_records(MenuController::Records{MenuRecord{0, {true, hash}, menu}}, 4);
  EXPECT_FALSE(get_report().ignores_cluster_file);
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "home/test.so");
  activate_manager("other/selection.so");
  EXPECT_TRUE(get_report().ignores_cluster_file);
}

TEST_F(MenuControllerTest, add_checksums_to_the_build_ids_of_an_earlier_release) {
  const auto set_dependency = [&](const std::string& identity) {
    versions_.fill(format_selection_version({"1", {identity}}));
    exchange_messages();
  };
  activate_manager("old");
  set_dependency("libc++.so=ab");
  set_prescales("all=2");
  set_dependency("libc++.so=cd+0000000000000001");
  EXPECT_NE(get_report().next_run_error, "");
  set_dependency("libc++.so=ab+0000000000000001");
  EXPECT_EQ(get_report().next_run_error, "");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.version, versions_[0]);
  EXPECT_EQ(get_next_prescale(), 2);
  set_dependency("libc++.so=ab+0000000000000002");
  EXPECT_NE(get_report().next_run_error, "");
}

TEST_F(MenuControllerTest, give_retired_filters_no_events) {
  settings_.members.retired_nodes = {{Role::kFilter, 1}};
  activate_manager("old");
  EXPECT_TRUE(filters_.get_filter(1).is_excluded(Exclusion::kRetired));
  settings_.members.retired_nodes.clear();
  exchange_messages();
  EXPECT_FALSE(filters_.get_filter(1).is_excluded(Exclusion::kRetired));
}

TEST_F(MenuControllerTest, refuse_oversized_menu_without_sending_it_to_the_filters) {
  activate_manager("old");
  const Command command = create_configure(std::string(5 << 20, ' '));
  EXPECT_TRUE(controller_->prepare_command(command));
  exchange_messages();
  EXPECT_EQ(request_.selections.size(), 1);
  EXPECT_THAT(std::get<std::string>(controller_->translate_configure(command)),
              testing::HasSubstr("the limit is 786432"));
}

TEST_F(MenuControllerTest, exclude_filter_whose_plugin_reports_a_minority_version) {
  versions_[0] = "stale calibration";
  activate_manager("old");
  start_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.version, "1");
  EXPECT_TRUE(filters_.get_filter(0).is_excluded(Exclusion::kMenuMismatch));
  EXPECT_FALSE(filters_.get_filter(1).is_excluded(Exclusion::kMenuMismatch));
}

TEST_F(MenuControllerTest, start_new_workers_for_each_configure_but_not_for_a_run_or_failover) {
  activate_manager("old");
  start_run();
  const uint64_t run_id = get_first_selection_id();
  configure_menu("old");
  EXPECT_EQ(get_first_selection_id(), run_id);
  const uint64_t configured_id = request_.selections.at(1).compute_id();
  EXPECT_NE(configured_id, run_id);
  commit_records(MenuController::Records{RunStateChange{1, RunState::kStopped}});
  activate_manager("old");
  take_run();
  EXPECT_EQ(get_first_selection_id(), configured_id);
  configure_menu("old");
  EXPECT_NE(get_first_selection_id(), configured_id);
}

TEST_F(MenuControllerTest, prepare_concurrent_configure_commands_in_turn) {
  activate_manager("old");
  const std::array commands{create_configure("new"), create_configure("new")};
  std::set<uint64_t> selection_ids;
  for (const Command& command : commands) {
    EXPECT_FALSE(controller_->prepare_command(command));
    EXPECT_FALSE(controller_->prepare_command(commands[1]));
    exchange_messages();
    ASSERT_TRUE(controller_->prepare_command(command));
    commit_records(controller_->translate_configure(command));
    selection_ids.insert(get_first_selection_id());
  }
  EXPECT_EQ(selection_ids.size(), 2);
}

TEST_F(MenuControllerTest, store_unselected_events_only_10_s_after_the_stop) {
  activate_manager("old");
  start_run();
  versions_.fill("2");
  for (const Duration interval : {0s, 20s}) {
    now_ += interval;
    exchange_messages();
  }
  commit_records(MenuController::Records{RunStateChange{1, RunState::kDraining}});
  for (const Duration interval : {9s, 1s}) {
    EXPECT_FALSE(request_.stores_unselected);
    now_ += interval;
    exchange_messages();
  }
  EXPECT_TRUE(request_.stores_unselected);
}

TEST(ConditionsRecorder, report_versions_that_differ_across_a_failover) {
  LedgerState ledger;
  ledger.apply_entry({.records = {RunStart{.run = 1}}}, {});
  const auto report_to_new_manager = [&](const std::string& version) {
    ledger = decode_checkpoint(encode(ledger)).value();
    ConditionsRecorder recorder(ledger);
    recorder.add_conditions(std::array{ReportedConditions{0, version}});
    LedgerEntry entry;
    recorder.collect_records(entry.records);
    ledger.apply_entry(entry, {});
    return recorder.get_conflict();
  };
  EXPECT_EQ(report_to_new_manager("first"), "");
  EXPECT_EQ(report_to_new_manager("first"), "");
  EXPECT_THAT(report_to_new_manager("second"), testing::ContainsRegex("second.*first"));
  ledger.apply_entry({.records = {LuminosityBlock{1}}}, {});
  EXPECT_NE(ConditionsRecorder(ledger).get_conflict(), "");
  ledger.apply_entry({.records = {LuminosityBlock{1}}}, {});
  EXPECT_EQ(ConditionsRecorder(ledger).get_conflict(), "");
}

}  // namespace
}  // namespace talvik
