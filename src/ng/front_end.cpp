#include "ng/front_end.hpp"

#include <boost/endian/conversion.hpp>
#include <boost/json/monotonic_resource.hpp>

namespace pomona::ng {
namespace {

Result<boost::json::object> decode_request(const Message& message, boost::json::monotonic_resource& memory) {
  if (message.body.size() > kMaxRequestSize) {
    return make_error("the request's size of {} bytes is above the limit of {}", message.body.size(), kMaxRequestSize);
  }
  return decode_body(message, &memory);
}

}  // namespace

FrontEnd::FrontEnd(api::CallBackend& backend, DatagramSender send_datagram)
    : backend_(backend), send_datagram_(std::move(send_datagram)) {}

void FrontEnd::receive_datagram(dataplane::ControlDatagram datagram, WallTime now) {
  const std::optional<Message> message = split_message(datagram.payload);
  if (!message) return count_dropped_datagram();
  std::array<unsigned char, 4096> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  const Result<boost::json::object> dictionary = decode_request(*message, memory);
  // Two relays that answered each other's replies with errors would never stop.
  if (dictionary && dictionary->contains("result") && !dictionary->contains("command")) return count_dropped_datagram();
  ++request_count_;
  Result<Command> command = dictionary.and_then(parse_command);
  if (!command) return send_reply(std::move(datagram), make_error_reply(command.error()));
  if (!command->options.ignored_flags.empty()) ++ignored_option_count_;
  if (command->type == Command::Type::ping) return send_reply(std::move(datagram), make_reply("pong"));
  const control::Fingerprint fingerprint = compute_fingerprint(datagram);
  if (const auto entry = refusal_causes_.find(fingerprint); entry != refusal_causes_.end()) {
    const control::Response refusal{control::Outcome::overloaded, "this command was refused before: " + entry->second};
    return send_reply(std::move(datagram), command->is_initial_offer() ? make_refusal_reply(*command, refusal)
                                                                       : make_error_reply(refusal.message));
  }
  // The reply to the original also answers its retransmission.
  if (is_in_progress(*command, fingerprint)) return;
  const bool is_new_offer =
      command->is_initial_offer() && (pending_count_ < kMaxPendingCount || !accepted_offers_.contains(fingerprint));
  const bool is_ordinary_offer = is_new_offer && !command->options.is_emergency;
  if (pending_count_ >= (is_ordinary_offer ? kMaxPendingCount : kMaxPendingCountWithReserve)) {
    if (!is_new_offer) return count_dropped_datagram();
    const control::Response refusal = make_overload_refusal();
    record_refusal(fingerprint, refusal.message);
    return send_reply(std::move(datagram), make_refusal_reply(*command, refusal));
  }

  enqueue_command(std::move(datagram), std::move(*command), fingerprint, now);
}

bool FrontEnd::is_in_progress(const Command& command, control::Fingerprint fingerprint) const {
  const auto entry = queues_.find(command.call_id);
  return entry != queues_.end() && std::ranges::any_of(entry->second, [&](const PendingCommand& other) {
           return other.transaction.get_fingerprint() == fingerprint;
         });
}

control::Response FrontEnd::make_overload_refusal() const {
  return {control::Outcome::overloaded, fmt::format("{} ng commands are in progress", pending_count_)};
}

void FrontEnd::record_refusal(control::Fingerprint fingerprint, const std::string& cause) {
  if (refusal_causes_.emplace(fingerprint, cause).second) refusal_order_.push_back(fingerprint);
  if (refusal_order_.size() <= kMaxRememberedCount) return;
  refusal_causes_.erase(refusal_order_.front());
  refusal_order_.pop_front();
}

void FrontEnd::record_acceptance(control::Fingerprint fingerprint) {
  if (!accepted_offers_.insert(fingerprint).second) return;
  if (accepted_order_.full()) accepted_offers_.erase(accepted_order_.front());
  accepted_order_.push_back(fingerprint);
}

void FrontEnd::enqueue_command(dataplane::ControlDatagram request, Command&& command, control::Fingerprint fingerprint,
                               WallTime now) {
  CallQueues::value_type& entry = *queues_.try_emplace(command.call_id).first;
  std::list<PendingCommand>& queue = entry.second;
  if (queue.size() >= kMaxPendingCountPerCall) return count_dropped_datagram();
  queue.emplace_back(std::move(request), std::move(command), fingerprint, now);
  ++pending_count_;
  if (queue.size() == 1) execute_step(entry, queue.front().transaction.get_first_step());
}

control::Fingerprint FrontEnd::compute_fingerprint(const dataplane::ControlDatagram& datagram) const {
  std::array<std::uint8_t, 14> input{};
  boost::endian::store_big_u64(input.data(), fingerprint_hash_.compute_tag(to_bytes(datagram.payload)));
  boost::endian::store_big_u32(&input[8], to_underlying(datagram.remote.address));
  boost::endian::store_big_u16(&input[12], datagram.remote.port);
  return control::Fingerprint{std::max<std::uint64_t>(fingerprint_hash_.compute_tag(input), 1)};
}

void FrontEnd::execute_step(CallQueues::value_type& entry, Transaction::Step step) {
  if (auto* request = std::get_if<control::Request>(&step)) {
    if (pending_count_ > kMaxPendingCountForSetup && control::is_ordinary_setup(*request))
      return handle_response(entry, make_overload_refusal());
    return backend_.submit_request(
        std::move(*request), [this, &entry](const control::Response& response) { handle_response(entry, response); });
  }
  std::list<PendingCommand>& queue = entry.second;
  if (const auto* reply = std::get_if<Reply>(&step)) {
    const Transaction& transaction = queue.front().transaction;
    if (transaction.is_initial_offer() && reply->get_object().contains("sdp"))
      record_acceptance(transaction.get_fingerprint());
    send_reply(std::move(queue.front().request), *reply);
  } else {
    complete_request(std::move(queue.front().request), "");
    count_dropped_datagram();
  }
  queue.pop_front();
  --pending_count_;
  if (queue.empty()) return queues_.erase(queues_.find(entry.first));
  execute_step(entry, queue.front().transaction.get_first_step());
}

void FrontEnd::handle_response(CallQueues::value_type& entry, const control::Response& response) {
  Transaction& transaction = entry.second.front().transaction;
  if (response.outcome == control::Outcome::overloaded && transaction.has_final_refusal()) {
    record_refusal(transaction.get_fingerprint(), response.message);
  }
  execute_step(entry, transaction.handle_response(response));
}

void FrontEnd::send_reply(dataplane::ControlDatagram request, const Reply& reply) {
  if (reply.get_object().contains("error-reason")) ++error_count_;
  const Message message = *split_message(request.payload);
  std::string encoded_reply = encode_message(message.cookie, reply, message.get_encoding());
  complete_request(std::move(request), std::move(encoded_reply));
}

void FrontEnd::complete_request(dataplane::ControlDatagram request, std::string encoded_reply) {
  send_datagram_(
      {request.local, request.remote, std::move(encoded_reply), std::move(request.payload), request.request_deadline});
}

}  // namespace pomona::ng
