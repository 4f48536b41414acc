#!/usr/bin/python3
"""Runs a scenario, and prints for each fault when its phases ended and what the threads did meanwhile.

Needs root and perf. Times are milliseconds after the fault. journal/where-the-time-goes.md explains the output.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from gap_records import Gap, link_records, read_gaps

WINDOW_S = 0.4
DISCOVERY_LEAD_S = 0.3
SCHEDULER_SAMPLE_INTERVAL_S = 0.004
PROFILE_FREQUENCY_HZ = 1000
PTIME_S = 0.02
FIRST_KERNEL_ADDRESS = 1 << 63
# Matches the name of a configuration file, or the arguments of a reference engine.
NODE_PATTERN = re.compile(r"(relay|engine)(?:-|\0--state-dir\0.*\0--index\0)(\d+)")
THREAD_CLASS_PATTERN = re.compile(r"control|worker|engine-media")


class Thread(NamedTuple):
    node: str
    thread_class: str
    thread_id: int


class Event(NamedTuple):
    time_s: float
    node: str
    name: str


class ProfileSample(NamedTuple):
    time_s: float
    is_in_kernel: bool


class Trace(NamedTuple):
    """All times are on the monotonic clock."""

    # Pairs of a time and the total wait for a CPU until then, in seconds.
    run_queue_waits: dict[Thread, list[tuple[float, float]]]
    profile: dict[int, list[ProfileSample]]
    events: list[Event]
    gaps: list[Gap]


def list_threads(state_directory: Path) -> list[Thread]:
    threads = []
    for process_directory in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            command = (process_directory / "cmdline").read_text(errors="replace")
            node = NODE_PATTERN.search(command)
            if node is None or str(state_directory) not in command:
                continue
            for task_directory in (process_directory / "task").iterdir():
                if thread_class := THREAD_CLASS_PATTERN.match((task_directory / "comm").read_text()):
                    threads.append(Thread(f"{node[1]}-{node[2]}", thread_class[0], int(task_directory.name)))
    return threads


def sleep_until(deadline_s: float) -> None:
    time.sleep(max(0, deadline_s - time.monotonic()))


def sample_run_queue_waits(threads: list[Thread], end_s: float, trace: Trace) -> None:
    while time.monotonic() < end_s:
        for thread in threads:
            with suppress(FileNotFoundError, ProcessLookupError):
                wait_ns = int(Path(f"/proc/{thread.thread_id}/schedstat").read_text().split()[1])
                trace.run_queue_waits[thread].append((time.monotonic(), wait_ns / 1e9))
        time.sleep(SCHEDULER_SAMPLE_INTERVAL_S)


def read_profile(path: Path, fault_times_s: list[float], trace: Trace) -> None:
    ranges = " ".join(f"{time_s:.6f},{time_s + WINDOW_S:.6f}" for time_s in fault_times_s)
    text = subprocess.check_output(["perf", "script", "-i", path, "-F", "tid,time,ip", "--time", ranges], text=True)
    for thread_id, time_text, address in map(str.split, text.splitlines()):
        sample = ProfileSample(float(time_text.rstrip(":")), int(address, 16) >= FIRST_KERNEL_ADDRESS)
        trace.profile[int(thread_id)].append(sample)


def read_events(log_directory: Path, trace: Trace) -> None:
    clock_offset_s = time.time() - time.monotonic()
    for path in log_directory.glob("*relay*"):
        for time_text, name in re.findall(r"time=(\S+) \S+ event=(takeover|engine_down|repin) ", path.read_text()):
            trace.events.append(Event(datetime.fromisoformat(time_text).timestamp() - clock_offset_s, path.stem, name))


def run_scenario(arguments: argparse.Namespace, directory: Path) -> tuple[list[float], Trace]:
    """Returns the times of the faults, of which those within one window count as one, and the trace."""
    start_s = time.monotonic() + arguments.start_delay_s
    fault_times_s: list[float] = []
    for offset_s in sorted(fault["at_s"] for fault in tomllib.loads(arguments.scenario.read_text())["faults"]):
        if not fault_times_s or start_s + offset_s > fault_times_s[-1] + WINDOW_S:
            fault_times_s.append(start_s + offset_s)
    trace = Trace(defaultdict(list), defaultdict(list), [], [])
    state_directory = directory / "state"
    command = ["perf", "record", "--quiet", "--event=cpu-clock", f"--freq={PROFILE_FREQUENCY_HZ}",
               "--clockid=monotonic", "--no-buildid", f"--output={directory}/profile", "--",
               arguments.lab, "run", arguments.scenario, f"--state-dir={state_directory}",
               f"--report={directory}/report.json", f"--start-at={time.time() + arguments.start_delay_s}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        sleep_until(start_s)
        link_records(state_directory, directory / "records")
        for fault_time_s in fault_times_s:
            sleep_until(fault_time_s - DISCOVERY_LEAD_S)
            threads = list_threads(state_directory)
            sleep_until(fault_time_s - 2 * SCHEDULER_SAMPLE_INTERVAL_S)
            sample_run_queue_waits(threads, fault_time_s + WINDOW_S, trace)
    read_profile(directory / "profile", fault_times_s, trace)
    read_events(state_directory / "logs", trace)
    trace.gaps.extend(read_gaps(directory / "records"))
    return fault_times_s, trace


def compute_percentiles(values: list[float]) -> list[float]:
    return [sorted(values)[int((len(values) - 1) * fraction)] for fraction in (0.5, 0.9, 1)]


def format_times(times_s: list[float], fault_time_s: float) -> str:
    return "/".join(f"{(time_s - fault_time_s) * 1000:.0f}" for time_s in times_s)


def format_activity(threads: list[Thread], start_s: float, end_s: float, trace: Trace) -> str:
    """Returns the threads' mean percentages in user space, in the kernel, and waiting for a CPU."""
    samples = Counter(sample.is_in_kernel for thread in threads for sample in trace.profile[thread.thread_id]
                      if start_s <= sample.time_s < end_s)
    wait_s = 0.0
    for thread in threads:
        totals_s = [min(trace.run_queue_waits[thread], key=lambda pair: abs(pair[0] - time_s))[1]
                    for time_s in (start_s, end_s)]
        wait_s += totals_s[1] - totals_s[0]
    durations_s = samples[False] / PROFILE_FREQUENCY_HZ, samples[True] / PROFILE_FREQUENCY_HZ, wait_s
    return "/".join(f"{100 * duration_s / (end_s - start_s) / len(threads):.0f}" for duration_s in durations_s)


