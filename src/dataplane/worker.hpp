// Serves one queue of the port. worker.cpp has the poll cycle and the commands; worker_frames.cpp dispatches frames.
#pragma once

#include "dataplane/arp_handler.hpp"
#include "dataplane/control_socket.hpp"
#include "dataplane/kernel_flows.hpp"
#include "dataplane/link_socket.hpp"
#include "dataplane/load_meter.hpp"
#include "dataplane/media_forwarder.hpp"
#include "dataplane/position_exchange.hpp"
#include "dataplane/receive_queue_monitor.hpp"
#include "dataplane/virtual_mac_monitor.hpp"
#include "dataplane/vote_socket.hpp"
#include "packet/udp_template.hpp"

namespace pomona::dataplane {

class Worker {
 public:
  Worker(SharedState& shared, std::size_t worker_index);

  // See Dataplane::poll_worker.
  Duration poll_queues(WorkerLoadMeter* load_meter = nullptr);

 private:
  // Bounds the delay that a snapshot or a re-pin adds to a batch of frames.
  static constexpr std::size_t kMaxCommandsPerPoll = 512;

  // What happens to a frame for a virtual IP.
  enum class Disposition : std::uint8_t { forward, forward_to_successor, hold, discard };

  bool apply_commands();
  void apply_command(const SetLeg& command) { legs_.set_leg(command); }
  void apply_command(const SetPins& command) { legs_.set_pins(command); }
  void apply_command(const ClearLeg& command) {
    legs_.report_final_statistics(command.slot);
    legs_.clear_leg(command.slot);
  }
  void apply_command(const SetMapping& command) { legs_.set_mapping(command); }
  void apply_command(const CheckHolder& command) { legs_.check_holder(command); }
  void apply_command(const CheckPaths& command) { path_checker_.start_checks(command); }
  void apply_command(const SbcProbed& command) {
    if (context_.is_first_worker()) path_checker_.record_echo_request(command.address);
    sbcs_.record_packet(command.address, command.heard_time);
  }
  void apply_command(const SetEngine& command);
  void apply_command(const SetDrainedEngines& command);
  void apply_command(const ExpectRepin& command);
  void apply_command(const SetGroupClock& command) { context_.group_clock = command.clock; }
  void apply_command(const SendProbes& /*command*/) { engines_.send_probes(); }
  void apply_command(const CheckFence& /*command*/) { arp_handler_.check_fence(); }
  void apply_command(ControlDatagram& command) {
    if (command.local.address == context_.config.media_address) return link_socket_.send_datagram(command);
    control_socket_.queue_datagram(std::move(command));
  }
  void apply_command(const PrefaultFramePool& command);
  void apply_command(const ClearAll& command);
  void apply_command(const SetRole& command);
  void apply_command(const Barrier& command);
  void apply_command(const QueryLegStatistics& command);

  Disposition get_disposition();
  // Returns whether this relay forwards frames to one that took over from it.
  bool is_replaced() const {
    return context_.role.successor && !context_.role.follows_switchover && context_.role.epoch > active_epoch_;
  }
  void begin_forwarding();
  void run_timers(bool is_forwarding);
  void wake_control_thread();
  void update_kernel_flows();

