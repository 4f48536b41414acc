#include "lab/border/ng_client.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kTickInterval = 5ms;
// The timeout of examples/pomona.cfg. A proxy has one request outstanding per worker, whereas the lab's load is open
// loop. So after kMaxFastRetryCount retries the lab slows down, or an outage would multiply its request rate.
constexpr Duration kRetryInterval = 20ms;
constexpr std::uint32_t kMaxFastRetryCount = 4;
constexpr Duration kSlowRetryInterval = 250ms;
constexpr Duration kRefusalRetryInterval = 1s;

}  // namespace

NgClient::NgClient(net::EventLoop& loop, NgSocket& socket, std::function<void()> wake_sender)
    : socket_(socket), wake_sender_(std::move(wake_sender)), timer_(loop, [this] { handle_tick(); }) {}

void NgClient::send_request(NgCookie cookie, NgSocket::Datagram datagram, ReplyHandler handler) {
  if (retries_.empty()) timer_.schedule_every(kTickInterval);
  socket_.set_awaits_reply(true);
  transmit_datagram(datagram);
  const auto [entry, is_new] = requests_.try_emplace(cookie, Request{std::move(datagram), std::move(handler)});
  if (is_new) schedule_retry(cookie, entry->second, kRetryInterval);
}

void NgClient::handle_replies(const std::vector<std::string>& datagrams) {
  for (const std::string& datagram : datagrams) {
    const std::optional<NgReply> reply = parse_ng_reply(datagram);
    const auto entry = reply ? requests_.find(reply->cookie) : requests_.end();
    if (entry == requests_.end()) continue;
    if (reply->status == 500) fmt::print(stderr, "unexpected ng reply: {:?}\n", datagram);
    // Only a setup can be refused for good.
    if (reply->status == 503 && get_sip_message(reply->cookie) >= SipMessage::failure) {
      schedule_retry(entry->first, entry->second, kRefusalRetryInterval);
      continue;
    }
    const Request request = std::move(requests_.extract(entry).mapped());
    request.handler(*reply, request.retry_count > 0);
  }
  socket_.set_awaits_reply(!requests_.empty());
}

void NgClient::transmit_datagram(NgSocket::Datagram datagram) {
  if (socket_.queue_request(std::move(datagram))) wake_sender_();
}

void NgClient::schedule_retry(NgCookie cookie, Request& request, Duration delay) {
  request.retry_tick = tick_ + 1 + delay / kTickInterval;
  retries_.emplace(request.retry_tick, cookie);
}

void NgClient::handle_tick() {
  ++tick_;
  while (!retries_.empty() && retries_.top().first <= tick_) {
    const auto [tick, cookie] = retries_.top();
    retries_.pop();
    const auto entry = requests_.find(cookie);
    if (entry == requests_.end() || entry->second.retry_tick != tick) continue;
    Request& request = entry->second;
    transmit_datagram(request.datagram);
    schedule_retry(cookie, request, ++request.retry_count < kMaxFastRetryCount ? kRetryInterval : kSlowRetryInterval);
  }
  if (retries_.empty()) timer_.cancel();
}

}  // namespace pomona::lab
