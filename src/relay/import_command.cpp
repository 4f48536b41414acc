#include "relay/import_command.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "config/reader.hpp"
#include "port/descriptor.hpp"
#include "relay/relay_config.hpp"
#include "witness/view_import.hpp"

namespace pomona::relay {
namespace {

struct ImportOptions {
  std::string view_path;
  std::string config_path = "/etc/pomona/relay.toml";
};

// The relay could not open a file of another user, and a later chown would count as a change by another program.
void check_owner(const std::filesystem::path& directory) {
  struct stat attributes {};
  port::check_system_call(stat(directory.c_str(), &attributes), "stat " + directory.string());
  if (attributes.st_uid == geteuid()) return;
  throw std::runtime_error(fmt::format("state_directory: {:?} belongs to user {}; run this command as that user",
                                       directory.string(), attributes.st_uid));
}

void import_view_file(const ImportOptions& options) {
  const RelayConfig config = get_value_or_throw(load_relay_config(options.config_path));
  if (config.state_directory.empty()) {
    throw std::runtime_error(fmt::format("{}: state_directory: missing; set the key or $STATE_DIRECTORY to the relay's",
                                         options.config_path));
  }
  check_owner(config.state_directory);
  const std::string value = get_value_or_throw(config::load_file(options.view_path));
  const Epoch epoch = get_value_or_throw(witness::import_view(value, config.state_directory, config.failover.group,
                                                              failover::to_voter_id(config.failover.self.relay)),
                                         options.view_path);
  fmt::print("Group {} will continue above epoch {}.\n", to_underlying(config.failover.group), to_underlying(epoch));
}

}  // namespace

void add_import_view_command(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App* command =
      app.add_subcommand("import-view", "Give a stopped relay the epoch that an earlier release stored in etcd");
  command->add_option("file", options->view_path, "The value of the group's key")->type_name("FILE")->required();
  command->add_option("-c,--config", options->config_path, "The relay's configuration file")
      ->type_name("FILE")
      ->capture_default_str();
  command->callback([options] { import_view_file(*options); });
}

}  // namespace pomona::relay
