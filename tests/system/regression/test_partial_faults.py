"""Faults that leave a part of the networks or of the voters working."""

import signal
import time

from namespace_cluster import poll_until
from namespace_groups import Scenario


def test_links_resume_after_a_pause_during_a_control_outage():
    with Scenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 2)
        active_index = cluster.list_indexes_by_role()[0]
        ports = "{ control0, control1, control2, agent0, agent1 }"
        cluster.set_drop_rules(f"iifname {ports} oifname {ports}")
        time.sleep(1.5)
        cluster.send_signal(active_index, signal.SIGSTOP)
        time.sleep(1.5)
        cluster.send_signal(active_index, signal.SIGCONT)
        assert poll_until(cluster.is_complete, 8), cluster.describe_roles()
        assert poll_until(lambda: cluster.count_existing_calls(call_ids) == len(call_ids), 5)


def test_active_hands_over_and_is_unhealthy_if_it_reaches_only_one_engine():
    with Scenario(engine_capacity=2) as cluster:
        cluster.create_calls("call", 20000, 2)
        index = cluster.list_indexes_by_role()[0]
        cluster.set_drop_rules(f"iifname relay{index} oifname engine1")

        def has_handed_over():
            # No engine has room for this call. Its refusal is the reason for the handover.
            cluster.send_request(index, "PUT", "/v1/calls/excess", cluster.build_call("echo", 30000))
            return (cluster.is_complete() or {}).get("unhealthy_standbys") == [f"relay-{index}"]

        assert poll_until(has_handed_over, 15)
        assert cluster.send_request(index, "GET", "/healthz")[0] == 503


def test_active_does_not_report_serving_while_all_calls_are_behind_a_silent_gateway():
    cluster = Scenario()
    cluster.sbc_prefixes = [["203.0.113.0/24"]]
    with cluster:
        for index in range(cluster.relay_count):
            cluster.replace_configuration_text(index, "[media]\n", f'[media]\ngateway = "{cluster.client_address}"\n')
            cluster.restart_relay(index)
            cluster.list_indexes_by_role()
        call = {"service": {"type": "echo"}, "legs": [{"remote": "203.0.113.1:20000", "codec": "PCMU"}]}
        assert cluster.send_to_active("PUT", "/v1/calls/routed", call)[0] == 200

        def list_active_states():
            return [(status["serving"], cluster.send_request(status["index"], "GET", "/healthz")[0])
                    for status in cluster.list_statuses() if status["role"] == "active"]

        assert poll_until(lambda: list_active_states() == [(True, 200)], 5)
        cluster.set_drop_rules("iifname sbc")
        assert poll_until(lambda: list_active_states() == [(False, 503)], 5)
        cluster.set_drop_rules()
        assert poll_until(lambda: list_active_states() == [(True, 200)], 5)


def test_relay_without_media_or_voters_reports_it():
    with Scenario() as cluster:
        cluster.create_calls("call", 20000, 1)
        cluster.set_drop_rules("iifname { relay0, relay1, relay2 }")
        assert poll_until(lambda: any(status["role"] == "active" and not status["serving"]
                                      for status in cluster.list_statuses()), 5)
        cluster.set_drop_rules()
        *other_indexes, last_index = cluster.list_indexes_by_role()
        for index in other_indexes:
            cluster.kill_relay(index)
        assert poll_until(lambda: (cluster.get_status(last_index) or {}).get("role") == "table_lost", 5)
        assert cluster.send_request(last_index, "GET", "/healthz")[0] == 503
