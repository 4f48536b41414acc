#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/list.hpp>
#include <cstdint>
#include <string_view>

#include "common/identifiers.hpp"

namespace pomona::dataplane {

// docs/media.md describes each reason.
BOOST_DEFINE_FIXED_ENUM_CLASS(DropReason, std::uint8_t, malformed_frame, bad_checksum, other_destination, not_active,
                              unknown_leg, wrong_source, malformed_media, unpinned, stale_pin, not_authenticated,
                              remote_not_receiving, late_or_duplicate, unconfirmed_source, repeated_digit,
                              untranslatable_rtcp, oversized, no_lease, unresolved_neighbor, hold_timeout,
                              hold_overflow, control_source_denied, control_overflow, incomplete_datagram,
                              transmit_overflow, malformed_mapping, queued_during_stall, blocked)

inline constexpr std::size_t kDropReasonCount =
    boost::mp11::mp_size<boost::describe::describe_enumerators<DropReason>>::value;

inline std::string_view to_string(DropReason reason) { return boost::describe::enum_to_string(reason, ""); }

// Totals over all workers since the process started.
struct Counters {
  std::uint64_t received_frame_count = 0;
  // RTP and RTCP.
  std::uint64_t to_engine_packet_count = 0;
  std::uint64_t to_remote_packet_count = 0;
  // The part of those two that the kernel forwarded without a worker.
  std::uint64_t kernel_packet_count = 0;
  // Frames passed to the successor during a switchover.
  std::uint64_t to_successor_frame_count = 0;
  std::uint64_t anchor_proposal_count = 0;
  std::uint64_t checkpoint_proposal_count = 0;
  // Indexed by DropReason.
  std::array<std::uint64_t, kDropReasonCount> drop_counts{};

  std::uint64_t get_drop_count(DropReason reason) const { return drop_counts[to_underlying(reason)]; }
};

}  // namespace pomona::dataplane
