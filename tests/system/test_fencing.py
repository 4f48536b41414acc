"""Takeovers on --network xdp with an ordinary switch and router: no guard, and no help from ARP."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from conftest import require_root
from kamailio import make_rtpengine_scenario
from lab import Cluster, parse_endpoint
from phone import RtpEndpoint
from scenario import run_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios/faults"


@pytest.fixture
def routed_cluster(start_cluster: Callable[..., Cluster]) -> Iterator[Cluster]:
    """Puts a Linux router that ignores gratuitous ARP between the client namespace and the media network."""
    cluster = start_cluster(make_rtpengine_scenario(2, 10), network="xdp", has_client=True)
    client, address = cluster.client_namespace, cluster.description["client_address"]
    router = f"{client}-router"
    subprocess.run(["ip", "netns", "add", router], check=True)
    try:
        subprocess.run(["ip", "netns", "exec", router, "bash", "-ec", f"""
            ip -n {client} link set eth0 netns {router}
            ip link add inside up type veth peer name eth0 netns {client}
            ip address add 198.18.0.250/15 dev eth0
            ip link set eth0 up
            ip route add {address} dev inside
            sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.eth0.proxy_arp=1 net.ipv4.neigh.eth0.proxy_delay=0 \\
                net.ipv4.conf.eth0.drop_gratuitous_arp=1
            ip netns exec {client} ethtool --offload eth0 tx off
            ip -n {client} address add {address} dev eth0
            ip -n {client} link set eth0 up
            ip -n {client} route add 198.18.0.0/15 via 198.18.0.250 dev eth0 onlink"""], check=True)
        yield cluster
    finally:
        subprocess.run(["ip", "netns", "delete", router], check=True)


def test_audio_resumes_behind_a_router_that_ignores_announcements(routed_cluster: Cluster) -> None:
    endpoint = RtpEndpoint(routed_cluster)
    leg = {"remote": "%s:%d" % endpoint.socket.getsockname(), "codec": "PCMU"}
    call = routed_cluster.call_api("PUT", "/v1/calls/routed", {"service": {"type": "echo"}, "legs": [leg]})
    endpoint.relay_endpoint = parse_endpoint(call["legs"][0]["local"])
    assert endpoint.is_heard_by(endpoint)
    # A relay that has restarted must not take the router's frames back.
    for action in ("restart", "switchover", "kill"):
        routed_cluster.apply_fault(action, "active")
        for _ in range(40):
            start_time = time.monotonic()
            assert endpoint.is_heard_by(endpoint)
            assert time.monotonic() - start_time < 0.5
        if action != "kill":
            routed_cluster.wait_for_standbys()


def test_paused_active_delivers_nothing_to_reused_ports(tmp_path: Path) -> None:
    require_root("--network xdp")
    report = run_scenario(Path(shutil.copy(SCENARIO_DIRECTORY / "pauses_with_port_reuse.toml", tmp_path)),
                          "--network", "xdp")
    assert all(fault["affected_streams"] > 0 for fault in report["faults"])
