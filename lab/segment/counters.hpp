#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/list.hpp>
#include <cstdint>

namespace pomona::lab {

// All but `delivered_frames` count drops.
BOOST_DEFINE_ENUM_CLASS(SegmentCounter, delivered_frames, stale_epoch_frames, unannounced_epoch_frames,
                        malformed_frames, unknown_unicast_frames, unattached_queue_frames, link_rule_frames,
                        delay_overflow_frames, expired_delayed_frames, expired_datagrams, rejected_datagrams,
                        receive_overflow_datagrams, unsent_datagrams)

struct SegmentCounters {
  std::array<std::uint64_t, boost::mp11::mp_size<boost::describe::describe_enumerators<SegmentCounter>>::value>
      values{};

  std::uint64_t& operator[](SegmentCounter counter) { return values[static_cast<std::size_t>(counter)]; }

  SegmentCounters& operator+=(const SegmentCounters& other) {
    for (std::size_t index = 0; index < values.size(); ++index) values[index] += other.values[index];
    return *this;
  }
};

}  // namespace pomona::lab
