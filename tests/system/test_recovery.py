"""Calls survive stale standbys, the loss of every relay, and failures of witnesses or of the control network."""

import os
import select
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from lab import Cluster, get_process_state, wait_until
from scenario import run_scenario

# test_fencing.py runs the excluded one.
SCENARIO_PATHS = sorted(path for path in (Path(__file__).parents[2] / "scenarios/faults").glob("*.toml")
                        if path.stem != "pauses_with_port_reuse")


@pytest.mark.parametrize("source_path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_fault_scenario_keeps_every_promise(tmp_path: Path, source_path: Path) -> None:
    scenario_path = tmp_path / source_path.name
    scenario_path.write_text(source_path.read_text())
    assert run_scenario(scenario_path)["passed"]


def test_calls_survive_sigterm_to_all_relays(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    body = {"legs": [{"remote": "198.18.0.10:4000", "codec": "PCMU"}], "service": {"type": "echo"}}
    cluster.call_api("PUT", "/v1/calls/deleted", body)
    cluster.call_api("DELETE", "/v1/calls/deleted")
    expected_leg = cluster.call_api("PUT", "/v1/calls/live", body)["legs"][0]

    pids = [relay["pid"] for relay in cluster.description["relays"]]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: {get_process_state(pid) for pid in pids} == {"Z"}, "every relay has exited")
    time.sleep(1)
    for index in range(len(pids)):
        cluster.apply_fault("restart", f"relay:{index}")
    cluster.wait_for_standbys()

    calls = cluster.call_api("GET", "/v1/calls")["calls"]
    assert [(call["id"], call["legs"][0]["local"], call["legs"][0]["ssrc"]) for call in calls] == [
        ("live", expected_leg["local"], expected_leg["ssrc"])]


def test_listeners_resume_if_a_missing_engine_reports_after_a_switchover(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(has_client=True)
    listeners = [cluster.open_client_socket() for _ in range(6)]
    for index, listener in enumerate(listeners):
        leg = {"remote": "{}:{}".format(*listener.getsockname()), "codec": "PCMU", "direction": "recvonly"}
        cluster.call_api("PUT", f"/v1/calls/{index}", {"legs": [leg], "service": {"type": "prompt", "loop": True}})

    description = cluster.description
    for relay in description["relays"]:
        os.kill(relay["pid"], signal.SIGSTOP)
    engine_pid = description["engines"][0]["pid"]
    os.kill(engine_pid, signal.SIGSTOP)
    try:
        for relay in description["relays"]:
            os.kill(relay["pid"], signal.SIGKILL)
        for index in range(len(description["relays"])):
            cluster.apply_fault("restart", f"relay:{index}")
        cluster.wait_for_standbys()
        previous_active = cluster.get_status()["active"]
        cluster.apply_fault("switchover", "active")
        wait_until(lambda: cluster.get_status()["active"] not in (None, previous_active), "a standby is active")
        for listener in listeners:
            while select.select([listener], [], [], 0)[0]:
                listener.recv(2048)
    finally:
        os.kill(engine_pid, signal.SIGCONT)
    wait_until(lambda: select.select(listeners, [], [], 0)[0] == listeners, "every listener has audio", timeout_s=5)
