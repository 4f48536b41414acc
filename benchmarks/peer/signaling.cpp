#include "benchmarks/peer/signaling.hpp"

#include "sdp/proto_conversion.hpp"

namespace pomona::peer {
namespace {

using boost::json::object;

constexpr std::uint32_t kFirstPort = 2000;
// Below the kernel's ephemeral range.
constexpr std::uint32_t kPortsPerThread = 30'000 / kThreadCount;

object make_command(std::string_view name, const agent::CallRequest& call) {
  return {{"command", name}, {"call-id", call.name}, {"from-tag", "party0"}};
}

object make_negotiation(std::string_view name, const agent::CallRequest& call, std::size_t party_index) {
  const Endpoint endpoint = call.parties[party_index].endpoint;
  object command = make_command(name, call);
  if (party_index == 1) command["to-tag"] = "party1";
  command["sdp"] = fmt::format(
      "v=0\r\no=- 1 1 IN IP4 {0}\r\ns=-\r\nc=IN IP4 {0}\r\nt=0 0\r\nm=audio {1} RTP/AVP 0\r\na=rtpmap:0 PCMU/8000\r\n",
      to_string(endpoint.address), endpoint.port);
  command["ICE"] = "remove";
  return command;
}

Endpoint get_media_endpoint(const object& reply) {
  return to_endpoint(get_value_or_throw(agent::parse_reply_media(reply), "ng").endpoint());
}

}  // namespace

Signaling::Signaling(const ClientConfig& config, std::size_t window_size)
    : config_(config), client_(loop_, config.ng_endpoint, window_size) {}

agent::CallRequest Signaling::make_call() {
  const std::uint16_t port = kFirstPort + config_.thread_index * kPortsPerThread + 4 * call_count_ % kPortsPerThread;
  agent::CallRequest call{.name = fmt::format("{}-{}-{}", getpid(), config_.thread_index, call_count_++)};
  call.parties[0].endpoint = {config_.local_address, port};
  call.parties[1].endpoint = {config_.local_address, static_cast<std::uint16_t>(port + 2)};
  return call;
}

void Signaling::create_call(const agent::CallRequest& call, const std::function<void(Endpoints)>& handle_endpoints) {
  send_command(make_negotiation("offer", call, 0), [=, this](const object& offer_reply) {
    send_command(make_negotiation("answer", call, 1),
                 [=, callee_endpoint = get_media_endpoint(offer_reply)](const object& answer_reply) {
                   handle_endpoints({get_media_endpoint(answer_reply), callee_endpoint});
                 });
  });
}

void Signaling::delete_call(const agent::CallRequest& call, const std::function<void()>& handle_deleted) {
  object command = make_command("delete", call);
  command["flags"] = boost::json::array{"fatal"};
  send_command(command, [=](const object&) { handle_deleted(); });
}

void Signaling::run_until(const std::function<bool()>& condition) {
  last_reply_time_ = Clock::now();
  while (!condition()) {
    if (Clock::now() > last_reply_time_ + 30s)
      throw std::runtime_error("ng: no reply from " + to_string(config_.ng_endpoint));
    loop_.run_ready_handlers(10ms);
  }
}

void Signaling::send_command(const object& command, std::function<void(const object&)> handle_reply) {
  client_.send_command(command, agent::NgClient::Priority::normal,
                       [this, handle_reply = std::move(handle_reply)](Result<object> reply) {
                         last_reply_time_ = Clock::now();
                         handle_reply(get_value_or_throw(std::move(reply), "ng"));
                       });
}

std::uint64_t count_setups(const ClientConfig& config) {
  Signaling signaling(config, config.window_size);
  const TimePoint end_time = Clock::now() + config.duration;
  std::uint64_t setup_count = 0;
  std::uint32_t open_call_count = 0;
  const std::function<void()> start_cycle = [&] {
    ++open_call_count;
    const agent::CallRequest call = signaling.make_call();
    signaling.create_call(call, [&, call](Endpoints) {
      signaling.delete_call(call, [&] {
        --open_call_count;
        if (Clock::now() > end_time) return;
        ++setup_count;
        start_cycle();
      });
    });
  };
  while (open_call_count < config.window_size) start_cycle();
  signaling.run_until([&] { return open_call_count == 0; });
  return setup_count;
}

}  // namespace pomona::peer
