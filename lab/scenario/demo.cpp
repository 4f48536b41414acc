#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/generator.hpp"

namespace pomona::lab {

std::string make_demo_scenario(std::uint32_t core_count, std::size_t receive_buffer_size) {
  // A call adds about 10 frames/s, and a receive buffer must hold those of a scheduling stall of about 30 ms.
  const auto max_call_count = static_cast<std::uint32_t>(receive_buffer_size / 100'000 * 1'000);
  const std::uint32_t call_count = std::clamp(std::min(4'000 * (core_count - 1), max_call_count), 1'000U, 120'000U);
  const std::uint32_t engine_count = std::clamp(std::min(core_count / 2, call_count / 2'000), 4U, 20U);
  // One engine is killed and admission reserves another, and still no call is refused. Half of the calls are direct.
  const std::uint32_t capacity = call_count * 6 / 10 / (engine_count - 2);
  return fmt::format(R"(duration_s = 16

[cluster]
engine_type = "native"
engines = {engines}
engine_capacity = {capacity}
border_controllers = {borders}

[traffic]
calls = {calls}
setups_per_s = {setups}
packet_rate_scale = 0.02
full_rate_calls = {full_rate_calls}

[[traffic.mix]]
weight = 0.5
legs = 2
route = "auto"
source_changes_per_minute = 1.0
dtmf_per_minute = 1.0

[[traffic.mix]]
weight = 0.2
legs = 2
record = true
dtmf_per_minute = 1.0

[[traffic.mix]]
weight = 0.25
legs = 2
peer_codec = "PCMA"
dtmf_per_minute = 1.0

[[traffic.mix]]
weight = 0.05
legs = 2
peer_codec = "G722"

[[faults]]
at_s = 2.5
action = "kill"
target = "engine:busiest"

[[faults]]
at_s = 5.5
action = "pause"
target = "active"
duration_s = 3.0

[[faults]]
at_s = 13.5
action = "kill"
target = "active"
)",
                     fmt::arg("engines", engine_count), fmt::arg("capacity", capacity),
                     fmt::arg("borders", core_count < 8 ? 2 : 4), fmt::arg("calls", call_count),
                     fmt::arg("setups", call_count / 60), fmt::arg("full_rate_calls", call_count / 30));
}

}  // namespace pomona::lab
