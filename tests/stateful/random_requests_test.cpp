// Mixes ng commands and HTTP requests on the same calls, and passes each resulting rule through the controllers of a
// group, their journals, a data plane and an engine session. No request may end a process or store a bad call.
#include <spdlog/spdlog.h>

#include "api/call_json.hpp"
#include "api/call_validation.hpp"
#include "tests/control/scripted_group.hpp"
#include "tests/stateful/media_path.hpp"
#include "tests/stateful/request_generator.hpp"

namespace pomona::test {
namespace {

namespace json = boost::json;
using control::Outcome;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

constexpr int kSeedCount = 12;
constexpr int kStepCount = 3000;

class RandomRequests : public control::ScriptedGroupTest, public testing::WithParamInterface<int>, api::CallBackend {
 protected:
  struct Call {
    std::string id;
    bool has_sip_keys = true;
    SipHistory history;
    // Of all its requests, for the message of a failure.
    std::string trace;
  };

  RandomRequests() {
    spdlog::set_level(spdlog::level::off);
    engine_capacity = 100;
    proto::Capabilities capabilities;
    capabilities.set_plays_media(true);
    for (std::size_t index = 0; index < control::kNodeCount; ++index) start_engine(index, capabilities);
    advance_time(500ms);
  }

  // --gtest_repeat with --gtest_shuffle draws further seeds.
  static std::uint32_t get_seed() {
    return GetParam() + (GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0);
  }

  void run_step(Call& call) {
    if (call.id.empty() || generator_.is_chosen(get_table().find_rule(call.id) != nullptr ? 30 : 3)) replace_call(call);
    const std::size_t choice = generator_.pick_index(100);
    if (choice < 65 || (call.history.empty() && get_table().find_rule(call.id) == nullptr)) {
      send_message(call);
    } else if (choice < 75) {
      send_command(call, generator_.make_media_command());
    } else if (choice < 94) {
      send_patch(call);
    } else if (choice < 99) {
      report_candidates(call);
    } else {
      inject_fault();
    }
    check_call(call);
  }

  RequestGenerator generator_{get_seed()};
  MediaPath media_path_;

 private:
  void submit_request(control::Request request, api::ResponseHandler handler) override {
    // The scripted data plane has no statistics.
    auto* const read = std::get_if<control::GetCall>(&request);
    const bool includes_statistics = read != nullptr && std::exchange(read->includes_statistics, false);
    control::Response response = execute_request(std::move(request));
    if (includes_statistics && !response.calls.empty()) {
      for (control::LegRecord& leg : response.calls.front().legs) leg.statistics = kExampleStatistics;
    }
    handler(std::move(response));
  }

  void replace_call(Call& call) {
    if (!call.id.empty()) execute_request(control::DeleteCall{call.id});
    call = {fmt::format("call-{}", ++request_count_), !generator_.is_chosen(3)};
    if (!generator_.is_chosen(10)) return;
    const std::string body = json::serialize(generator_.make_setup());
    call.trace = fmt::format("PUT {}\n", body);
    if (const Result<proto::Call> setup = api::parse_call(call.id, body)) execute_request(control::CreateCall{*setup});
  }

  void send_message(Call& call) {
    const SipMessage message = call.history.emplace_back(generator_.make_message(call.history));
    const auto is_request = [&](const SipMessage& other) { return other.cseq == message.cseq; };
    const SipMessage& request = *std::ranges::find_if(call.history, is_request);
    const bool is_answer = message.status_code != 0 ? !request.sdp.empty() : message.method == "ACK";
    const bool is_delete = message.method == "BYE" || message.status_code >= 300;
    const char* const name = !message.sdp.empty() ? is_answer ? "answer" : "offer" : is_delete ? "delete" : "query";
    const DialogKeys keys = message.get_command_keys(name);
    json::object command{{"command", name},
                         {"from-tag", keys.from_tag},
                         {"to-tag", keys.to_tag},
                         {"sdp", message.sdp},
                         {"flags", generator_.make_flags()}};
    if (!generator_.is_chosen(15)) command["via-branch"] = keys.via_branch;
    if (generator_.is_chosen(40)) call.has_sip_keys = !call.has_sip_keys;
    if (call.has_sip_keys) {
      command.insert({{"sip-method", message.method}, {"cseq", message.cseq}, {"sip-code", message.status_code}});
    } else if (request.keys.to_tag.empty() && !generator_.is_chosen(3)) {
      command["flags"].get_array().emplace_back(message.status_code == 200 ? "final" : "provisional");
    }
    send_command(call, std::move(command));
  }

