#pragma once

#include <list>

#include "agent/backend_call.hpp"

namespace pomona::agent {

// Returns `leg` without the fields that only the relay handles.
proto::Leg extract_media_settings(proto::Leg leg);

// Calls that exist in the engine before any session needs them. None has carried a packet.
class CallPool {
 public:
  explicit CallPool(BackendDriver& driver) : driver_(driver) {}

  // Returns a prepared call with the media settings of `request`, or nullptr.
  std::unique_ptr<BackendCall> take_call(const CallRequest& request);
  // Adds a call with the media settings of `request`. It does nothing while the previous one is pending, so that at
  // most one preparation delays a re-pin.
  void prepare_call(CallRequest request);
  // Deletes the oldest calls beyond `max_size`.
  void limit_size(std::size_t max_size);
  // Removes the calls that the engine has refused or timed out, and asks it about the others.
  void check_calls();

  std::size_t get_size() const { return entries_.size(); }

 private:
  struct Entry {
    std::array<std::string, kPartyCount> media_settings;
    std::unique_ptr<BackendCall> call;
  };

  BackendDriver& driver_;
  std::list<Entry> entries_;
};

}  // namespace pomona::agent
