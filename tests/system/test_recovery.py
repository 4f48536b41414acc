"""Calls survive stale standbys, the loss of all relays or all power, and failures of witnesses or of a network."""

import os
import select
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from lab import IDLE_SCENARIO, Cluster, get_process_state, wait_until
from scenario import run_scenario

# test_fencing.py runs the excluded one.
SCENARIO_PATHS = sorted(path for path in (Path(__file__).parents[2] / "scenarios/faults").glob("*.toml")
                        if path.stem != "pauses_with_port_reuse")

TARGET_TYPES = {"relays": "relay", "witnesses": "witness", "engines": "engine"}

# The identifier, the virtual endpoint and the SSRC.
CallIdentity = tuple[int, str, int]


def get_identity(call: Any) -> CallIdentity:
    return int(call["id"]), call["legs"][0]["local"], call["legs"][0]["ssrc"]


def create_call(cluster: Cluster, index: int) -> CallIdentity:
    body = {"legs": [{"remote": f"198.18.0.10:{4000 + 2 * index}", "codec": "PCMU"}], "service": {"type": "echo"}}
    return get_identity(cluster.call_api("PUT", f"/v1/calls/{index}", body))


def list_calls(cluster: Cluster) -> list[CallIdentity]:
    return sorted(map(get_identity, cluster.call_api("GET", "/v1/calls")["calls"]))


def restart_nodes(cluster: Cluster, node_types: list[str], option: str) -> None:
    """Stops all nodes of `node_types` at once, and restarts each with `option` of `pomona-lab fault`."""
    pids = {f"{TARGET_TYPES[node_type]}:{index}": node["pid"]
            for node_type in node_types for index, node in enumerate(cluster.description[node_type])}
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    for target, pid in pids.items():
        cluster.apply_fault("restart", target, option)
        assert pid not in cluster.list_pids(), "cluster.json names the new process as soon as the fault returns"
    cluster.wait_for_standbys()


@pytest.mark.parametrize("source_path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_fault_scenario_keeps_every_promise(tmp_path: Path, source_path: Path) -> None:
    scenario_path = tmp_path / source_path.name
    scenario_path.write_text(source_path.read_text())
    assert run_scenario(scenario_path)["passed"]


def test_calls_survive_sigterm_to_all_relays(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    create_call(cluster, 0)
    cluster.call_api("DELETE", "/v1/calls/0")
    expected_call = create_call(cluster, 1)

    pids = [relay["pid"] for relay in cluster.description["relays"]]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: {get_process_state(pid) for pid in pids} == {"Z"}, "every relay has exited")
    time.sleep(1)
    for index in range(len(pids)):
        cluster.apply_fault("restart", f"relay:{index}")
    cluster.wait_for_standbys()
    assert list_calls(cluster) == [expected_call]


@pytest.mark.parametrize("option", ["--reboot", "--replace-disk"])
def test_acknowledged_changes_survive_in_the_witnesses(start_cluster: Callable[..., Cluster],
                                                       option: str) -> None:
    cluster = start_cluster(IDLE_SCENARIO.replace("[cluster]", "[cluster]\nrelays = 2\nwitnesses = 3"))
    create_call(cluster, 0)
    expected_calls = [create_call(cluster, index) for index in range(1, 4)]
    cluster.call_api("DELETE", "/v1/calls/0")
    restart_nodes(cluster, ["relays"], option)
    assert list_calls(cluster) == expected_calls


def test_calls_return_from_disk_after_every_host_has_lost_power(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    create_call(cluster, 0)
    cluster.call_api("DELETE", "/v1/calls/0")
    expected_calls = [create_call(cluster, index) for index in range(1, 12)]
    restart_nodes(cluster, ["relays", "witnesses", "engines"], "--reboot")

    assert list_calls(cluster) == sorted(expected_calls)
    wait_until(lambda: all(call["engine"] for call in cluster.call_api("GET", "/v1/calls")["calls"]),
               "every call has an engine")
    create_call(cluster, 12)


def test_listeners_resume_after_all_relays_restart_without_an_engine(start_cluster: Callable[..., Cluster]) -> None:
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
        wait_until(lambda: select.select(listeners, [], [], 0)[0] == listeners, "every listener has audio", timeout_s=5)
    finally:
        os.kill(engine_pid, signal.SIGCONT)
