#include "native/config.hpp"

#include "common/cpus.hpp"
#include "engine/config_reader.hpp"
#include "engine/shard_set.hpp"
#include "native/codecs.hpp"

namespace pomona::native {
namespace {

// Plain bridges. See "Capacity" in docs/engine.md.
constexpr std::uint32_t kCapacityPerThread = 1200;

std::filesystem::path read_path(const config::Table& table, std::string_view key, const char* default_path) {
  const std::filesystem::path path = table.get_path(key);
  return path.empty() ? default_path : path;
}

// Capacity is that of the threads with the most tunnel ports, so a count that divides them unevenly adds none.
std::uint32_t compute_default_capacity(std::size_t thread_count) {
  const std::size_t max_port_count = (engine::kMaxShardCount + thread_count - 1) / thread_count;
  return kCapacityPerThread * std::min<std::size_t>(engine::kMaxShardCount / max_port_count, count_cores());
}

}  // namespace

Config read_config(const config::Table& root) {
  Config result;
  result.thread_count = root.get_integer<std::size_t>(
      "threads", std::min<std::size_t>(count_cores(), engine::kMaxShardCount), {1, engine::kMaxShardCount});
  result.tick_interval = root.get_duration("tick_interval_us", result.tick_interval, {100us, 5ms});
  result.engine = engine::read_config(root, compute_default_capacity(result.thread_count));
  result.engine.min_timeout = 0ms;
  result.secret = config::read_cluster_secret(root);
  result.log_level = root.get_parsed("log_level", result.log_level, net::parse_log_level);
  result.prompt_directory = engine::read_prompt_directory(root);

  result.codecs = list_codecs();
  const double cost_scale = root.get_float("codec_cost_scale", 1, {0, 10});
  result.engine.capabilities.emplace().set_plays_media(true);
  for (codec::CodecType& type : result.codecs) {
    type.cost *= cost_scale;
    result.engine.capabilities->add_codecs(std::string(type.name));
  }

  result.logs_sessions = root.get_boolean("session_log", result.logs_sessions);
  recording::RecorderConfig& recorder = result.recorder;
  recorder.directory = read_path(root, "recording_directory", "/var/lib/pomona-engine/recordings");
  recorder.runtime_directory = read_path(root, "runtime_directory", "/run/pomona-engine");
  recorder.writer_count = result.thread_count;
  recorder.ring_capacity =
      root.get_integer<std::size_t>("recording_buffer_mib", recorder.ring_capacity >> 20, {1, 4096}) << 20;

  for (const config::Table& table : root.get_tables("ports")) {
    port::PortConfig& port = result.ports.emplace_back(port::read_port_config(table));
    port.name = result.engine.name;
    port.queue_count = engine::kAdjacentBucketCount * result.thread_count;
    port.local_addresses = {{result.engine.media_address}};
  }
  return result;
}

}  // namespace pomona::native
