"""A short run of sip_random_load.py."""

import asyncio
from collections.abc import Callable

import pytest

from lab import IDLE_SCENARIO, Cluster, disable_direct_calls
from sip_random_load import FAULTS, run_load


@pytest.mark.parametrize("scenario", [disable_direct_calls(IDLE_SCENARIO), IDLE_SCENARIO], ids=["engine", "auto"])
def test_no_call_that_its_parties_keep_is_ended_or_silent(start_cluster: Callable[..., Cluster], scenario: str) -> None:
    cluster = start_cluster(scenario, has_client=True)
    violations, counts = asyncio.run(run_load(cluster, seed=1, fault_count=len(FAULTS)))
    assert violations == []
    assert counts["completed calls"] >= 30
