#include "control/session_batch.hpp"

#include "common/engine_protocol.hpp"
#include "common/stack_message.hpp"

namespace pomona::control {

// Concatenated messages parse as one, so a single Session object serves all the entries.
std::vector<std::string> SessionBatch::encode_messages(const proto::RelayMessage& header,
                                                       const proto::SessionBatch& trailer, RecordEncoder& encoder) {
  std::vector<std::string> payloads{header.SerializeAsString()};
  StackMessage<proto::RelayMessage> message;
  proto::SessionBatch& batch = *message->mutable_session_batch();
  const auto append_batch = [&] {
    if (payloads.back().size() >= kEngineMessagePageSize) payloads.push_back(header.SerializeAsString());
    message->AppendToString(&payloads.back());
    batch.Clear();
  };

  batch = fields;
  append_batch();
  const GroupTime now(header.group_time_us());
  const auto prefetch_rule = [](const Entry& entry) { prefetch_bytes(entry.rule, sizeof(rules::Rule)); };
  process_with_prefetch(std::span(sessions), prefetch_rule, [&](const Entry& entry) {
    proto::Session& session = *batch.add_sessions();
    encoder.encode_record(*entry.rule, session);
    session.set_pin_token(to_underlying(entry.pin_token));
    session.set_elapsed_us(std::max(now - entry.rule->service_start_time, GroupTime{}).count());
    if (entry.pin_token != entry.rule->pin.token) session.set_role(proto::Session::BACKUP);
    append_batch();
  });
  for (const rules::Rule* rule : media_updates) {
    proto::Session& update = *batch.add_media_updates();
    encoder.encode_media_state(*rule, update);
    update.set_pin_token(to_underlying(rule->pin.token));
    append_batch();
  }
  batch = trailer;
  append_batch();
  return payloads;
}

}  // namespace pomona::control
