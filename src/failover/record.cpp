#include "failover/record.hpp"

#include <google/protobuf/util/json_util.h>

#include "failover/proto_conversion.hpp"

namespace pomona::failover {

std::string format_voter_name(VoterId voter) {
  return is_witness(voter) ? fmt::format("witness-{}", to_underlying(voter) - to_underlying(kFirstWitness))
                           : fmt::format("relay-{}", to_underlying(voter));
}

bool VoterSet::has_challenger(VoterMember relay) const {
  return std::ranges::any_of(challengers, [&](VoterMember challenger) {
    return challenger == relay || challenger == VoterMember{.id = relay.id};
  });
}

bool VoterSet::needs_second_voter(VoterMember challenger) const {
  return is_witness(voters.back().id) && std::ranges::count(voters, challenger) != 0;
}

std::string format_endpoint_space(const VirtualEndpointSpace& space) {
  return fmt::format("first_address = {}, address_count = {}, first_port = {}, port_count = {}",
                     to_string(space.first_address), space.address_count, space.first_port, space.port_count);
}

std::string encode_record(const Record& record) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  check_invariant(MessageToJsonString(to_proto(record), &text, options).ok(), "a record has a JSON form");
  return text;
}

Result<Record> decode_record(const std::string& text) {
  constexpr std::size_t kMaxSize = 16384;
  if (text.size() > kMaxSize) return make_error("record has {} bytes, the limit is {}", text.size(), kMaxSize);
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  proto::GroupRecord message;
  if (const auto status = JsonStringToMessage(text, &message, options); !status.ok()) {
    return make_error("record is not valid JSON: {}", status.ToString());
  }
  ProtoReader reader;
  Record record = reader.read_record(message);
  return reader.get_result().map([&] { return std::move(record); });
}

}  // namespace pomona::failover