def is_caused_by_fault(gap: Gap, fault_time_s: float) -> bool:
    """Returns whether the fault interrupted a stream toward an SBC whose sender did not pause for a digit."""
    index_step = (gap.packet_index - gap.previous_index) % 65536
    has_same_sender = gap.sender == gap.previous_sender
    has_paused = has_same_sender and (gap.send_ns - gap.previous_send_ns) / 1e9 > (index_step + 0.5) * PTIME_S
    is_interrupted = not has_same_sender or gap.epoch != gap.previous_epoch or index_step > 1
    return (gap.stream % 2 == 1 and is_interrupted and not has_paused
            and gap.previous_send_ns / 1e9 > fault_time_s - 2 * PTIME_S
            and 0 <= gap.arrival_ns / 1e9 - fault_time_s < WINDOW_S)


def describe_fault(fault_time_s: float, trace: Trace) -> str:
    events = sorted(event for event in trace.events if 0 <= event.time_s - fault_time_s < WINDOW_S)
    resumption_times_s: dict[int, list[float]] = defaultdict(list)
    for gap in trace.gaps:
        if is_caused_by_fault(gap, fault_time_s):
            resumption_times_s[gap.sender].append(gap.arrival_ns / 1e9)
    if not events or not resumption_times_s:
        return "no stream moved"

    parts = []
    for name in ("takeover", "engine_down", "repin"):
        if times_s := [event.time_s for event in events if event.name == name]:
            parts.append(f"{name} {format_times(sorted({times_s[0], times_s[-1]}), fault_time_s)}")
    stream_percentiles_s = compute_percentiles([time_s for times in resumption_times_s.values() for time_s in times])
    parts.append(f"streams {format_times(stream_percentiles_s, fault_time_s)}")
    by_engine = sorted(resumption_times_s.values(), key=max)
    parts.append(f"engines {format_times(compute_percentiles([max(times) for times in by_engine]), fault_time_s)}")
    parts.append(f"load of last {len(by_engine[-1]) / statistics.median(map(len, by_engine)):.1f}")

    active_relays = {event.node for event in events}
    for thread_class in ("control", "worker", "engine-media"):
        threads = [thread for thread in trace.run_queue_waits
                   if thread.thread_class == thread_class
                   and (thread.node.startswith("engine") or any(name.endswith(thread.node) for name in active_relays))
                   and any(0 <= sample.time_s - fault_time_s < WINDOW_S for sample in trace.profile[thread.thread_id])]
        if threads and events[0].time_s < stream_percentiles_s[1]:
            parts.append(f"{thread_class} {format_activity(threads, events[0].time_s, stream_percentiles_s[1], trace)}")
    return ", ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--lab", default="build/bin/pomona-lab")
    parser.add_argument("--start-delay-s", type=float, default=12, help="time allowed for establishing the calls")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        fault_times_s, trace = run_scenario(arguments, Path(name))
        for fault_time_s in fault_times_s:
            print(describe_fault(fault_time_s, trace))
        report = json.loads(Path(name, "report.json").read_text())
    worst_gaps_ms: dict[int, float] = defaultdict(float)
    for fault in report["faults"]:
        worst_gaps_ms[round(fault["at_s"])] = max(worst_gaps_ms[round(fault["at_s"])], fault["worst_gap_ms"])
    print("worst gaps", *(f"{gap_ms:.0f}" for gap_ms in worst_gaps_ms.values()), "passed", report["passed"],
          {name: count for name, count in report["violations"].items() if count})


if __name__ == "__main__":
    main()