  std::size_t get_frames_per_poll() const;
  void receive_frames(Disposition disposition);
  void receive_reassembled_frames(Disposition disposition);
  // Returns false if no frame has passed through the DirectQueue, and none waits there.
  bool exchange_direct_frames(Disposition disposition);
  void select_disposition(Disposition disposition, Duration frame_age);
  void replay_backlog(Disposition disposition);
  void handle_frames(std::span<const MutableBytes> frames);
  void handle_group(std::span<const MutableBytes> frames);
  void prefetch_outbound_flows(std::span<const MutableBytes* const> tunnel_frames, std::size_t ipv4_offset) const;
  bool dispatch_frame(Bytes frame, MediaFrame& media_frame);
  bool dispatch_unmatched_frame(Bytes frame, MediaFrame& media_frame);
  bool dispatch_datagram(Bytes frame, const packet::UdpDatagram& datagram, MediaFrame& media_frame);
  bool dispatch_tunnel_frame(Endpoint destination, MediaFrame& media_frame);
  void dispatch_own_datagram(Bytes frame, const packet::UdpDatagram& datagram);
  void dispatch_other_frame(Bytes frame);
  void dispatch_non_udp_packet(Bytes frame, packet::ParseError error);
  void receive_fragment(const packet::EthernetHeader& ethernet, const packet::Ipv4Packet& fragment);
  bool admit_frame(Bytes frame, Ipv4Address destination);
  bool is_overtaken(const MediaFrame& frame) const;
  void divert_frame(Bytes frame);

  WorkerContext context_;
  const packet::UdpFrameMatcher frame_matcher_{context_.service_mac, context_.mac, context_.config.vlan_id};
  FramePool pool_{context_, context_.config.hold_capacity_bytes / context_.shared.channels.size()};
  // Received frames that wait for the active role or the lease, or whose wait for something else has ended. While it
  // has frames, new ones join it, which keeps each stream in order.
  FrameList backlog_;
  // The received frames that have ever joined it.
  std::uint64_t appended_frame_count_ = 0;
  // Frames that came from the successor. They join the backlog at the next SetRole.
  FrameList returned_frames_;
  Transmitter transmitter_{context_, pool_};
  NeighborTable neighbors_{context_, pool_, transmitter_};
  LinkMonitor link_monitor_{context_, transmitter_, neighbors_};
  ReceiveQueueMonitor receive_queue_monitor_{context_, transmitter_, link_monitor_};
  VirtualMacMonitor virtual_mac_monitor_{context_, link_monitor_};
  Announcer announcer_{context_, transmitter_, neighbors_};
  PathChecker path_checker_{context_, transmitter_};
  ArpHandler arp_handler_{context_, transmitter_, neighbors_, announcer_, link_monitor_, path_checker_};
  EngineTable engines_{context_, transmitter_, neighbors_, link_monitor_};
  LinkSocket link_socket_{context_, transmitter_, neighbors_};
  ControlSocket control_socket_{context_, transmitter_, neighbors_};
  Reassembler media_reassembler_{context_, {kMaxIpv4PayloadSize, 1024, 100ms}};
  VoteSocket vote_socket_{context_, transmitter_, neighbors_};
  FlowTable table_{context_.config.endpoint_space.get_slot_count()};
  SbcMonitor sbcs_{context_, transmitter_, neighbors_, path_checker_};
  LegManager legs_{context_, table_, neighbors_, sbcs_, pool_, backlog_};
  // Empty unless the port forwards in the kernel.
  std::optional<KernelFlows> kernel_flows_;
  PositionExchange positions_{context_, table_, neighbors_, transmitter_, legs_.get_source_monitor()};
  RepinHold repin_hold_{context_, table_, pool_, backlog_};
  DirectQueue direct_queue_{context_, table_};
  MediaForwarder forwarder_{context_,   table_,        legs_, repin_hold_,  engines_,
                            neighbors_, link_monitor_, pool_, transmitter_, direct_queue_};

  // The latest epoch in which this relay was active.
  Epoch active_epoch_{};
  Epoch announced_epoch_{};
  TimePoint next_timer_time_ = context_.now;
  // For this much running time, or until the port's queue is empty, received frames date from a stall.
  Duration remaining_discard_time_{};
  // The port's latest batch, until it is handled.
  std::span<const MutableBytes> unhandled_frames_;
  std::size_t last_batch_size_ = 0;
  std::vector<MutableBytes> direct_frames_;
  // For the frames of the current handle_frames() call.
  Disposition disposition_ = Disposition::hold;
  std::array<MediaFrame, kMaxGroupSize> media_frames_;
};

}  // namespace pomona::dataplane
