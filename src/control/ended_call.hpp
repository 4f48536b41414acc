// What every relay of a group reports when the erasure of a call has committed.
#pragma once

#include "rules/rule.hpp"

namespace pomona::control {

struct EndedCall {
  struct Leg {
    LegSlot slot{};
    Ssrc ssrc{};
    bool is_detached = false;
  };

  rules::SerializedCall call;
  boost::container::small_vector<Leg, kMaxLegCount> legs;
  proto::EndCause cause = proto::END_CAUSE_UNKNOWN;
  GroupTime creation_time{};
  GroupTime end_time{};
  // As in rules::Rule.
  Epoch creation_epoch{};
  Epoch end_epoch{};
  rules::Revision end_revision = 0;
  // Those between the two that had no active.
  std::uint32_t skipped_epoch_count = 0;
  // The last one, or empty.
  std::string engine_name;
  rules::EngineHistory engine_history;
  std::forward_list<proto::RecordingPart> recordings;

  // Of the reporting relay.
  GroupClock clock;
  bool is_on_active = false;
  // It ended before this process loaded the journal. So it has no statistics, and an earlier process may have reported
  // it.
  bool precedes_start = false;
};

}  // namespace pomona::control
