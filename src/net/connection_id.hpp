#pragma once

#include <cstdint>
#include <string_view>

namespace pomona::net {

// Never 0 and never reused within a process.
enum class ConnectionId : std::uint64_t {};

// Why a connection closes when its peer, or the network, has been silent.
inline constexpr std::string_view kKeepaliveTimeoutReason = "keepalive timeout";

}  // namespace pomona::net
