// Converts the values that heartbeats and vote files share.
#pragma once

#include "failover/heartbeat.hpp"
#include "proto/heartbeat.pb.h"

namespace pomona::failover {

proto::GroupView to_proto(const View& view);
proto::Ballot to_proto(const Ballot& ballot);
proto::EndpointSpace to_proto(const VirtualEndpointSpace& space);

// Its methods return a value even for a field that is out of range, and get_result then names the first such field.
class ProtoReader {
 public:
  // `record` is that of the message to be read. It is empty unless release 0.2.0 wrote the message.
  explicit ProtoReader(const proto::GroupRecord& record) : record_(record) {}

  std::int64_t read_integer(std::string_view name, std::int64_t value, std::int64_t minimum, std::int64_t maximum);
  // For a value that is incremented.
  std::uint64_t read_counter(std::string_view name, std::uint64_t value);
  VoterId read_voter_id(std::string_view name, std::uint32_t value);
  RelayId read_relay_id(std::string_view name, std::uint32_t value);
  // A view without voters gets those of the record's set with `generation`, or else of its last set.
  View read_view(const proto::GroupView& message, std::uint64_t generation = 0);
  Ballot read_ballot(const proto::Ballot& message);
  VirtualEndpointSpace read_endpoint_space(const proto::EndpointSpace& message);

  Result<> get_result() const { return result_; }

 private:
  Member read_member(const proto::GroupMember& message);
  std::vector<VoterMember> read_voters(const google::protobuf::RepeatedPtrField<proto::GroupMember>& messages);

  const proto::GroupRecord& record_;
  Result<> result_;
};

}  // namespace pomona::failover
