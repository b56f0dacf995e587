#include "roles/manager/menus/menu_controller.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

namespace talvik {
namespace {

constexpr uint16_t kFilterCount = 3;

/// `text` is the parameters, or the path of a library if it has a directory.
MenuRequest create_request(const std::string& text) {
  if (text.find('/') == std::string::npos) return {{.parameters = text}};
  return {{.library = text}};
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

  void activate_manager(const std::string& file_parameters, uint16_t index = 0) {
    manager_file_ = create_request(file_parameters);
    controller_.emplace(manager_file_, members_, ledger_, filters_, *this, LogHead{1, index}, now_);
    exchange_messages();
  }

  void exchange_messages() {
    for (int round = 0; round < 3; ++round) {
      for (uint16_t filter = 0; filter < kFilterCount; ++filter) send_status(filter);
      if (asked_filter_) {
        ASSERT_TRUE(controller_->handle_description(describe_plugin(*asked_filter_)));
      }
      controller_->update(1, now_);
    }
  }

  SelectionDescription describe_plugin(uint16_t filter) const {
    return {"test", versions_[filter], {"all"}};
  }

  void send_status(uint16_t filter) {
    if (filter_files_[filter].empty()) return controller_->handle_disconnect(filter);
    const MenuRequest file = create_request(filter_files_[filter]);
    SelectionStatus status{file.compute_settings_hash(),
                           file.code.compute_id(),
                           {},
                           compute_crc64(view_text(file.code.library))};
    for (const RequestedSelection& selection : request_.selections) {
      if (request_.is_run_open && has_exclusive_device_ && !status.selections.empty()) {
        status.selections.push_back({selection.compute_id(), SelectionState::kFailed, 0, "busy"});
        continue;
      }
      status.selections.push_back(
          {selection.compute_id(), SelectionState::kReady, describe_plugin(filter).compute_id()});
    }
    controller_->handle_status(filter, status);
    filters_.handle_status(filter, {}, now_);
  }

  void commit_records(const MenuController::Translation& translation) {
    ledger_.apply_entry({.records = std::get<MenuController::Records>(translation)}, {});
    exchange_messages();
  }

  void pass_report_timeout() {
    now_ += kReportTimeout;
    exchange_messages();
  }

  bool commit_edit() {
    MenuController::Records records;
    if (!controller_->collect_edit(records)) return false;
    commit_records(records);
    return true;
  }

  Command create_configure(const std::string& parameters) {
    Command command{.kind = Command::kConfigure, .menu = create_request(parameters)};
    command.request_id = ++request_count_;
    return command;
  }

  uint64_t get_first_selection_id() const { return request_.selections.at(0).compute_id(); }

  void configure_menu(const std::string& parameters) {
    const Command command = create_configure(parameters);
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

  void edit_files(const std::string& text, uint16_t manager = 0) {
    filter_files_.fill(text);
    activate_manager(text, manager);
  }

  void set_prescale_after_edit_that_cannot_start() {
    ledger_ = {};
    has_exclusive_device_ = true;
    edit_files("old");
    start_run();
    edit_files("v1/selection.so");
    pass_report_timeout();
    commit_edit();
    ASSERT_FALSE(commit_edit());
    ASSERT_FALSE(ledger_.menus.next_menu);
    set_prescales("all=2");
  }

  void edit_directory_during_upgrade() {
    const MenuRequest request = create_request("v1/selection.so");
    ledger_.menus.apply(MenuRecord{
        0, {true, request.compute_settings_hash()}, resolve_menu(request, describe_plugin(0))});
    filter_files_.fill("v2/selection.so");
    activate_manager("v2/selection.so");
    pass_report_timeout();
  }

  /// Returns the prescale of the new run.
  double restart_run() {
    commit_records(MenuController::Records{RunStateChange{ledger_.run, RunState::kStopped}});
    commit_edit();
    start_run();
    return ledger_.menus.run_menu.menu.paths.at(0).prescale;
  }

  /// Returns the parameters of the run.
  std::string take_run() {
    start_run();
    commit_records(MenuController::Records{RunStateChange{ledger_.run, RunState::kStopped}});
    return ledger_.menus.run_menu.menu.code.parameters;
  }

  /// A filter with an empty string is down.
  std::array<std::string, kFilterCount> filter_files_{"old", "old", "old"};
  std::array<std::string, kFilterCount> versions_{"1", "1", "1"};
  bool has_exclusive_device_ = false;  ///< No second selection starts during a run.
  MenuRequest manager_file_;
  Membership members_{.filter_count = kFilterCount};
  LedgerState ledger_;
  FilterPool filters_{kFilterCount};
  std::optional<MenuController> controller_;
  SelectionRequest request_;
  std::optional<uint16_t> asked_filter_;
  Time now_;
  uint64_t request_count_ = 0;
};

TEST_F(MenuControllerTest, adopt_edited_file_once_most_filters_have_it) {
  activate_manager("old");
  EXPECT_EQ(take_run(), "old");
  filter_files_[0] = "new";
  activate_manager("new");
  EXPECT_EQ(take_run(), "old");
  filter_files_[1] = "new";
  exchange_messages();
  EXPECT_EQ(take_run(), "new");
  activate_manager("old");
  EXPECT_EQ(take_run(), "new");
}

TEST_F(MenuControllerTest, inherit_prescale_that_follows_an_edit_but_not_a_configure) {
  activate_manager("old");
  start_run();
  filter_files_.fill("new");
  activate_manager("new");
  set_prescales("all=2");
  set_prescales("all=3");
  commit_records(MenuController::Records{RunStateChange{1, RunState::kStopped}});
  start_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.parameters, "new");
  EXPECT_EQ(ledger_.menus.run_menu.menu.paths.at(0).prescale, 3);
  const Command command = create_configure("configured");
  controller_->prepare_command(command);
  exchange_messages();
  commit_records(controller_->translate_configure(command));
  set_prescales("all=4");
  EXPECT_EQ(ledger_.menus.get_latest_menu().paths.at(0).prescale, 1);
}

TEST_F(MenuControllerTest, inherit_prescale_if_the_edited_selection_starts_only_after_the_stop) {
  set_prescale_after_edit_that_cannot_start();
  activate_manager("old", 1);
  set_prescales("all=3");
  ledger_ = decode_checkpoint(encode(ledger_)).value();
  activate_manager("other_host/selection.so", 2);
  EXPECT_EQ(restart_run(), 3);
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "other_host/selection.so");
  edit_files("v2/selection.so", 2);
  EXPECT_EQ(restart_run(), 1);
}

TEST_F(MenuControllerTest, inherit_no_prescale_that_precedes_a_second_edit) {
  for (const char* text : {"new", "v2/selection.so"}) {
    set_prescale_after_edit_that_cannot_start();
    edit_files(text);
    EXPECT_EQ(restart_run(), 1) << text;
  }
}

TEST_F(MenuControllerTest, inherit_no_prescale_that_precedes_a_second_edit_and_a_failover) {
  set_prescale_after_edit_that_cannot_start();
  edit_files("v2/selection.so", 1);
  EXPECT_EQ(restart_run(), 1);
}

TEST_F(MenuControllerTest, inherit_no_prescale_that_precedes_a_second_edit_by_rolling_restart) {
  const std::string first = "v1/selection.so";
  const std::string second = "v2/selection.so";
  for (const bool is_manager_first : {true, false}) {
    set_prescale_after_edit_that_cannot_start();
    // The selection starts before the second edit counts.
    has_exclusive_device_ = false;
    filter_files_ = {second, is_manager_first ? "" : second, first};
    activate_manager(is_manager_first ? second : first, 1);
    pass_report_timeout();
    ASSERT_TRUE(commit_edit());
    edit_files(second, 1);
    EXPECT_EQ(restart_run(), 1) << is_manager_first;
  }
}

TEST_F(MenuControllerTest, inherit_no_prescale_that_precedes_a_repeated_edit) {
  set_prescale_after_edit_that_cannot_start();
  edit_files("old");
  commit_edit();
  edit_files("v1/selection.so");
  EXPECT_EQ(restart_run(), 1);
}

TEST_F(MenuControllerTest, inherit_prescale_if_an_edit_that_cannot_start_is_reverted) {
  set_prescale_after_edit_that_cannot_start();
  edit_files("old");
  EXPECT_EQ(restart_run(), 2);
}

TEST_F(MenuControllerTest, inherit_prescale_from_a_manager_that_lacks_the_pending_edit) {
  has_exclusive_device_ = true;
  activate_manager("old");
  start_run();
  edit_files("new");
  commit_edit();
  activate_manager("old", 1);
  commit_edit();  // Adds the baseline of manager:1.
  EXPECT_FALSE(commit_edit());
  set_prescales("all=2");
  activate_manager("new");
  EXPECT_EQ(restart_run(), 2);
}

TEST_F(MenuControllerTest, inherit_prescale_whether_or_not_the_edit_of_a_minority_prevails) {
  for (const bool do_filters_return : {false, true}) {
    ledger_ = {};
    edit_files("old");
    start_run();
    filter_files_ = {"new", "", ""};
    activate_manager("new", 1);
    pass_report_timeout();
    set_prescales("all=2");
    if (do_filters_return) {
      filter_files_ = {"new", "old", "old"};
      activate_manager("old");
    }
    EXPECT_EQ(restart_run(), 2);
    EXPECT_EQ(ledger_.menus.run_menu.menu.code.parameters, do_filters_return ? "old" : "new");
  }
}

TEST_F(MenuControllerTest, count_vote_of_the_filter_that_got_a_pending_edit_late) {
  has_exclusive_device_ = true;
  edit_files("v1/selection.so");
  start_run();
  filter_files_ = {"v2/selection.so", "v2/selection.so", "v1/selection.so"};
  activate_manager("v2/selection.so");
  set_prescales("all=2");
  edit_files("v2/selection.so");
  commit_edit();
  filter_files_ = {"v3/selection.so", "v2/selection.so", "v3/selection.so"};
  activate_manager("v3/selection.so");
  EXPECT_EQ(restart_run(), 1);
}

TEST_F(MenuControllerTest, defer_prescale_until_a_new_manager_has_the_reports_of_the_filters) {
  activate_manager("old");
  start_run();
  filter_files_ = {"", "", ""};
  activate_manager("old", 1);
  EXPECT_FALSE(controller_->prepare_command({.kind = Command::kPrescale}));
  filter_files_ = {"old", "old", ""};
  exchange_messages();
  EXPECT_TRUE(controller_->prepare_command({.kind = Command::kPrescale}));
}

TEST_F(MenuControllerTest, inherit_prescale_after_a_recorded_edit_while_all_filters_are_absent) {
  activate_manager("old");
  start_run();
  edit_files("new");
  ASSERT_TRUE(commit_edit());
  filter_files_ = {"", "", ""};
  activate_manager("old", 1);
  pass_report_timeout();
  set_prescales("all=2");
  edit_files("new");
  EXPECT_EQ(restart_run(), 2);
}

TEST_F(MenuControllerTest, inherit_prescale_that_follows_a_recorded_edit) {
  activate_manager("old");
  start_run();
  edit_files("new");
  ASSERT_TRUE(commit_edit());
  filter_files_ = {"old", "", ""};
  activate_manager("old", 1);
  pass_report_timeout();
  set_prescales("all=2");
  edit_files("new");
  EXPECT_EQ(restart_run(), 2);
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

TEST_F(MenuControllerTest, keep_configured_menu_across_managers_with_different_files) {
  activate_manager("new");
  configure_menu("configured");
  activate_manager("old");
  EXPECT_EQ(take_run(), "configured");
  activate_manager("new");
  EXPECT_EQ(take_run(), "configured");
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

TEST_F(MenuControllerTest, load_configured_library_from_its_path_and_not_from_the_filters_own) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v2/selection.so");
  configure_menu("v2/selection.so");
  EXPECT_FALSE(request_.selections.at(0).uses_own_path);
}

TEST_F(MenuControllerTest, adopt_file_whose_library_has_another_directory) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  configure_menu("v2/selection.so");
  activate_manager("v3/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v2/selection.so");
  filter_files_.fill("v3/selection.so");
  exchange_messages();
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v3/selection.so");
}

TEST_F(MenuControllerTest, keep_menu_that_was_configured_before_ledger_version_5) {
  const MenuRequest file = create_request("v1/selection.so");
  ledger_.menus.apply(MenuRecord{0,
                                 {true, file.compute_settings_hash()},
                                 resolve_menu(create_request("configured"), describe_plugin(0))});
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  EXPECT_EQ(take_run(), "configured");
  filter_files_.fill("v2/selection.so");
  activate_manager("v2/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v2/selection.so");
}

TEST_F(MenuControllerTest, refuse_start_if_ledger_version_4_cannot_order_two_releases) {
  edit_directory_during_upgrade();
  EXPECT_THAT(controller_->translate_start({.run = 1, .plugins = "{}"}),
              testing::VariantWith<std::string>(testing::HasSubstr("talvik ctl configure")));
  EXPECT_FALSE(commit_edit());
  configure_menu("v1/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
}

// Expected failure: journal/bugs/new-edit-during-upgrade-is-ignored.md.
TEST_F(MenuControllerTest, follow_edit_of_the_directory_during_the_upgrade) {
  edit_directory_during_upgrade();
  commit_edit();
  const std::string library = ledger_.menus.get_latest_menu().code.library;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(library, "v2/selection.so"), "library");
}

TEST_F(MenuControllerTest, give_next_run_the_version_that_most_filters_report) {
  activate_manager("old");
  take_run();
  versions_ = {"2", "2", "1"};
  exchange_messages();
  EXPECT_EQ(request_.selections.at(0).description_id, describe_plugin(0).compute_id());
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.version, "2");
}

