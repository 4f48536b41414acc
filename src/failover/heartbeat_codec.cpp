#include "failover/heartbeat_codec.hpp"

#include <array>
#include <boost/endian/conversion.hpp>

namespace pomona::failover {
namespace {

constexpr std::uint32_t kProtocolVersion = 1;
constexpr std::size_t kTagSize = 8;
constexpr GroupTime kMaxGroupTime = std::chrono::years(100);

Result<> validate_heartbeat(const proto::Heartbeat& heartbeat) {
  struct Field {
    std::string_view name;
    std::int64_t value;
    std::int64_t minimum;
    std::int64_t maximum;
  };
  for (const Field& field : std::initializer_list<Field>{
           {"version", heartbeat.version(), kProtocolVersion, kProtocolVersion},
           {"sender_relay", heartbeat.sender_relay(), 0, UINT8_MAX},
           {"health", heartbeat.health(), proto::Heartbeat::Health_MIN, proto::Heartbeat::Health_MAX},
           {"media_mac size", std::ssize(heartbeat.media_mac()), sizeof(MacAddress), sizeof(MacAddress)},
           {"lease_duration_ns", heartbeat.active_state().lease_duration_ns(), 0, kMaxGrantDuration.count()},
           {"group_time_us", heartbeat.active_state().group_time_us(), 0, kMaxGroupTime.count()},
           {"grant.duration_ns", heartbeat.grant().duration_ns(), 0, kMaxGrantDuration.count()},
       }) {
    if (field.value < field.minimum || field.value > field.maximum) {
      return make_error("heartbeat {} is {}, expected {} to {}", field.name, field.value, field.minimum, field.maximum);
    }
  }
  if (heartbeat.sender_incarnation() == 0) {
    return make_error("heartbeat sender_incarnation is 0");
  }
  return {};
}

}  // namespace

proto::Heartbeat make_heartbeat_header(const Config& config) {
  proto::Heartbeat heartbeat;
  heartbeat.set_group(to_underlying(config.group));
  heartbeat.set_sender_relay(to_underlying(config.self.relay));
  heartbeat.set_sender_incarnation(to_underlying(config.self.incarnation));
  heartbeat.set_media_mac(config.media_mac.data(), config.media_mac.size());
  return heartbeat;
}

std::string HeartbeatCodec::encode_keepalive(const Config& config, RelayId destination, TimePoint now) const {
  proto::Heartbeat keepalive = make_heartbeat_header(config);
  keepalive.set_destination_relay(to_underlying(destination));
  keepalive.set_keepalive_timestamp(to_timestamp(now));
  return encode_heartbeat(std::move(keepalive));
}

std::string HeartbeatCodec::encode_heartbeat(proto::Heartbeat heartbeat) const {
  heartbeat.set_version(kProtocolVersion);
  std::string datagram = heartbeat.SerializeAsString();
  std::array<std::uint8_t, kTagSize> tag{};
  boost::endian::store_little_u64(tag.data(), hash_.compute_tag(to_bytes(datagram)));
  datagram += to_string_view(tag);
  return datagram;
}

Result<proto::Heartbeat> HeartbeatCodec::decode_heartbeat(Bytes datagram) const {
  if (datagram.size() < kTagSize || datagram.size() > kMaxHeartbeatSize) {
    return make_error("heartbeat has {} bytes, expected {} to {}", datagram.size(), kTagSize, kMaxHeartbeatSize);
  }
  const Bytes body = datagram.first(datagram.size() - kTagSize);
  if (boost::endian::load_little_u64(datagram.last(kTagSize).data()) != hash_.compute_tag(body)) {
    return make_error("heartbeat tag does not match the cluster secret");
  }
  proto::Heartbeat heartbeat;
  if (!heartbeat.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error("heartbeat of {} bytes is not a protobuf message", datagram.size());
  }
  return validate_heartbeat(heartbeat).map([&] { return std::move(heartbeat); });
}

}  // namespace pomona::failover
