// Reads Call.controls, the state of the media commands (docs/media-commands.md).
#pragma once

#include <algorithm>
#include <vector>

#include "proto/call.pb.h"

namespace pomona {

// Of the positions and lengths in a Playback.
inline constexpr std::uint32_t kPlaybackSamplesPerMs = 8;

inline const proto::LegControls& get_leg_controls(const proto::Call& call, int leg_index) {
  return leg_index < call.controls().legs_size() ? call.controls().legs(leg_index)
                                                 : proto::LegControls::default_instance();
}

// Returns the blocks of the leg together with those of the whole call.
inline proto::Blocks get_effective_blocks(const proto::Call& call, int leg_index) {
  proto::Blocks blocks = call.controls().blocks();
  blocks.MergeFrom(get_leg_controls(call, leg_index).blocks());
  return blocks;
}

inline bool blocks_packets(const proto::Blocks& blocks) { return blocks.dtmf() || blocks.media(); }

inline bool plays_media(const proto::LegControls& leg) { return leg.has_playback() || !leg.digits().empty(); }

// Returns whether the call has a playback or digits, which requires Capabilities.plays_media.
inline bool plays_media(const proto::Call& call) {
  return std::ranges::any_of(call.controls().legs(), [](const proto::LegControls& leg) { return plays_media(leg); });
}

// Returns the playbacks and digits that no engine has reported as ready.
inline std::vector<std::uint64_t> list_unscheduled_ids(const proto::Call& call) {
  std::vector<std::uint64_t> ids;
  for (const proto::LegControls& leg : call.controls().legs()) {
    if (leg.has_playback() && !leg.playback().has_start_time_ms()) ids.push_back(leg.playback().id());
    for (const proto::Digit& digit : leg.digits()) {
      if (!digit.has_start_time_ms()) ids.push_back(digit.id());
    }
  }
  return ids;
}

inline bool has_unscheduled_media(const proto::Call& call) { return !list_unscheduled_ids(call).empty(); }

// Returns whether `next` has a playback or a digit that `previous` lacks.
inline bool adds_media(const proto::Call& previous, const proto::Call& next) {
  return std::ranges::any_of(list_unscheduled_ids(next), [&](std::uint64_t id) {
    return std::ranges::count(list_unscheduled_ids(previous), id) == 0;
  });
}

// A paused recording keeps its file open at the engine.
inline bool has_engine_controls(const proto::Call& call) {
  return plays_media(call) || call.controls().pauses_recording();
}

// Removes the empty parts of Call.controls, so that calls with the same state have the same bytes.
inline void normalize_controls(proto::Call& call) {
  if (!call.has_controls()) return;
  proto::Controls& controls = *call.mutable_controls();
  auto& legs = *controls.mutable_legs();
  for (proto::LegControls& leg : legs) {
    if (!blocks_packets(leg.blocks())) leg.clear_blocks();
  }
  while (!legs.empty() && legs.rbegin()->ByteSizeLong() == 0) legs.RemoveLast();
  if (!blocks_packets(controls.blocks())) controls.clear_blocks();
  if (controls.ByteSizeLong() == 0) call.clear_controls();
}

}  // namespace pomona
