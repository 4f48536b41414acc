// A data plane on an in-memory port, with virtual time, hosts that answer ARP and a control plane that commits.
#pragma once

#include "dataplane/dataplane.hpp"
#include "dataplane/link_monitor.hpp"
#include "dataplane/position_exchange.hpp"
#include "packet/icmp.hpp"
#include "packet/probe.hpp"
#include "tests/dataplane/test_network.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::dataplane {

struct SentDatagram {
  packet::UdpFrameHeader header;
  Frame payload;
  Frame frame;

  packet::RtpHeader get_rtp_header() const { return packet::parse_rtp(payload).value().header; }
};

struct SentArp {
  MacAddress destination{};
  packet::ArpPacket packet;
  TimePoint time;
  MacAddress source{};
};

struct SentEcho {
  packet::Ipv4Header header;
  packet::Echo echo;
  TimePoint time;
};

// What a relay has transmitted, by kind.
struct SentFrames {
  std::vector<SentDatagram> to_remote;
  std::vector<SentDatagram> to_engine;
  // Probes and their canaries.
  std::vector<SentDatagram> probes;
  std::vector<Frame> to_peer;
  std::vector<Frame> fragments;
  // ARP whose sender is a virtual IP.
  std::vector<SentArp> claims;
  std::vector<SentArp> own_arp;
  std::vector<SentEcho> echoes;
};

class RelayHarness {
 public:
  explicit RelayHarness(const DataplaneConfig& initial_config = make_config(), std::size_t worker_count = 2,
                        port::KernelForwarder* kernel_forwarder = nullptr)
      : config(initial_config), port(kRelay.mac, worker_count, 256, kernel_forwarder) {
    submit_command(SetEngine{EngineIndex{0}, kEngine.address});
  }

  void submit_command(const Command& command) {
    dataplane.submit_command(command);
    run_until_idle();
  }

  void activate_relay(Epoch epoch = kEpoch) {
    dataplane.set_lease(epoch, TimePoint::max());
    submit_command(SetRole{true, epoch});
  }

  Frame add_vlan_tag(Frame frame) const {
    if (config.vlan_id != 0) frame.insert(frame.begin() + 12, {0x81, 0, 0, static_cast<std::uint8_t>(config.vlan_id)});
    return frame;
  }

  void inject_frame(Frame frame) { port.inject_frame(add_vlan_tag(std::move(frame))); }

  void receive_frame(const Frame& frame) {
    inject_frame(frame);
    run_until_idle();
  }

  void receive_from_peer(Frame frame) {
    packet::set_mac_addresses(frame.data(), kRelay.mac, kPeer.mac);
    receive_frame(frame);
  }

