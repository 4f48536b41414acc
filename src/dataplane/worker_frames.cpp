// The part of Worker that parses received frames and passes each to its handler.
#include "dataplane/worker.hpp"

namespace pomona::dataplane {
namespace {

std::size_t get_udp_offset(Bytes frame, std::size_t ipv4_offset) {
  return ipv4_offset + packet::get_ipv4_header_size(&frame[ipv4_offset]);
}

// Validates nothing, but gives one result for all frames of a stream.
bool has_tunnel_port(Bytes frame, std::size_t ipv4_offset) {
  if (frame.size() <= ipv4_offset) return false;
  const std::size_t port_offset = get_udp_offset(frame, ipv4_offset) + 2;
  return frame.size() >= port_offset + 2 && is_tunnel_port(packet::load_big_endian<std::uint16_t>(&frame[port_offset]));
}

// Requires has_tunnel_port(frame, ipv4_offset). Checks bounds, but no length field or checksum.
std::optional<LegSlot> peek_tunnel_slot(Bytes frame, std::size_t ipv4_offset) {
  const std::size_t payload_offset = get_udp_offset(frame, ipv4_offset) + packet::kUdpHeaderSize;
  const auto tunnel = packet::parse_tunnel(frame.subspan(std::min(payload_offset, frame.size())));
  return tunnel ? std::optional(tunnel->header.slot) : std::nullopt;
}

}  // namespace

// Returns whether to handle a frame now. Otherwise it has been dropped, held or forwarded to the successor.
[[gnu::always_inline]] inline bool Worker::admit_frame(Bytes frame, Ipv4Address destination) {
  if (!context_.config.endpoint_space.contains(destination)) [[unlikely]] {
    context_.count_drop(DropReason::other_destination);
    return false;
  }
  if (disposition_ == Disposition::forward) [[likely]] {
    return true;
  }
  divert_frame(frame);
  return false;
}

// On entry, `media_frame.media` is the whole UDP payload.
[[gnu::always_inline]] inline bool Worker::dispatch_tunnel_frame(Endpoint destination, MediaFrame& media_frame) {
  const auto tunnel = packet::parse_tunnel(media_frame.media);
  if (!tunnel) [[unlikely]] {
    context_.count_drop(DropReason::malformed_frame);
    return false;
  }
  const packet::TunnelHeader& header = tunnel->header;
  if (header.type > packet::TunnelType::rtcp) [[unlikely]] {
    engines_.handle_probe_reply(media_frame.source, destination, media_frame.media);
    return false;
  }
  if (header.group != context_.config.group || !table_.contains(header.slot)) [[unlikely]] {
    context_.count_drop(DropReason::unknown_leg);
    return false;
  }
  if ((header.epoch != active_epoch_ || disposition_ != Disposition::forward) && is_overtaken(media_frame))
      [[unlikely]] {
    context_.count_drop(DropReason::late_or_duplicate);
    return false;
  }
  if (!admit_frame(media_frame.frame, destination.address)) return false;
  media_frame.media = tunnel->payload;
  media_frame.slot = header.slot;
  media_frame.kind = header.type == packet::TunnelType::rtp ? MediaKind::engine_rtp : MediaKind::engine_rtcp;
  media_frame.pin_token = header.pin_token;
  return true;
}

[[gnu::always_inline]] inline bool Worker::dispatch_datagram(Bytes frame, const packet::UdpDatagram& datagram,
                                                             MediaFrame& media_frame) {
  const Endpoint destination = datagram.destination;
  // A span that is copied whole would stall store forwarding.
  media_frame.frame = {frame.data(), frame.size()};
  media_frame.media = {datagram.payload.data(), datagram.payload.size()};
  media_frame.source = datagram.source;
  if (is_tunnel_port(destination.port)) return dispatch_tunnel_frame(destination, media_frame);

  if (destination.address == context_.config.media_address) [[unlikely]] {
    dispatch_own_datagram(frame, datagram);
    return false;
  }
  const auto slot = context_.config.endpoint_space.find_slot(destination);
  if (disposition_ == Disposition::forward_to_successor && kernel_flows_ && slot &&
      forwarder_.is_overtaken_audio(*slot, port::Direction::to_engine, datagram.payload)) [[unlikely]] {
    context_.count_drop(DropReason::late_or_duplicate);
    return false;
  }
  if (!admit_frame(frame, destination.address)) return false;
  if (!slot) [[unlikely]] {
    control_socket_.receive_datagram({media_frame.source, destination, media_frame.media});
    return false;
  }
  media_frame.slot = *slot;
  media_frame.kind = destination.port % 2 == 0 ? MediaKind::remote_rtp_port : MediaKind::remote_rtcp_port;
  return true;
}

// Returns true if it filled in `media_frame`, and false if the frame needs nothing more.
[[gnu::always_inline]] inline bool Worker::dispatch_frame(Bytes frame, MediaFrame& media_frame) {
  if (!frame_matcher_.matches_frame(frame)) [[unlikely]] {
    return dispatch_unmatched_frame(frame, media_frame);
  }
  return dispatch_datagram(frame, frame_matcher_.read_datagram(frame), media_frame);
}

[[gnu::noinline]] bool Worker::dispatch_unmatched_frame(Bytes frame, MediaFrame& media_frame) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet || ethernet->ether_type != packet::EtherType::ipv4 ||
      ethernet->header.vlan_id != context_.config.vlan_id || !context_.is_local_mac(ethernet->header.destination)) {
    dispatch_other_frame(frame);
    return false;
  }
  const auto ipv4 = packet::parse_ipv4(ethernet->payload);
  if (!ipv4) {
    context_.count_drop(to_drop_reason(ipv4.error()));
    return false;
  }
  if (context_.is_first_worker() && sbcs_.handle_echo_reply(*ipv4, link_monitor_.get_empty_queue_time())) return false;
  const auto udp = packet::parse_udp(*ipv4);
  if (!udp) {
    dispatch_non_udp_packet(frame, udp.error());
    return false;
  }
  return dispatch_datagram(frame, *udp, media_frame);
}

