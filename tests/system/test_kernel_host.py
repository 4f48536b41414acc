"""Calls of the HTTP API whose SBC is a Linux host, with its own ARP cache, on --network xdp."""

import resource
import select
import socket
import struct
import subprocess
import time
import uuid
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any

import pytest

from kamailio import make_rtpengine_scenario
from lab import Cluster, call_in_namespace, get_process_state, open_socket, parse_endpoint, wait_until
from rtp import RtpEndpoint

BRIDGE_NAME = "media"
RTMGRP_NEIGH = 4
ENGINE_CAPACITY = 10
# The RTP ports of each rtpengine in the lab.
RTPENGINE_PORTS = range(3000, 32001, 2)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(make_rtpengine_scenario(2, ENGINE_CAPACITY), network="xdp", has_client=True)


def create_call(cluster: Cluster, service: str, legs: dict[RtpEndpoint, dict[str, object]]) -> Any:
    call = cluster.call_api("PUT", f"/v1/calls/{uuid.uuid4().hex}", {"service": {"type": service}, "legs": [
        {"remote": "%s:%d" % endpoint.socket.getsockname(), "codec": "PCMU"} | keys
        for endpoint, keys in legs.items()]})
    for endpoint, leg in zip(legs, call["legs"]):
        endpoint.relay_endpoint = parse_endpoint(leg["local"])
    return call


def get_cached_mac(cluster: Cluster, address: str) -> str:
    words = subprocess.check_output(cluster.make_client_command("ip", "neighbor", "show", address), text=True).split()
    return words[words.index("lladdr") + 1]


def test_echo_survives_an_engine_crash(cluster: Cluster) -> None:
    endpoint = RtpEndpoint(cluster)
    call = create_call(cluster, "echo", {endpoint: {}})
    assert endpoint.is_heard_by(endpoint)
    cluster.apply_fault("kill", call["engine"].replace("-", ":"))
    assert endpoint.is_heard_by(endpoint)


def test_call_survives_a_mac_change_on_all_relays_at_once(cluster: Cluster) -> None:
    endpoint = RtpEndpoint(cluster)
    create_call(cluster, "echo", {endpoint: {}})
    assert endpoint.is_heard_by(endpoint)
    pids: dict[int, int] = {}
    for index, relay in enumerate(cluster.description["relays"]):
        pids[index] = relay["pid"]
        subprocess.run(["nsenter", "--net", "--target", str(relay["pid"]), "ip", "link", "set", relay["name"],
                        "address", f"02:99:00:00:00:0{index}"], check=True)
    while pids:
        wait_until(lambda: "Z" in map(get_process_state, pids.values()), "a relay has exited")
        index = next(index for index, pid in pids.items() if get_process_state(pid) == "Z")
        cluster.apply_fault("restart", f"relay:{index}")
        del pids[index]

    def have_relays_rejoined() -> bool:
        try:
            return len(cluster.get_status()["standbys"]) == 2
        except AssertionError as error:
            # These codes mean that the relay that was restarted last does not listen yet.
            if not any(f"curl: ({code})" in str(error) for code in (7, 52, 56)):
                raise
            return False

    wait_until(have_relays_rejoined, "all relays have rejoined")
    assert endpoint.is_heard_by(endpoint)


def occupy_rtpengine_ports(cluster: Cluster, engine_index: int, stack: ExitStack) -> None:
    def bind_sockets() -> None:
        for port in RTPENGINE_PORTS:
            with suppress(OSError):
                stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((f"127.1.0.{1 + engine_index}", port))

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    call_in_namespace(f"/proc/{cluster.description['engines'][engine_index]['pid']}/ns/net", bind_sockets)


def test_calls_move_off_an_rtpengine_without_ports_and_new_ones_are_refused(cluster: Cluster) -> None:
    def get_total_quota() -> int:
        return sum(engine["quota"] for engine in cluster.call_api("GET", "/v1/engines")["engines"])

    endpoints = [RtpEndpoint(cluster) for _ in range(ENGINE_CAPACITY)]
    with ExitStack() as stack:
        occupy_rtpengine_ports(cluster, 0, stack)
        for endpoint in endpoints:
            create_call(cluster, "echo", {endpoint: {}})
            assert endpoint.is_heard_by(endpoint)
        assert get_total_quota() == ENGINE_CAPACITY
        with pytest.raises(AssertionError, match="no_capacity"):
            create_call(cluster, "echo", {RtpEndpoint(cluster): {}})
    wait_until(lambda: get_total_quota() == 2 * ENGINE_CAPACITY, "the agent has restored its quota")


