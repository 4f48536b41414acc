"""The voters' disks are full, or have lost their votes and journals."""

import contextlib
import itertools
import shutil
import struct
import subprocess

from lab import BIN_DIRECTORY
from namespace_cluster import poll_until
from namespace_groups import Scenario, receive_packets


def restart_everything(cluster, restarts_agents, empties_disks):
    """Raises the epoch, and then restarts all relays."""
    cluster.create_calls("call", 20000, 5)
    for index in range(3):
        cluster.kill_relay(index)
    for index in range(3):
        cluster.start_service("relay", index)
    assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
    agent_indexes = range(cluster.engine_count if restarts_agents else 0)
    for index in range(3):
        cluster.kill_relay(index)
    for index in agent_indexes:
        cluster.stop_process(f"agent-{index}")
    for index in range(3):
        if empties_disks:
            shutil.rmtree(cluster.make_state_directory(index))
            cluster.make_state_directory(index)
        cluster.start_service("relay", index)
    for index in agent_indexes:
        command = f"{BIN_DIRECTORY}/pomona agent --config {cluster.directory}/agent-{index}.toml"
        cluster.start_process(f"engine{index}", f"agent-{index}", command)


def wait_for_echo(cluster, timeout_s):
    """Returns whether a new call carries audio within `timeout_s`."""
    media_socket = cluster.open_socket(30000)

    def has_echo():
        with contextlib.suppress(OSError):
            status, body = cluster.send_to_active("PUT", "/v1/calls/later", cluster.build_call("echo", 30000))
            if status == 200:
                address, port = body["legs"][0]["local"].split(":")
                number = next(sequence_numbers)
                packet = struct.pack("!BBHII", 0x80, 0, number, 160 * number, 1) + bytes(160)
                media_socket.sendto(packet, (address, int(port)))
        return receive_packets(media_socket)

    sequence_numbers = itertools.count()
    return poll_until(has_echo, timeout_s)


def test_group_without_any_disk_resumes_above_the_epoch_of_its_engines():
    with Scenario(has_guard=True) as cluster:
        restart_everything(cluster, restarts_agents=False, empties_disks=True)
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert cluster.send_to_active("GET", "/v1/calls")[1]["calls"] == []
        assert wait_for_echo(cluster, 10)


def test_group_resumes_behind_a_guard_after_every_other_node_has_restarted():
    with Scenario(has_guard=True) as cluster:
        restart_everything(cluster, restarts_agents=True, empties_disks=False)
        assert wait_for_echo(cluster, 4)
        assert cluster.count_existing_calls([f"call-{number}" for number in range(5)]) == 5


class SmallDiskScenario(Scenario):
    """The state directory of relay 2 is a file system of its own."""

    def start_nodes(self):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", self.make_state_directory(2)], check=True)
        self.callback(subprocess.run, ["umount", self.make_state_directory(2)], check=True)
        super().start_nodes()


def test_full_disk_is_reported_until_it_has_space_again():
    with SmallDiskScenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        cluster.kill_relay(2)
        directory = cluster.make_state_directory(2)
        for path in directory.iterdir():
            path.unlink()
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(2 << 20))
        cluster.start_service("relay", 2)
        assert poll_until(lambda: "No space" in ((cluster.get_status(2) or {}).get("disk_error") or ""), 5)
        assert cluster.run_ctl(range(3), "wait --voters 3 --timeout-s 1")[0] == 1
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
        (directory / "filler").unlink()
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert cluster.run_ctl(range(3), "switchover --to relay-2")[0] == 0
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
