#!/usr/bin/python3
"""Carries SIPp calls through Kamailio, Pomona and rtpengine engines, and through three faults. Needs root."""

import argparse
import csv
import math
import os
import signal
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from kamailio import PROXY_PORT, make_rtpengine_scenario, run_client_process, run_kamailio, wait_until_bound
from lab import Cluster, run_lab, wait_until
from rtp_capture import (CALLEE_FIRST_PORT, CALLER_FIRST_PORT, MEDIA_PORTS, Fault, count_violations, read_packets,
                         write_audio)

SIP_PORTS = {"caller": 5070, "callee": 5071}
SETUPS_PER_S = 250
CALLS_PER_ENGINE = 750
CALLS_PER_RELAY_THREAD = 1000
# A SIPp process repeats its media ports after 2,500 calls, so more calls need two callers and two callees.
MAX_CALLS_PER_SIPP = 2000
MAX_CALL_COUNT = 2 * MAX_CALLS_PER_SIPP
MIN_DIVIDED_CPU_COUNT = 16
FAULT_INTERVAL_S = 1.5
# From the last setup to the first teardown. It covers the faults.
STEADY_DURATION_S = 11


def select_cpus(first_eighth: int, end_eighth: int) -> list[int]:
    """Returns a range of the CPUs, or all of them on a small machine."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < MIN_DIVIDED_CPU_COUNT:
        return cpus
    return cpus[first_eighth * len(cpus) // 8:end_eighth * len(cpus) // 8]


# A pause of SIPp's audio threads would count as a gap, so they share no CPU with the rest. See journal/ng.md.
CLIENT_CPUS, AUDIO_CPUS, LAB_CPUS = select_cpus(0, 1), select_cpus(1, 4), select_cpus(4, 8)


@contextmanager
def confine_new_processes(cpus: list[int]) -> Iterator[None]:
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def pin_audio_threads(pid: int, pinned_threads: set[int]) -> int:
    """Moves SIPp's new threads, one per call, to AUDIO_CPUS at real-time priority. Returns the number moved so far."""
    for thread_id in set(map(int, os.listdir(f"/proc/{pid}/task"))) - pinned_threads - {pid}:
        os.sched_setaffinity(thread_id, [AUDIO_CPUS[len(pinned_threads) % len(AUDIO_CPUS)]])
        with suppress(PermissionError):
            os.sched_setscheduler(thread_id, os.SCHED_RR, os.sched_param(1))
        pinned_threads.add(thread_id)
    return len(pinned_threads)


def get_sip_port(role: str, pair_index: int) -> int:
    return SIP_PORTS[role] + 2 * pair_index


def make_sipp_command(cluster: Cluster, role: str, pair_index: int, call_count: int,
                      call_duration_s: float) -> list[str]:
    is_caller = role == "caller"
    address = cluster.description["client_address"]
    # SIPp binds its first media port and the one 2 above it. The second pair's calls get the ports between the first's.
    options = {"sf": Path(__file__).resolve().with_name("sipp") / f"{role}.xml", "i": address,
               "p": get_sip_port(role, pair_index), "mi": address,
               "mp": (CALLER_FIRST_PORT if is_caller else CALLEE_FIRST_PORT) + 6 * pair_index,
               "m": call_count, "stf": f"{role}-{pair_index}.csv", "ci": "127.0.0.1"}
    if is_caller:
        options |= {"r": SETUPS_PER_S, "l": call_count, "d": round(call_duration_s * 1000),
                    "rsa": f"{address}:{PROXY_PORT}"}
    arguments = [text for name, value in options.items() for text in (f"-{name}", str(value))]
    destination = [f"{address}:{get_sip_port('callee', pair_index)}"] if is_caller else []
    return ["sipp", "-nostdin", "-trace_stat", "-trace_err", *arguments, *destination]


def count_successful_calls(statistics_path: Path) -> int:
    *_, last_row = csv.DictReader(statistics_path.read_text().splitlines(), delimiter=";")
    return int(last_row["SuccessfulCall(C)"])


def start_capture(cluster: Cluster, stack: ExitStack, capture_filter: str) -> None:
    # SIPp has a raw socket per call that it never reads, and the kernel would copy each packet to all of them. The
    # capture sees a packet before this rule drops it.
    rule = ("add table ip sipp; add chain ip sipp input { type filter hook prerouting priority 0; }; "
            f"add rule ip sipp input iifname eth0 udp dport {MEDIA_PORTS} drop")
    with run_client_process(cluster, "nft", "nft", rule) as process:
        assert process.wait() == 0, "nft failed; see logs/nft.log"
    stack.enter_context(run_client_process(
        cluster, "dumpcap", "dumpcap", "-q", "-i", "eth0", "-B", "256", "-b", "packets:100000", "-w", "capture.pcapng",
        "-f", capture_filter))
    wait_until(lambda: list_capture_files(cluster), "the capture starts")


