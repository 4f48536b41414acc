"""Refusals, prompts, recordings and transcoding, with pomona-engine and with rtpengine behind the agent."""

import array
import os
import signal
import struct
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from lab import Cluster, parse_endpoint, wait_until
from ng_client import NgCall, describe_formats
from rtp import Format, Packet, RtpEndpoint, RtpSource, decode_digits, exchange_packets
from test_operations import run_ctl

PCMU = Format(0, "PCMU")
EVENTS = Format(101, "telephone-event")
PTIME_S = 0.02
with_rtpengine = pytest.mark.parametrize("shared_cluster", ["rtpengine"], indirect=True)


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    run_ctl(shared_cluster, "wait --standbys 2 --engines 3")
    return shared_cluster


def create_call(cluster: Cluster, service: dict[str, object], *codecs: str) -> tuple[Any, list[RtpEndpoint]]:
    endpoints = [RtpEndpoint(cluster) for _ in codecs]
    call = cluster.call_api("PUT", f"/v1/calls/{uuid.uuid4().hex}", {"service": service, "legs": [
        {"remote": "%s:%d" % endpoint.socket.getsockname(), "codec": codec, "dtmf_payload_type": EVENTS.payload_type}
        for endpoint, codec in zip(endpoints, codecs)]})
    for endpoint, leg in zip(endpoints, call["legs"]):
        endpoint.relay_endpoint = parse_endpoint(leg["local"])
    return call, endpoints


def make_audio(duration_ms: int) -> list[Packet]:
    source = RtpSource()
    source.add_audio(PCMU, duration_ms)
    return source.packets


def measure_gap_s(packets: list[Packet]) -> float:
    return max(later.time_s - earlier.time_s for earlier, later in pairwise(packets)) - PTIME_S


@contextmanager
def fill_recording_disk(cluster: Cluster) -> Iterator[None]:
    directory = Path(cluster.description["recording_directory"])
    subdirectories = [path for path in directory.rglob("*") if path.is_dir()]
    subprocess.run(["mount", "--types", "tmpfs", "--options", "size=64k", "disk", directory], check=True)
    try:
        for path in subdirectories:
            path.mkdir(parents=True, exist_ok=True)
        (directory / "filler").write_bytes(bytes(64 << 10))
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_client_gets_the_reason_for_a_call_that_no_engine_can_serve(cluster: Cluster) -> None:
    call_count = cluster.get_status()["call_count"]
    (Path(cluster.description["prompt_directory"]) / "text.wav").write_text("This is not audio.")
    for name, reason in {"missing.wav": "no such file", "text.wav": "Format not recognised"}.items():
        with pytest.raises(AssertionError, match=f"{name}.*{reason}"):
            create_call(cluster, {"type": "prompt", "prompt": name}, "PCMU")
    # Both engines encode every codec of the HTTP API, but not iLBC.
    ilbc = Format(96, "iLBC")
    for offered_formats, flag, answered_format in (([PCMU, ilbc], "codec-accept-PCMU", ilbc),
                                                   ([ilbc], "codec-transcode-PCMU", PCMU)):
        call = NgCall(cluster)
        call.send_sdp("offer", "ab", describe_formats(*offered_formats), flag)
        with pytest.raises(AssertionError, match="(?i)cannot transcode.*iLBC"):
            call.send_sdp("answer", "ab", describe_formats(answered_format))
        call.send_command("delete", {"from-tag": "a"})
    with fill_recording_disk(cluster), pytest.raises(AssertionError, match="the recording disk is full"):
        create_call(cluster, {"type": "echo", "record": True}, "PCMU")
    assert cluster.get_status()["call_count"] == call_count


@pytest.mark.parametrize("duration_s, is_size_stated", [(360, True), (1, False)])
def test_plays_stereo_48_khz_prompt_at_once(cluster: Cluster, duration_s: int, is_size_stated: bool) -> None:
    size = duration_s * 48000 * 4
    path = cluster.state_directory / f"{duration_s}s.wav"
    with path.open("wb") as file:
        file.write(struct.pack("<4sI8sIHHIIHH4sI", b"RIFF", is_size_stated * (size + 36), b"WAVEfmt ", 16, 1, 2, 48000,
                               48000 * 4, 4, 16, b"data", is_size_stated * size))
        file.write(array.array("h", [8000] * 2 * 48000))
        file.truncate(44 + size)
    path.rename(Path(cluster.description["prompt_directory"]) / path.name)
    call, (endpoint,) = create_call(cluster, {"type": "prompt", "prompt": path.name}, "PCMU")
    packets = exchange_packets({endpoint: []}, linger_s=0.5)[endpoint]
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    # 0xA0 is PCMU for 8000.
    assert [packet.payload for packet in packets[1:11]] == [b"\xa0" * 160] * 10


