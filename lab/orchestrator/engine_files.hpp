#pragma once

#include "lab/node/run_log.hpp"

namespace pomona::lab {

// Adds the session logs and recordings of pomona-engine to `log`. The engines must be stopped, and on this machine.
void read_engine_files(const ClusterPlan& plan, RunLog& log);

}  // namespace pomona::lab
