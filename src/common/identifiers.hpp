// One type per identifier, so that swapped arguments do not compile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace pomona {

enum class GroupId : std::uint16_t {};
// Increases with every change of active relay. 0 means that no epoch is known.
enum class Epoch : std::uint32_t {};
// Random identifier of one process run. Never 0.
enum class Incarnation : std::uint64_t {};
// The configured number of a relay within its group.
enum class RelayId : std::uint8_t {};
// Position of an engine incarnation in the group's replicated engine table. Less than kMaxEngineCount.
enum class EngineIndex : std::uint16_t {};
// Identifies one assignment of a call to an engine incarnation. Never reused.
enum class PinToken : std::uint64_t { none = 0 };
// Position of a leg in the flow table; equivalent to its virtual endpoint (see VirtualEndpointSpace).
enum class LegSlot : std::uint32_t {};
enum class Ssrc : std::uint32_t {};

inline constexpr std::size_t kMaxEngineCount = 1024;
// Of one stream of a call. Only the first stream can reach an engine.
inline constexpr std::size_t kMaxLegCount = 2;
inline constexpr std::size_t kMaxStreamCount = 4;
inline constexpr std::size_t kMaxTotalLegCount = kMaxStreamCount * kMaxLegCount;

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace pomona
