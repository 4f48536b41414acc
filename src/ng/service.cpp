#include "ng/service.hpp"

#include "api/event_loop.hpp"
#include "ng/front_end.hpp"

namespace pomona::ng {

// As the front end's backend, it moves the responses of the relay's backend to the service's thread.
class Service::Implementation : private api::CallBackend {
 public:
  Implementation(const ServiceConfig& config, api::CallBackend& backend, const DatagramSender& send_datagram)
      : backend_(backend), front_end_(config, *this, send_datagram) {
    loop_.start_thread("ng");
  }

  ~Implementation() override { loop_.stop_thread(); }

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
  api::EventLoop loop_;
  FrontEnd front_end_;
  api::BatchQueue<dataplane::ControlDatagram> datagrams_{loop_.get_context(), kMaxPendingCount,
                                                         std::bind_front(&Implementation::process_datagrams, this)};
};

Service::Service(const ServiceConfig& config, api::CallBackend& backend, const DatagramSender& send_datagram)
    : implementation_(std::make_unique<Implementation>(config, backend, send_datagram)) {}

Service::~Service() = default;

void Service::receive_datagram(dataplane::ControlDatagram datagram) {
  implementation_->receive_datagram(std::move(datagram));
}

Counters Service::get_counters() const { return implementation_->get_counters(); }

}  // namespace pomona::ng
