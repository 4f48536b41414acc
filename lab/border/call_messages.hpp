// The call API's requests and responses for load calls.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "lab/border/workload.hpp"

namespace pomona::lab {

struct LegAnswer {
  Endpoint virtual_endpoint;
  // An ng reply names none.
  std::optional<Ssrc> ssrc;
};

struct CallAnswer {
  std::uint16_t engine_index = CallRecord::kNoEngine;
  boost::container::static_vector<LegAnswer, kMaxLegCount> legs;
};

// What a setup, a teardown or a read has returned. For ng, `status` is the HTTP status with the same meaning.
struct CallResponse {
  unsigned status = 0;
  std::optional<CallAnswer> answer;
};

std::string format_call_id(CallNumber call);

// Returns a serialized HTTP request for /v1/calls/`call_id`.
std::string format_call_request(std::string_view method, std::string_view call_id, std::string_view token,
                                std::string_view body = {});

// `endpoints` has one entry per leg.
std::string format_setup_body(const PlannedCall& call, std::span<const Endpoint> endpoints,
                              std::uint64_t request_order);

// Returns CallRecord::kNoEngine unless `name` is that of one of the lab's engines.
std::uint16_t parse_engine_index(std::string_view name);

// Returns nullopt if `body` is malformed.
std::optional<CallAnswer> parse_call_answer(std::string_view body);

}  // namespace pomona::lab
