#pragma once

#include <memory>

#include "cli/cluster_options.h"
#include "service/control/client.h"

namespace talvik {

/// Reads from the API of a cluster, or tells that its files have to be read instead.
class ClusterQuery {
 public:
  explicit ClusterQuery(const ClusterOptions& options);

  /// True if the options name the data directory of a cluster that is not running.
  /// Nothing can be fetched then.
  bool is_offline() const { return client_ == nullptr; }
  /// Returns the body of GET `path`. Throws InputError if the request is invalid, and
  /// std::runtime_error for any other failure.
  std::string fetch_resource(const std::string& path);
  /// Like fetch_resource, but repeats an unconfirmed answer's request for half of the timeout.
  std::string fetch_list(const std::string& path);
  /// True if a list came from a manager that may have been replaced.
  bool has_unconfirmed_list() const { return has_unconfirmed_list_; }

 private:
  std::unique_ptr<ControlClient> client_;
  Duration timeout_;
  bool is_last_answer_unconfirmed_ = false;
  bool has_unconfirmed_list_ = false;
};

}  // namespace talvik
