#include "agent/ng_client.hpp"

#include "net/asio_address.hpp"
#include "ng/message.hpp"

#include "common/random.hpp"

namespace pomona::agent {
namespace {

using boost::asio::ip::udp;

constexpr Duration kRetransmitInterval = 100ms;
constexpr Duration kBlockingRetransmitInterval = 30s;
constexpr Duration kFlushTimeout = 2s;
constexpr std::size_t kMaxDatagramSize = 65535;

Result<boost::json::object> check_reply(boost::json::object reply) {
  if (reply["result"] == "ok") return reply;
  for (const char* key : {"error-reason", "message", "result"}) {
    if (const boost::json::string* text = reply[key].if_string()) return tl::make_unexpected(std::string(*text));
  }
  return make_error("the ng reply has no result");
}

}  // namespace

NgClient::NgClient(net::EventLoop& loop, Endpoint server, std::size_t window_size)
    : socket_(loop.get_context()),
      window_size_(window_size),
      next_cookie_(generate_random_integer()),
      receive_buffer_(kMaxDatagramSize),
      timer_(loop, [this] { retransmit_requests(); }) {
  socket_.connect(net::to_asio_endpoint<udp>(server));
  timer_.schedule_every(kRetransmitInterval / 4);
  receive_reply();
}

void NgClient::send_command(const boost::json::object& command, Priority priority, ReplyHandler handle_reply,
                            bool may_block) {
  const std::string cookie = allocate_cookie();
  queued_requests_.emplace(priority, Request{cookie, ng::encode_message(cookie, command, ng::Encoding::bencode),
                                             std::move(handle_reply), may_block});
  fill_window();
}

void NgClient::flush_commands(std::function<void()> handle_completion) {
  handle_flush_completion_ = std::move(handle_completion);
  flush_deadline_ = Clock::now() + kFlushTimeout;
  update_status();
}

std::string NgClient::allocate_cookie() { return fmt::format("{:016x}", next_cookie_++); }

void NgClient::fill_window() {
  while (sent_requests_.size() < window_size_ && !queued_requests_.empty()) {
    sent_requests_.push_back(std::move(queued_requests_.extract(queued_requests_.begin()).mapped()));
    sent_requests_.back().reply_deadline = Clock::now() + kReplyTimeout;
    transmit_request(sent_requests_.back());
  }
}

void NgClient::transmit_request(Request& request) {
  request.retransmit_time = Clock::now() + (request.may_block ? kBlockingRetransmitInterval : kRetransmitInterval);
  send_datagram(request.datagram);
}

void NgClient::send_datagram(std::string_view datagram) {
  boost::system::error_code error;
  socket_.send(boost::asio::buffer(datagram), 0, error);
  if (error) handle_socket_error(error);
}

void NgClient::handle_socket_error(boost::system::error_code error) {
  for (Request& request : sent_requests_) {
    request.retransmit_time = std::min(request.retransmit_time, Clock::now() + kRetransmitInterval);
  }
  // A server that has ended has no calls to delete.
  if (error == boost::asio::error::connection_refused) flush_deadline_ = {};
}

void NgClient::retransmit_requests() {
  for (Request& request : sent_requests_) {
    if (Clock::now() >= request.retransmit_time) transmit_request(request);
  }
  // This causes a socket error if the server has ended. Its reply is ignored.
  if (std::ranges::any_of(sent_requests_, &Request::may_block)) {
    send_datagram(ng::encode_message(allocate_cookie(), {{"command", "ping"}}, ng::Encoding::bencode));
  }
  update_status();
}

void NgClient::update_status() {
  const TimePoint now = Clock::now();
  std::size_t overdue_count = 0;
  bool is_stalled = false;
  for (const Request& request : sent_requests_) {
    if (now < request.reply_deadline) continue;
    ++overdue_count;
    is_stalled |= !request.may_block;
  }
  has_overdue_command_ = overdue_count != 0;
  is_stalled_ = is_stalled || overdue_count == window_size_;
  if (handle_flush_completion_ && (sent_requests_.empty() || now >= flush_deadline_)) {
    std::exchange(handle_flush_completion_, nullptr)();
  }
}

void NgClient::receive_reply() {
  socket_.async_receive(boost::asio::buffer(receive_buffer_),
                        [this](boost::system::error_code error, std::size_t size) {
                          if (error == boost::asio::error::operation_aborted) return;
                          if (error) {
                            handle_socket_error(error);
                          } else {
                            handle_datagram({receive_buffer_.data(), size});
                          }
                          receive_reply();
                        });
}

void NgClient::handle_datagram(std::string_view datagram) {
  const std::optional<ng::Message> message = ng::split_message(datagram);
  if (!message) return;
  const auto request = std::ranges::find(sent_requests_, message->cookie, &Request::cookie);
  if (request == sent_requests_.end()) return;
  const ReplyHandler handle_reply = std::move(request->handle_reply);
  sent_requests_.erase(request);
  flush_deadline_ = Clock::now() + kFlushTimeout;
  handle_reply(ng::decode_body(*message).and_then(check_reply));
  fill_window();
  update_status();
}

}  // namespace pomona::agent
