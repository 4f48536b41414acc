#pragma once

#include <map>
#include <set>

#include "rules/rule.hpp"

namespace pomona::control {

// Remembers which engines have refused a call, so that it visits each only once. It is not replicated: an engine
// repeats its SessionFailure, and a new active starts over.
class RefusalHistory {
 public:
  struct Entry {
    std::set<std::uint64_t> engine_incarnations;
    bool is_reported = false;
    TimePoint last_refusal_time;
  };

  // Records a refusal of the present version of `rule`. The result is valid until remove_old_entries.
  Entry& record_refusal(const rules::Rule& rule, std::uint64_t engine_incarnation, TimePoint now) {
    Entry& entry = entries_[{rule.get_first_slot(), rule.creation_time, rule.version}];
    entry.engine_incarnations.insert(engine_incarnation);
    entry.last_refusal_time = now;
    return entry;
  }

  // Forgets the calls that have ended, changed or been accepted.
  void remove_old_entries(TimePoint now) {
    if (now < next_removal_time_) return;
    next_removal_time_ = now + kRetention;
    std::erase_if(entries_, [now](const auto& entry) { return now - entry.second.last_refusal_time > kRetention; });
  }

 private:
  // Several times the interval at which an engine repeats a SessionFailure.
  static constexpr Duration kRetention = 5s;

  std::map<std::tuple<LegSlot, GroupTime, std::uint32_t>, Entry> entries_;
  TimePoint next_removal_time_;
};

}  // namespace pomona::control
