// Concurrent calls fork, renegotiate and end on a few ports, while their commands are repeated, delayed, reordered and
// dropped. After each command, every established call must have the ports that its SIP dialog has.
#include "tests/ng/random_flow.hpp"

namespace pomona::test {
namespace {

constexpr int kSeedCount = 60;
constexpr int kStepCount = 250;
constexpr int kCaller = 0;
constexpr int kCallee = 1;

struct SipCommand {
  std::size_t call_index = 0;
  std::string name;
  DialogKeys keys;
  std::string sdp;
  std::string flag;
};

struct SipParty {
  std::string tag;
  std::uint32_t port = 0;
  int version = 1;

  std::string format_sdp() const { return format_party_sdp(tag, version, port); }
};

struct SipFork {
  SipParty callee;
  std::string via_branch;
  bool has_early_media = false;
};

struct SipCall {
  CallState state = CallState::ringing;
  bool has_late_offer = false;
  // Each fork has an INVITE of its own.
  bool is_forked_upstream = false;
  SipParty caller;
  // Only the winner, once the call is established.
  std::vector<SipFork> forks;
};

class RandomCommandFlow final : public RandomFlow<SipCall> {
 public:
  using RandomFlow::RandomFlow;

 private:
  void deliver_command(const SipCommand& command) {
    proxy.call_id = std::to_string(command.call_index);
    const auto reply = proxy.send_command(command.name, command.keys, command.sdp, {{"flags", command.flag}});
    trace += fmt::format("call {}: {} {} {} {} {} {:?}: {}\n", command.call_index, command.name, command.keys.from_tag,
                         command.keys.to_tag, command.keys.via_branch, command.flag,
                         command.sdp.substr(std::min(command.sdp.find("m="), command.sdp.size())),
                         reply.at("result").as_string().c_str());
  }

  // The SIP flow continues only once this command has arrived. It may arrive again at any later time.
  void send_command(std::string name, DialogKeys keys, std::string sdp = "", std::string flag = "") {
    deliver_stray_commands();
    deliver_command(
        stray_commands_.emplace_back(call_index, std::move(name), std::move(keys), std::move(sdp), std::move(flag)));
  }

  // The SIP flow does not depend on this command, so it arrives any number of times, at any later time.
  void delay_command(std::string name, DialogKeys keys, std::string sdp = "", std::string flag = "") {
    stray_commands_.emplace_back(call_index, std::move(name), std::move(keys), std::move(sdp), std::move(flag));
  }

  void deliver_stray_commands() {
    check_calls();
    deliver_copies(stray_commands_, [this](const SipCommand& command) {
      if (!is_absorbed(command)) deliver_command(command);
    });
  }

  // Once the first INVITE has a final response, a proxy absorbs its copies. So it does with a 1xx after the call's end.
  bool is_absorbed(const SipCommand& command) const {
    const SipCall& call = calls[command.call_index];
    if (command.name != "offer" || command.flag != "provisional") return false;
    return call.state == CallState::ended ||
           (command.keys.to_tag.empty() &&
            std::ranges::count(call.forks, command.keys.via_branch, &SipFork::via_branch) == 0);
  }

  void check_established_call(const SipCall& call, const control::CallRecord& record) override {
    std::vector expected_ports = {call.caller.port, call.forks[0].callee.port};
    if (call.has_late_offer) std::ranges::reverse(expected_ports);
    ASSERT_EQ(proxy.get_remote_ports(), expected_ports) << trace << "call " << proxy.call_id;
    ASSERT_FALSE(record.legs[0].is_detached || record.legs[1].is_detached) << trace << "call " << proxy.call_id;
  }

  void start_call() override {
    SipCall& call = get_call();
    call.has_late_offer = is_chosen(3);
    call.is_forked_upstream = !call.has_late_offer && is_chosen(2);
    call.caller = {"caller", allocate_port()};
    for (std::size_t count = 1 + pick_index(3); count > 0; --count) {
      const bool has_own_invite = call.forks.empty() || call.is_forked_upstream;
      call.forks.push_back(
          {{make_name("fork"), allocate_port()}, has_own_invite ? make_name("invite") : call.forks[0].via_branch});
      if (!has_own_invite || call.has_late_offer) continue;
      send_command("offer", {call.caller.tag, "", call.forks.back().via_branch}, call.caller.format_sdp(),
                   "provisional");
    }
  }

  SipCommand make_response(const SipFork& fork, const std::string& flag) {
    const SipCall& call = get_call();
    DialogKeys keys{call.caller.tag, fork.callee.tag, fork.via_branch};
    if (call.has_late_offer) std::swap(keys.from_tag, keys.to_tag);
    return {call_index, call.has_late_offer ? "offer" : "answer", keys, fork.callee.format_sdp(), flag};
  }

