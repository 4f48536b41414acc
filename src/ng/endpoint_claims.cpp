#include "ng/endpoint_claims.hpp"

#include <bitset>

#include "ng/request_list.hpp"
#include "ng/stream_selection.hpp"

namespace pomona::ng {

LegOrigins select_answer_origins(const SipEvent& event, bool is_first_answer) {
  // An acceptance or a completed re-offer shows that the dialog is alive, but not that its endpoints are the newest.
  const bool completes_reoffer = is_first_answer && event.is_in_dialog;
  LegOrigins origins = event.accepts_dialog || completes_reoffer ? kAcceptedLegs : kRestoredLegs;
  const int answerer_index = event.sender.from_index;
  const auto set_origins = [&](std::size_t party_index, LegOrigin origin) {
    for (std::size_t index = party_index; index < origins.size(); index += 2) origins[index] = origin;
  };
  if (is_first_answer && event.request.offer().is_new()) set_origins(1 - answerer_index, LegOrigin::new_sdp);
  if (event.is_new || (completes_reoffer && event.is_identified)) {
    set_origins(answerer_index, is_answered(*event.sender.dialog) ? LegOrigin::new_sdp : LegOrigin::new_endpoint);
  }
  return origins;
}

// A side that holds with address 0.0.0.0 may use its port for another call, so its resume signals the port anew.
void apply_zero_addresses(DialogMatch sender, const proto::Media& audio, const sdp::Streams& opaque_streams,
                          LegOrigins& origins) {
  proto::Party& party = sender.get_from_party();
  const std::bitset<kMaxStreamCount> had_zero_address =
      party.zero_address_mask() | (party.has_zero_address() ? 1U : 0U);
  std::bitset<kMaxStreamCount> has_zero_address;
  for (std::uint32_t pair_index = 0; pair_index < kMaxStreamCount; ++pair_index) {
    const proto::Media* stream =
        pair_index == 0 ? &get_first_stream(audio, opaque_streams) : find_stream(opaque_streams, pair_index);
    if (stream == nullptr || sdp::is_disabled(*stream)) continue;
    LegOrigin& origin = origins[2 * pair_index + sender.from_index];
    has_zero_address[pair_index] = stream->endpoint().address() == 0;
    if (has_zero_address[pair_index]) {
      origin = LegOrigin::unchanged;
    } else if (had_zero_address[pair_index] && origin == LegOrigin::new_sdp) {
      origin = LegOrigin::new_endpoint;
    }
  }
  party.set_has_zero_address(has_zero_address[0]);
  party.set_zero_address_mask(has_zero_address.reset(0).to_ulong());
}

const proto::Media* find_pending_offer(const proto::Dialog& dialog, int index) {
  using proto::Request;
  const proto::OfferTransaction& transaction = dialog.parties(index).transaction();
  const proto::Offer* offer = transaction.state() == proto::OfferTransaction::PENDING ? &transaction.offer() : nullptr;
  for (const Request& request : dialog.requests()) {
    const Request::Phase phase = request.phase();
    const bool is_pending =
        phase == Request::OFFERED || phase == Request::LATE_OFFERED || phase == Request::LATE_ACCEPTED;
    const bool is_own = std::cmp_equal(request.sender_index(), index) != has_late_offer(request);
    if (is_pending && is_own && !request.is_first_invite()) offer = &request.offer();
  }
  return offer != nullptr ? &get_first_stream(offer->media(), offer->opaque_media()) : nullptr;
}

}  // namespace pomona::ng
