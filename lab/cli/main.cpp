#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "common/cpus.hpp"
#include "config/reader.hpp"
#include "lab/cli/commands.hpp"
#include "lab/scenario/generator.hpp"
#include "lab/scenario/names.hpp"
#include "lab/scenario/reader.hpp"
#include "net/asio_address.hpp"
#include "port/datagram_socket.hpp"
#include "port/descriptor.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {
namespace {

struct Arguments {
  LabOptions lab;
  std::string network = "segment";
  std::string transport;
  ReportPaths report_paths;
  std::vector<std::string> host_names;
  std::string secret_path;
  std::optional<double> start_unix_time;
  Fault fault;
  std::string direction = "both";
  GeneratorOptions generator;
  std::uint32_t node_index = 0;
  ExitCode exit_code = ExitCode::success;
};

// CLI::Range accepts nan.
CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto check_range = [=](const std::string& text) {
    double value = 0;
    const bool is_valid = CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? "" : fmt::format("expected {} to {}, got {:?}", minimum, maximum, text);
  };
  return {check_range, ""};
}

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value,
                               Result<Value> (*parser)(std::string_view), const std::string& description) {
  const auto store_value = [name, &value, parser](const std::string& text) {
    const Result<Value> result = parser(text);
    if (!result) throw CLI::ValidationError(name, result.error());
    value = *result;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

Ipv4Address resolve_host(const std::string& name) {
  using boost::asio::ip::udp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results = udp::resolver(context).resolve(udp::v4(), name, "", error);
  if (error) throw_error(ExitCode::bad_input, "--hosts: cannot resolve {:?}: {}", name, error.message());
  return net::to_endpoint(results.begin()->endpoint()).address;
}

std::string read_secret(const std::string& path) {
  std::string secret = require_valid(config::load_trimmed_file(path));
  if (secret.size() < 16 ||
      !std::ranges::all_of(secret, [](unsigned char character) { return std::isgraph(character); })) {
    throw_error(ExitCode::bad_input, "--secret-file: {:?} must hold one word of at least 16 ASCII characters", path);
  }
  return secret;
}

// Completes `arguments.lab` with what needs a file, the resolver or the clock.
const LabOptions& load_options(Arguments& arguments) {
  LabOptions& lab = arguments.lab;
  if (lab.scenario_text.empty()) lab.scenario_text = require_valid(config::load_file(lab.scenario_path));
  lab.network = arguments.network == "xdp" ? NetworkType::xdp : NetworkType::segment;
  for (const std::string& name : arguments.host_names) {
    const Ipv4Address address = resolve_host(name);
    if (std::ranges::count(lab.hosts, address) > 0)
      throw_error(ExitCode::bad_input, "--hosts: {:?} is listed twice", name);
    lab.hosts.push_back(address);
  }
  if (!lab.hosts.empty() && lab.network == NetworkType::xdp)
    throw_error(ExitCode::bad_input, "--hosts needs --network segment");
  if (!arguments.transport.empty() && lab.network == NetworkType::xdp)
    throw_error(ExitCode::bad_input, "--transport needs --network segment");
  if (arguments.transport == "shared_memory" && !lab.hosts.empty())
    throw_error(ExitCode::bad_input, "--hosts needs --transport udp");
  if (arguments.transport != "udp" && lab.hosts.empty()) lab.transport = port::SegmentTransport::shared_memory;
  if (!lab.hosts.empty() && lab.host_index >= lab.hosts.size()) {
    throw_error(ExitCode::bad_input, "--host-index: {} is not below the number of hosts, {}", lab.host_index,
                lab.hosts.size());
  }
  if (!arguments.secret_path.empty()) lab.secret = read_secret(arguments.secret_path);
  if (arguments.start_unix_time) {
    lab.start_time =
        Clock::now() + (from_seconds(*arguments.start_unix_time) - std::chrono::system_clock::now().time_since_epoch());
  }
  return lab;
}

CLI::Option* add_state_directory_option(CLI::App& command, Arguments& arguments) {
  return command
      .add_option("--state-dir", arguments.lab.state_directory, "Directory of the lab's configuration and logs")
      ->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; });
}

void add_scenario_argument(CLI::App& command, Arguments& arguments) {
  command.add_option("SCENARIO", arguments.lab.scenario_path, "Scenario file")->required();
}

template <typename Seed>
CLI::Option* add_seed_option(CLI::App& command, Seed& seed, const std::string& description) {
  return command.add_option("--seed", seed, description)->check(make_range_validator(0, 9e18));
}

