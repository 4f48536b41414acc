#include "failover/vote.hpp"

#include "failover/config.hpp"
#include "failover/proto_conversion.hpp"

namespace pomona::failover {
namespace {

std::uint64_t encode_endpoint(std::optional<Endpoint> endpoint) {
  return endpoint ? std::uint64_t{to_underlying(endpoint->address)} << 16 | endpoint->port : 0;
}

std::optional<Endpoint> decode_endpoint(std::uint64_t value) {
  if (value == 0) return std::nullopt;
  return Endpoint{static_cast<Ipv4Address>(value >> 16), static_cast<std::uint16_t>(value)};
}

}  // namespace

Vote discard_vote(const Vote& vote) {
  return {.min_epoch = std::max(vote.min_epoch, vote.view ? vote.view->epoch : Epoch{})};
}

std::string encode_vote(const Vote& vote) {
  proto::VoterState state;
  state.set_incarnation(to_underlying(vote.incarnation));
  *state.mutable_promised() = to_proto(vote.promised);
  *state.mutable_accepted() = to_proto(vote.accepted);
  if (vote.view) *state.mutable_view() = to_proto(*vote.view);
  state.set_max_grant_duration_ns(vote.max_grant_duration.count());
  if (vote.virtual_endpoints) *state.mutable_virtual_endpoints() = to_proto(*vote.virtual_endpoints);
  state.set_min_epoch(to_underlying(vote.min_epoch));
  for (const VoterAddress& address : vote.addresses) {
    proto::VoterState::Address& message = *state.add_addresses();
    message.set_id(to_underlying(address.id));
    message.set_control(encode_endpoint(address.control));
    message.set_media(encode_endpoint(address.media));
    message.set_replication(encode_endpoint(address.replication));
  }
  return state.SerializeAsString();
}

Result<Vote> decode_vote(std::string_view bytes) {
  proto::VoterState state;
  if (!state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error("vote is not a protobuf message");
  }
  ProtoReader reader(state.record());
  Vote vote{.incarnation = Incarnation{state.incarnation()},
            .promised = reader.read_ballot(state.promised()),
            .accepted = reader.read_ballot(state.accepted()),
            .max_grant_duration = Duration(reader.read_integer("max_grant_duration_ns", state.max_grant_duration_ns(),
                                                               0, kMaxLeaseDuration.count())),
            .min_epoch = Epoch{state.min_epoch()}};
  if (state.has_view()) vote.view = reader.read_view(state.view(), vote.accepted.generation);
  if (state.has_virtual_endpoints() || state.has_record()) {
    vote.virtual_endpoints =
        reader.read_endpoint_space(state.has_record() ? state.record().virtual_endpoints() : state.virtual_endpoints());
  }
  for (const proto::VoterState::Address& address : state.addresses()) {
    vote.addresses.push_back({reader.read_voter_id("id of an address", address.id()),
                              decode_endpoint(address.control()).value_or(Endpoint{}), decode_endpoint(address.media()),
                              decode_endpoint(address.replication())});
  }
  return reader.get_result().map([&] { return std::move(vote); });
}

std::string format_endpoint_space(const VirtualEndpointSpace& space) {
  return fmt::format("first_address = {}, address_count = {}, first_port = {}, port_count = {}",
                     to_string(space.first_address), space.address_count, space.first_port, space.port_count);
}

}  // namespace pomona::failover
