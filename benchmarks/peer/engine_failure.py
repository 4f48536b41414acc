#!/usr/bin/python3
"""Loads rtpengines behind agents with two-leg calls, fails one, and reports what that cost. Needs root."""

import argparse
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from deployments import BIN_DIRECTORY, CLIENT_ADDRESS, NG_ENDPOINT, run_command

MAX_CALLS_PER_CLIENT = 7500
CALLS_PER_RELAY_THREAD = 10000
CLIENT_THREAD_COUNT = 4
REDUCED_INTERVAL_MS = 4000
DURATION_S = 8
FAULTS = ("kill", "restart", "kill-rtpengine", "stop-rtpengine")


class Lab:
    def __init__(self, stack: ExitStack, directory: Path, arguments: argparse.Namespace) -> None:
        self.stack = stack
        self.directory = directory
        self.namespace = f"{directory.name}-client"
        (directory / "engines.toml").write_text(
            f"traffic.calls = 0\n[cluster]\nengine_type = 'rtpengine'\nengines = {arguments.engines}\n"
            f"engine_capacity = {arguments.capacity}\nborder_controllers = 1\n"
            "relay_config = '''[calls]\ndirect = false'''\n"
            f"relay_threads = {max(2, arguments.reduced_rate_calls // CALLS_PER_RELAY_THREAD)}\n")
        self.run_lab("up", directory / "engines.toml", "--network", "xdp", "--direct-links", "--client-namespace",
                     self.namespace)
        stack.callback(self.run_lab, "down")

    def run_lab(self, *arguments: str | Path) -> None:
        run_command(BIN_DIRECTORY / "pomona-lab", *arguments, "--state-dir", self.directory)

    def get_status(self) -> Any:
        cluster = json.loads((self.directory / "cluster.json").read_text())
        environment = {"POMONA_URL": ",".join(relay["api_url"] for relay in cluster["relays"]),
                       "POMONA_TOKEN": cluster["api_token"]}
        return json.loads(subprocess.check_output([BIN_DIRECTORY / "pomona", "ctl", "status", "--json"],
                                                  env=environment))

    def start_client(self, address: str, call_count: int, interval_ms: int) -> subprocess.Popen[str]:
        """The client sends media until its standard input is closed, and then measures for DURATION_S."""
        prefix = ["ip", "netns", "exec", self.namespace]
        if address != CLIENT_ADDRESS:
            run_command(*prefix, "ip", "address", "add", f"{address}/15", "dev", "eth0")
        process = self.stack.enter_context(subprocess.Popen(
            [*prefix, str(BIN_DIRECTORY / "peer_client"), f"--local-address={address}", f"--ng={NG_ENDPOINT}",
             f"--calls={call_count}", f"--packet-interval-ms={interval_ms}", f"--duration-s={DURATION_S}",
             "--wait-for-input"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.stack.callback(process.kill)
        return process

    def apply_fault(self, fault: str) -> None:
        if not fault.endswith("rtpengine"):
            return self.run_lab("fault", fault, "engine:0", f"--duration-s={int(fault == 'restart')}")
        pid = int(run_command("pgrep", "--full", f"^rtpengine .*{self.directory}/.*/engine-0$"))
        os.kill(pid, signal.SIGKILL if fault == "kill-rtpengine" else signal.SIGSTOP)


def wait_until_ready(client: subprocess.Popen[str]) -> None:
    assert client.stdout is not None
    if any(client.stdout.readline() != "ready\n" for _ in range(CLIENT_THREAD_COUNT)):
        raise RuntimeError("a client could not create its calls")


def read_results(client: subprocess.Popen[str]) -> list[Any]:
    assert client.stdout is not None
    return [json.loads(line) for line in client.stdout if line.startswith("{")]


def measure_failure(lab: Lab, arguments: argparse.Namespace) -> dict[str, object]:
    client_count = math.ceil(arguments.reduced_rate_calls / MAX_CALLS_PER_CLIENT)
    clients = [lab.start_client(f"198.18.0.{100 + index}", math.ceil(arguments.reduced_rate_calls / client_count),
                                REDUCED_INTERVAL_MS) for index in range(client_count)]
    for client in clients:
        wait_until_ready(client)
    clients.append(lab.start_client(CLIENT_ADDRESS, arguments.full_rate_calls, 20))
    wait_until_ready(clients[-1])
    time.sleep(REDUCED_INTERVAL_MS / 1000)
    for client in clients:
        assert client.stdin is not None
        client.stdin.close()
    time.sleep(1)
    before = lab.get_status()
    fault_time_ms = time.monotonic() * 1000
    lab.apply_fault(arguments.fault)
    *reduced_rate, full_rate = map(read_results, clients)
    results = sum(reduced_rate, full_rate)
    after = lab.get_status()
    miss_times_ms = sorted(round(time_ms - fault_time_ms) for result in results for time_ms in result["miss_times_ms"])
    return {"calls": after["call_count"],
            "worst_full_rate_gap_ms": round(max(result["worst_gap_ms"] for result in full_rate)),
            "first_and_last_missed_packet_ms": miss_times_ms[:1] + miss_times_ms[-1:],
            "worst_delay_ms": round(max(result["worst_delay_ms"] for result in results)),
            "lost_packets": sum(result["sent_count"] - result["received_count"] for result in results),
            "misdelivered_packets": sum(result["misdelivered_count"] for result in results),
            "failovers_before_the_fault": len(before["failovers"]),
            "failovers": [(event["type"], event["subject"], event["call_count"])
                          for event in after["failovers"] if event not in before["failovers"]]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--engines", type=int, default=20, help="rtpengines")
    parser.add_argument("--capacity", type=int, default=4500, help="of each agent")
    parser.add_argument("--full-rate-calls", type=int, default=400, help="calls with a packet every 20 ms")
    parser.add_argument("--reduced-rate-calls", type=int, default=80000, help="calls with a packet every 4 s")
    parser.add_argument("--fault", choices=FAULTS, default="kill", help="the first two end the agent too")
    parser.add_argument("--state-dir", type=Path, help="a new directory that keeps the logs")
    arguments = parser.parse_args()
    # Unwinding the stack removes the processes and namespaces.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        directory = Path(arguments.state_dir or stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        directory.mkdir(exist_ok=True)
        print(json.dumps(measure_failure(Lab(stack, directory, arguments), arguments)))


if __name__ == "__main__":
    main()
