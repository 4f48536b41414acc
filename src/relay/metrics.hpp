// Prometheus metrics (docs/monitoring.md). They are built from copies of each thread's plain counters at scrape time.
#pragma once

#include "control/status.hpp"
#include "dataplane/counters.hpp"
#include "failover/status.hpp"
#include "ng/service.hpp"
#include "port/port.hpp"
#include "records/counters.hpp"
#include "relay/request_queue.hpp"
#include "replication/journal.hpp"

namespace pomona::relay {

struct MetricSources {
  GroupId group{};
  failover::Status failover;
  control::Status control;
  RequestCounters requests;
  dataplane::Counters dataplane;
  port::PortCounters port;
  ng::Counters ng;
  replication::JournalStatus journal;
  records::Counters records;
  failover::Member self;
  // Unix time; 0 without TLS.
  std::int64_t certificate_expiry_time_s = 0;
};

std::string format_metrics(const MetricSources& sources);

}  // namespace pomona::relay
