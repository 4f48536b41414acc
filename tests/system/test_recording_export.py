"""`pomona ctl recordings export`, on the files of both engine types."""

import array
import json
import random
import shutil
import subprocess
import wave
from pathlib import Path

import pytest

import test_engine_known_issues
from lab import Cluster
from ng_client import NgCall, describe_formats
from rtp import Format, RtpSource, exchange_packets
from test_engines import create_call
from test_operations import query_ctl, run_ctl

PCMU, PCMA = Format(0, "PCMU"), Format(8, "PCMA")
PACKET_COUNT = 120
METADATA = '--allow-missing agent="7" $(x)'
with_native_engine = pytest.mark.parametrize("shared_cluster", ["native"], indirect=True)
cluster, recording_volume = test_engine_known_issues.cluster, test_engine_known_issues.recording_volume


def read_blocks(path: Path) -> list[list[int]]:
    """Returns for each channel one sample of each 20 ms that is not silent."""
    with wave.open(str(path)) as file:
        assert (file.getnchannels(), file.getframerate()) == (2, 8000)
        samples = array.array("h", file.readframes(file.getnframes()))
    return [[sample for sample in samples[160 + channel::320] if sample != 0] for channel in range(2)]


@pytest.mark.parametrize("callee_format", [PCMU, PCMA], ids=lambda entry: entry.name)
def test_export_joins_the_parts_after_both_crashes_and_the_hang_up(
        shared_cluster: Cluster, tmp_path: Path, callee_format: Format, request: pytest.FixtureRequest) -> None:
    cluster = shared_cluster
    run_ctl(cluster, "wait --standbys 2 --engines 3")
    call = NgCall(cluster)
    call.call_id = "../" + call.call_id
    call.send_sdp("offer", "ab", describe_formats(PCMU), "codec-transcode-PCMA")
    call.send_sdp("answer", "ab", describe_formats(callee_format))
    assert "has no recording" in run_ctl(cluster, f"recordings export {call.call_id} {tmp_path}/a.wav", 1)
    call.send_command("start recording", {"metadata": METADATA})
    engine = query_ctl(cluster, f"calls show {call.call_id}")["engine"]

    # The caller's level rises with each packet, and the callee's falls.
    caller, callee = RtpSource(ssrc=1), RtpSource(ssrc=2)
    for level in range(1, PACKET_COUNT + 1):
        caller.add_audio(PCMU, 20, bytes([0xFF - level]) * 160)
        callee.add_audio(callee_format, 20, bytes([0x7F - level if callee_format == PCMU else level ^ 0x55]) * 160)
    received = exchange_packets({call.parties["a"]: caller.packets, call.parties["b"]: callee.packets}, [
        (0.8, lambda: cluster.apply_fault("restart", engine.replace("-", ":"), "--duration-s", "0.3")),
        (1.6, lambda: cluster.apply_fault("restart", "active", "--duration-s", "0.3"))])
    call.send_command("delete", {})
    run_ctl(cluster, "wait --standbys 2 --engines 3")
    # A killed rtpengine loses the 4 KiB that it has buffered.
    uses_rtpengine = request.node.callspec.params["shared_cluster"] == "rtpengine"
    if uses_rtpengine:
        assert "its engine has not written" in run_ctl(cluster, f"recordings export {call.call_id} {tmp_path}/a.wav", 1)
    export_command = "recordings export" + " --allow-missing" * uses_rtpengine
    run_ctl(cluster, f"{export_command} {call.call_id} {tmp_path}/a.wav")

    rising, falling = read_blocks(tmp_path / "a.wav")
    assert rising[0] > 0 and rising == sorted(set(rising))
    assert falling[0] < 0 and falling == sorted(set(falling), reverse=True)
    max_lost_count = 20 if uses_rtpengine else 0
    assert len(rising) + len(falling) >= sum(map(len, received.values())) - max_lost_count
    tags = json.loads(subprocess.check_output(
        ["ffprobe", "-loglevel", "error", "-show_format", "-of", "json", tmp_path / "a.wav"]))["format"]["tags"]
    assert (tags["title"], tags["comment"]) == (call.call_id, METADATA)

    # As on a host that has only copies of the engines' directories.
    parts = query_ctl(cluster, f"calls show {call.call_id}")["recordings"]
    shutil.copytree(cluster.description["recording_directory"], tmp_path / "copies")
    Path(parts[0]["path"]).unlink()
    assert parts[0]["path"] in run_ctl(cluster, f"recordings export {call.call_id} {tmp_path}/b.wav", 1)
    run_ctl(cluster, f"recordings export --allow-missing {call.call_id} {tmp_path}/b.wav")
    assert read_blocks(tmp_path / "b.wav")[0][0] > rising[0]
    run_ctl(cluster, f"{export_command} --directory {tmp_path}/copies {call.call_id} {tmp_path}/b.wav")
    assert (tmp_path / "b.wav").read_bytes() == (tmp_path / "a.wav").read_bytes()