void Worker::handle_frames(std::span<const MutableBytes> frames) {
  while (!frames.empty()) {
    const std::size_t group_size = std::min(frames.size(), kMaxGroupSize);
    handle_group(frames.first(group_size));
    frames = frames.subspan(group_size);
  }
}

void Worker::handle_group(std::span<const MutableBytes> frames) {
  // The direction is unpredictable, so the frames are partitioned by it without a branch.
  std::array<const MutableBytes*, kMaxGroupSize> ordered_frames;
  std::array<const MutableBytes*, kMaxGroupSize> tunnel_frames;
  std::size_t other_count = 0;
  std::size_t tunnel_count = 0;
  const std::size_t ipv4_offset = packet::EthernetHeader{.vlan_id = context_.config.vlan_id}.get_size();
  for (const MutableBytes& frame : frames) {
    const std::size_t is_tunneled = has_tunnel_port(frame, ipv4_offset);
    ordered_frames[other_count] = tunnel_frames[tunnel_count] = &frame;
    other_count += 1 - is_tunneled;
    tunnel_count += is_tunneled;
  }
  std::copy_n(tunnel_frames.begin(), tunnel_count, ordered_frames.begin() + other_count);
  if (disposition_ == Disposition::forward_to_successor) [[unlikely]] {
    prefetch_outbound_flows(std::span(tunnel_frames).first(tunnel_count), ipv4_offset);
  }

  MediaFrame* media_end = media_frames_.data();
  for (const MutableBytes* frame : std::span(ordered_frames).first(frames.size())) {
    if (dispatch_frame(*frame, *media_end)) table_.prefetch_index(media_end++->slot);
  }
  forwarder_.forward_frames({media_frames_.data(), media_end});
}

// For is_overtaken. Without it, forwarding frames to the successor is slower than they arrive at peak load.
void Worker::prefetch_outbound_flows(std::span<const MutableBytes* const> tunnel_frames,
                                     std::size_t ipv4_offset) const {
  for (const MutableBytes* frame : tunnel_frames) {
    const std::optional<LegSlot> slot = peek_tunnel_slot(*frame, ipv4_offset);
    if (!slot || !table_.contains(*slot)) continue;
    if (const Leg* const leg = table_.peek_leg(*slot)) prefetch_line(&leg->outbound);
  }
}

// A poll receives no further batch after this many frames. The kernel sends a worker all frames of the legs that its
// poll has touched, so long polls would keep the whole load with it. See journal/kernel-queues.md.
std::size_t Worker::get_frames_per_poll() const { return kernel_flows_ ? 60 : 2048; }

void Worker::receive_frames(Disposition disposition) {
  port::Queue& queue = context_.shared.port.get_queue(context_.worker_index);
  const auto& commands = context_.channel.commands;
  const bool has_command_backlog = commands.read_available() >= kMaxCommandsPerPoll;
  for (last_batch_size_ = 0; last_batch_size_ < get_frames_per_poll();) {
    if (unhandled_frames_.empty()) {
      unhandled_frames_ = queue.receive_frames();
      if (unhandled_frames_.empty()) {
        remaining_discard_time_ = {};
        context_.continuous_frame_count = 0;
        link_monitor_.record_empty_queue();
      }
      // A call's first packet must not overtake its SetLeg, so the next poll applies the commands first.
      if (unhandled_frames_.empty() || (commands.read_available() > 0 && !has_command_backlog)) return;
    }
    last_batch_size_ += unhandled_frames_.size();
    context_.continuous_frame_count += unhandled_frames_.size();
    WorkerContext::add_count(context_.channel.counters.received_frame_count, unhandled_frames_.size());
    select_disposition(disposition, queue.get_batch_age());
    handle_frames(std::exchange(unhandled_frames_, {}));
  }
}

