// Concurrent calls fork, renegotiate, are transferred by a B2BUA and end on a few ports, while their SIP messages are
// repeated and their proxy restarts. After each message, a model of the parties says who must hear whom.
#include <map>
#include <ranges>

#include "tests/ng/random_flow.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

constexpr int kSeedCount = 40;
constexpr int kStepCount = 150;

enum class Script : std::uint8_t {
  // Stateless, with sip-method, cseq and sip-code.
  sip_keys,
  // Stateful, with via-branch, "provisional" and "final".
  flags,
  // rtpengine_manage() with via-branch and to-tag. It reports no status, so it gets no forks and no early answers.
  manage,
  // Begins with the flags, and has the SIP keys after its first restart.
  upgraded,
};

struct Party {
  std::string tag;
  std::uint32_t port = 0;
  std::uint32_t cseq = 0;
  int version = 1;
  // From the last SDP that it got.
  Endpoint destination;

  std::string format_sdp() const { return format_party_sdp(tag, version, port); }
};

struct Call {
  // While it is not established, these are the caller and nobody.
  std::array<Party, 2> parties;
  CallState state = CallState::ringing;
  SipMessage invite;
  std::vector<Party> forks;
  // By the fork's tag, if the call has forked before the proxy.
  std::map<std::string, std::string> via_branches;
  std::vector<std::string> answered_tags;
  // The ports of the parties in a re-INVITE's early answer.
  std::optional<std::array<std::uint32_t, 2>> early_ports;
};

// A message, and what a stateful proxy knows about it.
struct Message {
  std::size_t call_index = 0;
  SipMessage sip;
  bool is_offer = false;
  bool is_first_invite = false;
};

class RandomSipFlow final : public RandomFlow<Call> {
 public:
  RandomSipFlow(int seed, Script script) : RandomFlow(seed), script_(script) {}

 private:
  Party make_party() { return {make_name("party"), allocate_port(), static_cast<std::uint32_t>(pick_index(4))}; }

  SipMessage make_request(std::string method, Party& sender, const std::string& to_tag, std::string sdp = "") {
    return {std::move(method), ++sender.cseq, {sender.tag, to_tag, make_name("via")}, 0, std::move(sdp)};
  }

  // The proxy.

  Proxy::Dictionary send_without_sip_keys(const Message& message) {
    const SipMessage& sip = message.sip;
    const bool has_flags = script_ != Script::manage;
    const auto send_command = [&](const char* name, const DialogKeys& keys, const char* flag) {
      return proxy.send_command(name, keys, sip.sdp, {{"flags", has_flags ? flag : ""}});
    };
    if (sip.method == "BYE") return send_command("delete", {sip.keys.from_tag, sip.keys.to_tag}, "final");
    if (sip.status_code >= 300 && !message.is_first_invite)
      return send_command("delete", {sip.keys.from_tag, "", sip.keys.via_branch}, "");

    const bool is_provisional =
        sip.status_code < 200 && (message.is_first_invite || (sip.status_code != 0 && !message.is_offer));
    const char* flag = is_provisional ? "provisional" : message.is_first_invite ? "final" : "";
    const char* name = sip.sdp.empty() ? "query" : message.is_offer ? "offer" : "answer";
    if (sip.sdp.empty() && (!message.is_first_invite || sip.status_code != 200)) return {};
    return send_command(name, sip.get_command_keys(name), flag);
  }

  Proxy::Dictionary deliver_message(const Message& message) {
    const SipMessage& sip = message.sip;
    proxy.call_id = std::to_string(message.call_index);
    auto reply = script_ == Script::sip_keys ? forward_statelessly(proxy, sip) : send_without_sip_keys(message);
    trace += fmt::format("call {}: {} {} {} {} {} {} {:?}: {}\n", message.call_index, sip.method, sip.cseq,
                         sip.status_code, sip.keys.from_tag, sip.keys.to_tag, sip.keys.via_branch,
                         sip.sdp.substr(std::min(sip.sdp.find("m="), sip.sdp.size())),
                         reply.contains("error-reason") ? reply.at("error-reason").as_string().c_str() : "");
    return reply;
  }

  // A stateful proxy absorbs the copies of a first INVITE that has a response, and those of its 1xx after the 2xx.
  bool is_absorbed(const Message& message) const {
    const Call& call = calls[message.call_index];
    if (script_ == Script::sip_keys) {
      // A call that the flags have ended leaves no CSeq in its tombstones.
      return message.call_index < upgrade_call_count_ && message.is_first_invite && message.sip.status_code != 200;
    }
    if (message.is_first_invite && message.sip.status_code == 0) return !call.answered_tags.empty();
    return message.is_first_invite && message.sip.status_code != 200 && call.state != CallState::ringing;
  }

