// Two PCMU streams per leg, on random slots and in random order. Packet N belongs to stream N % stream count.
#pragma once

#include <numeric>
#include <random>

#include "port/segment_datagram.hpp"
#include "tests/dataplane/test_network.hpp"

namespace pomona::dataplane {

class Workload {
 public:
  Workload(std::uint32_t leg_count, std::uint32_t slot_count, bool has_checksums)
      : slots_(slot_count), has_checksums_(has_checksums) {
    std::mt19937 random{std::random_device{}()};
    std::iota(slots_.begin(), slots_.end(), 0);
    std::ranges::shuffle(slots_, random);
    slots_.resize(leg_count);
    for (const std::uint32_t slot : slots_) streams_.insert(streams_.end(), {{slot, false}, {slot, true}});
    std::ranges::shuffle(streams_, random);
  }

  const std::vector<std::uint32_t>& get_slots() const { return slots_; }
  std::uint64_t get_stream_count() const { return streams_.size(); }
  std::uint64_t get_written_count() const { return written_count_; }
  std::uint64_t get_checked_count() const { return checked_count_; }

  // Requires that every written packet has been checked.
  Epoch advance_epoch() { return epoch_ = Epoch{to_underlying(epoch_) + 1}; }

  // Virtual time, so that each stream has 50 packets/s however fast the benchmark runs.
  TimePoint get_time() const { return TimePoint{Duration{20ms} * checked_count_.load() / streams_.size()}; }

  // Refills `writer` with the next packets, up to packet `end_count`.
  void write_packets(port::DatagramWriter& writer, std::uint64_t end_count) {
    writer.clear_frames();
    while (written_count_ < end_count && write_packet(writer, written_count_)) ++written_count_;
  }

  // Aborts unless the media frames in `datagram` are correctly rewritten and in order within their direction. The first
  // packets of the streams may come in any order, because some wait for an anchor. After a loss, the count never
  // completes.
  void check_packets(MutableBytes datagram) {
    MutableBytes body = datagram.subspan(port::kDatagramHeaderSize);
    std::uint64_t count = checked_count_;
    for (Bytes frame = port::take_frame(body); !frame.empty(); frame = port::take_frame(body)) {
      // ARP and probes are smaller.
      if (frame.size() < kRtpSize) continue;
      const auto number = packet::load_big_endian<std::uint64_t>(frame.last(8).data());
      std::uint64_t& latest_number = latest_numbers_[streams_[number % streams_.size()].is_engine ? 1 : 0];
      check_invariant(number > std::exchange(latest_number, number) || count < streams_.size(),
                      "no packet is duplicated or reordered");
      check_invariant(is_correct(frame, number), "the packet is rewritten correctly");
      ++count;
    }
    checked_count_ = count;
  }

 private:
  static constexpr std::size_t kRtpSize = packet::kRtpHeaderSize + kAudioSize;

  struct StreamSource {
    std::uint32_t slot = 0;
    bool is_engine = false;
  };

  packet::RtpHeader make_rtp_header(std::uint64_t number, Ssrc ssrc) const {
    const auto round = static_cast<std::uint32_t>(number / streams_.size());
    return {round == 0, 0, static_cast<std::uint16_t>(round), round * 160, ssrc};
  }

  bool write_packet(port::DatagramWriter& writer, std::uint64_t number) const {
    const auto [slot, is_engine] = streams_[number % streams_.size()];
    const SetLeg leg = make_leg(slot);
    const packet::UdpFrameHeader header{
        {kRelay.mac, is_engine ? kEngine.mac : kBorder.mac},
        is_engine ? Endpoint{kEngine.address, kFirstTunnelPort} : leg.remote,
        is_engine ? Endpoint{kFirstVirtualAddress, get_tunnel_port(leg.slot)} : get_local_endpoint(leg.slot)};
    const std::size_t size = kRtpSize + (is_engine ? packet::kTunnelHeaderSize : 0);
    std::uint8_t* const frame = writer.allocate_frame(header.get_size() + size);
    if (frame == nullptr) return false;
    std::uint8_t* const payload = packet::write_udp_frame_header(frame, header, size);
    if (is_engine) packet::write_tunnel_header(payload, {{}, 0, kGroup, epoch_, leg.slot, leg.pin_token});
    packet::write_rtp_header(payload + size - kRtpSize, make_rtp_header(number, Ssrc{slot}));
    packet::store_big_endian(payload + size - 8, number);
    if (has_checksums_) {
      packet::set_udp_checksum({payload - packet::kUdpHeaderSize, payload + size}, header.source.address,
                               header.destination.address);
    }
    return true;
  }

  bool is_correct(Bytes frame, std::uint64_t number) const {
    const auto [slot, is_engine] = streams_[number % streams_.size()];
    const SetLeg leg = make_leg(slot);
    const auto [header, payload] = packet::parse_udp_frame(frame).value();
    if (is_engine) {
      return header.ethernet.destination == kBorder.mac && header.destination == leg.remote &&
             header.source == get_local_endpoint(leg.slot) &&
             packet::parse_rtp(payload).value().header == make_rtp_header(number, leg.ssrc);
    }
    const auto tunnel = packet::parse_tunnel(payload).value();
    return header.ethernet.destination == kEngine.mac &&
           header.destination == Endpoint{kEngine.address, get_tunnel_port(leg.slot)} &&
           tunnel.header == packet::TunnelHeader{{}, 0, kGroup, epoch_, leg.slot, leg.pin_token} &&
           packet::parse_rtp(tunnel.payload).value().header == make_rtp_header(number, Ssrc{slot});
  }

  std::vector<std::uint32_t> slots_;
  std::vector<StreamSource> streams_;
  bool has_checksums_;
  Epoch epoch_ = kEpoch;
  alignas(64) std::uint64_t written_count_ = 0;
  alignas(64) std::atomic<std::uint64_t> checked_count_ = 0;
  // Written for every packet, so it must not share a cache line with the count that the other threads poll.
  alignas(64) std::array<std::uint64_t, 2> latest_numbers_{};
};

}  // namespace pomona::dataplane
