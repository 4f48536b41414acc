"""A pytest plugin that postpones the next test while the hypervisor withholds the CPUs.

It never skips, repeats or excuses a test: one that has started counts, whatever the host does.
"""

import os
import subprocess
import tempfile
import time
import warnings
from pathlib import Path

import pytest

MAX_STEAL_RATIO = 0.25
# For all tests of one process together.
MAX_TOTAL_WAIT_S = 1200
# An idle CPU shows no steal time, so a small cluster without faults provides the load.
PROBE_SCENARIO = "duration_s = 3\n[cluster]\nengines = 3\n[traffic]\ncalls = 100\nsetups_per_s = 10\n"
# Keeps the probes of several workers from causing contention themselves.
PROBE_INTERVAL_S = 10


def read_cpu_ticks():
    """Returns the steal time and the busy time of this process's CPUs."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return sum(int(row[8]) for row in rows), sum(int(value) for row in rows for value in row[1:4] + row[6:8])


def compute_steal_ratio(start_ticks):
    steal_ticks, busy_ticks = (end - start for start, end in zip(start_ticks, read_cpu_ticks()))
    return steal_ticks / max(busy_ticks, os.sysconf("SC_CLK_TCK"))


def probe_steal_ratio():
    start_ticks = read_cpu_ticks()
    lab_path = Path(os.environ["POMONA_BIN_DIRECTORY"], "pomona-lab").resolve()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "probe.toml").write_text(PROBE_SCENARIO)
        subprocess.run(["timeout", "--kill-after=10", "60", lab_path, "run", "probe.toml"],
                       cwd=directory, capture_output=True)
    return compute_steal_ratio(start_ticks)


class ContentionMonitor:
    def __init__(self):
        self.previous_ticks = None
        self.total_wait_s = 0

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self):
        if not self.previous_ticks or compute_steal_ratio(self.previous_ticks) > MAX_STEAL_RATIO:
            start_time = time.monotonic()
            deadline = start_time + MAX_TOTAL_WAIT_S - self.total_wait_s
            # Contention has short lulls, so two successive probes must be quiet.
            while time.monotonic() < deadline and any(probe_steal_ratio() > MAX_STEAL_RATIO for _ in range(2)):
                warnings.warn(f"postponed: steal time exceeded {MAX_STEAL_RATIO} of the busy time")
                time.sleep(PROBE_INTERVAL_S)
            self.total_wait_s += time.monotonic() - start_time
        self.previous_ticks = read_cpu_ticks()


def pytest_configure(config):
    config.pluginmanager.register(ContentionMonitor())
