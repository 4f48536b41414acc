#include "rules/engine_history.hpp"

namespace pomona::rules {

void add_engine_change(EngineHistory& history, const proto::EngineRecord& previous_engine, GroupTime now) {
  EngineChange change{now, previous_engine.name(), !previous_engine.is_up(), 1, previous_engine.is_up() ? 0U : 1U};
  if (!history.empty()) {
    change.change_count += history.front().change_count;
    change.failure_count += history.front().failure_count;
  }
  if (change.change_count > kMaxEngineChangeCount) history.pop_front();
  history.push_front(std::move(change));
}

EngineHistory decode_engine_history(const proto::PutRule& command) {
  EngineHistory history;
  for (auto last = history.before_begin(); const proto::EngineChange& change : command.engine_changes()) {
    last = history.insert_after(last, EngineChange{GroupTime(change.time_us()), change.engine_name(),
                                                   change.is_failure(), change.change_count(), change.failure_count()});
  }
  return history;
}

void encode_engine_history(const EngineHistory& history, proto::PutRule& command) {
  for (const EngineChange& change : history) {
    proto::EngineChange& entry = *command.add_engine_changes();
    entry.set_time_us(change.time.count());
    entry.set_engine_name(change.engine_name);
    entry.set_is_failure(change.is_failure);
    entry.set_change_count(change.change_count);
    entry.set_failure_count(change.failure_count);
  }
}

}  // namespace pomona::rules