void Worker::receive_reassembled_frames(Disposition disposition) {
  auto& frames = context_.channel.reassembled_frames;
  for (std::size_t count = frames.read_available(); count > 0; --count, frames.pop()) {
    select_disposition(disposition, context_.now - frames.front().arrival_time);
    handle_frames(std::array{MutableBytes(frames.front().bytes)});
  }
}

bool Worker::exchange_direct_frames(Disposition disposition) {
  const bool has_published = direct_queue_.publish_batches();
  // These frames have already cost half of their work, so they get twice the share of the port's.
  const std::size_t end_count = last_batch_size_ + 2 * get_frames_per_poll();
  while (last_batch_size_ < end_count) {
    DirectBatch* const batch = direct_queue_.find_batch();
    if (batch == nullptr) return has_published;
    // The sender may have applied its leg's SetLeg before this worker has applied the peer's.
    const std::size_t command_count = context_.channel.commands.read_available();
    if (command_count > 0 && command_count < kMaxCommandsPerPoll) break;
    direct_frames_.clear();
    for (std::uint8_t* bytes = batch->bytes.data(); const auto [slot, size] : batch->frames) {
      direct_frames_.emplace_back(std::exchange(bytes, bytes + size), size);
      if (kernel_flows_) kernel_flows_->record_direct_frame(slot);
    }
    last_batch_size_ += direct_frames_.size();
    // They carry their epoch and their age, so the state of the port's queue says nothing about them.
    disposition_ = backlog_.is_empty() ? disposition : Disposition::hold;
    if (context_.now - batch->poll_time > kMaxStallDelay) disposition_ = Disposition::discard;
    handle_frames(direct_frames_);
    direct_queue_.pop_batch();
  }
  return true;
}

// For frames that have just been received, and that arrived `frame_age` ago.
void Worker::select_disposition(Disposition disposition, Duration frame_age) {
  disposition_ = backlog_.is_empty() ? disposition : Disposition::hold;
  if (remaining_discard_time_ > Duration::zero() || frame_age > kMaxStallDelay) disposition_ = Disposition::discard;
}

void Worker::replay_backlog(Disposition disposition) {
  if (backlog_.is_empty()) return;
  const DropReason expiry_reason = context_.role.is_active ? DropReason::no_lease : DropReason::not_active;
  pool_.expire_frames(backlog_, expiry_reason);
  if (disposition == Disposition::hold) return;
  disposition_ = disposition;
  std::array<MutableBytes, kMaxGroupSize> buffer;
  // More than the previous poll received, so that the backlog shrinks.
  const std::size_t max_count = last_batch_size_ + get_frames_per_poll();
  for (std::size_t count = 0; count < max_count && !backlog_.is_empty();) {
    const auto frames =
        pool_.peek_frames(backlog_, std::span(buffer).first(std::min(buffer.size(), max_count - count)));
    handle_frames(frames);
    pool_.remove_frames(backlog_, frames.size());
    pool_.expire_frames(backlog_, expiry_reason);
    count += frames.size();
  }
}

// Handles a datagram for this relay's media address, in any role.
void Worker::dispatch_own_datagram(Bytes frame, const packet::UdpDatagram& datagram) {
  if (is_position_port(datagram.destination.port)) {
    return positions_.receive_datagram(datagram.source.address, datagram.payload);
  }
  if (datagram.destination.port == kVotePort) return vote_socket_.receive_datagram(datagram.source, datagram.payload);
  if (datagram.destination.port == kEchoPort) {
    return link_monitor_.handle_echo(packet::parse_ethernet(frame)->header, datagram);
  }
  if (datagram.destination.port == kQueueTestPort) return receive_queue_monitor_.receive_datagram(datagram);
  if (datagram.destination.port == kLinkPort) return link_socket_.receive_datagram(datagram);
  context_.count_drop(DropReason::other_destination);
}

