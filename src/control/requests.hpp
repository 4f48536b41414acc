// Requests that the HTTP and ng front ends make of the control state machine, and their responses.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "control/dataplane_messages.hpp"
#include "rules/call_description.hpp"

namespace pomona::control {

// Identifies one request of a protocol that reuses call identifiers (ng). The group remembers the fingerprints of
// applied requests for the tombstone time, across takeovers, and answers a repeat with Outcome::duplicate.
enum class Fingerprint : std::uint64_t { none = 0 };

// A rule's version identifies its description to engines, so it increases with a rollback too. For clients a
// refused change never happened. So the low bits count the changes in effect, and the high bits count the rollbacks.
inline constexpr std::uint32_t kRollbackVersionStep = 1U << 20;

// Returns the version that clients see, and that is the call's ETag.
constexpr std::uint32_t get_client_version(std::uint32_t version) { return version % kRollbackVersionStep; }

// `call` has passed the front end's validation: 1 or 2 legs, and a non-zero cost, clock rate and ptime.
// Repeating it for an existing call with the same description yields Outcome::ok; another description, conflict.
struct CreateCall {
  rules::CallDescription call;
  Fingerprint fingerprint = Fingerprint::none;
  // These are looked up among the DeleteCall::tombstone_keys of the tombstone time, unless they are 0.
  // A match yields Outcome::deleted.
  std::uint64_t dialog_key = 0;
  std::uint64_t early_dialog_key = 0;
  // A match means that the request may be a late copy, so its legs claim with EndpointClaim::wait.
  std::uint64_t call_key = 0;
};

// How a leg competes with other calls for its endpoints. A leg that ends up detached gets them if only its own call
// receives media from there (candidate_arbiter.hpp).
enum class EndpointClaim : std::uint8_t {
  // The signaling is known or assumed to be new. The holder is detached.
  take,
  // The signaling may be older than the holder's. The leg is detached if there is a holder, which then gets no media
  // until its next packet.
  wait,
};

// A leg without a claim takes a changed endpoint, and is otherwise left as it is.
using EndpointClaims = std::array<std::optional<EndpointClaim>, kMaxTotalLegCount>;

// Replaces the description of a call. Its virtual endpoints and SSRCs do not change, and only extra legs can be added.
struct UpdateCall {
  rules::CallDescription call;
  std::uint32_t expected_version = 0;
  EndpointClaims claims{};
  Fingerprint fingerprint = Fingerprint::none;
  // As in DeleteCall, for the endpoints that the update releases.
  bool waits_for_drain = true;
  // A description that a later update may apply. The request fails if the call could not have its endpoints.
  std::shared_ptr<const rules::CallDescription> offered_call;
  // Of a dialog that the update adds, which an earlier call with this identifier may have had. See
  // CreateCall::dialog_key.
  std::array<std::uint64_t, 2> dialog_keys{};
};

// Without a fingerprint, leaves a tombstone for `id` even if the call is unknown (Outcome::not_found).
struct DeleteCall {
  std::string id;
  Fingerprint fingerprint = Fingerprint::none;
  // If false, the response may overtake the call's last packets. A setup that names one of its endpoints still waits.
  bool waits_for_drain = true;
  // See CreateCall::dialog_key.
  std::vector<std::uint64_t> tombstone_keys;
};

struct GetCall {
  std::string id;
  bool includes_statistics = false;
  // The response does not wait for a commit, so it may be stale or uncommitted. It is only for preparing a write.
  bool is_speculative = false;
  // The response cannot overtake a packet that was sent under an earlier version of the call.
  bool waits_for_drain = false;
  // The client is about to create the call. The read of an unknown call is then refused during an outage that would
  // refuse that setup.
  bool precedes_setup = false;
};

// The largest ListCalls::limit.
inline constexpr std::uint32_t kMaxPageSize = 1000;

// A call that exists during a whole listing appears exactly once, also across a takeover.
struct ListCalls {
  std::uint32_t cursor = 0;
  std::uint32_t limit = 100;
};

struct SetEngineDraining {
  std::string name;
  bool is_draining = true;
};

// The operator confirms that all hosts of another group are stopped, so its claims end.
struct DeclareGroupGone {
  GroupId group{};
};

using Request =
    std::variant<CreateCall, UpdateCall, DeleteCall, GetCall, ListCalls, SetEngineDraining, DeclareGroupGone>;

// Under overload these are refused first: no call in progress and no emergency call depends on them.
inline bool is_ordinary_setup(const Request& request) {
  const auto* setup = std::get_if<CreateCall>(&request);
  return setup != nullptr && !setup->call.is_emergency;
}

enum class Outcome : std::uint8_t {
  ok,
  // The fingerprint was applied before. `calls` holds the call if it still exists.
  duplicate,
  not_found,
  invalid,
  // The call exists with another description, or a newer call holds one of its endpoints.
  conflict,
  // The call identifier has a tombstone.
  deleted,
  version_mismatch,
  // A remote address has no home that this group exchanges claims with. `owner_group` is set if it has another home.
  wrong_group,
  // This relay is not the active; the request may or may not have taken effect. `active_relay` is set if known.
  not_active,
  // Refusals, which the client may retry later.
  no_standby,
  no_capacity,
  no_ports,
  // Every engine with capacity has refused the call, and the request has been undone.
  engine_refused,
  // An endpoint cannot be claimed, because another group does not answer or has another configuration.
  claim_unavailable,
  overloaded,
};

constexpr bool is_refusal(Outcome outcome) { return outcome >= Outcome::no_standby; }

struct LegRecord {
  Endpoint local;
  Ssrc ssrc{};
  bool is_detached = false;
  std::optional<dataplane::LegStatistics> statistics;
};

// One file of a call's recording, on the host of an engine.
struct RecordingRecord {
  std::string engine_name;
  std::string path;
};

struct CallRecord {
  // A serialized proto::Call. The front end parses it, off the control thread, if it needs the description.
  // Empty in the response to CreateCall, and with Outcome::duplicate.
  std::string description;
  std::string id;
  // Starts at 1 and increases with every UpdateCall.
  std::uint32_t version = 0;
  // Empty while the call is direct or unpinned.
  std::string engine_name;
  // Why that engine refuses the call.
  std::optional<std::string> engine_error;
  // Oldest first.
  std::vector<RecordingRecord> recordings;
  Duration age{};
  // Call.legs, then Call.extra_legs, then those that the call no longer lists.
  boost::container::small_vector<LegRecord, kMaxLegCount> legs;
  bool is_direct = false;
};

struct Response {
  Outcome outcome = Outcome::ok;
  // The cause, unless the outcome is ok.
  std::string message;
  std::vector<CallRecord> calls;
  std::optional<std::uint32_t> next_cursor;
  std::optional<RelayId> active_relay;
  std::optional<GroupId> owner_group;
  // In the response to GetCall: whether a call may get its first opaque stream.
  bool admits_opaque_streams = false;
  // Likewise: the entries of kEncoderNames that every engine is known to lack.
  std::uint32_t missing_encoder_mask = 0;
};

inline constexpr std::string_view kOpaqueStreamRequirement =
    "opaque streams require calls.direct = true and feature level 1";

}  // namespace pomona::control
