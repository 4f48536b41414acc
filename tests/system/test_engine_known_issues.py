"""Open bugs of calls that leave an rtpengine."""

import os
import signal
import threading
import wave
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


@known_issue("a drain discards what rtpengine's Opus encoder and send queue hold", is_race=True)
def test_drain_costs_a_transcoded_stream_at_most_one_packet(cluster: Cluster) -> None:
    calls = [create_call(cluster, {"type": "bridge"}, "PCMU", "opus") for _ in range(9)]
    schedules = {endpoint: packets for _, endpoints in calls
                 for endpoint, packets in zip(endpoints, (make_audio(1500), []))}
    received = exchange_packets(schedules, [(0.5, lambda: move_call(cluster, calls[0][0]["id"]))], linger_s=0.4)
    for call, _ in calls:
        cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    packet_counts = [len(received[callee]) for _, (_, callee) in calls]
    check_promise(max(packet_counts) - min(packet_counts) <= 1, f"packets per call: {packet_counts}")


@known_issue("a prompt's position counts from the request, not from its first packet", is_race=True)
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
