#include "lab/channel/channel.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/random.hpp"

namespace pomona::lab {
namespace {

// A message is a request identifier, one byte (the Command, or whether it succeeded) and a body.
constexpr std::size_t kIdentifierSize = sizeof(std::uint64_t);
constexpr std::size_t kHeaderSize = kIdentifierSize + 1;
// Bounds both the request queue and the responses kept for requests that are sent again.
constexpr std::size_t kMaxRequestCount = 1024;

std::string encode_message(std::uint64_t identifier, std::uint8_t code, std::string_view body) {
  std::array<std::uint8_t, kHeaderSize> header{};
  boost::endian::store_big_u64(header.data(), identifier);
  header.back() = code;
  return std::string(to_string_view(header)).append(body);
}

std::uint64_t get_identifier(std::string_view message) { return boost::endian::load_big_u64(to_bytes(message).data()); }

Command get_command(std::string_view request) { return static_cast<Command>(request[kIdentifierSize]); }

net::TransportOptions make_options(const std::string& secret) { return {.secret = secret, .purpose = "lab"}; }

net::DialerId get_dialer(Endpoint server) {
  return net::DialerId{std::uint64_t{to_underlying(server.address)} << 16 | server.port};
}

}  // namespace

CommandServer::CommandServer(Endpoint endpoint, const std::string& secret)
    : transport_(loop_, make_options(secret),
                 {.handle_open = [](auto, auto) {},
                  .handle_message = std::bind_front(&CommandServer::enqueue_request, this),
                  .handle_close = [](auto, auto) {}}) {
  get_value_or_throw(transport_.listen(endpoint));
  thread_ = loop_.start_thread("lab-channel");
}

CommandServer::~CommandServer() {
  // The last response must leave before the thread stops.
  loop_.post_task([this] { transport_.flush_messages(); });
}

void CommandServer::enqueue_request(net::ConnectionId connection, Bytes message) {
  const std::lock_guard lock(mutex_);
  if (message.size() < kHeaderSize || requests_.size() == kMaxRequestCount) {
    transport_.close_connection(connection);
    return;
  }
  requests_.push_back({connection, std::string(to_string_view(message))});
  request_available_.notify_one();
}

void CommandServer::serve_request(Duration timeout, const Handler& handler) {
  std::unique_lock lock(mutex_);
  if (!request_available_.wait_for(lock, timeout, [this] { return !requests_.empty(); })) return;
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  lock.unlock();

  loop_.post_task([this, connection = request.connection, response = execute_request(request.message, handler)] {
    transport_.send_message(connection, to_bytes(*response));
  });
}

std::shared_ptr<const std::string> CommandServer::execute_request(std::string_view message, const Handler& handler) {
  const std::uint64_t identifier = get_identifier(message);
  for (const auto& response : recent_responses_) {
    if (get_identifier(*response) == identifier) return response;
  }
  std::string response;
  try {
    response = encode_message(identifier, 1, handler(get_command(message), message.substr(kHeaderSize)));
  } catch (const std::exception& error) {
    response = encode_message(identifier, 0, error.what());
  }
  // Reading is repeatable, and its responses are too large to keep.
  if (get_command(message) == Command::read_record_file)
    return std::make_shared<const std::string>(std::move(response));
  if (recent_responses_.size() == kMaxRequestCount) recent_responses_.pop_front();
  return recent_responses_.emplace_back(std::make_shared<const std::string>(std::move(response)));
}

CommandClient::CommandClient(net::EventLoop& loop, const std::string& secret)
    : next_request_id_(generate_random_integer()),
      transport_(loop, make_options(secret),
                 {.handle_open = [this](auto connection, auto dialer) { handle_open(connection, *dialer); },
                  .handle_message = [this](auto connection,
                                           Bytes message) { handle_response(connection, to_string_view(message)); },
                  .handle_close = [this](auto connection, auto) { connections_.erase(connection); }}) {}

void CommandClient::send_command(Endpoint server, Command command, std::string_view argument, ResponseHandler handler) {
  const auto [entry, is_new] = servers_.try_emplace(get_dialer(server));
  if (is_new) transport_.add_dialer(entry->first, server);
  std::string message = encode_message(next_request_id_, to_underlying(command), argument);
  transport_.send_message(entry->second.connection, to_bytes(message));
  transport_.flush_messages();
  entry->second.pending_requests[next_request_id_++] = {std::move(message), std::move(handler)};
}

bool CommandClient::is_pending(Endpoint server, Command command) const {
  const auto entry = servers_.find(get_dialer(server));
  return entry != servers_.end() && std::ranges::any_of(entry->second.pending_requests, [&](const auto& request) {
           return get_command(request.second.message) == command;
         });
}

void CommandClient::handle_open(net::ConnectionId connection, net::DialerId dialer) {
  Server& server = servers_.at(dialer);
  server.connection = connection;
  connections_[connection] = &server;
  for (const auto& [identifier, request] : server.pending_requests)
    transport_.send_message(connection, to_bytes(request.message));
}

void CommandClient::handle_response(net::ConnectionId connection, std::string_view message) {
  if (message.size() < kHeaderSize) {
    transport_.close_connection(connection);
    return;
  }
  const auto request = connections_.at(connection)->pending_requests.extract(get_identifier(message));
  if (request.empty()) return;
  std::string body(message.substr(kHeaderSize));
  if (message[kIdentifierSize] != 0) {
    request.mapped().handler(std::move(body));
  } else {
    request.mapped().handler(tl::make_unexpected(std::move(body)));
  }
}

}  // namespace pomona::lab
