#include "benchmarks/peer/media_load.hpp"

#include <thread>

#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"

namespace pomona::peer {
namespace {

constexpr Duration kPtime = 20ms;
constexpr Duration kSampleInterval = 125us;
constexpr std::size_t kPayloadSize = kPtime / kSampleInterval;
constexpr std::size_t kSetupWindowSize = 8;
// The client polls, because a sender on veth would pay for waking a blocked receiver.
constexpr Duration kPollInterval = 100us;
constexpr Duration kDrainTimeout = 200ms;

}  // namespace

MediaLoad::MediaLoad(const ClientConfig& config)
    : packet_interval_(config.packet_interval), parties_(agent::kPartyCount * config.call_count) {
  Signaling signaling(config, kSetupWindowSize);
  std::uint32_t created_count = 0;
  for (std::uint32_t first_index = 0; first_index < parties_.size(); first_index += agent::kPartyCount) {
    const agent::CallRequest call = signaling.make_call();
    for (const std::uint32_t offset : {0, 1}) {
      parties_[first_index + offset].socket.emplace(
          sockets_, call.parties[offset].endpoint,
          std::bind_front(&MediaLoad::check_packet, this, first_index + offset));
    }
    signaling.create_call(call, [&, first_index](Endpoints endpoints) {
      for (const std::uint32_t offset : {0, 1}) parties_[first_index + offset].relay_endpoint = endpoints[offset];
      ++created_count;
    });
  }
  signaling.run_until([&] { return created_count == config.call_count; });
}

MediaResult MediaLoad::exchange_media(Duration duration, std::uint32_t window_size) {
  result_ = {};
  const TimePoint start_time = Clock::now();
  for (Party& party : parties_) party.last_receive_time = start_time;
  for (TimePoint now = start_time; now < start_time + duration; now = Clock::now()) {
    const std::uint64_t due_count = window_size > 0 ? result_.received_count + window_size
                                                    : (now - start_time) * parties_.size() / packet_interval_;
    while (result_.sent_count < due_count) {
      send_next_packet(
          window_size > 0 ? now : start_time + Duration(packet_interval_ * result_.sent_count / parties_.size()));
    }
    while (sockets_.receive_datagrams()) {
    }
    std::this_thread::sleep_until(now + std::min<Duration>(kPollInterval * (packet_interval_ / kPtime), 2ms));
  }
  const TimePoint end_time = Clock::now();
  for (Party& party : parties_) record_gap(party, end_time);
  while (result_.received_count < result_.sent_count && Clock::now() < end_time + kDrainTimeout) {
    if (!sockets_.receive_datagrams()) std::this_thread::sleep_for(kPollInterval);
  }
  return result_;
}

void MediaLoad::send_next_packet(TimePoint now) {
  const std::uint32_t party_index = std::exchange(next_party_index_, (next_party_index_ + 1) % parties_.size());
  Party& party = parties_[party_index];
  const TimePoint previous_time = std::exchange(party.last_send_time, now);
  if (parties_[party_index ^ 1].highest_received_number < party.sent_count) {
    result_.miss_times = {result_.miss_times ? result_.miss_times->first : previous_time, previous_time};
  }
  std::array<std::uint8_t, packet::kRtpHeaderSize + kPayloadSize> bytes{};
  std::uint8_t* payload = packet::write_rtp_header(
      bytes.data(), {.sequence_number = static_cast<std::uint16_t>(++party.sent_count),
                     .timestamp = static_cast<std::uint32_t>(now.time_since_epoch() / kSampleInterval),
                     .ssrc = Ssrc{party_index + 1}});
  packet::store_big_endian(payload, party_index);
  packet::store_big_endian(payload + 4, party.sent_count);
  packet::store_big_endian(payload + 8, now.time_since_epoch().count());
  party.socket->send_datagram(party.relay_endpoint, bytes);
  ++result_.sent_count;
}

void MediaLoad::check_packet(std::uint32_t party_index, const port::ReceivedDatagram& datagram) {
  if (packet::is_rtcp(datagram.bytes)) return;
  Party& party = parties_[party_index];
  const auto rtp = packet::parse_rtp(datagram.bytes);
  if (!rtp || rtp->payload.size() != kPayloadSize || datagram.source != party.relay_endpoint ||
      packet::load_big_endian<std::uint32_t>(rtp->payload.data()) != (party_index ^ 1)) {
    ++result_.misdelivered_count;
  } else if (const auto number = packet::load_big_endian<std::uint32_t>(&rtp->payload[4]);
             number <= party.highest_received_number) {
    ++result_.stale_count;
  } else {
    party.highest_received_number = number;
    ++result_.received_count;
    record_gap(party, Clock::now());
    const TimePoint send_time{Duration(packet::load_big_endian<Duration::rep>(&rtp->payload[8]))};
    result_.worst_delay = std::max(result_.worst_delay, party.last_receive_time - send_time);
  }
}

void MediaLoad::record_gap(Party& party, TimePoint now) {
  result_.worst_gap = std::max(result_.worst_gap, now - std::exchange(party.last_receive_time, now) - packet_interval_);
}

}  // namespace pomona::peer
