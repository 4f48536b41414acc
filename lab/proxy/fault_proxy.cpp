#include "lab/proxy/fault_proxy.hpp"

#include <sched.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <list>
#include <thread>

#include "lab/proxy/stream_queue.hpp"
#include "net/asio_address.hpp"
#include "net/event_loop.hpp"

namespace pomona::lab {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::ip::udp;
using ErrorCode = boost::system::error_code;

// How often a stream checks whether its cut link is restored, and a failed accept is repeated.
constexpr Duration kRetryInterval = 5ms;

struct ProxyContext {
  LinkModel model;
  // Shared by all sockets: each reads only when it is readable.
  std::array<char, 65536> buffer{};
  net::EventLoop loop;
};

class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  TcpConnection(ProxyContext& context, ProxyLink link, tcp::socket client)
      : context_(context), link_(std::move(link)), client_(std::move(client)), server_(client_.get_executor()) {}

  void connect_server() {
    server_.async_connect(net::to_asio_endpoint<tcp>(link_.destination_endpoint),
                          [this, self = shared_from_this()](ErrorCode error) {
                            // After a failure the first read ends the stream, which reaches the client only if the link
                            // is not cut.
                            for (Stream* stream : {&request_stream_, &response_stream_}) {
                              stream->input.set_option(tcp::no_delay(true), error);
                              stream->input.non_blocking(true, error);
                              read_segment(*stream);
                            }
                          });
  }

 private:
  struct Stream {
    tcp::socket& input;
    tcp::socket& output;
    const std::string& sender;
    const std::string& receiver;
    asio::steady_timer timer{input.get_executor()};
    StreamQueue queue;
    // Not empty while a write is in progress.
    std::string write_buffer;
    bool is_read_suspended = false;
  };

  void read_segment(Stream& stream) {
    stream.is_read_suspended = stream.queue.is_full();
    if (stream.is_read_suspended) return;
    stream.input.async_wait(tcp::socket::wait_read, [this, &stream, self = shared_from_this()](ErrorCode error) {
      if (!stream.input.is_open()) return;
      const std::size_t size = stream.input.read_some(asio::buffer(context_.buffer), error);
      if (error == asio::error::would_block) return read_segment(stream);
      std::string data(context_.buffer.data(), size);
      stream.queue.push_segment(std::move(data), context_.model.draw_outcome(stream.sender, stream.receiver),
                                Clock::now());
      write_segment(stream);
      if (!error) read_segment(stream);
    });
  }

  void write_segment(Stream& stream) {
    TimePoint arrival_time = stream.queue.get_next_arrival_time();
    if (!stream.write_buffer.empty() || arrival_time == TimePoint::max() || !stream.output.is_open()) return;
    const TimePoint now = Clock::now();
    if (context_.model.draw_outcome(stream.sender, stream.receiver).is_cut) arrival_time = now + kRetryInterval;
    if (arrival_time > now) {
      stream.timer.expires_at(arrival_time);
      stream.timer.async_wait([this, &stream, self = shared_from_this()](ErrorCode error) {
        if (!error) write_segment(stream);
      });
      return;
    }

    stream.write_buffer = stream.queue.pop_segment();
    if (stream.write_buffer.empty()) return close_sockets();
    // A failed write needs no handling: the opposite stream reads the same error and ends the connection.
    asio::async_write(stream.output, asio::buffer(stream.write_buffer),
                      [this, &stream, self = shared_from_this()](ErrorCode, std::size_t) {
                        stream.write_buffer.clear();
                        if (stream.is_read_suspended) read_segment(stream);
                        write_segment(stream);
                      });
  }

  void close_sockets() {
    ErrorCode ignored;
    client_.close(ignored);
    server_.close(ignored);
  }

  ProxyContext& context_;
  ProxyLink link_;
  tcp::socket client_;
  tcp::socket server_;
  Stream request_stream_{client_, server_, link_.source, link_.destination};
  Stream response_stream_{server_, client_, link_.destination, link_.source};
};

class TcpLink {
 public:
  TcpLink(ProxyContext& context, ProxyLink link)
      : context_(context),
        link_(std::move(link)),
        acceptor_(context.loop.get_context(), net::to_asio_endpoint<tcp>(link_.listen_endpoint)) {
    accept_connection();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, tcp::socket socket) {
      if (error) {
        // Such as EMFILE, which would recur at once.
        retry_timer_.expires_after(kRetryInterval);
        return retry_timer_.async_wait([this](ErrorCode) { accept_connection(); });
      }
      std::make_shared<TcpConnection>(context_, link_, std::move(socket))->connect_server();
      accept_connection();
    });
  }

  ProxyContext& context_;
  ProxyLink link_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{acceptor_.get_executor()};
};

