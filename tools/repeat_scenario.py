#!/usr/bin/python3
"""Runs scenario files, or random schedules, once per seed. Prints each failure and one line of totals per scenario."""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).parents[1] / "build"
RANDOM_SCENARIO = Path("random")


@dataclass
class RunResult:
    exit_code: int
    lost_call_count: int = 0
    worst_gap_ms: float | None = None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenarios", nargs="+", type=Path, metavar="SCENARIO",
                        help=f"a scenario file, or '{RANDOM_SCENARIO}' for the output of pomona-lab generate")
    parser.add_argument("--runs", type=int, default=100, help="number of seeds per scenario")
    parser.add_argument("--first-seed", type=int, default=1, help="the seeds are consecutive from this one")
    parser.add_argument("--jobs", type=int, default=1, help="number of labs that run at once")
    parser.add_argument("--calls", type=int, default=2000, help="number of calls in a random schedule")
    parser.add_argument("--network", choices=["segment", "xdp"], default="segment", help="the labs' media network")
    parser.add_argument("--lab", type=Path, default=BUILD_DIRECTORY / "bin/pomona-lab", help="the program to run")
    parser.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "repeats",
                        help="keeps the logs and the report of each failed run")
    arguments = parser.parse_args()
    if arguments.runs < 1 or arguments.jobs < 1:
        parser.error(f"--runs and --jobs must be at least 1, got {arguments.runs} and {arguments.jobs}")
    for path in [arguments.lab, *arguments.scenarios]:
        if path != RANDOM_SCENARIO and not path.is_file():
            parser.error(f"{path} is not a file")
    return arguments


def run_seed(arguments: argparse.Namespace, scenario_path: Path, seed: int) -> RunResult:
    directory = arguments.output_directory / f"{scenario_path.stem}-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    if scenario_path == RANDOM_SCENARIO:
        scenario_path = directory / "scenario.toml"
        scenario_path.write_bytes(
            subprocess.check_output([arguments.lab, "generate", "--seed", str(seed), "--calls", str(arguments.calls)]))
    report_path = directory / "report.json"
    report_path.unlink(missing_ok=True)
    process = subprocess.run([arguments.lab, "run", scenario_path, "--seed", str(seed), "--network", arguments.network,
                              "--state-dir", directory, "--report", report_path],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    result = RunResult(process.returncode)
    violations = {}
    if report_path.exists():
        report = json.loads(report_path.read_text())
        violations = {name: count for name, count in report["violations"].items() if count > 0}
        result.lost_call_count = report["violations"]["lost_calls"]
        result.worst_gap_ms = max(report["series"]["worst_gap_ms"])
    if process.returncode == 0:
        shutil.rmtree(directory)
    else:
        (directory / "output.txt").write_text(process.stdout)
        print(f"{directory}: exit code {process.returncode} {violations}", flush=True)
    return result


def format_totals(results: list[RunResult]) -> str:
    text = (f"{sum(result.exit_code == 0 for result in results)} of {len(results)} runs passed, "
            f"{sum(result.lost_call_count > 0 for result in results)} lost calls")
    gaps_ms = [result.worst_gap_ms for result in results if result.worst_gap_ms is not None]
    if gaps_ms:
        text += f"; worst gap: median {statistics.median(gaps_ms):.0f} ms, maximum {max(gaps_ms):.0f} ms"
    return text


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    has_failure = False
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for scenario_path in arguments.scenarios:
            results = list(pool.map(partial(run_seed, arguments, scenario_path), seeds))
            print(f"{scenario_path.stem}: {format_totals(results)}", flush=True)
            has_failure |= any(result.exit_code != 0 for result in results)
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
