#include "roles/manager/menu_controller.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

constexpr uint16_t kFilterCount = 3;

MenuRequest create_request(const std::string& parameters) { return {{.parameters = parameters}}; }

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

  void activate_manager(const std::string& file_parameters) {
    manager_file_ = create_request(file_parameters);
    controller_.emplace(manager_file_, ledger_, filters_, *this, 1, Time());
    exchange_messages();
  }

  void exchange_messages() {
    for (int round = 0; round < 3; ++round) {
      for (uint16_t filter = 0; filter < kFilterCount; ++filter) send_status(filter);
      if (asked_filter_) {
        ASSERT_TRUE(controller_->handle_description(describe_plugin(*asked_filter_)));
      }
      controller_->update(1, Time());
    }
  }

  SelectionDescription describe_plugin(uint16_t filter) const {
    return {"test", versions_[filter], {"all"}};
  }

  void send_status(uint16_t filter) {
    const MenuRequest file = create_request(filter_files_[filter]);
    SelectionStatus status{file.compute_settings_hash(), file.code.compute_id()};
    for (const RequestedSelection& selection : request_.selections) {
      status.selections.push_back({selection.code.compute_id(), SelectionState::kReady,
                                   describe_plugin(filter).compute_id()});
    }
    controller_->handle_status(filter, status);
    filters_.handle_status(filter, {}, Time());
  }

  void commit_records(const MenuController::Translation& translation) {
    ledger_.apply_entry({.records = std::get<MenuController::Records>(translation)}, {});
    exchange_messages();
  }

  void configure_menu(const std::string& parameters) {
    const Command command{.kind = Command::kConfigure, .menu = create_request(parameters)};
    EXPECT_FALSE(controller_->prepare_command(command));
    exchange_messages();
    ASSERT_TRUE(controller_->prepare_command(command));
    commit_records(controller_->translate_configure(command));
    controller_->clear_candidate();
  }

  void start_run() {
    commit_records(controller_->translate_start({.run = ledger_.run + 1, .plugins = "{}"}));
  }

  /// Returns the parameters of the run.
  std::string take_run() {
    start_run();
    commit_records(MenuController::Records{RunStateChange{ledger_.run, RunState::kStopped}});
    return ledger_.menus.run_menu.menu.code.parameters;
  }

  std::array<std::string, kFilterCount> filter_files_{"old", "old", "old"};
  std::array<std::string, kFilterCount> versions_{"1", "1", "1"};
  MenuRequest manager_file_;
  LedgerState ledger_;
  FilterPool filters_{kFilterCount};
  std::optional<MenuController> controller_;
  SelectionRequest request_;
  std::optional<uint16_t> asked_filter_;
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

}  // namespace
}  // namespace talvik
