"""Through the example Kamailio configuration, a late, repeated or rejected message leaves the call as it is."""

import re
import time
from collections.abc import Iterator

import pytest

from kamailio import CONTROL_OPTIONS, run_kamailio, run_kamcmd
from lab import Cluster
from phone import BOUNDARY, Phone
from rtp import RtpEndpoint
from sip_calls import accept_invite, check_audio, connect_call, end_call, has_call, send_reinvite, start_forked_call

pytestmark = pytest.mark.parametrize("shared_cluster", ["reference", "direct"], indirect=True)
# Kamailio's tm module keeps a completed transaction for 5 s.
TRANSACTION_EXPIRY_S = 6
ISUP_PART = f"--{BOUNDARY}\r\nContent-Type: application/isup\r\n\r\n\x01\x00\x20\x00\r\n"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    with run_kamailio(shared_cluster, *CONTROL_OPTIONS):
        yield shared_cluster


def test_losing_fork_answers_an_update_after_its_port_was_reused(cluster: Cluster) -> None:
    caller, winner, loser = start_forked_call(cluster)
    loser.send_response(183, loser.make_sdp())
    caller.store_dialog(caller.receive_response(183), "To")
    caller.send_request("UPDATE", caller.make_sdp())
    loser.receive_request("UPDATE")
    winner.send_response(200, winner.make_sdp())
    caller.receive_message("SIP/2.0 200 .*CSeq: 1 INVITE")
    new_callee = Phone(cluster)
    new_callee.media, loser.media.relay_endpoint = loser.media, None
    new_phones = connect_call(Phone(cluster), new_callee)
    loser.send_response(200, loser.make_sdp())
    caller.receive_response(200, "UPDATE")
    check_audio(caller, winner)
    check_audio(*new_phones)


def test_fork_repeats_its_response_after_another_fork_has_failed(cluster: Cluster) -> None:
    caller, ringing_fork, failing_fork = start_forked_call(cluster)
    sdp = ringing_fork.make_sdp()
    for fork, body in ((ringing_fork, sdp), (failing_fork, failing_fork.make_sdp())):
        fork.send_response(183, body)
        caller.receive_response(183)
    failing_fork.send_response(486)
    failing_fork.receive_request("ACK")
    caller.received_texts.clear()
    ringing_fork.send_response(183, sdp)
    caller.receive_response(183)
    check_audio(ringing_fork, caller)


@pytest.mark.parametrize("is_failure_first", [True, False])
def test_failure_of_an_invite_that_was_forked_before_the_proxy(cluster: Cluster, is_failure_first: bool) -> None:
    caller, second_caller, winner, loser = (Phone(cluster) for _ in range(4))
    second_caller.call_id, second_caller.local_party = caller.call_id, caller.local_party
    sdp = caller.make_sdp()
    for sender, fork in ((caller, winner), (second_caller, loser)):
        sender.start_call(fork.make_uri(), sdp)
        fork.receive_request("INVITE")
    for is_failure in (is_failure_first, not is_failure_first):
        if is_failure:
            loser.send_response(486)
            second_caller.receive_response(486)
        else:
            accept_invite(caller, winner)
    check_audio(caller, winner)
    end_call(cluster, caller, winner)


@pytest.mark.parametrize("has_early_answer", [True, False])
def test_rejected_reinvite_never_takes_effect(cluster: Cluster, has_early_answer: bool) -> None:
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    previous_media, caller.media = caller.media, RtpEndpoint(cluster)
    send_reinvite(caller, callee)
    caller.media = previous_media
    if has_early_answer:
        callee.send_response(183, callee.make_sdp())
        caller.receive_response(183)
    callee.send_response(488)
    caller.receive_response(488)
    caller.send_request("UPDATE")
    callee.receive_request("UPDATE")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200, "UPDATE")
    check_audio(caller, callee)


def test_reinvite_that_crosses_the_bye_creates_no_call(cluster: Cluster) -> None:
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    end_call(cluster, caller, callee)
    callee.send_request("INVITE", callee.make_sdp())
    callee.receive_response(488)
    assert not has_call(cluster, caller.call_id)


def test_response_may_omit_the_leading_zeros_of_its_cseq(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    send_message = caller.send_message
    caller.send_message = lambda lines, sdp: send_message([line.replace("CSeq: ", "CSeq: 00") for line in lines], sdp)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.request.text = callee.request.text.replace("CSeq: 00", "CSeq: ")
    accept_invite(caller, callee)
    check_audio(caller, callee)


def test_final_response_that_outlives_its_transaction_is_rewritten(cluster: Cluster) -> None:
    calls = []
    for offer in (None, ""):
        caller, callee = Phone(cluster), Phone(cluster)
        caller.start_call(callee.make_uri(), offer)
        callee.receive_request("INVITE")
        callee.send_response(200, sdp := callee.make_sdp())
        calls.append((caller, callee, sdp, caller.receive_response(200)))
    time.sleep(TRANSACTION_EXPIRY_S)
    for caller, callee, sdp, first_response in calls:
        caller.received_texts.clear()
        callee.send_response(200, sdp)
        assert caller.receive_response(200) == first_response


def test_sdp_after_a_binary_part_is_rewritten_or_declined(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), ISUP_PART + caller.make_multipart_body())
    assert ISUP_PART in callee.receive_request("INVITE").text
    caller.expects_declined_media = True
    callee.send_response(200, ISUP_PART + callee.make_multipart_body().replace("RTP/AVP", "RTP/SAVP"))
    assert "m=audio 0 " in caller.receive_response(200).text


def test_proxy_keeps_nothing_for_an_ended_call(cluster: Cluster) -> None:
    def count_entries() -> int:
        return int(re.findall(r"\d+", run_kamcmd(cluster, "rtpengine.get_hash_total"))[0])

    initial_count = count_entries()
    for _ in range(3):
        end_call(cluster, *connect_call(Phone(cluster), Phone(cluster)))
    assert count_entries() <= initial_count