// Handles a frame that is not IPv4 for this relay's MAC and VLAN.
void Worker::dispatch_other_frame(Bytes frame) {
  const auto ethernet = packet::parse_ethernet(frame);
  if (!ethernet) return context_.count_drop(DropReason::malformed_frame);
  const packet::EthernetHeader& header = ethernet->header;
  if (header.destination == context_.test_mac) return link_monitor_.record_test_mac_reply();
  if (ethernet->ether_type != packet::EtherType::arp || !context_.is_first_worker() ||
      header.vlan_id != context_.config.vlan_id ||
      (!context_.is_local_mac(header.destination) && header.destination != packet::kBroadcastMac)) {
    return context_.count_drop(DropReason::other_destination);
  }
  arp_handler_.handle_frame(*ethernet);
}

void Worker::dispatch_non_udp_packet(Bytes frame, packet::ParseError error) {
  if (error != packet::ParseError::ipv4_fragment) return context_.count_drop(to_drop_reason(error));
  const auto ethernet = packet::parse_ethernet(frame);
  const auto fragment = packet::parse_ipv4(ethernet->payload);
  if (admit_frame(frame, fragment->header.destination)) receive_fragment(ethernet->header, *fragment);
}

// Passes a complete datagram of media to the worker that would have received it unfragmented.
void Worker::receive_fragment(const packet::EthernetHeader& ethernet, const packet::Ipv4Packet& fragment) {
  const packet::Ipv4Header& header = fragment.header;
  Reassembler* const control_reassembler = control_socket_.find_reassembler(header);
  const auto payload =
      (control_reassembler != nullptr ? *control_reassembler : media_reassembler_).add_fragment(fragment);
  if (!payload) return;
  const auto datagram = packet::parse_udp({{.source = header.source, .destination = header.destination}, *payload});
  if (!datagram) return context_.count_drop(to_drop_reason(datagram.error()));
  const Endpoint destination = datagram->destination;
  if (!is_tunnel_port(destination.port) && !context_.config.endpoint_space.find_slot(destination)) {
    return control_socket_.receive_datagram(*datagram);
  }
  if (payload->size() > kMaxIpv4PayloadSize) return context_.count_drop(DropReason::oversized);
  const std::size_t worker_index = get_steering_bucket(destination.port) % context_.shared.channels.size();
  if (!context_.shared.channels[worker_index].reassembled_frames.push(
          {packet::build_udp_frame({ethernet, datagram->source, destination}, datagram->payload), context_.now})) {
    return context_.count_drop(DropReason::hold_overflow);
  }
  if (worker_index != context_.worker_index) context_.shared.port.get_queue(worker_index).wake();
}

// A new active takes a stream's position from its first packet, so no relay may already have sent a later one. Returns
// whether that is in doubt for a valid tunnel frame.
bool Worker::is_overtaken(const MediaFrame& frame) const {
  // A held frame is checked when it is released.
  if (disposition_ == Disposition::hold) return false;
  if (is_replaced()) return true;
  const auto [header, media] = *packet::parse_tunnel(frame.media);
  if (header.epoch < active_epoch_) {
    // It is current if the previous active forwarded it, or if its engine got this relay's announcement before the
    // first probe. Otherwise it was sent to this relay before another relay's time as the active.
    const bool is_current = context_.role.follows_switchover &&
                            (pool_.get_arrival_time(frame.frame) >= context_.activation_time ||
                             link_monitor_.is_peer_mac(packet::parse_ethernet(frame.frame)->header.source));
    if (!is_current || to_underlying(header.epoch) + 1 < to_underlying(active_epoch_)) return true;
  }
  return disposition_ == Disposition::forward_to_successor &&
         (forwarder_.is_late_or_duplicate(header.slot, media) ||
          forwarder_.is_overtaken_audio(header.slot, port::Direction::to_remote, media));
}

void Worker::divert_frame(Bytes frame) {
  if (disposition_ == Disposition::discard) return context_.count_drop(DropReason::queued_during_stall);
  if (disposition_ == Disposition::hold) {
    const std::size_t initial_count = backlog_.frame_count;
    pool_.hold_frame(backlog_, frame);
    appended_frame_count_ += backlog_.frame_count - initial_count;
    return;
  }
  if (frame.size() > port::kMaxFrameSize) return context_.count_drop(DropReason::oversized);
  const MacAddress& successor_mac = *context_.role.successor;
  if (packet::parse_ethernet(frame)->header.source == successor_mac) {
    // The successor is handing the role back. Returning its frame would create a loop.
    return pool_.hold_frame(returned_frames_, frame);
  }
  std::uint8_t* const output = transmitter_.allocate_frame(frame.size(), Fencing::exempt);
  std::memcpy(output, frame.data(), frame.size());
  packet::set_mac_addresses(output, successor_mac, context_.mac);
  WorkerContext::add_count(context_.channel.counters.to_successor_frame_count);
}

}  // namespace pomona::dataplane
