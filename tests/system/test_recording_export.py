"""`pomona ctl recordings export`, on the files of both engine types."""

import array
import json
import shutil
import subprocess
import wave
from pathlib import Path

import pytest

from lab import Cluster
from ng_client import NgCall, describe_formats
from rtp import Format, RtpSource, exchange_packets
from test_operations import query_ctl, run_ctl

PCMU, PCMA = Format(0, "PCMU"), Format(8, "PCMA")
PACKET_COUNT = 120
METADATA = '--allow-missing agent="7" $(x)'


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
    run_ctl(cluster, f"recordings export {call.call_id} {tmp_path}/a.wav")

    rising, falling = read_blocks(tmp_path / "a.wav")
    assert rising[0] > 0 and rising == sorted(set(rising))
    assert falling[0] < 0 and falling == sorted(set(falling), reverse=True)
    # A killed rtpengine loses the 4 KiB that it has buffered.
    max_lost_count = 20 if request.node.callspec.params["shared_cluster"] == "rtpengine" else 0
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
    run_ctl(cluster, f"recordings export --directory {tmp_path}/copies {call.call_id} {tmp_path}/b.wav")
    assert (tmp_path / "b.wav").read_bytes() == (tmp_path / "a.wav").read_bytes()
