#include "node/mount_checker.h"

#include <utility>

#include "base/file_replacement.h"
#include "base/log.h"
#include "wire/manager_messages.h"

namespace talvik {

MountChecker::MountChecker(Node& role, Transport& transport, DataServer& server,
                           const std::filesystem::path& directory, std::unique_ptr<DiskQueue> queue,
                           std::function<void()> on_result)
    : role_(role),
      transport_(transport),
      server_(server),
      directory_(directory),
      queue_(std::move(queue)),
      report_(server.get_mount_report()),
      has_result_(server.has_missing_mount()),
      on_result_(std::move(on_result)) {
  if (has_result_) on_result_();
}

bool MountChecker::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role != Role::kManager) return role_.handle_message(frame, now);
  if (frame.type == MountResult::kType)
    return dispatch_message<MountResult>(frame, [&](const auto& result) { handle_result(result); });
  if (frame.type == ManagerStatus::kType && !has_result_) transport_.send(frame.peer, report_);
  return role_.handle_message(frame, now);
}

void MountChecker::handle_result(const MountResult& result) {
  if (std::exchange(has_result_, true)) return;
  if (result.missing_mount_point) {
    server_.finish_mount_check(describe_missing_mount(*result.missing_mount_point, directory_));
    return on_result_();
  }
  server_.finish_mount_check(std::nullopt);
  on_result_();
  if (report_.mount_points == report_.previous_mount_points) return;
  const std::string text = report_.format_mount_list();
  queue_->submit(
      [text](FileSystem& disk) { replace_file(disk, kMountListName, view_text(text)); },
      [path = (directory_ / kMountListName).string()](std::error_code error, Time /*now*/) {
        if (error) spdlog::warn("cannot write {}: {}", path, error.message());
      });
}

}  // namespace talvik
