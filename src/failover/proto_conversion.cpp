#include "failover/proto_conversion.hpp"

namespace pomona::failover {
namespace {

// Version 1 was the view itself.
constexpr std::uint32_t kRecordVersion = 2;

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

proto::GroupRecord to_proto(const Record& record) {
  proto::GroupRecord message;
  message.set_version(kRecordVersion);
  message.set_generation(record.id.generation);
  message.set_author(to_underlying(record.id.author));
  message.set_origin(to_underlying(record.origin));
  message.set_epoch_limit(to_underlying(record.epoch_limit));
  message.set_is_challenged(record.is_challenged);
  *message.mutable_virtual_endpoints() = to_proto(record.virtual_endpoints);
  for (const RelayId relay : record.relays) message.add_relays(to_underlying(relay));
  for (const VoterSet& set : record.sets) {
    proto::GroupRecord::VoterSet& element = *message.add_sets();
    element.set_generation(set.generation);
    element.set_epoch_floor(to_underlying(set.epoch_floor));
    element.set_follows_lost_set(set.follows_lost_set);
    for (const auto& [id, incarnation] : set.voters) *element.add_voters() = make_member(id, incarnation);
    for (const VoterMember challenger : set.challengers) {
      // If a voter's incarnation were repeated, the largest record would not fit in a heartbeat.
      const bool is_voter = std::ranges::count(set.voters, challenger) != 0;
      *element.add_challengers() = make_member(challenger.id, is_voter ? Incarnation{} : challenger.incarnation);
    }
  }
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

View ProtoReader::read_view(const proto::GroupView& message) {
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
  return view;
}

Ballot ProtoReader::read_ballot(const proto::Ballot& message) {
  return {read_counter("ballot generation", message.generation()), read_counter("ballot round", message.round()),
          Incarnation{message.proposer()}};
}

std::vector<VoterMember> ProtoReader::read_voters(
    const google::protobuf::RepeatedPtrField<proto::GroupMember>& messages) {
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

Record ProtoReader::read_record(const proto::GroupRecord& message) {
  read_integer("record version", message.version(), kRecordVersion, kRecordVersion);
  read_integer("number of sets", message.sets_size(), 1, kMaxSetCount);
  Record record{.id = {read_counter("generation", message.generation()), Incarnation{message.author()}},
                .origin = Incarnation{message.origin()},
                .epoch_limit = Epoch{message.epoch_limit()},
                .is_challenged = message.is_challenged(),
                .virtual_endpoints = read_endpoint_space(message.virtual_endpoints())};
  read_integer("number of relays", message.relays_size(), 0, kMaxRelayCount);
  for (const std::uint32_t relay : message.relays()) record.relays.push_back(read_relay_id("relays", relay));
  for (const proto::GroupRecord::VoterSet& set : message.sets()) {
    read_integer("number of voters", set.voters_size(), 1, kMaxVoterCount);
    read_integer("number of challengers", set.challengers_size(), 0, kMaxRelayCount);
    record.sets.push_back({read_counter("set generation", set.generation()), Epoch{set.epoch_floor()},
                           read_voters(set.voters()), read_voters(set.challengers()), set.follows_lost_set()});
    for (const VoterMember voter : record.sets.back().voters) {
      std::ranges::replace(record.sets.back().challengers, VoterMember{.id = voter.id}, voter);
    }
  }
  return record;
}

}  // namespace pomona::failover
