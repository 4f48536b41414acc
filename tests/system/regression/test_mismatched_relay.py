"""A relay whose configuration differs from its group's costs no call."""

import os

from namespace_cluster import poll_until
from namespace_groups import Scenario


def test_recover_on_a_relay_with_another_secret_is_refused():
    with Scenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        index = cluster.list_indexes_by_role()[-1]
        (cluster.directory / "other.secret").write_text(os.urandom(16).hex())
        (cluster.directory / "other.secret").chmod(0o600)
        cluster.replace_configuration_text(index, "cluster.secret", "other.secret")
        cluster.restart_relay(index)
        assert poll_until(lambda: (cluster.get_status(index) or {}).get("role") == "table_lost", 10)
        exit_status, output = cluster.run_ctl([index], "recover --yes")
        assert exit_status == 1 and "is healthy" in output, output
        status, body = cluster.send_request(index, "POST", "/v1/recover")
        assert status == 409 and "cluster secret" in str(body), body
        assert poll_until(lambda: cluster.count_existing_calls(call_ids) == len(call_ids), 5)


def test_address_count_changes_only_once_all_relays_agree():
    with Scenario(relay_config={"virtual_endpoints": "address_count = 1"}) as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        for index in range(3):
            cluster.replace_configuration_text(index, "address_count = 1", "address_count = 2")
        *other_indexes, first_index = cluster.list_indexes_by_role()
        cluster.restart_relay(first_index)
        assert poll_until(lambda: cluster.read_events(f"[virtual_endpoints] of relay-{first_index}"), 10)
        assert poll_until(lambda: (cluster.get_status(first_index) or {}).get("role") == "table_lost", 10)
        for index in reversed(other_indexes):
            cluster.restart_relay(index)
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert poll_until(lambda: cluster.count_existing_calls(call_ids) == len(call_ids), 5)


def test_change_of_first_port_is_refused_until_the_calls_have_ended():
    def restart_relays(previous_port, port):
        for index in range(3):
            cluster.replace_configuration_text(index, f"first_port = {previous_port}", f"first_port = {port}")
            cluster.kill_relay(index)
        for index in range(3):
            cluster.start_service("relay", index)

    with Scenario(relay_config={"virtual_endpoints": "first_port = 16384"}) as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        restart_relays(16384, 8192)
        for index in range(3):
            assert cluster.processes[f"relay-{index}"].wait(10) != 0
            assert "the journal has 5 calls" in (cluster.directory / f"logs/relay-{index}.log").read_text()
        restart_relays(8192, 16384)
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert cluster.count_existing_calls(call_ids) == len(call_ids)

        for call_id in call_ids:
            exit_status, output = cluster.run_ctl(range(3), f"calls delete {call_id}")
            assert exit_status == 0, output
        restart_relays(16384, 8192)
        assert poll_until(cluster.is_complete, 15), cluster.describe_roles()
        assert cluster.count_existing_calls(call_ids) == 0
        cluster.create_calls("later", 30000, 1)
