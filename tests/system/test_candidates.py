"""Media decides between two signaled endpoints, and a source that no SDP named is reported."""

import time
import uuid
from collections.abc import Iterator

import pytest

from conftest import manage_clusters
from lab import Cluster, wait_until
from ng_client import NgCall
from rtp import Format, Packet, RtpEndpoint, RtpSource, exchange_packets
from test_operations import run_ctl

PCMU = Format(0, "PCMU", 8000, "")
# The 200 ms of a decision, and the 300 ms that P3 allows for a change of a rule.
MAX_DECISION_TIME_S = 0.5
# A new holder has this long to send its first packet. The displaced call is checked every 200 ms.
HOLDER_TIMEOUT_S = 2


@pytest.fixture(scope="module", params=["segment", "xdp"])
def cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with manage_clusters(tmp_path_factory.mktemp(request.param)) as start_lab:
        yield start_lab(network=request.param, has_client=True)


def make_audio(duration_ms: int, ssrc: int, start_time_s: float = 0) -> list[Packet]:
    source = RtpSource(ssrc=ssrc, time_s=start_time_s)
    source.add_audio(PCMU, duration_ms)
    return source.packets


def collect_payloads(packets: list[Packet]) -> set[bytes]:
    return {packet.payload for packet in packets}


def create_echo_call(cluster: Cluster, party: RtpEndpoint) -> tuple[str, tuple[str, int]]:
    call_id = uuid.uuid4().hex
    remote = "{}:{}".format(*party.socket.getsockname())
    call = cluster.call_api("PUT", f"/v1/calls/{call_id}",
                            {"legs": [{"remote": remote, "codec": "PCMU"}], "service": {"type": "echo"}})
    address, port = call["legs"][0]["local"].split(":")
    return call_id, (address, int(port))


def test_live_call_regains_its_port_from_a_late_setup(cluster: Cluster) -> None:
    party = RtpEndpoint(cluster)
    _, party.relay_endpoint = create_echo_call(cluster, party)
    copy_ids = []
    audio = make_audio(3500, ssrc=1)
    received = exchange_packets({party: audio}, [(0.3, lambda: copy_ids.append(create_echo_call(cluster, party)[0]))])
    echo = received[party]
    assert audio[-1].payload in collect_payloads(echo)
    gap_s = max(second.time_s - first.time_s for first, second in zip(echo, echo[1:]))
    assert HOLDER_TIMEOUT_S - 0.1 < gap_s < HOLDER_TIMEOUT_S + MAX_DECISION_TIME_S
    assert len({packet.ssrc for packet in echo}) == 1
    assert all(0 < (second.sequence_number - first.sequence_number) % 2**16 < 3000
               for first, second in zip(echo, echo[1:]))
    assert cluster.call_api("GET", f"/v1/calls/{copy_ids[0]}")["legs"][0]["detached"]


def test_stale_call_does_not_regain_a_port_that_its_successor_uses(cluster: Cluster) -> None:
    party = RtpEndpoint(cluster)
    stale_id, stale_endpoint = create_echo_call(cluster, party)
    _, party.relay_endpoint = create_echo_call(cluster, party)
    assert party.is_heard_by(party)
    for packet in make_audio(500, ssrc=2):
        party.socket.sendto(packet.encode(), stale_endpoint)
        time.sleep(0.02)
    party.receive_packets()
    assert cluster.call_api("GET", f"/v1/calls/{stale_id}")["legs"][0]["detached"]


def test_reoffered_port_is_heard_before_the_answer(cluster: Cluster) -> None:
    call = NgCall(cluster)
    call.send_sdp("offer", "ab")
    call.send_sdp("answer", "ab")
    previous, callee = call.parties["a"], call.parties["b"]
    call.parties["a"] = RtpEndpoint(cluster, relay_endpoint=previous.relay_endpoint)
    call.send_sdp("offer", "ab")
    assert call.parties["a"].is_heard_by(callee)
    assert callee.is_heard_by(previous)
    call.send_sdp("answer", "ab")
    call.check_audio("ab")


def test_source_that_no_sdp_named_is_shown_and_gets_no_audio(cluster: Cluster) -> None:
    party = RtpEndpoint(cluster)
    call_id, party.relay_endpoint = create_echo_call(cluster, party)
    translated = RtpEndpoint(cluster, relay_endpoint=party.relay_endpoint)
    assert exchange_packets({party: [], translated: make_audio(2000, ssrc=3)}) == {party: [], translated: []}
    source = "{}:{}".format(*translated.socket.getsockname())

    def is_shown() -> bool:
        assert not translated.is_heard_by(translated)
        return source in run_ctl(cluster, f"calls show {call_id}")

    wait_until(is_shown, "ctl shows the source")


def test_fork_that_sends_gets_the_early_media_after_a_takeover(cluster: Cluster) -> None:
    call = NgCall(cluster, "abc")
    call.send_sdp("offer", "ab")
    call.parties["c"].relay_endpoint = call.parties["b"].relay_endpoint
    for tags in ("ab", "ac", "ab"):
        call.send_sdp("answer", tags, flags="provisional")
    call.check_audio("ac")
    cluster.apply_fault("kill", "active")
    call.send_command("query", {})
    call.check_audio("ba")
