"""A new stream whose clock is slow, and which changes its codec."""

import json
from pathlib import Path

from lab import run_lab

SLOW_CLOCK_SCENARIO = """
duration_s = 3
cluster = { engines = 3, engine_capacity = 500 }

[traffic]
calls = 100
setups_per_s = 50

[[traffic.mix]]
codec = "AMR-WB"
ptime_ms = 30
legs = 2
clock_factor = 0.1667
other_codec = "G729"
packets_per_codec = 5
"""


def test_slow_clock_with_codec_changes_has_no_gap(tmp_path: Path) -> None:
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(SLOW_CLOCK_SCENARIO)
    result = run_lab("run", scenario_path, "--report", report_path)
    assert json.loads(report_path.read_text())["passed"], result.stdout
