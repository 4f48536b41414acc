#pragma once

#include <map>
#include <set>

#include "rules/rule_table.hpp"

namespace pomona::control {

// Remembers which engines have refused a call, so that it tries each only once. It is not replicated: an engine
// repeats its SessionFailure, and a new active starts over.
class RefusalHistory {
 public:
  struct Entry {
    std::set<std::uint64_t> engine_incarnations;
    bool is_reported = false;
    // The call is back on the engine that a drain took it from.
    bool has_returned = false;
    // Of the latest refusal.
    rules::Pin pin;
    std::string reason;
    TimePoint last_refusal_time;
  };

  // Records a refusal of the present version of `rule`. The result is valid until remove_old_entries.
  Entry& record_refusal(const rules::Rule& rule, std::uint64_t engine_incarnation, const std::string& reason,
                        TimePoint now) {
    Entry& entry = entries_[make_key(rule)];
    entry.pin = rule.pin;
    entry.reason = reason;
    entry.has_returned = false;
    entry.engine_incarnations.insert(engine_incarnation);
    entry.last_refusal_time = now;
    return entry;
  }

  bool is_empty() const { return entries_.empty(); }

  bool contains(const rules::Rule& rule) const { return entries_.contains(make_key(rule)); }

  bool has_refused(const rules::Engine& engine, const rules::Rule& rule) const {
    const auto entry = entries_.find(make_key(rule));
    return entry != entries_.end() && entry->second.engine_incarnations.contains(engine.record.incarnation());
  }

  bool is_final(const rules::Rule& rule) const {
    const auto entry = entries_.find(make_key(rule));
    return entry != entries_.end() && entry->second.is_reported;
  }

  // Returns why the present engine of `rule` has recently refused it, if it has.
  std::optional<std::string> find_reason(const rules::Rule& rule, TimePoint now) const {
    const auto entry = entries_.find(make_key(rule));
    if (entry == entries_.end() || entry->second.pin != rule.pin || is_expired(entry->second, now)) return std::nullopt;
    return entry->second.reason;
  }

  // Forgets the calls that have ended, changed or been accepted.
  void remove_old_entries(TimePoint now) {
    if (now < next_removal_time_) return;
    next_removal_time_ = now + kRetention;
    std::erase_if(entries_, [now](const auto& entry) {
      return now - entry.second.last_refusal_time > (entry.second.has_returned ? kDrainRetryDelay : kRetention);
    });
  }

 private:
  // Several times the interval at which an engine repeats a SessionFailure.
  static constexpr Duration kRetention = 5s;
  // Each attempt to drain a refused call interrupts its audio and starts a recording part.
  static constexpr Duration kDrainRetryDelay = 1min;

  using Key = std::tuple<LegSlot, GroupTime, std::uint32_t>;

  static Key make_key(const rules::Rule& rule) { return {rule.get_first_slot(), rule.creation_time, rule.version}; }
  static bool is_expired(const Entry& entry, TimePoint now) { return now - entry.last_refusal_time > kRetention; }

  std::map<Key, Entry> entries_;
  TimePoint next_removal_time_;
};

}  // namespace pomona::control
