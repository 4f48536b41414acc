// Carries stream positions, totals and quality from the active's workers to the standbys' workers, between the relays'
// media addresses.
#pragma once

#include <map>

#include "continuity/position_message.hpp"
#include "dataplane/source_monitor.hpp"

namespace pomona::dataplane {

// One UDP port per steering bucket, like the tunnel ports.
constexpr std::uint16_t get_position_port(std::uint32_t steering_bucket) {
  return kTunnelPortEnd + 2 * steering_bucket;
}
constexpr bool is_position_port(std::uint16_t port) {
  return port >= get_position_port(0) && port < get_position_port(kSteeringBucketCount);
}

class PositionExchange {
 public:
  PositionExchange(WorkerContext& context, FlowTable& table, NeighborTable& neighbors, Transmitter& transmitter,
                   SourceMonitor& sources)
      : context_(context), table_(table), neighbors_(neighbors), transmitter_(transmitter), sources_(sources) {}

  void receive_datagram(Ipv4Address source, Bytes payload);
  // Sends the requests of a standby, or the reports of a forwarding active, that are due.
  void send_due_messages(bool is_forwarding);
  // Call it when this worker stops forwarding for a switchover, before the role changes.
  void report_final_positions();
  // Sets the members of the stream context that concern positions.
  void update_stream_context();

 private:
  struct Subscriber {
    Incarnation incarnation{};
    TimePoint start_time;
    TimePoint expiry_time;
  };

  // The standbys' workers that have the same legs share one batch, which is encoded and signed once.
  struct Subscription {
    std::uint8_t worker_index = 0;
    std::uint8_t worker_count = 1;
    continuity::PositionBatch batch;
    continuity::TotalsBatch totals_batch;
    continuity::QualityBatch quality_batch;
    std::map<Ipv4Address, Subscriber> subscribers;
  };

  // At local time `time`, the group clock of the active of `epoch` showed at most `group_time`.
  struct ClockBound {
    Epoch epoch{};
    TimePoint time;
    GroupTime group_time{};

    Duration get_max_group_time(TimePoint now) const;
    bool replaces_bound(const ClockBound& other, TimePoint now) const;
  };

  void handle_message(Ipv4Address source, const continuity::PositionRequest& request);
  void handle_message(Ipv4Address source, const continuity::PositionReply& reply);
  void handle_message(Ipv4Address source, const continuity::PositionBatch& batch);
  void handle_message(Ipv4Address source, const continuity::TotalsBatch& batch);
  void handle_message(Ipv4Address source, const continuity::QualityBatch& batch);
  void visit_entries(const auto& entries, auto prefetch_leg, auto handle_entry);
  void send_requests();
  void report_leg(Leg& leg, bool is_final);
  void report_quality(const Leg& leg);
  // Appends `entry` to the batch of each subscription that has the leg in `slot`.
  void append_entry(LegSlot slot, auto batch_member, auto entries_member, const auto& entry);
  bool has_new_subscriber() const;
  void send_batches(Subscription& subscription);
  // Sends `batch` unless `entries`, which are its own, are empty, and clears them.
  void send_batch(const Subscription& subscription, const auto& batch, auto& entries);
  continuity::EncodedPositionMessage encode_message(const auto& message) const {
    return continuity::encode_position_message(message, context_.config.media_address, key_);
  }
  void send_message(Endpoint destination, const continuity::EncodedPositionMessage& payload);

  WorkerContext& context_;
  FlowTable& table_;
  NeighborTable& neighbors_;
  Transmitter& transmitter_;
  SourceMonitor& sources_;
  const Authenticator key_{context_.config.cluster_secret, continuity::kPositionKeyPurpose};
  const std::uint8_t worker_count_ = context_.shared.channels.size();

  // On the active.
  std::vector<Subscription> subscriptions_;
  LegSweep sweep_{continuity::kPositionInterval, context_.now};

  // On a standby.
  TimePoint next_request_time_ = context_.now;
  std::uint8_t active_worker_count_ = worker_count_;
  std::optional<ClockBound> active_clock_;
};

}  // namespace pomona::dataplane
