// Passes the media of a direct call from the worker of one leg to that of its peer, as the tunnel frames that an engine
// would return. See journal/direct-calls.md.
#pragma once

#include "dataplane/flow_table.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp_template.hpp"

namespace pomona::dataplane {

class DirectQueue {
 public:
  static constexpr std::size_t kMaxFrameSize = port::kMaxFrameSize + packet::kTunnelHeaderSize;

  DirectQueue(WorkerContext& context, FlowTable& table);

  bool is_own_slot(LegSlot slot) const { return get_worker_index(slot) == context_.worker_index; }

  // Writes the frame of append_frame() to `frame`, which has room for kMaxFrameSize bytes, and queues nothing. Returns
  // the copy of `media`, which ends the frame.
  std::uint8_t* write_frame(std::uint8_t* frame, const InboundFlow& flow, Bytes received_frame, packet::TunnelType type,
                            Bytes media) const;
  // Appends a frame with `media`, which the leg of `flow` has received in `received_frame`. Returns the copy of
  // `media`, or nullptr after counting a drop.
  std::uint8_t* append_frame(const InboundFlow& flow, Bytes received_frame, packet::TunnelType type, Bytes media);
  // Passes the appended frames to their workers. Returns false if there were none.
  bool publish_batches();

  // Returns a batch for this worker, which stays queued until pop_batch(), or nullptr. The senders take turns.
  DirectBatch* find_batch();
  void pop_batch();

 private:
  // What this worker has for another one, or for itself.
  struct Output {
    std::shared_ptr<DirectBatch> batch;
    // The bytes that `batch` may grow to.
    std::size_t max_size = 0;
    std::size_t previous_size = 0;
    std::size_t previous_frame_count = 0;
  };

  std::uint32_t get_worker_index(LegSlot slot) const { return worker_indexes_[get_steering_bucket(slot)]; }
  // Returns false if the receiver's queue is full.
  bool start_batch(Output& output, WorkerChannel& receiver);

  WorkerContext& context_;
  FlowTable& table_;
  const std::uint32_t worker_count_ = context_.shared.channels.size();
  // By steering bucket. It saves the packet path a division.
  std::array<std::uint8_t, kSteeringBucketCount> worker_indexes_{};
  const packet::UdpFrameTemplate frame_template_{
      {.ethernet = {.vlan_id = context_.config.vlan_id}, .dscp = packet::kDscpExpeditedForwarding}};
  std::vector<Output> outputs_ = std::vector<Output>(worker_count_);
  std::size_t sender_index_ = 0;
};

}  // namespace pomona::dataplane
