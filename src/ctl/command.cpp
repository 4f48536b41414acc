#include "ctl/command.hpp"

#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>
#include <thread>

#include "ctl/api_client.hpp"
#include "ctl/call_lookup.hpp"
#include "ctl/fleet.hpp"
#include "ctl/readiness.hpp"
#include "ctl/recording_export.hpp"
#include "ctl/views.hpp"

namespace pomona::ctl {
namespace {

namespace json = boost::json;

constexpr std::size_t kPageSize = 1000;
constexpr Duration kPollInterval = 100ms;
// `pomona join` writes it on a relay's host.
constexpr const char* kClientFilePath = "/etc/pomona/ctl.toml";

struct Options {
  ClientOptions client;
  bool prints_json = false;
  // The call, engine, relay or address that the subcommand names.
  std::string subject;
  std::size_t max_call_count = SIZE_MAX;
  ReadinessOptions readiness;
  ExportOptions recording;
  bool waits = false;
  bool is_confirmed = false;
  bool covers_fleet = false;
};

struct Output {
  // Printed with --json.
  json::value document;
  std::string text;
  // If set, the command fails with it after it has printed its output.
  std::string error;
};

using Action = Output (*)(const Options&);

Output fetch_resource(const Options& options, const std::string& target,
                      std::string (*format_text)(const json::value&)) {
  const json::value document = ApiClient(options.client).send_request("GET", target);
  return {document, format_text(document)};
}

std::string make_query(std::string_view key, std::string_view value) {
  return value.empty() ? "" : fmt::format("?{}={}", key, encode_url_component(value));
}

Output show_status(const Options& options) {
  if (!options.covers_fleet) return fetch_resource(options, "/v1/status", format_status);
  Output output{json::object{{"groups", json::array()}}};
  const auto fetch_status = [](ApiClient client) { return client.fetch_active_status(); };
  for (const auto& [group, status] : query_groups(ApiClient(options.client), fetch_status)) {
    json::object entry{{"group", group}};
    if (status) {
      entry["status"] = *status;
    } else {
      entry["error"] = status.error();
      output.error = "not every group has answered";
    }
    output.document.at("groups").get_array().emplace_back(std::move(entry));
  }
  output.text = format_fleet(output.document);
  return output;
}

Output list_engines(const Options& options) { return fetch_resource(options, "/v1/engines", format_engines); }

Output list_groups(const Options& options) {
  Output output = fetch_resource(options, "/v1/groups" + make_query("address", options.subject), format_groups);
  if (output.document.at("groups").as_array().empty())
    throw std::runtime_error(fmt::format("no group owns the address {}", options.subject));
  return output;
}

Output show_call(const Options& options) {
  const json::value call = find_call(options.client, options.subject);
  return {call, format_call(call)};
}

Output export_call_recording(const Options& options) {
  export_recording(find_call(options.client, options.subject), options.recording);
  return {json::object{{"result", "ok"}}, fmt::format("Wrote {:?}.\n", options.recording.output_path.string())};
}

Output list_calls(const Options& options) {
  ApiClient client(options.client);
  Output output{json::object{{"calls", json::array()}}};
  json::array& calls = output.document.at("calls").get_array();
  for (json::value cursor = 0; !cursor.is_null() && calls.size() < options.max_call_count;) {
    const std::size_t limit = std::min(kPageSize, options.max_call_count - calls.size());
    json::value page =
        client.send_request("GET", fmt::format("/v1/calls?limit={}&cursor={}", limit, json::serialize(cursor)));
    std::ranges::move(page.at("calls").as_array(), std::back_inserter(calls));
    cursor = page.at("next_cursor");
  }
  if (!options.prints_json) output.text = format_calls(output.document);
  return output;
}

Output delete_call(const Options& options) {
  ApiClient(options.client).send_request("DELETE", "/v1/calls/" + encode_url_component(options.subject));
  return {json::object{{"result", "ok"}}, fmt::format("Deleted call {:?}.\n", options.subject)};
}

// Polls the active's status until `check_status` accepts it, and returns it. Throws the last error on timeout.
json::value wait_for_status(const Options& options, const std::function<Result<>(const json::value&)>& check_status) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(options.client.timeout_s);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<> result;
    try {
      ApiClient client(options.client);
      json::value status = client.fetch_active_status();
      result = check_status(status);
      if (result) return status;
    } catch (const std::runtime_error& error) {
      result = make_error("{}", error.what());
    }
    if (Clock::now() >= deadline) {
      throw std::runtime_error(fmt::format("timeout after {} s: {}", options.client.timeout_s, result.error()));
    }
  }
}

