// All that the agent needs from a third-party engine: calls between two parties that speak plain RTP.
#pragma once

#include <functional>
#include <memory>

#include "common/address.hpp"
#include "net/event_loop.hpp"
#include "proto/call.pb.h"

namespace pomona::agent {

inline constexpr std::size_t kPartyCount = 2;

struct Party {
  // Gives the codecs, dtmf_payload_type and ptime_ms.
  proto::Leg media;
  // The agent's socket, for both RTP and RTCP (RFC 5761).
  Endpoint endpoint;
};

// The engine bridges the parties, and transcodes if their codecs differ.
struct CallRequest {
  // Never reused, and safe in a file name.
  std::string name;
  std::array<Party, kPartyCount> parties;
  bool is_recorded = false;
};

struct PayloadTypePair {
  std::uint8_t at_party = 0;
  std::uint8_t at_engine = 0;
};

struct PartyBinding {
  // Where the engine receives from the party, and sends to it from.
  Endpoint endpoint;
  // The agent translates these in both directions. Other payload types pass unchanged.
  std::vector<PayloadTypePair> payload_types;
};

using CallBinding = std::array<PartyBinding, kPartyCount>;

// It is used on a thread of its own. While the engine does not answer, requests wait.
class Backend {
 public:
  virtual ~Backend() = default;

  // Calls `handle_result` once, unless the call is deleted first. delete_call follows, also after an error.
  virtual void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) = 0;
  virtual void delete_call(const std::string& name) = 0;
  // Calls `handle_lost` if the engine answers that it does not have the call.
  virtual void check_call(const std::string& name, std::function<void()> handle_lost) = 0;
};

using BackendFactory = std::function<std::unique_ptr<Backend>(net::EventLoop&)>;

}  // namespace pomona::agent
