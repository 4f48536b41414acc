"""Behavior of NICs, hypervisors and fabrics, modeled on a Linux bridge and veth pairs."""

import itertools
import time

import pytest
from echo_client import EchoClient, get_worst_gap_ms, list_violations
from namespace_cluster import Deployment, poll_until

VIRTUAL_MAC = "02:56:c6:33:64:40"
# A deleted call's identifier cannot be used again at once.
CALL_NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def cluster():
    with Deployment() as deployment:
        yield deployment


def measure_worst_gap_ms(cluster, apply_fault):
    """Returns the longest interruption of ten echo calls, from just before `apply_fault()` until 1.5 s after it."""
    assert poll_until(cluster.is_complete, 20)
    with EchoClient(cluster, 10) as client:
        client.call_numbers = CALL_NUMBERS
        assert client.create_calls() == 0
        time.sleep(0.5)
        start_time = time.time()
        apply_fault()
        time.sleep(1.5)
        end_time = time.time()
        client.delete_calls()
    streams = client.read_streams()
    assert not list_violations(client, streams)
    assert all(stream[-1].time > end_time - 0.5 for stream in streams)
    return get_worst_gap_ms(client.list_gaps(streams), start_time, end_time)


def read_log(cluster, index):
    return (cluster.directory / f"logs/relay-{index}.log").read_text()


def test_only_the_active_registers_the_virtual_mac(cluster):
    """An embedded switch keeps the frames for a registered address from the wire, and so from the active."""

    def is_registered_by_the_active_alone():
        indexes = [index for index in range(3) if VIRTUAL_MAC in cluster.run_command(index, "bridge fdb show dev eth1")]
        return indexes == [cluster.get_active_status()["index"]]

    assert poll_until(is_registered_by_the_active_alone, 2)
    previous_index = cluster.get_active_status()["index"]
    cluster.send_requests(previous_index, [("POST", "/v1/switchover", "")])
    assert poll_until(lambda: (status := cluster.is_complete()) and status["index"] != previous_index, 10)
    assert poll_until(is_registered_by_the_active_alone, 2)


def test_audio_passes_from_a_sender_that_leaves_its_checksums_to_offload(cluster):
    assert measure_worst_gap_ms(cluster, lambda: cluster.run_command("client", "ethtool --offload eth0 tx on")) < 500
    cluster.run_command("client", "ethtool --offload eth0 tx off")


def test_active_hands_over_when_the_kernel_reports_the_loss_of_its_carrier(cluster):
    index = poll_until(cluster.is_complete, 20)["index"]
    log_size = len(read_log(cluster, index))
    assert measure_worst_gap_ms(cluster, lambda: cluster.run_command("switch", f"ip link set relay{index} down")) < 500
    cluster.run_command("switch", f"ip link set relay{index} up")
    # Silent probes alone lead to the cause link_silent, while the switch floods every call.
    assert "event=handover cause=no_media" in read_log(cluster, index)[log_size:]


def test_takeover_meets_its_deadline_although_the_fabric_has_frozen_the_virtual_mac(cluster):
    index = poll_until(cluster.is_complete, 20)["index"]
    entry = f"{VIRTUAL_MAC} dev relay{index} master"

    def freeze_and_crash():
        cluster.run_command("switch", f"bridge fdb replace {entry} static sticky")
        cluster.crash_services(index, ["relay"])

    assert measure_worst_gap_ms(cluster, freeze_and_crash) < 500
    successor_index = cluster.get_active_status()["index"]
    assert poll_until(lambda: "event=virtual_mac_frozen" in read_log(cluster, successor_index), 3)

    cluster.restart_services(index, ["relay"])
    assert measure_worst_gap_ms(cluster, lambda: cluster.run_command("switch", f"bridge fdb del {entry}")) < 500
    assert poll_until(lambda: "event=virtual_mac_restored" in read_log(cluster, successor_index), 3)