@pytest.mark.parametrize("shares_endpoint", [False, True])
def test_two_calls_that_name_one_endpoint(cluster: Cluster, shares_endpoint: bool) -> None:
    """OpenSIPS issue 1420. is_heard_by also checks the relay port that each packet comes from."""
    shared, older_peer, newer_peer = (RtpEndpoint(cluster) for _ in range(3))
    older_call, _ = (create_call(cluster, "bridge", {shared: {"shares_endpoint": shares_endpoint}, peer: {}})
                     for peer in (older_peer, newer_peer))
    assert newer_peer.is_heard_by(shared)
    assert not shared.is_heard_by(older_peer)
    shared.receive_audio()
    shared.relay_endpoint = parse_endpoint(older_call["legs"][0]["local"])
    assert older_peer.is_heard_by(shared) == shares_endpoint
    assert shared.is_heard_by(older_peer) == shares_endpoint


def test_zombie_delivers_nothing_stale_to_a_host_that_ignores_announcements(cluster: Cluster) -> None:
    """The client's cache never changes, and its audio continues through the pause and the zombie's return."""
    endpoint = RtpEndpoint(cluster)
    address, _ = parse_endpoint(create_call(cluster, "echo", {endpoint: {}})["legs"][0]["local"])
    received_numbers: list[int] = []

    def exchange_audio(duration_s: float) -> None:
        for _ in range(round(duration_s / 0.02)):
            endpoint.send_audio(endpoint.sequence_number.to_bytes(160, "big"))
            time.sleep(0.02)
            for payload in endpoint.receive_audio():
                received_numbers.append(int.from_bytes(payload, "big"))
                assert (endpoint.sequence_number - received_numbers[-1]) * 0.02 < 0.5, "the packet is stale"

    exchange_audio(0.5)
    virtual_mac = get_cached_mac(cluster, address)
    subprocess.run(cluster.make_client_command(
        "nft", "add table arp stale; add chain arp stale input { type filter hook input priority 0; }; "
        f"add rule arp stale input arp saddr ip {address} drop"), check=True)
    cluster.apply_fault("pause", "active", "--duration-s", "3")
    exchange_audio(3.5)
    assert len(received_numbers) >= endpoint.sequence_number - 0.5 / 0.02
    first_fresh_number = endpoint.sequence_number
    exchange_audio(0.5)
    assert get_cached_mac(cluster, address) == virtual_mac
    assert received_numbers == sorted(set(received_numbers))
    assert received_numbers[-1] >= first_fresh_number


def test_active_corrects_an_announcement_from_another_host(cluster: Cluster) -> None:
    """keepalived issue 166."""
    endpoint = RtpEndpoint(cluster)
    address, _ = parse_endpoint(create_call(cluster, "echo", {endpoint: {}})["legs"][0]["local"])
    assert endpoint.is_heard_by(endpoint)
    rival_mac = bytes.fromhex("029900000001")
    active_mac = get_cached_mac(cluster, address)

    # A frame that the bridge itself sends does not pass the guard.
    with (open_socket(f"/proc/{cluster.list_pids()[0]}/ns/net", socket.AF_PACKET, socket.SOCK_DGRAM) as sender,
          open_socket(f"/run/netns/{cluster.client_namespace}", socket.AF_NETLINK, socket.SOCK_RAW) as monitor):
        monitor.bind((0, RTMGRP_NEIGH))
        announcement = struct.pack("!HHBBH6s4s6x4s", 1, 0x0800, 6, 4, 1, rival_mac, *[socket.inet_aton(address)] * 2)
        sender.sendto(announcement, (BRIDGE_NAME, 0x0806, 0, 0, b"\xff" * 6))
        wait_until(lambda: select.select([monitor], [], [], 0)[0] and rival_mac in monitor.recv(4096),
                   "the client's cache has accepted the announcement")
    wait_until(lambda: get_cached_mac(cluster, address) == active_mac, "the cache names the active", timeout_s=0.2)
    assert endpoint.is_heard_by(endpoint)


def test_scenario_that_veth_cannot_carry_is_scaled(start_cluster: Callable[..., Cluster]) -> None:
    scenario = "[cluster]\nengines = 4\nengine_capacity = 50000\n[traffic]\ncalls = 100000\nsetups_per_s = 0\n"
    assert start_cluster(scenario, network="xdp").get_status()["call_count"] == 500
