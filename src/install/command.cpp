#include "install/command.hpp"

#include <CLI/CLI.hpp>
#include <boost/asio/ip/host_name.hpp>

#include "common/program.hpp"
#include "config/reader.hpp"
#include "install/installer.hpp"

namespace pomona::install {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSystemDirectory = "/etc/pomona";

struct Arguments {
  NewGroup group;
  std::string group_path;
  // Empty for kSystemDirectory.
  std::string directory;
  bool allows_restart = false;
};

bool run_systemctl(const std::vector<std::string>& arguments) {
  return get_value_or_throw(run_program("systemctl", arguments));
}

InstallOptions make_options(const Arguments& arguments, bool is_new_group) {
  if (!arguments.directory.empty()) return {arguments.directory, nullptr, is_new_group};
  if (geteuid() != 0) throw std::runtime_error("this needs root, unless --directory is given");
  if (!fs::exists(kSystemDirectory) || !fs::exists("/run/systemd/system")) {
    throw std::runtime_error(
        fmt::format("this needs systemd, and {} from the package or `make install`, unless --directory is given",
                    kSystemDirectory));
  }
  return {kSystemDirectory, run_systemctl, is_new_group, arguments.allows_restart};
}

void create_group(const Arguments& arguments) {
  install_group(get_value_or_throw(parse_group_file(format_new_group(arguments.group), kGroupFileName)),
                make_options(arguments, true));
}

void join_group(const Arguments& arguments) {
  const InstallOptions options = make_options(arguments, false);
  const fs::path path =
      arguments.group_path.empty() ? options.directory / kGroupFileName : fs::path(arguments.group_path);
  install_group(get_value_or_throw(parse_group_file(get_value_or_throw(config::load_file(path)), path)), options);
}

CLI::Validator make_validator(auto parser) {
  return {[parser](const std::string& text) {
            const auto value = parser(text);
            return value ? "" : value.error();
          },
          ""};
}

void add_group_options(CLI::App& command, NewGroup& group) {
  const auto add_address = [&](const char* name, std::string& value, const char* description) {
    return command.add_option(name, value, description)
        ->type_name("ADDRESS")
        ->check(make_validator(parse_ipv4_address));
  };
  const auto add_prefix = [&](const char* name, auto& value, const char* description) {
    return command.add_option(name, value, description)
        ->type_name("ADDRESS/LENGTH")
        ->check(make_validator(parse_ipv4_prefix));
  };
  add_address("--address", group.address, "This host's address on the control network")->required();
  command
      .add_option("--media-interface", group.media_interface, "The relay's interface, on which the host has no address")
      ->type_name("NAME")
      ->required();
  add_prefix("--media-address", group.media_address, "The relay's own address on the media network")->required();
  add_address("--virtual-address", group.first_virtual_address, "The first of the group's 16 virtual IPs")->required();
  add_prefix("--sbc-prefixes", group.sbc_prefixes, "The media addresses of the SBCs and phones")->required();
  add_prefix("--ng-sources", group.ng_sources, "The SIP proxies that may use the ng protocol; default: none");
  add_address("--engine-address", group.engine_address,
              "This host's address on a second media interface; default: the host runs no engine");
  add_address("--gateway", group.gateway, "The router of the media network; default: every address is on-link");
  command.add_option("--group", group.group, "The group's number, which is unique in a fleet")->capture_default_str();
  group.host_name = boost::asio::ip::host_name();
  command.add_option("--name", group.host_name, "The name of this host and of its engine")->capture_default_str();
}

}  // namespace

void add_install_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* init = app.add_subcommand("init", "Create a group file with new secrets, and start this host's services");
  add_group_options(*init, arguments->group);
  init->callback([arguments] { create_group(*arguments); });

  CLI::App* join = app.add_subcommand("join", "Apply a group file to this host, and start or reload its services");
  join->add_option("file", arguments->group_path, "The group file; default: the installed one")->type_name("FILE");
  join->add_flag("--restart", arguments->allows_restart, "Restart each service that cannot reload its changes");
  join->callback([arguments] { join_group(*arguments); });

  for (CLI::App* command : {init, join}) {
    command->add_option("--directory", arguments->directory, "Write here instead of /etc/pomona, and start no service")
        ->check(CLI::ExistingDirectory);
  }
}

}  // namespace pomona::install