TEST_F(MenuControllerTest, accept_hosts_with_the_library_in_different_directories) {
  filter_files_ = {"a/old.so", "a/old.so", "b/old.so"};
  activate_manager("c/old.so");
  configure_menu("configured");
  activate_manager("d/old.so");
  EXPECT_EQ(take_run(), "configured");
  filter_files_ = {"a/new.so", "a/new.so", "b/new.so"};
  activate_manager("c/new.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "c/new.so");
}

TEST_F(MenuControllerTest, follow_library_of_the_file_to_another_directory) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  take_run();
  filter_files_.fill("v2/selection.so");
  activate_manager("v2/selection.so");
  take_run();
  EXPECT_TRUE(request_.selections.at(0).uses_own_path);
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v2/selection.so");
}

TEST_F(MenuControllerTest, keep_directory_of_open_run_and_start_new_workers_for_the_next) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  start_run();
  filter_files_ = {"v2/selection.so", "v2/selection.so", "v1/selection.so"};
  activate_manager("v2/selection.so");
  EXPECT_FALSE(request_.selections.at(0).uses_own_path);
  EXPECT_NE(request_.selections.at(1).compute_id(), get_first_selection_id());
  commit_records(MenuController::Records{RunStateChange{1, RunState::kStopped}});
  take_run();
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
}

