"""Runs the unchanged programs in network namespaces, where a test can signal each process and drop any frame."""

import contextlib
import ctypes
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time

from conftest import require_root
from lab import BIN_DIRECTORY


@contextlib.contextmanager
def enter_namespace(name):
    """Moves this thread to the network namespace `name`. With name=None it does nothing."""
    if name is None:
        yield
        return
    with open("/proc/thread-self/ns/net") as previous, open(f"/run/netns/{name}") as target:
        if ctypes.CDLL(None).setns(target.fileno(), 0) != 0:
            raise OSError(f"setns failed for name={name}")
        try:
            yield
        finally:
            ctypes.CDLL(None).setns(previous.fileno(), 0)


def poll_until(predicate, timeout_s):
    """Returns the first true result of `predicate`, or None after `timeout_s`."""
    deadline = time.time() + timeout_s
    while not (result := predicate()):
        if time.time() > deadline:
            return None
        time.sleep(0.05)
    return result


def fill_directory(path):
    """Takes all free space of a directory that limit_directory has made, and returns the file that holds it."""
    with contextlib.suppress(OSError):
        (path / "filler").write_bytes(bytes(2 << 20))
    return path / "filler"


class NamespaceCluster(contextlib.ExitStack):
    """HTTP access to one relay group. POMONA_LOG_DIRECTORY, if set, receives a copy of the logs."""

    api_namespace = None

    def __enter__(self):
        require_root("a cluster in network namespaces")
        self.directory = pathlib.Path(
            self.enter_context(tempfile.TemporaryDirectory(prefix="pomona-test-", dir="/dev/shm"))
        )
        self.prefix = f"pomona{os.getpid()}x{random.randrange(10**4)}"
        self.stopped_relays = set()
        if log_directory := os.environ.get("POMONA_LOG_DIRECTORY"):
            self.callback(
                lambda: shutil.copytree(self.directory / "logs", f"{log_directory}/{time.strftime('%H%M%S')}")
            )
        try:
            self.start_nodes()
            assert poll_until(self.is_complete, 20), f"the group is incomplete after 20 s: {self.get_status(0)}"
        except BaseException:
            self.close()
            raise
        return self

    def send_requests(self, relay_index, requests, timeout_s=5):
        """Pipelines `requests`, each (method, path, body), and returns (status, JSON body) for each."""
        with enter_namespace(self.api_namespace):
            connection = socket.socket()
        with connection:
            connection.settimeout(timeout_s)
            connection.connect(self.api_addresses[relay_index])
            connection.sendall(
                "".join(
                    f"{method} {path} HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer {self.api_token}\r\n"
                    f"Content-Length: {len(body)}\r\n\r\n{body}"
                    for method, path, body in requests
                ).encode()
            )
            responses = []
            with connection.makefile("rb") as reader:
                for _ in requests:
                    if not (status_line := reader.readline()):
                        raise ConnectionError(f"relay_index={relay_index} closed the connection")
                    size = int(http.client.parse_headers(reader).get("Content-Length", 0))
                    responses.append((int(status_line.split()[1]), json.loads(reader.read(size) or "null")))
            return responses

    def get_status(self, relay_index):
        with contextlib.suppress(OSError):
            if relay_index not in self.stopped_relays:
                return self.send_requests(relay_index, [("GET", "/v1/status", "")], 0.5)[0][1] | {"index": relay_index}

    def list_statuses(self):
        return list(filter(None, map(self.get_status, range(len(self.api_addresses)))))

    def get_active_status(self):
        return max(
            (status for status in self.list_statuses() if status["serving"]),
            key=lambda status: status["epoch"],
            default=None,
        )

    def is_complete(self):
        """Returns the active's status if every standby is confirmed and every engine is up."""
        status = self.get_active_status()
        return (
            status
            and len(status["standbys"]) == len(self.api_addresses) - 1
            and all(voter["state"] == "voting" for voter in status["voters"])
            and sum(engine["up"] and engine["quota"] > 0 for engine in status["engines"]) == self.engine_count
            and status
        )


