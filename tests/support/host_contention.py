"""A pytest plugin that postpones the next test while the hypervisor withholds the CPUs.

It never skips, repeats or excuses a test: one that has started counts, whatever the host does.
"""

import math
import os
import subprocess
import tempfile
import threading
import time
import warnings
from pathlib import Path

import pytest

# On a busy host, stalls grow with the number of virtual CPUs in use.
CPU_COUNT = 8
SAMPLE_INTERVAL_S = 0.1
# More steal time of one CPU in one sample is a stall.
MAX_STEAL_TIME_MS = 30
QUIET_PERIOD_S = 10
# For all tests together.
MAX_TOTAL_WAIT_S = 2100
# An idle CPU shows no steal time, so a small cluster without faults provides the load.
PROBE_SCENARIO = "duration_s = 3\n[cluster]\nengines = 4\n[traffic]\ncalls = 150\nsetups_per_s = 50\n"


def read_steal_times_ms():
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu")]
    return [int(row[8]) * 1000 // os.sysconf("SC_CLK_TCK") for row in rows]


def run_probe():
    lab_path = Path(os.environ["POMONA_BIN_DIRECTORY"], "pomona-lab").resolve()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "probe.toml").write_text(PROBE_SCENARIO)
        subprocess.run(["timeout", "--kill-after=10", "60", lab_path, "run", "probe.toml"],
                       cwd=directory, capture_output=True)


class ContentionMonitor:
    def __init__(self):
        self.last_stall_time = -math.inf
        self.total_wait_s = 0
        threading.Thread(target=self.detect_stalls, daemon=True).start()

    def detect_stalls(self):
        steal_times_ms = read_steal_times_ms()
        while True:
            time.sleep(SAMPLE_INTERVAL_S)
            previous_times_ms, steal_times_ms = steal_times_ms, read_steal_times_ms()
            if any(end - start > MAX_STEAL_TIME_MS for start, end in zip(previous_times_ms, steal_times_ms)):
                self.last_stall_time = time.monotonic()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self):
        self.wait_for_quiet_period()

    @pytest.fixture(autouse=True)
    def wait_after_module_fixtures(self):
        self.wait_for_quiet_period()

    def wait_for_quiet_period(self):
        start_time = now = time.monotonic()
        deadline = start_time + MAX_TOTAL_WAIT_S - self.total_wait_s
        while now < min(self.last_stall_time + QUIET_PERIOD_S, deadline):
            run_probe()
            now = time.monotonic()
        if now > start_time:
            self.total_wait_s += now - start_time
            warnings.warn(f"postponed by {now - start_time:.0f} s, because the hypervisor withheld a CPU")


def pytest_configure(config):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT])
    config.pluginmanager.register(ContentionMonitor())
