"""A pytest-xdist plugin that gives each worker its own CPUs, so that concurrent clusters do not delay each other."""

import os

import pytest

CPUS_PER_WORKER = 8


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers():
    worker_count = len(os.sched_getaffinity(0)) // CPUS_PER_WORKER
    return worker_count if worker_count > 1 else 0


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        first_index = int(worker["workerid"].removeprefix("gw")) * CPUS_PER_WORKER
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[first_index:first_index + CPUS_PER_WORKER])


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps the tests that share a module's fixture on one worker, which then creates it once."""
    for item in items:
        if any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values()):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
