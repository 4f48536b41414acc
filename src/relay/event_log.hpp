// Log lines for what the state machines report (docs/monitoring.md).
#pragma once

#include "control/status.hpp"
#include "failover/status.hpp"

namespace pomona::relay {

void log_event(const control::Event& event);
void log_notice(const failover::Notice& notice);

}  // namespace pomona::relay
