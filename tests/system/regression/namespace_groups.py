"""Relay groups of any size in network namespaces, with each engine on a host of its own."""

import collections
import contextlib
import http.client
import json
import os
import socket
import subprocess
import time

from lab import BIN_DIRECTORY
from namespace_cluster import Deployment, enter_namespace, poll_until


class Groups(Deployment):
    """Host N runs relay N, which belongs to group N // relay_count. Its switch ports are controlN and relayN.
    Witness N runs on the host of engine N.

    `relay_config` maps a TOML table name to additional lines. The client has the SBC addresses 198.51.100.130 and .194.
    """

    ng_address, second_client_address = ("198.51.100.64", 2223), "198.51.100.194"

    def __init__(
        self,
        relay_count=3,
        group_count=1,
        engine_count=2,
        has_guard=False,
        engine_capacity=200,
        relay_config=None,
        worker_count=1,
        witness_count=0,
    ):
        super().__init__(has_guard, engine_capacity)
        self.witness_count = witness_count
        self.relay_count, self.group_count, self.engine_count, self.worker_count = (
            relay_count,
            group_count,
            engine_count,
            worker_count,
        )
        self.relay_config = collections.defaultdict(str, relay_config or {})
        self.api_addresses = [(f"192.0.2.{10 + index}", 8400) for index in range(relay_count * group_count)]
        self.sbc_prefixes = [["198.51.100.128/26"], ["198.51.100.192/26"]][:group_count]

    def list_members(self, group):
        return range(group * self.relay_count, (group + 1) * self.relay_count)

    def get_active_status(self, group=0):
        statuses = filter(None, map(self.get_status, self.list_members(group)))
        return max(
            (status for status in statuses if status["serving"]), key=lambda status: status["epoch"], default=None
        )

    def is_complete(self):
        statuses = [self.get_active_status(group) for group in range(self.group_count)]
        return (
            all(
                status
                and len(status["standbys"]) == self.relay_count - 1
                and all(voter["state"] == "voting" for voter in status["voters"])
                and sum(engine["up"] and engine["quota"] > 0 for engine in status["engines"]) == self.engine_count
                for status in statuses
            )
            and statuses[0]
        )

    def start_nodes(self):
        self.client_namespace = self.api_namespace = f"{self.prefix}-client"
        (self.directory / "logs").mkdir()
        relays, engines = range(len(self.api_addresses)), range(self.engine_count)
        for machine in "switch", "client", *relays, *(f"engine{index}" for index in engines):
            subprocess.run(["ip", "netns", "add", f"{self.prefix}-{machine}"], check=True)
            self.callback(subprocess.run, ["ip", "netns", "delete", f"{self.prefix}-{machine}"])
            self.run_command(
                machine,
                (
                    "ip link set lo up && sysctl --ignore net.ipv4.conf.all.arp_ignore=1"
                    " net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-iptables=0"
                ),
            )
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        self.run_command("switch", "ip link add control up type bridge && ip link add media up type bridge")
        self.run_command(
            "switch",
            [
                "nft",
                "add table bridge faults; add chain bridge faults forward { type filter hook forward priority 0; }",
            ],
        )
        self.add_link("client", "eth1", "admin", "control", "192.0.2.3")
        self.add_link("client", "eth0", "sbc", "media", self.client_address)
        self.run_command("client", f"ip address add {self.second_client_address}/24 dev eth0")
        for name, text in ("api.token", self.api_token), ("cluster.secret", os.urandom(16).hex()):
            (self.directory / name).write_text(text)
            (self.directory / name).chmod(0o600)
        for index in relays:
            self.add_link(index, "eth0", f"control{index}", "control", self.api_addresses[index][0])
            queues = f"numrxqueues {self.worker_count} numtxqueues {self.worker_count}"
            self.run_command(
                "switch",
                (
                    f"ip link add relay{index} {queues} type veth peer name eth1 {queues} netns"
                    f" {self.prefix}-{index} && ip link set relay{index} master media up"
                ),
            )
            self.run_command(index, "ethtool --offload eth1 tx off && ip link set eth1 up")
            self.write_configuration(index)
        if self.has_guard:
            (self.directory / "guard.toml").write_text(
                'secret_file = "cluster.secret"\n'
                f'state_file = "guard-state.toml"\ninterfaces = {json.dumps([f"relay{index}" for index in relays])}\n'
                + "".join(
                    f'[[groups]]\nid = {group}\nfirst_address = "198.51.100.{64 + 32 * group}"\n'
                    for group in range(self.group_count)
                )
            )
            self.start_process("switch", "guard", f"{BIN_DIRECTORY}/pomona guard --config {self.directory}/guard.toml")
        for index in engines:
            self.add_link(f"engine{index}", "eth0", f"agent{index}", "control", f"192.0.2.3{index}")
            self.add_link(f"engine{index}", "eth2", f"engine{index}", "media", f"198.51.100.3{index}")
            (self.directory / f"agent-{index}.toml").write_text(
                f'name = "engine-{index}"\nmedia_address = "198.51.100.3{index}"\ncapacity ='
                f' {self.engine_capacity}\nsecret_file = "cluster.secret"\n'
                + "".join(
                    f"[[groups]]\nid = {group}\nrelays ="
                    f" {json.dumps([f'{self.api_addresses[peer][0]}:7402' for peer in self.list_members(group)])}\n"
                    for group in range(self.group_count)
                )
            )
            self.start_process(
                f"engine{index}",
                f"rtpengine-{index}",
                (
                    "rtpengine --config-file=none --foreground --log-stderr --log-level=4 --table=-1 "
                    "--interface=127.0.0.1 --listen-ng=127.0.0.1:2223 --port-min=20000 --port-max=32000 --num-threads=2"
                ),
            )
        for index in range(self.witness_count):
            self.start_witness(index)
        time.sleep(0.3)
        for index in relays:
            self.start_service("relay", index)
        for index in engines:
            self.start_process(
                f"engine{index}",
                f"agent-{index}",
                f"{BIN_DIRECTORY}/pomona agent --config {self.directory}/agent-{index}.toml",
            )

    def start_witness(self, index):
        path = self.directory / f"witness-{index}.toml"
        path.write_text(
            f'secret_file = "cluster.secret"\nstate_directory = "{self.make_state_directory(f"witness-{index}")}"\n'
            f'[witness]\nlisten = ["192.0.2.3{index}:7300", "198.51.100.3{index}:7300"]\n'
        )
        self.start_process(f"engine{index}", f"witness-{index}", f"{BIN_DIRECTORY}/pomona witness --config {path}")

    def write_configuration(self, index):
        group, address, extra = index // self.relay_count, self.api_addresses[index][0], self.relay_config
        peers = "".join(
            f'[[peers]]\nid = {peer}\nheartbeat = "192.0.2.{10 + peer}:7400"\nreplication ='
            f' "192.0.2.{10 + peer}:7401"\napi_url = "http://192.0.2.{10 + peer}:8400"\nmedia_address ='
            f' "198.51.100.{10 + peer}"\n'
            for peer in self.list_members(group)
            if peer != index
        )
        witnesses = "".join(
            f'[[witnesses]]\nid = {witness}\naddress = "192.0.2.3{witness}:7300"\n'
            f'media_address = "198.51.100.3{witness}:7300"\n'
            for witness in range(self.witness_count)
        )
        groups = "".join(
            f"[[groups]]\nid = {other}\nsbc_prefixes = {json.dumps(prefixes)}\n"
            f"api_urls = {json.dumps([f'http://192.0.2.{10 + peer}:8400' for peer in self.list_members(other)])}\n"
            + (f'address = "198.51.100.{64 + 32 * other}"\n' if len(self.sbc_prefixes) > 1 else "")
            for other, prefixes in enumerate(self.sbc_prefixes)
        )
        (self.directory / f"relay-{index}.toml").write_text(
            f'state_directory = "{self.make_state_directory(index)}"\n'
            f'group = {group}\nid = {index}\nsecret_file = "cluster.secret"\n[listen]\nheartbeat ='
            f' "{address}:7400"\nreplication = "{address}:7401"\nengines = "{address}:7402"\n'
            f'[api]\nlisten = "{address}:8400"\ntoken_file = "api.token"\nallow_plain_http = true'
            '\n[port]\ntype ='
            f' "xdp"\ninterface = "eth1"\n[media]\naddress = "198.51.100.{10 + index}/24"\nworkers ='
            f" {self.worker_count}\n[virtual_endpoints]\nfirst_address ="
            f' "198.51.100.{64 + 32 * group}"\n{extra["virtual_endpoints"]}\n'
            f'[calls]\n{extra["calls"]}\n[timers]\n{extra["timers"]}\n[ng]\nallowed_sources'
            f' = ["198.51.100.128/25"]\n{groups}{peers}{witnesses}'
        )

    def send_signal(self, index, signal_number):
        self.processes[f"relay-{index}"].send_signal(signal_number)

    def kill_relay(self, index):
        self.stopped_relays.add(index)
        self.stop_process(f"relay-{index}")

    def send_request(self, relay_index, method, path, body=None, headers=None, timeout_s=3):
        """Returns (status, JSON body)."""
        connection = http.client.HTTPConnection(*self.api_addresses[relay_index], timeout=timeout_s)
        with contextlib.closing(connection):
            with enter_namespace(self.api_namespace):
                connection.connect()
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.api_token}", **(headers or {})},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")

    def read_events(self, *patterns):
        """Returns the relays' log lines that contain one of `patterns`, in time order."""
        return sorted(
            f"{line[16:28]} {path.stem} {line[33:].split(' ', 1)[-1]}"
            for path in (self.directory / "logs").glob("relay-*.log")
            for line in path.read_text().splitlines()
            if any(pattern in line for pattern in patterns)
        )


