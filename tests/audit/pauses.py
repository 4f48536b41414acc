"""Overlapping pauses and restarts of the nodes that the audit's own lab has started."""

import asyncio
import ctypes
import json
import math
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

from cluster import ETCDCTL, Cluster, run_command
from record import Pause, Recorder

# A schedule draws its pauses from one range: around the timeouts of failure detectors, of held frames, or of requests.
PAUSE_RANGES_S = [(0.01, 0.1), (0.03, 0.6), (0.1, 3), (0.01, 15), (1, 15)]
RESTART_TIMEOUT_S = 15
# No pause starts later than this.
SCHEDULE_DURATION_S = 12
# Per list in cluster.json: the prefix of a fault target, and the probability that a node takes part in a schedule.
NODE_TYPES = {"relays": ("relay:", 0.7), "engines": ("engine:", 0.4), "arbiters": ("arbiter:", 0.35),
              "segments": (None, 0.3)}
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000  # __WALL


def call_ptrace(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} failed for thread {thread_id}")


@contextmanager
def stop_thread(thread_id: int) -> Iterator[None]:
    """Stops one thread while the others of its process run, as a host does that deschedules one vCPU."""
    call_ptrace(PTRACE_SEIZE, thread_id)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    try:
        yield
    finally:
        os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)
        call_ptrace(PTRACE_DETACH, thread_id)


@contextmanager
def stop_process(pid: int) -> Iterator[None]:
    # Unlike a PID, the descriptor cannot name another process after a restart.
    descriptor = os.pidfd_open(pid)
    signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
    try:
        yield
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        os.close(descriptor)


class PauseRunner:
    def __init__(self, cluster: Cluster, recorder: Recorder, random: Random) -> None:
        self._cluster, self._recorder, self._random = cluster, recorder, random

    async def run_schedule(self) -> None:
        """Gives each node of a random set its own series of pauses. Returns once all nodes run again."""
        description, random = self._cluster.read_description(), self._random
        nodes: list[tuple[str, int]] = []
        while not nodes:
            nodes = [(key, index) for key, (_, probability) in NODE_TYPES.items()
                     for index in range(len(description[key])) if random.random() < probability]
        range_s = random.choice(PAUSE_RANGES_S)
        async with asyncio.TaskGroup() as tasks:
            for key, index in nodes:
                tasks.create_task(self._pause_repeatedly(key, index, range_s, Random(random.random())))

    async def _pause_repeatedly(self, key: str, index: int, range_s: tuple[float, float], random: Random) -> None:
        min_pause_s, max_pause_s = range_s
        end_time = time.time() + SCHEDULE_DURATION_S
        while time.time() + (delay_s := random.expovariate(1 / min(max_pause_s, 1))) < end_time:
            await asyncio.sleep(delay_s)
            duration_s = math.exp(random.uniform(math.log(min_pause_s), math.log(max_pause_s)))
            await self._pause_node(key, index, duration_s, random)

    async def _pause_node(self, key: str, index: int, duration_s: float, random: Random) -> None:
        node = self._cluster.read_description()[key][index]
        action, = random.choices(["process", "thread", "restart"], [50, 40, 10])
        pause = Pause(node["name"], time.time())
        if action == "thread":
            thread_path = random.choice(self._list_threads(key, node["pid"]))
            pause.thread = (thread_path / "comm").read_text().strip()
            with stop_thread(int(thread_path.name)):
                await asyncio.sleep(duration_s)
        else:
            with stop_process(node["pid"]):
                await asyncio.sleep(duration_s)
                pause.ends_in_restart = action == "restart" and (key != "relays" or await self._is_unlisted(index))
                if pause.ends_in_restart:
                    await self._restart_node(key, index, node["pid"])
        pause.end_time = time.time()
        self._recorder.add_event(pause)

    def _list_threads(self, key: str, pid: int) -> list[Path]:
        paths = sorted(Path(f"/proc/{pid}/task").iterdir())
        if key == "segments":
            # The segment's link to the client runs in the lab's own process.
            lab_paths = Path(f"/proc/{self._cluster.read_description()['pid']}/task").iterdir()
            paths += [path for path in lab_paths if (path / "comm").read_text() == "segment-tap\n"]
        return paths

    async def _is_unlisted(self, relay_index: int) -> bool:
        """P1 assumes that a listed relay survives. That is certain once the view no longer lists the stopped one."""
        urls = ",".join(arbiter["client_url"] for arbiter in self._cluster.read_description()["arbiters"])
        try:
            view = json.loads(await run_command(*ETCDCTL, "--endpoints", urls, "--command-timeout=300ms",
                                                "get", "--print-value-only", "/pomona/groups/0/view"))
        except RuntimeError:  # etcd has no quorum.
            return False
        return all(member["relay"] != relay_index for member in [view["active"], *view["standbys"]])

    async def _restart_node(self, key: str, index: int, previous_pid: int) -> None:
        prefix, _ = NODE_TYPES[key]
        await self._cluster.apply_fault(f"restart {prefix}{index}" if prefix else "restart segment")
        async with asyncio.timeout(RESTART_TIMEOUT_S):
            while self._cluster.read_description()[key][index]["pid"] == previous_pid:
                await asyncio.sleep(0.02)