def count_recorded_packets(path: str) -> int:
    """Returns 0 if the file cannot be read to its end. pomona-engine's announcements of formats do not count."""
    with suppress(subprocess.CalledProcessError):
        return len(subprocess.check_output(["tcpdump", "-qnr", path, "not port 9875"]).splitlines())
    return 0


def test_recording_parts_are_readable_and_named_in_order_after_crashes(
        cluster: Cluster, request: pytest.FixtureRequest) -> None:
    call, (endpoint,) = create_call(cluster, {"type": "echo", "record": True}, "PCMU")
    received = exchange_packets({endpoint: make_audio(2000)}, [
        (0.8, lambda: cluster.apply_fault("restart", call["engine"].replace("-", ":"), "--duration-s", "0.3")),
        (1.4, lambda: cluster.apply_fault("restart", "active", "--duration-s", "0.3"))])[endpoint]
    run_ctl(cluster, "wait --standbys 2")
    current = cluster.call_api("GET", f"/v1/calls/{call['id']}")
    assert [part["engine"] for part in current["recordings"]] == [call["engine"], current["engine"]]
    paths = [part["path"] for part in current["recordings"]]
    assert [word for word in run_ctl(cluster, f"calls show {call['id']}").split() if word in paths] == paths
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    wait_until(lambda: all(map(count_recorded_packets, paths)), "every part is readable")
    # rtpengine buffers 4 KiB, which is 19 packets and the one that the buffer's start divides.
    max_lost_count = 20 if request.node.callspec.params["shared_cluster"] == "rtpengine" else 0
    wait_until(lambda: sum(map(count_recorded_packets, paths)) >= len(received) - max_lost_count,
               "the parts have the packets that were forwarded")


def test_transcoded_call_resumes_with_the_others_after_a_relay_crash(cluster: Cluster) -> None:
    (_, plain), (_, transcoded) = (create_call(cluster, {"type": "bridge"}, "PCMU", name) for name in ("PCMU", "opus"))
    received = exchange_packets(
        {plain[0]: make_audio(1500), plain[1]: [], transcoded[0]: make_audio(1500), transcoded[1]: []},
        [(0.4, lambda: cluster.apply_fault("restart", "active", "--duration-s", "0.5"))])
    assert measure_gap_s(received[transcoded[1]]) < measure_gap_s(received[plain[1]]) + 2 * PTIME_S
    assert received[transcoded[1]][-1].time_s > 1.4


def test_transcoded_call_delivers_later_digits_after_an_engine_crash_during_one(cluster: Cluster) -> None:
    call, (caller, callee) = create_call(cluster, {"type": "bridge"}, "PCMU", "PCMA")
    source = RtpSource()
    for digit, duration_ms in zip("#123", (400, 100, 100, 100)):
        source.add_audio(PCMU, 100)
        source.add_digit(EVENTS, digit, duration_ms)
    received = exchange_packets({caller: source.packets, callee: []}, [
        (0.2, lambda: cluster.apply_fault("restart", call["engine"].replace("-", ":"), "--duration-s", "0.3"))])
    assert decode_digits(received[callee], EVENTS.payload_type) == "#123"


@with_rtpengine
def test_media_of_both_legs_bypasses_the_agent(cluster: Cluster) -> None:
    def run_nft(commands: str) -> None:
        subprocess.run(["nsenter", "--net", f"--target={cluster.description['engines'][0]['pid']}", "nft", commands],
                       check=True)

    _, (caller, callee) = create_call(cluster, {"type": "bridge"}, "PCMU", "PCMU")
    # The rules match tunneled G.711 on the way to and from an agent's socket.
    run_nft("add table ip agent; " + "; ".join(
        f"add chain ip agent {hook} {{ type filter hook {hook} priority 0; }}; "
        f"add rule ip agent {hook} udp length 200 drop" for hook in ("input", "output")))
    try:
        assert caller.is_heard_by(callee) and callee.is_heard_by(caller)
    finally:
        run_nft("delete table ip agent")


def find_rtpengine_pid(cluster: Cluster, engine_name: str) -> int:
    pattern = f"^rtpengine .*{cluster.description['recording_directory']}/{engine_name}$"
    return int(subprocess.check_output(["pgrep", "--full", pattern]))


@with_rtpengine
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_move_when_only_rtpengine_fails(cluster: Cluster, signal_number: int) -> None:
    call, (endpoint,) = create_call(cluster, {"type": "echo"}, "PCMU")
    pid = find_rtpengine_pid(cluster, call["engine"])
    received = exchange_packets({endpoint: make_audio(800)}, [(0.2, lambda: os.kill(pid, signal_number))])[endpoint]
    cluster.apply_fault("restart", call["engine"].replace("-", ":"))
    assert measure_gap_s(received) < 0.3
    assert received[-1].time_s > 0.7
