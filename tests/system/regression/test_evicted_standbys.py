"""An active that loses its standbys and then crashes loses no call."""

import signal
import time

from echo_client import EchoClient, count_violations, get_worst_gap_ms, list_violations
from namespace_cluster import poll_until
from namespace_groups import Scenario, list_partition_rules


def test_calls_survive_a_crash_while_both_standbys_are_paused():
    with Scenario() as cluster:
        active_index, *standby_indexes = cluster.list_indexes_by_role()
        with EchoClient(cluster, slot_count=20) as client:
            assert client.create_calls() == 0
            time.sleep(0.5)
            for index in standby_indexes:
                cluster.send_signal(index, signal.SIGSTOP)
            time.sleep(0.08)
            cluster.kill_relay(active_index)
            time.sleep(0.02)
            for index in standby_indexes:
                cluster.send_signal(index, signal.SIGCONT)
            time.sleep(2)
            assert len(client.read_calls()) == 20
        streams = client.read_streams()
        assert count_violations(list_violations(client, streams)) == {}
        assert get_worst_gap_ms(client.list_gaps(streams), client.end_time - 0.5, client.end_time) < 500


def test_witnesses_get_the_log_on_the_media_network():
    with Scenario(relay_count=2, witness_count=1) as cluster:
        active_index, standby_index = cluster.list_indexes_by_role()
        assert poll_until(lambda: all(voter["listed"] for voter in cluster.get_active_status()["voters"]), 5)
        cluster.kill_relay(standby_index)
        cluster.set_drop_rules(*list_partition_rules(active_index, ["agent0"]))
        call_ids = cluster.create_calls("before-timeout", 20000, 5)
        # The TCP connection times out after 1 s.
        time.sleep(1.5)
        call_ids += cluster.create_calls("after-timeout", 21000, 5)

        cluster.kill_relay(active_index)
        cluster.start_service("relay", standby_index)
        assert poll_until(lambda: cluster.count_existing_calls(call_ids) == len(call_ids), 5)