Output wait_for_readiness(const Options& options) {
  return {wait_for_status(options, std::bind_front(check_readiness, options.readiness)), "The group is ready.\n"};
}

Result<> check_drained(const std::string& name, const json::value& status) {
  for (const json::value& engine : status.at("engines").as_array()) {
    if (engine.at("name").as_string() == name && engine.at("call_count") != 0) {
      return make_error("engine {:?} still has {} calls", name, json::serialize(engine.at("call_count")));
    }
  }
  return {};
}

Output drain_engine(const Options& options) {
  const json::value document =
      ApiClient(options.client)
          .send_request("POST", fmt::format("/v1/engines/{}/drain", encode_url_component(options.subject)));
  if (!options.waits) {
    return {document, fmt::format("Engine {:?} is draining. `pomona ctl engines list` shows its remaining calls.\n",
                                  options.subject)};
  }
  wait_for_status(options, std::bind_front(check_drained, options.subject));
  return {document, fmt::format("Engine {:?} has no calls of this group.\n", options.subject)};
}

Output resume_engine(const Options& options) {
  return {ApiClient(options.client)
              .send_request("POST", fmt::format("/v1/engines/{}/resume", encode_url_component(options.subject))),
          fmt::format("Engine {:?} is no longer draining.\n", options.subject)};
}

Output request_switchover(const Options& options) {
  ApiClient client(options.client);
  if (client.fetch_active_status().at("name").as_string() == options.subject) {
    return {json::object{{"result", "ok"}}, fmt::format("Relay {:?} is already active.\n", options.subject)};
  }
  const json::value document = client.send_request("POST", "/v1/switchover" + make_query("to", options.subject));
  const json::value status = wait_for_status(options, [](const json::value&) { return Result<>(); });
  return {document, fmt::format("Relay {:?} is now active.\n", std::string_view(status.at("active").as_string()))};
}

Output recover_group(const Options& options) {
  if (!options.is_confirmed) {
    throw std::runtime_error(
        "recovery can make two relays active if the silent voters still run; pass --yes once their hosts are off");
  }
  ApiClient client(options.client);
  // A relay that is cut off, or has another secret, cannot tell that the rest of its group still runs.
  if (const json::value status = client.send_request("GET", "/v1/status"); status.at("role") == "table_lost") {
    for (const json::value& relay : get_optional_array(status, "relays")) {
      if (relay.at("name") == status.at("name") || !client.is_relay_healthy(relay.at("api_url").as_string())) continue;
      throw std::runtime_error(fmt::format("{} is healthy, so the group still has an active; repair {} instead",
                                           json::serialize(relay.at("name")), json::serialize(status.at("name"))));
    }
  }
  return {client.send_request("POST", "/v1/recover"), "The group continues without its silent voters.\n"};
}

Output declare_group_gone(const Options& options) {
  if (!options.is_confirmed) {
    throw std::runtime_error(
        "a group that still runs would send audio to other calls; pass --hosts-are-stopped once its relays are off");
  }
  return {ApiClient(options.client)
              .send_request("POST", fmt::format("/v1/groups/{}/gone", encode_url_component(options.subject))),
          fmt::format("Group {} is gone. The other groups take over its endpoints and prefixes.\n", options.subject)};
}

void add_common_options(CLI::App& ctl, Options& options) {
  ClientOptions& client = options.client;
  ctl.add_option("--url", client.urls, "API URL of a relay of the group, or several with commas")
      ->envname("POMONA_URL")
      ->capture_default_str();
  ctl.add_option("--token-file", client.token_file, "File that holds the API token")->envname("POMONA_TOKEN_FILE");
  ctl.add_option("--token", client.token, "API token; prefer the variable, which other users cannot read")
      ->envname("POMONA_TOKEN");
  ctl.add_option("--ca-file", client.ca_file, "PEM certificates to trust instead of the system's")
      ->envname("POMONA_CA_FILE");
  ctl.add_option("--timeout-s", client.timeout_s, "Timeout of each request, and of waiting")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  ctl.add_flag("--json", options.prints_json, "Print JSON instead of tables");
}

}  // namespace

