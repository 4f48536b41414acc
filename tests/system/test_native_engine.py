"""pomona-engine as a process, and the promises that it keeps where rtpengine does not."""

import json
import os
import resource
import shutil
import signal
import subprocess
from collections import Counter
from pathlib import Path

import pytest

import test_engine_known_issues as rtpengine_issues
from lab import BIN_DIRECTORY, Cluster, get_process_state, run_lab, wait_until
from rtp import Format, RtpSource, exchange_packets
from test_engines import count_recorded_packets, create_call, make_audio

POMONA_ENGINE = BIN_DIRECTORY / "pomona-engine"
with_native_engine = pytest.mark.parametrize("shared_cluster", ["native"], indirect=True)
cluster, recording_volume = rtpengine_issues.cluster, rtpengine_issues.recording_volume


def find_engine_pid(lab: Cluster, name: str) -> int:
    command_line = f"pomona-engine --config {lab.state_directory}/{name}.toml"
    return int(subprocess.check_output(["pgrep", "--full", command_line]))


def test_only_the_engine_links_the_gpl_library() -> None:
    for program in "pomona", "pomona-lab":
        assert "bcg729" not in subprocess.check_output(["ldd", BIN_DIRECTORY / program], text=True)


def test_check_config_names_each_mistake(tmp_path: Path) -> None:
    example = (Path(__file__).parents[2] / "packaging/examples/engine.toml").read_text()
    (tmp_path / "cluster.secret").write_text("a secret of enough characters")
    (path := tmp_path / "engine.toml").write_text(example)
    assert "valid engine configuration" in subprocess.check_output([POMONA_ENGINE, "check-config", path], text=True)
    path.write_text(f"threads = 0\n{example}")
    result = subprocess.run([POMONA_ENGINE, "check-config", path], capture_output=True, text=True)
    assert result.returncode == 1 and result.stderr.startswith(f"{path}:1: threads: ")


@with_native_engine
def test_drain_costs_a_transcoded_stream_at_most_one_packet(cluster: Cluster) -> None:
    rtpengine_issues.test_drain_costs_a_transcoded_stream_at_most_one_packet(cluster, delay_s=0.1)


@with_native_engine
def test_tshark_finds_every_forwarded_packet_of_a_killed_engine(cluster: Cluster) -> None:
    call, (caller, callee) = create_call(cluster, {"type": "bridge", "record": True}, "PCMU", "opus")
    opus = RtpSource()
    opus.add_audio(Format(111, "opus", 48000), 600, b"\xf8\xff\xfe")
    pid = find_engine_pid(cluster, call["engine"])
    received = exchange_packets({caller: make_audio(600), callee: opus.packets}, linger_s=0.03)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: get_process_state(pid) == "Z", "the engine has ended")
    subprocess.run([POMONA_ENGINE, "finish-recordings", cluster.state_directory / f"{call['engine']}.toml"], check=True)
    path = cluster.call_api("GET", f"/v1/calls/{call['id']}")["recordings"][0]["path"]
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    cluster.apply_fault("restart", call["engine"].replace("-", ":"))
    summaries = subprocess.check_output(["tshark", "-r", path, "-Tfields", "-e", "_ws.col.Info", "-Y", "rtp"],
                                        text=True)
    counts = Counter(line.split(",")[0] for line in summaries.splitlines())
    assert counts["PT=ITU-T G.711 PCMU"] >= len(received[callee]) > 20
    assert counts["PT=opus"] >= len(received[caller]) > 20


@with_native_engine
def test_sigterm_moves_the_calls_and_completes_the_recordings(cluster: Cluster) -> None:
    call, (endpoint,) = create_call(cluster, {"type": "echo", "record": True}, "PCMU")
    pid = find_engine_pid(cluster, call["engine"])
    received = exchange_packets({endpoint: make_audio(800)}, [(0.3, lambda: os.kill(pid, signal.SIGTERM))])[endpoint]
    wait_until(lambda: get_process_state(pid) == "Z", "the engine has ended")
    paths = [part["path"] for part in cluster.call_api("GET", f"/v1/calls/{call['id']}")["recordings"]]
    cluster.call_api("DELETE", f"/v1/calls/{call['id']}")
    cluster.apply_fault("restart", call["engine"].replace("-", ":"))
    assert len(paths) == 2 and len(received) >= 39
    wait_until(lambda: sum(map(count_recorded_packets, paths)) >= len(received), "the parts have every packet")


