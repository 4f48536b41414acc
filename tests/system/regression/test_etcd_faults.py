"""etcd is full, or has lost the group's record."""

import contextlib
import itertools
import struct
import subprocess

from known_issues import check_promise, known_issue
from lab import BIN_DIRECTORY
from namespace_cluster import poll_until
from namespace_groups import ETCD_OPTION, VIEW_KEY, Scenario, receive_packets


def restart_without_record(cluster, restarts_agents):
    """Raises the epoch, and then restarts all relays on an etcd without the group's record."""
    cluster.create_calls("call", 20000, 5)
    # A cold start skips 256 epochs.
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
    cluster.run_etcdctl(f"{ETCD_OPTION} del {VIEW_KEY}")
    for index in range(3):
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


def test_engines_with_a_higher_epoch_rejoin_with_their_calls():
    with Scenario(has_guard=True) as cluster:
        restart_without_record(cluster, restarts_agents=False)
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert poll_until(lambda: cluster.count_existing_calls([f"call-{number}" for number in range(5)]) == 5, 5)
        assert wait_for_echo(cluster, 10)


@known_issue("only the guard knows the epoch, and it cannot tell the relays")
def test_group_resumes_behind_a_guard_after_every_other_node_has_lost_the_epoch():
    with Scenario(has_guard=True) as cluster:
        restart_without_record(cluster, restarts_agents=True)
        check_promise(wait_for_echo(cluster, 4), "a new call has no audio after 4 s")


def test_full_etcd_is_reported_until_its_alarm_is_cleared():
    with Scenario(etcd_options="--quota-backend-bytes 500000") as cluster:
        (cluster.directory / "filler").write_text("x" * 1000000)
        with contextlib.suppress(subprocess.CalledProcessError):
            cluster.run_etcdctl(f"{ETCD_OPTION} put /filler < {cluster.directory}/filler")
        assert poll_until(lambda: not any(status["arbiter_reachable"] for status in cluster.list_statuses()), 10)
        assert poll_until(lambda: cluster.run_ctl(range(3), "switchover")[0] == 0, 10)
        cluster.run_etcdctl(f"{ETCD_OPTION} alarm disarm")
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
