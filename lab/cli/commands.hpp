// The subcommands of pomona-lab. Each throws LabError for a failure that has an exit code of its own.
#pragma once

#include "lab/cluster/local_cluster.hpp"

namespace pomona::lab {

// An empty path writes no report.
struct ReportPaths {
  std::string json;
  std::string html;
};

ExitCode run_scenario(const LabOptions& options, const ReportPaths& report_paths);

// `up`: returns once a background process has the lab running.
ExitCode start_lab(const LabOptions& options);

ExitCode send_fault(const std::filesystem::path& state_directory, const Fault& fault);

// `down`: returns once nothing of the lab is left but the files in `state_directory`.
ExitCode stop_lab(const std::filesystem::path& state_directory);

// Prints each node of the scenario with its machine and addresses.
ExitCode print_plan(const LabOptions& options);

[[noreturn]] void run_node(NodeType type, const std::filesystem::path& state_directory, std::uint32_t index);

// Returns the result of `command`. If it throws, passes the message to `report_error` and returns the exit code.
ExitCode catch_errors(const std::function<ExitCode()>& command,
                      const std::function<void(ExitCode, const std::string&)>& report_error);

}  // namespace pomona::lab
