"""Overlapping pauses and restarts of the nodes that the audit's own lab has started."""

import asyncio
import ctypes
import math
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path
from random import Random

from cluster import NODE_LIST_KEYS, Cluster
from record import Pause, Recorder

# A schedule draws its pauses from one range: around the timeouts of failure detectors, of held frames, or of requests.
PAUSE_RANGES_S = [(0.01, 0.1), (0.03, 0.6), (0.1, 3), (0.01, 15), (1, 15)]
# No pause starts later than this.
SCHEDULE_DURATION_S = 12
# The probability that a node of each type takes part in a schedule.
NODE_PROBABILITIES = {"relay": 0.7, "engine": 0.4, "segment": 0.3}
WITNESS_PROBABILITY = 0.5
REBOOT_PROBABILITY = 0.5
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
        targets: list[str] = []
        while not targets:
            targets = [target for item in NODE_PROBABILITIES.items() for target in self._draw_targets(*item)]
        range_s = self._random.choice(PAUSE_RANGES_S)
        async with asyncio.TaskGroup() as tasks:
            for target in chain(targets, self._draw_targets("witness", WITNESS_PROBABILITY)):
                tasks.create_task(self._pause_repeatedly(target, range_s, Random(self._random.random())))

    def _draw_targets(self, node_type: str, probability: float) -> Iterator[str]:
        for index in range(len(self._cluster.read_description()[NODE_LIST_KEYS[node_type]])):
            if self._random.random() < probability:
                yield node_type if node_type == "segment" else f"{node_type}:{index}"

    async def _pause_repeatedly(self, target: str, range_s: tuple[float, float], random: Random) -> None:
        min_pause_s, max_pause_s = range_s
        end_time = time.time() + SCHEDULE_DURATION_S
        while time.time() + (delay_s := random.expovariate(1 / min(max_pause_s, 1))) < end_time:
            await asyncio.sleep(delay_s)
            duration_s = math.exp(random.uniform(math.log(min_pause_s), math.log(max_pause_s)))
            await self._pause_node(target, duration_s, random)

    async def _pause_node(self, target: str, duration_s: float, random: Random) -> None:
        node = self._cluster.get_node(target)
        action, = random.choices(["process", "thread", "restart"], [50, 40, 10])
        pause = Pause(node["name"], time.time())
        if action == "thread":
            thread_path = random.choice(self._list_threads(target, node["pid"]))
            pause.thread = (thread_path / "comm").read_text().strip()
            with stop_thread(int(thread_path.name)):
                await asyncio.sleep(duration_s)
        else:
            with stop_process(node["pid"]):
                await asyncio.sleep(duration_s)
                pause.ends_in_restart = action == "restart"
                if pause.ends_in_restart:
                    await self._cluster.restart_nodes([target], reboots=self._random.random() < REBOOT_PROBABILITY)
        pause.end_time = time.time()
        self._recorder.add_event(pause)

    def _list_threads(self, target: str, pid: int) -> list[Path]:
        paths = sorted(Path(f"/proc/{pid}/task").iterdir())
        if target == "segment":
            # The segment's link to the client runs in the lab's own process.
            lab_paths = Path(f"/proc/{self._cluster.read_description()['pid']}/task").iterdir()
            paths += [path for path in lab_paths if (path / "comm").read_text() == "segment-tap\n"]
        return paths
