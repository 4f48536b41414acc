// What both ends of an engine's control connection must agree on, besides proto/engine.proto.
#pragma once

#include <cstdint>

namespace pomona {

inline constexpr std::uint32_t kEngineProtocolVersion = 1;
// The value of net::TransportOptions::purpose.
inline constexpr const char* kEngineTransportPurpose = "engine";
// In bytes. It limits the name of a failure domain too.
inline constexpr std::size_t kMaxEngineNameSize = 128;

}  // namespace pomona
