"""Builds small scenario files, and runs them."""

import json
from pathlib import Path
from typing import Any

from lab import run_lab

Table = dict[str, object]

SMALL_CLUSTER: Table = {"engines": 4, "engine_capacity": 400, "border_controllers": 2}
SMALL_TRAFFIC: Table = {"calls": 400, "setups_per_s": 50, "packet_rate_scale": 0.1, "full_rate_calls": 100}


def make_fault(at_s: float, action: str, target: str, **keys: object) -> Table:
    return {"at_s": at_s, "action": action, "target": target, **keys}


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def write_scenario(directory: Path, cluster: Table | None = None, traffic: Table | None = None, **keys: object) -> Path:
    """Writes a scenario that two cores can run. `cluster` and `traffic` override single keys of those tables."""
    keys |= {"cluster": SMALL_CLUSTER | (cluster or {}), "traffic": SMALL_TRAFFIC | (traffic or {})}
    path = directory / "scenario.toml"
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in keys.items()))
    return path


def run_scenario(scenario_path: Path, *options: str, expected_exit_code: int = 0) -> Any:
    """Returns the report. The logs stay next to `scenario_path`."""
    report_path = scenario_path.with_name("report.json")
    result = run_lab("run", scenario_path, "--report", report_path, "--state-dir", scenario_path.parent, *options)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return json.loads(report_path.read_text())
