"""A relay whose media interface is recreated, as by a driver reload."""

import struct

from namespace_cluster import poll_until
from namespace_groups import Scenario, receive_packets


def test_last_relay_restarts_and_recovers_its_calls():
    with Scenario(relay_count=2, witness_count=1) as cluster:
        media_socket = cluster.open_socket(20000)

        def create_call():
            status, body = cluster.send_to_active("PUT", "/v1/calls/call", cluster.build_call("echo", 20000))
            return status == 200 and body

        leg = poll_until(create_call, 20)["legs"][0]
        cluster.kill_relay(1)
        assert poll_until(lambda: (cluster.get_active_status() or {}).get("standbys") == [], 20)
        cluster.run_command("switch", "ip link delete relay0")
        cluster.add_link(0, "eth1", "relay0", "media")
        assert cluster.processes["relay-0"].wait(40) == 1
        cluster.start_service("relay", 0)

        address, port = leg["local"].split(":")
        sequence_numbers = iter(range(2**16))

        def exchange_packet():
            number = next(sequence_numbers)
            packet = struct.pack("!BBHII", 0x80, 0, number, number * 400, 1) + bytes(160)
            media_socket.sendto(packet, (address, int(port)))
            return receive_packets(media_socket)

        packets = poll_until(exchange_packet, 20)
        assert packets, f"no echo within 20 s of the restart: {cluster.describe_roles()}"
        assert struct.unpack_from("!I", packets[0], 8) == (leg["ssrc"],)
