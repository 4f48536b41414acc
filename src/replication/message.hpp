// Conversions between the log's types and proto/replication.proto.
#pragma once

#include "proto/replication.pb.h"
#include "replication/log.hpp"

namespace pomona::replication {

using Message = proto::ReplicationMessage;

inline void encode_term(Term term, Message::Term& encoded) {
  encoded.set_epoch(to_underlying(term.epoch));
  encoded.set_incarnation(to_underlying(term.incarnation));
}

inline Term decode_term(const Message::Term& encoded) {
  return {Epoch{encoded.epoch()}, Incarnation{encoded.incarnation()}};
}

inline void encode_entry_id(EntryId id, Message::EntryId& encoded) {
  encode_term(id.term, *encoded.mutable_term());
  encoded.set_index(id.index);
}

inline EntryId decode_entry_id(const Message::EntryId& encoded) {
  return {decode_term(encoded.term()), encoded.index()};
}

}  // namespace pomona::replication
