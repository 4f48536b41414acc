"""A pytest plugin that postpones the next test while the hypervisor withholds the CPUs.

It never skips, repeats or excuses a test: one that has started counts, whatever the host does.
"""

import os
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

MAX_STEAL_RATIO = 0.1
MAX_WAKEUP_DELAY_S = 0.015
PROBE_DURATION_S = 3
# For all tests of one process together.
MAX_TOTAL_WAIT_S = 900


def read_cpu_ticks():
    """Returns the steal time and the busy time of this process's CPUs."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return sum(int(row[8]) for row in rows), sum(int(value) for row in rows for value in row[1:4] + row[6:8])


def measure_cpu_wakeup_delay(cpu_index):
    os.sched_setaffinity(0, [cpu_index])
    end_time, max_delay_s = time.monotonic() + PROBE_DURATION_S, 0
    while (start_time := time.monotonic()) < end_time:
        time.sleep(0.001)
        max_delay_s = max(max_delay_s, time.monotonic() - start_time)
    return max_delay_s


def measure_wakeup_delay():
    cpu_indexes = os.sched_getaffinity(0)
    with ThreadPoolExecutor(len(cpu_indexes)) as executor:
        return max(executor.map(measure_cpu_wakeup_delay, cpu_indexes))


class ContentionMonitor:
    def __init__(self):
        self.previous_ticks = None
        self.total_wait_s = 0

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self):
        # An idle CPU shows no steal time, so only the probe can tell when the contention has ended.
        steal_ticks, busy_ticks = read_cpu_ticks()
        if self.previous_ticks:
            steal_ticks -= self.previous_ticks[0]
            busy_ticks -= self.previous_ticks[1]
        if not self.previous_ticks or steal_ticks > MAX_STEAL_RATIO * max(busy_ticks, os.sysconf("SC_CLK_TCK")):
            while self.total_wait_s < MAX_TOTAL_WAIT_S and measure_wakeup_delay() > MAX_WAKEUP_DELAY_S:
                self.total_wait_s += PROBE_DURATION_S
                warnings.warn(f"postponed by {PROBE_DURATION_S} s: a CPU was over {MAX_WAKEUP_DELAY_S} s late")
        self.previous_ticks = read_cpu_ticks()


def pytest_configure(config):
    config.pluginmanager.register(ContentionMonitor())
