"""Open and fixed bugs of calls on an rtpengine."""

import os
import signal
import subprocess
import threading
import wave
from collections.abc import Iterator
from pathlib import Path

import pytest

from known_issues import check_promise, known_issue
from lab import Cluster, wait_until
from rtp import exchange_packets
from test_engines import count_recorded_packets, create_call, find_rtpengine_pid, make_audio, with_rtpengine
from test_operations import run_ctl

pytestmark = with_rtpengine


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    run_ctl(shared_cluster, "wait --standbys 2 --engines 3")
    return shared_cluster


def move_call(cluster: Cluster, call_id: str) -> None:
    engine_name = cluster.call_api("GET", f"/v1/calls/{call_id}")["engine"]
    run_ctl(cluster, f"engines drain {engine_name} --wait")
    run_ctl(cluster, f"engines resume {engine_name}")


# Without `delay_s`, only a stall of the host fills the send queue.
@known_issue("a drain discards rtpengine's send queue, which holds up to 50 ms after a late packet", is_race=True)
@pytest.mark.parametrize("delay_s", [0, 0.1])
def test_drain_costs_a_transcoded_stream_at_most_one_packet(cluster: Cluster, delay_s: float) -> None:
    calls = [create_call(cluster, {"type": "bridge"}, "PCMU", "opus") for _ in range(9)]
    schedules = {endpoint: packets for _, endpoints in calls
                 for endpoint, packets in zip(endpoints, (make_audio(1500), []))}
    for packets in schedules.values():
        for packet in packets[10:]:
            packet.time_s = max(packet.time_s, 0.2 + delay_s)
    received = exchange_packets(schedules, [(0.5, lambda: move_call(cluster, calls[0][0]["id"]))], linger_s=0.4)
    for call, _ in calls:
        cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    packet_counts = [len(received[callee]) for _, (_, callee) in calls]
    check_promise(max(packet_counts) - min(packet_counts) <= 1, f"packets per call: {packet_counts}")


def test_prompt_with_a_slow_setup_resumes_where_it_was(cluster: Cluster) -> None:
    with wave.open(str(path := cluster.state_directory / "two-seconds.wav"), "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(b"\x00\x10" * 16000)
    path.rename(Path(cluster.description["prompt_directory"]) / path.name)
    pids = [find_rtpengine_pid(cluster, f"engine-{index}") for index in range(3)]

    def signal_rtpengines(signal_number: int) -> None:
        for pid in pids:
            os.kill(pid, signal_number)

    signal_rtpengines(signal.SIGSTOP)
    threading.Timer(0.25, signal_rtpengines, [signal.SIGCONT]).start()
    try:
        call, (endpoint,) = create_call(cluster, {"type": "prompt", "prompt": path.name}, "PCMU")
    except AssertionError as error:
        pytest.skip(f"the pause of rtpengine caused a refusal instead of a slow setup: {error}")
    packets = exchange_packets({endpoint: []}, [(0.5, lambda: move_call(cluster, call["id"]))], linger_s=2.3)[endpoint]
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    check_promise(len(packets) >= 98, f"{len(packets)} of the prompt's 100 packets arrived")


@known_issue("rtpengine buffers 4 KiB per recording, and cannot be told to flush", is_race=True)
def test_recording_has_all_forwarded_audio_after_rtpengine_crashes(cluster: Cluster) -> None:
    call, (endpoint,) = create_call(cluster, {"type": "echo", "record": True}, "PCMU")
    forwarded_count = len(exchange_packets({endpoint: make_audio(600)})[endpoint])
    path = cluster.call_api("GET", f"/v1/calls/{call['id']}")["recordings"][0]["path"]
    cluster.apply_fault("restart", call["engine"].replace("-", ":"), "--duration-s", "0.3")
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    wait_until(lambda: count_recorded_packets(path), "the recording is readable")
    recorded_count = count_recorded_packets(path)
    check_promise(recorded_count >= forwarded_count, f"{recorded_count} of {forwarded_count} packets were recorded")


@pytest.fixture
def recording_volume(cluster: Cluster, tmp_path: Path) -> Iterator[Path]:
    """Mounts a new ext4 image on the recording directory of all engines."""
    directory, image_path = Path(cluster.description["recording_directory"]), tmp_path / "volume.img"
    subdirectories = [path for path in directory.rglob("*") if path.is_dir()]
    try:
        subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True)
        subprocess.run(["mount", "--options", "loop", image_path, directory], check=True)
    except (FileNotFoundError, subprocess.CalledProcessError) as error:
        pytest.skip(f"cannot mount an ext4 image: {error}")
    try:
        for path in subdirectories:
            path.mkdir(parents=True, exist_ok=True)
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


# Last in the module, because it fails all engines.
@known_issue("rtpengine writes recordings from its media threads")
def test_stalled_recording_disk_does_not_interrupt_unrecorded_calls(cluster: Cluster, recording_volume: Path) -> None:
    endpoints = [create_call(cluster, {"type": "echo", "record": index > 0}, "PCMU")[1][0] for index in range(31)]
    assert recording_volume.is_mount()
    # The freeze waits for a sync, so the audio starts after it. In its own session, the shell unfreezes the volume
    # at the end of its input, even if pytest is killed.
    script = 'fsfreeze --freeze "$0"; trap "" PIPE; echo frozen || true; cat; fsfreeze --unfreeze "$0"'
    with subprocess.Popen(["sh", "-ec", script, recording_volume], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True, start_new_session=True) as shell:
        assert shell.stdout.readline() == "frozen\n"
        received = exchange_packets({endpoint: make_audio(3000) for endpoint in endpoints})
    times_s = [0, *(packet.time_s for packet in received[endpoints[0]]), 3]
    gap_s = max(later - earlier for earlier, later in zip(times_s, times_s[1:]))
    check_promise(gap_s < 0.3, f"the unrecorded call had a gap of {gap_s:.1f} s")
