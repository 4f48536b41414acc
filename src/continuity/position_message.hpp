// The datagrams with which a standby's worker requests stream positions, and the active's worker reports them and
// the legs' totals and quality.
#pragma once

#include <boost/container/static_vector.hpp>
#include <variant>

#include "common/address.hpp"
#include "common/cluster_secret.hpp"
#include "common/leg_quality.hpp"
#include "continuity/position.hpp"
#include "continuity/receiver_report.hpp"

namespace pomona::continuity {

// The `purpose` of the Authenticator.
inline constexpr std::string_view kPositionKeyPurpose = "positions";
// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr std::size_t kMaxPositionMessageSize = 1472;
using EncodedPositionMessage = boost::container::static_vector<std::uint8_t, kMaxPositionMessageSize>;

struct PositionRequest {
  Incarnation incarnation{};
  // On the standby's local clock.
  TimePoint time;
  // The request is for the legs of this worker.
  std::uint8_t worker_index = 0;
  std::uint8_t worker_count = 1;

  bool operator==(const PositionRequest&) const = default;
};

struct LegPosition {
  LegSlot slot{};
  PositionReport report;
  // The leg awaited a packet from its signaled source, and the active has received one.
  bool has_confirmed_source = false;

  bool operator==(const LegPosition&) const = default;
};

// A request, and the active's group time when that had arrived. Together they bound the active's clock.
struct PositionReply {
  PositionRequest request;
  GroupTime request_arrival_time{};
  Epoch epoch{};
  std::uint8_t worker_count = 1;

  bool operator==(const PositionReply&) const = default;
};

// The same for all standbys. A replayed one is harmless, because each report names its epoch, time and revision.
struct PositionBatch {
  Epoch epoch{};
  boost::container::static_vector<LegPosition, 51> positions;

  bool operator==(const PositionBatch&) const = default;
};

// A leg's RTP since its setup, under all actives.
struct LegTotals {
  LegSlot slot{};
  // The leg's own, which tells it from the slot's other legs.
  Ssrc ssrc{};
  std::uint32_t received_packet_count = 0;
  std::uint32_t lost_packet_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint32_t sent_packet_count = 0;

  bool operator==(const LegTotals&) const = default;
};

// A replayed one is harmless, because totals only grow.
struct TotalsBatch {
  boost::container::static_vector<LegTotals, 52> totals;

  bool operator==(const TotalsBatch&) const = default;
};

struct QualityCopy {
  LegSlot slot{};
  // As in LegTotals.
  Ssrc ssrc{};
  LegQuality quality;
  ReceiverReport receiver_report;

  bool operator==(const QualityCopy&) const = default;
};

// A replayed one is harmless; see LegQuality::get_update_count.
struct QualityBatch {
  boost::container::static_vector<QualityCopy, 15> copies;

  bool operator==(const QualityBatch&) const = default;
};

using PositionMessage = std::variant<PositionRequest, PositionReply, PositionBatch, TotalsBatch, QualityBatch>;

// The tag covers `source`, the sender's media address.
EncodedPositionMessage encode_position_message(const PositionRequest& request, Ipv4Address source,
                                               const Authenticator& key);
EncodedPositionMessage encode_position_message(const PositionReply& reply, Ipv4Address source,
                                               const Authenticator& key);
EncodedPositionMessage encode_position_message(const PositionBatch& batch, Ipv4Address source,
                                               const Authenticator& key);
EncodedPositionMessage encode_position_message(const TotalsBatch& batch, Ipv4Address source, const Authenticator& key);
EncodedPositionMessage encode_position_message(const QualityBatch& batch, Ipv4Address source, const Authenticator& key);
// Returns nullopt unless `payload` is a valid message from `source`.
std::optional<PositionMessage> decode_position_message(Bytes payload, Ipv4Address source, const Authenticator& key);

}  // namespace pomona::continuity
