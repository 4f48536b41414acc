"""Follows the secret rotation of docs/runbook.md on relays, witnesses and agents that carry calls."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from kamailio import make_rtpengine_scenario
from lab import Cluster, wait_until
from ng_client import NgCall
from rtp import Format, RtpSource, exchange_packets

ROTATION_STEPS = ['secret_file = "cluster.secret"\naccepted_secret_file = "next.secret"\n',
                  'secret_file = "next.secret"\naccepted_secret_file = "cluster.secret"\n',
                  'secret_file = "next.secret"\n']
AUDIO_DURATION_S = 9


def reload_node(cluster: Cluster, node: Any, secret_keys: str) -> str:
    """Replaces the node's secret keys, and returns the line that it logs about the reload."""
    def list_reload_lines() -> list[str]:
        return re.findall(r"event=\w*reload.*", (cluster.state_directory / f"logs/{node['name']}.log").read_text())

    path = cluster.state_directory / f"{node['name']}.toml"
    path.write_text(secret_keys + re.sub(r"(?m)^\w*secret_file = .*\n", "", path.read_text()))
    line_count = len(list_reload_lines())
    # The pid in an engine's description is rtpengine's, not the agent's.
    os.kill(int(subprocess.check_output(["pgrep", "--full", f"config {path}$"])), signal.SIGHUP)
    wait_until(lambda: len(list_reload_lines()) > line_count, f"{node['name']} has reloaded")
    return list_reload_lines()[-1]


def test_rotation_loses_no_packet_and_refuses_no_call(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(make_rtpengine_scenario(3, 300), network="xdp", has_client=True)
    (cluster.state_directory / "next.secret").write_text(os.urandom(32).hex() + "\n")
    nodes = [node for key in ("relays", "witnesses", "engines") for node in cluster.description.get(key, [])]
    for node in nodes:
        assert "first load it as accepted_secret_file" in reload_node(cluster, node, ROTATION_STEPS[-1])

    def start_call() -> NgCall:
        call = NgCall(cluster)
        call.send_sdp("offer", "ab")
        call.send_sdp("answer", "ab")
        return call

    def rotate_secret() -> None:
        deadline = time.monotonic() + AUDIO_DURATION_S - 0.5
        for secret_keys in ROTATION_STEPS:
            for node in nodes:
                assert "secret_id=" in reload_node(cluster, node, secret_keys)
                start_call()
                time.sleep(0.07)
        assert time.monotonic() < deadline, "the audio did not cover the rotation"

    calls = [start_call() for _ in range(20)]
    sources = {party: RtpSource() for call in calls for party in call.parties.values()}
    for source in sources.values():
        source.add_audio(Format(0, "PCMU"), 1000 * AUDIO_DURATION_S)
    failovers = cluster.get_status()["failovers"]
    received = exchange_packets({party: source.packets for party, source in sources.items()}, [(0.2, rotate_secret)])

    for call in calls:
        for sender, receiver in "ab", "ba":
            expected_payloads = [packet.payload for packet in sources[call.parties[sender]].packets]
            assert [packet.payload for packet in received[call.parties[receiver]]] == expected_payloads
    assert cluster.get_status()["failovers"] == failovers
    cluster.apply_fault("restart", "active")
    calls[0].check_audio("ab")
    start_call().check_audio("ab")
