// Calls as release 0.2.0 stored them. Never regenerate these bytes.
#include <absl/strings/escaping.h>

#include "tests/ng/dialog_fixture.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

// The INVITE of "a" (port 4000, via-branch "invite") has early answers from "b" (5000) and then "c" (6000).
constexpr const char* kRingingCall =
    "CgxjYWxsLTFAcHJveHkSGQoIDQoAEsYQoB8iCQoEUENNVRjAPjgUWBQSGQoIDQoAEsYQ8C4iCQoEUENNVRjAPjgUWBQaAggBIAE6yAMy0gEIARJd"
    "CgFhOi4IBBIZChUKCA0KABLGEKAfIgkKBFBDTVUYwD5IATIGaW52aXRlSbnIME0OIygxQigJmUTkYLiXbSMRpPrVV1w+e7EYASmZRORguJdtIzEg"
    "rTnrv9H1mTgBEi8KAWI6AEIoCZlE5GC4l20jEaT61VdcPnuxGAEpmUTkYLiXbSMxucgwTQ4jKDE4ARoGaW52aXRlIhkKCA0KABLGEKAfIgkKBFBD"
    "TVUYwD44FFgUIhkKCA0KABLGEIgnIgkKBFBDTVUYwD44FFgUOAEy0AEIARJbCgFhOiwIBBIXChUKCA0KABLGEKAfIgkKBFBDTVUYwD4yBmludml0"
    "ZUm2njtXdRpCz0IoCZlE5GC4l20jEaT61VdcPnuxGAEpmUTkYLiXbSMxIK0567/R9Zk4ARIvCgFjOgBCKAmZRORguJdtIxGk+tVXXD57sRgBKZlE"
    "5GC4l20jMbaeO1d1GkLPOAEaBmludml0ZSIZCggNCgASxhCgHyIJCgRQQ01VGMA+OBRYFCIZCggNCgASxhDwLiIJCgRQQ01VGMA+OBRYFDABSIDi"
    "z6oGUhi/vog5nNnWMK5y97Nx7CARrw2dOe9Lvx1AAQ==";
// "b" has accepted that INVITE, and its re-INVITE (5002, via-branch "reinvite") is pending.
constexpr const char* kReofferedCall =
    "CgxjYWxsLTFAcHJveHkSGQoIDQoAEsYQoB8iCQoEUENNVRjAPjgUWBQSGQoIDQoAEsYQiCciCQoEUENNVRjAPjgUWBQaAggBIAE6iwMy3gIIAxJh"
    "CgFhOjIIBBIZChUKCA0KABLGEKAfIgkKBFBDTVUYwD5IATIGaW52aXRlOAFJucgwTQ4jKDFQAUIoCZlE5GC4l20jEaT61VdcPnuxGAEpmUTkYLiX"
    "bSMxIK0567/R9Zk4ARJWCgFiOicIAhIZChUKCA0KABLGEIonIgkKBFBDTVUYwD5IASIIcmVpbnZpdGVCKAmZRORguJdtIxGk+tVXXD57sRgBKZlE"
    "5GC4l20jMeLsgwnfQQPPOAEaBmludml0ZSIZCggNCgASxhCgHyIJCgRQQ01VGMA+OBRYFCIZCggNCgASxhCIJyIJCgRQQ01VGMA+OBRYFCpfCgFh"
    "OjAIBBIZChUKCA0KABLGEKAfIgkKBFBDTVUYwD5IATIGaW52aXRlOAFJucgwTQ4jKDFCKAmZRORguJdtIxGk+tVXXD57sRgBKZlE5GC4l20jMSCt"
    "Oeu/0fWZOAEwAUiA4s+qBlIYv76IOZzZ1jCucvezcewgEZbyhgao9cMxWggCkapeJe/wXQ==";

class StoredState : public Dialog {
 protected:
  void restore_call(const char* base64) {
    std::string bytes;
    ASSERT_TRUE(absl::Base64Unescape(base64, &bytes));
    proto::Call call;
    ASSERT_TRUE(call.ParseFromString(bytes));
    call.set_id(call_id += 'x');
    backend.submit_request(control::CreateCall{call}, [](const control::Response&) {});
  }
};

TEST_F(StoredState, RingingCallIsAcceptedWithAndWithoutTheSipKeys) {
  for (const bool has_sip_keys : {false, true}) {
    restore_call(kRingingCall);
    ASSERT_THAT(get_remote_ports(), ElementsAre(4000, 6000));
    const DialogKeys keys{"a", "b", "invite"};
    has_sip_keys ? forward_statelessly(*this, {"INVITE", 1, keys, 200}) : send_final_command("query", keys);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
    send_final_command("delete", {"a", "b"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

TEST_F(StoredState, PendingReofferIsAnsweredWithAndWithoutTheSipKeys) {
  for (const bool has_sip_keys : {false, true}) {
    restore_call(kReofferedCall);
    const SipMessage response{"INVITE", 7, {"b", "a", "reinvite"}, 200, make_sdp(4002)};
    has_sip_keys ? forward_statelessly(*this, response) : send_command("answer", response.keys, response.sdp);
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 5002));
  }
}

TEST_F(StoredState, ReofferThatFailsWithTheSipKeysIsNoLongerACandidate) {
  restore_call(kReofferedCall);
  forward_statelessly(*this, {"INVITE", 7, {"b", "a", "reinvite"}, 488});
  EXPECT_THAT(backend.get_call(call_id).candidate_legs(), IsEmpty());
}

}  // namespace
}  // namespace pomona::test
