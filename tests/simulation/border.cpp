#include "tests/simulation/border.hpp"

#include "packet/icmp.hpp"
#include "packet/udp.hpp"
#include "tests/simulation/bridged_call.hpp"

namespace pomona::simulation {
namespace {

using control::Outcome;
using control::Response;

constexpr MacAddress kBroadcastMac{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

proto::Codec make_codec(const std::string& name, RtpFormat format) {
  proto::Codec codec;
  codec.set_name(name);
  codec.set_payload_type(format.payload_type);
  codec.set_clock_rate(format.clock_rate);
  return codec;
}

// Each of the two new payload types is audio in one direction and events in the other.
void add_wideband_formats(proto::Leg& leg) {
  *leg.add_other_codecs() = make_codec("opus", {kReceivedOpusPayloadType, kMaxClockRate});
  *leg.add_other_codecs() = make_codec("telephone-event", {kSentOpusPayloadType, kMaxClockRate});
  *leg.add_sent_codecs() = make_codec("opus", {kSentOpusPayloadType, kMaxClockRate});
  *leg.add_sent_codecs() = make_codec("telephone-event", {kReceivedOpusPayloadType, kMaxClockRate});
  *leg.add_sent_codecs() = leg.codec();
}

}  // namespace

Border::Border(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t group)
    : environment_(environment),
      scheduler_(environment.scheduler),
      group_(group),
      host_(environment.topology.get_border_host(group)),
      api_client_(environment, relays, group),
      ng_client_(environment, group,
                 [this](const std::string& datagram) {
                   send_datagram({get_host_address(host_), kNgPort},
                                 {environment_.topology.get_endpoint_space(group_).first_address, kNgPort},
                                 to_bytes(datagram));
                 }),
      next_call_number_(100'000 * group + 1) {
  environment.frame_receivers[host_] = [this](const Frame& frame) { receive_frame(frame); };
}

proto::Call Border::describe_call(std::size_t leg_count) {
  proto::Call call;
  call.set_request_order(environment_.sbcs.generate_request_order());
  call.set_id(std::to_string(next_call_number_++));
  call.set_cost(1);
  for (; leg_count > 0; --leg_count) {
    proto::Leg& leg = *call.add_legs();
    set_endpoint(*leg.mutable_remote(), environment_.sbcs.take_endpoint(group_));
    *leg.mutable_codec() = make_codec("PCMU", {0, kMinClockRate});
    leg.set_ptime_ms(kPtime / 1ms);
    leg.set_dtmf_payload_type(kEventPayloadType);
    if (environment_.topology.has_mixed_media && scheduler_.draw_event(0.5)) add_wideband_formats(leg);
  }
  return call;
}

proto::Call Border::describe_bridge(Signaling signaling) {
  proto::Call call = describe_call(2);
  call.mutable_service()->set_type(proto::Service::TYPE_BRIDGE);
  // The SDP of an ng call has no wideband formats.
  const bool is_wideband = signaling == Signaling::http && !call.legs(0).other_codecs().empty();
  for (proto::Leg& leg : *call.mutable_legs()) {
    leg.clear_other_codecs();
    leg.clear_sent_codecs();
    if (!is_wideband) continue;
    add_wideband_formats(leg);
    *leg.add_sent_codecs() = make_codec("telephone-event", {kEventPayloadType, kMinClockRate});
  }
  return call;
}

void Border::start_call(const proto::Call& description, const ResponseHandler& handle_response, Signaling signaling) {
  const auto number = static_cast<CallNumber>(std::stoul(description.id()));
  Call& call = calls_[number] = {description, signaling};
  for (const proto::Leg& leg : description.legs()) call.remotes.push_back(to_endpoint(leg.remote()));
  if (is_bridged(description)) environment_.checker.record_bridge(number);
  const auto handle_setup = [this, number, handle_response,
                             start_time = scheduler_.get_time()](const Response& response) {
    if (scheduler_.get_time() + kMaxDuplicateDelay - start_time > control::Config{}.tombstone_lifetime) {
      environment_.checker.record_overdue_setup(number);
    }
    if (!calls_[number].is_abandoned) handle_response(response);
    finish_setup(number, response);
  };
  if (signaling == Signaling::ng) return ng_client_.negotiate_media(description, 0, handle_setup);
  send_request(control::CreateCall{description}, handle_setup);
}

void Border::end_call(CallNumber number, bool loses_teardown) {
  if (calls_[number].is_negotiating) return;
  stop_media(number);
  loses_teardown ? release_ports(calls_[number]) : delete_call(number);
}

void Border::audit_call(CallNumber number) {
  Call& call = calls_[number];
  if (call.signaling == Signaling::http || std::exchange(call.is_negotiating, true)) {
    return send_request(control::GetCall{call.description.id(), scheduler_.draw_event(0.5)},
                        std::bind_front(&Border::check_audit, this, number, Signaling::http, scheduler_.get_time()));
  }
  ng_client_.negotiate_media(
      call.description, 1, [this, number, &call, request_time = scheduler_.get_time()](const Response& response) {
        call.is_negotiating = false;
        if (std::exchange(call.may_lack_offer, false) && response.outcome == Outcome::invalid && !call.is_abandoned)
          return;
        call.is_abandoned ? delete_call(number) : check_audit(number, Signaling::ng, request_time, response);
      });
}

bool Border::move_call(CallNumber number, const ResponseHandler& handle_response) {
  Call& call = calls_[number];
  if (!is_bridged(call.description) || call.is_negotiating || std::exchange(call.is_moving, true)) return false;
  proto::Service& service = *call.description.mutable_service();
  service.set_record(!service.record());
  scheduler_.add_trace("call {} sets record={}", number, service.record());
  environment_.checker.record_move_start(number);
  const auto finish_move = [this, number, &call, handle_response](const Response& response) {
    call.is_moving = false;
    environment_.checker.record_move_end(number);
    // A copy of the request may have changed the version.
    if (live_calls_.contains(number) && response.outcome != Outcome::version_mismatch) handle_response(response);
  };
  if (call.signaling == Signaling::ng) {
    ng_client_.set_recording(call.description, finish_move);
    return true;
  }
  send_request(control::GetCall{call.description.id()}, [this, &call, finish_move](const Response& response) {
    if (response.outcome != Outcome::ok) return finish_move(response);
    send_request(control::UpdateCall{call.description, response.calls.at(0).version}, finish_move);
  });
  return true;
}

void Border::audit_table() {
  repeat_request(
      control::ListCalls{.limit = control::kMaxPageSize},
      [this, start_time = scheduler_.get_time(), missing_calls = live_calls_](const Response& response) mutable {
        check_promise(response.outcome == Outcome::ok, "liveness: a listing failed: {}", response.message);
        for (const control::CallRecord& record : response.calls) {
          environment_.checker.check_listed_call(std::stoul(record.id), start_time);
          missing_calls.erase(std::stoul(record.id));
        }
        for (const CallNumber number : missing_calls) {
          check_promise(response.next_cursor || !live_calls_.contains(number), "P1: call {} is not listed", number);
        }
      });
}

void Border::abandon_call(CallNumber number, Duration delay) {
  Call& call = calls_[number];
  call.is_abandoned = true;
  environment_.checker.record_call_loss(number);
  if (live_calls_.erase(number) == 0) return;
  scheduler_.add_trace("call {} may be lost", number);
  environment_.checker.record_call_end(number);
  if (!call.is_negotiating) scheduler_.schedule_task(delay, [this, number] { delete_call(number); });
}

void Border::record_change_loss(TimePoint durable_time) {
  for (auto& [number, call] : calls_) {
    environment_.checker.record_deletion_loss(number, durable_time);
    call.may_lack_offer = call.is_negotiating;
    if (call.acknowledgment_time >= durable_time) abandon_call(number, scheduler_.draw_duration(300ms));
  }
  if (calls_.empty()) return;
  // The end of a drain may be lost too.
  for (std::size_t index = 0; index < environment_.topology.engine_capacities.size(); ++index) {
    repeat_request(control::SetEngineDraining{fmt::format("engine-{}", index), false}, [](const Response&) {});
  }
}

std::vector<CallNumber> Border::list_started_calls() const {
  std::vector<CallNumber> numbers;
  numbers.reserve(calls_.size());
  for (const auto& [number, call] : calls_) numbers.push_back(number);
  return numbers;
}

void Border::repeat_request(const control::Request& request, const ResponseHandler& handle_response) {
  api_client_.send_request(request, handle_response, /*retries_refusals=*/true);
}

void Border::finish_setup(CallNumber number, const Response& response) {
  Call& call = calls_[number];
  call.is_negotiating = call.may_lack_offer = false;
  if (response.outcome != Outcome::ok) scheduler_.add_trace("call {} is refused: {}", number, response.message);
  // Another copy of a refused setup may still succeed.
  if (response.outcome != Outcome::ok || call.is_abandoned) return delete_call(number);
  call.record = response.calls.at(0);
  call.acknowledgment_time = scheduler_.get_time();
  call.sends_media = true;
  scheduler_.add_trace("call {} starts on {} with {}", number, to_string(call.remotes[0]),
                       call.signaling == Signaling::ng ? "ng" : call.record.engine_name);
  environment_.checker.record_acknowledgment(number, call.remotes, call.record,
                                             /*has_ssrcs=*/call.signaling == Signaling::http);
  live_calls_.insert(number);
  for (std::size_t leg = 0; leg < call.remotes.size(); ++leg) {
    if (is_bridged(call.description)) {
      call.senders.emplace_back(environment_, number, leg ^ 1);
    } else {
      call.streams.emplace_back(number, leg, scheduler_);
    }
  }
  send_media(number);
}

void Border::check_audit(CallNumber number, Signaling signaling, TimePoint request_time, const Response& response) {
  if (!live_calls_.contains(number)) return;
  if (control::is_refusal(response.outcome)) return environment_.check_refusal(group_, response, request_time);
  check_promise(response.outcome == Outcome::ok, "P1: call {} was forgotten: {}", number, response.message);
  environment_.checker.record_acknowledgment(number, calls_[number].remotes, response.calls.at(0),
                                             /*has_ssrcs=*/signaling == Signaling::http);
}

void Border::stop_media(CallNumber number) {
  scheduler_.add_trace("call {} ends", number);
  live_calls_.erase(number);
  calls_[number].sends_media = false;
  environment_.checker.record_call_end(number);
}

void Border::delete_call(CallNumber number) {
  Call& call = calls_[number];
  call.sends_media = false;
  const auto handle_response = [this, number, &call, request_time = scheduler_.get_time()](const Response& response) {
    // A SIP proxy does not repeat a refused ng delete.
    if (control::is_refusal(response.outcome)) {
      environment_.check_refusal(group_, response, request_time);
      return release_ports(call);
    }
    check_promise(response.outcome == Outcome::ok || response.outcome == Outcome::not_found,
                  "liveness: the teardown of call {} failed: {}", number, response.message);
    scheduler_.add_trace("call {} is deleted", number);
    environment_.checker.record_deletion(number, /*is_drained=*/call.signaling == Signaling::http);
    release_ports(call);
  };
  if (call.signaling == Signaling::ng) return ng_client_.delete_dialog(call.description, handle_response);
  repeat_request(control::DeleteCall{call.description.id()}, handle_response);
}

void Border::release_ports(const Call& call) {
  for (const Endpoint remote : call.remotes) environment_.sbcs.release_endpoint(remote);
}

void Border::send_media(CallNumber number) {
  Call& call = calls_[number];
  if (!call.sends_media) return;
  scheduler_.schedule_task(kPtime, [this, number] { send_media(number); });
  const TimePoint now = scheduler_.get_time();
  for (int leg = 0; leg < std::ssize(call.senders); ++leg) {
    call.senders[leg].send_packets(call.description.legs(leg ^ 1), now, [&](packet::TunnelType, const Packet& packet) {
      send_leg_packet(call, leg, renumber_payload_type(packet));
    });
  }
  for (std::size_t leg = 0; leg < call.streams.size(); ++leg) {
    send_leg_packet(call, leg, call.streams[leg].create_audio(now));
    if (!environment_.topology.has_mixed_media || !scheduler_.draw_event(kReportProbability)) continue;
    send_leg_packet(call, leg, call.streams[leg].create_report(now));
  }
}

void Border::send_leg_packet(const Call& call, std::size_t leg, Bytes packet) {
  Endpoint source = call.remotes[leg];
  Endpoint destination = call.record.legs[leg].local;
  source.port += packet::is_rtcp(packet);
  destination.port += packet::is_rtcp(packet);
  send_datagram(source, destination, packet);
}

void Border::send_datagram(Endpoint source, Endpoint destination, Bytes payload) {
  if (!virtual_address_mac_) return send_arp(packet::ArpOperation::request, kBroadcastMac, destination.address);
  environment_.send_frame(
      host_, packet::build_udp_frame({{*virtual_address_mac_, get_host_mac(host_)}, source, destination}, payload));
}

void Border::receive_frame(const Frame& frame) {
  if (const auto udp = packet::parse_udp_frame(frame)) {
    if (udp->header.source.port == kNgPort) return ng_client_.receive_datagram(to_string_view(udp->payload));
    return environment_.checker.check_border_packet(udp->header.source, udp->header.destination, udp->payload,
                                                    environment_.network.get_hold_duration());
  }
  const auto [ethernet, ether_type, payload] = packet::parse_ethernet(frame).value();
  const auto ipv4 = packet::parse_ipv4(payload);
  if (ipv4 && packet::parse_echo(*ipv4)) {
    if (!environment_.topology.answers_echo) return;
    const Frame reply = packet::build_echo_reply(ethernet, *ipv4, get_host_mac(host_));
    if (!reply.empty() && ipv4->header.destination == get_host_address(host_)) environment_.send_frame(host_, reply);
    return;
  }
  // Only ng replies are long enough.
  if (ipv4 && ipv4->header.is_fragment()) {
    if (const auto reply = fragments_.add_fragment(*ipv4, scheduler_.get_time())) ng_client_.receive_datagram(*reply);
    return;
  }
  const auto arp = packet::parse_arp(payload);
  check_promise(arp.has_value(), "protocol: a border received a frame that is not valid UDP, ARP or an ICMP echo");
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
