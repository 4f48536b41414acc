#include "agent/rtpengine_backend.hpp"

#include <spdlog/spdlog.h>

#include "agent/ng_client.hpp"
#include "agent/rtpengine_commands.hpp"
#include "agent/rtpengine_playback.hpp"
#include "sdp/proto_conversion.hpp"
#include "sdp/text.hpp"

namespace pomona::agent {
namespace {

using Priority = NgClient::Priority;
using Reply = Result<boost::json::object>;

// Each call has at most one unanswered command, because rtpengine's threads may execute two in either order.
class RtpengineBackend final : public Backend {
 public:
  RtpengineBackend(const RtpengineConfig& config, net::EventLoop& loop)
      : prompt_directory_(config.prompt_directory), loop_(loop), client_(loop, config.ng_endpoint) {}

  void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) override {
    Call& call = calls_[request.name];
    call.request = std::move(request);
    call.handle_result = std::move(handle_result);
    send_command(call, make_offer(call.request), Priority::normal,
                 [&](const Reply& reply) { send_answer(call, reply); });
  }

  void delete_call(const std::string& name) override {
    if (!calls_.contains(name)) return;
    Call& call = calls_.at(name);
    call.is_deleted = true;
    send_deferred_command(call);
  }

  void check_call(const std::string& name, std::function<void()> handle_lost) override {
    Call& call = calls_.at(name);
    if (call.is_awaiting_reply) return;
    send_command(call, make_command("query", call.request), Priority::low, [handle_lost](const Reply& reply) {
      if (!reply && sdp::equals_ignoring_case(reply.error(), "Unknown call-id")) handle_lost();
    });
  }

 private:
  struct Call {
    CallRequest request;
    std::function<void(Result<CallBinding>)> handle_result;
    bool is_awaiting_reply = false;
    bool is_deleted = false;
    // Set while a playback from this offset is due.
    std::optional<Duration> playback_offset;
    std::optional<net::Timer> playback_timer;
  };

  void send_command(Call& call, const boost::json::object& command, Priority priority,
                    NgClient::ReplyHandler handle_reply) {
    call.is_awaiting_reply = true;
    client_.send_command(command, priority, [this, &call, handle_reply = std::move(handle_reply)](const Reply& reply) {
      call.is_awaiting_reply = false;
      if (!call.is_deleted) handle_reply(reply);
      send_deferred_command(call);
    });
  }

  void send_deferred_command(Call& call) {
    if (call.is_awaiting_reply) return;
    if (call.is_deleted) {
      boost::json::object command = {{"command", "delete"}, {"call-id", call.request.name}, {"delete-delay", 0}};
      call.is_awaiting_reply = true;
      client_.send_command(command, Priority::normal,
                           [this, name = call.request.name](const Reply&) { calls_.erase(name); });
    } else if (call.playback_offset) {
      start_playback(call, *std::exchange(call.playback_offset, std::nullopt));
    }
  }

  // The later commands of a call go before the offers of others, so that in a burst each call resumes when it can.
  void send_answer(Call& call, const Reply& offer_reply) {
    const Result<Answer> answer = offer_reply.and_then(parse_reply_media).and_then([&](const proto::Media& offered) {
      return make_answer(call.request, offered);
    });
    if (!answer) return call.handle_result(make_error("offer: {}", answer.error()));
    send_command(call, answer->command, Priority::high, [&call, binding = answer->binding](const Reply& reply) {
      const Result<proto::Media> media = reply.and_then(parse_reply_media);
      if (!media) return call.handle_result(make_error("answer: {}", media.error()));
      call.handle_result(CallBinding{PartyBinding{sdp::to_endpoint(media->endpoint())}, binding});
      if (call.request.service.type() == proto::Service::TYPE_PROMPT) {
        call.playback_offset = Clock::now() - call.request.start_time;
      }
    });
  }

  void start_playback(Call& call, Duration offset) {
    const auto log_failure = [&call](const auto& result) {
      if (!result) spdlog::error("event=prompt_failed call={:?} reason={:?}", call.request.name, result.error());
    };
    const Result<Playback> playback = plan_playback(call.request, prompt_directory_, offset);
    if (!playback) return log_failure(playback);
    if (playback->command) send_command(call, *playback->command, Priority::high, log_failure);
    if (!playback->next_offset) return;
    call.playback_timer.emplace(loop_, [this, &call, next_offset = playback->next_offset] {
      call.playback_offset = next_offset;
      send_deferred_command(call);
    });
    call.playback_timer->schedule_at(call.request.start_time + *playback->next_offset);
  }

  std::filesystem::path prompt_directory_;
  net::EventLoop& loop_;
  NgClient client_;
  std::map<std::string, Call> calls_;
};

}  // namespace

std::unique_ptr<Backend> make_rtpengine_backend(const RtpengineConfig& config, net::EventLoop& loop) {
  return std::make_unique<RtpengineBackend>(config, loop);
}

}  // namespace pomona::agent
