#pragma once

#include <netinet/in.h>

#include <functional>
#include <future>
#include <map>
#include <set>

#include "config/config.h"

namespace talvik {

/// Resolves the hosts of peers without blocking its caller. It is not thread-safe.
class HostResolver {
 public:
  /// Runs on another thread, and throws std::runtime_error if it finds no address.
  using Lookup = std::function<sockaddr_in(const Endpoint&)>;

  explicit HostResolver(Lookup lookup) : lookup_(std::move(lookup)) {}

  /// Returns the last known address of `endpoint`, and requests a new lookup unless the host is a
  /// literal address. Lookups start within these calls, so call it again until a dial succeeds.
  std::optional<sockaddr_in> find_address(const Endpoint& endpoint, Time now);
  /// No lookup of `host`, which `find_address` has seen, starts before this time.
  Time get_next_lookup_time(const std::string& host) const {
    return hosts_.at(host).next_lookup_time;
  }

 private:
  struct Result {
    std::optional<in_addr> address;
    std::string error;
  };
  struct Host {
    Result result;
    Time next_lookup_time;
  };
  using Results = std::map<std::string, Result>;

  void collect_results(Time now);
  void start_lookups();

  Lookup lookup_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> requested_hosts_;
  std::future<Results> pending_results_;
};

}  // namespace talvik
