#include "agent/rtpengine_backend.hpp"

#include "agent/ng_client.hpp"
#include "agent/rtpengine_commands.hpp"
#include "common/text.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

using Priority = NgClient::Priority;
using Reply = Result<boost::json::object>;

constexpr std::size_t kMaxQueuedCommandCount = 65536;

// Each call has at most one unanswered command, because rtpengine's threads may execute two in either order.
class RtpengineBackend final : public Backend {
 public:
  RtpengineBackend(const RtpengineConfig& config, net::EventLoop& loop)
      : client_(loop, config.ng_endpoint, config.max_pending_command_count) {}

  void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) override {
    if (client_.get_queued_command_count() >= kMaxQueuedCommandCount) {
      return handle_result(make_error("{} ng commands are waiting", kMaxQueuedCommandCount));
    }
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
    if (!call.is_awaiting_reply) send_deletion(call);
  }

  void check_call(const std::string& name, std::function<void()> handle_lost) override {
    Call& call = calls_.at(name);
    if (call.is_awaiting_reply) return;
    send_command(call, make_command("query", call.request), Priority::low, [handle_lost](const Reply& reply) {
      if (!reply && equals_ignoring_case(reply.error(), "Unknown call-id")) handle_lost();
    });
  }

 private:
  struct Call {
    CallRequest request;
    std::function<void(Result<CallBinding>)> handle_result;
    bool is_awaiting_reply = false;
    bool is_deleted = false;
  };

  void send_command(Call& call, const boost::json::object& command, Priority priority,
                    NgClient::ReplyHandler handle_reply) {
    call.is_awaiting_reply = true;
    client_.send_command(command, priority, [this, &call, handle_reply = std::move(handle_reply)](const Reply& reply) {
      call.is_awaiting_reply = false;
      if (call.is_deleted) return send_deletion(call);
      handle_reply(reply);
    });
  }

  void send_deletion(const Call& call) {
    client_.send_command({{"command", "delete"}, {"call-id", call.request.name}, {"delete-delay", 0}}, Priority::normal,
                         [this, name = call.request.name](const Reply&) { calls_.erase(name); });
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
      call.handle_result(CallBinding{PartyBinding{to_endpoint(media->endpoint())}, binding});
    });
  }

  NgClient client_;
  std::map<std::string, Call> calls_;
};

}  // namespace

std::unique_ptr<Backend> make_rtpengine_backend(const RtpengineConfig& config, net::EventLoop& loop) {
  return std::make_unique<RtpengineBackend>(config, loop);
}

}  // namespace pomona::agent
