"""Calls without an engine, and their moves onto one and back, in the workers and in the kernel."""

import itertools
from collections.abc import Callable

import pytest

from lab import Cluster, wait_until
from ng_client import NgCall, describe_formats
from rtp import Format, Packet, RtpSource, decode_digits, exchange_packets
from test_streams import EVENTS, PCMU, connect_call, make_audio

PCMA = Format(8, "PCMA")
with_direct_calls = pytest.mark.parametrize("shared_cluster", ["direct", "direct-xdp"], indirect=True)


def query_engine(call: NgCall) -> str:
    return str(call.send_command("query", {})["engine"])


def check_continuity(packets: list[Packet]) -> None:
    assert len({packet.ssrc for packet in packets}) == 1
    for previous, current in itertools.pairwise(packets):
        assert 0 < (current.sequence_number - previous.sequence_number) % 2**16 < 3000
        assert (current.timestamp - previous.timestamp) % 2**32 < 2**31


@with_direct_calls
def test_digits_are_renumbered(shared_cluster: Cluster) -> None:
    call, source, callee_events = NgCall(shared_cluster), RtpSource(), EVENTS._replace(payload_type=96)
    call.send_sdp("offer", "ab", describe_formats(PCMU, EVENTS))
    call.send_sdp("answer", "ab", describe_formats(PCMU, callee_events))
    for digit in "1#1":
        source.add_audio(PCMU, 100)
        source.add_digit(EVENTS, digit)
    received = exchange_packets({call.parties["a"]: source.packets, call.parties["b"]: []})[call.parties["b"]]
    assert [packet.payload for packet in received] == [packet.payload for packet in source.packets]
    assert decode_digits(received, callee_events.payload_type) == "1#1"
    description = shared_cluster.call_api("GET", f"/v1/calls/{call.call_id}")
    assert (description["engine"], description["direct"], description["route"]) == (None, True, "auto")


@with_direct_calls
def test_recording_moves_the_call_to_an_engine_and_back(shared_cluster: Cluster) -> None:
    call, engines = connect_call(NgCall(shared_cluster)), []

    def send_command(name: str) -> None:
        call.send_command(name, {})
        engines.append(query_engine(call))

    sent = {party: make_audio(duration_ms=1500) for party in call.parties.values()}
    received = exchange_packets(sent, [(0.4, lambda: send_command("start recording")),
                                       (1.0, lambda: send_command("stop recording"))])
    assert [engine != "" for engine in engines] == [True, False]
    for sender, receiver in itertools.permutations(call.parties.values()):
        payloads = {packet.payload for packet in received[receiver]}
        assert payloads <= {packet.payload for packet in sent[sender]}
        assert len(sent[sender]) - len(payloads) <= 2
        check_continuity(received[receiver])


@pytest.mark.parametrize("shared_cluster", ["direct-xdp"], indirect=True)
def test_reinvite_moves_the_call_to_a_transcoder_and_back(shared_cluster: Cluster) -> None:
    call = connect_call(NgCall(shared_cluster))
    caller, callee = call.parties.values()
    call.send_sdp("offer", "ab", describe_formats(PCMU), "transcode-PCMA")
    call.send_sdp("answer", "ab", describe_formats(PCMA))
    assert query_engine(call) != ""
    callee.payload_type = PCMA.payload_type
    assert caller.is_heard_by(callee, b"\xff" * 160, b"\xd5" * 160)
    connect_call(call)
    assert query_engine(call) == ""
    callee.payload_type = PCMU.payload_type
    call.check_audio("ab")


def test_calls_start_and_survive_a_takeover_while_every_engine_is_down(start_cluster: Callable[..., Cluster],
                                                                       network: str) -> None:
    cluster = start_cluster(network=network, has_client=True)
    call = connect_call(NgCall(cluster))
    for index in range(3):
        cluster.apply_fault("kill", f"engine:{index}")
    wait_until(lambda: not any(engine["up"] for engine in cluster.get_status()["engines"]), "no engine is up")
    epoch = cluster.get_status()["epoch"]
    received = exchange_packets({call.parties["a"]: make_audio(duration_ms=1500), call.parties["b"]: []},
                                [(0.3, lambda: cluster.apply_fault("restart", "active"))])[call.parties["b"]]
    check_continuity(received)
    assert len(received) >= (1500 - 500) // 20
    cluster.wait_for_standbys()
    assert cluster.get_status()["epoch"] > epoch
    connect_call(NgCall(cluster)).check_audio("ab")
    with pytest.raises(AssertionError, match="engine"):
        call.send_command("start recording", {})
    call.check_audio("ab")
    assert cluster.get_status()["direct_call_count"] == 2
