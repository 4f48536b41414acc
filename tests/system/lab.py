"""Drives pomona-lab and a running lab's call API, as a user would."""

import ctypes
import json
import os
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

Result = TypeVar("Result")

BIN_DIRECTORY = Path(os.environ.get("POMONA_BIN_DIRECTORY", Path(__file__).parents[2] / "build/bin")).resolve()
POMONA_LAB = BIN_DIRECTORY / "pomona-lab"
# An exit code of curl. A relay that has just restarted does not listen yet.
CURL_CONNECTION_FAILURE = 7

# A cluster with no traffic of its own.
IDLE_SCENARIO = "[cluster]\nengines = 3\nengine_capacity = 300\nborder_controllers = 1\n[traffic]\ncalls = 0\n"
NATIVE_SCENARIO = IDLE_SCENARIO.replace("[cluster]", "[cluster]\nengine_type = 'native'")


def disable_direct_calls(scenario: str) -> str:
    """Makes every call use an engine. `scenario` has no relay_config."""
    return scenario.replace("[cluster]", "[cluster]\nrelay_config = '''[calls]\ndirect = false'''")


def run_lab(*arguments: str | Path, timeout_s: float = 180) -> subprocess.CompletedProcess[str]:
    return subprocess.run([POMONA_LAB, *arguments], capture_output=True, text=True, timeout=timeout_s)


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 10) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s while waiting until {description}"
        time.sleep(0.02)


def get_process_state(pid: int) -> str:
    """Returns the state letter in /proc, such as "T" for a stopped process, or "Z" if the process has exited."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def list_children(pid: int) -> dict[int, str]:
    """Returns the command line of each child process of `pid`."""
    output = subprocess.run(["ps", "-wwo", "pid=,args=", "--ppid", str(pid)], capture_output=True, text=True).stdout
    return {int(line.split()[0]): line for line in output.splitlines()}


def call_in_namespace(namespace_path: str, function: Callable[[], Result]) -> Result:
    def enter_and_call() -> Result:
        with open(namespace_path) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return function()

    # setns affects only the temporary thread.
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(enter_and_call).result()


def open_socket(namespace_path: str, family: int, socket_type: int) -> socket.socket:
    return call_in_namespace(namespace_path, lambda: socket.socket(family, socket_type))


def parse_endpoint(text: str) -> tuple[str, int]:
    address, port = text.split(":")
    return address, int(port)


class Cluster:
    """A lab that `pomona-lab up` has started."""

    def __init__(self, state_directory: Path, client_namespace: str | None) -> None:
        self.state_directory = state_directory
        self.client_namespace = client_namespace

    @property
    def description(self) -> Any:
        return json.loads((self.state_directory / "cluster.json").read_text())

    def list_pids(self) -> list[int]:
        description = self.description
        node_types = ("relays", "witnesses", "engines", "segments", "borders")
        return [node["pid"] for node_type in node_types for node in description[node_type]]

    def apply_fault(self, action: str, target: str, *options: str) -> None:
        result = run_lab("fault", "--state-dir", self.state_directory, action, target, *options)
        assert result.returncode == 0, result.stderr

    def list_relays(self, group: int) -> list[Any]:
        return [relay for relay in self.description["relays"] if relay["group"] == group]

    def call_api(self, method: str, path: str, body: object = None, group: int = 0) -> Any:
        """Sends a request with curl to a running relay, follows its redirect, and returns the parsed response."""
        description = self.description
        relays = [relay for relay in self.list_relays(group) if get_process_state(relay["pid"]) not in "TZ"]
        assert relays, f"no relay of group {group} is running"
        command = ["curl", "--silent", "--show-error", "--fail-with-body", "--location-trusted", "--noproxy", "*",
                   "--max-time", "5", "--oauth2-bearer", description["api_token"], "--request", method]
        if body is not None:
            command += ["--json", json.dumps(body)]
        for relay in relays:
            result = subprocess.run([*command, relay["api_url"] + path], capture_output=True, text=True)
            if result.returncode != CURL_CONNECTION_FAILURE:
                break
        assert result.returncode == 0, result.stderr + result.stdout
        return json.loads(result.stdout or "null")

    def get_status(self) -> Any:
        return self.call_api("GET", "/v1/status")

    def wait_for_standbys(self, group: int = 0) -> None:
        """Waits until an active serves, and every other relay is its confirmed standby."""
        description, relays = self.description, self.list_relays(group)

        def is_complete_active(relay: Any) -> bool:
            command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "1",
                       "--oauth2-bearer", description["api_token"], relay["api_url"] + "/v1/status"]
            status = json.loads(subprocess.run(command, capture_output=True).stdout or "null")
            return (status is not None and status["role"] == "active" and status["serving"]
                    and len(status["standbys"]) == len(relays) - 1)

        wait_until(lambda: any(map(is_complete_active, relays)), "an active has all its standbys")

    def make_client_command(self, *command: str | Path) -> list[str | Path]:
        """Returns a command line that runs `command` in the client namespace."""
        assert self.client_namespace is not None
        return ["ip", "netns", "exec", self.client_namespace, *command]

    def open_client_socket(self, port: int = 0, address: str = "") -> socket.socket:
        """Returns a UDP socket of the client namespace, by default on its first address."""
        udp_socket = open_socket(f"/run/netns/{self.client_namespace}", socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((address or self.description["client_address"], port))
        return udp_socket
