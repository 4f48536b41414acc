import gc
import os
import subprocess
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from kamailio import make_rtpengine_scenario
from lab import IDLE_SCENARIO, NATIVE_SCENARIO, Cluster, disable_direct_calls, run_lab

# The scenario and the network for each parameter of shared_cluster. With the first three, every call uses an engine.
SHARED_CLUSTERS = {"native": (disable_direct_calls(NATIVE_SCENARIO), "xdp"),
                   "rtpengine": (make_rtpengine_scenario(3, 300), "xdp"),
                   "reference": (disable_direct_calls(IDLE_SCENARIO), "segment"),
                   "direct": (IDLE_SCENARIO, "segment"),
                   "direct-xdp": (NATIVE_SCENARIO, "xdp")}


def require_root(feature: str) -> None:
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip(f"{feature} needs root with permission to create network namespaces")


@pytest.fixture(autouse=True)
def defer_garbage_collection() -> Iterator[None]:
    """A full collection stops a test's senders and receivers for about 50 ms, so it runs only between tests."""
    gc.disable()
    yield
    gc.enable()


@pytest.fixture(params=["segment", "xdp"])
def network(request: pytest.FixtureRequest) -> str:
    """Repeats a test for each value of --network."""
    if request.param == "xdp":
        require_root("--network xdp")
    return str(request.param)


@contextmanager
def manage_clusters(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Yields a function that starts a lab. Every lab is stopped on exit; its logs stay in `tmp_path`."""
    clusters: list[Cluster] = []

    def start_lab(scenario: str = IDLE_SCENARIO, network: str = "segment", has_client: bool = False) -> Cluster:
        name = f"pomona-test-{uuid.uuid4().hex[:8]}"
        scenario_path = tmp_path / f"{name}.toml"
        scenario_path.write_text(scenario)
        options = ["--network", network]
        if has_client:
            require_root("--client-namespace")
            options += ["--client-namespace", name]
        result = run_lab("up", scenario_path, "--state-dir", tmp_path / name, *options)
        assert result.returncode == 0, result.stderr
        clusters.append(Cluster(tmp_path / name, name if has_client else None))
        return clusters[-1]

    yield start_lab
    results = [run_lab("down", "--state-dir", cluster.state_directory) for cluster in clusters]
    assert [result.stderr for result in results if result.returncode != 0] == []


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    with manage_clusters(tmp_path) as start_lab:
        yield start_lab


@pytest.fixture(scope="module", params=["native", "rtpengine"])
def shared_cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Provides one lab with a client namespace to all tests of a module, once for each engine type."""
    with manage_clusters(tmp_path_factory.mktemp(request.param)) as start_lab:
        yield start_lab(*SHARED_CLUSTERS[request.param], has_client=True)


@pytest.fixture
def start_process() -> Iterator[Callable[..., subprocess.Popen[str]]]:
    """Provides subprocess.Popen for processes that are killed after the test."""
    processes: list[subprocess.Popen[str]] = []

    def open_process(command: Sequence[str | Path], **options: Any) -> subprocess.Popen[str]:
        processes.append(subprocess.Popen(command, text=True, **options))
        return processes[-1]

    yield open_process
    for process in processes:
        process.kill()
        process.wait()
