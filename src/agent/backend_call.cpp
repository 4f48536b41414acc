#include "agent/backend_call.hpp"

#include <spdlog/spdlog.h>

#include "common/random.hpp"
#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "sdp/proto_conversion.hpp"

namespace pomona::agent {
namespace {

constexpr std::size_t kMaxHeldPacketCount = 20;
constexpr int kMaxReceiveBatchCount = 8;

void translate_payload_type(MutableBytes packet, const PartyBinding& binding, std::uint8_t PayloadTypePair::*source,
                            std::uint8_t PayloadTypePair::*destination) {
  auto rtp = packet::parse_rtp(packet);
  if (!rtp || packet::is_rtcp(packet)) return;
  const auto pair = std::ranges::find(binding.payload_types, rtp->header.payload_type, source);
  if (pair == binding.payload_types.end()) return;
  rtp->header.payload_type = (*pair).*destination;
  packet::rewrite_rtp_header(packet.data(), rtp->header);
}

}  // namespace

CallRequest make_pcmu_request(std::string name) {
  CallRequest request{.name = std::move(name)};
  for (Party& party : request.parties) *party.media.mutable_codec() = sdp::to_proto(*sdp::find_codec("PCMU"));
  return request;
}

BackendDriver::BackendDriver(const BackendFactory& make_backend, Ipv4Address local_address)
    : local_address_(local_address),
      next_call_number_(generate_random_integer()),
      backend_(make_backend(backend_loop_)),
      backend_thread_(backend_loop_.start_thread("backend")) {}

void BackendDriver::dispatch_events() {
  result_loop_.run_ready_handlers(Duration::zero());
  for (int batch = 0; batch < kMaxReceiveBatchCount; ++batch) {
    if (!sockets_.receive_datagrams()) break;
  }
}

template <typename... Arguments>
std::function<void(Arguments...)> BackendCall::bind_result(void (BackendCall::*member)(Arguments...)) {
  return [&loop = driver_.result_loop_, weak_self = std::weak_ptr(self_), member](const Arguments&... arguments) {
    loop.post_task([=] {
      if (const auto self = weak_self.lock()) std::invoke(member, *self, arguments...);
    });
  };
}

BackendCall::BackendCall(BackendDriver& driver, CallRequest request, PacketHandler handle_packet)
    : driver_(driver), request_(std::move(request)), handle_packet_(std::move(handle_packet)) {
  create_call();
}

BackendCall::~BackendCall() {
  mark_lost();
  delete_call();
}

void BackendCall::create_call() {
  create_time_ = Clock::now();
  name_ = fmt::format("{}.{:016x}", request_.name, driver_.next_call_number_++);
  CallRequest request = request_;
  request.name = name_;
  try {
    for (std::size_t index = 0; index < kPartyCount; ++index) {
      sockets_[index].emplace(driver_.sockets_, Endpoint{driver_.local_address_},
                              std::bind_front(&BackendCall::handle_datagram, this, index));
      request.parties[index].endpoint = sockets_[index]->get_local_endpoint();
    }
  } catch (const std::system_error& error) {
    handle_result(make_error("{}", error.what()));
    return;
  }
  driver_.backend_loop_.post_task(std::bind_front(&Backend::create_call, driver_.backend_.get(), request,
                                                  bind_result(&BackendCall::handle_result)));
}

void BackendCall::delete_call() {
  driver_.backend_loop_.post_task(std::bind_front(&Backend::delete_call, driver_.backend_.get(), name_));
}

void BackendCall::send_packet(std::size_t party_index, Bytes packet) {
  if (status_ == Status::pending) {
    if (held_packets_.size() == kMaxHeldPacketCount) held_packets_.pop_front();
    held_packets_.emplace_back(party_index, to_string_view(packet));
  } else if (status_ == Status::ready) {
    std::vector<std::uint8_t> copy(packet.begin(), packet.end());
    translate_payload_type(copy, binding_[party_index], &PayloadTypePair::at_party, &PayloadTypePair::at_engine);
    sockets_[party_index]->send_datagram(binding_[party_index].endpoint, copy);
  }
}

void BackendCall::check_existence() {
  if (status_ != Status::ready) return;
  driver_.backend_loop_.post_task(
      std::bind_front(&Backend::check_call, driver_.backend_.get(), name_, bind_result(&BackendCall::mark_lost)));
}

void BackendCall::handle_result(Result<CallBinding> binding) {
  if (!binding) {
    error_ = binding.error();
    spdlog::error("event=engine_call_failed call={:?} reason={:?}", name_, error_);
  } else if (revoke_endpoints(*binding)) {
    for (const PartyBinding& party : *binding) driver_.endpoint_uses_[party.endpoint].call = this;
  } else {
    delete_call();
    return create_call();
  }
  status_ = binding ? Status::ready : Status::failed;
  binding_ = std::move(binding).value_or(CallBinding{});
  for (const auto& [party_index, packet] : std::exchange(held_packets_, {})) send_packet(party_index, to_bytes(packet));
}

bool BackendCall::revoke_endpoints(const CallBinding& binding) {
  bool is_unused = true;
  for (const PartyBinding& party : binding) {
    const BackendDriver::EndpointUse& use = driver_.endpoint_uses_[party.endpoint];
    if (use.call != nullptr) use.call->mark_lost();
    is_unused &= use.release_time < create_time_;
  }
  return is_unused;
}

void BackendCall::mark_lost() {
  if (std::exchange(status_, Status::lost) != Status::ready) return;
  for (const PartyBinding& party : binding_) driver_.endpoint_uses_[party.endpoint] = {.release_time = Clock::now()};
}

void BackendCall::handle_datagram(std::size_t party_index, const port::ReceivedDatagram& datagram) {
  if (status_ != Status::ready || datagram.source != binding_[party_index].endpoint) return;
  translate_payload_type(datagram.bytes, binding_[party_index], &PayloadTypePair::at_engine,
                         &PayloadTypePair::at_party);
  handle_packet_(party_index, datagram.bytes);
}

}  // namespace pomona::agent
