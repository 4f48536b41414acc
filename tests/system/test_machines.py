"""One scenario across several machines, each of which is a loopback address here."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from lab import POMONA_LAB, run_lab
from scenario import make_fault, write_scenario

HOST_COUNT = 12


def test_internal_and_external_faults(tmp_path: Path, start_process: Callable[..., subprocess.Popen[str]]) -> None:
    faults = [make_fault(0.5, "isolate", "active", duration_s=0.5),
              make_fault(1.5, "kill", "engine:1", external=True)]
    scenario_path = write_scenario(tmp_path, duration_s=4, faults=faults)
    hosts = ",".join(f"127.{100 + index}.{os.getpid() // 250 % 250}.{os.getpid() % 250}" for index in range(HOST_COUNT))
    plan_rows = [line.split() for line in run_lab("plan", scenario_path, "--hosts", hosts).stdout.splitlines()[1:]]
    host_indexes = {row[0]: int(row[1]) for row in plan_rows}
    (tmp_path / "secret").write_text(os.urandom(16).hex() + "\n")

    start_time = time.time() + 8
    command = [POMONA_LAB, "run", scenario_path, "--hosts", hosts, "--secret-file", tmp_path / "secret",
               "--start-at", str(start_time), "--report", tmp_path / "report.json"]
    machines = [start_process([*command, "--host-index", str(index)]) for index in range(HOST_COUNT)]
    time.sleep(start_time + 2.5 - time.time())
    machines.pop(host_indexes["engine-1"]).kill()

    assert [machine.wait(60) for machine in machines] == [0] * (HOST_COUNT - 1)
    report = json.loads((tmp_path / "report.json").read_text())
    assert all(fault["worst_gap_ms"] > 10 for fault in report["faults"])
