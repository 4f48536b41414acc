#include "control/call_record_codec.hpp"

#include "common/stack_message.hpp"

namespace pomona::control {

void RecordEncoder::encode_record(const rules::Rule& rule, proto::Session& record) {
  record.mutable_call()->assign(rule.call.get_bytes());
  record.set_version(rule.version);
  for (const rules::Leg& leg : rule.legs) record.add_leg_slots(to_underlying(leg.slot));
  record.set_call_key(to_underlying(rule.get_key()));
  record.set_signaling_revision(rule.signaling_revision);
  signaling_state_.Clear();
  rules::encode_signaling_state(rule, signaling_state_);
  signaling_state_.SerializeToString(record.mutable_signaling_state());
  encode_media_state(rule, record);
}

void RecordEncoder::encode_media_state(const rules::Rule& rule, proto::Session& record) {
  media_state_.Clear();
  media_state_.set_pin_token(to_underlying(rule.pin.token));
  if (rule.pin.is_set()) media_state_.set_engine_incarnation(table_.get_engine(rule.pin.engine).record.incarnation());
  for (const rules::Leg& leg : rule.legs) media_state_.add_mappings(leg.mapping.data(), leg.mapping.size());
  media_state_.mutable_recordings()->Add(rule.recordings.begin(), rule.recordings.end());
  media_state_.SerializeToString(record.mutable_media_state());
  record.set_media_revision(rule.media_revision);
}

proto::Roster create_roster(const rules::RuleTable& table) {
  proto::Roster roster;
  for (const rules::Engine& engine : table.get_engines()) {
    if (engine.is_present()) *roster.add_engines() = engine.record;
  }
  *roster.mutable_merge() = table.get_merge_state();
  return roster;
}

Result<> RecordDecoder::decode_records(const proto::Session& signaling_record, const proto::Session& media_record,
                                       RecoveredCall& result) {
  proto::PutRule& state = result.state;
  StackMessage<proto::Call> call;
  if (!call->ParseFromString(signaling_record.call()) || !state.ParseFromString(signaling_record.signaling_state()) ||
      !media_state_.ParseFromString(media_record.media_state())) {
    return make_error("call, signaling_state or media_state is malformed");
  }
  const int leg_count = call->legs_size();
  if (leg_count == 0 || leg_count > int{kMaxLegCount} || state.legs_size() != leg_count ||
      media_state_.mappings_size() != leg_count) {
    return make_error("call has {} legs, signaling_state {} and media_state {}", leg_count, state.legs_size(),
                      media_state_.mappings_size());
  }
  result.description = {*call, rules::SerializedCall(signaling_record.call(), call->id())};
  for (int index = 0; index < leg_count; ++index) {
    proto::LegState& leg = *state.mutable_legs(index);
    const rules::LegDescription& description = result.description.legs[index];
    if (leg.slot() >= slot_count_ || (index > 0 && leg.slot() == state.legs(0).slot())) {
      return make_error("legs[{}].slot is {}, which is repeated or not below {}", index, leg.slot(), slot_count_);
    }
    if (description.payload_types.get_default_clock_rate() == 0 || description.ptime_ms == 0 ||
        media_state_.mappings(index).size() > EncodedMapping::static_capacity) {
      return make_error("legs[{}] has no clock rate, no ptime or an oversized mapping", index);
    }
    leg.set_mapping(media_state_.mappings(index));
  }
  const rules::CallKey key = rules::make_call_key(LegSlot{state.legs(0).slot()}, Ssrc{state.legs(0).ssrc()});
  if (to_underlying(key) != signaling_record.call_key()) return make_error("call_key does not match the first leg");
  *state.mutable_recordings() = media_state_.recordings();
  state.set_pin_token(media_state_.pin_token());
  state.set_signaling_revision(signaling_record.signaling_revision());
  state.set_media_revision(media_record.media_revision());
  result.engine_incarnation = media_state_.engine_incarnation();
  return {};
}

}  // namespace pomona::control
