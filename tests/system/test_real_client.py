"""An unmodified RTP client receives a prompt through a relay crash and an engine crash."""

import array
import math
import signal
import subprocess
import time
import wave
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

import pytest

from lab import IDLE_SCENARIO, Cluster, wait_until

SAMPLE_RATE = 8000
CLIENT_PORT = 4000
# The prompt is a sweep, so the frequency of any part gives its offset.
START_FREQUENCY_HZ = 300
SWEEP_HZ_PER_S = 100
WINDOW_S = 0.5


def write_sweep(path: Path, duration_s: int) -> None:
    times = (index / SAMPLE_RATE for index in range(duration_s * SAMPLE_RATE))
    phases = (2 * math.pi * (START_FREQUENCY_HZ + SWEEP_HZ_PER_S * time_s / 2) * time_s for time_s in times)
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        output.writeframes(array.array("h", (round(10000 * math.sin(phase)) for phase in phases)).tobytes())


def measure_sweep_offsets(pcm_path: Path) -> list[float]:
    """Returns the offset in the prompt, in seconds, of each window of the received audio."""
    samples = array.array("h", pcm_path.read_bytes())
    window_size = round(WINDOW_S * SAMPLE_RATE)
    offsets = []
    for start in range(0, len(samples) - window_size + 1, window_size):
        crossing_count = sum((left < 0) != (right < 0) for left, right in pairwise(samples[start:start + window_size]))
        offsets.append((crossing_count / 2 / WINDOW_S - START_FREQUENCY_HZ) / SWEEP_HZ_PER_S)
    return offsets


def check_capture(capture_path: Path, expected_ssrc: int) -> None:
    output = subprocess.check_output(
        ["tshark", "-r", capture_path, "-d", f"udp.port=={CLIENT_PORT},rtp", "-T", "fields",
         "-e", "frame.time_relative", "-e", "rtp.ssrc", "-e", "rtp.seq", "-e", "rtp.timestamp"], text=True)
    packets = [line.split() for line in output.splitlines()]
    assert len(packets) > 250
    assert {int(packet[1], 16) for packet in packets} == {expected_ssrc}
    for previous, current in pairwise(packets):
        assert float(current[0]) - float(previous[0]) < 0.52
        assert 0 < (int(current[2]) - int(previous[2])) % 2**16 < 3000
        assert 0 < (int(current[3]) - int(previous[3])) % 2**32 < SAMPLE_RATE


@pytest.mark.parametrize("network, engine_type", [("segment", "native"), ("xdp", "reference"), ("xdp", "rtpengine")])
def test_prompt_resumes_after_relay_and_engine_crash(
        tmp_path: Path, network: str, engine_type: str, start_cluster: Callable[..., Cluster],
        start_process: Callable[..., subprocess.Popen[str]]) -> None:
    scenario = IDLE_SCENARIO.replace("[cluster]", f"[cluster]\nengine_type = {engine_type!r}")
    cluster = start_cluster(scenario, network=network, has_client=True)
    client_address = cluster.description["client_address"]
    write_sweep(Path(cluster.description["prompt_directory"]) / "sweep.wav", duration_s=20)
    capture_path, sdp_path, pcm_path = tmp_path / "client.pcapng", tmp_path / "client.sdp", tmp_path / "client.pcm"
    sdp_path.write_text(f"v=0\ns=prompt\nc=IN IP4 {client_address}\nt=0 0\nm=audio {CLIENT_PORT} RTP/AVP 0\n")

    capture = start_process(cluster.make_client_command(
        "dumpcap", "-q", "-i", "eth0", "-f", f"udp dst port {CLIENT_PORT}", "-w", capture_path))
    client = start_process(cluster.make_client_command(
        "ffmpeg", "-nostdin", "-loglevel", "warning", "-protocol_whitelist", "file,udp,rtp", "-i", sdp_path,
        "-t", "7", "-f", "s16le", pcm_path))
    wait_until(capture_path.exists, "the capture starts")
    list_sockets = cluster.make_client_command("ss", "--no-header", "--udp", "--all", f"sport = {CLIENT_PORT}")
    wait_until(lambda: subprocess.check_output(list_sockets), "ffmpeg listens")

    call = cluster.call_api("PUT", "/v1/calls/real-client", {
        "legs": [{"remote": f"{client_address}:{CLIENT_PORT}", "codec": "PCMU"}],
        "service": {"type": "prompt", "prompt": "sweep.wav"}})
    epoch = cluster.get_status()["epoch"]
    time.sleep(2)
    cluster.apply_fault("kill", "active")
    time.sleep(2)
    cluster.apply_fault("kill", call["engine"].replace("-", ":"))
    assert client.wait(15) == 0
    capture.send_signal(signal.SIGINT)
    capture.wait(10)

    assert cluster.get_status()["epoch"] > epoch
    assert cluster.call_api("GET", "/v1/calls/real-client")["engine"] != call["engine"]
    check_capture(capture_path, call["legs"][0]["ssrc"])
    offsets = measure_sweep_offsets(pcm_path)
    assert 6 < offsets[-1] < 8
    assert all(0.3 < later - earlier < 1.1 for earlier, later in pairwise(offsets)), offsets
