#include "lab/verdict/judgment.hpp"

namespace pomona::lab {

// A record does not name its fault, so the drops of an impairment that overlaps this one count too.
void judge_evacuations(Judgment& judgment) {
  for (std::size_t index = 0; index < judgment.log.faults.size(); ++index) {
    const AppliedFault& applied = judgment.log.faults[index];
    const double limit_ms = applied.fault.max_evacuation_ms;
    if (limit_ms == 0) continue;
    TimePoint last_drop_time = applied.start_time;
    for (const TimePoint time : judgment.evidence.audio_drop_times) {
      if (time <= applied.end_time) last_drop_time = std::max(last_drop_time, time);
    }
    const double evacuation_ms = to_milliseconds(last_drop_time - applied.start_time);
    judgment.report.faults.at(index).evacuation_ms = evacuation_ms;
    if (evacuation_ms <= limit_ms) continue;
    judgment.add_violation(&Violations::recovery_deadline_misses, last_drop_time, kNoStream, [&] {
      return fmt::format("impair {} dropped audio for {:.0f} ms, but max_evacuation_ms is {}",
                         to_string(applied.fault.target), evacuation_ms, limit_ms);
    });
  }
}

}  // namespace pomona::lab
