#pragma once

#include <string>

#include "proto/call.pb.h"

namespace pomona {

// Returns, serialized, the part of `call` that concerns the engine. The relay alone handles changes to the rest.
inline std::string serialize_media_settings(const proto::Call& call) {
  proto::Call settings;
  *settings.mutable_service() = call.service();
  *settings.mutable_legs() = call.legs();
  for (proto::Leg& leg : *settings.mutable_legs()) {
    leg.clear_remote();
    leg.clear_remote_rtcp();
    leg.clear_rtcp_mux();
    leg.clear_direction();
    leg.clear_shares_endpoint();
    leg.clear_label();
    leg.clear_line_index();
  }
  return settings.SerializeAsString();
}

}  // namespace pomona
