#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "engine/runtime.hpp"
#include "engine/socket_set.hpp"
#include "tests/engine/relay_messages.hpp"
#include "tests/support/loopback.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::test {

// The active relay of group 0 under epoch 1, on loopback sockets, for one engine. It confirms every quota offer.
class MockRelay {
 public:
  struct ReceivedRtp {
    packet::RtpHeader header;
    Buffer payload;
    TimePoint time;
  };

  // The engine gets the same host part in 127.128.0.0/10.
  explicit MockRelay(net::EventLoop& loop, Endpoint endpoint = allocate_loopback_endpoint())
      : MockRelay(loop, endpoint, endpoint.address + (1 << 22)) {}

  MockRelay(net::EventLoop& loop, Endpoint endpoint, Ipv4Address engine_address)
      : endpoint_(endpoint),
        engine_address_(engine_address),
        socket_(sockets_, {endpoint_.address, kFirstTunnelPort}, std::bind_front(&MockRelay::handle_datagram, this)),
        connections_(loop, {kEngineSecret, kEngineTransportPurpose},
                     {[](auto, auto) {}, std::bind_front(&MockRelay::handle_message, this), [](auto, auto) {}}),
        timer_(loop, [this] { probe_engine(); }) {
    connections_.listen(endpoint_).value();
    timer_.schedule_every(2ms);
  }

  engine::Config make_engine_config() const {
    return {
        .name = "engine", .media_address = engine_address_, .capacity = 300, .groups = {{GroupId{0}, {{endpoint_}}}}};
  }

  // All slots are moved to steering bucket 0, so that one socket receives for all legs.
  void send_message(proto::RelayMessage message) {
    for (int index = 0; index < message.session_batch().sessions_size(); ++index) {
      for (auto& slot : *message.mutable_session_batch()->mutable_sessions(index)->mutable_leg_slots()) {
        slot *= kSteeringBucketCount;
      }
    }
    send_unchanged_message(message);
  }

  void send_unchanged_message(const proto::RelayMessage& message) {
    connections_.send_message(connection_, to_bytes(message.SerializeAsString()));
  }

  void send_rtp(std::uint64_t pin_token, std::uint8_t leg_index, const packet::RtpHeader& header, Bytes payload) {
    send_packet({.leg_index = leg_index, .epoch = epoch, .pin_token = PinToken{pin_token}}, make_rtp(header, payload));
  }

  void send_packet(const packet::TunnelHeader& header, Bytes payload) {
    send_datagram(make_tunnel_packet(header, payload));
  }

  void close_connection() { connections_.close_connection(connection_); }

  std::vector<ReceivedRtp>& get_stream(std::uint64_t pin_token, std::uint8_t leg_index = 0) {
    return streams_[{PinToken{pin_token}, leg_index}];
  }

  // Of probes and media.
  Epoch epoch{1};
  std::function<void(const packet::TunnelHeader&, const packet::RtpPacket&)> handle_rtp =
      [this](const packet::TunnelHeader& header, const packet::RtpPacket& rtp) {
        streams_[{header.pin_token, header.leg_index}].push_back(
            {rtp.header, {rtp.payload.begin(), rtp.payload.end()}, Clock::now()});
      };
  std::vector<std::pair<packet::TunnelHeader, Buffer>> received_rtcp;
  std::vector<std::string> recording_paths;
  proto::Register registration;
  std::optional<proto::Inventory> inventory;
  proto::QuotaOffer offer;
  std::vector<proto::SessionFailure> session_failures;
  // When a probe reply last showed progress.
  TimePoint last_progress_time;

 private:
  void send_datagram(Bytes bytes) { socket_.send_datagram({engine_address_, kFirstTunnelPort}, bytes); }

  void probe_engine() {
    while (sockets_.receive_datagrams()) continue;
    send_rtp(to_underlying(PinToken::none), 0, {}, {});
    send_datagram(make_probe({GroupId{0}, epoch, {.sequence_number = ++probe_count_}, true}, endpoint_.address));
  }

  void handle_message(net::ConnectionId connection, Bytes bytes) {
    proto::EngineMessage message;
    check_invariant(message.ParseFromArray(bytes.data(), bytes.size()), "the engine sends an EngineMessage");
    if (message.has_registration()) {
      connection_ = connection;
      registration = message.registration();
      send_message(make_activate());
      send_message(make_inventory_request());
    }
    if (message.has_session_failure()) session_failures.push_back(message.session_failure());
    if (const auto& paths = message.recording_report().paths(); !paths.empty())
      recording_paths = {paths.begin(), paths.end()};
    if (message.has_inventory()) inventory = message.inventory();
    if (message.has_quota_offer()) send_message(make_commit(offer = message.quota_offer()));
  }

  void handle_datagram(const port::ReceivedDatagram& datagram) {
    const auto [header, payload] = packet::parse_tunnel(datagram.bytes).value();
    if (header.type == packet::TunnelType::probe_reply) {
      const auto count =
          packet::parse_probe_reply(datagram.bytes, engine_address_, probe_key_).value().consumed_packet_count;
      if (std::exchange(consumed_packet_count_, count) < count) last_progress_time = Clock::now();
    } else if (header.type == packet::TunnelType::rtp) {
      handle_rtp(header, packet::parse_rtp(payload).value());
    } else {
      received_rtcp.emplace_back(header, Buffer(payload.begin(), payload.end()));
    }
  }

  Endpoint endpoint_;
  Ipv4Address engine_address_;
  Authenticator probe_key_{kEngineSecret, packet::kProbeKeyPurpose};
  engine::SocketSet sockets_;
  engine::SocketSet::Socket socket_;
  net::MessageTransport connections_;
  net::ConnectionId connection_{};
  net::Timer timer_;
  std::uint64_t probe_count_ = 0;
  std::uint64_t consumed_packet_count_ = 0;
  std::map<std::pair<PinToken, std::uint8_t>, std::vector<ReceivedRtp>> streams_;
};

}  // namespace pomona::test
