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

void Synchronizer::send_due_requests() {
  if (context_.claims.get_fleet().is_synchronized()) return;
  if (version_ != membership_.get_version()) start_round(Message::CONFIRM);
  const GroupTime now = context_.host.get_time();
  if (now < retry_time_) return;
  retry_time_ = now + kRetryInterval;
  for (const GroupId group : awaited_groups_) {
    if (!membership_.is_silent(group)) context_.outbox.get_writer().add_message(group, request_);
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
