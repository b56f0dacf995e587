#include "config/sections.h"

namespace talvik {

void read_etcd(TableReader& table, Config& config) {
  EtcdConfig& etcd = config.etcd;
  table.read_text("program", etcd.program);
  table.read_duration("heartbeat_interval", etcd.heartbeat_interval, 1ms, 10s);
  table.read_duration("election_timeout", etcd.election_timeout, 5ms, 50s);
  table.read_duration("resend_interval", etcd.resend_interval, 1ms);
  table.read_duration("request_timeout", etcd.request_timeout, 1ms);
  table.read_duration("stall_timeout", etcd.stall_timeout, 100ms);
  if (etcd.election_timeout < 5 * etcd.heartbeat_interval) {
    table.fail("election_timeout", "must be at least 5 times etcd.heartbeat_interval");
  }
}

}  // namespace talvik
