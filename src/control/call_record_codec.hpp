// Conversions between a rule and the record that an engine stores for it.
#pragma once

#include "proto/engine.pb.h"
#include "rules/rule_table.hpp"

namespace pomona::control {

// Reuses its messages, so one object should serve many rules.
class RecordEncoder {
 public:
  explicit RecordEncoder(const rules::RuleTable& table) : table_(table) {}

  // Sets all fields except the pin token, the role and the elapsed time.
  void encode_record(const rules::Rule& rule, proto::Session& record);
  // Sets only the media state and its revision.
  void encode_media_state(const rules::Rule& rule, proto::Session& record);

 private:
  const rules::RuleTable& table_;
  proto::PutRule signaling_state_;
  proto::MediaState media_state_;
};

proto::Roster create_roster(const rules::RuleTable& table);

// A call that a merge is about to restore. `state` lacks the call and the engine's index.
struct RecoveredCall {
  proto::PutRule state;
  rules::CallDescription description;
  std::uint64_t engine_incarnation = 0;
};

// Reuses its messages too.
class RecordDecoder {
 public:
  explicit RecordDecoder(std::uint32_t slot_count) : slot_count_(slot_count) {}

  // Combines the signaling state of one record with the media state of another. Engines supply both, so it checks all
  // that the table and the data plane take for granted.
  Result<> decode_records(const proto::Session& signaling_record, const proto::Session& media_record,
                          RecoveredCall& result);

 private:
  std::uint32_t slot_count_;
  proto::MediaState media_state_;
};

}  // namespace pomona::control