class Deployment(NamespaceCluster):
    """The layout and settings of docs/deployment.md in network namespaces, without TLS, with all files on tmpfs.

    Each of three hosts runs a relay, rtpengine and an agent.
    The switch ports of host N are controlN, relayN and engineN.
    """

    engine_count, client_address, api_token = 3, "198.51.100.130", "test-token-0123456789"
    api_addresses = [(f"192.0.2.1{index}", 8400) for index in range(3)]
    services = "relay", "agent", "rtpengine"

    def __init__(self, has_guard=False, engine_capacity=300):
        super().__init__()
        self.has_guard, self.engine_capacity, self.processes = has_guard, engine_capacity, {}

    def run_command(self, machine, command):
        with enter_namespace(f"{self.prefix}-{machine}"):
            return subprocess.run(
                command, shell=isinstance(command, str), check=True, stdout=subprocess.PIPE, text=True
            ).stdout

    def add_link(self, machine, interface, port, bridge, address=None):
        self.run_command(
            "switch",
            (
                f"ip link add {port} type veth peer name {interface} netns {self.prefix}-{machine} && ip link set"
                f" {port} master {bridge} up"
            ),
        )
        self.run_command(
            machine,
            f"ethtool --offload {interface} tx off && ip link set {interface} up"
            + (f" && ip address add {address}/24 dev {interface}" if address else ""),
        )

    def start_nodes(self):
        self.client_namespace = self.api_namespace = f"{self.prefix}-client"
        (self.directory / "logs").mkdir()
        for machine in "switch", "client", 0, 1, 2:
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
        for name, text in ("api.token", self.api_token), ("cluster.secret", os.urandom(16).hex()):
            (self.directory / name).write_text(text)
            (self.directory / name).chmod(0o600)
        for index in range(3):
            self.add_link(index, "eth0", f"control{index}", "control", f"192.0.2.1{index}")
            self.add_link(index, "eth1", f"relay{index}", "media")
            self.add_link(index, "eth2", f"engine{index}", "media", f"198.51.100.3{index}")
            self.write_configuration(index)
        if self.has_guard:
            (self.directory / "guard.toml").write_text(
                'secret_file = "cluster.secret"\n'
                'state_file = "guard-state.toml"\ninterfaces = ["relay0", "relay1", "relay2"]\n[[groups]]\nid ='
                ' 0\nfirst_address = "198.51.100.64"\n'
            )
            self.start_process("switch", "guard", f"{BIN_DIRECTORY}/pomona guard --config {self.directory}/guard.toml")
        for service in "rtpengine", "relay", "agent":
            for index in range(3):
                self.start_service(service, index)
                time.sleep(0.1)

    def make_state_directory(self, index):
        path = self.directory / f"state-{index}"
        path.mkdir(exist_ok=True)
        return path

    def limit_directory(self, path):
        """Makes `path` a file system of 1 MiB."""
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", path], check=True)
        self.callback(subprocess.run, ["umount", path], check=True)

    def write_configuration(self, index):
        peers = "".join(
            f'[[peers]]\nid = {peer}\nheartbeat = "192.0.2.1{peer}:7400"\nreplication = "192.0.2.1{peer}:7401"\n'
            f'api_url = "http://192.0.2.1{peer}:8400"\nmedia_address = "198.51.100.1{peer}"\n'
            for peer in range(3)
            if peer != index
        )
        (self.directory / f"relay-{index}.toml").write_text(
            f'state_directory = "{self.make_state_directory(index)}"\n'
            f'id = {index}\nsecret_file = "cluster.secret"\n[listen]\nheartbeat = "192.0.2.1{index}:7400"\nreplication'
            f' = "192.0.2.1{index}:7401"\nengines = "192.0.2.1{index}:7402"\n[api]\nlisten ='
            f' "192.0.2.1{index}:8400"\ntoken_file = "api.token"\nallow_plain_http = true'
            '\n[port]\ntype = "xdp"\ninterface ='
            f' "eth1"\n[media]\naddress = "198.51.100.1{index}/24"\n[virtual_endpoints]\nfirst_address ='
            f' "198.51.100.64"\n[[groups]]\nid = 0\nsbc_prefixes = ["198.51.100.128/26"]\n{peers}'
        )
        (self.directory / f"agent-{index}.toml").write_text(
            f'name = "engine-{index}"\nmedia_address = "198.51.100.3{index}"\ncapacity ='
            f' {self.engine_capacity}\nsecret_file = "cluster.secret"\n[[groups]]\nid = 0\nrelays ='
            f' {json.dumps([f"192.0.2.1{peer}:7402" for peer in range(3)])}\n'
        )
        (self.directory / f"recordings-{index}").mkdir()

    def start_service(self, service, index):
        self.start_process(
            index,
            f"{service}-{index}",
            {
                "rtpengine": (
                    "rtpengine --config-file=none --foreground --log-stderr --log-level=4 --table=-1"
                    " --interface=127.0.0.1 --listen-ng=127.0.0.1:2223 --port-min=20000 --port-max=32000"
                    f" --num-threads=4 --recording-method=pcap --recording-dir={self.directory}/recordings-{index}"
                ),
            }.get(service, f"{BIN_DIRECTORY}/pomona {service} --config {self.directory}/{service}-{index}.toml"),
        )
        if service == "relay":
            self.stopped_relays.discard(index)

    def start_process(self, machine, name, command):
        with enter_namespace(f"{self.prefix}-{machine}"), open(self.directory / f"logs/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                ["nice", "-n", "-10", *command.split()], stdout=log, stderr=log, env={"PATH": os.environ["PATH"]}
            )

    def stop_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def set_drop_rules(self, *matches):
        """Replaces the switch's drop rules. Each of `matches` is an nftables expression."""
        self.run_command(
            "switch",
            [
                "nft",
                "flush chain bridge faults forward"
                + "".join(f"; add rule bridge faults forward {match} drop" for match in matches),
            ],
        )

    def crash_services(self, index, services):
        """Stops `services` on host `index` silently, and returns the time. Stopping all also isolates the host."""
        crash_time = time.time()
        for service in services:
            self.processes[f"{service}-{index}"].send_signal(signal.SIGSTOP)
        if "relay" in services:
            self.stopped_relays.add(index)
        if services == self.services:
            self.set_drop_rules(f"iifname {{ control{index}, relay{index}, engine{index} }}")
        return crash_time

    def restart_services(self, index, services):
        for service in services:
            self.stop_process(f"{service}-{index}")
        self.set_drop_rules()
        time.sleep(0.2)
        for service in reversed(services):
            self.start_service(service, index)
