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
from phone import RtpEndpoint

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


def test_client_learns_of_a_call_that_rtpengine_refuses(
        cluster: Cluster, start_process: Callable[..., subprocess.Popen[str]]) -> None:
    events_path = cluster.state_directory / "events.txt"
    with events_path.open("a") as output:
        for relay in cluster.description["relays"]:
            start_process(["curl", "--silent", "--no-buffer", "--dump-header", "-", "--noproxy", "*", "--oauth2-bearer",
                           cluster.description["api_token"], relay["api_url"] + "/v1/events"], stdout=output)
    wait_until(lambda: events_path.read_text().count("200 OK") == 3, "the event streams are open")
    # Debian's rtpengine cannot encode AMR-WB.
    call = create_call(cluster, "bridge", {RtpEndpoint(cluster): {}, RtpEndpoint(cluster): {"codec": "AMR-WB"}})
    wait_until(lambda: call["id"] in events_path.read_text(), "an event names the call")
    assert "event: call_failed" in events_path.read_text()
    assert "cannot transcode" in events_path.read_text()
    # The agent retries every second, and the call must not circle the pool.
    time.sleep(2.5)
    assert [events_path.read_text().count(text) for text in ("session_failure", "event: call_failed")] == [1, 1]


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


def test_zombie_delivers_nothing_stale_to_a_host_whose_cache_names_it(cluster: Cluster) -> None:
    """The client's cache names the paused relay until after it has resumed, and then follows the announcements."""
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
    zombie_mac = get_cached_mac(cluster, address)
    subprocess.run(cluster.make_client_command(
        "nft", "add table arp stale; add chain arp stale input { type filter hook input priority 0; }; "
        f"add rule arp stale input arp saddr ip {address} drop"), check=True)
    cluster.apply_fault("pause", "active", "--duration-s", "3")
    exchange_audio(3.5)
    assert get_cached_mac(cluster, address) == zombie_mac
    first_fresh_number = endpoint.sequence_number
    subprocess.run(cluster.make_client_command("nft", "delete table arp stale"), check=True)
    exchange_audio(0.5)
    assert get_cached_mac(cluster, address) != zombie_mac
    assert received_numbers == sorted(set(received_numbers))
    assert received_numbers[-1] >= first_fresh_number


def test_active_corrects_an_announcement_from_the_previous_active(cluster: Cluster) -> None:
    """keepalived issue 166."""
    endpoint = RtpEndpoint(cluster)
    address, _ = parse_endpoint(create_call(cluster, "echo", {endpoint: {}})["legs"][0]["local"])
    assert endpoint.is_heard_by(endpoint)
    previous_mac = bytes.fromhex(get_cached_mac(cluster, address).replace(":", ""))
    cluster.apply_fault("pause", "active")
    assert endpoint.is_heard_by(endpoint)
    active_mac = get_cached_mac(cluster, address)

    # A frame that the bridge itself sends does not pass the guard.
    with (open_socket(f"/proc/{cluster.list_pids()[0]}/ns/net", socket.AF_PACKET, socket.SOCK_DGRAM) as sender,
          open_socket(f"/run/netns/{cluster.client_namespace}", socket.AF_NETLINK, socket.SOCK_RAW) as monitor):
        monitor.bind((0, RTMGRP_NEIGH))
        announcement = struct.pack("!HHBBH6s4s6x4s", 1, 0x0800, 6, 4, 1, previous_mac, *[socket.inet_aton(address)] * 2)
        sender.sendto(announcement, (BRIDGE_NAME, 0x0806, 0, 0, b"\xff" * 6))
        wait_until(lambda: select.select([monitor], [], [], 0)[0] and previous_mac in monitor.recv(4096),
                   "the client's cache has accepted the announcement")
    wait_until(lambda: get_cached_mac(cluster, address) == active_mac, "the cache names the active", timeout_s=0.2)
    assert endpoint.is_heard_by(endpoint)


def test_scenario_that_veth_cannot_carry_is_scaled(start_cluster: Callable[..., Cluster]) -> None:
    scenario = "[cluster]\nengines = 4\nengine_capacity = 50000\n[traffic]\ncalls = 100000\nsetups_per_s = 0\n"
    assert start_cluster(scenario, network="xdp").get_status()["call_count"] == 500
