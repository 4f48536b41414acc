#include "dataplane/arp_handler.hpp"

#include <utility>

namespace pomona::dataplane {

void ArpHandler::handle_frame(const packet::EthernetFrame& frame) {
  const auto packet = packet::parse_arp(frame.payload);
  if (!packet || packet::is_multicast(packet->message.sender_mac) || packet::is_multicast(frame.header.source)) {
    return context_.count_drop(DropReason::malformed_frame);
  }
  const packet::ArpMessage& message = packet->message;
  if (message.sender_mac == context_.mac) return;
  if (context_.config.endpoint_space.contains(message.sender_address)) return handle_address_conflict(*packet);

  const bool is_reply = message.operation == packet::ArpOperation::reply;
  const NeighborBinding binding{message.sender_address, message.sender_mac,
                                is_reply && message.target_address == context_.config.media_address};
  if (neighbors_.admit_binding(binding)) {
    if (is_reply) path_checker_.record_arp_reply(message);
    for (WorkerChannel& channel : context_.shared.channels) channel.bindings.push(binding);
    has_new_bindings_ = true;
  }
  if (!is_reply) return answer_request(message, frame.header.source);
  link_monitor_.record_reply_destination(frame.header.destination);
  fence_check_.handle_reply(message);
  if (binding.is_reply) {
    link_monitor_.record_arp_reply(message.sender_address);
    neighbors_.report_reply_delay(message.sender_address, link_monitor_.get_empty_queue_time());
  }
}

void ArpHandler::publish_results() {
  if (std::exchange(has_new_bindings_, false)) {
    for (std::size_t index = 1; index < context_.shared.channels.size(); ++index) {
      context_.shared.port.get_queue(index).wake();
    }
  }
  if (conflicting_epoch_ > std::max(reported_epoch_, context_.role.epoch) &&
      context_.channel.events.write_available() > 0) {
    reported_epoch_ = conflicting_epoch_;
    context_.emit_event(HigherEpochSeen{conflicting_epoch_});
  }
}

void ArpHandler::handle_address_conflict(const packet::ArpPacket& packet) {
  const Epoch epoch = announcer_.verify_epoch(packet).value_or(Epoch{});
  if (epoch > context_.role.epoch || (epoch == context_.role.epoch && epoch != Epoch{} && !context_.role.is_active)) {
    context_.shared.announces_own_mac =
        context_.config.uses_virtual_mac && packet.message.sender_mac != context_.service_mac;
  }
  if (epoch <= context_.role.epoch) {
    // An announcement of the current epoch is this relay's own, which the network has reflected.
    if (epoch != context_.role.epoch) announcer_.defend_address(packet.message.sender_address);
    return;
  }
  context_.shared.permission.record_epoch(epoch);
  conflicting_epoch_ = std::max(conflicting_epoch_, epoch);
}

// The reply goes to the frame's source, so that a request cannot direct it at a third host.
void ArpHandler::answer_request(const packet::ArpMessage& request, const MacAddress& source) {
  if (request.target_address == context_.config.media_address) {
    transmitter_.send_arp(Fencing::exempt, source, {packet::make_arp_reply(request, context_.mac)});
  } else if (context_.role.is_active && context_.config.endpoint_space.contains(request.target_address)) {
    announcer_.send_signed_arp(source, packet::make_arp_reply(request, context_.get_announced_mac()));
  }
}

}  // namespace pomona::dataplane
