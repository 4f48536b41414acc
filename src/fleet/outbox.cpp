#include "fleet/outbox.hpp"

namespace pomona::fleet {

void Outbox::add_after_commit(GroupId receiver, Message message) {
  open_batch_.committed_messages.emplace_back(receiver, std::move(message));
}

void Outbox::add_after_drain(GroupId receiver, Message message) {
  open_batch_.drained_messages.emplace_back(receiver, std::move(message));
}

void Outbox::add_when_silent(GroupId receiver, Message message) {
  const bool is_silent =
      first_drain_ && host_.has_drain_interval_ended(*first_drain_) && !host_.is_draining(get_endpoint(message));
  is_silent ? add_after_commit(receiver, std::move(message)) : add_after_drain(receiver, std::move(message));
}

void Outbox::finish_entry() {
  const rules::RuleTable& table = host_.get_table();
  if (!open_batch_.committed_messages.empty() || !open_batch_.drained_messages.empty()) {
    // Only an entry with a revision of its own shows that this relay was still the active.
    if (table.get_revision() == entry_start_revision_) {
      host_.execute_command([&](proto::Command& command) { command.set_set_revision(table.get_revision() + 1); });
    }
    open_batch_.revision = table.get_revision();
    uncommitted_batches_.push_back(std::exchange(open_batch_, {}));
  }
  entry_start_revision_ = table.get_revision();
}

void Outbox::send_messages(rules::Revision committed_revision) {
  if (!first_drain_) first_drain_ = host_.start_drain();
  for (; !uncommitted_batches_.empty() && uncommitted_batches_.front().revision <= committed_revision;
       uncommitted_batches_.pop_front()) {
    Batch& batch = uncommitted_batches_.front();
    for (const auto& [receiver, message] : batch.committed_messages) writer_.add_message(receiver, message);
    if (!batch.drained_messages.empty()) {
      draining_batches_.emplace_back(host_.start_drain(), std::move(batch.drained_messages));
    }
  }
  for (; !draining_batches_.empty() && host_.has_drain_interval_ended(draining_batches_.front().first);
       draining_batches_.pop_front()) {
    auto& [number, messages] = draining_batches_.front();
    for (auto& [receiver, message] : messages) {
      if (message.endpoint() == 0 || host_.is_draining(get_endpoint(message))) {
        if (message.endpoint() != 0 && message.type() != Message::RELEASE)
          writer_.add_message(receiver, make_reply(message, Message::DRAINING));
        slow_messages_.push_back({number, receiver, std::move(message)});
      } else {
        writer_.add_message(receiver, message);
      }
    }
  }
  for (; !slow_messages_.empty() && host_.is_drain_finished(slow_messages_.front().drain_number);
       slow_messages_.pop_front()) {
    writer_.add_message(slow_messages_.front().receiver, slow_messages_.front().message);
  }
  writer_.send_datagrams([&](GroupId receiver, std::string payload) {
    if (const proto::FleetState::Member* member = host_.get_table().get_claims().find_member(receiver)) {
      host_.send_datagram(Ipv4Address{member->address()}, std::move(payload));
    }
  });
}

}  // namespace pomona::fleet
