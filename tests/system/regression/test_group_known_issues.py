"""Open bugs of a relay group's interfaces and operation."""

import json
import os

from known_issues import check_promise, known_issue
from lab import BIN_DIRECTORY
from namespace_cluster import poll_until
from namespace_groups import Scenario, receive_packets


def send_ng_command(cluster, command, timeout_s, **keys):
    """Returns the reply, or None after `timeout_s`."""
    ng_socket = cluster.open_socket(0)
    request = json.dumps({"command": command, "call-id": command, "from-tag": "a", **keys})
    ng_socket.sendto(f"cookie {request}".encode(), cluster.ng_address)
    replies = poll_until(lambda: receive_packets(ng_socket), timeout_s)
    return replies and json.loads(replies[0].split(b" ", 1)[1])


@known_issue("a new active holds its responses until an engine answers a probe")
def test_ng_commands_get_replies_while_no_engine_answers_the_new_active():
    with Scenario() as cluster:
        cluster.create_calls("call", 20000, 1)
        active_index = cluster.list_indexes_by_role()[0]
        cluster.set_drop_rules("iifname { engine0, engine1 }", "oifname { engine0, engine1 }")
        cluster.kill_relay(active_index)

        def has_media_outage():
            status = cluster.get_active_status()
            return status and not any(engine["up"] for engine in status["engines"])

        assert poll_until(has_media_outage, 10), cluster.describe_roles()
        assert poll_until(lambda: send_ng_command(cluster, "ping", 0.5), 10)
        address = f"IN IP4 {cluster.client_address}"
        sdp = f"v=0\r\no=- 1 1 {address}\r\nc={address}\r\nm=audio 30000 RTP/AVP 0\r\n"
        reply = poll_until(lambda: send_ng_command(cluster, "offer", 1, sdp=sdp), 5)
        assert reply and reply["result"] != "ok", reply
        check_promise(send_ng_command(cluster, "delete", 5), "no reply to delete within 5 s")


@known_issue("api.listen beyond loopback does not require api.certificate_file")
def test_token_is_not_accepted_without_tls_from_another_host():
    with Scenario() as cluster:
        status, _ = cluster.send_request(0, "GET", "/v1/status", timeout_s=10)
        check_promise(status != 200, f"{cluster.api_addresses[0]} accepted the bearer token over plain HTTP")


@known_issue("a restarted node does not know the previous secret, so it cannot read the other nodes' table")
def test_calls_survive_a_rolling_restart_with_a_replaced_secret():
    with Scenario() as cluster:
        call_ids = cluster.create_calls("call", 20000, 5)
        relay_indexes = cluster.list_indexes_by_role()
        (cluster.directory / "cluster.secret").write_text(os.urandom(16).hex())
        for index in reversed(relay_indexes):
            cluster.restart_relay(index)
            assert poll_until(lambda: cluster.get_status(index), 10)
        for index in range(cluster.engine_count):
            cluster.stop_process(f"agent-{index}")
            cluster.start_process(f"engine{index}", f"agent-{index}",
                                  f"{BIN_DIRECTORY}/pomona agent --config {cluster.directory}/agent-{index}.toml")
        assert poll_until(cluster.is_complete, 30), cluster.describe_roles()
        call_count = cluster.count_existing_calls(call_ids)
        check_promise(call_count == len(call_ids), f"{call_count} of {len(call_ids)} calls exist")
