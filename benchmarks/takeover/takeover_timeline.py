#!/usr/bin/python3
"""Runs a full-rate scenario, and prints where the time of each takeover went, from the checker's gap records."""

import argparse
import json
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Iterable

from gap_records import Gap, link_records, read_gaps


def read_gaps_by_epoch(record_directory: Path) -> dict[int, list[Gap]]:
    gaps = defaultdict(list)
    for gap in read_gaps(record_directory):
        if gap.epoch != gap.previous_epoch:
            gaps[gap.epoch].append(gap)
    return gaps


def format_percentiles(values_ns: Iterable[int]) -> str:
    values = sorted(values_ns)
    return "/".join(f"{values[int((len(values) - 1) * fraction)] / 1e6:.1f}" for fraction in (0.5, 0.99, 1))


def format_direction(gaps: list[Gap]) -> str:
    if not gaps:
        return "no records"
    outage_ns = min(gap.send_ns for gap in gaps) - max(gap.previous_send_ns for gap in gaps)
    repeated_loss_count = sum((gap.packet_index - gap.previous_index) % 65536 > 2 for gap in gaps)
    before = format_percentiles(gap.previous_arrival_ns - gap.previous_send_ns for gap in gaps)
    after = format_percentiles(gap.arrival_ns - gap.send_ns for gap in gaps)
    return f"{outage_ns / 1e6:.1f} {repeated_loss_count} {before} {after}"


def run_scenario(lab_program: str, scenario: str, directory: Path) -> None:
    """Leaves report.json and hard links to the records, which the lab deletes, in `directory`."""
    command = [lab_program, "run", scenario, f"--state-dir={directory}/state", f"--report={directory}/report.json"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        time.sleep(4)
        link_records(directory / "state", directory / "records")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default=str(Path(__file__).with_name("five_takeovers.toml")))
    parser.add_argument("--lab", default="build/bin/pomona-lab")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        run_scenario(arguments.lab, arguments.scenario, directory)
        print("epoch | to engines | to SBCs: outage ms, streams that lost 2 or more, latency p50/p99/max before, after")
        for epoch, gaps in sorted(read_gaps_by_epoch(directory / "records").items()):
            directions = ([gap for gap in gaps if gap.stream % 2 == direction] for direction in (0, 1))
            print(epoch, *map(format_direction, directions), sep=" | ")
        lines = sorted(line for path in directory.glob("state/logs/relay*") for line in path.read_text().splitlines())
        print("last heartbeat to forwarding, ms:", *(line.split("=")[-1] for line in lines if "event=takeover" in line))
        report = json.loads((directory / "report.json").read_text())
        print("worst gaps, ms:", *(f"{fault['worst_gap_ms']:.1f}" for fault in report["faults"]))
        print("lost packets:", *(fault["lost_packets"] for fault in report["faults"]))
        print("violations:", {name: count for name, count in report["violations"].items() if count})
        print("passed:", report["passed"], "unplanned takeovers:", report["unplanned_takeovers"])


if __name__ == "__main__":
    main()
