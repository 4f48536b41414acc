"""One scenario across several machines, each of which is a loopback address here."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lab import POMONA_LAB, run_lab
from scenario import make_fault, write_scenario

StartProcess = Callable[..., subprocess.Popen[str]]


class MachineRun:
    def __init__(self, scenario_path: Path, host_count: int, start_process: StartProcess) -> None:
        pid = os.getpid()
        hosts = ",".join(f"127.{100 + index}.{pid // 250 % 250}.{pid % 250}" for index in range(host_count))
        plan_rows = [line.split() for line in run_lab("plan", scenario_path, "--hosts", hosts).stdout.splitlines()[1:]]
        self.host_indexes = {row[0]: int(row[1]) for row in plan_rows}
        secret_path = scenario_path.with_name("secret")
        secret_path.write_text(os.urandom(16).hex() + "\n")
        self.report_path = scenario_path.with_name("report.json")
        self.start_time = time.time() + 8
        command = [POMONA_LAB, "run", scenario_path, "--hosts", hosts, "--secret-file", secret_path,
                   "--start-at", str(self.start_time), "--report", self.report_path]
        self.start_process = start_process
        self.machines = {
            index: start_process([*command, "--host-index", str(index), "--state-dir", secret_path.parent / str(index)])
            for index in range(host_count)}

    def kill_machine(self, node_name: str, at_s: float, restart_delay_s: float | None = None) -> None:
        time.sleep(self.start_time + at_s - time.time())
        index = self.host_indexes[node_name]
        machine = self.machines.pop(index)
        machine.kill()
        if restart_delay_s is not None:
            time.sleep(restart_delay_s)
            self.machines[index] = self.start_process(machine.args)

    def wait_for_report(self) -> Any:
        assert {machine.wait(60) for machine in self.machines.values()} == {0}
        return json.loads(self.report_path.read_text())


def test_internal_and_external_faults(tmp_path: Path, start_process: StartProcess) -> None:
    faults = [make_fault(0.5, "isolate", "active", duration_s=0.5),
              make_fault(1.5, "kill", "engine:1", external=True)]
    run = MachineRun(write_scenario(tmp_path, duration_s=4, faults=faults), 14, start_process)
    run.kill_machine("engine-1", at_s=2.5)
    assert all(fault["worst_gap_ms"] > 10 for fault in run.wait_for_report()["faults"])


def test_whole_host_reboots(tmp_path: Path, start_process: StartProcess) -> None:
    faults = [make_fault(0.2, "restart", target, external=True) for target in ("relay:0", "engine:0")]
    # The run is long enough for the verdict to require the rebooted relay as a standby.
    run = MachineRun(write_scenario(tmp_path, {"colocate": True}, duration_s=8, faults=faults), 10, start_process)
    run.kill_machine("relay-0", at_s=0.7, restart_delay_s=1)
    assert run.wait_for_report()["faults"][1]["worst_gap_ms"] > 10
