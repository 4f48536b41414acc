"""The example Kamailio configuration restarts between a request and its responses."""

import re
import socket
import time
from collections.abc import Callable, Iterator

import pytest

from kamailio import manage_kamailio
from lab import Cluster, open_socket, wait_until
from phone import Message, Phone
from sip_calls import accept_invite, check_audio, connect_call, end_call, has_call, send_reinvite, start_forked_call
from sip_outages import send_during_relay_outage

pytestmark = pytest.mark.parametrize("shared_cluster", ["reference", "direct"], indirect=True)


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    return shared_cluster


@pytest.fixture
def restart_proxy(cluster: Cluster) -> Iterator[Callable[[], None]]:
    with manage_kamailio(cluster) as replace_process:
        yield replace_process


def start_ringing(cluster: Cluster, sdp: str | None = None, user: str = "phone") -> tuple[Phone, Phone]:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(user), sdp)
    callee.receive_request("INVITE")
    callee.send_response(180)
    caller.receive_response(180)
    return caller, callee


def get_branch(request: Message) -> str:
    return re.findall("branch=([^;]+)", request.list_headers("Via")[0])[0]


def accept_late_offer(caller: Phone, callee: Phone) -> None:
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", caller.make_sdp())
    callee.receive_request("ACK")


def test_ringing_call_gets_early_media_and_ends_with_its_bye(cluster, restart_proxy):
    caller, callee = start_ringing(cluster)
    restart_proxy()
    callee.send_response(183, callee.make_sdp())
    caller.receive_response(183)
    check_audio(caller, callee)
    accept_invite(caller, callee)
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


def test_cancel_reaches_the_callee(cluster, restart_proxy):
    caller, callee = start_ringing(cluster)
    restart_proxy()
    caller.send_request("CANCEL", continues_transaction=True)
    assert get_branch(callee.receive_message("CANCEL ")) == get_branch(callee.request)


def test_failure_of_one_fork_keeps_the_offer_for_the_other(cluster, restart_proxy):
    caller, winner, loser = start_forked_call(cluster)
    restart_proxy()
    loser.send_response(486)
    caller.receive_message("SIP/2.0 486 ")
    accept_invite(caller, winner)
    check_audio(caller, winner)
    end_call(cluster, caller, winner)


def test_call_that_fails_after_the_restart_is_deleted(cluster, restart_proxy):
    caller, callee = start_ringing(cluster)
    assert has_call(cluster, caller.call_id)
    restart_proxy()
    callee.send_response(486)
    caller.receive_response(486)
    wait_until(lambda: not has_call(cluster, caller.call_id), "the ACK has deleted the call", timeout_s=1)


def test_final_response_without_sdp_connects_its_own_fork(cluster, restart_proxy):
    caller, winner, loser = start_forked_call(cluster)
    for fork in (winner, loser):
        fork.send_response(183, fork.make_sdp())
        caller.receive_response(183)
    restart_proxy()
    winner.send_response(200)
    caller.receive_response(200)
    caller.send_request("ACK")
    check_audio(caller, winner)
    end_call(cluster, caller, winner)


def test_late_offer_keeps_its_media_flags(cluster, restart_proxy):
    caller, callee = start_ringing(cluster, sdp="", user="112")
    restart_proxy()
    accept_late_offer(caller, callee)
    check_audio(caller, callee)
    assert cluster.call_api("GET", f"/v1/calls/{caller.call_id}")["priority"] == "emergency"
    end_call(cluster, caller, callee)


def test_reinvite_without_sdp_resumes_a_held_call(cluster, restart_proxy):
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    send_reinvite(caller, callee, "a=inactive")
    accept_invite(caller, callee, "a=inactive")
    callee.receive_request("ACK")
    caller.send_request("INVITE")
    callee.receive_request("INVITE")
    restart_proxy()
    accept_late_offer(caller, callee)
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


def test_prack_answers_an_offer_from_before_the_restart(cluster, restart_proxy):
    caller, callee = start_ringing(cluster, sdp="")
    callee.send_response(183, callee.make_sdp())
    caller.store_dialog(caller.receive_response(183), "To")
    restart_proxy()
    caller.send_request("PRACK", caller.make_sdp())
    callee.receive_request("PRACK")
    check_audio(caller, callee)


def test_callee_outside_the_trusted_network_answers_after_the_restart(cluster, restart_proxy):
    caller, callee = start_ringing(cluster)
    restart_proxy()
    with open_socket(f"/run/netns/{cluster.client_namespace}", socket.AF_INET, socket.SOCK_DGRAM) as untrusted_socket:
        untrusted_socket.bind(("127.0.0.1", 0))
        untrusted_socket.connect(callee.socket.getpeername())
        callee.socket, trusted_socket = untrusted_socket, callee.socket
        accept_invite(caller, callee)
        callee.socket = trusted_socket
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


@pytest.mark.parametrize("pattern, replacement", [
    (r"pm_signature=\w", "pm_signature=x"), (r";pm_signature=\w+", ""), ("CSeq: 1", "CSeq: 2"),
    (r"pm_context=i\.", "pm_context=i." + b"emergency".hex())])
def test_response_that_differs_from_its_signed_request_is_dropped(cluster, restart_proxy, pattern, replacement):
    caller, callee = start_ringing(cluster)
    restart_proxy()
    invite = callee.request
    callee.request = Message(re.sub(pattern, replacement, invite.text))
    assert callee.request != invite
    callee.send_response(200, callee.make_sdp())
    # The two responses may reach different workers.
    time.sleep(0.1)
    callee.request = invite
    callee.send_response(181)
    assert caller.receive_message("SIP/2.0 ").text.startswith("SIP/2.0 181")
    assert cluster.call_api("GET", f"/v1/calls/{caller.call_id}")["legs"][1]["remote"] is None


def test_call_from_before_the_restart_survives_a_refresh_during_an_outage(cluster, restart_proxy):
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    callee.receive_request("ACK")
    restart_proxy()
    send_reinvite(caller, callee)
    answer = callee.make_sdp()
    send_during_relay_outage(cluster, lambda: callee.send_response(200, answer), lambda: caller.receive_response(200))
    caller.send_request("ACK")
    wait_until(lambda: caller.media.is_heard_by(callee.media) & callee.media.is_heard_by(caller.media),
               "the call has audio in both directions")
    end_call(cluster, caller, callee)