void add_ctl_command(CLI::App& app, std::ostream& output) {
  const auto options = std::make_shared<Options>();
  const auto add_action = [&](CLI::App* parent, const char* name, const char* description, Action action) {
    return parent->add_subcommand(name, description)->callback([options, action, &output] {
      options->client = apply_client_file(options->client, kClientFilePath);
      const Output result = action(*options);
      output << (options->prints_json ? json::serialize(result.document) + '\n' : result.text);
      if (!result.error.empty()) throw std::runtime_error(result.error);
    });
  };
  // Subcommands inherit fallthrough, so the common options may follow them.
  CLI::App* ctl = app.add_subcommand("ctl", "Inspect and operate a relay group")->require_subcommand(1)->fallthrough();
  add_common_options(*ctl, *options);
  add_action(ctl, "status", "Show the relay's role, its group and recent failovers", show_status)
      ->add_flag("--fleet", options->covers_fleet, "Show one row for each group instead");
  CLI::App* wait =
      add_action(ctl, "wait", "Wait until the group has an active, standbys, voters and engines", wait_for_readiness);
  wait->add_option("--standbys", options->readiness.min_standby_count, "Minimum number of confirmed standbys")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();
  wait->add_option("--voters", options->readiness.min_voter_count, "Minimum number of relays and witnesses that vote")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();
  wait->add_option("--max-voters", options->readiness.max_voter_count, "Their maximum number, after a removal")
      ->check(CLI::Range(1, 255));
  wait->add_option("--engines", options->readiness.min_engine_count, "Minimum number of engines that are up")
      ->check(CLI::Range(0, 65535))
      ->capture_default_str();
  wait->add_option("--feature-level", options->readiness.min_feature_level, "Minimum feature level of the group")
      ->check(CLI::Range(0, 255))
      ->capture_default_str();

  CLI::App* calls = ctl->add_subcommand("calls", "List, show and delete calls")->require_subcommand(1);
  add_action(calls, "list", "List calls", list_calls)
      ->add_option("--limit", options->max_call_count, "Maximum number of calls")
      ->check(CLI::PositiveNumber);
  add_action(calls, "show", "Show a call in progress or ended, with the quality of each direction", show_call)
      ->add_option("id", options->subject, "Call identifier")
      ->required();
  add_action(calls, "delete", "End a call", delete_call)
      ->add_option("id", options->subject, "Call identifier")
      ->required();

  CLI::App* recording =
      add_action(ctl->add_subcommand("recordings", "Export recordings")->require_subcommand(1), "export",
                 "Join a call's recording into one WAV file, with a channel per party", export_call_recording);
  recording->add_option("id", options->subject, "Call identifier")->required();
  recording->add_option("file", options->recording.output_path, "The WAV file to write")->required();
  recording
      ->add_option("--directory", options->recording.directories,
                   "Where the engines' files are on this host; may be repeated")
      ->allow_extra_args(false)
      ->check(CLI::ExistingDirectory);
  recording->add_flag("--allow-missing", options->recording.allows_missing_audio,
                      "Leave silence for a part or codec that cannot be read");

  CLI::App* engines = ctl->add_subcommand("engines", "List, drain and resume engines")->require_subcommand(1);
  add_action(engines, "list", "List engines and their load", list_engines);
  CLI::App* drain =
      add_action(engines, "drain", "Move an engine's calls to other engines and give it no new ones", drain_engine);
  drain->add_option("name", options->subject, "Engine name")->required();
  drain->add_flag("--wait", options->waits, "Return once the engine has no calls");
  add_action(engines, "resume", "Give calls to a drained engine again", resume_engine)
      ->add_option("name", options->subject, "Engine name")
      ->required();

  add_action(ctl, "groups", "List relay groups", list_groups)
      ->add_option("address", options->subject, "Show only the group that owns this SBC media address");
  CLI::App* gone =
      add_action(ctl, "declare-gone", "End the claims of another group, whose hosts are stopped", declare_group_gone);
  gone->add_option("group", options->subject, "Its identifier")->required()->check(CLI::Range(0, 65535));
  gone->add_flag("--hosts-are-stopped", options->is_confirmed, "Confirm that all its relays are off");
  add_action(ctl, "switchover", "Hand the active role to a standby", request_switchover)
      ->add_option("--to", options->subject, "Name of the standby; default: the first");
  add_action(ctl, "recover", "Let a group that has lost most of its voters continue without them", recover_group)
      ->add_flag("--yes", options->is_confirmed, "Confirm that the hosts of the silent voters are off");
}

}  // namespace pomona::ctl
