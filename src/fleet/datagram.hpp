// Reads and batches the datagrams between groups.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "common/claim_datagram.hpp"
#include "proto/claims.pb.h"
#include "rules/claim_table.hpp"

namespace pomona::fleet {

using Message = proto::ClaimMessage;

// It fits any tunnel unfragmented.
inline constexpr std::size_t kMaxPayloadSize = 1200;

inline Endpoint get_endpoint(const Message& message) { return rules::unpack_endpoint(message.endpoint()); }
std::optional<rules::Claim> find_holder(const Message& message);
void set_holder(Message& message, rules::Claim holder);
Message make_reply(Message request, Message::Type type);

constexpr std::uint64_t pack_generation(GroupId group, std::uint32_t generation) {
  return std::uint64_t{to_underlying(group)} << 32 | generation;
}
constexpr std::pair<GroupId, std::uint32_t> unpack_generation(std::uint64_t value) {
  return {static_cast<GroupId>(value >> 32), static_cast<std::uint32_t>(value)};
}

// Parses `body`, which has no tag, and checks the range of each field.
Result<> parse_datagram(Bytes body, proto::ClaimDatagram& datagram);

// Collects messages, and packs those for one group into as few datagrams as possible.
class DatagramWriter {
 public:
  using Sender = absl::FunctionRef<void(GroupId receiver, std::string payload)>;

  explicit DatagramWriter(const ClusterSecret& secret) : authenticator_(secret) {}

  // Sets the fields that every datagram has, except receiver_group.
  void set_header(const proto::ClaimDatagram& header) { header_ = header.SerializeAsString(); }
  void add_message(GroupId receiver, const Message& message);
  // Makes sure that `receiver` gets a datagram, even one without messages.
  void add_ping(GroupId receiver) { open_body(receiver); }
  void send_datagrams(Sender send_datagram);

 private:
  std::string& open_body(GroupId receiver);

  ClaimAuthenticator authenticator_;
  std::string header_;
  proto::ClaimDatagram part_;
  absl::btree_map<GroupId, std::string> open_bodies_;
  std::vector<std::pair<GroupId, std::string>> full_bodies_;
};

}  // namespace pomona::fleet