  // Nothing outside the table survives, and copies may follow.
  void disturb_signaling() {
    check_calls();
    if (is_chosen(150)) {
      trace += "restart\n";
      proxy.restart_front_end();
      ++proxy.source.port;
      if (script_ == Script::upgraded) {
        script_ = Script::sip_keys;
        upgrade_call_count_ = calls.size();
      }
    }
    deliver_copies(copies_, [this](const Message& copy) {
      if (is_absorbed(copy)) return;
      trace += "copy of ";
      deliver_message(copy);
    });
  }

  // The flow continues only once `message` has arrived. It may arrive again at any later time.
  void send_message(const SipMessage& sip, Party* receiver = nullptr, bool is_offer = false) {
    disturb_signaling();
    const SipMessage& invite = get_call().invite;
    const bool is_first_invite =
        sip.method == "INVITE" && sip.keys.from_tag == invite.keys.from_tag && sip.cseq == invite.cseq;
    const auto reply = deliver_message(copies_.emplace_back(call_index, sip, is_offer, is_first_invite));
    if (sip.sdp.empty()) return;
    const std::string sdp = Proxy::get_sdp(reply);
    const auto description = sdp::parse_description(sdp);
    ASSERT_TRUE(description) << trace;
    receiver->destination = to_endpoint(description->audio.endpoint());
  }

  // The model.

  // The virtual endpoint that each party sends to must exchange media with that party, and with no other.
  void check_established_call(const Call& call, const control::CallRecord& record) override {
    for (const int side : {0, 1}) {
      const Party& party = call.parties[side];
      const auto leg = std::ranges::find(record.legs, party.destination, &control::LegRecord::local);
      ASSERT_TRUE(leg != record.legs.end() && !leg->is_detached) << trace << party.tag << " is not heard";
      ASSERT_EQ(proxy.get_remote_ports()[leg - record.legs.begin()],
                call.early_ports ? (*call.early_ports)[side] : party.port)
          << trace << party.tag << " gets no audio";
    }
  }

  // The parties.

  void start_call() override {
    Call& call = get_call();
    Party& caller = call.parties[0] = make_party();
    for (std::size_t count = script_ == Script::manage ? 1 : 1 + pick_index(3); count > 0; --count)
      call.forks.push_back(make_party());
    call.invite = make_request("INVITE", caller, "", is_chosen(3) ? "" : caller.format_sdp());
    send_message(call.invite, call.forks.data(), /*is_offer=*/true);
    const bool is_forked_upstream = script_ == Script::sip_keys && is_chosen(2);
    for (Party& fork : call.forks | std::views::drop(1)) {
      fork.destination = call.forks[0].destination;
      if (!is_forked_upstream) continue;
      call.via_branches[fork.tag] = make_name("via");
      send_message(get_invite(fork), &fork, /*is_offer=*/true);
    }
  }

  SipMessage get_invite(const Party& fork) {
    SipMessage invite = get_call().invite;
    if (get_call().via_branches.contains(fork.tag)) invite.keys.via_branch = get_call().via_branches[fork.tag];
    return invite;
  }

  // The caller gets the failure of a fork only if that is the last of its INVITE.
  void fail_fork(const Party& fork, int status_code, bool is_last) {
    const SipMessage response = get_invite(fork).make_response(status_code, "", fork.tag);
    send_message(response);
    if (is_last || !get_call().via_branches.empty()) send_message(response.make_ack());
    free_ports.push_back(fork.port);
  }

  void send_first_response(Party& fork, int status_code) {
    Call& call = get_call();
    Party& caller = call.parties[0];
    const bool is_answered = std::ranges::count(call.answered_tags, fork.tag) > 0;
    const bool is_offer = call.invite.sdp.empty();
    const SipMessage response =
        get_invite(fork).make_response(status_code, is_answered && is_chosen(2) ? "" : fork.format_sdp(), fork.tag);
    send_message(response, &caller, is_offer);
    const std::string answer = is_offer && !is_answered ? caller.format_sdp() : "";
    send_message(status_code == 200 ? response.make_ack(answer) : make_request("PRACK", caller, fork.tag, answer),
                 &fork);
    call.answered_tags.push_back(fork.tag);
  }

  void advance_ringing_call() override {
    Call& call = get_call();
    std::swap(call.forks[pick_index(call.forks.size())], call.forks.back());
    Party& fork = call.forks.back();
    if (script_ == Script::manage || is_chosen(3)) return accept_call();
    if (call.forks.size() > 1 && is_chosen(4)) {
      fail_fork(fork, 486, /*is_last=*/false);
      return call.forks.pop_back();
    }
    if (call.forks.size() == 1 && script_ == Script::sip_keys && call_index >= upgrade_call_count_ && is_chosen(4)) {
      fail_fork(fork, 486, /*is_last=*/true);
      call.state = CallState::ended;
      return free_ports.push_back(call.parties[0].port);
    }
    if (std::ranges::count(call.answered_tags, fork.tag) == 0) return send_first_response(fork, 183);
    // The caller's port serves all forks.
    Party& caller = call.parties[0];
    const bool is_from_caller = is_chosen(2);
    Party& sender = is_from_caller ? caller : fork;
    Party& receiver = is_from_caller ? fork : caller;
    const std::uint32_t previous_port = std::exchange(fork.port, allocate_port());
    ++fork.version;
    const SipMessage update =
        make_request(is_from_caller && is_chosen(2) ? "PRACK" : "UPDATE", sender, receiver.tag, sender.format_sdp());
    send_message(update, &receiver, /*is_offer=*/true);
    send_message(update.make_response(200, receiver.format_sdp()), &sender);
    free_ports.push_back(previous_port);
  }

