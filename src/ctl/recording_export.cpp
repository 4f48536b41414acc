#include "ctl/recording_export.hpp"

#include <absl/time/clock.h>

#include <boost/json/serialize.hpp>
#include <optional>
#include <thread>

#include "common/identifiers.hpp"
#include "common/program.hpp"
#include "common/time.hpp"
#include "ctl/views.hpp"

namespace pomona::ctl {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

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

// Returns nothing for a call in progress.
std::optional<absl::Time> find_end_time(const json::value& call) {
  const json::value* text = call.as_object().if_contains("end_time");
  absl::Time time;
  if (text == nullptr || !absl::ParseTime(absl::RFC3339_full, text->as_string().c_str(), &time, nullptr))
    return std::nullopt;
  return time;
}

}  // namespace

void export_recording(const json::value& call, const ExportOptions& options) {
  const json::array parts = get_optional_array(call, "recordings");
  if (const json::value* warning = call.as_object().if_contains("warning"))
    fmt::print(stderr, "warning: {}\n", std::string_view(warning->as_string()));
  if (call.as_object().contains("recording_incomplete")) {
    constexpr std::string_view kProblem =
        "an engine could not write some packets, or the call has more parts than it can list";
    if (!options.allows_missing_audio)
      throw std::runtime_error(
          fmt::format("audio would be missing; pass --allow-missing to export the rest: {}", kProblem));
    fmt::print(stderr, "missing: {}\n", kProblem);
  }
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
  std::optional<absl::Time> end_time = find_end_time(call);
  if (std::ranges::any_of(paths, is_recent) || !end_time || *end_time + absl::FromChrono(kWriteDelay) > absl::Now())
    std::this_thread::sleep_for(kWriteDelay);
  // The last part of a stopped recording must be finished, although the call goes on.
  if (!end_time && call.at("service").at("record") == false) end_time = absl::Now();

  // With "=", a client's text cannot be taken for an option.
  std::vector<std::string> arguments{
      "export-recording", fmt::format("--channels={}", std::min(call.at("legs").as_array().size(), kMaxLegCount)),
      fmt::format("--title={}", std::string_view(call.at("id").as_string()))};
  for (const char* pointer : {"/metadata", "/service/engine_parameters"}) {
    json::error_code error;
    const json::value* metadata = call.find_pointer(pointer, error);
    if (metadata != nullptr && *metadata != "")
      arguments.push_back(fmt::format("--comment={}", std::string_view(metadata->as_string())));
  }
  if (end_time) arguments.push_back(fmt::format("--end-time-ms={}", absl::ToUnixMillis(*end_time)));
  if (options.allows_missing_audio) arguments.emplace_back("--allow-missing");
  arguments.push_back(fs::absolute(options.output_path));
  arguments.insert(arguments.end(), paths.begin(), paths.end());
  const Result<bool> has_succeeded = run_program("pomona-engine", std::move(arguments));
  if (!has_succeeded) {
    throw std::runtime_error(has_succeeded.error() + "; it decodes recordings, so install its package");
  }
  if (!*has_succeeded) throw std::runtime_error("the recording was not exported");
}

}  // namespace pomona::ctl
