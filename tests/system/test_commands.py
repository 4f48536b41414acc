"""The command line of pomona-lab: errors, the life cycle of a lab, and what it leaves behind."""

import json
import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from lab import POMONA_LAB, Cluster, get_process_state, list_children, parse_endpoint, run_lab, wait_until
from scenario import write_scenario


def get_scratch_directory(state_directory: Path) -> Path:
    return Path(json.loads((state_directory / "lab-settings.json").read_text())["scratch_directory"])


def wait_for_cleanup(pids: list[int], state_directory: Path) -> None:
    wait_until(lambda: all(get_process_state(pid) == "Z" for pid in pids), "every process has exited")
    wait_until(lambda: not get_scratch_directory(state_directory).exists(), "the scratch directory is deleted")


@pytest.fixture
def running_lab(tmp_path: Path, start_process: Callable[..., subprocess.Popen[str]]) -> subprocess.Popen[str]:
    command = [POMONA_LAB, "run", write_scenario(tmp_path, duration_s=60), "--state-dir", tmp_path]
    process = start_process(command, stderr=subprocess.PIPE)
    wait_until(lambda: sum(" border " in line for line in list_children(process.pid).values()) == 2, "the nodes run")
    return process


@pytest.mark.parametrize("arguments, expected_text", [
    ("", "subcommand"),
    ("launch", "launch"),
    ("run", "SCENARIO"),
    ("run {directory}/missing.toml", "missing.toml"),
    ("run {scenario} --network wifi", "wifi"),
    ("run {scenario} --network xdp --transport udp", "--transport"),
    ("run {scenario} --seed -1", "--seed"),
    ("run {scenario} --report {directory}/missing/report.json", "--report"),
    ("run {scenario} --html {directory}/missing/report.html", "--html"),
    ("run {scenario} --hosts 127.0.0.1 --host-index 0", "--secret-file"),
    ("up {scenario}", "--state-dir"),
    ("up {scenario} --state-dir {scenario}", "--state-dir"),
    ("up {scenario} --state-dir {directory} --client-namespace ../x", "../x"),
    ("fault --state-dir {directory} explode active", "explode"),
    ("fault --state-dir {directory} kill nobody", "nobody"),
    ("fault --state-dir {directory} pause active --duration-s nan", "nan"),
    ("fault --state-dir {directory} kill active", "no lab"),
    ("down --state-dir {directory}", "no lab"),
])
def test_bad_arguments_exit_with_2(tmp_path: Path, arguments: str, expected_text: str) -> None:
    scenario_path = write_scenario(tmp_path)
    result = run_lab(*(word.format(directory=tmp_path, scenario=scenario_path) for word in arguments.split()))
    assert result.returncode == 2
    assert expected_text in result.stderr


@pytest.mark.parametrize("command", ["run", "up"])
def test_unknown_scenario_key_exits_with_2(tmp_path: Path, command: str) -> None:
    result = run_lab(command, write_scenario(tmp_path, traffic={"cals": 3}), "--state-dir", tmp_path)
    assert result.returncode == 2
    assert "cals" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_nothing_behind(tmp_path: Path, running_lab: subprocess.Popen[str], signal_number: int) -> None:
    pids = list(list_children(running_lab.pid))
    running_lab.send_signal(signal_number)
    assert running_lab.wait(10) != 0
    wait_for_cleanup(pids, tmp_path)


def test_node_crash_fails_the_run(tmp_path: Path, running_lab: subprocess.Popen[str]) -> None:
    children = list_children(running_lab.pid)
    os.kill(next(pid for pid, line in children.items() if "relay-1.toml" in line), signal.SIGKILL)
    assert "relay-1 exited unexpectedly" in running_lab.communicate(timeout=10)[1]
    assert running_lab.returncode == 1
    wait_for_cleanup(list(children), tmp_path)


def test_two_labs_are_independent(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    first, second = start_cluster(), start_cluster()
    assert "already running" in run_lab("up", write_scenario(tmp_path), "--state-dir", first.state_directory).stderr
    assert run_lab("fault", "--state-dir", first.state_directory, "kill", "engine:3").returncode == 2

    epoch = first.get_status()["epoch"]
    first.apply_fault("kill", "active")
    wait_until(lambda: first.get_status()["epoch"] > epoch, "a standby takes over")
    assert run_lab("down", "--state-dir", first.state_directory).returncode == 0
    assert {get_process_state(pid) for pid in first.list_pids()} == {"Z"}
    assert not get_scratch_directory(first.state_directory).exists()
    assert second.get_status()["standbys"]


def test_restart_updates_the_pid(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    previous_pid = cluster.description["engines"][0]["pid"]
    os.kill(previous_pid, signal.SIGKILL)
    cluster.apply_fault("restart", "engine:0")
    wait_until(lambda: cluster.description["engines"][0]["pid"] != previous_pid, "cluster.json has the new PID")
    assert get_process_state(cluster.description["engines"][0]["pid"]) != "Z"


def test_isolated_witness_is_unreachable_on_both_networks(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    cluster.apply_fault("isolate", "witness:0")
    wait_until(lambda: [voter["name"] for voter in cluster.get_status()["voters"] if voter["state"] != "voting"]
               == ["witness-0"], "only the isolated witness does not vote")


def test_orchestrator_crash_deletes_the_namespace(start_cluster: Callable[..., Cluster], network: str) -> None:
    cluster = start_cluster(network=network, has_client=True)
    namespace_path = Path(f"/run/netns/{cluster.client_namespace}")
    assert namespace_path.exists()
    os.kill(cluster.description["pid"], signal.SIGKILL)
    wait_for_cleanup(cluster.list_pids(), cluster.state_directory)
    wait_until(lambda: not namespace_path.exists(), "the namespace is deleted")


def test_client_namespace_survives_large_datagrams_and_a_segment_restart(
        start_cluster: Callable[..., Cluster], network: str) -> None:
    cluster = start_cluster(network=network, has_client=True)
    cluster.apply_fault("restart", "segment")
    ng_path = "/dev/udp/" + cluster.description["ng_address"].replace(":", "/")
    ping = cluster.make_client_command(
        "bash", "-c", f"exec 3<>{ng_path}; printf '1 d7:command4:pinge' >&3; timeout 0.3 cat <&3")

    def is_ping_answered() -> bool:
        return b"pong" in subprocess.run(ping, capture_output=True).stdout

    wait_until(is_ping_answered, "the relay answers an ng ping")
    with cluster.open_client_socket() as client:
        for _ in range(10):
            client.sendto(bytes(60_000), (parse_endpoint(cluster.description["ng_address"])[0], 20_000))
    wait_until(is_ping_answered, "the relay still answers an ng ping")
