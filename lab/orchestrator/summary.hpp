// The two renderings of a run's result.
#pragma once

#include "lab/orchestrator/statistics.hpp"
#include "lab/verdict/report.hpp"

namespace pomona::lab {

// Returns tables of each promise with its verdict, the worst gap per fault, and the run's figures.
std::string format_summary(const Report& report, const ClusterStatistics& statistics);

std::string format_json_report(const Report& report, const ClusterStatistics& statistics);

}  // namespace pomona::lab
