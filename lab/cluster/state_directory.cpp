#include "lab/cluster/state_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "config/reader.hpp"
#include "lab/channel/messages.hpp"
#include "lab/cluster/errors.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/process.hpp"
#include "lab/scenario/reader.hpp"

namespace pomona::lab {
namespace {

constexpr std::string_view kScenarioFileName = "lab-scenario.toml";
constexpr std::string_view kSettingsFileName = "lab-settings.json";

port::Descriptor open_lock_file(const std::filesystem::path& state_directory) {
  // open() reports a failure to create the directory.
  std::error_code ignored;
  std::filesystem::create_directories(state_directory, ignored);
  port::Descriptor file(::open((state_directory / "lab.lock").c_str(), O_RDWR | O_CREAT, 0600));
  if (file.get() >= 0) return file;
  throw_error(ExitCode::bad_input, "--state-dir: cannot use {:?}: {}", state_directory.string(), std::strerror(errno));
}

}  // namespace

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  ::close(check_system_call(::mkstemp(temporary_path.data()), "create " + path.string()));
  if (!(std::ofstream(temporary_path) << content << std::flush))
    throw_error(ExitCode::failure, "cannot write {}", path.string());
  std::filesystem::rename(temporary_path, path);
}

void write_state_directory(const ClusterPlan& plan, std::string_view scenario_text) {
  const std::filesystem::path& directory = plan.state_directory;
  for (const auto& subdirectory : {directory / "logs", plan.get_prompt_directory(), plan.get_recording_directory()}) {
    std::filesystem::create_directories(subdirectory);
  }
  // A new lab starts from epoch 1, with no port attached.
  for (const GroupPlan& group : plan.groups) {
    for (const char* suffix : {"-guard.toml", "-attachments.txt"})
      std::filesystem::remove(directory / (group.segment.name + suffix));
  }
  write_private_file(directory / kScenarioFileName, scenario_text);
  write_private_file(directory / kSettingsFileName, encode_json(plan.settings));
  write_private_file(directory / "cluster.secret", plan.settings.cluster_secret);
  write_private_file(directory / "api.token", plan.settings.api_token);
}

ClusterPlan load_plan(const std::filesystem::path& state_directory) {
  const auto settings_text = config::load_file(state_directory / kSettingsFileName);
  if (!settings_text)
    throw_error(ExitCode::bad_input, "--state-dir: no lab was started there: {}", settings_text.error());
  const std::filesystem::path scenario_path = state_directory / kScenarioFileName;
  Scenario scenario = require_valid(parse_scenario(require_valid(config::load_file(scenario_path)), scenario_path));
  return require_valid(make_plan(std::move(scenario), decode_json<LabSettings>(*settings_text), state_directory));
}

StateDirectoryLock::StateDirectoryLock(const std::filesystem::path& state_directory)
    : descriptor_(open_lock_file(state_directory)) {}

bool StateDirectoryLock::try_lock() const { return ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0; }

}  // namespace pomona::lab
