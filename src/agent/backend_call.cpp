#include "agent/backend_call.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <future>

#include "agent/route.h"
#include "common/random.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

// The same thread answers the relays' probes, so a backlog must wait for the next tick.
constexpr Duration kMaxReceiveDuration = 3ms;

}  // namespace

CallRequest make_pcmu_request(std::string name) {
  const Codecs codecs{sdp::to_proto(*sdp::find_codec("PCMU"))};
  return {.name = std::move(name), .parties = {Party{codecs, codecs}, Party{codecs, codecs}}};
}

BackendDriver::BackendDriver(const BackendFactory& make_backend, Ipv4Address local_address)
    : local_address_(local_address),
      next_call_number_(generate_random_integer()),
      backend_(make_backend(backend_loop_)),
      backend_thread_(backend_loop_.start_thread("backend")) {}

BackendDriver::~BackendDriver() {
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  backend_loop_.post_task([this, completion] { backend_->flush_requests([completion] { completion->set_value(); }); });
  future.wait();
}

void BackendDriver::dispatch_events() {
  result_loop_.run_ready_handlers(Duration::zero());
  const TimePoint deadline = Clock::now() + kMaxReceiveDuration;
  while (sockets_.receive_datagrams() && Clock::now() < deadline) continue;
}

BackendCall::BackendCall(BackendDriver& driver, std::shared_ptr<const CallRequest> request, Observer* observer)
    : driver_(driver), request_(std::move(request)), observer_(observer) {
  create_call();
}

BackendCall::~BackendCall() {
  observer_ = nullptr;
  mark_lost();
  delete_call();
}

void BackendCall::create_call() {
  create_time_ = Clock::now();
  name_ = fmt::format("{}.{:08x}", request_->name, driver_.next_call_number_++);
  CallRequest request = *request_;
  request.name = name_;
  const auto post_result = [&driver = driver_, weak_self = std::weak_ptr(self_)](Result<CallBinding> result) {
    driver.result_loop_.post_task([&driver, weak_self, result = std::move(result)]() mutable {
      driver.has_refusal_ |= !result;
      if (const auto self = weak_self.lock()) (*self)->handle_result(std::move(result));
    });
  };
  try {
    for (std::size_t index = 0; index < kPartyCount; ++index) {
      engine::SocketSet::Socket& socket =
          sockets_[index].emplace(driver_.sockets_, Endpoint{driver_.local_address_},
                                  std::bind_front(&BackendCall::handle_datagram, this, index));
      request.parties[index].endpoint = socket.get_local_endpoint();
      party_ports_[index] = request.parties[index].endpoint.port;
    }
  } catch (const std::system_error& error) {
    return post_result(make_error("{}", error.what()));
  }
  driver_.backend_loop_.post_task([backend = driver_.backend_.get(), request = std::move(request),
                                   post_result]() mutable { backend->create_call(std::move(request), post_result); });
}

void BackendCall::delete_call() {
  driver_.backend_loop_.post_task(std::bind_front(&Backend::delete_call, driver_.backend_.get(), name_));
}

void BackendCall::stop_recording() {
  binding_.recording_path.clear();
  driver_.backend_loop_.post_task(std::bind_front(&Backend::stop_recording, driver_.backend_.get(), name_));
}

void BackendCall::send_packet(std::size_t party_index, Bytes packet) {
  if (status_ == Status::ready) sockets_[party_index]->send_datagram(packet);
}

void BackendCall::send_keepalive() { send_packet(0, std::to_array<std::uint8_t>({POMONA_KEEPALIVE_BYTES})); }

void BackendCall::handle_result(Result<CallBinding> binding) {
  if (binding && !revoke_endpoints(*binding)) {
    delete_call();
    return create_call();
  }
  if (const Result<> result = binding.and_then(std::bind_front(&BackendCall::connect_sockets, this)); !result) {
    error_ = result.error();
    spdlog::error("event=engine_call_failed call={:?} reason={:?}", name_, error_);
    return set_status(Status::failed);
  }
  binding_ = std::move(*binding);
  for (const PartyBinding& party : binding_.parties) driver_.endpoint_uses_[party.endpoint].call = this;
  set_status(Status::ready);
}

bool BackendCall::revoke_endpoints(const CallBinding& binding) {
  bool is_unused = true;
  for (const PartyBinding& party : binding.parties) {
    const BackendDriver::EndpointUse& use = driver_.endpoint_uses_[party.endpoint];
    if (use.call != nullptr) use.call->mark_lost();
    is_unused &= use.release_time < create_time_;
  }
  return is_unused;
}

Result<> BackendCall::connect_sockets(const CallBinding& binding) {
  try {
    for (std::size_t index = 0; index < kPartyCount; ++index) {
      sockets_[index]->connect_to(binding.parties[index].endpoint, [this] { mark_lost(); });
      // A deleted call that had both ports may have sent to the socket during the setup.
      while (recv(sockets_[index]->get_descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0) continue;
    }
  } catch (const std::system_error& error) {
    return make_error("{}", error.what());
  }
  return {};
}

void BackendCall::mark_lost() {
  if (status_ != Status::ready) return;
  // The observer stops the kernel's sending, so this precedes the release time.
  set_status(Status::lost);
  for (const PartyBinding& party : binding_.parties)
    driver_.endpoint_uses_[party.endpoint] = {.release_time = Clock::now()};
}

void BackendCall::set_status(Status status) {
  status_ = status;
  if (observer_ != nullptr) observer_->handle_status_change();
}

void BackendCall::handle_datagram(std::size_t party_index, const port::ReceivedDatagram& datagram) {
  if (status_ != Status::ready || datagram.source != binding_.parties[party_index].endpoint) return;
  driver_.has_output_ = true;
  if (observer_ != nullptr) observer_->handle_engine_packet(party_index, datagram.bytes);
}

}  // namespace pomona::agent
