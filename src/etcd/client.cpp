#include "etcd/client.hpp"

#include <utility>

#include "etcd/gateway_codec.hpp"

namespace pomona::etcd {
namespace {

constexpr Duration kHedgeDelay = 5ms;
// Long, because the coordinator repeats a request on its own timer and still uses a late answer.
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kStatusInterval = 2s;

}  // namespace

struct Client::Operation {
  failover::StoreRequest request;
  std::size_t first_member_index = 0;
  std::size_t failure_count = 0;
  bool is_finished = false;
  // Set until the remaining copies have been sent.
  std::optional<net::Timer> hedge_timer;
};

Client::Client(net::EventLoop& loop, ClientConfig config, ResultHandler handler)
    : loop_(loop),
      config_(std::move(config)),
      handler_(std::move(handler)),
      status_timer_(loop, [this] { find_leader(); }) {
  const net::HttpClientOptions options{.tls = config_.tls,
                                       .max_connection_count = 48,
                                       .max_waiting_count = 0,
                                       .max_response_size = 64 << 10,
                                       .max_handshake_count = 2};
  for (const net::Url& endpoint : config_.endpoints) {
    members_.push_back(std::make_unique<net::HttpClient>(loop, endpoint, options));
  }
  find_leader();
  status_timer_.schedule_every(kStatusInterval);
}

void Client::send_request(failover::StoreRequest request) {
  const auto operation = std::make_shared<Operation>();
  operation->request = std::move(request);
  operation->first_member_index = preferred_index_;
  operation->hedge_timer.emplace(
      loop_, [this, weak_operation = std::weak_ptr(operation)] { send_remaining_copies(weak_operation.lock()); });
  operation->hedge_timer->schedule_at(Clock::now() + kHedgeDelay);
  send_copy(operation, preferred_index_);
}

void Client::send_copy(const std::shared_ptr<Operation>& operation, std::size_t member_index) {
  net::HttpRequest request = encode_request(config_.key, operation->request);
  request.timeout = kRequestTimeout;
  members_[member_index]->send_request(
      std::move(request), [this, operation, member_index](const Result<net::HttpResponse>& result) {
        const auto decode_answer = [&](const net::HttpResponse& response) -> Result<failover::StoreResult> {
          if (response.status != 200 && is_space_error(response.body)) set_read_only(true);
          if (response.status != 200) return make_error("HTTP {}: {:.200}", response.status, response.body);
          return decode_response(operation->request, response.body);
        };
        handle_answer(operation, member_index, result.and_then(decode_answer));
      });
}

void Client::send_remaining_copies(const std::shared_ptr<Operation>& operation) {
  if (!operation->hedge_timer) return;
  operation->hedge_timer.reset();
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (index != operation->first_member_index) send_copy(operation, index);
  }
}

void Client::handle_answer(const std::shared_ptr<Operation>& operation, std::size_t member_index,
                           const Result<failover::StoreResult>& result) {
  if (operation->is_finished) return;
  if (!result && ++operation->failure_count < members_.size()) return send_remaining_copies(operation);
  operation->is_finished = true;
  operation->hedge_timer.reset();
  if (result) {
    preferred_index_ = member_index;
  } else if (failure_log_throttle_.try_acquire()) {
    spdlog::warn("event=etcd_request_failed reason={:?}", result.error());
  }
  failover::StoreResult answer = result.value_or(failover::StoreResult{.id = operation->request.id});
  answer.is_read_only = is_read_only_;
  handler_(answer);
}

void Client::set_read_only(bool is_read_only) {
  if (is_read_only && !is_read_only_) spdlog::error("event=etcd_request_failed reason=\"etcd has a NOSPACE alarm\"");
  is_read_only_ = is_read_only;
}

void Client::find_leader() {
  net::HttpRequest request = encode_status_request();
  request.timeout = kRequestTimeout;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    members_[index]->send_request(request, [this, index](const Result<net::HttpResponse>& response) {
      if (!response || response->status != 200) return;
      if (is_leader_status(response->body)) preferred_index_ = index;
      if (index == preferred_index_) set_read_only(has_space_alarm(response->body));
    });
  }
}

}  // namespace pomona::etcd
