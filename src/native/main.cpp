#include <CLI/CLI.hpp>

#include "engine/daemon.hpp"
#include "native/codecs.hpp"
#include "native/media_engine.hpp"
#include "port/descriptor.hpp"
#include "port/host_addresses.hpp"
#include "recording/wav_export.hpp"

namespace pomona::native {
namespace {

void run_engine(const Config& config, const std::string& config_path) {
  // Each prompt that is being decoded takes a descriptor.
  port::reserve_descriptor_table();
  const net::LoggingScope logging(config.log_level);
  net::EventLoop loop;
  engine::Daemon daemon(loop);
  MediaEngine media_engine(loop, config);
  spdlog::info("event=started engine={:?} capacity={} threads={} codecs={}", config.engine.name, config.engine.capacity,
               config.thread_count, fmt::join(config.engine.capabilities->codecs(), ","));
  daemon.run_until_stopped(media_engine.get_runtime(), config.secret, engine::bind_reloader(config_path, read_config));
}

CLI::App* add_export_command(CLI::App& app, recording::ExportRequest& request) {
  CLI::App* const command = app.add_subcommand("export-recording", "Join the parts of a recording into one WAV file");
  command->add_option("--channels", request.channel_count, "The call's legs")
      ->check(CLI::Range(1, 2))
      ->capture_default_str();
  command->add_option("--title", request.title, "Stored in the file");
  command->add_option("--comment", request.comment, "Stored in the file");
  command->add_option("--end-time-ms", request.end_time_ms,
                      "The Unix time by which the recording had ended, if it has");
  command->add_flag("--allow-missing", request.allows_missing_audio,
                    "Leave silence for a part or codec that cannot be read");
  command->add_option("file", request.output_path, "The WAV file to write")->required();
  command->add_option("parts", request.part_paths, "The pcap files, oldest first")->required();
  return command;
}

int run_command(int argc, char** argv) {
  CLI::App app("Pomona's media engine: bridges, transcodes, records and plays prompts", "pomona-engine");
  app.set_version_flag("--version", "pomona-engine " POMONA_VERSION);
  std::string config_path = "/etc/pomona/engine.toml";
  app.add_option("-c,--config", config_path, "Configuration file")->capture_default_str();
  CLI::App* const check = app.add_subcommand("check-config", "Report every mistake in a configuration file");
  bool is_strict = false;
  check->add_flag("--strict", is_strict, "Also fail if the engine would not work on this host");
  CLI::App* const finish =
      app.add_subcommand("finish-recordings", "Write the packets that a killed engine had buffered");
  for (CLI::App* command : {check, finish})
    command->add_option("file,-c,--config", config_path, "Configuration file")->capture_default_str();
  recording::ExportRequest export_request;
  const CLI::App* const export_command = add_export_command(app, export_request);
  app.require_subcommand(0, 1);
  CLI11_PARSE(app, argc, argv);
  if (export_command->parsed()) {
    for (const std::string& problem : export_wav(export_request, list_codecs()))
      fmt::print(stderr, "missing: {}\n", problem);
    return 0;
  }

  const Config config = get_value_or_throw(config::read_file(config_path, read_config));
  if (check->parsed()) {
    const Result<> address =
        config.ports.empty() ? port::check_bind_address("media_address", config.engine.media_address) : Result<>();
    if (!address) fmt::print(stderr, "{}: on this host: {}\n", config_path, address.error());
    if (!address && is_strict) return 1;
    fmt::print("{}: valid engine configuration\n", config_path);
  } else if (finish->parsed()) {
    const net::LoggingScope logging(config.log_level);
    recording::finish_recordings(config.recorder);
  } else {
    run_engine(config, config_path);
  }
  return 0;
}

}  // namespace
}  // namespace pomona::native

// jemalloc's options. By default it returns free pages to the kernel on the allocating thread, which delays media.
const char* malloc_conf = "background_thread:true,max_background_threads:1";

int main(int argc, char** argv) {
  try {
    return pomona::native::run_command(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