// Each sending socket of the source gets its own socket toward the destination, so that replies return to it.
class UdpLink {
 public:
  UdpLink(ProxyContext& context, ProxyLink link)
      : context_(context),
        link_(std::move(link)),
        listener_(open_socket(link_.listen_endpoint)),
        destination_(net::to_asio_endpoint<udp>(link_.destination_endpoint)) {
    receive_datagrams(listener_, [this](std::string_view datagram, const udp::endpoint& sender) {
      forward_datagram(datagram, get_upstream_socket(sender), destination_,
                       context_.model.draw_outcome(link_.source, link_.destination));
    });
  }

 private:
  using Socket = std::shared_ptr<udp::socket>;
  using DatagramHandler = std::function<void(std::string_view, const udp::endpoint&)>;

  // Further delayed datagrams are dropped, as by a full queue.
  static constexpr std::size_t kMaxDelayedCount = 65536;
  // Each restart of the source adds senders. The oldest is forgotten.
  static constexpr std::size_t kMaxSenderCount = 8;

  Socket open_socket(Endpoint endpoint) {
    auto socket = std::make_shared<udp::socket>(context_.loop.get_context(), net::to_asio_endpoint<udp>(endpoint));
    socket->non_blocking(true);
    return socket;
  }

  Socket get_upstream_socket(const udp::endpoint& sender) {
    for (const auto& [endpoint, socket] : upstream_sockets_) {
      if (endpoint == sender) return socket;
    }
    if (upstream_sockets_.size() == kMaxSenderCount) {
      upstream_sockets_.front().second->close();
      upstream_sockets_.pop_front();
    }
    Socket socket = upstream_sockets_.emplace_back(sender, open_socket({link_.listen_endpoint.address, 0})).second;
    receive_datagrams(socket, [this, sender](std::string_view datagram, const udp::endpoint&) {
      forward_datagram(datagram, listener_, sender, context_.model.draw_outcome(link_.destination, link_.source));
    });
    return socket;
  }

  void receive_datagrams(const Socket& socket, DatagramHandler handler) {
    socket->async_wait(udp::socket::wait_read, [this, socket, handler = std::move(handler)](ErrorCode error) mutable {
      if (!socket->is_open()) return;
      udp::endpoint sender;
      const std::size_t size = socket->receive_from(asio::buffer(context_.buffer), sender, 0, error);
      if (!error) handler({context_.buffer.data(), size}, sender);
      receive_datagrams(socket, std::move(handler));
    });
  }

  void forward_datagram(std::string_view datagram, const Socket& socket, const udp::endpoint& receiver,
                        const PacketOutcome& outcome) {
    const auto send_copies = [socket, receiver, count = outcome.copy_count](std::string_view data) {
      ErrorCode ignored;
      for (std::uint32_t copy = 0; copy < count; ++copy) socket->send_to(asio::buffer(data), receiver, 0, ignored);
    };
    const Duration delay = outcome.delay + outcome.reorder_delay;
    if (delay == 0s) return send_copies(datagram);
    if (delayed_count_ == kMaxDelayedCount) return;
    ++delayed_count_;
    auto timer = std::make_shared<asio::steady_timer>(socket->get_executor(), delay);
    timer->async_wait([this, timer, data = std::string(datagram), send_copies](ErrorCode) {
      --delayed_count_;
      send_copies(data);
    });
  }

  ProxyContext& context_;
  ProxyLink link_;
  Socket listener_;
  udp::endpoint destination_;
  std::deque<std::pair<udp::endpoint, Socket>> upstream_sockets_;
  std::size_t delayed_count_ = 0;
};

}  // namespace

struct FaultProxy::State {
  ProxyContext context;
  std::list<TcpLink> tcp_links;
  std::list<UdpLink> udp_links;
  std::jthread thread;
};

FaultProxy::FaultProxy() : state_(std::make_unique<State>()) {}

FaultProxy::~FaultProxy() = default;

void FaultProxy::add_link(const ProxyLink& link) {
  if (link.is_udp) {
    state_->udp_links.emplace_back(state_->context, link);
  } else {
    state_->tcp_links.emplace_back(state_->context, link);
  }
}

void FaultProxy::start_thread() {
  state_->thread = state_->context.loop.start_thread("fault-proxy");
  // A real network does not wait for a core, so this thread preempts the nodes' media threads. Without the privilege
  // for this, a busy machine delays heartbeats.
  const sched_param parameters{.sched_priority = 3};
  ::pthread_setschedparam(state_->thread.native_handle(), SCHED_FIFO, &parameters);
}

void FaultProxy::set_rules(std::vector<ProxyRule> rules) {
  const auto task =
      std::make_shared<std::packaged_task<void()>>([&] { state_->context.model.set_rules(std::move(rules)); });
  const std::future<void> completion = task->get_future();
  state_->context.loop.post_task([task] { (*task)(); });
  completion.wait();
}

}  // namespace pomona::lab
