"""An operator declares a stopped group gone, and the group later rejoins."""

import os
import subprocess
from collections.abc import Callable
from typing import Any

import pytest

from fleet import FLEET_SCENARIO, SBC_ADDRESSES
from lab import BIN_DIRECTORY, Cluster, wait_until


def declare_gone(cluster: Cluster, *options: str) -> str:
    """Runs the command for group 1 at group 0, and returns its output."""
    environment = {"POMONA_URL": ",".join(relay["api_url"] for relay in cluster.list_relays(0)),
                   "POMONA_TOKEN": cluster.description["api_token"]}
    result = subprocess.run([BIN_DIRECTORY / "pomona", "ctl", "declare-gone", "1", *options],
                            env=os.environ | environment, capture_output=True, text=True)
    return result.stdout + result.stderr


def create_call(cluster: Cluster, call_id: str, port: int, group: int) -> Any:
    """The call's SBC has group 1 as its home."""
    body = {"legs": [{"remote": f"{SBC_ADDRESSES[2]}:{port}", "codec": "PCMU"}], "service": {"type": "echo"}}
    return cluster.call_api("PUT", f"/v1/calls/{call_id}", body, group=group)


def test_declaration_frees_the_prefixes_and_endpoints_of_a_stopped_group(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(FLEET_SCENARIO)
    create_call(cluster, "reused", 4000, group=1)
    create_call(cluster, "kept", 4002, group=1)
    assert "its hosts are not stopped" in declare_gone(cluster, "--hosts-are-stopped")

    for index in range(3):
        cluster.apply_fault("kill", f"relay:{index}", "--group", "1")
    with pytest.raises(AssertionError, match="claim_unavailable.*its home group 1 does not answer"):
        create_call(cluster, "refused", 4000, group=0)
    assert "pass --hosts-are-stopped" in declare_gone(cluster)
    wait_until(lambda: "Group 1 is gone" in declare_gone(cluster, "--hosts-are-stopped"), "group 1 is declared gone")
    create_call(cluster, "new", 4000, group=0)

    for index in range(3):
        cluster.apply_fault("restart", f"relay:{index}", "--group", "1")
    cluster.wait_for_standbys(group=1)
    wait_until(lambda: cluster.call_api("GET", "/v1/calls/reused", group=1)["legs"][0]["detached"],
               "the leg whose endpoint was reused is detached")
    assert not cluster.call_api("GET", "/v1/calls/kept", group=1)["legs"][0]["detached"]
    assert not cluster.call_api("GET", "/v1/calls/new", group=0)["legs"][0]["detached"]
    create_call(cluster, "later", 4004, group=1)