void add_cluster_options(CLI::App& command, Arguments& arguments) {
  command
      .add_option("--network", arguments.network, "segment: a user-space switch. xdp: veth pairs on a bridge (root)")
      ->check(CLI::IsMember({"segment", "xdp"}));
  command
      .add_option("--transport", arguments.transport,
                  "To and from the segment. Default: shared_memory, or udp with --hosts")
      ->check(CLI::IsMember({"shared_memory", "udp"}));
  add_seed_option(command, arguments.lab.seed, "Replaces the scenario's seed");
  command
      .add_option(
          "--scale", arguments.lab.scale,
          "Multiplies the scenario's calls, setup rates and capacities. Default: 1, or what --network xdp can carry")
      ->check(make_range_validator(0.0001, 1));
}

void add_run_options(CLI::App& command, Arguments& arguments) {
  add_cluster_options(command, arguments);
  command.add_option("--report", arguments.report_paths.json, "Writes the report to this file as JSON");
  command.add_option("--html", arguments.report_paths.html, "Writes the report to this file as a page with plots");
  add_state_directory_option(command, arguments);
}

CLI::Option* add_hosts_option(CLI::App& command, Arguments& arguments) {
  return command.add_option("--hosts", arguments.host_names, "Comma-separated machines to spread the nodes over")
      ->delimiter(',')
      ->allow_extra_args(false);
}

std::string size_demo_to_machine(const Arguments& arguments) {
  const std::size_t requested_size = port::PortConfig().receive_buffer_size;
  const std::size_t granted_size =
      arguments.transport == "udp" ? port::DatagramSocket(requested_size).get_receive_buffer_size() : requested_size;
  std::string scenario = make_demo_scenario(count_cores(), granted_size);
  if (scenario != make_demo_scenario(count_cores(), requested_size)) {
    fmt::print("Socket buffers limit the load. For more calls: sudo sysctl net.core.rmem_max={}\n", requested_size);
  }
  return scenario;
}

void add_run_commands(CLI::App& program, Arguments& arguments) {
  CLI::App& run = *program.add_subcommand("run", "Start a cluster, play a scenario and check every promise");
  add_scenario_argument(run, arguments);
  add_run_options(run, arguments);
  CLI::Option* hosts = add_hosts_option(run, arguments);
  hosts->needs(
      run.add_option("--host-index", arguments.lab.host_index, "This machine's index in --hosts")->needs(hosts));
  hosts->needs(run.add_option("--secret-file", arguments.secret_path, "The machines' shared secret and API token")
                   ->needs(hosts));
  run.add_option("--start-at", arguments.start_unix_time, "Unix time of t = 0, for external faults")
      ->check(make_range_validator(0, 9e9));
  run.callback([&] { arguments.exit_code = run_scenario(load_options(arguments), arguments.report_paths); });

  CLI::App& demo = *program.add_subcommand("demo", "Run a failover scenario that is sized to this machine");
  add_run_options(demo, arguments);
  demo.callback([&] {
    arguments.lab.scenario_text = size_demo_to_machine(arguments);
    fmt::print("Half of the calls are direct. pomona-engine records or transcodes the others.\n");
    arguments.exit_code = run_scenario(load_options(arguments), arguments.report_paths);
  });
}

