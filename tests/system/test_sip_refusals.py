"""The example Kamailio configuration leaves no call connected whose media the relay has refused."""

import os
import subprocess
from collections.abc import Iterator

import pytest

from kamailio import CONTROL_OPTIONS, run_kamailio, run_kamcmd
from lab import Cluster, wait_until
from phone import Phone
from sip_calls import accept_invite, check_audio, connect_call, end_call, has_call, send_reinvite, start_forked_call

pytestmark = pytest.mark.parametrize("shared_cluster", ["reference", "direct"], indirect=True)


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    with run_kamailio(shared_cluster, *CONTROL_OPTIONS):
        yield shared_cluster


def make_refused_sdp(phone: Phone) -> str:
    return phone.make_sdp().replace("RTP/AVP", "RTP/SAVP")


def make_fax_sdp(phone: Phone, port: int) -> str:
    """The relay refuses T.38 over TCP."""
    return phone.make_sdp().partition("m=audio")[0] + f"m=image {port} tcp t38\r\n"


def start_call(cluster: Cluster, sdp: str | None = None) -> tuple[Phone, Phone]:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.expects_declined_media = callee.expects_declined_media = True
    caller.start_call(callee.make_uri(), sdp)
    callee.receive_request("INVITE")
    return caller, callee


def check_call_ends(cluster: Cluster, *phones: Phone) -> None:
    for phone in phones:
        phone.receive_request("BYE")
        phone.send_response(200)
    assert not has_call(cluster, phones[0].call_id)


@pytest.mark.parametrize("is_other_fork", [False, True])
def test_final_response_with_a_new_tag_and_without_sdp(cluster: Cluster, is_other_fork: bool) -> None:
    caller, early_callee = Phone(cluster), Phone(cluster)
    caller.start_call(early_callee.make_uri())
    request = early_callee.receive_request("INVITE")
    early_callee.send_response(183, early_callee.make_sdp())
    caller.receive_response(183)
    callee = Phone(cluster) if is_other_fork else early_callee
    callee.request = request
    callee.local_party += "new"
    callee.send_response(200)
    caller.receive_response(200)
    caller.send_request("ACK")
    if is_other_fork:
        check_call_ends(cluster, caller, callee)
    else:
        check_audio(caller, callee)
        end_call(cluster, caller, callee)


def test_refused_answer_in_a_final_response(cluster: Cluster) -> None:
    caller, callee = start_call(cluster)
    callee.send_response(200, make_refused_sdp(callee))
    assert "m=audio 0 " in caller.receive_response(200).text
    caller.send_request("ACK")
    check_call_ends(cluster, caller, callee)


def test_fast_response_to_the_first_bye_does_not_suppress_the_second(cluster: Cluster) -> None:
    # On one CPU, the caller and the worker that gets its response often preempt the worker that sends the BYEs.
    pids = [0, *map(int, subprocess.check_output(["pgrep", "--full", f"kamailio.*{cluster.state_directory}"]).split())]
    cpus = os.sched_getaffinity(0)
    try:
        for pid in pids:
            os.sched_setaffinity(pid, [min(cpus)])
        for _ in range(100):
            test_refused_answer_in_a_final_response(cluster)
    finally:
        for pid in pids:
            os.sched_setaffinity(pid, cpus)


def test_refused_early_answer_and_a_final_response_without_sdp(cluster: Cluster) -> None:
    caller, callee = start_call(cluster)
    callee.send_response(183, make_refused_sdp(callee))
    # Otherwise another worker of the proxy could handle the later responses first.
    wait_until(lambda: caller.call_id in run_kamcmd(cluster, "htable.dump", "pomona_refused"),
               "the proxy has recorded the refusal")
    callee.send_response(180)
    assert caller.receive_message("SIP/2.0 18").text.startswith("SIP/2.0 180")
    callee.send_response(200)
    response = caller.receive_message("SIP/2.0 (183|200)")
    assert response.text.startswith("SIP/2.0 200")
    caller.store_dialog(response, "To")
    caller.send_request("ACK")
    check_call_ends(cluster, caller, callee)


@pytest.mark.parametrize("overtaking_count", [0, 1, 2])
def test_final_response_without_sdp_overtakes_a_refused_early_answer(cluster: Cluster, overtaking_count: int) -> None:
    """The 183 races with the 200, follows it, or follows the ACK too."""
    caller, callee = start_call(cluster)
    request = callee.request
    refused_sdp = make_refused_sdp(callee)

    def send_early_answer(step: int) -> None:
        if step == overtaking_count:
            callee.request = request
            callee.send_response(183, refused_sdp)

    send_early_answer(0)
    callee.send_response(200)
    caller.receive_response(200)
    send_early_answer(1)
    caller.send_request("ACK")
    if overtaking_count == 2:
        callee.receive_request("ACK")
    send_early_answer(2)
    check_call_ends(cluster, caller, callee)


