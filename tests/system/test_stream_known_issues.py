"""Open bugs of irregular streams. docs/known-issues.md lists each."""

import json
from pathlib import Path

from known_issues import check_promise, known_issue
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


@known_issue("a new leg with a slow clock is held for about 120 ms when its clock rate changes", is_race=True)
def test_slow_clock_with_codec_changes_has_no_gap(tmp_path: Path) -> None:
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(SLOW_CLOCK_SCENARIO)
    result = run_lab("run", scenario_path, "--report", report_path)
    check_promise(json.loads(report_path.read_text())["passed"], result.stdout)