  void run_until_idle() {
    for (bool is_busy = true; is_busy;) {
      dataplane.flush_commands();
      is_busy = false;
      for (std::size_t index = 0; index < dataplane.get_worker_count(); ++index) {
        is_busy |= dataplane.poll_worker(index) == Duration::zero();
      }
      for (const Frame& frame : port.take_transmitted_frames()) record_frame(frame);
      if (std::exchange(is_control_awake_, false)) {
        handle_events();
        is_busy = true;
      }
      is_busy |= port.has_pending_frames();
      if (!is_busy) is_busy = poll_deferred_events();
    }
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; run_until_idle())
      now = std::min(now + 5ms, end_time);
  }

  template <typename Body>
  std::vector<Body> get_events() const {
    std::vector<Body> bodies;
    for (const Event& event : events) {
      if (const Body* body = std::get_if<Body>(&event)) bodies.push_back(*body);
    }
    return bodies;
  }

  std::uint64_t get_drop_count(DropReason reason) const { return dataplane.get_counters().get_drop_count(reason); }

  const DataplaneConfig config;
  TimePoint now{100s};
  // Added to `now` after each reading of the clock.
  Duration clock_step{};
  port::MemoryPort port;
  Dataplane dataplane{config, port, [this] { return std::exchange(now, now + clock_step); },
                      [this] { is_control_awake_ = true; }};
  // The hosts that answer ARP requests.
  std::vector<Host> hosts{kPeer, kBorder, kEngine};
  bool accepts_second_mac = true;
  // Replies to the virtual MAC go to another port.
  bool is_virtual_mac_frozen = false;
  // The echo requests of this worker are lost.
  std::optional<std::size_t> blocked_worker_index;
  bool holds_arp_probe_replies = false;
  std::vector<Frame> held_arp_probe_replies;
  bool commits_at_once = true;
  std::vector<Event> events;
  SentFrames sent;

 private:
  // Stands for the control thread's periodic poll. Returns whether it found events, none of which may be urgent.
  bool poll_deferred_events() {
    const std::size_t previous_count = events.size();
    handle_events();
    for (const Event& event : std::span(events).subspan(previous_count)) {
      const auto* proposal = std::get_if<MappingProposal>(&event);
      check_invariant(proposal != nullptr ? !proposal->is_urgent
                                          : std::holds_alternative<ProbeReply>(event) ||
                                                std::holds_alternative<SourceConfirmed>(event) ||
                                                std::holds_alternative<OrphanPacket>(event) ||
                                                std::holds_alternative<PathChecked>(event) ||
                                                std::holds_alternative<NextHopDelay>(event),
                      "a deferred event is not urgent");
    }
    return events.size() > previous_count;
  }

  void handle_events() {
    std::size_t index = events.size();
    for (dataplane.poll_events(events); commits_at_once && index < events.size(); ++index) {
      if (const auto* proposal = std::get_if<MappingProposal>(&events[index])) {
        dataplane.submit_command(SetMapping{proposal->slot, proposal->mapping});
      }
    }
  }

  // Throws or aborts unless `frame` is well formed.
  void record_frame(const Frame& frame) {
    const auto ethernet = packet::parse_ethernet(frame).value();
    check_invariant(ethernet.header.vlan_id == config.vlan_id, "a transmitted frame has the relay's VLAN");
    if (answer_link_check(frame)) return;
    check_invariant(ethernet.header.source == kRelay.mac ||
                        (config.uses_virtual_mac && ethernet.header.source == config.get_virtual_mac()),
                    "a transmitted frame has one of the relay's MACs");
    if (ethernet.ether_type == packet::EtherType::arp) {
      return record_arp(
          {ethernet.header.destination, packet::parse_arp(ethernet.payload).value(), now, ethernet.header.source});
    }
    if (const auto udp = packet::parse_udp_frame(frame);
        udp && is_position_port(udp->header.source.port) && udp->header.source.address == kRelay.address)
      return;
    if (ethernet.header.destination == kPeer.mac) return sent.to_peer.push_back(frame);
    const packet::Ipv4Packet ipv4 = packet::parse_ipv4(ethernet.payload).value();
    if (ipv4.header.is_fragment()) return sent.fragments.push_back(frame);
    if (const auto echo = packet::parse_echo(ipv4)) return sent.echoes.push_back({ipv4.header, *echo, now});
    const auto [header, payload] = packet::parse_udp_frame(frame).value();
    const SentDatagram datagram{header, {payload.begin(), payload.end()}, frame};
    if (header.destination.address != kEngine.address) return sent.to_remote.push_back(datagram);
    const packet::TunnelHeader tunnel = packet::parse_tunnel(payload).value().header;
    const bool is_probe = tunnel.type == packet::TunnelType::probe || tunnel.pin_token == PinToken::none;
    (is_probe ? sent.probes : sent.to_engine).push_back(datagram);
  }

  // Returns whether `frame` is an echo request or an ARP probe.
  bool answer_link_check(const Frame& frame) {
    const packet::EthernetHeader ethernet = packet::parse_ethernet(frame)->header;
    const bool has_test_mac = ethernet.source == config.get_test_mac();
    const auto udp = packet::parse_udp_frame(frame);
    const bool is_echo_request =
        udp && udp->header.source == Endpoint{kRelay.address, kEchoPort} && udp->payload[0] == 1;
    const auto arp = packet::parse_arp(packet::parse_ethernet(frame)->payload);
    const bool is_arp_probe = arp && arp->message.sender_address == Ipv4Address{};
    if (!is_arp_probe && !is_echo_request) return false;
    if (is_virtual_mac_frozen && ethernet.source == config.get_virtual_mac()) return true;
    const auto host = std::ranges::find(hosts, ethernet.destination, &Host::mac);
    if (host == hosts.end() || (has_test_mac && !accepts_second_mac)) return true;
    if (is_echo_request && udp->payload[1] == blocked_worker_index) return true;
    Frame reply = is_echo_request ? make_udp_frame(*host, kEchoPort, udp->header.source, Frame{2, udp->payload[1]})
                                  : make_arp_frame({packet::make_arp_reply(arp->message, host->mac)});
    packet::store_mac_address(reply.data(), ethernet.source);
    if (is_arp_probe && holds_arp_probe_replies && !has_test_mac) {
      held_arp_probe_replies.push_back(std::move(reply));
    } else {
      inject_frame(reply);
    }
    return true;
  }

  void record_arp(const SentArp& arp) {
    const packet::ArpMessage& message = arp.packet.message;
    if (message.sender_address != kRelay.address) return sent.claims.push_back(arp);
    sent.own_arp.push_back(arp);
    const auto host = std::ranges::find(hosts, message.target_address, &Host::address);
    if (message.operation == packet::ArpOperation::request && host != hosts.end()) inject_frame(make_arp_reply(*host));
  }

  bool is_control_awake_ = false;
};

}  // namespace pomona::dataplane
