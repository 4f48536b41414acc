#include <CLI/CLI.hpp>

#include "ctl/command.hpp"
#include "relay/command.hpp"
#include "relay/relay_config.hpp"

namespace pomona {
namespace {

void add_check_config_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("check-config", "Report every mistake in a configuration file");
  const CLI::Option* file =
      command->add_option("file,-c,--config", "Configuration file")->type_name("FILE")->required();
  command->callback([file] {
    const auto path = file->as<std::string>();
    const auto config = relay::load_relay_config(path);
    if (!config) throw std::runtime_error(config.error());
    fmt::print("{}: valid\n", path);
  });
}

}  // namespace
}  // namespace pomona

int main(int argc, char** argv) {
  CLI::App app("Highly available voice relay", "pomona");
  app.set_version_flag("--version", "pomona " POMONA_VERSION);
  pomona::relay::add_relay_command(app);
  pomona::ctl::add_ctl_command(app);
  pomona::add_check_config_command(app);
  app.require_subcommand(1);
  try {
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
