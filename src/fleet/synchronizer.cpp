#include "fleet/synchronizer.hpp"

namespace pomona::fleet {

void Synchronizer::handle_reply(GroupId sender, const Message& reply) {
  const bool is_confirming = request_.type() == Message::CONFIRM;
  if (version_ != membership_.get_version() || reply.number() != request_.number() ||
      reply.type() != (is_confirming ? Message::CONFIRMED : Message::REPEATED)) {
    return;
  }
  if (awaited_groups_.erase(sender) == 0 || !awaited_groups_.empty()) return;
  is_confirming ? start_round(Message::REPEAT) : membership_.finish_synchronization();
}

void Synchronizer::handle_open_range(const Message& message) {
  // Either shows that the sender has had this group's homes since.
  if (context_.claims.get_fleet().is_synchronized() || message.session() == membership_.get_digest()) return;
  membership_.close_ranges(get_endpoint(message).address, rules::unpack_endpoint(message.number()).address);
}

void Synchronizer::send_due_requests() {
  if (context_.claims.get_fleet().is_synchronized()) return;
  if (version_ != membership_.get_version()) start_round(Message::CONFIRM);
  const GroupTime now = context_.host.get_time();
  if (now < retry_time_) return;
  retry_time_ = now + kRetryInterval;
  for (const GroupId group : awaited_groups_) {
    if (membership_.is_silent(group)) continue;
    context_.outbox.get_writer().add_message(group, request_);
    if (membership_.has_other_configuration(group)) send_open_ranges(group);
  }
}

void Synchronizer::send_open_ranges(GroupId receiver) {
  const proto::FleetState& fleet = context_.claims.get_fleet();
  Message message;
  message.set_type(Message::OPEN_RANGE);
  message.set_session(membership_.get_digest());
  for (int index = 0; index < fleet.ranges_size(); ++index) {
    if (!fleet.ranges(index).is_open()) continue;
    message.set_endpoint(rules::pack_endpoint({Ipv4Address{fleet.ranges(index).first_address()}, 0}));
    message.set_number(rules::pack_endpoint({get_last_address(fleet, index), UINT16_MAX}));
    context_.outbox.get_writer().add_message(receiver, message);
  }
}

void Synchronizer::start_round(Message::Type type) {
  version_ = membership_.get_version();
  request_.set_type(type);
  request_.set_number(context_.generate_number());
  request_.set_session(membership_.get_digest());
  const std::vector<GroupId> peers = membership_.list_peers();
  awaited_groups_ = {peers.begin(), peers.end()};
  retry_time_ = GroupTime::min();
}

}  // namespace pomona::fleet
