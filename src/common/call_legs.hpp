// Reads Call.legs and Call.extra_legs as one list of pairs, in which the peer of leg i is leg i ^ 1.
#pragma once

#include "common/identifiers.hpp"
#include "proto/call.pb.h"

namespace pomona {

inline constexpr int kFirstExtraLegIndex = kMaxLegCount;

inline int get_leg_count(const proto::Call& call) { return call.legs_size() + call.extra_legs_size(); }

// Returns an empty leg if `index` is past the end.
inline const proto::Leg& get_leg(const proto::Call& call, int index) {
  if (index >= get_leg_count(call)) return proto::Leg::default_instance();
  return index < call.legs_size() ? call.legs(index) : call.extra_legs(index - call.legs_size());
}

// Adds empty pairs up to that of `index`.
inline proto::Leg& get_mutable_leg(proto::Call& call, int index) {
  if (index < kFirstExtraLegIndex) return *call.mutable_legs(index);
  while (get_leg_count(call) <= (index | 1)) call.add_extra_legs();
  return *call.mutable_extra_legs(index - kFirstExtraLegIndex);
}

inline bool is_opaque(const proto::Leg& leg) { return leg.has_opaque(); }

// Such audio is out of reach of recording and of the media commands.
inline bool is_opaque_audio(const proto::Leg& leg) { return leg.opaque().media_type() == "audio"; }

inline bool has_opaque_stream(const proto::Call& call) {
  return !call.extra_legs().empty() || (!call.legs().empty() && is_opaque(call.legs(0)));
}

}  // namespace pomona
