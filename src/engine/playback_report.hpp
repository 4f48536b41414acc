#pragma once

#include "engine/application.hpp"
#include "proto/engine.pb.h"

namespace pomona::engine {

inline proto::PlaybackReport encode_playback_report(const SessionResult& result) {
  proto::PlaybackReport report;
  report.set_pin_token(to_underlying(result.address.pin_token));
  report.set_first_leg_slot(to_underlying(result.address.leg_slots[0]));
  for (const auto& [id, sample_count] : result.playback_progress.ready_items) {
    proto::PlaybackReport::ReadyItem& item = *report.add_ready_items();
    item.set_id(id);
    item.set_sample_count(sample_count);
  }
  for (const std::uint64_t id : result.playback_progress.finished_ids) report.add_finished_ids(id);
  return report;
}

}  // namespace pomona::engine
