#include "cli/cluster_query.h"

#include "base/system.h"
#include "config/copied_directory.h"
#include "config/load.h"
#include "deploy/data_directory.h"
#include "http/client.h"

namespace talvik {
namespace {

constexpr Duration kProbeTimeout = 300ms;

// The files of a running cluster lag behind its ledger, or are on other hosts. Reading files needs
// neither the credentials nor a cluster file that this release could run.
bool is_offline_directory(const std::filesystem::path& directory) {
  if (directory.empty()) return false;
  const std::filesystem::path path = directory / "cluster.toml";
  const Config recorded = parse_recorded_config(read_text_file(path, "the configuration"), path);
  return is_copied_directory(directory, recorded) ||
         get_directory_state(directory) == DirectoryState::kStopped;
}

}  // namespace

ClusterQuery::ClusterQuery(const ClusterOptions& options) : timeout_(options.get_timeout()) {
  const std::filesystem::path& directory = options.get_data_directory();
  if (is_offline_directory(directory)) return;
  client_ = std::make_unique<ControlClient>(options.load_cluster());
  if (!directory.empty() && get_directory_state(directory) == DirectoryState::kUnknown &&
      !client_->get_status(kProbeTimeout)) {
    client_.reset();
  }
}

std::string ClusterQuery::fetch_resource(const std::string& path) {
  std::optional<ApiResponse> response = client_->get_resource(path, timeout_);
  if (!response) throw std::runtime_error(client_->describe_failure());
  is_last_answer_unconfirmed_ = response->is_unconfirmed;
  if (response->status == 200) return std::move(response->body);
  const std::string message = get_error_message(response->status, response->body);
  if (response->status < 500) throw InputError(message);
  throw std::runtime_error(message);
}

std::string ClusterQuery::fetch_list(const std::string& path) {
  const Time deadline = get_monotonic_time() + timeout_ / 2;
  std::string body = fetch_resource(path);
  // The manager itself waits for a confirmation before it answers without one.
  while (is_last_answer_unconfirmed_ && !has_unconfirmed_list_ && get_monotonic_time() < deadline)
    body = fetch_resource(path);
  has_unconfirmed_list_ |= is_last_answer_unconfirmed_;
  return body;
}

}  // namespace talvik
