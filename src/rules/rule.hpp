// The replicated state of a call and of an engine.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <forward_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/address.hpp"
#include "common/encoded_mapping.hpp"
#include "common/time.hpp"
#include "proto/call.pb.h"
#include "proto/rules.pb.h"

#include "common/endpoint_proto.hpp"
#include "rules/call_description.hpp"
#include "rules/engine_history.hpp"

namespace pomona::rules {

// The position of a command in the group's history: its epoch in the upper 24 bits, and its index in that epoch.
using Revision = std::uint64_t;

constexpr Revision get_first_revision(Epoch epoch) { return Revision{to_underlying(epoch)} << 40; }
constexpr Epoch get_epoch(Revision revision) { return static_cast<Epoch>(revision >> 40); }

// The slot and SSRC of a call's first leg. Unlike its identifier or its slot, it names no later call.
enum class CallKey : std::uint64_t {};

constexpr CallKey make_call_key(LegSlot slot, Ssrc ssrc) {
  return CallKey{std::uint64_t{to_underlying(slot)} << 32 | to_underlying(ssrc)};
}
constexpr LegSlot get_first_slot(CallKey key) { return static_cast<LegSlot>(to_underlying(key) >> 32); }

struct Pin {
  EngineIndex engine{};
  PinToken token = PinToken::none;

  bool is_set() const { return token != PinToken::none; }
  bool operator==(const Pin&) const = default;
};

// An RTP endpoint, and the RTCP endpoint if it is another one.
using LegEndpoints = absl::InlinedVector<Endpoint, 2>;

// Its description repeats that in Rule::call, so that a re-pin parses nothing.
struct Leg : LegDescription {
  // Another call has taken the RTP endpoint, which ends all media; or only the RTCP endpoint.
  bool is_detached = false;
  bool is_rtcp_detached = false;
  // Its endpoint may belong to another call by now, so it sends nothing until a packet arrives from there.
  bool is_unconfirmed : 1 = false;
  // See LegState.is_claim_pending.
  bool is_claim_pending : 1 = false;
  // See LegState.challenge_number.
  std::uint8_t challenge_number : 6 = 0;
  // See LegState.awaits_groups.
  bool awaits_groups = false;
  LegSlot slot{};
  Ssrc ssrc{};
  EncodedMapping mapping;

  bool holds_endpoint() const { return remote.is_specified() && !is_detached; }
  bool holds_rtcp_endpoint() const { return holds_endpoint() && !is_rtcp_detached; }
  LegEndpoints list_held_endpoints() const;
};

struct Rule {
  Pin pin;
  // See PutRule.direct_token.
  PinToken direct_token = PinToken::none;
  std::uint32_t cost = 0;
  // An Epoch; 0 if the active that created the rule did not state it.
  std::uint32_t creation_epoch : 24 = 0;
  bool is_emergency : 1 = false;
  bool is_ringing : 1 = false;
  // See CallDescription::maps_payload_types. Few calls have a map, so it is derived from `call` when it is needed.
  bool maps_payload_types : 1 = false;
  // A proto::Liveness.
  std::uint8_t liveness : 2 = proto::LIVENESS_KNOWN;
  bool has_request_order : 1 = false;
  // Position in the CallSet of its engine, or in that of the direct or the unpinned calls.
  std::uint32_t call_set_index = 0;
  std::uint32_t version = 0;
  // Of its last PutRule or SetPins. Other commands do not concern its engine.
  Revision revision = 0;
  GroupTime creation_time{};
  GroupTime service_start_time{};
  std::uint64_t request_order = 0;
  absl::InlinedVector<Leg, 1> legs;
  SerializedCall call;
  std::forward_list<proto::RecordingPart> recordings;
  EngineHistory engine_history;

  std::optional<std::uint64_t> get_request_order() const {
    return has_request_order ? std::optional(request_order) : std::nullopt;
  }
  bool is_direct() const { return direct_token != PinToken::none; }
  // Returns the token under which the legs get their media.
  PinToken get_source_token() const { return is_direct() ? direct_token : pin.token; }
  std::string_view get_id() const { return call.get_id(); }
  CallKey get_key() const { return make_call_key(legs[0].slot, legs[0].ssrc); }
  // The slot that names the rule in commands.
  LegSlot get_first_slot() const { return legs[0].slot; }
  // `slot` is that of one of the legs.
  int get_leg_index(LegSlot slot) const {
    int index = 0;
    while (index + 1 < std::ssize(legs) && legs[index].slot != slot) ++index;
    return index;
  }
  const Leg& get_leg(LegSlot slot) const { return legs[get_leg_index(slot)]; }
  Leg& get_leg(LegSlot slot) { return legs[get_leg_index(slot)]; }
  // Past the end, returns a leg without endpoints, for an update that adds legs.
  const Leg& get_leg_or_unused(std::size_t index) const;
  std::span<const Leg> get_engine_legs() const { return std::span(legs).first(std::min(legs.size(), kMaxLegCount)); }
};

// With its reference counts, a rule then fits the allocator's size class of 512 bytes. The next one is 640.
static_assert(sizeof(Rule) <= 496);

// Calls with the same engine, and the sum of their costs.
struct CallSet {
  std::vector<Rule*> rules;
  std::uint64_t load = 0;
  // The part of `load` that the calls of each cost above 1 make up.
  absl::btree_map<std::uint32_t, std::uint64_t> loads_by_cost;

  void add_rule(Rule& rule);
  void remove_rule(const Rule& rule);
};

struct Engine {
  // Has incarnation 0 if the index is free.
  proto::EngineRecord record;
  CallSet calls;

  EngineIndex get_index() const { return static_cast<EngineIndex>(record.index()); }
  bool is_present() const { return record.incarnation() != 0; }
  bool is_emptying() const { return record.is_draining() || record.is_leaving(); }
  bool accepts_calls() const { return record.is_up() && !is_emptying(); }
};

// RTCP defaults to the port after RTP's, even for an SBC that gives that port to another call. So such an endpoint
// never takes precedence over an RTP endpoint.
inline bool is_default_rtcp_endpoint(Endpoint endpoint, Endpoint remote) {
  return endpoint.address == remote.address && endpoint.port == remote.port + 1;
}

// Returns the RTP packets per second that a relay receives for `legs`: one per ptime from each SBC and, unless the
// call is direct or the leg opaque, one for it.
std::uint64_t compute_packet_rate(const auto& legs, bool is_direct) {
  std::uint64_t rate = 0;
  for (const LegDescription& leg : legs) {
    rate += (is_direct || leg.is_opaque ? 1000 : 2000) / std::max<std::uint64_t>(leg.ptime_ms, 1);
  }
  return rate;
}

// Sets every field of `rule` except call_set_index, the revision and the mappings.
// `call` is `command.call()`, parsed.
void decode_rule(const proto::PutRule& command, const CallDescription& call, Rule& rule);
// Sets what decode_rule reads.
void encode_rule(const Rule& rule, proto::PutRule& command);
void encode_mapping(LegSlot slot, const EncodedMapping& mapping, proto::SetMapping& command);

}  // namespace pomona::rules
