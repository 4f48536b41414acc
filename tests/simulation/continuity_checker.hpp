#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>

#include "tests/simulation/tagged_stream.hpp"
#include "tests/simulation/violation.hpp"

namespace pomona::simulation {

// Checks P4 on all that the relays send to one leg, in the order in which it passes the guard.
class ContinuityChecker {
 public:
  // Returns for how long after a time the active of an epoch went on sending although it could not commit.
  using UncommittedDurationGetter = std::function<Duration(std::uint16_t epoch, TimePoint time)>;

  // `packet` is RTP or compound RTCP.
  void check_packet(Bytes packet, const Tag& tag, std::uint16_t epoch, TimePoint send_time,
                    const UncommittedDurationGetter& get_uncommitted_duration);
  // The network has lost an audio packet with `clock_rate` before it could be checked.
  void record_lost_audio(std::uint32_t clock_rate) { clock_rates_.insert(clock_rate); }
  // Accepts any counters in the next packet.
  void forget_position();
  // Returns one line for each of the latest packets.
  std::string format_history() const;

 private:
  struct SentPacket {
    packet::RtpHeader header;
    packet::TelephoneEvent event;
    Tag tag;
    std::uint16_t epoch = 0;
    TimePoint time;
  };

  void check_rtcp(Bytes packet, const Tag& tag);
  void check_ssrc(Ssrc ssrc, const Tag& tag);
  void check_sequence_step(const SentPacket& previous, const SentPacket& packet,
                           const UncommittedDurationGetter& get_uncommitted_duration) const;
  void check_audio(const SentPacket& packet);
  void check_event(const SentPacket& packet);
  // Throws a Violation that lists the latest packets, unless `holds`.
  void check_rule(bool holds, std::string_view description) const;

  std::optional<Ssrc> ssrc_;
  Packet source_description_;
  boost::circular_buffer<SentPacket> history_{12};
  std::optional<SentPacket> last_audio_;
  std::optional<SentPacket> last_event_;
  // Of last_audio_ and of the audio packets that were lost after it.
  boost::container::flat_set<std::uint32_t> clock_rates_;
};

}  // namespace pomona::simulation
