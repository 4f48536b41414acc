// Builds the ng commands for a CallRequest, and reads their replies.
#pragma once

#include <boost/json/value.hpp>

#include "agent/backend.hpp"
#include "proto/signaling.pb.h"

namespace pomona::agent {

// Returns the audio stream in the reply to an offer or answer.
Result<proto::Media> parse_reply_media(const boost::json::object& reply);

// Sets up one call with an offer by party 0 and an answer by party 1.
//
// The answer leaves party 0 only the codecs that party 1's map to. If party 0 has more, an offer by party 1 restores
// them. An offer may renumber its receiver's formats, and rtpengine 10.5 applies that to one direction only, so the
// parties then offer in turn until no number changes.
class Negotiation {
 public:
  explicit Negotiation(CallRequest request);

  bool is_complete() const { return step_ == Step::complete; }
  // Requires !is_complete().
  boost::json::object make_command() const;
  // Takes the successful reply to make_command. After an error the negotiation cannot continue.
  Result<> handle_reply(const boost::json::object& reply);

  const CallRequest& get_request() const { return request_; }
  const CallBinding& get_binding() const { return binding_; }

 private:
  enum class Step : std::uint8_t { offer, answer, further_offer, complete };

  std::size_t get_offerer_index() const { return further_offer_count_ % kPartyCount; }
  // Returns the voice codecs of a party that the other party lacks, and its events if the other has none or distinct
  // ones.
  Codecs list_exclusive_codecs(std::size_t party_index) const;
  void add_recording_options(boost::json::object& command) const;
  void add_transcoding_options(boost::json::object& command) const;
  Result<> handle_codecs(Step step, const Codecs& codecs);
  Result<> start_further_offer();
  // Takes the payload types that rtpengine offers the party. Fails if none is a voice codec that the party accepts.
  Result<> adopt_payload_types(std::size_t party_index, const Codecs& offered);
  tl::unexpected<std::string> make_transcoding_error(std::size_t receiver_index) const;

  CallRequest request_;
  bool is_transcoded_;
  bool has_distinct_events_;
  // By party. 0 unless the call is transcoded.
  std::array<std::uint32_t, kPartyCount> encoder_ptimes_ms_{};
  CallBinding binding_;
  Step step_ = Step::offer;
  std::size_t further_offer_count_ = 0;
};

}  // namespace pomona::agent
