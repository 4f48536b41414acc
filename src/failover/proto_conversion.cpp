#include "failover/proto_conversion.hpp"

namespace pomona::failover {
namespace {

proto::GroupMember make_member(auto id, Incarnation incarnation) {
  proto::GroupMember message;
  message.set_id(to_underlying(id));
  message.set_incarnation(to_underlying(incarnation));
  return message;
}

}  // namespace

proto::GroupView to_proto(const View& view) {
  proto::GroupView message;
  message.set_epoch(to_underlying(view.epoch));
  message.set_sequence(view.sequence);
  message.set_cause(to_underlying(view.cause));
  message.set_feature_level(to_underlying(view.feature_level));
  *message.mutable_active() = make_member(view.active.relay, view.active.incarnation);
  for (const auto& [relay, incarnation] : view.standbys) *message.add_standbys() = make_member(relay, incarnation);
  for (const auto& [id, incarnation] : view.voters.current) *message.add_voters() = make_member(id, incarnation);
  for (const auto& [id, incarnation] : view.voters.next) *message.add_next_voters() = make_member(id, incarnation);
  for (const auto& [id, journal] : view.journals) *message.add_journals() = make_member(id, journal);
  return message;
}

proto::Ballot to_proto(const Ballot& ballot) {
  proto::Ballot message;
  message.set_generation(ballot.generation);
  message.set_round(ballot.round);
  message.set_proposer(to_underlying(ballot.proposer));
  return message;
}

proto::EndpointSpace to_proto(const VirtualEndpointSpace& space) {
  proto::EndpointSpace message;
  message.set_first_address(to_underlying(space.first_address));
  message.set_address_count(space.address_count);
  message.set_first_port(space.first_port);
  message.set_port_count(space.port_count);
  return message;
}

std::int64_t ProtoReader::read_integer(std::string_view name, std::int64_t value, std::int64_t minimum,
                                       std::int64_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  if (result_) result_ = make_error("{} is {}, expected {} to {}", name, value, minimum, maximum);
  return minimum;
}

std::uint64_t ProtoReader::read_counter(std::string_view name, std::uint64_t value) {
  return read_integer(name, static_cast<std::int64_t>(value), 0, INT64_MAX);
}

VoterId ProtoReader::read_voter_id(std::string_view name, std::uint32_t value) {
  return static_cast<VoterId>(read_integer(name, value, 0, to_underlying(make_witness_id(UINT8_MAX))));
}

RelayId ProtoReader::read_relay_id(std::string_view name, std::uint32_t value) {
  return static_cast<RelayId>(read_integer(name, value, 0, UINT8_MAX));
}

Member ProtoReader::read_member(const proto::GroupMember& message) {
  return {read_relay_id("id of a view's member", message.id()), Incarnation{message.incarnation()}};
}

View ProtoReader::read_view(const proto::GroupView& message, std::uint64_t generation) {
  const bool is_known_cause = message.cause() <= to_underlying(EpochCause::switchover);
  View view{.epoch = Epoch{message.epoch()},
            .sequence = read_counter("sequence", message.sequence()),
            .cause = is_known_cause ? static_cast<EpochCause>(message.cause()) : EpochCause::unknown,
            .active = read_member(message.active())};
  view.feature_level = static_cast<FeatureLevel>(
      read_integer("feature level of the view", message.feature_level(), 0, to_underlying(kFeatureLevel)));
  read_integer("number of standbys", message.standbys_size(), 0, kMaxRelayCount - 1);
  for (const proto::GroupMember& element : message.standbys()) {
    const Member standby = view.standbys.emplace_back(read_member(element));
    read_integer("number of a view's entries for one relay",
                 std::ranges::count(view.get_members(), standby.relay, &Member::relay), 1, 1);
  }
  view.voters = {read_voters(message.voters()), read_voters(message.next_voters())};
  read_integer("number of journals", message.journals_size(), 0, 2 * kMaxVoterCount);
  for (const proto::GroupMember& journal : message.journals()) {
    view.journals[read_voter_id("id of a journal's voter", journal.id())] = JournalId{journal.incarnation()};
  }
  if (message.voters().empty() && !record_.sets().empty()) {
    const auto set = std::ranges::find(record_.sets(), generation, &proto::GroupRecord::VoterSet::generation);
    view.voters.current = read_voters((set != record_.sets().end() ? *set : *record_.sets().rbegin()).voters());
  }
  return view;
}

Ballot ProtoReader::read_ballot(const proto::Ballot& message) {
  return {read_counter("ballot generation", message.generation()), read_counter("ballot round", message.round()),
          Incarnation{message.proposer()}};
}

std::vector<VoterMember> ProtoReader::read_voters(
    const google::protobuf::RepeatedPtrField<proto::GroupMember>& messages) {
  read_integer("number of voters", messages.size(), 0, kMaxVoterCount);
  std::vector<VoterMember> voters;
  for (const proto::GroupMember& message : messages) {
    // Ascending order excludes duplicates.
    if (!voters.empty()) read_integer("next voter id", message.id(), to_underlying(voters.back().id) + 1, UINT32_MAX);
    voters.push_back({read_voter_id("voter id", message.id()), Incarnation{message.incarnation()}});
  }
  return voters;
}

VirtualEndpointSpace ProtoReader::read_endpoint_space(const proto::EndpointSpace& message) {
  return {Ipv4Address{message.first_address()}, message.address_count(),
          static_cast<std::uint16_t>(read_integer("first_port", message.first_port(), 0, UINT16_MAX)),
          message.port_count()};
}

}  // namespace pomona::failover
