#include "ng/service.hpp"

#include "api/front_end_loop.hpp"
#include "common/text.hpp"
#include "ng/front_end.hpp"

namespace pomona::ng {

namespace {

constexpr std::size_t kShardCount = 3;

// Finds the call-id of a bencode request without decoding the request; other requests yield an empty string. A wrong
// result is harmless: it only selects a thread, and every write is conditional on the call's version.
std::string_view find_shard_key(std::string_view payload) {
  constexpr std::string_view kKey = "7:call-id";
  const std::size_t position = payload.find(kKey);
  if (position == std::string_view::npos) return {};
  payload.remove_prefix(position + kKey.size());
  const std::size_t length = parse_integer<std::size_t>(take_field(payload, ':')).value_or(0);
  return payload.substr(0, length);
}

}  // namespace

// One front end and its thread. As that front end's backend, it moves the relay's responses to the thread.
class Service::Shard : private api::CallBackend {
 public:
  Shard(const ServiceConfig& config, api::CallBackend& backend, const DatagramSender& send_datagram)
      : backend_(backend), front_end_(config, *this, send_datagram) {
    loop_.start_thread("ng");
  }

  ~Shard() override { loop_.stop_thread(); }

  // Checks the source first, so that other hosts cannot fill the queue.
  void receive_datagram(dataplane::ControlDatagram datagram) {
    if (!front_end_.is_allowed_source(datagram.remote.address) || !datagrams_.push(std::move(datagram))) {
      front_end_.count_dropped_datagram();
    }
  }

  Counters get_counters() const { return front_end_.get_counters(); }

 private:
  void submit_request(control::Request request, api::ResponseHandler handler) override {
    backend_.submit_request(std::move(request), loop_.bind_handler(std::move(handler)));
  }

  void process_datagrams(const std::vector<dataplane::ControlDatagram>& datagrams) {
    const WallTime now = std::chrono::system_clock::now();
    for (const dataplane::ControlDatagram& datagram : datagrams) front_end_.receive_datagram(datagram, now);
  }

  api::CallBackend& backend_;
  api::FrontEndLoop loop_;
  FrontEnd front_end_;
  api::BatchQueue<dataplane::ControlDatagram> datagrams_{loop_.get_context(), kMaxPendingCount,
                                                         std::bind_front(&Shard::process_datagrams, this)};
};

Service::Service(const ServiceConfig& config, api::CallBackend& backend, const DatagramSender& send_datagram) {
  while (shards_.size() < kShardCount) shards_.push_back(std::make_unique<Shard>(config, backend, send_datagram));
}

Service::~Service() = default;

void Service::receive_datagram(dataplane::ControlDatagram datagram) {
  const std::size_t hash = std::hash<std::string_view>()(find_shard_key(datagram.payload));
  shards_[hash % shards_.size()]->receive_datagram(std::move(datagram));
}

Counters Service::get_counters() const {
  Counters total;
  for (const auto& shard : shards_) {
    const Counters counters = shard->get_counters();
    total.request_count += counters.request_count;
    total.error_count += counters.error_count;
    total.dropped_count += counters.dropped_count;
  }
  return total;
}

}  // namespace pomona::ng