def read_levels(path: Path) -> list[bytes]:
    """Returns each channel in the steps of PCMU near zero."""
    with wave.open(str(path)) as file:
        samples = array.array("h", file.readframes(file.getnframes()))
    return [bytes(sample // 8 for sample in samples[channel::2]) for channel in range(2)]


def make_random_audio(generator: random.Random, packet_count: int) -> RtpSource:
    """Returns talkspurts of unique packets, with the levels 1 to 15."""
    source = RtpSource(ssrc=generator.getrandbits(32))
    for _ in range(packet_count):
        source.add_audio(PCMU, 20, bytes(0xFF - generator.randint(1, 15) for _ in range(160)))
        if generator.random() < 0.02:
            source.advance_time(20 * generator.randint(1, 20), PCMU.clock_rate)
    return source


@with_native_engine
def test_every_export_of_a_random_load_has_what_was_forwarded_and_nothing_else(
        cluster: Cluster, tmp_path: Path) -> None:
    generator = random.Random(1)
    calls = [create_call(cluster, {"type": "bridge", "record": True}, "PCMU", "PCMU") for _ in range(6)]
    schedules = {endpoint: make_random_audio(generator, 220).packets for _, parties in calls for endpoint in parties}
    due_times = {packet.payload: packet.time_s for packets in schedules.values() for packet in packets}
    received = exchange_packets(schedules, [
        (0.5, lambda: cluster.apply_fault("pause", "engine:0", "--duration-s", "0.8")),
        (1.8, lambda: cluster.apply_fault("restart", "engine:1", "--duration-s", "0.3")),
        (2.8, lambda: cluster.apply_fault("restart", "active", "--duration-s", "0.3")),
        (3.8, lambda: run_ctl(cluster, "engines drain engine-2 --wait"))])
    run_ctl(cluster, "engines resume engine-2")
    run_ctl(cluster, "wait --standbys 2 --engines 3")
    for call, _ in calls:
        cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    for call, parties in calls:
        run_ctl(cluster, f"recordings export {call['id']} {tmp_path}/a.wav")
        for channel, sender, peer in zip(read_levels(tmp_path / "a.wav"), parties, reversed(parties)):
            positions = {packet.payload: position for packet in schedules[sender]
                         if (position := channel.find(bytes(0xFF - code for code in packet.payload))) >= 0}
            assert received[peer] and {packet.payload for packet in received[peer]} <= positions.keys()
            assert len(channel) - channel.count(0) == 160 * len(positions)
            assert len({position - round(8000 * due_times[payload]) for payload, position in positions.items()}) == 1


@with_native_engine
def test_export_fails_until_a_stalled_disk_has_the_stopped_recording(
        cluster: Cluster, recording_volume: Path, tmp_path: Path) -> None:
    call = NgCall(cluster)
    call.send_sdp("offer", "ab", describe_formats(PCMU), "record-call")
    call.send_sdp("answer", "ab", describe_formats(PCMU))
    command = f"recordings export {call.call_id} {tmp_path}/a.wav"
    subprocess.run(["fsfreeze", "--freeze", recording_volume], check=True)
    try:
        source = make_random_audio(random.Random(1), 10)
        received = exchange_packets({call.parties["a"]: source.packets, call.parties["b"]: []})[call.parties["b"]]
        call.send_command("stop recording", {})
        assert "its engine has not written" in run_ctl(cluster, command, 1)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", recording_volume], check=True)
    run_ctl(cluster, command)
    call.send_command("delete", {})
    channel = read_levels(tmp_path / "a.wav")[0]
    assert len(channel) - channel.count(0) >= 160 * len(received) > 0
