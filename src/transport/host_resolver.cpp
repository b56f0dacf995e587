#include "transport/host_resolver.h"

#include <arpa/inet.h>
#include "base/log.h"

#include <thread>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kMinLookupInterval = 1s;

}  // namespace

std::optional<sockaddr_in> HostResolver::find_address(const Endpoint& endpoint, Time now) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
  if (inet_pton(AF_INET, endpoint.host.c_str(), &address.sin_addr) == 1) return address;
  collect_results(now);
  const Host& host = hosts_[endpoint.host];
  if (now >= host.next_lookup_time) requested_hosts_.insert(endpoint.host);
  if (!pending_results_.valid() && !requested_hosts_.empty()) start_lookups();
  if (!host.result.address) return std::nullopt;
  address.sin_addr = *host.result.address;
  return address;
}

void HostResolver::collect_results(Time now) {
  if (!pending_results_.valid() || pending_results_.wait_for(0s) != std::future_status::ready) {
    return;
  }
  for (const auto& [name, result] : pending_results_.get()) {
    Host& host = hosts_[name];
    if (!result.address && result.error != host.result.error) spdlog::warn("{}", result.error);
    host = {{result.address ? result.address : host.result.address, result.error},
            now + kMinLookupInterval};
    requested_hosts_.erase(name);
  }
}

void HostResolver::start_lookups() {
  std::packaged_task<Results()> task([lookup = lookup_, names = requested_hosts_] {
    Results results;
    for (const std::string& name : names) {
      try {
        results[name].address = lookup({name, 0}).sin_addr;
      } catch (const std::runtime_error& error) {
        results[name].error = error.what();
      }
    }
    return results;
  });
  std::future<Results> results = task.get_future();
  try {
    // getaddrinfo cannot be cancelled, and the node's exit must not wait for it.
    std::thread(std::move(task)).detach();
    pending_results_ = std::move(results);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start the thread that resolves hosts: {}", error.what());
  }
}

}  // namespace talvik
