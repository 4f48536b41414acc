"""A call survives a 2xx that reaches the example Kamailio configuration during an outage."""

import subprocess
import time
from collections.abc import Iterator

import pytest

from kamailio import run_kamailio
from lab import Cluster, wait_until
from phone import Phone
from rtp import RtpEndpoint
from sip_calls import accept_invite, connect_call, end_call, send_reinvite
from sip_outages import pause_nodes, retransmit_until_forwarded, send_during_relay_outage

pytestmark = pytest.mark.parametrize("shared_cluster", ["reference", "direct"], indirect=True)


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    with run_kamailio(shared_cluster):
        yield shared_cluster


def establish_call(cluster: Cluster) -> tuple[Phone, Phone]:
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    callee.receive_request("ACK")
    return caller, callee


def start_early_media(cluster: Cluster) -> tuple[Phone, Phone]:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.send_response(183, callee.make_sdp())
    caller.receive_response(183)
    return caller, callee


def check_call_recovers(cluster: Cluster, caller: Phone, callee: Phone) -> None:
    wait_until(lambda: caller.media.is_heard_by(callee.media) & callee.media.is_heard_by(caller.media),
               "the call has audio in both directions")
    end_call(cluster, caller, callee)


def test_final_responses_while_all_engines_are_silent(cluster: Cluster) -> None:
    with_sdp, without_sdp = start_early_media(cluster), start_early_media(cluster)
    refreshed, moved, late_offer = (establish_call(cluster) for _ in range(3))
    send_reinvite(*refreshed)
    send_reinvite(*moved)
    moved[1].media = RtpEndpoint(cluster, relay_endpoint=moved[1].media.relay_endpoint)
    with pause_nodes(cluster, "engines"):
        wait_until(lambda: not any(engine["up"] for engine in cluster.get_status()["engines"]), "no engine is up")
        for phones in (with_sdp, refreshed, moved):
            accept_invite(*phones)
        caller, callee = without_sdp
        callee.send_response(200)
        caller.receive_response(200)
        caller.send_request("ACK")
        caller, callee = late_offer
        caller.send_request("INVITE")
        callee.receive_request("INVITE")
        callee.send_response(200, callee.make_sdp())
        caller.receive_response(200)
        caller.send_request("ACK", caller.make_sdp())
        callee.receive_request("ACK")
    for phones in (with_sdp, without_sdp, refreshed, moved, late_offer):
        check_call_recovers(cluster, *phones)


def test_session_refresh_while_all_relays_are_silent(cluster: Cluster) -> None:
    caller, callee = establish_call(cluster)
    offer, answer = callee.make_sdp(), caller.make_sdp()
    caller.send_request("INVITE")
    callee.receive_request("INVITE")
    send_during_relay_outage(cluster, lambda: callee.send_response(200, offer), lambda: caller.receive_response(200))
    send_during_relay_outage(cluster, lambda: caller.send_request("ACK", answer), lambda: callee.receive_request("ACK"))
    check_call_recovers(cluster, caller, callee)


@pytest.mark.parametrize("body", ["answer", "offer", "none"])
def test_first_final_response_while_all_relays_are_silent(cluster: Cluster, body: str) -> None:
    if body == "none":
        caller, callee = start_early_media(cluster)
    else:
        caller, callee = Phone(cluster), Phone(cluster)
        caller.start_call(callee.make_uri(), "" if body == "offer" else None)
        callee.receive_request("INVITE")
    sdp = "" if body == "none" else callee.make_sdp()
    send_during_relay_outage(cluster, lambda: callee.send_response(200, sdp), lambda: caller.receive_response(200))
    caller.send_request("ACK", caller.make_sdp() if body == "offer" else "")
    callee.receive_request("ACK")
    check_call_recovers(cluster, caller, callee)


def test_outage_between_the_probe_and_the_answer_keeps_the_call(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    # The padding makes the answer's command longer than every command without SDP.
    answer = callee.make_sdp("a=x-padding:" + "0" * 600)
    rule = "table ip fault { chain out { type filter hook output priority 0; udp dport 2223 ip length > 600 drop; }; }"
    subprocess.run(cluster.make_client_command("nft", rule), check=True)
    try:
        callee.send_response(200, answer)
        time.sleep(3)
    finally:
        subprocess.run(cluster.make_client_command("nft", "delete table ip fault"), check=True)
    callee.send_response(200, answer)
    caller.receive_response(200)
    caller.send_request("ACK")
    check_call_recovers(cluster, caller, callee)


def test_final_response_is_dropped_for_as_long_as_it_is_retransmitted(cluster: Cluster) -> None:
    cluster.wait_for_standbys()
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), "")
    callee.receive_request("INVITE")
    offer = callee.make_sdp()
    with pause_nodes(cluster, "relays", cluster.get_status()["active"]), pause_nodes(cluster, "witnesses"):
        # RFC 3261 sends 11 copies in 32 s. The script has no timer, so their intervals do not matter.
        for _ in range(11):
            callee.send_response(200, offer)
        # Each copy has two commands, which time out after 2 s each.
        for _ in range(2):
            with pytest.raises(TimeoutError):
                caller.receive_response(200)
    cluster.wait_for_standbys()
    retransmit_until_forwarded(lambda: callee.send_response(200, offer), lambda: caller.receive_response(200))
    caller.send_request("ACK", caller.make_sdp())
    callee.receive_request("ACK")
    check_call_recovers(cluster, caller, callee)
