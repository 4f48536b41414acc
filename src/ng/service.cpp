#include "ng/service.hpp"

#include "common/slab.hpp"
#include "common/text.hpp"
#include "ng/front_end.hpp"
#include "ng/shard_queue.hpp"

namespace pomona::ng {

namespace {

constexpr std::size_t kShardCount = 3;
// With more requests than this in flight in one shard, batches are large enough to be worth a wake-up.
constexpr std::size_t kMaxInlineRequestCount = 8;
// Each shard takes at most 1 / kInlineTimeDivisor of its caller's time, averaged over kInlineTimeWindow.
constexpr int kInlineTimeDivisor = 5;
constexpr Duration kInlineTimeWindow = 3ms;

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
  Shard(api::CallBackend& backend, const DatagramSender& send_datagram)
      : backend_(backend), front_end_(*this, send_datagram) {}

  ~Shard() override { inbox_->queue.close(); }

  void receive_datagram(dataplane::ControlDatagram datagram) {
    if (queued_datagram_count_ >= kMaxPendingCount) {
      return front_end_.count_dropped_datagram();
    }
    ++queued_datagram_count_;
    inbox_->push_input(std::move(datagram));
  }

  Counters get_counters() const { return front_end_.get_counters(); }

 private:
  struct Completion {
    std::uint64_t handler_id = 0;
    control::Response response;
  };

  using Input = std::variant<dataplane::ControlDatagram, Completion>;

  // Shared with the backend's handlers, which may outlive the shard.
  struct Inbox {
    explicit Inbox(Shard* shard) : queue(std::bind_front(&Shard::process_inputs, shard)) {}

    void push_input(Input input) {
      const TimePoint start_time = Clock::now();
      if (queue.push_item(std::move(input),
                          request_count <= kMaxInlineRequestCount && start_time >= budget_time.load())) {
        budget_time = std::max(budget_time.load(), start_time - kInlineTimeWindow) +
                      (Clock::now() - start_time) * kInlineTimeDivisor;
      }
    }

    // Submitted to the backend and not yet processed.
    std::atomic<std::size_t> request_count = 0;
    // A token bucket: work on the caller's thread moves this time forward, and it may not pass the present.
    std::atomic<TimePoint> budget_time;
    ShardQueue<Input> queue;
  };

  void submit_request(control::Request request, api::ResponseHandler handler) override {
    ++inbox_->request_count;
    const std::uint64_t handler_id = handlers_.insert_value(std::move(handler));
    backend_.submit_request(std::move(request), [inbox = inbox_, handler_id](control::Response response) {
      inbox->push_input(Completion{handler_id, std::move(response)});
    });
  }

  void process_inputs(std::vector<Input>& inputs) {
    const WallTime now = std::chrono::system_clock::now();
    for (Input& input : inputs) {
      if (auto* completion = std::get_if<Completion>(&input)) {
        --inbox_->request_count;
        handlers_.extract_value(completion->handler_id)(std::move(completion->response));
      } else {
        --queued_datagram_count_;
        front_end_.receive_datagram(std::move(std::get<dataplane::ControlDatagram>(input)), now);
      }
    }
  }

  api::CallBackend& backend_;
  FrontEnd front_end_;
  Slab<api::ResponseHandler> handlers_;
  std::atomic<std::size_t> queued_datagram_count_ = 0;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>(this);
};

Service::Service(api::CallBackend& backend, const DatagramSender& send_datagram) {
  while (shards_.size() < kShardCount) shards_.push_back(std::make_unique<Shard>(backend, send_datagram));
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
    total.ignored_option_count += counters.ignored_option_count;
  }
  return total;
}

}  // namespace pomona::ng
