"""A reload applies the keys that docs/configuration.md lists, without a restart."""

import signal

from namespace_cluster import poll_until
from namespace_groups import Scenario, receive_packets


def test_reload_revokes_and_grants_the_access_of_an_ng_source():
    with Scenario() as cluster:
        proxy_socket = cluster.open_socket(5060)

        def has_pong():
            proxy_socket.sendto(b"1 d7:command4:pinge", cluster.ng_address)
            return any(b"pong" in reply for reply in receive_packets(proxy_socket))

        def reload_sources(old_text, new_text):
            expected_count = len(cluster.read_events("event=reloaded")) + cluster.relay_count
            for index in range(cluster.relay_count):
                cluster.replace_configuration_text(index, f"allowed_sources = {old_text}",
                                                   f"allowed_sources = {new_text}")
                cluster.send_signal(index, signal.SIGHUP)
            assert poll_until(lambda: len(cluster.read_events("event=reloaded")) == expected_count, 5)

        assert poll_until(has_pong, 5)
        reload_sources('["198.51.100.128/25"]', "[]")
        assert poll_until(lambda: not has_pong(), 5)
        assert not poll_until(has_pong, 0.3)
        reload_sources("[]", f'["{cluster.client_address}"]')
        assert poll_until(has_pong, 5)
