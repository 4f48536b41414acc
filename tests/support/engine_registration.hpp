#pragma once

#include "common/engine_protocol.hpp"
#include "proto/engine.pb.h"

namespace pomona::test {

// Returns the registration of engine `index` with group 0.
inline proto::Register make_registration(std::uint32_t index, std::uint32_t capacity) {
  proto::Register registration;
  registration.set_protocol_version(kEngineProtocolVersion);
  registration.set_name("engine-" + std::to_string(index));
  registration.set_incarnation(index + 1);
  registration.set_run_id(index + 1);
  registration.set_media_address(index + 1);
  registration.set_capacity(capacity);
  return registration;
}

}  // namespace pomona::test
