"""A running lab, as its documented commands and cluster.json present it."""

import asyncio
import ctypes
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from record import Recorder, SchedulingDelay, Timers

BIN_DIRECTORY = Path(os.environ.get("POMONA_BIN_DIRECTORY", Path(__file__).parents[2] / "build/bin")).resolve()
POMONA_LAB = BIN_DIRECTORY / "pomona-lab"
MIN_RECORDED_DELAY_S = 0.04
RESTART_TIMEOUT_S = 15
# The list in cluster.json for each type of fault target.
NODE_LIST_KEYS = {"relay": "relays", "witness": "witnesses", "engine": "engines", "segment": "segments"}
VOTER_TYPES = ("relay", "witness")


@dataclass
class ClusterOptions:
    background_call_count: int
    # Concurrent calls of the audit's client, and of its LifetimeRunner.
    call_count: int
    lifetime_call_count: int
    seed: int
    network: str
    engine_type: str
    group_count: int


@dataclass
class Cluster:
    state_directory: Path
    namespace: str
    engine_count: int
    engine_capacity: int
    group_count: int

    def read_description(self) -> Any:
        """Returns cluster.json, with the relays of the first group only."""
        description = json.loads((self.state_directory / "cluster.json").read_text())
        return description | {"relays": [relay for relay in description["relays"] if relay["group"] == 0]}

    async def apply_fault(self, arguments: str) -> None:
        await run_command(POMONA_LAB, "fault", "--state-dir", self.state_directory, *arguments.split())

    def get_node(self, target: str) -> Any:
        """Returns the entry of cluster.json for a `target` such as relay:0 or segment."""
        node_type, _, index = target.partition(":")
        return self.read_description()[NODE_LIST_KEYS[node_type]][int(index or 0)]

    def get_pid(self, target: str) -> int:
        pid = int(self.get_node(target)["pid"])
        if pid <= 0:
            raise RuntimeError(f"cluster.json has no process for {target}: pid is {pid}")
        return pid

    def signal_nodes(self, targets: list[str], signal_number: int) -> None:
        for pid in list(map(self.get_pid, targets)):
            os.kill(pid, signal_number)

    async def crash_nodes(self, targets: list[str], downtime_s: float, reboots: bool,
                          replaces_disks: bool = False) -> None:
        """Starts new processes after `downtime_s`.

        With `reboots`, voters lose their runtime directories; with `replaces_disks`, their state directories too.
        """
        option = " --replace-disk" if replaces_disks else " --reboot" if reboots else ""
        # The lab applies one fault at a time, which would leave time for a takeover between two of them.
        self.signal_nodes(targets, signal.SIGSTOP)
        await asyncio.gather(*(self.apply_fault(
            f"restart {target} --duration-s {downtime_s:.3f}"
            + (option if target.startswith(VOTER_TYPES) else "")) for target in targets))

    async def restart_nodes(self, targets: list[str], downtime_s: float = 0, reboots: bool = False,
                            replaces_disks: bool = False) -> None:
        async with self.wait_for_restart(targets):
            await self.crash_nodes(targets, downtime_s, reboots, replaces_disks)

    @asynccontextmanager
    async def wait_for_restart(self, targets: list[str]) -> AsyncIterator[None]:
        """Exits once cluster.json has a new process for each of `targets`."""
        previous_pids = set(map(self.get_pid, targets))
        yield
        async with asyncio.timeout(RESTART_TIMEOUT_S):
            while not previous_pids.isdisjoint(map(self.get_pid, targets)):
                await asyncio.sleep(0.01)

    def open_socket(self, family: int = socket.AF_INET, socket_type: int = socket.SOCK_DGRAM) -> socket.socket:
        """Returns a socket of the client namespace."""
        with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{self.namespace}") as client:
            enter_namespace(client.fileno())
            try:
                return socket.socket(family, socket_type | socket.SOCK_NONBLOCK)
            finally:
                enter_namespace(original.fileno())


def enter_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


async def run_command(*command: str | Path) -> str:
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


@contextmanager
def start_cluster(directory: Path, options: ClusterOptions, timers: Timers) -> Iterator[Cluster]:
    background_call_count = options.background_call_count
    engine_count = max(5, min(20, background_call_count // 6000))
    # A call whose teardown is lost keeps its capacity until the idle timeout.
    capacity = round((background_call_count * 1.1 + 6 * options.call_count + options.lifetime_call_count)
                     / (engine_count - 3))
    cluster = Cluster(directory / "lab", f"pomona-audit-{os.getpid()}", engine_count, capacity, options.group_count)
    # A documented default is left to the relay, so that the audit checks it too.
    settings = "".join(f"{key} = {value}\n" for key, value in asdict(timers).items() if value != getattr(Timers, key))
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(
        f"seed = {options.seed}\n[cluster]\ngroups = {options.group_count}\nengines = {engine_count}\n"
        f"engine_capacity = {capacity * options.group_count}\n"
        f"engine_type = '{options.engine_type}'\nrelay_config = '''\n[calls]\n{settings}'''\n"
        f"[traffic]\ncalls = {background_call_count}\nsetups_per_s = {background_call_count // 60}\n"
        f"packet_rate_scale = 0.05\nfull_rate_calls = {background_call_count // 30}\n")
    subprocess.run([POMONA_LAB, "up", scenario_path, "--state-dir", cluster.state_directory,
                    "--client-namespace", cluster.namespace, "--network", options.network, "--scale", "1"], check=True)
    try:
        # Junk shares this queue with the calls, and must not displace their packets before the relay sees them.
        subprocess.run(["ip", "-netns", cluster.namespace, "link", "set", "eth0", "txqueuelen", "30000"], check=True)
        # The lab is a session of its own, and with autogroups a nice value counts only within a session.
        if (autogroup_path := Path(f"/proc/{cluster.read_description()['pid']}/autogroup")).exists():
            autogroup_path.write_text(str(os.nice(0)))
        yield cluster
    finally:
        subprocess.run([POMONA_LAB, "down", "--state-dir", cluster.state_directory], check=True)


async def record_scheduling_delays(cluster: Cluster, recorder: Recorder) -> None:
    """Samples the kernel's run queue delay of each thread. This explains a violation, and never excuses one."""
    totals: dict[Path, float] = {}
    while True:
        description = cluster.read_description()
        pids = {node["name"]: node["pid"] for key in ("relays", "witnesses", "segments", "engines")
                for node in description[key]}
        for name, pid in (pids | {"lab": description["pid"], "client": os.getpid()}).items():
            with suppress(FileNotFoundError, ProcessLookupError):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    total_s = int((task / "schedstat").read_bytes().split()[1]) / 1e9
                    if (delay_s := total_s - totals.get(task, total_s)) >= MIN_RECORDED_DELAY_S:
                        thread = f"{name}/{(task / 'comm').read_text().strip()}"
                        recorder.add_event(SchedulingDelay(time.time(), thread, delay_s))
                    totals[task] = total_s
            await asyncio.sleep(0.3 / len(pids))