  void send_command(Call& call, json::object command) {
    command["call-id"] = call.id;
    call.trace += json::serialize(command) + '\n';
    reply_.clear();
    front_end_.receive_datagram(
        {{}, {}, ng::encode_message(std::to_string(++request_count_), command, ng::Encoding::bencode)},
        ng::WallTime(1'700'000'000s));
    ASSERT_NE(reply_, "");
    // The validator is the last defense. The negotiation itself must give each leg usable formats.
    EXPECT_THAT(reply_, Not(ContainsRegex(R"(legs\[.\]\.(codec|ptime_ms|sent_codecs|other_codecs)|sent_codecs)")));
    if (const json::object reply = Proxy::decode_reply(reply_); reply.contains("sdp")) {
      const std::string text = Proxy::get_sdp(reply);
      EXPECT_THAT(text, Not(HasSubstr("c=IN IP4 198.18.0.10")));
      // An opaque stream keeps its formats, so even one without a voice codec is forwarded.
      EXPECT_THAT(text, Not(HasSubstr("RTP/AVP\r")));
    }
  }

  void send_patch(Call& call) {
    const control::Response current = execute_request(control::GetCall{call.id});
    if (current.outcome != Outcome::ok) return;
    const control::CallRecord& record = current.calls.at(0);
    const std::string body = json::serialize(generator_.make_patch());
    call.trace += fmt::format("PATCH {}\n", body);
    const Result<proto::Call> patched = api::patch_call(api::parse_description(record), body, ++request_count_);
    if (!patched || execute_request(control::UpdateCall{*patched, record.version}).outcome == Outcome::ok) return;
    EXPECT_EQ(execute_request(control::GetCall{call.id}).calls.at(0).description, record.description);
  }

  void report_candidates(Call& call) {
    const rules::Rule* rule = get_table().find_rule(call.id);
    if (rule == nullptr) return;
    const dataplane::SetLeg& leg = get_active().legs.at(rule->legs[generator_.pick_index(rule->legs.size())].slot);
    for (const Endpoint source : leg.candidates) {
      if (source.is_specified())
        get_active().events.emplace_back(dataplane::CandidateHeard{leg.slot, leg.ssrc, source});
    }
    call.trace += "the candidates send\n";
    advance_time(10ms);
  }

  void inject_fault() {
    const bool refuses_recordings = generator_.is_chosen(4);
    for (const auto& engine : engines)
      engine->recording_error = refuses_recordings ? std::optional("service.record: the disk is full") : std::nullopt;
    if (!generator_.is_chosen(4)) return;
    restart_relays();
    set_standbys({1, 2});
    advance_time(200ms);
  }

  void check_call(const Call& call) {
    std::map<PinToken, proto::Call> sessions;
    for (const auto& engine : engines) sessions.insert(engine->sessions.begin(), engine->sessions.end());
    media_path_.set_state(get_active().legs, sessions);
    for (const control::Event& event : std::exchange(get_active().reported_events, {}))
      EXPECT_THAT(event.cause, Not(HasSubstr("the stored call")));
    for (control::EndedCall& ended : std::exchange(get_active().ended_calls, {})) {
      records::CompletedCall completed{.end = std::move(ended)};
      completed.legs.resize(completed.end.legs.size());
      EXPECT_NO_THROW(json::parse(format_example_record(completed, "relay")));
    }
    const control::Response response = execute_request(control::GetCall{call.id});
    if (response.outcome != Outcome::ok) return;
    EXPECT_EQ(api::format_call(response.calls.at(0)).at("id"), call.id.c_str());
    const proto::Call stored = api::parse_description(response.calls.at(0));
    const Result<> validation = api::validate_call(stored);
    EXPECT_TRUE(validation) << validation.error();
    send_media(stored);
  }

  void send_media(const proto::Call& call) {
    const int index = static_cast<int>(generator_.pick_index(get_leg_count(call)));
    const LegSlot slot = get_rule(call.id()).legs.at(index).slot;
    if (!get_active().legs.at(slot).remote.is_specified()) return;
    std::vector<std::uint8_t> payload_types{0};
    for (const PayloadFormat& format : PayloadFormats(pomona::get_leg(call, index), LegDirection::from_sbc))
      payload_types.push_back(format.payload_type);
    for (int count = 0; count < 3; ++count) {
      std::vector<std::uint8_t> payload(generator_.pick_value({0, 4, 4, 20, 33, 160, 160, 160, 1400}));
      for (std::uint8_t& byte : payload) byte = generator_.pick_index(256);
      media_path_.send_packet(slot, payload_types[generator_.pick_index(payload_types.size())], payload);
    }
  }

  std::uint64_t request_count_ = 0;
  std::string reply_;
  ng::FrontEnd front_end_{*this, [this](dataplane::ControlDatagram reply) { reply_ = std::move(reply.payload); }};
};

TEST_P(RandomRequests, EndNoProcessAndStoreOnlyValidCalls) {
  std::array<Call, 3> calls;
  for (int step = 0; step < kStepCount; ++step) {
    Call& call = calls[generator_.pick_index(calls.size())];
    run_step(call);
    ASSERT_FALSE(HasFailure()) << "seed " << get_seed() << ", after:\n" << call.trace;
  }
  EXPECT_GT(media_path_.engine_packet_count, 100);
  EXPECT_GT(media_path_.remote_packet_count, 100);
}

INSTANTIATE_TEST_SUITE_P(FixedSeeds, RandomRequests, testing::Range(0, kSeedCount));

}  // namespace
}  // namespace pomona::test
