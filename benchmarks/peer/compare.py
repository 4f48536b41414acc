#!/usr/bin/python3
"""Compares Pomona with rtpengine + Redis + keepalived. Needs root. docs/peer-comparison.md describes the method."""

import argparse
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from deployments import (BIN_DIRECTORY, CLIENT_ADDRESS, NG_ENDPOINT, Deployment, run_command, start_pomona,
                         start_replicated_rtpengine, start_unreplicated_rtpengine)

Figures = dict[str, float]

CALL_COUNT = 1000
# Enough that neither system is asked to forward a stream faster than real time.
FORWARDING_CALL_COUNT = 2000
# A veth that is polled queues 256 frames.
PACKET_WINDOW_SIZE = 240
PACKETS_PER_CALL_PER_S = 100
SETUP_WINDOW_SIZES = (8, 128, 1024)
SETUP_DURATION_S = 2
PAUSE_S = 3
# Only the forwarding node runs on it.
MEASURED_CPU = max(os.sched_getaffinity(0))
# About one relay core of two-party G.711 calls. As in rtpengine's measurement, no call starts or ends.
NATIVE_CALL_COUNTS = {"auto": 20000, "engine": 12000}
NATIVE_SCENARIO = """\
duration_s = 4
cluster = {{ engines = 4, border_controllers = 1, relay_threads = 1 }}
traffic = {{ calls = {call_count}, setups_per_s = 0, mix = [{{ legs = 2, route = "{route}" }}] }}
"""


@contextmanager
def run_client(deployment: Deployment, **options: int) -> Iterator[Figures]:
    """Runs the body during the measured phase. The yielded totals are filled in when that phase ends."""
    command = ["ip", "netns", "exec", deployment.client_namespace, str(BIN_DIRECTORY / "peer_client"),
               f"--local-address={CLIENT_ADDRESS}", f"--ng={NG_ENDPOINT}", f"--warm-up-s={deployment.warm_up_s}"]
    command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    totals: Figures = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        process.stdout.readline()
        yield totals
        results = [json.loads(line) for line in process.stdout]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    for name in results[0].keys() - {"miss_times_ms"}:
        values = [result[name] for result in results]
        totals[name] = max(values) if name.startswith("worst_") else sum(values)
    if totals.get("misdelivered_count"):
        raise RuntimeError(f"{totals['misdelivered_count']} packets were misdelivered or corrupted")


def read_busy_seconds(cpu: int) -> float:
    """Includes softirq time, which belongs to no process. Only the idle time in /proc/stat is exact."""
    fields = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith(f"cpu{cpu} ")).split()
    return time.monotonic() - (int(fields[4]) + int(fields[5])) / os.sysconf("SC_CLK_TCK")


def read_resident_kib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() / 1024


def confine_to_cpu(pid: int, cpu: int) -> None:
    """Also removes the lab's SCHED_RR: Linux stops all real-time threads of a saturated core for 50 ms per second."""
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        if os.sched_getscheduler(thread_id) == os.SCHED_RR:
            os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))
        os.sched_setaffinity(thread_id, [cpu])


def measure_forwarding(deployment: Deployment) -> Figures:
    pid = deployment.active_pid
    idle_kib = read_resident_kib(pid)
    confine_to_cpu(pid, MEASURED_CPU)
    deployment.interface.poll_on_cpus({MEASURED_CPU})
    deployment.bridge_port.poll_on_cpus(os.sched_getaffinity(0))
    with run_client(deployment, calls=FORWARDING_CALL_COUNT, window=PACKET_WINDOW_SIZE, duration_s=3) as totals:
        initial_cpu_seconds = read_busy_seconds(MEASURED_CPU)
    delivered_per_s = totals["received_count"] / (read_busy_seconds(MEASURED_CPU) - initial_cpu_seconds)
    return {"Calls per core": delivered_per_s / PACKETS_PER_CALL_PER_S,
            "Packets lost meanwhile": totals["sent_count"] - totals["received_count"],
            "Memory per call, KiB": (read_resident_kib(pid) - idle_kib) / FORWARDING_CALL_COUNT,
            "Memory without calls, MiB": idle_kib / 1024}