TEST_F(MenuControllerTest, keep_menu_if_only_the_manager_or_only_the_filters_have_a_new_directory) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  take_run();
  activate_manager("v2/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
  configure_menu("configured");
  filter_files_.fill("v3/selection.so");
  exchange_messages();
  EXPECT_EQ(take_run(), "configured");
}

TEST_F(MenuControllerTest, follow_file_after_an_edit_is_reverted) {
  activate_manager("old");
  EXPECT_FALSE(commit_edit());
  configure_menu("configured");
  for (const char* parameters : {"new", "old"}) {
    filter_files_.fill(parameters);
    activate_manager(parameters);
    EXPECT_TRUE(commit_edit());
    EXPECT_FALSE(commit_edit());
  }
  EXPECT_EQ(take_run(), "old");
}

TEST_F(MenuControllerTest, record_no_edit_of_a_stale_host_while_most_filters_are_down) {
  activate_manager("old");
  take_run();
  filter_files_ = {"stale", "", ""};
  activate_manager("stale", 1);
  pass_report_timeout();
  EXPECT_FALSE(commit_edit());
  filter_files_ = {"stale", "old", "old"};
  exchange_messages();
  EXPECT_EQ(take_run(), "old");
}

TEST_F(MenuControllerTest, adopt_no_stale_file_by_a_command_while_most_filters_are_down) {
  activate_manager("old");
  take_run();
  filter_files_ = {"old", "new", "new"};
  activate_manager("new");
  EXPECT_EQ(take_run(), "new");
  filter_files_ = {"old", "", ""};
  activate_manager("old", 1);
  pass_report_timeout();
  const auto is_refusal = testing::VariantWith<std::string>(testing::HasSubstr("stale file"));
  EXPECT_THAT(controller_->translate_start({.run = 3, .plugins = "{}"}), is_refusal);
  EXPECT_THAT(controller_->translate_prescale({.argument = "all=2"}), is_refusal);
  filter_files_ = {"", "newer", ""};  // Its own baseline proves this edit.
  activate_manager("newer");
  pass_report_timeout();
  EXPECT_EQ(take_run(), "newer");
}

