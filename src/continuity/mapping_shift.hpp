#pragma once

#include "continuity/mapping.hpp"

namespace pomona::continuity {

// Returns `encoded` for a group clock that reads `offset` more. A malformed mapping is returned as it is.
inline EncodedMapping shift_mapping_times(const EncodedMapping& encoded, StreamTime offset) {
  std::optional<Mapping> mapping = decode_mapping(encoded);
  if (!mapping) return encoded;
  mapping->position.time = mapping->position.time.extend_near(mapping->checkpoint.time) + offset;
  mapping->anchor.time = mapping->anchor.time.extend_near(mapping->checkpoint.time) + offset;
  mapping->checkpoint.time += offset;
  return encode_mapping(*mapping);
}

}  // namespace pomona::continuity
