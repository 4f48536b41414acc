#include "control/calls/recording_parts.hpp"

#include <absl/strings/ascii.h>

namespace pomona::control {

void store_recording_parts(const proto::RecordingReport& report, const std::string& engine_name, const Config& config,
                           ReplicatedTable& state) {
  if (report.first_leg_slot() >= config.virtual_endpoints.get_slot_count()) return;
  const rules::Rule* rule = state.get_table().find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr) return;
  const bool has_pin = rule->pin.is_set() && rule->pin.token == PinToken{report.pin_token()};
  if (!has_pin && rule->get_key() != rules::CallKey{report.call_key()}) return;
  for (const std::string& reported_path : report.paths()) {
    std::string path = reported_path.substr(0, kMaxRecordingPathSize);
    std::ranges::replace_if(path, std::not_fn(absl::ascii_isprint), '?');
    const auto is_listed = [&] { return std::ranges::count(rule->recordings, path, &proto::RecordingPart::path) != 0; };
    if (!is_listed() && std::cmp_greater_equal(std::ranges::distance(rule->recordings), kMaxRecordingPartCount))
      path.clear();
    if (is_listed()) continue;
    state.execute_command([&](proto::Command& command) {
      proto::AddRecording& addition = *command.mutable_add_recording();
      addition.set_slot(to_underlying(rule->get_first_slot()));
      addition.mutable_part()->set_engine_name(engine_name);
      addition.mutable_part()->set_path(path);
    });
  }
}

}  // namespace pomona::control
