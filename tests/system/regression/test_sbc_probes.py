"""An SBC behind the gateway. The client namespace is both."""

import socket
import time

from namespace_cluster import enter_namespace
from namespace_groups import Scenario

SBC_ADDRESS = "203.0.113.1"
ROUND_TRIP_TIME_S = 0.4
IPV4_HEADER_SIZE = 20


class RoutedScenario(Scenario):
    def write_configuration(self, index):
        self.sbc_prefixes = [[SBC_ADDRESS]]
        super().write_configuration(index)
        self.replace_configuration_text(index, "[media]\n", f'[media]\ngateway = "{self.client_address}"\n')

    def create_routed_call(self, call_id):
        call = {"service": {"type": "echo"}, "legs": [{"remote": f"{SBC_ADDRESS}:20000", "codec": "PCMU"}]}
        assert self.send_to_active("PUT", f"/v1/calls/{call_id}", call)[0] == 200


def make_echo_reply(request):
    """Clearing the type, which is 8, adds 0x0800 to the checksum."""
    checksum = (int.from_bytes(request[2:4], "big") + 0x0800) % 0xFFFF
    return bytes(2) + checksum.to_bytes(2, "big") + request[4:]


def test_teardown_waits_for_the_delay_beyond_the_gateway():
    with RoutedScenario() as cluster:
        cluster.run_command("client", f"ip address add {SBC_ADDRESS} dev lo && sysctl net.ipv4.icmp_echo_ignore_all=1")
        with enter_namespace(cluster.client_namespace):
            responder = cluster.enter_context(socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP))
        responder.bind((SBC_ADDRESS, 0))
        cluster.create_routed_call("routed")
        time.sleep(ROUND_TRIP_TIME_S)
        responder.settimeout(1)
        # Each relay probes, and only the worker of the leg does.
        for _ in range(cluster.relay_count):
            packet, source = responder.recvfrom(1500)
            responder.sendto(make_echo_reply(packet[IPV4_HEADER_SIZE:]), source)
        time.sleep(0.1)
        start_time = time.monotonic()
        assert cluster.send_to_active("DELETE", "/v1/calls/routed")[0] == 204
        assert time.monotonic() - start_time > ROUND_TRIP_TIME_S
