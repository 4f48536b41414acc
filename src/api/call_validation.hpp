// Checks that the HTTP and ng front ends share.
#pragma once

#include "common/address.hpp"
#include "proto/call.pb.h"

namespace pomona::api {

inline constexpr std::size_t kMaxIdentifierLength = 256;
inline constexpr std::uint32_t kMaxCost = 1'000'000;
inline constexpr std::size_t kMaxEngineParametersLength = 1024;

// Accepts 1 to kMaxIdentifierLength printable ASCII characters. `field_name` starts the error message.
Result<> validate_identifier(std::string_view field_name, std::string_view identifier);

// Rejects the addresses to which a relay must never send media: 0.0.0.0/8, loopback, multicast and reserved.
Result<> validate_remote(Endpoint remote);

// Names a service of `call` that must read all of its audio, or returns an empty string.
std::string_view find_payload_service(const proto::Call& call);

// For a call that had no such service. It fails if the service could get the answer to a forwarded offer refused.
Result<> validate_service_start(const proto::Call& call);

// The first pair of legs does not count if an answer has declined it and accepted another.
bool is_first_stream_opaque(const proto::Call& call);

// Media can swap one leg with its candidate, which must not leave a pair with an opaque and a plain leg.
void remove_mismatched_candidates(proto::Call& call);

// Checks all that the relays and the engines assume about `call`. Each front end calls it before it writes a call.
Result<> validate_call(const proto::Call& call);

}  // namespace pomona::api
