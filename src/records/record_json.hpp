// The JSON of a call's record (docs/records.md). It is written as text, because Boost.JSON prints 4.4 as 4.4E0.
#pragma once

#include "records/completed_call.hpp"

namespace pomona::records {

using WallTime = std::chrono::system_clock::time_point;

// The relay that writes the record.
struct Origin {
  GroupId group{};
  std::string relay_name;
};

// As in RFC 3339, in UTC and with milliseconds.
std::string format_time(WallTime time);

std::string_view get_cause_name(proto::EndCause cause);

// Returns the object "statistics" of a leg, of a call in progress too.
std::string format_statistics(const CallQuality& quality, int leg_index, const dataplane::LegStatistics& statistics);

// Returns one line without its line feed. `call` is completed.end.call, parsed.
std::string format_record(const CompletedCall& completed, const proto::Call& call, const Origin& origin,
                          WallTime end_time);

// Returns the record's "key".
std::string format_key(const control::EndedCall& end, const Origin& origin);

}  // namespace pomona::records
