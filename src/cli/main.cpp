#include <CLI/CLI.hpp>

#include "agent/command.hpp"
#include "ctl/command.hpp"
#include "guard/command.hpp"
#include "install/command.hpp"
#include "install/installer.hpp"
#include "relay/command.hpp"
#include "relay/import_command.hpp"
#include "witness/command.hpp"

namespace pomona {
namespace {

// Returns the subcommand that `text` configures, judged by its top-level keys.
std::string detect_config_type(const std::string& text) {
  std::string type = "relay";
  std::ignore = config::visit_text(text, "", [&](const config::Table& root) {
    if (root.contains("interfaces")) type = "guard";
    if (root.contains("witness") && !root.contains("id")) type = "witness";
    if (root.contains("capacity") || root.contains("rtpengine")) type = "agent";
    if (root.contains("credentials") || root.contains("hosts")) type = "group";
  });
  return type;
}

void check_config(const std::string& path, std::string type, bool is_strict) {
  const std::string text = get_value_or_throw(config::load_file(path));
  if (type.empty()) type = detect_config_type(text);
  const auto [faults, warnings] = type == "group"
                                      ? install::check_group(get_value_or_throw(install::parse_group_file(text, path)),
                                                             std::filesystem::absolute(path).parent_path())
                                      : install::check_service_file(type, path);
  for (const std::string& warning : warnings) fmt::print(stderr, "{}: warning: {}\n", path, warning);
  for (const std::string& fault : faults) fmt::print(stderr, "{}: on this host: {}\n", path, fault);
  if (is_strict && !faults.empty()) throw std::runtime_error(fmt::format("{}: would not work on this host", path));
  fmt::print("{}: valid {} configuration{}\n", path, type,
             faults.empty() ? "" : ", but it would not work on this host");
}

void add_check_config_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "check-config", "Report every mistake in a configuration file, and what would break it on this host");
  const CLI::Option* file =
      command->add_option("file,-c,--config", "Configuration file")->type_name("FILE")->required();
  const CLI::Option* type = command->add_option("--type", "What the file configures; by default, its keys decide")
                                ->check(CLI::IsMember({"group", "relay", "agent", "guard", "witness"}));
  const CLI::Option* strict =
      command->add_flag("--strict")->description("Also fail if the file would not work on this host");
  command->callback(
      [file, type, strict] { check_config(file->as<std::string>(), type->as<std::string>(), strict->count() > 0); });
}

// CLI11 reports a misspelled subcommand as a missing one, and lists no alternatives.
std::string format_usage_error(const CLI::App* app, const CLI::Error& error) {
  const std::vector<std::string> unknown_arguments = app->remaining(true);
  while (!app->get_subcommands().empty()) app = app->get_subcommands().back();
  if (app->get_require_subcommand_min() == 0 || error.get_name() != "RequiredError")
    return CLI::FailureMessage::simple(app, error);
  std::vector<std::string> names;
  for (const CLI::App* subcommand : app->get_subcommands({})) names.push_back(subcommand->get_name());
  return fmt::format(
      "{}; expected one of: {}\n",
      unknown_arguments.empty() ? error.what() : fmt::format("Unknown subcommand {:?}", unknown_arguments.front()),
      fmt::join(names, ", "));
}

}  // namespace
}  // namespace pomona

// jemalloc's options. By default it returns free pages to the kernel on the allocating thread, which has delayed a
// re-pin by 6 ms (journal/repin.md). The default thread caches are smaller than one batch of requests
// (journal/setups-on-disk.md).
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,"
    "tcache_nslots_small_max:2048,tcache_max:262144,tcache_gc_incr_bytes:4194304";

int main(int argc, char** argv) {
  CLI::App app("Highly available voice relay", "pomona");
  app.set_version_flag("--version", "pomona " POMONA_VERSION);
  pomona::install::add_install_commands(app);
  pomona::relay::add_relay_command(app);
  pomona::guard::add_guard_command(app);
  pomona::agent::add_agent_command(app);
  pomona::witness::add_witness_command(app);
  pomona::ctl::add_ctl_command(app);
  pomona::add_check_config_command(app);
  pomona::relay::add_import_view_command(app);
  app.require_subcommand(1);
  app.failure_message(pomona::format_usage_error);
  try {
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
