// The engines' addresses, and the health probes that go to them through the media path.
#pragma once

#include "dataplane/link_monitor.hpp"
#include "packet/probe.hpp"

namespace pomona::dataplane {

struct Engine {
  // 0 if the index is unused.
  Ipv4Address address{};
  NeighborIndex next_hop = NeighborIndex::none;
  // Replies with a lower sequence number are duplicates or replays.
  std::uint64_t min_reply_sequence_number = 0;
};

class EngineTable {
 public:
  EngineTable(WorkerContext& context, Transmitter& transmitter, NeighborTable& neighbors, LinkMonitor& link_monitor)
      : context_(context), transmitter_(transmitter), neighbors_(neighbors), link_monitor_(link_monitor) {}

  void set_engine(const SetEngine& command);
  std::size_t get_index_limit() const { return index_limit_; }
  const Engine& get_engine(EngineIndex index) const { return engines_[to_underlying(index)]; }

  // Sends every engine a probe with the sequence number of the latest SendProbes.
  void send_probes();
  void handle_probe_reply(Endpoint source, Endpoint destination, Bytes payload);

 private:
  void send_canary(Fencing fencing, const MacAddress& next_hop, Endpoint source, Endpoint destination);
  void record_media_outage(const packet::ProbeReply& reply);

  WorkerContext& context_;
  Transmitter& transmitter_;
  NeighborTable& neighbors_;
  LinkMonitor& link_monitor_;
  const Authenticator key_{context_.config.cluster_secret, packet::kProbeKeyPurpose};
  // One more than the highest index that has been used.
  std::size_t index_limit_ = 0;
  std::array<Engine, kMaxEngineCount> engines_{};
};

}  // namespace pomona::dataplane
