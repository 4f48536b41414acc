// All that the agent needs from a third-party engine: calls between two parties that speak plain RTP.
#pragma once

#include <functional>
#include <memory>

#include "common/address.hpp"
#include "net/event_loop.hpp"
#include "proto/call.pb.h"

namespace pomona::agent {

inline constexpr std::size_t kPartyCount = 2;

using Codecs = std::vector<proto::Codec>;

struct Party {
  // Each has the party's own payload types and format parameters, in its order of preference.
  Codecs sent_codecs;
  Codecs accepted_codecs;
  // Of what the party receives. 0 leaves it to the sender.
  std::uint32_t ptime_ms = 0;
  // The agent's socket, for both RTP and RTCP (RFC 5761).
  Endpoint endpoint;
};

// The engine bridges the parties, and transcodes what one sends and the other does not accept.
struct CallRequest {
  // Never reused, and short enough for a file name after percent-encoding. It does not start with a dot.
  std::string name;
  std::array<Party, kPartyCount> parties;
  bool is_recorded = false;
  // A client's text, to store with the recording.
  std::string recording_metadata;
  // A party was asked to send another ptime than the other receives.
  bool has_unequal_ptimes = false;
};

// A party's payload format, and the payload type under which the engine receives and sends it.
struct EngineFormat {
  proto::Codec codec;
  std::uint8_t engine_payload_type = 0;
  // A transcoder does not know the type, and forwards it unchanged.
  bool is_opaque = false;
  // The party's own packets of this codec get an opaque type instead.
  bool is_output_only = false;
};

using EngineFormats = std::vector<EngineFormat>;

struct PartyBinding {
  // Where the engine receives from the party, and sends to it from. The engine closes it when it loses the call.
  Endpoint endpoint;
  EngineFormats formats;
};

struct CallBinding {
  std::array<PartyBinding, kPartyCount> parties;
  // Empty unless the engine has created a file.
  std::string recording_path;
  // A call whose recording has failed still carries audio.
  Result<> recording_status;
};

// Of the disk to which the engine records.
struct DiskStatus {
  // Whether the recordings in progress can continue for a few seconds.
  Result<> result;
  // The free space is below the reserve for other programs, so nothing may be recorded. `result` is then an error.
  bool is_exhausted = false;
};

// It is used on a thread of its own. While the engine does not answer, requests wait.
class Backend {
 public:
  virtual ~Backend() = default;

  // Calls `handle_result` once; after a deletion, only with an error. delete_call follows, also after an error.
  virtual void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) = 0;
  virtual void delete_call(const std::string& name) = 0;
  // Finishes the file of a call whose setup has succeeded. Its audio goes on.
  virtual void stop_recording(const std::string& name) = 0;
  // Calls `handle_completion` once the engine has executed all requests, or has stopped answering.
  virtual void flush_requests(std::function<void()> handle_completion) = 0;
  // Fails while an overdue request holds up the setup of such a call. Any thread may call it.
  virtual Result<> get_setup_status(bool is_recorded) const = 0;
  // Any thread may call it.
  virtual DiskStatus get_disk_status() const = 0;
};

using BackendFactory = std::function<std::unique_ptr<Backend>(net::EventLoop&)>;

}  // namespace pomona::agent
