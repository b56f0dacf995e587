#pragma once

#include <memory>

#include "etcd/etcd_endpoints.h"
#include "ledger/outcome_log.h"
#include "runtime/event_loop.h"

namespace talvik {

/// Returns the outcome log in the etcd members of `settings`. It does not wait for a connection.
/// Callbacks run on `loop`, within `etcd.request_timeout`; none runs after the log's destruction.
/// Create, call and destroy the log on the thread of `loop`, which must outlive it.
std::unique_ptr<OutcomeLog> create_etcd_log(const EtcdSettings& settings, EventLoop& loop);

}  // namespace talvik
