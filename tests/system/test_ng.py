"""The ng protocol without a proxy, with audio, on both networks and with both engine types."""

import os
import re
import signal
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from kamailio import make_rtpengine_scenario
from lab import IDLE_SCENARIO, Cluster, wait_until
from ng_client import NgCall
from rtp import RtpEndpoint

OPUS_FORMATS = "111 110\r\na=rtpmap:111 opus/48000/2\r\na=rtpmap:110 telephone-event/48000"
# 20 ms of silence.
OPUS_PAYLOAD = b"\xf8\xff\xfe"
EVENT_PACKET_SIZE = 16
SWITCHOVER_COUNT = int(os.environ.get("POMONA_SWITCHOVER_COUNT", 9))


@pytest.fixture(params=["segment", "xdp", "rtpengine"])
def cluster(request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]) -> Cluster:
    if request.param == "rtpengine":
        return start_cluster(make_rtpengine_scenario(2, 10), network="xdp", has_client=True)
    return start_cluster(IDLE_SCENARIO, network=request.param, has_client=True)


def exchange_digit(sender: RtpEndpoint, receiver: RtpEndpoint, event_payload_type: int) -> set[tuple[int, int]]:
    """Sends audio around the digit 7, and returns the payload type and digit of the events that arrive."""
    tick_count, audio = (960, OPUS_PAYLOAD) if sender.payload_type == 111 else (160, b"\xff" * 160)
    assert sender.relay_endpoint is not None
    ssrc = sender.socket.getsockname()[1]
    for index in range(25):
        payload_type, start_index, payload = sender.payload_type, index, audio
        if 10 <= index < 17:
            payload_type, start_index = event_payload_type | (index == 10) << 7, 10
            payload = struct.pack("!BBH", 7, 10 | (index >= 14) << 7, min(index - 9, 5) * tick_count)
        header = struct.pack("!BBHII", 0x80, payload_type, index, start_index * tick_count, ssrc)
        sender.socket.sendto(header + payload, sender.relay_endpoint)
        time.sleep(0.02)
    packets = receiver.receive_packets()
    assert any(packet[1] & 0x7F == receiver.payload_type for packet in packets)
    return {(packet[1] & 0x7F, packet[12]) for packet in packets if len(packet) == EVENT_PACKET_SIZE}


def test_forked_call_with_retransmissions_across_takeovers(cluster: Cluster) -> None:
    call = NgCall(cluster, "abc")
    call.send_sdp("offer", "ab", via_branch="br0")
    large_offer = call.send_sdp("offer", "ac", "0" + "\r\na=label:padding" * 800, via_branch="br1")
    assert len(large_offer) > 13000
    cluster.apply_fault("restart", "active")
    assert call.send_request(call.last_request)["sdp"] == large_offer
    call.send_sdp("answer", "ab", via_branch="br0")
    call.check_audio("ab")
    call.send_sdp("answer", "ac", via_branch="br1")
    call.send_command("delete", {"via-branch": "br0"})
    call.send_sdp("offer", "ca", "9")
    call.send_command("delete", {})
    cluster.apply_fault("kill", "active")
    call.send_request(call.last_request)
    call.check_audio("ac")
    assert call.send_command("delete", {})["totals"]["RTP"]["packets"] > 0
    assert call.send_command("list", {})["calls"] == []


@pytest.mark.parametrize("cluster", ["segment"], indirect=True)
def test_b2bua_replaces_either_party_across_a_takeover(cluster: Cluster) -> None:
    call = NgCall(cluster, "abcd")
    call.send_sdp("offer", "ab", flags="provisional")
    call.send_sdp("answer", "ab", flags="final")
    call.send_sdp("offer", "cb")
    call.send_sdp("answer", "cb")
    call.check_audio("cb")
    call.parties["d"].relay_endpoint = call.parties["b"].relay_endpoint
    call.send_sdp("offer", "cd", flags="sip-method=INVITE cseq=2")
    cluster.apply_fault("kill", "active")
    call.send_sdp("answer", "cd", flags="sip-method=INVITE cseq=2 sip-code=200")
    call.parties["b"].receive_packets()
    call.send_command("delete", {"from-tag": "b", "to-tag": "c", "sip-method": "BYE", "cseq": 1})
    call.check_audio("cd")
    assert call.parties["a"].receive_packets() == call.parties["b"].receive_packets() == []


@pytest.mark.parametrize("cluster", ["segment", "xdp"], indirect=True)
def test_switchovers_lose_no_request_or_reply(cluster: Cluster) -> None:
    def switch_over_repeatedly() -> None:
        for _ in range(SWITCHOVER_COUNT):
            wait_until(lambda: len(cluster.get_status()["standbys"]) == 2, "both standbys are confirmed")
            cluster.call_api("POST", "/v1/switchover")

    def make_calls() -> None:
        """Makes 50 calls per second without retransmissions, and always has a command in progress."""
        while not switchovers.done():
            end_time = time.monotonic() + 0.02
            call = NgCall(cluster, attempt_count=1)
            call.send_sdp("offer", "ab", "0" + "\r\na=label:padding" * 100)
            call.send_sdp("answer", "ab")
            while time.monotonic() < end_time:
                call.send_command("query", {})
            assert "warning" not in call.send_command("delete", {})

    first_epoch = cluster.get_status()["epoch"]
    with ThreadPoolExecutor(5) as pool:
        switchovers = pool.submit(switch_over_repeatedly)
        for future in [*(pool.submit(make_calls) for _ in range(4)), switchovers]:
            future.result()
    assert cluster.get_status()["epoch"] >= first_epoch + SWITCHOVER_COUNT
    assert cluster.call_api("GET", "/v1/calls")["calls"] == []


