#include "control/calls/prompt_start.hpp"

namespace pomona::control {

void store_prompt_start(const proto::PromptStart& report, const Config& config, ReplicatedTable& state) {
  if (report.first_leg_slot() >= config.virtual_endpoints.get_slot_count()) return;
  const rules::Rule* rule = state.get_table().find_rule(LegSlot{report.first_leg_slot()});
  if (rule == nullptr || !rule->pin.is_set() || rule->pin.token != PinToken{report.pin_token()}) return;
  const GroupTime start_time = std::min(GroupTime(report.group_time_us()), state.get_time());
  if (rule->version != report.version() || start_time <= rule->service_start_time) return;
  state.execute_command([&](proto::Command& command) {
    rules::encode_rule(*rule, *command.mutable_put_rule());
    command.mutable_put_rule()->set_service_start_time_us(start_time.count());
  });
}

}  // namespace pomona::control