def measure_native_forwarding(directory: Path, route: str) -> Figures:
    """Loads Pomona from the lab, because the client's sockets cannot fill a core that forwards in native XDP mode."""
    report_path = directory / "report.json"
    scenario_path = directory / "native.toml"
    scenario_path.write_text(NATIVE_SCENARIO.format(route=route, call_count=NATIVE_CALL_COUNTS[route]))
    run_command(BIN_DIRECTORY / "pomona-lab", "run", scenario_path, "--network", "xdp", "--scale", "1",
                "--report", report_path)
    report = json.loads(report_path.read_text())
    packets_per_s_per_core = report["media"]["forwarded_packets_per_s"] / report["relay"]["cpu_cores"]
    hop_count = 2 if route == "engine" else 1
    return {"Calls per core": packets_per_s_per_core / hop_count / PACKETS_PER_CALL_PER_S}


def measure_setups(deployment: Deployment) -> Figures:
    rates = {}
    for window_size in SETUP_WINDOW_SIZES:
        with run_client(deployment, window=window_size, duration_s=SETUP_DURATION_S) as totals:
            pass
        rates[f"Setups/s, {window_size} in flight"] = totals["setup_count"] / SETUP_DURATION_S
    return rates


def run_fault(deployment: Deployment, duration_s: int) -> Figures:
    with run_client(deployment, calls=CALL_COUNT, duration_s=duration_s + 2) as totals:
        time.sleep(0.5)
        deployment.stop_active(duration_s)
    return totals


MEASUREMENTS: dict[str, Callable[[Deployment], Figures]] = {
    "forwarding": measure_forwarding,
    "setups": measure_setups,
    "crash": lambda deployment: {"Worst gap after a crash, ms": run_fault(deployment, 0)["worst_gap_ms"]},
    "pause": lambda deployment: {"Stale packets after a pause": run_fault(deployment, PAUSE_S)["stale_count"]},
}
SYSTEMS = {"pomona": start_pomona, "rtpengine-ha": start_replicated_rtpengine,
           "rtpengine-alone": start_unreplicated_rtpengine}
NATIVE_ROUTES = {"pomona-native": "auto", "pomona-native-engine": "engine"}
# Pomona's media.workers and rtpengine's num-threads. A system without an entry is left out of that measurement.
THREAD_COUNTS = {"forwarding": dict.fromkeys([*NATIVE_ROUTES, *SYSTEMS], 1),
                 "setups": {"pomona": 1, "rtpengine-ha": 5, "rtpengine-alone": 3},
                 "crash": {"pomona": 3, "rtpengine-ha": 5},
                 "pause": {"pomona": 3, "rtpengine-ha": 5}}


def print_row(label: str, cells: list[str]) -> None:
    print(f"{label:<32}" + "".join(f"{cell:>30}" for cell in cells), flush=True)


def compare_systems(measurement: str, systems: list[str], run_count: int) -> None:
    """Runs the systems alternately, each time newly started, and prints every run's figures."""
    rows: dict[str, dict[str, list[str]]] = {}
    for system in systems * run_count:
        if system not in THREAD_COUNTS[measurement]:
            continue
        with tempfile.TemporaryDirectory(prefix="peer-") as directory, ExitStack() as stack:
            if system in NATIVE_ROUTES:
                figures = measure_native_forwarding(Path(directory), NATIVE_ROUTES[system])
            else:
                deployment = SYSTEMS[system](stack, Path(directory), THREAD_COUNTS[measurement][system])
                figures = MEASUREMENTS[measurement](deployment)
        for label, value in figures.items():
            rows.setdefault(label, {}).setdefault(system, []).append(f"{value:,.{1 if 0 < value < 10 else 0}f}")
    for label, cells in rows.items():
        print_row(label, [" / ".join(cells.get(system, "-")) for system in systems])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, choices=range(1, 11), metavar="1..10", help="default: 3")
    systems = [*NATIVE_ROUTES, *SYSTEMS]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--measurements", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    arguments = parser.parse_args()
    # Unwinding the stack removes the processes and namespaces.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if os.geteuid() != 0:
        parser.error("creating network namespaces needs root")
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {MEASURED_CPU})
    # rtpengine has four sockets per call.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    print_row("", arguments.systems)
    for measurement in arguments.measurements:
        compare_systems(measurement, arguments.systems, arguments.runs)


if __name__ == "__main__":
    main()
