#pragma once

#include "lab/node/run_log.hpp"
#include "lab/verdict/report.hpp"

namespace pomona::lab {

// Checks every promise against the RecordStore contents of the borders, engines and segments in `log`.
Report judge_run(const ClusterPlan& plan, const RunLog& log);

}  // namespace pomona::lab
