// The part of Controller that dispatches the messages of engines and other relays.
#include "control/controller.hpp"

namespace pomona::control {

Result<> Controller::handle_peer_message(std::string_view message, TimePoint now) {
  // An active of release 0.2 asks for a copy of the table with this prefix, and goes on without an answer.
  if (message.starts_with('\0')) return {};
  return replica_.handle_message(message, now);
}

Result<> Controller::handle_engine_message(ConnectionId connection, std::string_view message, TimePoint now) {
  proto::EngineMessage decoded;
  if (!decoded.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_error("{} bytes are not an EngineMessage", message.size());
  }
  advance_time(now);
  // Each recorded call of a re-pin reports its new file. Only the client of a tentative change waits for that.
  if (decoded.has_recording_report() && executor_ && defers_requests(now) &&
      get_table().find_undo_record(LegSlot{decoded.recording_report().first_leg_slot()}) == nullptr) {
    active_->deferred_messages.emplace_back(connection, std::move(decoded));
    return {};
  }
  return dispatch_engine_message(connection, decoded);
}

bool Controller::has_repin_priority(TimePoint now) const {
  return executor_ && repin_window_.has_priority(executor_->engines.has_planned_moves(), now);
}

bool Controller::defers_requests(TimePoint now) const {
  return has_repin_priority(now) || (executor_ && !active_->deferred_messages.empty());
}

void Controller::dispatch_deferred_messages(std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && executor_ && !active_->deferred_messages.empty(); ++count) {
    auto [connection, message] = std::move(active_->deferred_messages.front());
    active_->deferred_messages.pop_front();
    // An error would only have closed the connection.
    std::ignore = dispatch_engine_message(connection, message);
    if (state_.is_entry_full()) append_transaction(poll_time_);
  }
}

void Controller::handle_engine_disconnection(ConnectionId connection) {
  dispatch_deferred_messages();
  engine_links_.handle_disconnection(connection);
}

Result<> Controller::dispatch_engine_message(ConnectionId connection, proto::EngineMessage& message) {
  if (active_ && !executor_ && !message.has_receipt() && !message.has_registration()) {
    active_->deferred_messages.emplace_back(connection, std::move(message));
    return {};
  }
  // The engine must end the sessions that freed quota before the QuotaCommit lets it give that to another group.
  if (executor_ && message.has_quota_offer()) active_->sessions.encode_changes();
  if (Result<> result = engine_links_.handle_message(connection, message); !result) return result;
  // With an empty table, this relay has no probe reply to learn it from.
  if (Epoch{message.epoch()} > assignment_.epoch) effects_.report_higher_epoch(Epoch{message.epoch()});
  const std::optional<std::uint64_t> sender = engine_links_.find_sender(connection, message);
  if (!sender) return {};
  if (message.has_playback_report()) {
    executor_->calls.set_feature_level(assignment_.feature_level);
    executor_->calls.store_playback_report(message.playback_report());
    if (state_.is_entry_full()) append_transaction(poll_time_);
  }
  if (message.has_session_failure()) executor_->engines.handle_session_failure(message.session_failure());
  if (message.has_receipt()) active_->sessions.handle_receipt(*sender, message.receipt());
  return message.has_inventory() ? active_->sessions.reconcile_engine(*sender, message.inventory()) : Result<>{};
}

}  // namespace pomona::control