@pytest.mark.parametrize("cluster", ["segment", "rtpengine"], indirect=True)
def test_dialogs_continue_after_the_loss_of_all_relays(cluster: Cluster) -> None:
    ringing, established = NgCall(cluster), NgCall(cluster)
    offer = ringing.send_sdp("offer", "ab")
    established.send_sdp("offer", "ab")
    established.send_sdp("answer", "ab")
    established.send_sdp("offer", "ba", "8", via_branch="reinvite")
    for index in range(3):
        os.kill(cluster.description["relays"][index]["pid"], signal.SIGSTOP)
    for index in range(3):
        cluster.apply_fault("restart", f"relay:{index}")
    assert ringing.send_request(ringing.last_request)["sdp"] == offer
    ringing.send_sdp("answer", "ab")
    established.send_command("delete", {"from-tag": "b", "via-branch": "reinvite"})
    for call in (ringing, established):
        call.check_audio("ab")
        call.send_command("delete", {"from-tag": "a"})
    assert ringing.send_command("list", {})["calls"] == []


def test_music_on_hold_from_either_side(cluster: Cluster) -> None:
    call = NgCall(cluster)
    for tags in ("ab", "ba"):
        call.send_sdp("offer", tags, "0\r\na=sendonly")
        call.send_sdp("answer", tags, "0\r\na=recvonly")
        assert call.parties[tags[0]].is_heard_by(call.parties[tags[1]])
        call.send_sdp("offer", tags)
        call.send_sdp("answer", tags)
        call.check_audio("ab")


def test_rtcp_mux_on_one_side_only(cluster: Cluster) -> None:
    call = NgCall(cluster)
    caller, callee = call.parties["a"], call.parties["b"]
    assert "rtcp-mux" not in call.send_sdp("offer", "ab", "0\r\na=rtcp-mux", "rtcp-mux-demux")
    assert "rtcp-mux" in call.send_sdp("answer", "ab")
    call.check_audio("ab")
    assert caller.relay_endpoint is not None and callee.relay_endpoint is not None
    with cluster.open_client_socket(callee.socket.getsockname()[1] + 1) as rtcp_socket:
        rtcp_socket.connect((callee.relay_endpoint[0], callee.relay_endpoint[1] + 1))
        caller.socket.connect(caller.relay_endpoint)
        for sender, receiver in ((caller.socket, rtcp_socket), (rtcp_socket, caller.socket)):
            sender.send(struct.pack("!BBHI20x", 0x80, 200, 6, sender.getsockname()[1] & ~1))
            receiver.settimeout(10)
            while receiver.recv(1500)[1] not in (200, 201):
                pass


def test_digits_between_different_payload_types(cluster: Cluster) -> None:
    for payload_type, flags in ((0, ""), (8, "codec-transcode-PCMA")):
        call = NgCall(cluster)
        caller, callee = call.parties["a"], call.parties["b"]
        callee.payload_type = payload_type
        call.send_sdp("offer", "ab", "0 101\r\na=rtpmap:101 telephone-event/8000", flags)
        call.send_sdp("answer", "ab", f"{payload_type} 96\r\na=rtpmap:96 telephone-event/8000")
        assert exchange_digit(caller, callee, 101) == {(96, 7)}
        # RFC 3264, section 6.1: the answerer sends with the offer's payload types.
        assert exchange_digit(callee, caller, 101) == {(101, 7)}


@pytest.mark.parametrize("cluster", ["rtpengine"], indirect=True)
def test_digits_between_different_clock_rates(cluster: Cluster) -> None:
    call = NgCall(cluster)
    caller, callee = call.parties["a"], call.parties["b"]
    caller.payload_type = 111
    offer = call.send_sdp("offer", "ab", OPUS_FORMATS, "codec-transcode-PCMU")
    match = re.search(r"a=rtpmap:(\d+) telephone-event/8000", offer)
    assert match is not None, offer
    assert "110 telephone-event/48000" in call.send_sdp("answer", "ab", f"0 {match[1]}\r\n{match[0]}")
    assert exchange_digit(caller, callee, 110) == {(int(match[1]), 7)}
    assert exchange_digit(callee, caller, int(match[1])) == {(110, 7)}


@pytest.mark.parametrize("cluster", ["segment"], indirect=True)
def test_answer_that_no_engine_can_transcode_is_refused_and_undone(cluster: Cluster) -> None:
    call = NgCall(cluster)
    call.send_sdp("offer", "ab", "0", "codec-transcode-G729")
    with pytest.raises(AssertionError, match="the engine cannot transcode PCMU to G729"):
        call.send_sdp("answer", "ab", "18")
    call.send_sdp("answer", "ab", "0")
    call.check_audio("ab")