class Scenario(Groups):
    def list_indexes_by_role(self):
        """Waits for a complete group, and returns the active's index followed by the standbys' indexes."""
        status = poll_until(self.is_complete, 15)
        assert status, f"the group is incomplete after 15 s: {self.describe_roles()}"
        return [status["index"], *(index for index in range(self.relay_count) if index != status["index"])]

    def describe_roles(self):
        return "; ".join(
            f"relay {status['index']}: {status['role']}, epoch {status['epoch']}, {status['call_count']} calls"
            for status in self.list_statuses()
        )

    def restart_relay(self, index):
        self.kill_relay(index)
        self.start_service("relay", index)

    def replace_configuration_text(self, index, old_text, new_text):
        path = self.directory / f"relay-{index}.toml"
        path.write_text(path.read_text().replace(old_text, new_text, 1))

    def run_ctl(self, indexes, arguments):
        """Returns (exit status, standard output and error) of `pomona ctl ARGUMENTS`."""
        urls = ",".join(f"http://{self.api_addresses[index][0]}:8400" for index in indexes)
        with enter_namespace(self.api_namespace):
            result = subprocess.run(
                [BIN_DIRECTORY / "pomona", "ctl", "--url", urls, "--token", self.api_token, *arguments.split()],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=30,
            )
        return result.returncode, result.stdout.strip()

    def send_to_active(self, method, path, body=None, headers=None, timeout_s=3):
        """Returns (status, JSON body). The status is "no_active" or "timeout" if there is no response."""
        if not (status := self.get_active_status()):
            return "no_active", None
        try:
            return self.send_request(status["index"], method, path, body, headers, timeout_s)
        except TimeoutError:
            return "timeout", None

    def build_call(self, service_type, *ports, **leg_fields):
        return {
            "legs": [{"remote": f"{self.client_address}:{port}", "codec": "PCMU", **leg_fields} for port in ports],
            "service": {"type": service_type},
        }

    def create_calls(self, name_prefix, first_port, call_count):
        """Creates echo calls, and returns their identifiers."""
        call_ids = [f"{name_prefix}-{number}" for number in range(call_count)]
        for number, call_id in enumerate(call_ids):
            status, body = self.send_to_active(
                "PUT", f"/v1/calls/{call_id}", self.build_call("echo", first_port + 2 * number)
            )
            assert status == 200, f"PUT of call_id={call_id} returned {status} {body}"
        return call_ids

    def count_existing_calls(self, call_ids):
        return sum(self.send_to_active("GET", f"/v1/calls/{call_id}")[0] == 200 for call_id in call_ids)

    def open_socket(self, port):
        with enter_namespace(self.client_namespace):
            media_socket = self.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        media_socket.bind((self.client_address, port))
        media_socket.setblocking(False)
        return media_socket


def list_partition_rules(index, other_ports):
    """Returns drop rules for both directions between the control link of relay `index` and `other_ports`."""
    ports = "{ " + ", ".join(other_ports) + " }"
    return [f"iifname control{index} oifname {ports}", f"iifname {ports} oifname control{index}"]


def receive_packets(media_socket):
    """Returns the datagrams that wait in the non-blocking `media_socket`."""
    packets = []
    with contextlib.suppress(BlockingIOError):
        while True:
            packets.append(media_socket.recv(2048))
    return packets
