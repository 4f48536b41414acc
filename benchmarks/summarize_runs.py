#!/usr/bin/python3
"""Runs each scenario once, and prints one line with the figures of docs/performance.md and the steal time."""

import argparse
import json
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

STEAL_TIME_COLUMN = 7


def read_cpu_times() -> list[int]:
    return list(map(int, Path("/proc/stat").read_text().split()[1:STEAL_TIME_COLUMN + 2]))


def format_report(report: dict[str, Any]) -> str:
    worst_gaps_ms: dict[int, float] = defaultdict(float)
    for fault in report["faults"]:
        worst_gaps_ms[round(fault["at_s"])] = max(worst_gaps_ms[round(fault["at_s"])], fault["worst_gap_ms"])
    media, setups, relay = report["media"], report["setups"], report["relay"]
    return ", ".join([
        "passed" if report["passed"] else "failed" if report["load"]["generated"] else "load not generated",
        *(f"{name} {count}" for name, count in report["violations"].items() if count),
        "gaps " + "/".join(f"{gap_ms:.0f}" for gap_ms in worst_gaps_ms.values()),
        "lost " + "/".join(str(fault["lost_packets"]) for fault in report["faults"]),
        f"other {media['worst_unaffected_gap_ms']:.0f}",
        f"Mpps {media['forwarded_packets_per_s'] / 1e6:.1f}",
        f"loss {media['loss_fraction']:.0e}",
        f"setups {setups['acknowledged_per_s']:.0f}",
        f"refused {setups['refused']}",
        f"p50/p99 {setups['latency_ms']['p50']:.1f}/{setups.get('steady_latency_ms', setups['latency_ms'])['p99']:.1f}",
        f"cores {relay['cpu_cores']:.1f}",
        f"MiB {relay['rss_mib']:.0f}",
        f"unplanned {report['unplanned_takeovers']}/{report['unplanned_repins']}",
    ])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to pomona-lab run.")
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--lab", default="build/bin/pomona-lab")
    arguments, lab_options = parser.parse_known_args()
    for scenario in arguments.scenarios:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            start_times = read_cpu_times()
            process = subprocess.run([arguments.lab, "run", scenario, f"--report={report_path}", *lab_options],
                                     stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            times = [end - start for start, end in zip(start_times, read_cpu_times())]
            text = format_report(json.loads(report_path.read_text())) if report_path.exists() else process.stderr
        print(f"{scenario.stem}: {text.strip()}, steal {times[STEAL_TIME_COLUMN] / sum(times):.2%}", flush=True)


if __name__ == "__main__":
    main()