void add_fault_command(CLI::App& program, Arguments& arguments) {
  CLI::App& command = *program.add_subcommand("fault", "Apply a fault to a running lab");
  Fault& fault = arguments.fault;
  add_state_directory_option(command, arguments)->required();
  add_parsed_option(command, "ACTION", fault.action, parse_fault_action,
                    fmt::format("{}", fmt::join(kActionNames, ", ")))
      ->required();
  add_parsed_option(command, "TARGET", fault.target, parse_fault_target,
                    fmt::format("{}", fmt::join(kTargetNames, ", ")))
      ->required();
  command.add_option("--duration-s", fault.duration_s, "Default: a restart is immediate, any other fault permanent")
      ->check(make_range_validator(0, 86'400));
  command.add_flag("--reboot", fault.reboot, "restart: a relay or witness also loses its runtime directory");
  command.add_flag("--replace-disk", fault.replace_disk, "restart: it loses its state directory too");
  command.add_option("--group", fault.group, "Group of a relay or segment");
  add_parsed_option(command, "--peer", fault.peer, parse_fault_target, "cut_link: the other end. Default: standby");
  command.add_option("--direction", arguments.direction, "cut_link: what is dropped")
      ->check(CLI::IsMember({"both", "to_peer"}));
  add_parsed_option(command, "--network", fault.network, parse_fault_network,
                    "isolate, cut_link, impair: both (the default), control or media");
  const CLI::Validator fraction = make_range_validator(0, 1);
  command.add_option("--loss", fault.impairment.loss, "impair: share of packets dropped")->check(fraction);
  command.add_option("--duplicate", fault.impairment.duplicate, "impair: share of packets sent twice")->check(fraction);
  command.add_option("--reorder", fault.impairment.reorder, "impair: share of packets delayed by two ptimes")
      ->check(fraction);
  command.add_option("--delay-ms", fault.impairment.delay_ms, "impair: delay of every packet")
      ->check(make_range_validator(0, 60'000));
  command.add_option("--period-ms", fault.period_ms, "starve: the control thread runs for a quarter of each period")
      ->check(make_range_validator(1, 1000));
  command.callback([&] {
    fault.direction = arguments.direction == "both" ? LinkDirection::both : LinkDirection::to_peer;
    arguments.exit_code = send_fault(arguments.lab.state_directory, fault);
  });
}

void add_interactive_commands(CLI::App& program, Arguments& arguments) {
  CLI::App& up = *program.add_subcommand("up", "Start a cluster with a scenario's traffic and leave it running");
  add_scenario_argument(up, arguments);
  add_state_directory_option(up, arguments)->required();
  add_cluster_options(up, arguments);
  up.add_option("--client-namespace", arguments.lab.client_namespace,
                "Creates this network namespace on the SBC side (root)");
  up.add_flag("--direct-links", arguments.lab.has_direct_links,
              "For benchmarks: control links bypass the fault proxy, and `fault` refuses link faults");
  up.callback([&] { arguments.exit_code = start_lab(load_options(arguments)); });

  add_fault_command(program, arguments);

  CLI::App& down = *program.add_subcommand("down", "Stop a running lab");
  add_state_directory_option(down, arguments)->required();
  down.callback([&] { arguments.exit_code = stop_lab(arguments.lab.state_directory); });
}

void add_planning_commands(CLI::App& program, Arguments& arguments) {
  CLI::App& generate = *program.add_subcommand("generate", "Print a scenario with random traffic and faults");
  add_seed_option(generate, arguments.generator.seed, "Selects the scenario")->required();
  generate.add_option("--calls", arguments.generator.call_count, "Number of live calls")
      ->check(CLI::Range(100, 1'000'000))
      ->capture_default_str();
  generate.add_option("--duration-s", arguments.generator.duration_s, "No incident starts after this time")
      ->check(make_range_validator(2, 3600))
      ->capture_default_str();
  generate.callback([&] { fmt::print("{}", generate_scenario(arguments.generator)); });

  CLI::App& plan = *program.add_subcommand("plan", "Print a scenario's nodes and the machine of each");
  add_scenario_argument(plan, arguments);
  add_hosts_option(plan, arguments);
  plan.callback([&] { arguments.exit_code = print_plan(load_options(arguments)); });
}

void add_node_command(CLI::App& program, Arguments& arguments, const std::string& name, NodeType type) {
  CLI::App& command =
      *program.add_subcommand(name, fmt::format("Run one {} of a lab", name))->group("Started by run and up");
  add_state_directory_option(command, arguments)->required();
  command.add_option("--index", arguments.node_index, "Index among the nodes of this type")->required();
  command.callback([&arguments, type] { run_node(type, arguments.lab.state_directory, arguments.node_index); });
}

ExitCode run_program(int argument_count, char** argument_values) {
  port::reserve_descriptor_table();
  Arguments arguments;
  CLI::App program("Runs a Pomona cluster under load and faults, and checks its promises", "pomona-lab");
  program.footer(
      "Exit codes: 0 all promises held, 1 violation or crash, 2 bad input, 3 the machine could not generate the load");
  program.set_version_flag("--version", "pomona-lab " POMONA_VERSION);
  program.require_subcommand(0, 1);
  add_run_commands(program, arguments);
  add_interactive_commands(program, arguments);
  add_planning_commands(program, arguments);
  add_node_command(program, arguments, "segment", NodeType::segment);
  add_node_command(program, arguments, "engine", NodeType::engine);
  add_node_command(program, arguments, "border", NodeType::border);
  try {
    program.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? ExitCode::success : ExitCode::bad_input;
  }
  if (program.get_subcommands().empty())
    throw_error(ExitCode::bad_input, "a subcommand is required\n\n{}", program.help());
  return arguments.exit_code;
}

}  // namespace
}  // namespace pomona::lab

int main(int argc, char** argv) {
  using namespace pomona::lab;
  // Connections to nodes that are starting or stopped fail as a matter of course. A node sets up its own logger.
  spdlog::set_level(spdlog::level::err);
  // Progress stays live when the output is a pipe or a file.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return pomona::to_underlying(
      catch_errors([&] { return run_program(argc, argv); },
                   [](ExitCode, const std::string& message) { fmt::print(stderr, "pomona-lab: {}\n", message); }));
}
