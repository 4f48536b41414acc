"""A takeover while no engine is reachable on the media network."""

import json

from namespace_cluster import poll_until
from namespace_groups import Scenario, receive_packets


def send_ng_command(cluster, command, timeout_s, **keys):
    """Returns the reply, or None after `timeout_s`."""
    ng_socket = cluster.open_socket(0)
    request = json.dumps({"command": command, "call-id": command, "from-tag": "a", **keys})
    ng_socket.sendto(f"cookie {request}".encode(), cluster.ng_address)
    replies = poll_until(lambda: receive_packets(ng_socket), timeout_s)
    return replies and json.loads(replies[0].split(b" ", 1)[1])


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
        reply = poll_until(lambda: send_ng_command(cluster, "offer", 1, sdp=sdp, flags=["route=engine"]), 5)
        assert reply and reply["result"] != "ok", reply
        assert poll_until(lambda: send_ng_command(cluster, "delete", 1), 5), "no reply to delete within 5 s"
