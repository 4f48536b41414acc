#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/feature_level.hpp"
#include "control/calls/packet_admission.hpp"
#include "control/endpoints/claim_service.hpp"
#include "control/endpoints/orphan_streams.hpp"
#include "control/engines/engine_links.hpp"
#include "control/table/token_generator.hpp"

namespace pomona::control {

// On the active, for one epoch: checks requests against the table and executes the commands that they imply.
class CallService {
 public:
  CallService(const Config& config, ReplicatedTable& state, const ResponseQueue& responses, const EngineLinks& links,
              TokenGenerator& tokens, ClaimService& claims, PacketAdmission& packet_admission, Counters& counters);

  // Returns the response to send once the open transaction has committed. A refusal changes nothing. It is void
  // if the request has left the ClaimService waiting.
  PendingResponse execute_request(const Request& request);
  // Makes the refusal of a setup or update with a fingerprint final. Its client reuses the endpoint, so a delayed copy
  // that was admitted would detach a live call.
  void record_refusal(const Request& request);
  // Returns whether the tentative setup of `rule` no longer fits beside the reserve. An engine lowers its quota by the
  // work of a call's codecs, so the final cost of a call is known only then.
  bool takes_reserve(const rules::Rule& rule) const;
  // Undoes the tentative change of `rule`, and makes that refusal final.
  void revert_change(const rules::Rule& rule, const proto::UndoRecord& undo);

  // Ignores the report of an earlier pin. The change keeps the version that clients see.
  void store_playback_report(proto::PlaybackReport report);
  // Removes the playbacks and digits that have ended from a limited number of unpinned calls, which have no engine to
  // report that. Each call continues where the previous one stopped.
  void expire_playbacks();
  void confirm_leg(const dataplane::SourceConfirmed& report);
  void record_orphan_packet(const dataplane::OrphanPacket& report) { orphan_streams_.record_packet(report); }
  // Reaps the call if all its legs were idle at one instant, and only mutes it if an SBC is unreachable.
  void handle_idle_leg(const dataplane::LegIdle& report, TimePoint now);

  void set_feature_level(FeatureLevel level) { feature_level_ = level; }
  void set_durability_refusal(std::optional<Response> refusal) { durability_refusal_ = std::move(refusal); }
  void set_has_media_outage(bool has_media_outage) { has_media_outage_ = has_media_outage; }

 private:
  // Cost that the next calls may add to `engine` without a look at the other engines.
  struct Allowance {
    EngineIndex engine{};
    std::uint32_t cost = 0;
    std::uint64_t placement_version = 0;
    GroupTime expiry_time = GroupTime::min();
  };

  // With both members set, the call is direct until the engine has accepted it.
  struct Route {
    rules::Pin pin;
    PinToken direct_token = PinToken::none;
  };

  PendingResponse execute(const CreateCall& request);
  PendingResponse execute(const UpdateCall& request);
  PendingResponse execute(const DeleteCall& request);
  PendingResponse execute(const GetCall& request);
  PendingResponse execute(const ListCalls& request) const;
  PendingResponse execute(const SetEngineDraining& request);
  PendingResponse execute(const DeclareGroupGone& request);

  // Returns the response to `call` if it names an endpoint that it cannot have. `rule` is its present state, if any.
  std::optional<Response> check_endpoints(const rules::CallDescription& call, const rules::Rule* rule) const;
  // Returns the response to `call` if it adds the first opaque stream, and the group admits none.
  std::optional<Response> check_opaque_streams(const rules::CallDescription& call, const rules::Rule* rule) const;
  // Gives `state` the next free slots until it has as many legs as `call`. Returns the refusal if too few are left.
  std::optional<Response> allocate_legs(const rules::CallDescription& call, proto::PutRule& state);
  // Returns a call with a higher request_order that holds `endpoint`, which `leg` of `call` names.
  const rules::Rule* find_newer_holder(const rules::CallDescription& call, const rules::LegDescription& leg,
                                       Endpoint endpoint) const;
  // `rule` is the present state of `call`, if any.
  bool can_be_direct(const rules::CallDescription& call, const rules::Rule* rule) const;
  // Returns nothing if `call` needs an engine that it does not have, and none can take it.
  std::optional<Route> select_route(const rules::CallDescription& call, const rules::Rule* rule);
  // Returns a pin with room for `call`, which is that of `rule` if possible.
  std::optional<rules::Pin> admit_call(const rules::CallDescription& call, const rules::Rule* rule);
  // Returns false if a call of `cost` cannot be admitted.
  bool renew_allowance(const rules::CallDescription& call, bool may_use_reserve);
  PendingResponse put_rule(proto::PutRule state, const rules::CallDescription& call, Route route,
                           Fingerprint fingerprint);
  // `undo` is set if `request` undoes the last update.
  PendingResponse update_rule(const rules::Rule& rule, const UpdateCall& request, Route route,
                              const proto::UndoRecord* undo = nullptr);
  void store_playback_progress(const rules::Rule& rule, const proto::PlaybackReport& report);
  // Does nothing if the leg's call has changed since it was detached.
  // Makes `result` wait for the last packets of the legs that hold the endpoints for which `rule` waits.
  void challenge_holders(const rules::Rule& rule, const EndpointClaims& claims, PendingResponse& result);
  // For a call that may have ended, and may be cut off from its SBC. Each leg resumes with its next packet.
  void mute_idle_call(const rules::Rule& rule);
  void reattach_leg(const proto::UndoRecord::DetachedLeg& detached);

  // For a teardown without a fingerprint. `rule` is that of call `id`, if it exists.
  void add_id_tombstones(std::string_view id, const rules::Rule* rule);
  bool has_tombstone(std::uint64_t key) const { return table_.has_tombstone(key, state_.get_time()); }
  // Answers a `request` with precedes_setup for an unknown call.
  Response describe_new_call(const GetCall& request) const;
  bool is_late_setup(const CreateCall& request) const;
  bool was_refused(Fingerprint fingerprint) const;
  bool is_duplicate(Fingerprint fingerprint) const;
  // Describes `rule`, if there is one.
  PendingResponse describe_result(Outcome outcome, const rules::Rule* rule) const;
  CallRecord describe_call(const rules::Rule& rule) const;
  // Omits the description.
  CallRecord summarize_call(const rules::Rule& rule) const;

  const Config& config_;
  ReplicatedTable& state_;
  const rules::RuleTable& table_;
  const ResponseQueue& responses_;
  const EngineLinks& links_;
  TokenGenerator& tokens_;
  ClaimService& claims_;
  PacketAdmission& packet_admission_;
  Counters& counters_;
  FeatureLevel feature_level_ = FeatureLevel::release_0_2;
  std::optional<Response> durability_refusal_;
  bool has_media_outage_ = false;
  Allowance allowance_;
  // See Response. It is current while the table has this placement version.
  std::uint32_t missing_encoder_mask_ = 0;
  std::uint64_t encoder_placement_version_ = UINT64_MAX;
  // Into the unpinned calls.
  std::size_t expiry_index_ = 0;
  OrphanStreams orphan_streams_{state_};
  // Each leg's latest report since idle_legs_start_time_.
  absl::flat_hash_map<std::pair<LegSlot, Ssrc>, dataplane::LegIdle> idle_legs_;
  TimePoint idle_legs_start_time_;
};

// Returns the cost units that admission would still give to calls of normal priority.
std::uint64_t get_admissible_cost(const rules::RuleTable& table, const EngineLinks& links,
                                  placement::ReservePolicy policy, std::uint32_t new_call_cost = 0);

}  // namespace pomona::control
