#include "lab/border/media_worker.hpp"

#include "lab/border/endpoint_pool.hpp"
#include "lab/node/lab_clock.hpp"
#include "packet/icmp.hpp"

namespace pomona::lab {
namespace {

// While frames keep arriving, the thread sleeps this long instead of waking for each batch.
constexpr Duration kBatchInterval = 1ms;
// The wait for an ng reply counts as setup latency.
constexpr Duration kNgReplyInterval = 200us;
constexpr Duration kArpRequestInterval = 200ms;

}  // namespace

MediaWorker::MediaWorker(const BorderPlan& border, port::Queue& queue, ArpCache& arp_cache, RecordStore& store,
                         std::uint64_t seed, NgSocket* ng_socket)
    : mac_address_(border.mac_address),
      local_endpoints_(get_local_endpoints(border)),
      queue_(queue),
      arp_cache_(arp_cache),
      ng_socket_(ng_socket),
      traffic_(local_endpoints_, seed, store,
               [this](const LegRoute& route, bool is_rtcp, std::size_t size) {
                 return allocate_packet(route, is_rtcp, size);
               }),
      thread_([this](const std::stop_token& stop) { run_loop(stop); }) {}

void MediaWorker::post_command(const LegCommand& command) {
  std::unique_lock lock(mutex_);
  posted_commands_.push_back(command);
  // The other commands can wait for the next frame or packet, before which the thread applies them.
  const bool needs_wake = command.type == LegCommand::Type::start && !std::exchange(is_woken_, true);
  lock.unlock();
  if (needs_wake) queue_.wake();
}

void MediaWorker::wake_for_ng_requests() {
  {
    const std::scoped_lock lock(mutex_);
    has_ng_requests_ = true;
  }
  ng_request_condition_.notify_one();
  queue_.wake();
}

void MediaWorker::run_loop(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "border-media");
  const std::stop_callback wake_on_stop(stop, [this] { queue_.wake(); });
  TimePoint arp_request_time;
  while (!stop.stop_requested()) {
    const std::uint64_t previous_frame_count = received_frame_count_;
    TimePoint due_time;
    for (bool is_busy = true; is_busy && !stop.stop_requested();) {
      is_busy = receive_frames();
      const TimePoint now = get_lab_time();
      if (now >= arp_request_time) {
        for (const Ipv4Address address : arp_cache_.list_unresolved_addresses()) {
          send_arp({packet::ArpOperation::request, mac_address_, local_endpoints_.first_address, packet::kBroadcastMac,
                    address});
        }
        arp_request_time = now + kArpRequestInterval;
      }
      if (ng_socket_ != nullptr) send_ng_requests();
      due_time = traffic_.send_due_packets(now);
      queue_.transmit_frames();
      is_busy |= due_time <= now;
    }
    const Duration timeout = std::max(due_time - get_lab_time(), Duration{});
    if (received_frame_count_ == previous_frame_count) {
      queue_.wait_for_frames(timeout);
    } else {
      const bool awaits_reply = ng_socket_ != nullptr && ng_socket_->awaits_reply();
      std::unique_lock lock(mutex_);
      ng_request_condition_.wait_for(lock, std::min(timeout, awaits_reply ? kNgReplyInterval : kBatchInterval),
                                     [this] { return has_ng_requests_; });
    }
  }
}

bool MediaWorker::receive_frames() {
  const std::span<const MutableBytes> frames = queue_.receive_frames();
  const TimePoint now = get_lab_time();
  if (frames.empty()) traffic_.mark_queue_empty();
  // A leg is prepared before its setup is sent, so reading the commands after the frames finds every leg they need.
  apply_commands(now);
  traffic_.receive_frames(frames, now, [this](Bytes frame) { handle_request(frame); });
  if (ng_socket_ != nullptr) ng_socket_->deliver_replies();
  received_frame_count_ += frames.size();
  return !frames.empty();
}

