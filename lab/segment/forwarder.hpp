// One thread's packet path through a Switch: guard, learning, lookup, link rules and queue selection.
#pragma once

#include <map>
#include <random>

#include "lab/segment/counters.hpp"
#include "lab/segment/switch.hpp"
#include "lab/traffic/impairment_log.hpp"

namespace pomona::lab {

// Receives the frames that leave the switch. It must not call the Forwarder.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  virtual void deliver_frame(PortIndex egress, std::uint32_t queue_index, Bytes frame) = 0;
};

// Further delayed frames are dropped.
inline constexpr std::size_t kMaxDelayedFrameCount = 1 << 20;

// Deterministic: the output depends only on `seed` and the sequence of calls.
class Forwarder {
 public:
  // `records`, if given, gets the frames that an impairment hits. The frames on a cut link are not recorded.
  Forwarder(Switch& shared_switch, FrameSink& sink, std::uint64_t seed, RecordStore* records = nullptr);

  // Sets the time for the following calls, and delivers the delayed frames that are due.
  void advance_time(TimePoint now);
  // Returns when the next delayed frame is due, or TimePoint::max().
  TimePoint get_deadline() const;
  // Sets the deadline that came with the frames of the following calls.
  void set_lease_deadline(TimePoint deadline) { lease_deadline_ = deadline; }

  void forward_frame(PortIndex ingress, Bytes frame);
  // Like forward_frame, but returns false and does nothing if the guard finds a newer epoch in `frame`.
  bool forward_frame_of_known_epoch(PortIndex ingress, Bytes frame);

  // Records `frame` as ImpairmentEffect::overtaken, unless one of `rules` has kept later frames of its link from
  // bypassing this object.
  void record_overtaken_frame(const std::vector<LinkRule>& rules, PortIndex ingress, PortIndex egress, Bytes frame);

  SegmentCounters& get_counters() { return counters_; }

 private:
  using Link = std::pair<PortIndex, PortIndex>;
  // The frames of one due time, concatenated in their order of arrival.
  struct DelayedFrames {
    std::vector<std::pair<Link, std::size_t>> links_and_sizes;
    std::vector<std::uint8_t> bytes;
  };

  // What the link rules do to one frame.
  struct RuleOutcome {
    bool is_cut = false;
    bool is_lost = false;
    int copy_count = 1;
    Duration delay{};
    Duration reorder_delay{};
  };

  void refresh_topology();
  bool drops_stale_frames() const;
  void switch_frame(PortIndex ingress, Bytes frame);
  void learn_source(PortIndex ingress, std::uint64_t mac_key);
  void flood_frame(PortIndex ingress, Bytes frame);
  void send_on_link(Link link, Bytes frame);
  RuleOutcome draw_outcome(Link link, Bytes frame);
  void send_under_rules(Link link, Bytes frame);
  void deliver_frame(PortIndex egress, Bytes frame);
  bool is_matching_rule(const LinkRule& rule, Link link, Bytes frame) const;
  bool draw_event(double probability);
  void record_impairment(Bytes frame, ImpairmentEffect effect);

  Switch& switch_;
  FrameSink& sink_;
  std::shared_ptr<const Topology> topology_;
  TimePoint now_;
  TimePoint lease_deadline_ = TimePoint::max();
  // The port and source address of the previous frame, while its MAC entry is known to be current.
  std::optional<std::pair<PortIndex, std::uint64_t>> learned_source_;
  SegmentCounters counters_;
  std::map<TimePoint, DelayedFrames> delayed_frames_;
  std::size_t delayed_frame_count_ = 0;
  // Keeps a link's frames in order when its delay shrinks.
  absl::flat_hash_map<Link, TimePoint> last_due_times_;
  std::mt19937_64 random_generator_;
  std::optional<RecordWriter> record_writer_;
};

}  // namespace pomona::lab
