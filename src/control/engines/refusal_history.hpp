#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "rules/rule_table.hpp"

namespace pomona::control {

// Returns whether a session that fails for `reason` still has audio.
inline bool is_recording_error(std::string_view reason) { return reason.starts_with("service.record:"); }

// Returns why no engine serves `rule`, once that is final.
using RefusalFinder = absl::FunctionRef<std::optional<std::string>(const rules::Rule& rule)>;

// Remembers which engines have refused a call, so that it tries each only once. It is not replicated: an engine
// repeats its SessionFailure, and a new active starts over.
class RefusalHistory {
 public:
  // What a call lacks on an engine, in ascending order.
  enum class Severity : std::uint8_t { none, no_recording, no_audio };

  struct Refusal {
    Severity severity = Severity::none;
    TimePoint time;
  };

  struct Entry {
    // By engine incarnation.
    std::map<std::uint64_t, Refusal> refusals;
    bool is_reported = false;
    // The call is back on an engine that is being drained.
    bool has_returned = false;
    // Of the latest refusal.
    rules::Pin pin;
    std::string reason;
    TimePoint last_refusal_time;
    TimePoint first_refusal_time;

    Severity get_severity(const rules::Engine& engine) const {
      const auto refusal = refusals.find(engine.record.incarnation());
      return refusal == refusals.end() ? Severity::none : refusal->second.severity;
    }
  };

  // Records a refusal of the present version of `rule`. The result is valid until remove_old_entries.
  Entry& record_refusal(const rules::Rule& rule, const rules::Engine& engine, const std::string& reason,
                        TimePoint now) {
    Entry& entry = entries_[make_key(rule)];
    if (entry.refusals.empty()) entry.first_refusal_time = now;
    entry.pin = rule.pin;
    entry.reason = reason;
    entry.has_returned = false;
    const Severity severity = is_recording_error(reason) ? Severity::no_recording : Severity::no_audio;
    entry.refusals[engine.record.incarnation()] = {severity, now};
    // The other engines may have been repaired. A call with audio tries them again only for a drain.
    if (severity == Severity::no_audio || engine.is_emptying()) {
      std::erase_if(entry.refusals,
                    [now](const auto& refusal) { return now - refusal.second.time > kDrainRetryDelay; });
    }
    entry.last_refusal_time = now;
    return entry;
  }

  bool is_empty() const { return entries_.empty(); }

  bool contains(const rules::Rule& rule) const { return entries_.contains(make_key(rule)); }

  Severity get_severity(const rules::Engine& engine, const rules::Rule& rule) const {
    const auto entry = entries_.find(make_key(rule));
    return entry == entries_.end() ? Severity::none : entry->second.get_severity(engine);
  }

  // Returns whether `rule` has stayed on the engine that refused it last, because no other was left to try.
  bool is_final(const rules::Rule& rule) const {
    const auto entry = entries_.find(make_key(rule));
    return entry != entries_.end() && entry->second.pin == rule.pin;
  }

  // Returns why the present engine of `rule` has recently refused it, if it has.
  std::optional<std::string> find_reason(const rules::Rule& rule, TimePoint now) const {
    const auto entry = entries_.find(make_key(rule));
    if (entry == entries_.end() || entry->second.pin != rule.pin || is_expired(entry->second, now)) return std::nullopt;
    return entry->second.reason;
  }

  void remove_entry(const rules::Rule& rule) { entries_.erase(make_key(rule)); }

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
