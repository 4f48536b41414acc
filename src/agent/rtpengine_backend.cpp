#include "agent/rtpengine_backend.hpp"

#include "agent/ng_client.hpp"
#include "agent/recording_spool.hpp"
#include "agent/rtpengine_commands.hpp"

namespace pomona::agent {
namespace {

using Priority = NgClient::Priority;
using Reply = Result<boost::json::object>;

constexpr std::size_t kMaxQueuedCommandCount = 65536;
// That many of the longest names fit in one datagram.
constexpr int kMaxListedCallCount = 250;

// Each call has at most one unanswered command, because rtpengine's threads may execute two in either order. That does
// no harm to a "stop recording" and a "delete".
class RtpengineBackend final : public Backend {
 public:
  RtpengineBackend(const RtpengineConfig& config, Ipv4Address media_address, net::EventLoop& loop)
      : loop_(loop),
        client_(loop, config.ng_endpoint, config.max_pending_command_count),
        name_suffix_(fmt::format("{:08x}", to_underlying(media_address))),
        spool_(config.recording_directory) {
    delete_abandoned_calls(kMaxQueuedCommandCount / kMaxListedCallCount);
  }

  void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) override {
    if (client_.get_queued_command_count() >= kMaxQueuedCommandCount) {
      return handle_result(make_error("{} ng commands are waiting", kMaxQueuedCommandCount));
    }
    // A further recorded call would block another of rtpengine's threads.
    if (const Result<> status = request.is_recorded ? get_setup_status(true) : Result<>{}; !status) {
      return handle_result(tl::make_unexpected(status.error()));
    }
    // Even a recording that is stopped at once leaves files.
    if (const DiskStatus disk = request.is_recorded ? spool_.get_status() : DiskStatus{}; disk.is_exhausted) {
      request.is_recorded = false;
      handle_result = [disk, handle_result = std::move(handle_result)](Result<CallBinding> binding) {
        if (binding) binding->recording_status = disk.result;
        handle_result(std::move(binding));
      };
    }
    const std::string name = request.name += name_suffix_;
    Call& call = calls_.emplace(name, Call{Negotiation(std::move(request)), std::move(handle_result)}).first->second;
    if (is_started_) continue_setup(call, Priority::normal);
  }

  void delete_call(const std::string& name) override {
    const auto entry = calls_.find(name + name_suffix_);
    if (entry == calls_.end()) return;
    Call& call = entry->second;
    call.is_deleted = true;
    if (!call.handle_result) send_deletion(entry->first, call.negotiation.get_request().is_recorded);
  }

  void stop_recording(const std::string& name) override {
    client_.send_command(
        {{"command", "stop recording"}, {"call-id", name + name_suffix_}}, Priority::normal, [](const Reply&) {},
        /*may_block=*/true);
  }

  void flush_requests(std::function<void()> handle_completion) override {
    client_.flush_commands(std::move(handle_completion));
  }

  Result<> get_setup_status(bool is_recorded) const override {
    constexpr auto kTimeoutMs = NgClient::kReplyTimeout / 1ms;
    if (client_.is_stalled()) return make_error("rtpengine has not answered an ng command for {} ms", kTimeoutMs);
    if (!is_recorded || !client_.has_overdue_command()) return {};
    return make_error(
        "service.record: rtpengine has not answered for a recorded call for {} ms; check its recording disk",
        kTimeoutMs);
  }

  DiskStatus get_disk_status() const override { return spool_.get_status(); }

 private:
  struct Call {
    Negotiation negotiation;
    // Empty once the setup has ended.
    std::function<void(Result<CallBinding>)> handle_result;
    bool is_deleted = false;
  };

  // They would keep their ports until rtpengine's timeout.
  void delete_abandoned_calls(int max_batch_count) {
    const boost::json::object command{{"command", "list"}, {"limit", kMaxListedCallCount}};
    client_.send_command(command, Priority::normal, [this, max_batch_count](Reply reply) {
      bool has_found_call = false;
      if (const boost::json::array* names = reply ? (*reply)["calls"].if_array() : nullptr) {
        for (const boost::json::value& name : *names) {
          if (!name.is_string() || !name.get_string().ends_with(name_suffix_)) continue;
          send_deletion(std::string(name.get_string()), /*is_recorded=*/false);
          has_found_call = true;
        }
      }
      if (has_found_call && max_batch_count > 1) return delete_abandoned_calls(max_batch_count - 1);
      is_started_ = true;
      for (auto& [name, call] : calls_) continue_setup(call, Priority::normal);
    });
  }

  // The later commands of a call go before the offers of others, so that in a burst each call resumes when it can.
  void continue_setup(Call& call, Priority priority) {
    const auto handle_reply = [this, &call](const Reply& reply) {
      if (!reply) return finish_setup(call, make_error("rtpengine refuses the call: {}", reply.error()));
      if (const Result<> result = call.negotiation.handle_reply(*reply); !result) {
        return finish_setup(call, tl::make_unexpected(result.error()));
      }
      if (!call.is_deleted && !call.negotiation.is_complete()) return continue_setup(call, Priority::high);
      const CallBinding& binding = call.negotiation.get_binding();
      if (binding.recording_path.empty()) return finish_setup(call, binding);
      spool_.check_recording(binding, [this, &call](const CallBinding& checked_binding) {
        loop_.post_task([this, &call, checked_binding] { finish_setup(call, checked_binding); });
      });
    };
    client_.send_command(call.negotiation.make_command(), priority, handle_reply,
                         call.negotiation.get_request().is_recorded);
  }

  void finish_setup(Call& call, Result<CallBinding> result) {
    const auto handle_result = std::exchange(call.handle_result, nullptr);
    const CallRequest& request = call.negotiation.get_request();
    if (!call.is_deleted) return handle_result(std::move(result));
    send_deletion(request.name, request.is_recorded);
    // A refusal for lack of ports stalls rtpengine for so long that the relay has usually moved the call.
    if (!result) handle_result(std::move(result));
  }

  void send_deletion(const std::string& name, bool is_recorded) {
    client_.send_command(
        {{"command", "delete"}, {"call-id", name}, {"delete-delay", 0}}, Priority::normal,
        [this, name](const Reply&) { calls_.erase(name); }, is_recorded);
  }

  net::EventLoop& loop_;
  NgClient client_;
  std::string name_suffix_;
  // Calls wait for this.
  bool is_started_ = false;
  std::map<std::string, Call> calls_;
  RecordingSpool spool_;
};

}  // namespace

std::unique_ptr<Backend> make_rtpengine_backend(const RtpengineConfig& config, Ipv4Address media_address,
                                                net::EventLoop& loop) {
  return std::make_unique<RtpengineBackend>(config, media_address, loop);
}

}  // namespace pomona::agent
