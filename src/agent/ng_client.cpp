#include "agent/ng_client.hpp"

#include "net/asio_address.hpp"
#include "ng/message.hpp"

#include "common/random.hpp"

namespace pomona::agent {
namespace {

using boost::asio::ip::udp;

constexpr Duration kRetransmitInterval = 100ms;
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

void NgClient::send_command(const boost::json::object& command, Priority priority, ReplyHandler handle_reply) {
  const std::string cookie = fmt::format("{:016x}", next_cookie_++);
  queued_requests_.emplace(
      priority, Request{cookie, ng::encode_message(cookie, command, ng::Encoding::bencode), std::move(handle_reply)});
  fill_window();
}

void NgClient::fill_window() {
  while (sent_requests_.size() < window_size_ && !queued_requests_.empty()) {
    sent_requests_.push_back(std::move(queued_requests_.extract(queued_requests_.begin()).mapped()));
    transmit_request(sent_requests_.back());
  }
}

void NgClient::transmit_request(Request& request) {
  request.send_time = Clock::now();
  // Retransmission covers every error, such as a server that is not running yet.
  boost::system::error_code ignored_error;
  socket_.send(boost::asio::buffer(request.datagram), 0, ignored_error);
}

void NgClient::retransmit_requests() {
  for (Request& request : sent_requests_) {
    if (Clock::now() - request.send_time >= kRetransmitInterval) transmit_request(request);
  }
}

void NgClient::receive_reply() {
  socket_.async_receive(boost::asio::buffer(receive_buffer_),
                        [this](boost::system::error_code error, std::size_t size) {
                          if (error == boost::asio::error::operation_aborted) return;
                          if (!error) handle_datagram({receive_buffer_.data(), size});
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
  handle_reply(ng::decode_body(*message).and_then(check_reply));
  fill_window();
}

}  // namespace pomona::agent
