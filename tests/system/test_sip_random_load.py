"""A short run of sip_random_load.py."""

import asyncio
from collections.abc import Callable

from lab import Cluster
from sip_random_load import FAULTS, run_load


def test_no_call_that_its_parties_keep_is_ended_or_silent(start_cluster: Callable[..., Cluster]) -> None:
    violations, counts = asyncio.run(run_load(start_cluster(has_client=True), seed=1, fault_count=len(FAULTS)))
    assert violations == []
    assert counts["completed calls"] >= 30
