#include "fleet/datagram.hpp"

namespace pomona::fleet {
namespace {

constexpr std::uint64_t kMaxGroup = UINT16_MAX;
constexpr std::uint64_t kMaxEndpoint = (std::uint64_t{1} << 48) - 1;
// Leaves room for increments.
constexpr std::uint64_t kMaxGeneration = INT32_MAX;
// Of a Message with all fields, as a part of a datagram.
constexpr std::size_t kMaxMessageSize = 72;

}  // namespace

std::optional<rules::Claim> find_holder(const Message& message) {
  if (!message.has_holder_group()) return std::nullopt;
  return rules::Claim{static_cast<GroupId>(message.holder_group()), message.holder_number()};
}

void set_holder(Message& message, rules::Claim holder) {
  message.set_holder_group(to_underlying(holder.group));
  message.set_holder_number(holder.number);
}

Message make_reply(Message request, Message::Type type) {
  request.set_type(type);
  return request;
}

Result<> parse_datagram(Bytes body, proto::ClaimDatagram& datagram) {
  if (!datagram.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error("{} bytes are not a ClaimDatagram", body.size());
  }
  Result<> result;
  const auto check_range = [&](std::string_view field, std::uint64_t value, std::uint64_t maximum) {
    if (value > maximum) result = make_error("{}: expected at most {}, got {}", field, maximum, value);
  };
  check_range("sender_group", datagram.sender_group(), kMaxGroup);
  check_range("receiver_group", datagram.receiver_group(), kMaxGroup);
  for (const std::uint64_t entry : datagram.generations()) {
    check_range("group of a generation", entry >> 32, kMaxGroup);
    check_range("generation", unpack_generation(entry).second, kMaxGeneration);
  }
  for (const Message& message : datagram.messages()) {
    check_range("endpoint", message.endpoint(), kMaxEndpoint);
    check_range("holder_group", message.holder_group(), kMaxGroup);
    if (message.number() == 0) return make_error("number: expected at least 1, got 0");
  }
  return result;
}

// Concatenated protobuf messages parse as one, whose repeated fields are concatenated.
void DatagramWriter::add_message(GroupId receiver, const Message& message) {
  std::string& body = open_body(receiver);
  part_.Clear();
  *part_.add_messages() = message;
  part_.AppendToString(&body);
  if (body.size() + kMaxMessageSize + header_.size() + ClaimAuthenticator::kTagSize <= kMaxPayloadSize) return;
  full_bodies_.emplace_back(receiver, std::move(body));
  open_bodies_.erase(receiver);
}

void DatagramWriter::send_datagrams(Sender send_datagram) {
  const auto send_bodies = [&](auto& bodies) {
    for (auto& [receiver, body] : bodies) {
      body += header_;
      authenticator_.append_tag(body);
      send_datagram(receiver, std::move(body));
    }
    bodies.clear();
  };
  send_bodies(full_bodies_);
  send_bodies(open_bodies_);
}

std::string& DatagramWriter::open_body(GroupId receiver) {
  const auto [entry, is_new] = open_bodies_.try_emplace(receiver);
  if (is_new) {
    entry->second.reserve(kMaxPayloadSize / 4);
    part_.Clear();
    part_.set_receiver_group(to_underlying(receiver));
    part_.AppendToString(&entry->second);
  }
  return entry->second;
}

}  // namespace pomona::fleet