  void send_response(SipFork& fork, const std::string& flag) {
    const SipCommand response = make_response(fork, flag);
    const bool lacks_sdp = flag == "final" && fork.has_early_media && is_chosen(2);
    send_command(lacks_sdp ? "query" : response.name, response.keys, response.sdp, flag);
    if (get_call().has_late_offer && !fork.has_early_media) {
      send_command("answer", {fork.callee.tag, "caller", make_name("ack")}, get_call().caller.format_sdp());
    }
    fork.has_early_media = true;
  }

  void advance_ringing_call() override {
    SipCall& call = get_call();
    std::swap(call.forks[pick_index(call.forks.size())], call.forks.back());
    SipFork& fork = call.forks.back();
    if (is_chosen(4)) return accept_call();
    if (call.forks.size() > 1 && is_chosen(4)) return fail_fork();
    if (!fork.has_early_media) return send_response(fork, "provisional");
    const DialogKeys keys{call.caller.tag, fork.callee.tag, make_name("update")};
    ++call.caller.version;
    ++fork.callee.version;
    send_command("offer", keys, call.caller.format_sdp());
    delay_command("answer", keys, fork.callee.format_sdp());
  }

  void release_last_fork() {
    const SipFork& fork = get_call().forks.back();
    stray_commands_.push_back(make_response(fork, "provisional"));
    free_ports.push_back(fork.callee.port);
    get_call().forks.pop_back();
  }

  void fail_fork() {
    const SipCall& call = get_call();
    const SipFork& fork = call.forks.back();
    // Until its first offer, the relay has no call in which it could record the failure.
    if (call.has_late_offer && std::ranges::none_of(call.forks, &SipFork::has_early_media)) return;
    if (call.is_forked_upstream) {
      send_command("delete", {call.caller.tag, "", fork.via_branch});
    } else {
      send_command("delete", {call.caller.tag, fork.callee.tag}, "", is_chosen(2) ? "final" : "");
    }
    release_last_fork();
  }

  void accept_call() {
    SipCall& call = get_call();
    send_response(call.forks[0], "final");
    call.state = CallState::established;
    for (; call.forks.size() > 1; release_last_fork()) {
      if (call.is_forked_upstream) delay_command("delete", {call.caller.tag, "", call.forks.back().via_branch});
      if (is_chosen(2)) delay_command("delete", {call.caller.tag, call.forks.back().callee.tag}, "", "final");
    }
  }

  void advance_established_call() override {
    SipCall& call = get_call();
    const std::array parties = {&call.caller, &call.forks[0].callee};
    const int sender_index = is_chosen(2) ? kCaller : kCallee;
    SipParty& sender = *parties[sender_index];
    SipParty& receiver = *parties[1 - sender_index];
    if (is_chosen(6)) return end_call(sender, receiver);
    std::array changed = {change_party(sender), change_party(receiver)};
    DialogKeys keys{sender.tag, receiver.tag, make_name("reinvite")};
    send_command("offer", keys, changed[0].format_sdp());
    if (is_chosen(3)) {
      delay_command("delete", {keys.from_tag, is_chosen(2) ? "" : keys.to_tag, keys.via_branch});
    } else {
      // If the offer was in a 2xx, an ACK answers it.
      const bool is_in_ack = is_chosen(3);
      if (is_in_ack) keys.via_branch = make_name("ack");
      send_command("answer", keys, changed[1].format_sdp());
      if (!is_in_ack) delay_command("answer", keys, receiver.format_sdp(), "provisional");
      std::swap(sender, changed[0]);
      std::swap(receiver, changed[1]);
    }
    if (changed[0].port != sender.port) free_ports.push_back(changed[0].port);
    if (changed[1].port != receiver.port) free_ports.push_back(changed[1].port);
  }

  SipParty change_party(const SipParty& party) {
    return is_chosen(2) ? party : SipParty{party.tag, allocate_port(), party.version + 1};
  }

  void end_call(const SipParty& sender, const SipParty& receiver) {
    send_command("delete", {sender.tag, receiver.tag}, "", "final");
    get_call().state = CallState::ended;
    delay_command("offer", {receiver.tag, sender.tag, make_name("reinvite")}, receiver.format_sdp());
    free_ports.insert(free_ports.end(), {sender.port, receiver.port});
  }

  std::vector<SipCommand> stray_commands_;
};

TEST(RandomFlows, StrayCommandsChangeNoEstablishedCallAndReviveNoEndedOne) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomCommandFlow(seed).run_steps(kStepCount);
  }
}

}  // namespace
}  // namespace pomona::test
