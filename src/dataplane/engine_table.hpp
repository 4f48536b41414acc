// The engines' addresses, and the health probes that go to them through the media path.
#pragma once

#include "dataplane/link_monitor.hpp"
#include "dataplane/loss_estimator.hpp"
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
  void set_drained_engines(const SetDrainedEngines& command) { drained_engines_ = command.engines; }
  std::size_t get_index_limit() const { return index_limit_; }
  const Engine& get_engine(EngineIndex index) const { return engines_[to_underlying(index)]; }
  bool has_address(Ipv4Address address) const {
    return address != Ipv4Address{} && std::ranges::count(engines_, address, &Engine::address) > 0;
  }

  // Sends every engine a probe with the sequence number of the latest SendProbes.
  void send_probes();
  void handle_probe_reply(Endpoint source, Endpoint destination, Bytes payload);

 private:
  struct ProbeHistory {
    // Every probe from the first of these sequence numbers to the last was sent. A late worker skips some.
    std::uint64_t first_sequence_number = 0;
    std::uint64_t last_sequence_number = 0;
    LossEstimator loss{0};
    // When it last was not in drained_engines_.
    TimePoint usable_time = TimePoint::min();
    // When it last was in drained_engines_, or had not answered for several probes of a standby.
    TimePoint outage_time = TimePoint::min();
  };

  // Returns the number of probes that were sent after the last answered one, and before `sequence_number`.
  std::uint64_t count_unanswered_probes(std::size_t engine_index, std::uint64_t sequence_number) const;
  bool is_silent(std::size_t engine_index) const;
  void publish_engine_counts();
  void publish_loss();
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
  // By engine, up to index_limit_.
  std::vector<ProbeHistory> histories_;
  std::vector<EngineIndex> drained_engines_;
};

}  // namespace pomona::dataplane
