// The call API's requests and responses for load calls.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "lab/border/workload.hpp"

namespace pomona::lab {

struct LegAnswer {
  Endpoint virtual_endpoint;
  Ssrc ssrc{};

  bool operator==(const LegAnswer&) const = default;
};

struct CallAnswer {
  std::uint16_t engine_index = CallRecord::kNoEngine;
  boost::container::static_vector<LegAnswer, kMaxLegCount> legs;
};

// Returns a serialized HTTP request for /v1/calls/load-NUMBER.
std::string format_call_request(std::string_view method, CallNumber call, std::string_view token,
                                std::string_view body = {});

// `endpoints` has one entry per leg.
std::string format_setup_body(const PlannedCall& call, std::span<const Endpoint> endpoints,
                              std::uint64_t request_order);

// Returns nullopt if `body` is malformed.
std::optional<CallAnswer> parse_call_answer(std::string_view body);

}  // namespace pomona::lab
