// Random updates that the simulated engines refuse, together with crashes of engines and relays.
#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

constexpr std::size_t kEngineCount = 3;

class RefusingEnginesTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  RefusingEnginesTest()
      : ClusterTest({.engine_capacities = std::vector<std::uint32_t>(kEngineCount, 100)}, GetParam()) {}

  // Changes the call again and again, each time after the previous response.
  void update_call(const std::string& id) {
    if (is_stopping) return;
    ++pending_count;
    const auto finish_update = [this, id] {
      --pending_count;
      scheduler.schedule_task(scheduler.draw_duration(40ms), [this, id] { update_call(id); });
    };
    border.send_request(control::GetCall{id}, [=, this](const Response& read) {
      if (control::is_refusal(read.outcome)) return finish_update();
      proto::Call call;
      check_promise(read.outcome == Outcome::ok && call.ParseFromString(read.calls.at(0).description),
                    "P1: call {} was forgotten: {}", id, read.message);
      check_promise(call.service().prompt() != "missing", "call {} has a change that no engine accepts", id);
      const bool changes_prompt = scheduler.draw_event(0.5);
      proto::Service& service = *call.mutable_service();
      if (changes_prompt) {
        service.set_prompt(draw_prompt(service.prompt()));
      } else {
        service.set_record(!service.record());
      }
      border.send_request(control::UpdateCall{call, read.calls.at(0).version},
                          [=, this, view = environment.chosen_views[0]](const Response& response) {
                            ++outcome_counts[response.outcome];
                            if (response.outcome == Outcome::ok && changes_prompt) check_acceptance(call, response);
                            if (response.outcome == Outcome::ok && environment.chosen_views[0] == view)
                              check_recording(call);
                            finish_update();
                          });
    });
  }

  // Returns another prompt: none, one that no engine has, or one that a single engine has.
  std::string draw_prompt(const std::string& previous) {
    const std::string prompt =
        std::array<std::string, 3>{"", "missing", fmt::format("engine-{}", scheduler.draw_index(kEngineCount))}.at(
            scheduler.draw_index(3));
    return prompt != previous ? prompt : "missing";
  }

  static void check_acceptance(const proto::Call& call, const Response& response) {
    const std::string& engine_name = response.calls.at(0).engine_name;
    check_promise(!engine_name.empty() && has_prompt(engine_name, call), "engine {:?} has accepted prompt {:?}",
                  engine_name, call.service().prompt());
  }

  // A stalled engine still has the description under which it would record what it is sent now.
  void check_recording(const proto::Call& call) {
    const rules::Rule* rule = cluster.get_relay(cluster.get_active_host())
                                  .get_control_thread()
                                  .get_controller()
                                  .get_table()
                                  .find_rule(call.id());
    for (std::size_t index = 0; index < kEngineCount && rule != nullptr && !call.service().record(); ++index) {
      const engine::SessionDescription* session = cluster.get_engine(index).find_session(get_number(call));
      check_promise(
          session == nullptr || session->address.pin_token != rule->pin.token || !session->call.service().record(),
          "engine {} records call {} after the response to its stop", index, call.id());
    }
  }

  void crash_hosts() {
    const Duration duration = 20ms + scheduler.draw_duration(1500ms);
    const double engine_probability = scheduler.draw_event(0.3) ? 1 : 0.4;
    for (std::size_t index = 0; index < kEngineCount; ++index) {
      if (scheduler.draw_event(engine_probability))
        faults.crash_host(environment.topology.get_engine_host(index), duration);
    }
    if (scheduler.draw_event(0.25)) faults.restart_host(cluster.get_active_host(), duration);
  }

  bool is_stopping = false;
  int pending_count = 0;
  std::map<Outcome, int> outcome_counts;
};

TEST_P(RefusingEnginesTest, OnlyAnEngineThatServesAChangeAcceptsIt) {
  for (int count = 0; count < 6; ++count) {
    const proto::Call call = border.describe_call(1);
    ASSERT_EQ(start_call(call).outcome, Outcome::ok);
    update_call(call.id());
  }
  for (int count = 0; count < 4; ++count) {
    scheduler.advance_time(500ms);
    crash_hosts();
    scheduler.advance_time(faults.get_remaining_time());
    ASSERT_TRUE(wait_until_settled());
  }
  is_stopping = true;
  ASSERT_TRUE(scheduler.wait_until([&] { return pending_count == 0; }, 10s));
  EXPECT_GT(outcome_counts[Outcome::ok], 0);
  EXPECT_GT(outcome_counts[Outcome::engine_refused], 0);

  scheduler.advance_time(2s);
  std::size_t session_count = 0;
  for (std::size_t index = 0; index < kEngineCount; ++index)
    session_count += cluster.get_engine(index).get_session_count();
  EXPECT_EQ(session_count, 6U) << "a trial has left a session";
}

INSTANTIATE_TEST_SUITE_P(Seeds, RefusingEnginesTest, testing::Range(1, 13));

}  // namespace
}  // namespace pomona::simulation
