#pragma once

#include <vector>

#include "control/call_record_codec.hpp"

namespace pomona::control {

// What one log entry changes on one engine. It is valid until the table changes.
struct SessionBatch {
  struct Entry {
    const rules::Rule* rule = nullptr;
    // Differs from the rule's for a backup.
    PinToken pin_token{};
  };

  // Returns serialized RelayMessages that each have the fields of `header`. The last has the revisions of `trailer`.
  std::vector<std::string> encode_messages(const proto::RelayMessage& header, const proto::SessionBatch& trailer,
                                           RecordEncoder& encoder);

  // The removals, tombstones and roster.
  proto::SessionBatch fields;
  std::vector<Entry> sessions;
  std::vector<const rules::Rule*> media_updates;
};

}  // namespace pomona::control
