#include "ng/sip_event.hpp"

namespace pomona::ng {
namespace {

using Phase = proto::Request::Phase;
using enum SipAction;
using enum SipMessage;

struct Row {
  Phase phase;
  SipMessage message;
  Transition transition;
};

constexpr Phase kNoOffer = proto::Request::NO_OFFER;
constexpr Phase kOffered = proto::Request::OFFERED;
constexpr Phase kEarlyAnswered = proto::Request::EARLY_ANSWERED;
constexpr Phase kSuperseded = proto::Request::SUPERSEDED;
constexpr Phase kCompleted = proto::Request::COMPLETED;
constexpr Phase kFailed = proto::Request::FAILED;
constexpr Phase kLateOffered = proto::Request::LATE_OFFERED;
constexpr Phase kLateAccepted = proto::Request::LATE_ACCEPTED;
constexpr Phase kLateAnswered = proto::Request::LATE_ANSWERED;
constexpr Phase kLateCompleted = proto::Request::LATE_COMPLETED;
constexpr Phase kLateFailed = proto::Request::LATE_FAILED;

// RFC 6337, table 1. A 2xx wins over a failure, which may have been the proxy's own timeout.
// clang-format off
constexpr auto kTransitions = std::to_array<Row>({
    {kNoOffer,       request,             {record_offer,  kOffered}},
    {kNoOffer,       provisional,         {record_offer,  kLateOffered}},
    {kNoOffer,       success,             {record_offer,  kLateAccepted}},

    // Until the answer, a proxy may send the offer again with other options.
    {kOffered,       request,             {record_offer,  kOffered}},
    {kOffered,       provisional,         {apply_answer,  kEarlyAnswered}},
    {kOffered,       success,             {apply_answer,  kCompleted}},
    {kOffered,       success_without_sdp, {decline_offer, kOffered}},
    {kOffered,       failure,             {restore_legs,  kFailed}},
    {kOffered,       later_answer,        {none,          kSuperseded}},

    {kEarlyAnswered, provisional,         {apply_answer,  kEarlyAnswered}},
    {kEarlyAnswered, success,             {apply_answer,  kCompleted}},
    {kEarlyAnswered, success_without_sdp, {none,          kCompleted}},
    {kEarlyAnswered, failure,             {restore_legs,  kFailed}},
    {kEarlyAnswered, later_answer,        {none,          kSuperseded}},

    {kSuperseded,    provisional,         {revise_answer, kSuperseded}},
    {kSuperseded,    success,             {revise_answer, kCompleted}},
    {kSuperseded,    success_without_sdp, {none,          kCompleted}},
    {kSuperseded,    failure,             {none,          kCompleted}},

    {kFailed,        success,             {apply_answer,  kCompleted}},
    {kFailed,        success_without_sdp, {restore_legs,  kCompleted}},
    {kFailed,        later_answer,        {none,          kCompleted}},

    {kLateOffered,   provisional,         {record_offer,  kLateOffered}},
    {kLateOffered,   success,             {record_offer,  kLateAccepted}},
    {kLateOffered,   acknowledgment,      {apply_answer,  kLateAnswered}},
    {kLateOffered,   success_without_sdp, {none,          kLateAccepted}},
    {kLateOffered,   failure,             {restore_legs,  kLateFailed}},

    {kLateAccepted,  acknowledgment,      {apply_answer,  kLateCompleted}},
    {kLateAccepted,  later_answer,        {none,          kLateCompleted}},

    {kLateAnswered,  provisional,         {record_offer,  kLateOffered}},
    {kLateAnswered,  success,             {revise_offer,  kLateCompleted}},
    {kLateAnswered,  success_without_sdp, {none,          kLateCompleted}},
    {kLateAnswered,  failure,             {restore_legs,  kLateFailed}},

    {kLateFailed,    success,             {record_offer,  kLateAccepted}},
    {kLateFailed,    success_without_sdp, {restore_legs,  kLateCompleted}},
    {kLateFailed,    later_answer,        {none,          kLateCompleted}},
});
// clang-format on

}  // namespace

Transition get_transition(Phase phase, SipMessage message) {
  for (const Row& row : kTransitions) {
    if (row.phase == phase && row.message == message) return row.transition;
  }
  // Every other message is a copy, or is out of place.
  if (message > acknowledgment) return {none, phase};
  const bool is_offer = message == request || (message != acknowledgment && phase >= kLateOffered);
  return {is_offer ? repeat_offer : repeat_answer, phase};
}

}  // namespace pomona::ng
