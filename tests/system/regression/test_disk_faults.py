"""The voters' disks are full, or have lost their votes and journals."""

import contextlib
import itertools
import shutil
import struct

from echo_client import EchoClient, count_violations, get_worst_gap_ms, list_violations
from lab import BIN_DIRECTORY
from namespace_cluster import fill_directory, poll_until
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
        self.limit_directory(self.make_state_directory(2))
        super().start_nodes()


def test_full_disk_is_reported_until_it_has_space_again():
    with SmallDiskScenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        cluster.kill_relay(2)
        directory = cluster.make_state_directory(2)
        for path in directory.glob("group-*"):
            path.unlink()
        filler_path = fill_directory(directory)
        cluster.start_service("relay", 2)
        assert poll_until(lambda: "No space" in ((cluster.get_status(2) or {}).get("disk_error") or ""), 5)
        assert cluster.run_ctl(range(3), "wait --voters 3 --timeout-s 1")[0] == 1
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
        filler_path.unlink()
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert cluster.run_ctl(range(3), "switchover --to relay-2")[0] == 0
        assert cluster.count_existing_calls(call_ids) == len(call_ids)


class SmallRuntimeDirectoryScenario(Scenario):
    def get_runtime_directory(self, index):
        return self.directory / f"run-{index}"

    def start_nodes(self):
        for index in range(self.relay_count):
            self.limit_directory(self.get_runtime_directory(index))
        super().start_nodes()

    def write_configuration(self, index):
        super().write_configuration(index)
        self.replace_configuration_text(index, "secret_file", f'runtime_directory = "run-{index}"\nsecret_file')


def test_active_with_a_full_runtime_directory_hands_over_and_loses_no_call():
    with SmallRuntimeDirectoryScenario() as cluster:
        index = cluster.list_indexes_by_role()[0]
        with EchoClient(cluster, slot_count=5) as client:
            assert client.create_calls() == 0
            filler_path = fill_directory(cluster.get_runtime_directory(index))
            # These entries exceed what the journal's last page has left.
            call_ids = [number for number in range(60) if cluster.send_to_active(
                "PUT", f"/v1/calls/{number}", cluster.build_call("echo", 30000 + 2 * number))[0] == 200]
            assert poll_until(lambda: (cluster.get_active_status() or {}).get("index") not in (None, index), 5)
            assert f"cannot write {filler_path.parent}" in cluster.get_status(index)["disk_error"]
            call_ids += cluster.create_calls("later", 31000, 1)
            filler_path.unlink()
            assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        streams = client.read_streams()
        assert count_violations(list_violations(client, streams)) == {}
        assert get_worst_gap_ms(client.list_gaps(streams), client.start_time, client.end_time) < 500

        assert cluster.run_ctl(range(3), f"switchover --to relay-{index}")[0] == 0
        assert cluster.count_existing_calls(call_ids) == len(call_ids)
