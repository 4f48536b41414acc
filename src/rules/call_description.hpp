// A proto::Call in the form that the relay works with. A front end converts it, so the control thread parses nothing,
// and a typical call crosses threads without an allocation.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <string_view>

#include "common/address.hpp"
#include "common/payload_type_table.hpp"
#include "proto/call.pb.h"

namespace pomona::rules {

class SerializedCall {
 public:
  SerializedCall() = default;
  explicit SerializedCall(const proto::Call& call);
  // `id` is the identifier of the call in `bytes`.
  SerializedCall(std::string_view bytes, std::string_view id);

  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }
  std::string_view get_id() const { return {bytes_.data() + id_offset_, id_size_}; }

 private:
  // Holds a call of the HTTP API with two legs and an identifier of 64 bytes. The rules of all such calls have one
  // size, so a new one reuses the memory of an old one even if identifiers get longer (journal/memory-growth.md).
  static constexpr std::size_t kInlineSize = 152;

  void locate_id(std::string_view id);

  std::uint32_t id_offset_ = 0;
  std::uint32_t id_size_ = 0;
  boost::container::small_vector<char, kInlineSize> bytes_;
};

struct LegDescription {
  Endpoint remote;
  // With the default applied.
  Endpoint remote_rtcp;
  // Of the RTP toward the SBC, and of that from it.
  PayloadTypeTable payload_types;
  PayloadTypeTable remote_payload_types;
  std::uint16_t ptime_ms = 0;
  // A proto::Direction.
  std::uint8_t direction = proto::SENDRECV;
  bool shares_endpoint : 1 = false;
  bool rtcp_mux : 1 = false;
  // Call.controls blocks some of its packets.
  bool has_blocks : 1 = false;
  // Call.candidate_legs names another endpoint for it. Few legs have one, so it is parsed when it is needed.
  bool has_candidate : 1 = false;
  bool is_opaque : 1 = false;
  // Its stream is not audio, so it may be silent for long.
  bool may_be_silent : 1 = false;
};

// A leg whose slot is reserved, and that carries no stream.
inline const LegDescription kUnusedLeg{.ptime_ms = UINT16_MAX, .is_opaque = true, .may_be_silent = true};

struct CallDescription {
  CallDescription() = default;
  CallDescription(const proto::Call& call) : CallDescription(call, SerializedCall(call)) {}
  CallDescription(const proto::Call& call, SerializedCall serialized_call);

  std::string_view get_id() const { return serialized.get_id(); }
  // A rule keeps the legs that its call no longer lists.
  const LegDescription& get_leg_or_unused(std::size_t index) const {
    return index < legs.size() ? legs[index] : kUnusedLeg;
  }

  std::uint32_t cost = 0;
  bool is_emergency = false;
  bool is_ringing = false;
  bool has_controls = false;
  // See direct_route.hpp. The second is set if map_payload_types() renumbers a type in either direction.
  bool needs_engine = true;
  bool maps_payload_types = false;
  proto::Liveness liveness = proto::LIVENESS_KNOWN;
  std::optional<std::uint64_t> request_order;
  // Call.legs, then Call.extra_legs.
  boost::container::small_vector<LegDescription, kMaxLegCount> legs;
  SerializedCall serialized;
};

// The candidate of a pending re-offer has no formats, because only the answer settles them.
inline bool is_offered_endpoint(const proto::Leg& candidate) {
  return candidate.has_remote() && !candidate.has_codec() && !candidate.has_opaque();
}

proto::Call parse_call(const SerializedCall& serialized);

// `bytes` must be a serialized proto::Call.
CallDescription parse_call_description(std::string_view bytes);

}  // namespace pomona::rules