  void accept_call() {
    Call& call = get_call();
    send_first_response(call.forks.back(), 200);
    call.parties[1] = call.forks.back();
    call.forks.pop_back();
    call.state = CallState::established;
    for (const Party& fork : call.forks) fail_fork(fork, 487, /*is_last=*/false);
  }

  void advance_established_call() override {
    Call& call = get_call();
    const std::size_t side = pick_index(2);
    if (is_chosen(7)) return end_call(call.parties[side], call.parties[1 - side]);
    std::array next = call.parties;
    const bool is_transfer = is_chosen(3);
    for (Party& party : next) {
      if (is_chosen(2)) continue;
      party.port = allocate_port();
      ++party.version;
    }
    if (is_transfer)
      next[side] = {make_name("party"), next[side].port == call.parties[side].port ? allocate_port() : next[side].port};
    const bool is_accepted = exchange_descriptions(next, pick_index(2), is_transfer);
    if (is_accepted) std::swap(call.parties, next);
    call.early_ports.reset();
    for (const int index : {0, 1}) {
      if (next[index].tag == call.parties[index].tag)
        call.parties[index].cseq = std::max(call.parties[index].cseq, next[index].cseq);
      if (next[index].port != call.parties[index].port) free_ports.push_back(next[index].port);
    }
    if (!is_transfer || !is_accepted || is_chosen(2)) return;
    // The B2BUA ends the dialog with the replaced party.
    Party& kept = call.parties[1 - side];
    send_message(is_chosen(2) ? make_request("BYE", next[side], kept.tag) : make_request("BYE", kept, next[side].tag));
  }

  // Sends a request from `next[side]`, and returns whether it succeeds.
  bool exchange_descriptions(std::array<Party, 2>& next, std::size_t side, bool is_transfer) {
    Party& sender = next[side];
    Party& receiver = next[1 - side];
    const bool has_sip_keys = script_ == Script::sip_keys;
    const bool has_late_offer = is_chosen(3);
    const SipMessage request = make_request(has_late_offer || !is_chosen(3) ? "INVITE" : "UPDATE", sender, receiver.tag,
                                            has_late_offer ? "" : sender.format_sdp());
    send_message(request, &receiver, /*is_offer=*/true);
    const bool has_early_answer =
        request.method == "INVITE" && (has_sip_keys || (script_ != Script::manage && !has_late_offer)) && is_chosen(3);
    if (has_early_answer) {
      send_message(request.make_response(183, receiver.format_sdp()), &sender, has_late_offer);
      if (has_late_offer) send_message(make_request("PRACK", sender, receiver.tag, sender.format_sdp()), &receiver);
      if (!is_transfer) get_call().early_ports = {next[0].port, next[1].port};
    }
    // A script without the keys reports only the failure of an offer.
    if ((has_sip_keys || !has_late_offer) && is_chosen(3)) {
      send_message(request.make_response(488));
      return false;
    }
    const SipMessage response =
        request.make_response(200, has_early_answer && has_sip_keys && is_chosen(2) ? "" : receiver.format_sdp());
    send_message(response, &sender, has_late_offer);
    if (has_late_offer && !has_early_answer) send_message(response.make_ack(sender.format_sdp()), &receiver);
    return true;
  }

  void end_call(Party& sender, const Party& receiver) {
    send_message(make_request("BYE", sender, receiver.tag));
    get_call().state = CallState::ended;
    free_ports.insert(free_ports.end(), {sender.port, receiver.port});
  }

  Script script_;
  // The calls that began before the script had the SIP keys.
  std::size_t upgrade_call_count_ = 0;
  std::vector<Message> copies_;
};

class RandomSipFlows : public testing::TestWithParam<Script> {};

TEST_P(RandomSipFlows, EachPartyHearsOnlyItsCurrentPeer) {
  // --gtest_repeat with --gtest_shuffle draws further seeds.
  const int first_seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (int seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSipFlow(seed, GetParam()).run_steps(kStepCount);
  }
}

INSTANTIATE_TEST_SUITE_P(AllScripts, RandomSipFlows,
                         testing::Values(Script::sip_keys, Script::flags, Script::manage, Script::upgraded));

}  // namespace
}  // namespace pomona::test
