// Concurrent calls fork, renegotiate and end on a few ports, while their commands are repeated, delayed, reordered and
// dropped. After each command, every established call must have the ports that its SIP dialog has.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "tests/ng/proxy.hpp"

namespace pomona::test {
namespace {

constexpr int kSeedCount = 60;
constexpr int kStepCount = 250;
constexpr int kConcurrentCallCount = 3;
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

  std::string format_sdp() const {
    return fmt::format("v=0\no={} 1 {} IN IP4 198.18.0.10\ns=-\nc=IN IP4 198.18.0.10\nt=0 0\nm=audio {} RTP/AVP 0\n",
                       tag, version, port);
  }
};

struct SipFork {
  SipParty callee;
  std::string via_branch;
  bool has_early_media = false;
};

struct SipCall {
  enum class State : std::uint8_t { ringing, established, ended } state = State::ringing;
  bool has_late_offer = false;
  // Each fork has an INVITE of its own.
  bool is_forked_upstream = false;
  SipParty caller;
  // Only the winner, once the call is established.
  std::vector<SipFork> forks;
};

class RandomFlow {
 public:
  explicit RandomFlow(int seed) : random_(seed) {}

  void run_steps() {
    std::array<std::size_t, kConcurrentCallCount> indexes{};
    for (std::size_t& index : indexes) index = start_call();
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      std::size_t& index = indexes[pick_index(indexes.size())];
      if (calls_[index].state == SipCall::State::ended) index = start_call();
      call_index_ = index;
      get_call().state == SipCall::State::ringing ? advance_ringing_call() : advance_established_call();
    }
  }

 private:
  std::size_t pick_index(std::size_t count) { return random_() % count; }
  bool is_chosen(int one_in) { return pick_index(one_in) == 0; }
  SipCall& get_call() { return calls_[call_index_]; }
  std::string make_name(std::string_view prefix) { return fmt::format("{}-{}", prefix, ++name_count_); }

  // Reuses the port that was released last.
  std::uint32_t allocate_port() {
    if (free_ports_.empty()) return last_port_ += 2;
    const std::uint32_t port = free_ports_.back();
    free_ports_.pop_back();
    return port;
  }

  void deliver_command(const SipCommand& command) {
    proxy_.call_id = std::to_string(command.call_index);
    const auto reply = proxy_.send_command(command.name, command.keys, command.sdp, {{"flags", command.flag}});
    trace_ += fmt::format("call {}: {} {} {} {} {} {:?}: {}\n", command.call_index, command.name, command.keys.from_tag,
                          command.keys.to_tag, command.keys.via_branch, command.flag,
                          command.sdp.substr(std::min(command.sdp.find("m="), command.sdp.size())),
                          reply.at("result").as_string().c_str());
  }

  // The SIP flow continues only once this command has arrived. It may arrive again at any later time.
  void send_command(std::string name, DialogKeys keys, std::string sdp = "", std::string flag = "") {
    deliver_stray_commands();
    deliver_command(
        stray_commands_.emplace_back(call_index_, std::move(name), std::move(keys), std::move(sdp), std::move(flag)));
  }

  // The SIP flow does not depend on this command, so it arrives any number of times, at any later time.
  void delay_command(std::string name, DialogKeys keys, std::string sdp = "", std::string flag = "") {
    stray_commands_.emplace_back(call_index_, std::move(name), std::move(keys), std::move(sdp), std::move(flag));
  }

  void deliver_stray_commands() {
    check_calls();
    while (!stray_commands_.empty() && !is_chosen(3) && !testing::Test::HasFailure()) {
      const std::size_t age = pick_index(std::min<std::size_t>(stray_commands_.size(), is_chosen(2) ? 8 : 60));
      const SipCommand& command = stray_commands_[stray_commands_.size() - 1 - age];
      if (!is_absorbed(command)) deliver_command(command);
      check_calls();
    }
  }

  // Once the first INVITE has a final response, a proxy absorbs its copies. So it does with a 1xx after the call's end.
  bool is_absorbed(const SipCommand& command) const {
    const SipCall& call = calls_[command.call_index];
    if (command.name != "offer" || command.flag != "provisional") return false;
    return call.state == SipCall::State::ended ||
           (command.keys.to_tag.empty() &&
            std::ranges::count(call.forks, command.keys.via_branch, &SipFork::via_branch) == 0);
  }

  void check_calls() {
    for (std::size_t index = 0; index < calls_.size() && !testing::Test::HasFailure(); ++index) check_call(index);
  }

  void check_call(std::size_t index) {
    const SipCall& call = calls_[index];
    proxy_.call_id = std::to_string(index);
    const auto record = proxy_.backend.find_record(proxy_.call_id);
    ASSERT_FALSE(call.state == SipCall::State::ended && record) << trace_ << "call " << index << " exists again";
    if (call.state != SipCall::State::established) return;
    std::vector expected_ports = {call.caller.port, call.forks[0].callee.port};
    if (call.has_late_offer) std::ranges::reverse(expected_ports);
    ASSERT_EQ(proxy_.get_remote_ports(), expected_ports) << trace_ << "call " << index;
    ASSERT_FALSE(record->legs[0].is_detached || record->legs[1].is_detached) << trace_ << "call " << index;
  }

  std::size_t start_call() {
    call_index_ = calls_.size();
    SipCall& call = calls_.emplace_back();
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
    return call_index_;
  }

  SipCommand make_response(const SipFork& fork, const std::string& flag) {
    const SipCall& call = get_call();
    DialogKeys keys{call.caller.tag, fork.callee.tag, fork.via_branch};
    if (call.has_late_offer) std::swap(keys.from_tag, keys.to_tag);
    return {call_index_, call.has_late_offer ? "offer" : "answer", keys, fork.callee.format_sdp(), flag};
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

  void advance_ringing_call() {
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
    free_ports_.push_back(fork.callee.port);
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
    call.state = SipCall::State::established;
    for (; call.forks.size() > 1; release_last_fork()) {
      if (call.is_forked_upstream) delay_command("delete", {call.caller.tag, "", call.forks.back().via_branch});
      if (is_chosen(2)) delay_command("delete", {call.caller.tag, call.forks.back().callee.tag}, "", "final");
    }
  }

  void advance_established_call() {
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
    if (changed[0].port != sender.port) free_ports_.push_back(changed[0].port);
    if (changed[1].port != receiver.port) free_ports_.push_back(changed[1].port);
  }

  SipParty change_party(const SipParty& party) {
    return is_chosen(2) ? party : SipParty{party.tag, allocate_port(), party.version + 1};
  }

  void end_call(const SipParty& sender, const SipParty& receiver) {
    send_command("delete", {sender.tag, receiver.tag}, "", "final");
    get_call().state = SipCall::State::ended;
    delay_command("offer", {receiver.tag, sender.tag, make_name("reinvite")}, receiver.format_sdp());
    free_ports_.insert(free_ports_.end(), {sender.port, receiver.port});
  }

  std::mt19937 random_;
  Proxy proxy_;
  std::deque<SipCall> calls_;
  std::size_t call_index_ = 0;
  std::vector<SipCommand> stray_commands_;
  std::vector<std::uint32_t> free_ports_;
  std::uint32_t last_port_ = 4000;
  int name_count_ = 0;
  std::string trace_;
};

TEST(RandomFlows, StrayCommandsChangeNoEstablishedCallAndReviveNoEndedOne) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFlow(seed).run_steps();
  }
}

}  // namespace
}  // namespace pomona::test