def list_capture_files(cluster: Cluster) -> list[Path]:
    return sorted(cluster.state_directory.glob("capture_*.pcapng"))


def apply_fault(cluster: Cluster, fault: Fault) -> None:
    time.sleep(FAULT_INTERVAL_S)
    fault.start_time_s = time.time()
    cluster.apply_fault(fault.action, fault.target, "--duration-s", str(fault.duration_s))
    fault.end_time_s = time.time()
    time.sleep(fault.duration_s)


def run_calls(cluster: Cluster, call_count: int, faults: list[Fault]) -> Counter[str]:
    call_counts = [call_count] if call_count <= MAX_CALLS_PER_SIPP else [call_count // 2, (call_count + 1) // 2]
    call_duration_s = call_counts[-1] / SETUPS_PER_S + STEADY_DURATION_S
    with confine_new_processes(CLIENT_CPUS), ExitStack() as stack:
        stack.enter_context(run_kamailio(cluster))
        start_capture(cluster, stack,
                      f"dst host {cluster.description['client_address']} and udp dst portrange {MEDIA_PORTS}")
        processes = {}
        for role in ("callee", "caller"):
            write_audio(cluster.state_directory / f"{role}.pcap", role == "caller", call_duration_s)
            for index, count in enumerate(call_counts):
                command = make_sipp_command(cluster, role, index, count, call_duration_s)
                processes[stack.enter_context(run_client_process(cluster, f"{role}-{index}", *command))] = count
                wait_until_bound(cluster, get_sip_port(role, index))
        pinned_threads: dict[int, set[int]] = {process.pid: set() for process in processes}
        wait_until(lambda: min(pin_audio_threads(process.pid, pinned_threads[process.pid]) - count
                               for process, count in processes.items()) >= 0, "all calls send audio", call_duration_s)
        for fault in faults:
            apply_fault(cluster, fault)
        for process in processes:
            process.wait(call_duration_s)
    violations = count_violations(read_packets(list_capture_files(cluster)), faults, 2 * call_count)
    for role in SIP_PORTS:
        violations["failed_calls"] += call_count - sum(
            map(count_successful_calls, cluster.state_directory.glob(f"{role}-*.csv")))
    violations["leaked_calls"] = cluster.get_status()["call_count"]
    return +violations


def run_load(call_count: int, state_directory: Path) -> tuple[Counter[str], list[Fault]]:
    """Returns the violations, and the faults with their gaps."""
    faults = [Fault("kill", "active", 0.5), Fault("pause", "active", 0.5, duration_s=3),
              Fault("kill", "engine:busiest", 0.3)]
    engine_count = max(3, math.ceil(call_count / CALLS_PER_ENGINE))
    scenario_path = state_directory / "sip.toml"
    scenario_path.write_text(make_rtpengine_scenario(
        engine_count, math.ceil(1.1 * call_count / (engine_count - 1)), math.ceil(call_count / CALLS_PER_RELAY_THREAD)))
    namespace = f"pomona-sip-{uuid.uuid4().hex[:8]}"
    with confine_new_processes(LAB_CPUS):
        result = run_lab("up", scenario_path, "--state-dir", state_directory, "--network", "xdp", "--direct-links",
                         "--client-namespace", namespace)
    assert result.returncode == 0, result.stderr
    try:
        return run_calls(Cluster(state_directory, namespace), call_count, faults), faults
    finally:
        run_lab("down", "--state-dir", state_directory).check_returncode()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=1000, help="default: 1000, which needs about 24 cores")
    parser.add_argument("--state-dir", type=Path, help="a new directory that keeps the logs and the capture")
    arguments = parser.parse_args()
    # Unwinding the stack removes the processes and namespaces.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not 1 <= arguments.calls <= MAX_CALL_COUNT:
        parser.error(f"--calls: expected 1 to {MAX_CALL_COUNT}, got {arguments.calls}")
    if arguments.state_dir and arguments.state_dir.exists():
        parser.error(f"--state-dir: {arguments.state_dir} already exists")
    with tempfile.TemporaryDirectory() as temporary_directory:
        state_directory = Path(arguments.state_dir or temporary_directory).resolve()
        state_directory.mkdir(parents=True, exist_ok=True)
        violations, faults = run_load(arguments.calls, state_directory)
    for fault in faults:
        print(f"{fault.action} {fault.target}: worst gap {fault.worst_gap_s * 1000:.0f} ms, "
              f"limit {fault.max_gap_s * 1000:.0f} ms")
    print(f"{arguments.calls} calls:", f"FAILED {dict(violations)}" if violations else "passed")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