TEST_F(MenuControllerTest, count_vote_of_the_filter_that_got_the_last_edit_late) {
  filter_files_.fill("v1/selection.so");
  activate_manager("v1/selection.so");
  take_run();
  filter_files_ = {"v2/selection.so", "v2/selection.so", "v1/selection.so"};
  activate_manager("v2/selection.so");
  ASSERT_TRUE(commit_edit());
  filter_files_[2] = "v2/selection.so";
  exchange_messages();
  commit_edit();
  EXPECT_FALSE(commit_edit());
  filter_files_ = {"v1/selection.so", "v2/selection.so", "v1/selection.so"};
  activate_manager("v1/selection.so");
  take_run();
  EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
}

TEST_F(MenuControllerTest, count_no_retired_filter_against_an_edit) {
  activate_manager("old");
  take_run();
  members_.retired_nodes = {{Role::kFilter, 1}, {Role::kFilter, 2}};
  filter_files_ = {"new", "", ""};
  activate_manager("new");
  EXPECT_TRUE(commit_edit());
}

TEST_F(MenuControllerTest, give_retired_filters_that_still_run_neither_a_vote_nor_events) {
  activate_manager("old");
  take_run();
  members_.retired_nodes = {{Role::kFilter, 1}, {Role::kFilter, 2}};
  filter_files_[0] = "new";
  activate_manager("new");
  EXPECT_EQ(take_run(), "new");
  EXPECT_TRUE(filters_.get_filter(1).is_excluded(Exclusion::kRetired));
  filter_files_[0] = "";
  activate_manager("old", 1);
  pass_report_timeout();
  EXPECT_FALSE(commit_edit());
  members_.retired_nodes.clear();
  exchange_messages();
  EXPECT_FALSE(filters_.get_filter(1).is_excluded(Exclusion::kRetired));
}