def test_late_copy_of_a_refused_early_answer_keeps_the_call(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    refused_sdp = make_refused_sdp(callee)
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    callee.send_response(183, refused_sdp)
    check_audio(caller, callee)
    caller.send_request("ACK")
    callee.receive_request("ACK")
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


def test_ack_that_repeats_the_offer_keeps_the_call(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), offer := caller.make_sdp())
    callee.receive_request("INVITE")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", offer)
    callee.receive_request("ACK")
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


def test_refused_late_offer(cluster: Cluster) -> None:
    caller, callee = start_call(cluster, sdp="")
    callee.send_response(200, make_refused_sdp(callee))
    assert "m=audio 0 " in caller.receive_response(200).text
    caller.send_request("ACK")
    check_call_ends(cluster, caller, callee)


def test_refused_answer_in_an_ack(cluster: Cluster) -> None:
    caller, callee = start_call(cluster, sdp="")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", make_refused_sdp(caller))
    assert "m=audio 0 " in callee.receive_request("ACK").text
    check_call_ends(cluster, caller, callee)


def test_first_answer_with_only_fax_in_an_ack(cluster: Cluster) -> None:
    caller, callee = start_call(cluster, sdp="")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", make_fax_sdp(caller, 4000))
    check_call_ends(cluster, caller, callee)


@pytest.mark.parametrize("method", ["INVITE", "UPDATE"])
def test_refused_answer_within_a_call(cluster: Cluster, method: str) -> None:
    for step in (1, -1):
        phones = connect_call(Phone(cluster), Phone(cluster))
        phones[1].receive_request("ACK")
        offerer, answerer = phones[::step]
        offerer.expects_declined_media = True
        offerer.send_request(method, offerer.make_sdp())
        answerer.receive_request(method)
        answerer.send_response(200, make_refused_sdp(answerer))
        assert "m=audio 0 " in offerer.receive_response(200, method).text
        if method == "INVITE":
            offerer.send_request("ACK")
        check_call_ends(cluster, *phones)


def test_refused_answer_of_a_second_fork_keeps_the_first(cluster: Cluster) -> None:
    caller, winner, loser = start_forked_call(cluster)
    winning_response = accept_invite(caller, winner)
    caller.expects_declined_media = True
    loser.send_response(200, make_refused_sdp(loser))
    assert "m=audio 0 " in caller.receive_response(200).text
    caller.send_request("ACK")
    loser.receive_request("ACK")
    check_audio(caller, winner)
    caller.store_dialog(winning_response, "To")
    end_call(cluster, caller, winner)


def test_refused_late_offer_of_a_second_fork_keeps_the_first(cluster: Cluster) -> None:
    caller, winner = start_call(cluster, sdp="")
    loser = Phone(cluster)
    loser.request = winner.request
    for fork, sdp in ((winner, winner.make_sdp()), (loser, make_refused_sdp(loser))):
        caller.expects_declined_media = fork.expects_declined_media = fork is loser
        fork.send_response(200, sdp)
        caller.receive_response(200)
        caller.send_request("ACK", caller.make_sdp())
        fork.receive_request("ACK")
    check_audio(caller, winner)


def test_declined_fax_offer_in_a_final_response_keeps_the_call(cluster: Cluster) -> None:
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    callee.receive_request("ACK")
    caller.send_request("INVITE")
    callee.receive_request("INVITE")
    callee.send_response(200, make_fax_sdp(callee, 4000))
    assert "m=image 0 " in caller.receive_response(200).text
    caller.send_request("ACK", make_fax_sdp(caller, 0))
    callee.receive_request("ACK")
    send_reinvite(callee, caller)
    accept_invite(callee, caller)
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


@pytest.mark.parametrize("offerer", ["caller", "callee"])
def test_reinvite_connects_a_call_whose_final_response_has_no_answer(cluster: Cluster, offerer: str) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.send_response(200)
    caller.receive_response(200)
    caller.send_request("ACK")
    callee.receive_request("ACK")
    phones = (caller, callee) if offerer == "caller" else (callee, caller)
    send_reinvite(*phones)
    accept_invite(*phones)
    check_audio(caller, callee)
    end_call(cluster, caller, callee)