void MediaWorker::apply_commands(TimePoint now) {
  commands_.clear();
  {
    const std::scoped_lock lock(mutex_);
    commands_.swap(posted_commands_);
    is_woken_ = has_ng_requests_ = false;
  }
  for (const LegCommand& command : commands_) {
    switch (command.type) {
      case LegCommand::Type::prepare:
        traffic_.prepare_leg(command.slot, command.profile, command.leg_index);
        break;
      case LegCommand::Type::cancel:
        traffic_.cancel_leg(command.slot);
        break;
      case LegCommand::Type::start:
        traffic_.start_leg(command.slot, command.answer.virtual_endpoint, command.answer.ssrc, now);
        break;
      case LegCommand::Type::check_ssrc:
        traffic_.check_ssrc(command.slot, *command.answer.ssrc, now);
        break;
      case LegCommand::Type::end:
        traffic_.end_leg(command.slot, now);
        break;
    }
  }
}

void MediaWorker::send_ng_requests() {
  const std::vector<NgSocket::Datagram> requests = ng_socket_->take_requests();
  if (requests.empty()) return;
  for (const auto& [destination, payload] : requests) {
    const LegRoute route{.endpoints = {{local_endpoints_.first_address, kNgClientPort}, destination}};
    if (std::uint8_t* const output = allocate_packet(route, false, payload.size())) std::ranges::copy(payload, output);
  }
  queue_.transmit_frames();
}

void MediaWorker::handle_request(Bytes frame) {
  const packet::EthernetFrame ethernet = packet::parse_ethernet(frame).value();
  if (ethernet.ether_type == packet::EtherType::arp) return handle_arp(ethernet.payload);
  const packet::Ipv4Packet ipv4 = packet::parse_ipv4(ethernet.payload).value();
  if (ipv4.header.protocol == packet::IpProtocol::udp) {
    if (ng_socket_ == nullptr || !ng_socket_->receive_packet(ipv4)) traffic_.record_signaling_message(get_lab_time());
    return;
  }
  const auto reply = packet::build_echo_reply(ethernet.header, ipv4, mac_address_);
  if (!reply.empty()) std::ranges::copy(reply, allocate_frame(reply.size()));
}

void MediaWorker::handle_arp(Bytes payload) {
  const auto arp = packet::parse_arp(payload);
  if (!arp) return;
  const packet::ArpMessage& message = arp->message;
  arp_cache_.learn_sender(message);
  if (message.operation == packet::ArpOperation::request && local_endpoints_.contains(message.target_address)) {
    send_arp(packet::make_arp_reply(message, mac_address_));
  }
}

void MediaWorker::send_arp(const packet::ArpMessage& message) {
  const packet::EthernetHeader ethernet{message.target_mac, mac_address_};
  packet::write_arp_frame(allocate_frame(packet::get_arp_frame_size(ethernet)), ethernet, {message});
}

inline std::uint8_t* MediaWorker::allocate_packet(const LegRoute& route, bool is_rtcp, std::size_t size) {
  const ArpCache::Entry next_hop = arp_cache_.get_entry(route.endpoints.remote.address);
  if (next_hop.is_resolved == 0) return nullptr;
  packet::UdpFrameHeader header{
      .source = route.endpoints.local, .destination = route.endpoints.remote, .dscp = packet::kDscpExpeditedForwarding};
  header.source.port += is_rtcp;
  header.destination.port += is_rtcp;
  std::uint8_t* const frame = allocate_frame(header.get_size() + size);
  std::uint8_t* const payload = packet::write_udp_frame_header(frame, header, size);
  packet::set_mac_addresses(frame, next_hop.mac_address, mac_address_);
  return payload;
}

inline std::uint8_t* MediaWorker::allocate_frame(std::size_t size) {
  if (std::uint8_t* frame = port::allocate_frame_or_transmit(queue_, size)) return frame;
  // A real interface may still have no free buffer. The frame is then lost.
  thread_local std::array<std::uint8_t, port::kMaxFrameSize> lost_frame;
  return lost_frame.data();
}

}  // namespace pomona::lab
