// The two forwarders that the benchmark compares. poll_queue() is the measured part, and returns whether it had work.
#pragma once

#include "benchmarks/forwarding/workload.hpp"
#include "common/prefetch.hpp"
#include "dataplane/dataplane.hpp"
#include "dataplane/memory_region.hpp"

namespace pomona::dataplane {

// One worker of the relay.
class RelayForwarder {
 public:
  static constexpr std::string_view kName = "worker";

  RelayForwarder(const DataplaneConfig& config, port::Port& port, const Workload& workload)
      : dataplane_(
            config, port, [&workload] { return workload.get_time(); }, [] {}) {
    dataplane_.set_lease(kEpoch, TimePoint::max());
    dataplane_.submit_command(SetEngine{EngineIndex{0}, kEngine.address});
    dataplane_.submit_command(SetRole{true, kEpoch});
    for (const std::uint32_t slot : workload.get_slots()) dataplane_.submit_command(make_leg(slot));
  }

  bool poll_queue() { return dataplane_.poll_worker(0) == Duration::zero(); }

  void commit_proposals() {
    events_.clear();
    dataplane_.poll_events(events_);
    for (const Event& event : events_) {
      const auto& proposal = std::get<MappingProposal>(event);
      dataplane_.submit_command(SetMapping{proposal.slot, proposal.mapping});
    }
  }

  void start_epoch(Epoch epoch) {
    dataplane_.set_lease(epoch, TimePoint::max());
    dataplane_.submit_command(SetRole{true, epoch});
  }

 private:
  Dataplane dataplane_;
  std::vector<Event> events_;
};

// The roofline: it validates nothing and keeps no state, and replaces a frame's headers from one cache line per stream.
class BareForwarder {
 public:
  static constexpr std::string_view kName = "bare forwarder";

  BareForwarder(const DataplaneConfig& config, port::Port& port, const Workload& workload)
      : space_(config.endpoint_space),
        queue_(port.get_queue(0)),
        entry_indexes_(space_.get_slot_count()),
        entries_(workload.get_slots().size() * sizeof(Entry)) {
    for (std::uint32_t index = 0; const std::uint32_t slot : workload.get_slots()) {
      entry_indexes_[slot] = index;
      entries_.get_pointer<Entry>()[index++] = make_entry(make_leg(slot));
    }
  }

  bool poll_queue() {
    const std::span<const MutableBytes> frames = queue_.receive_frames();
    lookups_.resize(frames.size());
    std::size_t lookup_count = 0;
    for (const Bytes frame : frames) {
      // ARP is smaller.
      if (frame.size() > kAudioSize) start_lookup(frame, lookups_[lookup_count++]);
    }
    process_with_prefetch(
        std::span(lookups_).first(lookup_count), [&](const Lookup& lookup) { prefetch_line(&get_headers(lookup)); },
        [&](const Lookup& lookup) { forward_frame(lookup); });
    if (frames.empty()) queue_.transmit_frames();
    return !frames.empty();
  }

  void commit_proposals() {}

 private:
  static constexpr std::size_t kUdpOffset = packet::kEthernetHeaderSize + packet::kIpv4HeaderSize;
  static constexpr std::size_t kPayloadOffset = kUdpOffset + packet::kUdpHeaderSize;
  static constexpr std::size_t kSsrcOffset = 8;
  static constexpr std::size_t kTunnelSlotOffset = 8;

  using Headers = std::array<std::uint8_t, 64>;
  // Toward the engine, and toward the SBC.
  using Entry = std::array<Headers, 2>;

  // The direction is unpredictable, so it is an index and never a condition.
  struct Lookup {
    Bytes frame;
    LegSlot slot{};
    std::uint32_t direction = 0;
  };

  static Entry make_entry(const SetLeg& leg) {
    constexpr std::size_t kRtpSize = packet::kRtpHeaderSize + kAudioSize;
    const std::uint16_t tunnel_port = get_tunnel_port(leg.slot);
    const packet::UdpFrameHeader to_engine{
        {kEngine.mac, kRelay.mac}, {kFirstVirtualAddress, tunnel_port}, {kEngine.address, tunnel_port}};
    const packet::UdpFrameHeader to_remote{{kBorder.mac, kRelay.mac}, get_local_endpoint(leg.slot), leg.remote};
    Entry entry{};
    packet::write_tunnel_header(
        packet::write_udp_frame_header(entry[0].data(), to_engine, packet::kTunnelHeaderSize + kRtpSize),
        {{}, 0, kGroup, kEpoch, leg.slot, leg.pin_token});
    packet::write_rtp_header(packet::write_udp_frame_header(entry[1].data(), to_remote, kRtpSize), {.ssrc = leg.ssrc});
    return entry;
  }

  void start_lookup(Bytes frame, Lookup& lookup) const {
    const auto address = packet::load_big_endian<Ipv4Address>(&frame[kUdpOffset - sizeof(Ipv4Address)]);
    const auto port = packet::load_big_endian<std::uint16_t>(&frame[kUdpOffset + 2]);
    const std::array slots{
        LegSlot{(space_.get_address_index(address) * space_.port_count + port - space_.first_port) / 2},
        packet::load_big_endian<LegSlot>(&frame[kPayloadOffset + kTunnelSlotOffset])};
    lookup.frame = frame;
    lookup.direction = is_tunnel_port(port) ? 1 : 0;
    lookup.slot = slots[lookup.direction];
    prefetch_line(&entry_indexes_[to_underlying(lookup.slot)]);
  }

  const Headers& get_headers(const Lookup& lookup) const {
    return entries_.get_pointer<Entry>()[entry_indexes_[to_underlying(lookup.slot)]][lookup.direction];
  }

  void forward_frame(const Lookup& lookup) {
    const Bytes rtp = lookup.frame.subspan(kPayloadOffset + lookup.direction * packet::kTunnelHeaderSize);
    const std::size_t rtp_offset = kPayloadOffset + (1 - lookup.direction) * packet::kTunnelHeaderSize;
    const Headers& headers = get_headers(lookup);
    std::uint8_t* const output = port::allocate_frame_or_transmit(queue_, rtp_offset + rtp.size());
    std::memcpy(output, headers.data(), headers.size());
    std::memcpy(output + rtp_offset, rtp.data(), rtp.size());
    // Toward the engine, these bytes are part of the tunnel header, and do not change.
    std::memcpy(output + kPayloadOffset + kSsrcOffset, &headers[kPayloadOffset + kSsrcOffset], sizeof(Ssrc));
  }

  const VirtualEndpointSpace space_;
  port::Queue& queue_;
  // Indexed by slot.
  std::vector<std::uint32_t> entry_indexes_;
  MemoryRegion entries_;
  std::vector<Lookup> lookups_;
};

}  // namespace pomona::dataplane