@with_native_engine
def test_recording_reaches_the_disk_before_the_kernel_would_write_it(
        cluster: Cluster, recording_volume: Path, tmp_path: Path) -> None:
    call, (endpoint,) = create_call(cluster, {"type": "echo", "record": True}, "PCMU")
    received = exchange_packets({endpoint: make_audio(400)})[endpoint]
    path = Path(cluster.call_api("GET", f"/v1/calls/{call['id']}")["recordings"][0]["path"])

    def count_packets_after_power_loss() -> int:
        image_path = shutil.copy(tmp_path / "volume.img", tmp_path / "copy.img")
        subprocess.run(["e2fsck", "-y", "-E", "journal_only", image_path], capture_output=True)
        content = subprocess.check_output(["debugfs", "-R", f"cat {path.relative_to(recording_volume)}", image_path])
        return sum(packet.payload in content for packet in received)

    try:
        wait_until(lambda: count_packets_after_power_loss() == len(received) > 0, "the disk has every packet")
    finally:
        cluster.call_api("DELETE", f"/v1/calls/{call['id']}")


def test_engine_raises_its_descriptor_limit(tmp_path: Path) -> None:
    (tmp_path / "cluster.secret").write_text("a secret of enough characters")
    (config_path := tmp_path / "engine.toml").write_text(
        'name = "a"\nmedia_address = "192.0.2.30"\nsecret_file = "cluster.secret"\nthreads = 1\n'
        'runtime_directory = "run"\nrecording_directory = "recordings"\n'
        '[[groups]]\nid = 0\nrelays = ["192.0.2.30:7402"]\n')
    script = 'ulimit -Sn 1024 && ip link set lo up && ip address add 192.0.2.30/24 dev lo && exec "$0" --config "$1"'
    with subprocess.Popen(["unshare", "--net", "sh", "-c", script, POMONA_ENGINE, config_path]) as engine:
        try:
            wait_until(lambda: any(tmp_path.glob("run/*.ring")), "the engine has started")
            soft_limit, hard_limit = resource.prlimit(engine.pid, resource.RLIMIT_NOFILE)
        finally:
            engine.kill()
    assert soft_limit == hard_limit


@with_native_engine
def test_stalled_recording_disk_does_not_interrupt_calls(cluster: Cluster, recording_volume: Path) -> None:
    rtpengine_issues.test_stalled_recording_disk_does_not_interrupt_unrecorded_calls(cluster, recording_volume)


def test_lab_checks_transcoded_and_recorded_calls_through_two_crashes(tmp_path: Path) -> None:
    mixes = ["record = true\nsource_changes_per_minute = 10", "peer_codec = 'PCMA'",
             "peer_codec = 'G722'\nrecord = true", "peer_codec = 'opus'\nsilence_fraction = 0.4"]
    (scenario_path := tmp_path / "scenario.toml").write_text(
        "duration_s = 4\n[cluster]\nengine_type = 'native'\nengines = 3\nengine_capacity = 1000\n"
        "border_controllers = 1\n"
        "[traffic]\ncalls = 600\nsetups_per_s = 50\npacket_rate_scale = 0.02\nfull_rate_calls = 40\n"
        + "".join(f"[[traffic.mix]]\nlegs = 2\ndtmf_per_minute = 5\n{keys}\n" for keys in mixes)
        + "[[faults]]\nat_s = 1\ntarget = 'engine:0'\n[[faults]]\nat_s = 2.5\ntarget = 'active'\n"
        "[expect]\nrefusal_windows_s = [[2.5, 3]]\n")
    result = run_lab("run", scenario_path, "--report", tmp_path / "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["media"]["recorded_packets"] > 2000 and report["media"]["received_digits"] > 100
    assert report["faults"][0]["affected_streams"] > 200 and report["faults"][0]["lost_packets"] > 0
