#include "tests/simulation/border.hpp"

#include "packet/udp.hpp"

namespace pomona::simulation {
namespace {

using control::Outcome;
using control::Response;

constexpr Duration kRequestTimeout = 150ms;
constexpr MacAddress kBroadcastMac{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

}  // namespace

Border::Border(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t group)
    : environment_(environment),
      scheduler_(environment.scheduler),
      relays_(relays),
      group_(group),
      host_(environment.topology.get_border_host(group)),
      next_call_number_(100'000 * group + 1) {
  environment.frame_receivers[host_] = [this](const Frame& frame) { receive_frame(frame); };
}

proto::Call Border::describe_call(std::size_t leg_count) {
  proto::Call call;
  call.set_request_order(next_call_number_);
  call.set_id(std::to_string(next_call_number_++));
  call.set_cost(1);
  for (; leg_count > 0; --leg_count, free_ports_.pop_back()) {
    if (free_ports_.empty()) free_ports_.push_back(next_port_ += 2);
    proto::Leg& leg = *call.add_legs();
    leg.mutable_remote()->set_address(to_underlying(get_host_address(host_)));
    leg.mutable_remote()->set_port(free_ports_.back());
    leg.mutable_codec()->set_clock_rate(1s / kTimestampUnit);
    leg.set_ptime_ms(kPtime / 1ms);
    leg.set_dtmf_payload_type(kEventPayloadType);
  }
  return call;
}

void Border::start_call(const proto::Call& call, const ResponseHandler& handle_response) {
  const auto number = static_cast<CallNumber>(std::stoul(call.id()));
  std::vector<Endpoint> remotes;
  for (const proto::Leg& leg : call.legs()) remotes.push_back(to_endpoint(leg.remote()));
  send_request(control::CreateCall{call}, [this, number, remotes, handle_response](const Response& response) {
    handle_response(response);
    // Another copy of a refused setup may still succeed.
    if (response.outcome != Outcome::ok) return delete_call(number, remotes);
    environment_.checker.record_acknowledgment(number, remotes, response.calls.at(0));
    LiveCall& live_call = live_calls_[number] = {remotes, response.calls[0]};
    for (std::size_t leg = 0; leg < remotes.size(); ++leg) live_call.streams.emplace_back(number, leg, scheduler_);
    send_media(number);
  });
}

void Border::end_call(CallNumber number, bool loses_teardown) {
  const std::vector<Endpoint> remotes = live_calls_.extract(number).mapped().remotes;
  environment_.checker.record_call_end(number);
  loses_teardown ? release_ports(remotes) : delete_call(number, remotes);
}

void Border::audit_call(CallNumber number) {
  send_request(
      control::GetCall{std::to_string(number), scheduler_.draw_event(0.5)}, [this, number](const Response& response) {
        if (!live_calls_.contains(number)) return;
        check_promise(response.outcome == Outcome::ok, "P1: call {} was forgotten: {}", number, response.message);
        environment_.checker.record_acknowledgment(number, live_calls_[number].remotes, response.calls.at(0));
      });
}

void Border::send_request(const control::Request& request, ResponseHandler handle_response) {
  pending_requests_[++request_count_] = {request, std::move(handle_response), scheduler_.get_time()};
  send_attempt(request_count_);
}

void Border::abandon_calls() {
  for (const CallNumber number : list_live_calls()) end_call(number, true);
  pending_requests_.clear();
  last_abandoned_request_ = request_count_;
  free_ports_.clear();
}

std::vector<CallNumber> Border::list_live_calls() const {
  std::vector<CallNumber> numbers;
  numbers.reserve(live_calls_.size());
  for (const auto& [number, call] : live_calls_) numbers.push_back(number);
  return numbers;
}

Duration Border::get_longest_wait() const {
  return pending_requests_.empty() ? Duration{} : scheduler_.get_time() - pending_requests_.begin()->second.start_time;
}

void Border::send_attempt(std::uint64_t request_number) {
  PendingRequest& pending = pending_requests_.at(request_number);
  const std::uint32_t attempt = ++pending.attempt;
  const std::size_t next_relay = (relay_index_ + 1) % environment_.topology.relay_count;
  schedule_retry(request_number, attempt, kRequestTimeout, next_relay);
  deliver_request(pending.request, [this, request_number, attempt, next_relay](const Response& response) {
    if (response.outcome == Outcome::not_active) {
      schedule_retry(request_number, attempt, 2ms,
                     response.active_relay ? to_underlying(*response.active_relay) : next_relay);
    } else if (const auto node = pending_requests_.extract(request_number)) {
      node.mapped().handle_response(response);
    }
  });
  if (scheduler_.draw_event(duplicate_probability)) {
    scheduler_.schedule_task(scheduler_.draw_scaled_duration(2s), [this, request_number, request = pending.request] {
      if (request_number > last_abandoned_request_) deliver_request(request, [](const Response&) {});
    });
  }
}

void Border::schedule_retry(std::uint64_t request_number, std::uint32_t attempt, Duration delay,
                            std::size_t relay_index) {
  scheduler_.schedule_task(delay, [=, this] {
    const auto pending = pending_requests_.find(request_number);
    if (pending == pending_requests_.end() || pending->second.attempt != attempt) return;
    relay_index_ = relay_index;
    send_attempt(request_number);
  });
}

void Border::deliver_request(const control::Request& request, const ResponseHandler& handle_response) {
  const HostIndex relay_host = environment_.topology.get_relay_host(group_, relay_index_);
  environment_.network.send_packet(Plane::control, host_, relay_host, [=, this] {
    relays_[relay_host]->submit_request(request, [=, this](const Response& response) {
      environment_.network.send_packet(Plane::control, relay_host, host_, [=] { handle_response(response); });
    });
  });
}

void Border::delete_call(CallNumber number, const std::vector<Endpoint>& remotes) {
  send_request(control::DeleteCall{std::to_string(number)}, [this, number, remotes](const Response& response) {
    check_promise(response.outcome == Outcome::ok || response.outcome == Outcome::not_found,
                  "liveness: the teardown of call {} failed: {}", number, response.message);
    environment_.checker.record_deletion(number);
    release_ports(remotes);
  });
}

void Border::release_ports(const std::vector<Endpoint>& remotes) {
  for (const Endpoint remote : remotes) free_ports_.push_back(remote.port);
}

void Border::send_media(CallNumber number) {
  const auto entry = live_calls_.find(number);
  if (entry == live_calls_.end()) return;
  scheduler_.schedule_task(kPtime, [this, number] { send_media(number); });
  LiveCall& call = entry->second;
  if (!virtual_address_mac_)
    return send_arp(packet::ArpOperation::request, kBroadcastMac, call.record.legs[0].local.address);
  for (std::size_t leg = 0; leg < call.remotes.size(); ++leg) {
    packet::UdpFrameHeader header{
        {*virtual_address_mac_, get_host_mac(host_)}, call.remotes[leg], call.record.legs[leg].local};
    environment_.send_frame(host_,
                            packet::build_udp_frame(header, call.streams[leg].create_audio(scheduler_.get_time())));
    if (!environment_.topology.has_mixed_media || !scheduler_.draw_event(kReportProbability)) continue;
    ++header.source.port;
    ++header.destination.port;
    environment_.send_frame(host_,
                            packet::build_udp_frame(header, call.streams[leg].create_report(scheduler_.get_time())));
  }
}

void Border::receive_frame(const Frame& frame) {
  if (const auto udp = packet::parse_udp_frame(frame)) {
    return environment_.checker.check_border_packet(udp->header.source, udp->header.destination, udp->payload);
  }
  const auto arp = packet::parse_arp(packet::parse_ethernet(frame).value().payload);
  check_promise(arp.has_value(), "protocol: a border received a frame that is neither valid UDP nor ARP");
  if (scheduler_.get_time() < announcements_dropped_until) return;
  const packet::ArpMessage& message = arp->message;
  if (environment_.topology.get_endpoint_space(group_).contains(message.sender_address)) {
    virtual_address_mac_ = message.sender_mac;
  }
  if (message.operation == packet::ArpOperation::request && message.target_address == get_host_address(host_)) {
    send_arp(packet::ArpOperation::reply, message.sender_mac, message.sender_address);
  }
}

void Border::send_arp(packet::ArpOperation operation, MacAddress destination, Ipv4Address target) {
  const packet::EthernetHeader ethernet{destination, get_host_mac(host_)};
  Frame frame(packet::get_arp_frame_size(ethernet));
  packet::write_arp_frame(frame.data(), ethernet,
                          {{operation, ethernet.source, get_host_address(host_), destination, target}});
  environment_.send_frame(host_, std::move(frame));
}

}  // namespace pomona::simulation
