// A witness has no id of its own, so two that run on different hosts can answer under one id. The high half of its
// incarnation therefore identifies its host. Only incarnations of one host are known not to overlap in time.
#pragma once

#include "failover/record.hpp"

namespace pomona::failover {

// Uses the low half of `random_value`.
constexpr Incarnation make_witness_incarnation(std::uint32_t host_id, std::uint64_t random_value) {
  return Incarnation{std::uint64_t{host_id} << 32 | static_cast<std::uint32_t>(random_value)};
}

constexpr std::uint32_t get_witness_host_id(Incarnation incarnation) { return to_underlying(incarnation) >> 32; }

// Returns whether an answer of `incarnation`, unless it is that of `voter`, proves that `voter` has ended.
constexpr bool can_succeed_voter(Incarnation incarnation, VoterMember voter) {
  return !is_witness(voter.id) || get_witness_host_id(incarnation) == get_witness_host_id(voter.incarnation);
}

}  // namespace pomona::failover
