// The part of Controller that dispatches the messages of engines and other relays.
#include "control/controller.hpp"
#include "control/inventory.hpp"

namespace pomona::control {

Result<> Controller::handle_peer_message(std::string_view message, TimePoint now) {
  return message.starts_with(kCopyMessagePrefix) ? handle_copy_message(message.substr(1), now)
                                                 : replica_.handle_message(message, now);
}

Result<> Controller::handle_engine_message(ConnectionId connection, std::string_view message, TimePoint now) {
  proto::EngineMessage decoded;
  if (!decoded.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_error("{} bytes are not an EngineMessage", message.size());
  }
  advance_time(now);
  return dispatch_engine_message(connection, decoded, now);
}

void Controller::handle_engine_disconnection(ConnectionId connection) {
  engine_links_.handle_disconnection(connection);
  if (recovery_) recovery_->handle_disconnection(connection);
}

Result<> Controller::dispatch_engine_message(ConnectionId connection, proto::EngineMessage& message, TimePoint now) {
  if (active_ && !executor_ && !message.has_receipt() && !message.has_registration()) {
    active_->deferred_messages.emplace_back(connection, std::move(message));
    return {};
  }
  // The engine must end the sessions that freed quota before the QuotaCommit lets it give that to another group.
  if (executor_ && message.has_quota_offer()) active_->replicator.encode_changes();
  if (Result<> result = engine_links_.handle_message(connection, message); !result) return result;
  // With an empty table, this relay has no probe reply to learn it from.
  if (Epoch{message.epoch()} > assignment_.epoch) effects_.report_higher_epoch(Epoch{message.epoch()});
  const std::optional<std::uint64_t> sender = engine_links_.find_sender(connection, message);
  if (!sender) return {};
  if (message.has_report()) {
    return recovery_->handle_report(connection, *sender, std::move(*message.mutable_report()), now);
  }
  if (!active_) return {};
  if (message.has_receipt()) active_->replicator.handle_receipt(*sender, message.receipt());
  if (!message.has_inventory()) return {};
  const proto::Inventory& inventory = message.inventory();
  if (Result<> validation = validate_inventory(inventory); !validation) return validation;
  if (!recovery_->request_late_report(*sender, inventory)) active_->replicator.reconcile_engine(*sender, inventory);
  return {};
}

Result<> Controller::handle_copy_message(std::string_view payload, TimePoint now) {
  proto::CopyMessage message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      message.group() != to_underlying(config_.replication.group)) {
    return make_error("{} bytes are not a CopyMessage of group {}", payload.size(),
                      to_underlying(config_.replication.group));
  }
  advance_time(now);
  if (message.has_page()) return recovery_ ? recovery_->handle_copy_page(std::move(message), now) : Result<>{};
  const Epoch epoch{message.epoch()};
  const rules::RuleTable& table = state_.get_complete_table();
  if (epoch < assignment_.epoch || rules::get_epoch(table.get_revision()) > epoch) return {};
  proto::CopyMessage reply;
  reply.set_epoch(message.epoch());
  reply.set_request_time_us(message.request_time_us());
  reply.set_first_slot(message.first_slot());
  if (table.get_revision() >= rules::get_first_revision(epoch)) {
    // The table comes from the requester. An empty copy ends its wait for this relay.
    reply.mutable_page()->set_is_last_page(true);
  } else {
    // The previous active may have acknowledged entries without telling this relay of their commit.
    replica_.apply_all_entries();
    reply.set_next_slot(read_copy_page(table, message.request(), message.first_slot(), *reply.mutable_page()));
    if (table_clock_) reply.mutable_page()->set_group_time_us(table_clock_->to_group_time(now).count());
  }
  send_copy_message(config_, static_cast<RelayId>(message.sender_relay()), std::move(reply), effects_);
  return {};
}

}  // namespace pomona::control
