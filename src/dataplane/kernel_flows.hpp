// Lends a worker's steady legs to the kernel's forwarder, and takes each back before the worker touches it. See
// journal/kernel-forwarding.md.
#pragma once

#include <deque>

#include "dataplane/engine_table.hpp"
#include "dataplane/leg_manager.hpp"
#include "port/kernel_forwarder.hpp"

namespace pomona::dataplane {

class KernelFlows final : LegLender {
 public:
  KernelFlows(WorkerContext& context, port::KernelForwarder& forwarder, FlowTable& table, LegManager& legs,
              EngineTable& engines, NeighborTable& neighbors, LinkMonitor& link_monitor);

  // These four copy a change of the worker's state.
  void add_cluster_host(Ipv4Address address);
  void update_engine(EngineIndex engine);
  void update_neighbor(NeighborIndex index);
  void hold_engine(EngineIndex engine, TimePoint end_time);

  // Takes effect at once, and lasts until a finish_poll() in an epoch that the worker has begun to forward in.
  void stop_forwarding();
  // Makes the kernel forward frames to `successor`. It lasts until a finish_poll() without `is_handing_over`.
  void pass_frames_on(const MacAddress& successor);
  // Keeps a standby's streams ready for a takeover. The active's own sweeps renew its legs.
  void refresh_due_legs();

  // The worker has taken a frame for `slot` from the DirectQueue.
  void record_direct_frame(LegSlot slot) { direct_slots_.push_back(slot); }

  struct PollResult {
    // The worker has announced the epoch of its active role.
    bool has_begun_epoch = false;
    // The worker forwards all frames to SetRole::successor.
    bool is_handing_over = false;
    // The transmitter holds frames, which the kernel must not overtake.
    bool has_unsent_frames = false;
    // The worker has received a batch that it has not yet looked at.
    bool has_unhandled_frames = false;
    // The frames in the worker's backlog, and those that it has ever appended to it.
    std::size_t waiting_frame_count = 0;
    std::uint64_t appended_frame_count = 0;
    // Of the backlog's first frame.
    Duration backlog_age{};
  };
  // Returns the reclaimed legs to the kernel. Call it after the poll's last transmission.
  void finish_poll(const PollResult& result);

 private:
  // The first `received_count` frames of the port and the first `direct_count` of the DirectQueue are done once the
  // first `appended_count` have left the backlog.
  struct Checkpoint {
    std::uint64_t received_count;
    std::uint64_t direct_count;
    std::uint64_t appended_count;
  };

  port::KernelLeg& get_entry(LegSlot slot) const { return entries_[port::get_leg_index(to_underlying(slot))]; }
  void release_frames(const PollResult& result);
  void reclaim_leg(Leg& leg) override;
  void reclaim_leg_for_poll(Leg& leg) override;
  void lend_leg(Leg& leg) override;
  void prefetch_leg(const Leg& leg) const override;
  bool has_overtaken_frames(const Leg& leg, port::Direction direction) const override;
  bool add_pending_frame(LegSlot slot) override;
  void wait_for_kernel_transmission(const port::KernelLeg& entry);
  void lend_legs(std::vector<LegSlot>& slots);
  void update_switchover(bool is_handing_over);
  TimePoint get_stall_time() const;
  void import_leg(Leg& leg, const port::KernelLeg& entry);
  void export_stream(Leg& leg, port::KernelLeg& entry);

  WorkerContext& context_;
  port::KernelForwarder& forwarder_;
  FlowTable& table_;
  LegManager& legs_;
  EngineTable& engines_;
  NeighborTable& neighbors_;
  LinkMonitor& link_monitor_;
  const std::span<port::KernelLeg> entries_ = forwarder_.get_legs();
  port::KernelWorker& state_ = forwarder_.get_worker(context_.worker_index);
  const std::uint32_t worker_count_ = context_.shared.channels.size();
  std::vector<LegSlot> reclaimed_slots_;
  // Of reclaimed legs that had held frames. Those may now be in the backlog, where no pending count covers them.
  std::vector<LegSlot> holding_slots_;
  // In the current poll.
  bool may_wait_for_kernel_ = true;
  std::deque<Checkpoint> checkpoints_;
  // Of the frames from the DirectQueue that are still pending, and the number of earlier ones.
  std::deque<LegSlot> direct_slots_;
  std::uint64_t released_direct_count_ = 0;
  LegSweep standby_sweep_{500ms, context_.now};
};

}  // namespace pomona::dataplane
