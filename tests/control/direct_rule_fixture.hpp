#pragma once

#include "tests/control/scripted_group.hpp"

namespace pomona::control {

class DirectRuleTest : public ScriptedGroupTest {
 protected:
  static proto::Call describe_bridge(const std::string& id = "a", std::uint16_t port = 1000, bool records = false) {
    proto::Call call = describe_call(id, port);
    *call.add_legs() = describe_call(id, port + 2).legs(0);
    call.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
    call.mutable_service()->set_record(records);
    return call;
  }

  RequestId submit_update(const proto::Call& call) {
    return submit_request(UpdateCall{call, get_rule(call.id()).version});
  }
  Response update_call(const proto::Call& call) { return wait_for_response(submit_update(call)); }

  void set_deciding(bool is_deciding) {
    for (const auto& engine : engines) engine->is_deciding = is_deciding;
  }

  void stop_engines() {
    for (const auto& engine : engines) engine->is_running = false;
  }

  std::size_t count_sessions() const {
    std::size_t count = 0;
    for (const auto& engine : engines) count += engine->sessions.size();
    return count;
  }

  void replace_active() {
    get_active().is_running = false;
    start_epoch(1, {2});
    wait_until_serving();
  }
};

}  // namespace pomona::control
