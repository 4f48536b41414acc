// The endpoints that one request or leg needs, and the result of claiming them.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <boost/container/small_vector.hpp>

#include "proto/claims.pb.h"
#include "rules/rule_table.hpp"

namespace pomona::fleet {

inline constexpr std::size_t kMaxTargetCount = 2 * kMaxTotalLegCount;

// What an endpoint is to a leg. It decides which of two legs gets the endpoint.
enum class EndpointUse : std::uint8_t { rtp, rtcp, default_rtcp };

EndpointUse get_endpoint_use(const rules::LegDescription& leg, Endpoint endpoint);

struct Target {
  Endpoint endpoint;
  EndpointUse use{};
  proto::ClaimMode mode{};
  std::uint8_t leg_index = 0;
  bool is_shared = false;
  // The leg has done without it so far. If it cannot be claimed, it is lost, and the demand does not fail.
  bool is_optional = false;

  bool operator==(const Target&) const = default;
};

struct Demand {
  enum class Kind : std::uint8_t {
    // These two fail after the timeout.
    setup,
    update,
    // These two are for a leg in the table, and go on until they have a result.
    pending_leg,
    repetition,
  };

  // Adds those endpoints of `leg` that have a home, and for which `is_needed` is true.
  void add_leg(const rules::ClaimTable& claims, const rules::Leg& leg, std::size_t leg_index, proto::ClaimMode mode,
               absl::FunctionRef<bool(Endpoint, GroupId home)> is_needed);
  bool has_timeout() const { return kind == Kind::setup || kind == Kind::update; }
  bool operator==(const Demand&) const = default;

  Kind kind{};
  std::optional<std::uint64_t> request_order;
  boost::container::small_vector<Target, 2 * kMaxLegCount> targets;
};

struct Failure {
  // A call of another group keeps the endpoint. Otherwise a later attempt may succeed.
  bool is_conflict = false;
  std::string message;
};

struct Verdict {
  // The caller must pass its continuation to Claimant::suspend_caller.
  bool is_waiting = false;
  std::optional<Failure> failure;
  // By the index in Demand::targets: those that other calls keep. The rest are this group's now.
  std::bitset<kMaxTargetCount> lost_targets;
};

}  // namespace pomona::fleet
