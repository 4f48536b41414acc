"""Loads the page of `pomona-lab run --html` in a browser."""

import html
import re
from pathlib import Path

from browser import render_page
from scenario import make_fault, run_scenario, write_scenario


def render_report(directory: Path) -> str:
    """Returns the part of the document that the page's script has built."""
    return render_page((directory / "report.html").as_uri(), directory).rpartition("</script>")[2]


def test_page_plots_the_run_and_each_fault(tmp_path: Path) -> None:
    faults = [make_fault(1, "kill", "engine:1"), make_fault(2, "kill", "active")]
    name = "<!--<script><img src=x>.toml"
    scenario_path = write_scenario(tmp_path, duration_s=3, faults=faults).rename(tmp_path / name)
    report = run_scenario(scenario_path, "--html", str(tmp_path / "report.html"))

    document = render_report(tmp_path)
    assert f"<h1>{html.escape(name)}</h1>" in document
    assert ">PASSED<" in document and document.count(">held<") == 7
    assert f">{report['faults'][1]['affected_streams']:,}<" in document
    overview, engine_fault, relay_fault = re.split(r'<section id="fault-\d">', document)
    assert [part.count("<svg") for part in (overview, engine_fault, relay_fault)] == [4, 3, 3]
    assert "NaN" not in document and "undefined" not in document

    load_plot = engine_fault.rpartition("<svg")[2]
    zero_y = float(re.findall(r'class="grid"[^>]* y1="([\d.]+)"', load_plot)[0])
    [killed_engine_path] = re.findall(r'class="series bad" d="([^"]+)"', load_plot)
    load_ys = [float(y) for y in re.findall(r"V([\d.]+)", killed_engine_path)]
    assert load_ys[0] < load_ys[-1] == zero_y, "the killed engine's load falls to zero"


def test_page_shows_a_violation(tmp_path: Path) -> None:
    faults = [make_fault(0.5, "pause", "segment", duration_s=0.8, max_recovery_ms=200)]
    scenario_path = write_scenario(tmp_path, traffic={"setups_per_s": 0}, duration_s=2.5, faults=faults)
    run_scenario(scenario_path, "--html", str(tmp_path / "report.html"), expected_exit_code=1)
    document = render_report(tmp_path)
    for expected_text in ">FAILED<", ">violated<", "recovery_deadline_misses = ", "Examples of violations":
        assert expected_text in document
