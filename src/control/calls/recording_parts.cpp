#include "control/calls/recording_parts.hpp"

#include <absl/strings/ascii.h>

namespace pomona::control {

void store_recording_parts(const proto::RecordingReport& report, const Config& config, ReplicatedTable& state) {
  if (report.first_leg_slot() >= config.virtual_endpoints.get_slot_count()) return;
  const rules::Rule* rule = state.get_table().find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr || !rule->pin.is_set() || rule->pin.token != PinToken{report.pin_token()}) return;
  for (const std::string& reported_path : report.paths()) {
    if (std::cmp_greater_equal(std::ranges::distance(rule->recordings), kMaxRecordingPartCount)) return;
    std::string path = reported_path.substr(0, kMaxRecordingPathSize);
    std::ranges::replace_if(path, std::not_fn(absl::ascii_isprint), '?');
    if (std::ranges::count(rule->recordings, path, &proto::RecordingPart::path) != 0) continue;
    state.execute_command([&](proto::Command& command) {
      proto::AddRecording& addition = *command.mutable_add_recording();
      addition.set_slot(to_underlying(rule->get_first_slot()));
      addition.mutable_part()->set_engine_name(state.get_table().get_engine(rule->pin.engine).record.name());
      addition.mutable_part()->set_path(path);
    });
  }
}

}  // namespace pomona::control
