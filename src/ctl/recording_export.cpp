#include "ctl/recording_export.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <cstring>
#include <optional>
#include <thread>

#include "common/result.hpp"
#include "common/time.hpp"
#include "ctl/views.hpp"

namespace pomona::ctl {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr const char* kEngineProgram = "pomona-engine";
// Exceeds the time that an engine takes to write a packet, or to finish a file after the hang-up.
constexpr Duration kWriteDelay = 1s;

// The names of parts are unique, so any directory that has one has the right one.
std::optional<fs::path> find_part(const json::value& part, const ExportOptions& options) {
  const fs::path path(std::string_view(part.at("path").as_string()));
  const fs::path engine_name = fs::path(std::string_view(part.at("engine").as_string())).filename();
  std::vector<fs::path> candidates;
  for (const fs::path& directory : options.directories) {
    for (const fs::path& parent : {directory, directory / engine_name}) {
      candidates.insert(candidates.end(), {parent / path.filename(), parent / "pcaps" / path.filename()});
    }
  }
  candidates.push_back(path);
  const auto found = std::ranges::find_if(candidates, [](const fs::path& candidate) {
    std::error_code ignored;
    return fs::is_regular_file(candidate, ignored);
  });
  return found != candidates.end() ? std::optional(fs::absolute(*found)) : std::nullopt;
}

// Prefers the engine that is installed beside this program.
void run_engine(std::vector<std::string> arguments) {
  const fs::path sibling = fs::read_symlink("/proc/self/exe").replace_filename(kEngineProgram);
  std::string program = fs::exists(sibling) ? sibling.string() : kEngineProgram;
  std::vector<char*> pointers{program.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  pid_t pid = 0;
  if (const int error = posix_spawnp(&pid, program.c_str(), nullptr, nullptr, pointers.data(), environ); error != 0) {
    throw std::runtime_error(fmt::format("cannot run {}, which decodes recordings; install its package: {}",
                                         kEngineProgram, std::strerror(error)));
  }
  int status = 0;
  if (waitpid(pid, &status, 0) != pid || status != 0) throw std::runtime_error("the recording was not exported");
}

}  // namespace

void export_recording(const json::value& call, const ExportOptions& options) {
  const json::array parts = get_optional_array(call, "recordings");
  if (parts.empty()) throw std::runtime_error(fmt::format("call {} has no recording", json::serialize(call.at("id"))));
  std::vector<fs::path> paths;
  std::string missing_parts;
  for (const json::value& part : parts) {
    if (const std::optional<fs::path> path = find_part(part, options)) {
      paths.push_back(*path);
    } else {
      missing_parts +=
          fmt::format("\n  {} on {}", json::serialize(part.at("path")), json::serialize(part.at("engine")));
    }
  }
  if (paths.empty() || (!missing_parts.empty() && !options.allows_missing_audio)) {
    throw std::runtime_error("copy these parts to this host and pass --directory, or pass --allow-missing:" +
                             missing_parts);
  }
  if (!missing_parts.empty()) fmt::print(stderr, "missing parts:{}\n", missing_parts);
  const auto is_recent = [](const fs::path& path) {
    return fs::last_write_time(path) + kWriteDelay > fs::file_time_type::clock::now();
  };
  if (std::ranges::any_of(paths, is_recent) || !call.as_object().contains("end_time"))
    std::this_thread::sleep_for(kWriteDelay);

  // With "=", a client's text cannot be taken for an option.
  std::vector<std::string> arguments{"export-recording",
                                     fmt::format("--channels={}", call.at("legs").as_array().size()),
                                     fmt::format("--title={}", std::string_view(call.at("id").as_string()))};
  for (const char* pointer : {"/metadata", "/service/engine_parameters"}) {
    json::error_code error;
    const json::value* metadata = call.find_pointer(pointer, error);
    if (metadata != nullptr && *metadata != "")
      arguments.push_back(fmt::format("--comment={}", std::string_view(metadata->as_string())));
  }
  if (options.allows_missing_audio) arguments.emplace_back("--allow-missing");
  arguments.push_back(fs::absolute(options.output_path));
  arguments.insert(arguments.end(), paths.begin(), paths.end());
  run_engine(std::move(arguments));
}

}  // namespace pomona::ctl
