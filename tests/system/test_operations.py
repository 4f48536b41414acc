"""Operates a running cluster with signals and `pomona ctl`."""

import http.client
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from lab import BIN_DIRECTORY, Cluster, get_process_state, wait_until
from scenario import write_scenario

POMONA = BIN_DIRECTORY / "pomona"

StartProcess = Callable[..., subprocess.Popen[str]]


@pytest.fixture
def cluster(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(write_scenario(tmp_path, cluster={"engine_capacity": 20000}).read_text())


def run_ctl(cluster: Cluster, arguments: str, expected_exit_code: int = 0) -> str:
    description = cluster.description
    environment = {"POMONA_URL": ",".join(relay["api_url"] for relay in description["relays"]),
                   "POMONA_TOKEN": description["api_token"]}
    result = subprocess.run([POMONA, "ctl", *arguments.split()], env=environment, capture_output=True, text=True)
    assert result.returncode == expected_exit_code, result.stderr
    return result.stdout + result.stderr


def query_ctl(cluster: Cluster, arguments: str) -> Any:
    return json.loads(run_ctl(cluster, arguments + " --json"))


def count_threads(pid: int) -> int:
    """Returns 0 if the process has been reaped."""
    try:
        return len(os.listdir(f"/proc/{pid}/task"))
    except (FileNotFoundError, ProcessLookupError):
        return 0


def stop_process(pid: int, signal_number: int) -> list[str]:
    """Returns the command line that the process had."""
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    os.kill(pid, signal_number)
    wait_until(lambda: get_process_state(pid) == "Z" and count_threads(pid) <= 1,
               f"every thread of process {pid} has exited")
    return command


def create_call(description: Any, index: int) -> str:
    """Returns the call's id. As an SBC does, tries the next relay after a redirect or a connection error."""
    call_id = f"test-{index}"
    body = {"legs": [{"remote": f"{description['client_address']}:{2000 + 2 * index}", "codec": "PCMU"}],
            "service": {"type": "echo"}}
    deadline = time.monotonic() + 5
    for relay in itertools.cycle(description["relays"]):
        assert time.monotonic() < deadline, f"no relay answered the setup of {call_id}"
        with closing(http.client.HTTPConnection(relay["api_url"].removeprefix("http://"), timeout=2)) as connection:
            try:
                connection.request("PUT", f"/v1/calls/{call_id}", json.dumps(body),
                                   {"Authorization": f"Bearer {description['api_token']}"})
                response = connection.getresponse()
            except ConnectionError:
                continue
            assert response.status in (200, 201, 307), response.read()
            if response.status != 307:
                break
    return call_id


def test_rolling_restart_refuses_and_loses_no_call(cluster: Cluster, start_process: StartProcess) -> None:
    description = cluster.description
    pids = {relay["name"]: relay["pid"] for relay in description["relays"]}
    indexes = itertools.count()
    is_finished = threading.Event()

    def create_calls() -> list[str]:
        call_ids = []
        while not is_finished.wait(0.005):
            call_ids.append(create_call(description, next(indexes)))
        return call_ids

    with ThreadPoolExecutor() as executor:
        clients = [executor.submit(create_calls) for _ in range(4)]
        try:
            for role in ["active", "standby"] * 3:
                status = query_ctl(cluster, "wait --standbys 2 --engines 4")
                name = status["active"] if role == "active" else status["standbys"][0]
                pids[name] = start_process(stop_process(pids[name], signal.SIGTERM)).pid
            run_ctl(cluster, "wait --standbys 2")
        finally:
            is_finished.set()
    acknowledged_ids = {call_id for client in clients for call_id in client.result()}
    assert len(acknowledged_ids) > 50
    assert acknowledged_ids <= {call["id"] for call in query_ctl(cluster, "calls list")["calls"]}


def test_ctl_moves_and_deletes_a_call(cluster: Cluster) -> None:
    call_id = create_call(cluster.description, 0)
    engine = query_ctl(cluster, f"calls show {call_id}")["engine"]
    run_ctl(cluster, f"engines drain {engine} --wait")
    assert "draining" in run_ctl(cluster, "engines list")
    assert query_ctl(cluster, f"calls show {call_id}")["engine"] not in (engine, None)
    run_ctl(cluster, f"engines resume {engine}")

    successor = query_ctl(cluster, "wait --standbys 2 --engines 4")["standbys"][1]
    assert f'"{successor}" is now active' in run_ctl(cluster, f"switchover --to {successor}")
    assert query_ctl(cluster, "status")["name"] == successor
    assert query_ctl(cluster, "groups " + cluster.description["client_address"])["groups"][0]["group"] == 0
    run_ctl(cluster, f"calls delete {call_id}")
    record = query_ctl(cluster, f"calls show {call_id}")
    assert (record["cause"], record["takeover_count"], record["engine_failure_count"]) == ("api_delete", 1, 0)
    assert [(entry["engine"], entry["failed"]) for entry in record["previous_engines"]] == [(engine, False)]
    assert call_id in run_ctl(cluster, f"calls delete {call_id}", expected_exit_code=1)
    assert "unknown-call" in run_ctl(cluster, "calls show unknown-call", expected_exit_code=1)


def test_ctl_recovers_a_group_that_has_lost_most_voters(cluster: Cluster, start_process: StartProcess) -> None:
    run_ctl(cluster, "wait --standbys 2")
    assert "409" in run_ctl(cluster, "recover --yes", expected_exit_code=1)
    pids = [voter["pid"] for voter in cluster.description["relays"] + cluster.description["witnesses"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    # Four of the five voters stay down, so the last one cannot know that those have elected no active.
    commands = [stop_process(pid, signal.SIGKILL) for pid in pids]
    start_process(commands[0])
    assert "timeout" in run_ctl(cluster, "wait --timeout-s 1", expected_exit_code=1)
    wait_until(lambda: query_ctl(cluster, "status")["role"] == "table_lost", "the relays report the lost majority")
    run_ctl(cluster, "recover --yes")
    wait_until(lambda: query_ctl(cluster, "status")["role"] == "active", "the relay is active")
    start_process(commands[1])
    # The second relay is a standby at once, but gets a vote only with a third voter.
    wait_until(lambda: (status := query_ctl(cluster, "status"))["standbys"]
               and sum(engine["up"] for engine in status["engines"]) == 4, "the group has a standby and its engines")
    create_call(cluster.description, 0)
    start_process(commands[3])
    run_ctl(cluster, "wait --voters 3 --engines 4")


def test_unavailable_worker_cpu_fails_the_start(cluster: Cluster) -> None:
    command = stop_process(cluster.description["relays"][-1]["pid"], signal.SIGKILL)
    config_path = Path(command[-1])
    config_path.write_text(config_path.read_text().replace("workers = 1\n", "worker_cpus = [1023]\n"))
    result = subprocess.run(command, capture_output=True, text=True, timeout=10)
    assert result.returncode == 1 and "media.worker_cpus: CPU 1023 is not available" in result.stderr


def test_lab_listens_on_loopback_only(cluster: Cluster) -> None:
    pids = [*cluster.list_pids(), cluster.description["pid"]]
    lines = subprocess.check_output(["ss", "--listening", "--numeric", "--processes", "-tu"], text=True).splitlines()
    addresses = {line.split()[4] for line in lines if any(f"pid={pid}," in line for pid in pids)}
    assert addresses and {address for address in addresses if not address.startswith("127.")} == set()


def test_misspelled_subcommand_lists_the_alternatives() -> None:
    result = subprocess.run([POMONA, "ctl", "calls", "lst"], capture_output=True, text=True)
    assert result.returncode != 0
    assert result.stderr == 'Unknown subcommand "lst"; expected one of: list, show, delete\n'


@pytest.mark.parametrize("line, expected_words", [
    ("che", ["check-config"]), ("ctl engines ", ["list", "drain", "resume"]), ("ctl --json wait --st", ["--standbys"])])
def test_bash_completion(line: str, expected_words: list[str]) -> None:
    script = ('. "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); '
              '_pomona_complete "$1" "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}"')
    completion_path = Path(__file__).parents[2] / "packaging/completion.bash"
    output = subprocess.check_output(["bash", "-c", script, completion_path, POMONA, *line.split(" ")], text=True)
    assert output.split() == expected_words
