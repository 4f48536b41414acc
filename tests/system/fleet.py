"""Two groups behind one Kamailio, and four SBC addresses in a lab's client namespace."""

import subprocess
from pathlib import Path

from kamailio import CONFIG_PATH, EXAMPLE_DIRECTORY
from lab import IDLE_SCENARIO, Cluster

FLEET_SCENARIO = IDLE_SCENARIO.replace("[cluster]", "[cluster]\ngroups = 2")
GROUPS = (0, 1)
# The home of the first two is group 0.
SBC_ADDRESSES = ["198.18.0.11", "198.18.0.12", "198.19.15.1", "198.19.15.2"]


def add_sbc_addresses(cluster: Cluster) -> None:
    for address in SBC_ADDRESSES:
        subprocess.run(cluster.make_client_command("ip", "address", "add", f"{address}/15", "dev", "eth0"), check=True)


def write_fleet_config(cluster: Cluster, groups: str | None) -> Path:
    """Adds the lines of docs/kamailio.md to the example. Without `groups`, it knows only group 0."""
    lines = [f'include_file "{EXAMPLE_DIRECTORY}/pomona.cfg"']
    if groups is not None:
        lines = [f'#!define POMONA_GROUPS "{groups}"', *lines,
                 'modparam("rtpengine", "rtpengine_sock", "1 == udp:198.18.2.1:2223")']
    path = cluster.state_directory / "kamailio.cfg"
    path.write_text(CONFIG_PATH.read_text().replace('include_file "pomona.cfg"', "\n".join(lines)))
    return path


def list_call_ids(cluster: Cluster, group: int) -> set[str]:
    return {call["id"] for call in cluster.call_api("GET", "/v1/calls?limit=1000", group=group)["calls"]}