TEST_F(MenuControllerTest, keep_prescale_if_manager_missed_an_edit_and_filters_have_another) {
  for (const std::string release : {"v1", "v2", "v3"}) {
    edit_files(release + "/selection.so");
    take_run();
  }
  set_prescales("all=2");
  for (const char* filter_library : {"v4/selection.so", "v2/selection.so"}) {
    filter_files_.fill(filter_library);
    activate_manager("v1/selection.so", 1);
    EXPECT_FALSE(commit_edit());
    take_run();
    EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v3/selection.so");
    EXPECT_EQ(ledger_.menus.run_menu.menu.paths.at(0).prescale, 2);
  }
}

TEST_F(MenuControllerTest, adopt_edit_and_rollback_under_a_standby_with_its_own_directory) {
  uint16_t manager = 0;
  for (const std::string release : {"v1", "v2", "v1", "v3"}) {
    filter_files_.fill(release + "/selection.so");
    manager = 1 - manager;
    const std::string library = std::to_string(manager) + "/" + filter_files_[0];
    activate_manager(library, manager);
    take_run();
    EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, library);
  }
}

TEST_F(MenuControllerTest, adopt_rollback_to_the_directory_of_a_stale_node) {
  for (const char* manager_library : {"v1/selection.so", "v2/selection.so"}) {
    for (const uint16_t next_manager : {0, 1}) {
      ledger_ = {};
      filter_files_ = {"v2/selection.so", "v2/selection.so", "v1/selection.so"};
      activate_manager(manager_library);
      configure_menu("configured");
      filter_files_.fill("v1/selection.so");
      activate_manager("v1/selection.so", next_manager);
      take_run();
      EXPECT_EQ(ledger_.menus.run_menu.menu.code.library, "v1/selection.so");
    }
  }
}

TEST_F(MenuControllerTest, keep_configured_menu_if_a_stale_host_gets_an_earlier_edit) {
  filter_files_ = {"v2/selection.so", "v2/selection.so", "v1/selection.so"};
  activate_manager("v1/selection.so");
  configure_menu("configured");
  filter_files_.fill("v2/selection.so");
  activate_manager("v2/selection.so");
  EXPECT_EQ(take_run(), "configured");
}

TEST_F(MenuControllerTest, keep_configured_menu_after_failover_to_hosts_that_were_absent) {
  filter_files_ = {"a/selection.so", "", ""};
  activate_manager("a/selection.so");
  pass_report_timeout();
  configure_menu("configured");
  for (const char* first_filter : {"a/selection.so", ""}) {
    filter_files_ = {first_filter, "b/selection.so", "b/selection.so"};
    activate_manager("b/selection.so", 1);
    EXPECT_EQ(take_run(), "configured");
  }
}

TEST_F(MenuControllerTest, keep_menu_that_was_configured_while_only_a_stale_filter_was_up) {
  activate_manager("old");
  take_run();
  filter_files_ = {"stale", "", ""};
  pass_report_timeout();
  configure_menu("configured");
  filter_files_ = {"stale", "old", "old"};
  exchange_messages();
  EXPECT_EQ(take_run(), "configured");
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

}  // namespace
}  // namespace talvik
