// Converts the values that heartbeats, stored records and voter states share.
#pragma once

#include "failover/heartbeat.hpp"
#include "proto/heartbeat.pb.h"

namespace pomona::failover {

proto::GroupView to_proto(const View& view);
proto::Ballot to_proto(const Ballot& ballot);
proto::EndpointSpace to_proto(const VirtualEndpointSpace& space);
proto::GroupRecord to_proto(const Record& record);

// Its methods return a value even for a field that is out of range, and get_result then names the first such field.
class ProtoReader {
 public:
  std::int64_t read_integer(std::string_view name, std::int64_t value, std::int64_t minimum, std::int64_t maximum);
  // For a value that is incremented.
  std::uint64_t read_counter(std::string_view name, std::uint64_t value);
  VoterId read_voter_id(std::string_view name, std::uint32_t value);
  RelayId read_relay_id(std::string_view name, std::uint32_t value);
  View read_view(const proto::GroupView& message);
  Ballot read_ballot(const proto::Ballot& message);
  VirtualEndpointSpace read_endpoint_space(const proto::EndpointSpace& message);
  Record read_record(const proto::GroupRecord& message);

  Result<> get_result() const { return result_; }

 private:
  Member read_member(const proto::GroupMember& message);
  std::vector<VoterMember> read_voters(const google::protobuf::RepeatedPtrField<proto::GroupMember>& messages);

  Result<> result_;
};

}  // namespace pomona::failover
