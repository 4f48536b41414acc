// A B2BUA replaces one party of the call from "a" to "b" with "c". random_sip_flow_test.cpp combines this with others.
#include "tests/ng/dialog_fixture.hpp"
#include "tests/ng/sip_proxy.hpp"

namespace pomona::test {
namespace {

enum class Script : std::uint8_t { without_flags, flags_for_first_invite, flags_for_every_invite, sip_keys };

// The script, whether it sends via-branch, whether the caller is replaced, and whether the new party makes the offer.
class Transfer : public Dialog, public testing::WithParamInterface<std::tuple<Script, bool, bool, bool>> {
 protected:
  Transfer() {
    send_message(first_invite_);
    send_message(first_invite_.make_response(200, make_sdp(5000), "b"));
  }

  SipMessage make_invite(const std::string& from_tag, const std::string& to_tag) {
    ++cseq_;
    return {"INVITE",
            cseq_,
            {from_tag, to_tag, has_branch_ ? fmt::format("via-{}", cseq_) : ""},
            0,
            make_sdp(get_port(from_tag))};
  }

  static std::uint32_t get_port(const std::string& tag) { return 4000 + 1000 * (tag[0] - 'a'); }

  std::string send_message(const SipMessage& message) {
    if (script_ == Script::sip_keys) return get_sdp(forward_statelessly(*this, message));
    boost::json::array flags;
    const bool has_flags =
        script_ == Script::flags_for_every_invite ||
        (script_ == Script::flags_for_first_invite && (message.cseq == 1 || message.method == "BYE"));
    if (has_flags && message.status_code < 300)
      flags.emplace_back(message.status_code == 0 && message.method == "INVITE" ? "provisional" : "final");
    const char* command = message.sdp.empty() ? "delete" : message.status_code == 0 ? "offer" : "answer";
    return get_sdp(send_command(command, message.keys, message.sdp, {{"flags", flags}}));
  }

  SipMessage send_transfer_offer() {
    SipMessage invite = is_from_new_party_ ? make_invite("c", kept_tag_) : make_invite(kept_tag_, "c");
    EXPECT_EQ(find_leg(send_message(invite)), is_from_new_party_ == replaces_caller_ ? 1 : 0);
    return invite;
  }

  void send_success(const SipMessage& invite) {
    send_message(invite.make_response(200, make_sdp(get_port(invite.keys.to_tag))));
  }
  void send_bye(const std::string& from_tag, const std::string& to_tag) {
    send_message({"BYE", ++cseq_, {from_tag, to_tag}});
  }
  std::vector<std::uint32_t> get_new_ports() const {
    return replaces_caller_ ? std::vector{6000U, 5000U} : std::vector{4000U, 6000U};
  }

  const Script script_ = std::get<0>(GetParam());
  const bool has_branch_ = std::get<1>(GetParam());
  const bool replaces_caller_ = std::get<2>(GetParam());
  const bool is_from_new_party_ = std::get<3>(GetParam());
  const std::string kept_tag_ = replaces_caller_ ? "b" : "a";
  const std::string replaced_tag_ = replaces_caller_ ? "a" : "b";
  std::uint32_t cseq_ = 0;
  const SipMessage first_invite_ = make_invite("a", "");
};

TEST_P(Transfer, TakesEffectWithItsAnswerAndSurvivesCopies) {
  const SipMessage invite = send_transfer_offer();
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_success(invite);
  EXPECT_EQ(get_remote_ports(), get_new_ports());
  send_message(first_invite_);
  send_message(first_invite_.make_response(200, make_sdp(5000), "b"));
  EXPECT_EQ(get_remote_ports(), get_new_ports());
}

TEST_P(Transfer, ByeOfTheNewDialogEndsTheCall) {
  send_success(send_transfer_offer());
  send_bye(kept_tag_, "c");
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_P(Transfer, ByeOfTheReplacedPartyKeepsTheCall) {
  int index = 0;
  for (const bool precedes_answer : {false, true}) {
    for (const auto& [from_tag, to_tag] :
         {std::pair{replaced_tag_, kept_tag_}, {replaced_tag_, ""}, {kept_tag_, replaced_tag_}}) {
      call_id = std::to_string(++index);
      send_message(first_invite_);
      send_message(first_invite_.make_response(200, make_sdp(5000), "b"));
      const SipMessage invite = send_transfer_offer();
      if (precedes_answer) send_bye(from_tag, to_tag);
      send_success(invite);
      send_bye(from_tag, to_tag);
      EXPECT_EQ(get_remote_ports(), get_new_ports()) << call_id;
      send_bye("c", "");
      EXPECT_THAT(get_remote_ports(), IsEmpty()) << call_id;
    }
  }
}

TEST_P(Transfer, RejectionKeepsTheParties) {
  send_message(send_transfer_offer().make_response(486));
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
  send_bye("a", "b");
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

TEST_P(Transfer, NewExchangeBringsTheReplacedPartyBack) {
  send_success(send_transfer_offer());
  SipMessage invite = make_invite(replaced_tag_, kept_tag_);
  invite.sdp = make_versioned_sdp(get_port(replaced_tag_), 2);
  send_message(invite);
  EXPECT_EQ(get_remote_ports(), get_new_ports());
  send_success(invite);
  send_bye("c", kept_tag_);
  EXPECT_THAT(get_remote_ports(), ElementsAre(4000, 5000));
}

TEST_P(Transfer, NewPartyMayAnswerAReinviteOfTheOldDialog) {
  SipMessage invite = make_invite(kept_tag_, replaced_tag_);
  invite.sdp = make_versioned_sdp(get_port(kept_tag_), 2);
  send_message(invite);
  if (script_ == Script::flags_for_every_invite && !has_branch_) {
    // With "final", that answer would be a second fork's.
    send_answer({kept_tag_, "c"}, make_sdp(6000));
  } else {
    send_message(invite.make_response(200, make_sdp(6000), "c"));
  }
  EXPECT_EQ(get_remote_ports(), get_new_ports());
  send_bye("c", kept_tag_);
  EXPECT_THAT(get_remote_ports(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(AllScripts, Transfer,
                         testing::Combine(testing::Values(Script::without_flags, Script::flags_for_first_invite,
                                                          Script::flags_for_every_invite, Script::sip_keys),
                                          testing::Bool(), testing::Bool(), testing::Bool()));

TEST_F(Dialog, NewInviteOfTheCallerReplacesTheCallee) {
  for (const std::string via_branch : {"", "second"}) {
    call_id += 'x';
    send_offer({"a", "", via_branch.empty() ? "" : "first"}, make_sdp(4000));
    send_final_command("answer", {"a", "b", via_branch.empty() ? "" : "first"}, make_sdp(5000));
    send_offer({"a", "", via_branch}, make_sdp(4002));
    send_answer({"a", "c", via_branch}, make_sdp(6000));
    EXPECT_THAT(get_remote_ports(), ElementsAre(4002, 6000));
    send_final_command("delete", {"a", "c"});
    EXPECT_THAT(get_remote_ports(), IsEmpty());
  }
}

}  // namespace
}  // namespace pomona::test
