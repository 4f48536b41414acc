// The renderings of a run's result.
#pragma once

#include "lab/orchestrator/statistics.hpp"
#include "lab/verdict/report.hpp"

namespace pomona::lab {

// Returns tables of each promise with its verdict, the worst gap per fault, and the run's figures.
std::string format_summary(const Report& report, const ClusterStatistics& statistics);

std::string format_json_report(const Report& report, const ClusterStatistics& statistics);

// Returns a self-contained page with the verdicts, and plots of the whole run and of each fault.
std::string format_html_report(std::string_view title, std::string_view description, const Report& report,
                               const ClusterStatistics& statistics);

}  // namespace pomona::lab
