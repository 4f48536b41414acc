"""Starts the compared systems. In each, the client and the forwarding nodes are veth ports of one Linux bridge."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("POMONA_BIN_DIRECTORY", Path(__file__).parents[2] / "build/bin")).resolve()
# The lab's addresses.
CLIENT_ADDRESS = "198.18.0.10"
VIRTUAL_ADDRESS = "198.18.1.1"
NG_ENDPOINT = f"{VIRTUAL_ADDRESS}:2223"
REDIS_ADDRESS = "198.18.128.1"
START_TIMEOUT_S = 20
POLL_INTERVAL_NS = 200_000

POMONA_SCENARIO = """\
traffic.calls = 0
[cluster]
engines = 4
engine_capacity = 5000
border_controllers = 1
relay_threads = {thread_count}
"""
KEEPALIVED_CONFIG = """\
global_defs {{
  vrrp_version 3
}}
vrrp_instance media {{
  state BACKUP
  interface eth0
  virtual_router_id 1
  priority {priority}
  advert_int 0.01
  virtual_ipaddress {{
    {address}/15
  }}
}}
"""


@dataclass
class Interface:
    namespace_path: str
    name: str

    def run_script(self, script: str) -> None:
        """Runs `script` in the interface's namespace and sysfs directory."""
        run_command("nsenter", f"--net={self.namespace_path}", "unshare", "--mount", "sh", "-ec",
                    f"mount -t sysfs sysfs /sys; cd /sys/class/net/{self.name}; {script}")

    def poll_on_cpus(self, cpus: set[int]) -> int:
        """Makes `cpus` run the receive path, XDP included, as if they had the moderated interrupt of a NIC.

        Call it for both ends of a veth, because an end with TSO bypasses its peer's polling. Returns the thread.
        """
        def list_poll_threads() -> set[str]:
            return set(subprocess.run(["pgrep", "^napi/"], stdout=subprocess.PIPE, text=True).stdout.split())

        other_threads = list_poll_threads()
        self.run_script(f"ethtool --offload {self.name} gro on tso off; echo 1 >threaded; "
                        f"echo {POLL_INTERVAL_NS} >gro_flush_timeout; echo 2 >napi_defer_hard_irqs")
        thread_id, = list_poll_threads() - other_threads
        os.sched_setaffinity(int(thread_id), cpus)
        return int(thread_id)


@dataclass
class Deployment:
    client_namespace: str
    # The process that forwards.
    active_pid: int
    # Stops every process of the active node for that many seconds, or with 0 crashes the node silently.
    stop_active: Callable[[int], None]
    # The active's interface and the bridge's end of it.
    interface: Interface
    bridge_port: Interface
    warm_up_s: int = 1


def run_command(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True)


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {START_TIMEOUT_S} s while waiting until {description}")
        time.sleep(0.02)


def start_pomona(stack: ExitStack, directory: Path, thread_count: int) -> Deployment:
    def run_lab(*arguments: str | Path) -> None:
        run_command(BIN_DIRECTORY / "pomona-lab", *arguments, "--state-dir", directory)

    def get_role(api_url: str) -> str:
        request = urllib.request.Request(api_url + "/v1/status",
                                         headers={"Authorization": f"Bearer {cluster['api_token']}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return str(json.load(response)["role"])

    namespace = f"{directory.name}-client"
    (directory / "peer.toml").write_text(POMONA_SCENARIO.format(thread_count=thread_count))
    run_lab("up", directory / "peer.toml", "--network", "xdp", "--direct-links", "--client-namespace", namespace)
    stack.callback(run_lab, "down")
    cluster = json.loads((directory / "cluster.json").read_text())
    active = next(relay for relay in cluster["relays"] if get_role(relay["api_url"]) == "active")
    namespace_path = f"/proc/{active['pid']}/ns/net"
    link, = json.loads(run_command("nsenter", f"--net={namespace_path}", "ip", "-json", "link", "show", active["name"]))
    return Deployment(
        namespace, active["pid"],
        lambda duration_s: run_lab("fault", "pause" if duration_s else "kill", "active", f"--duration-s={duration_s}"),
        Interface(namespace_path, active["name"]), Interface(namespace_path, link["link"]))


class Host:
    """A network namespace and its processes, which end with `stack`."""

    def __init__(self, stack: ExitStack, directory: Path, name: str) -> None:
        self.stack = stack
        self.namespace = f"{directory.name}-{name}"
        self.directory = directory / name
        self.pids: list[int] = []
        self.directory.mkdir()
        run_command("ip", "netns", "add", self.namespace)
        stack.callback(run_command, "ip", "netns", "delete", self.namespace)
        self.run_command("sysctl --ignore net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-iptables=0 "
                         "net.bridge.bridge-nf-call-arptables=0 net.ipv4.ip_nonlocal_bind=1")

    def run_command(self, command: str) -> str:
        return run_command("ip", "netns", "exec", self.namespace, *command.split())

    def get_interface(self, name: str) -> Interface:
        return Interface(f"/run/netns/{self.namespace}", name)

    def start_process(self, command: str) -> int:
        """Returns its PID, which also names its process group."""
        with (self.directory / "output.log").open("a") as log:
            process = self.stack.enter_context(subprocess.Popen(
                ["ip", "netns", "exec", self.namespace, *command.split()], cwd=self.directory, stdout=log, stderr=log,
                start_new_session=True))
        self.stack.callback(os.killpg, process.pid, signal.SIGKILL)
        self.pids.append(process.pid)
        return process.pid

    def attach_host(self, name: str, address: str) -> "Host":
        """Returns a new host on this host's bridge."""
        host = Host(self.stack, self.directory.parent, name)
        self.run_command(f"ip link add port-{name} up master bridge0 type veth peer name eth0 netns {host.namespace}")
        for command in (f"ip address add {address}/15 dev eth0", "ip link set eth0 up", "ip link set lo up"):
            host.run_command(command)
        return host

    def stop_processes(self, duration_s: int) -> None:
        for pid in self.pids:
            os.killpg(pid, signal.SIGSTOP)
        if duration_s == 0:
            self.run_command("ip link set eth0 down")
            return
        time.sleep(duration_s)
        for pid in self.pids:
            os.killpg(pid, signal.SIGCONT)


def start_rtpengine_node(host: Host, thread_count: int, options: str = "") -> int:
    pid = host.start_process(
        f"rtpengine --config-file=none --foreground --log-stderr --log-level=3 --table=-1 --listen-ng={NG_ENDPOINT} "
        f"--interface={VIRTUAL_ADDRESS} --port-min=10000 --port-max=60000 --delete-delay=0 "
        f"--num-threads={thread_count} {options}")
    wait_until(lambda: NG_ENDPOINT in host.run_command("ss --udp --listening --numeric"), "rtpengine listens")
    return pid


def start_bridge_and_client(stack: ExitStack, directory: Path) -> tuple[Host, Host]:
    bridge = Host(stack, directory, "bridge")
    bridge.run_command("ip link add bridge0 up type bridge mcast_snooping 0")
    client = bridge.attach_host("client", CLIENT_ADDRESS)
    # As in the lab.
    client.run_command("ethtool --offload eth0 tx off")
    return bridge, client


def start_unreplicated_rtpengine(stack: ExitStack, directory: Path, thread_count: int) -> Deployment:
    bridge, client = start_bridge_and_client(stack, directory)
    node = bridge.attach_host("active", VIRTUAL_ADDRESS)
    return Deployment(client.namespace, start_rtpengine_node(node, thread_count), node.stop_processes,
                      node.get_interface("eth0"), bridge.get_interface("port-active"))


def start_replicated_rtpengine(stack: ExitStack, directory: Path, thread_count: int) -> Deployment:
    bridge, client = start_bridge_and_client(stack, directory)
    redis = bridge.attach_host("redis", REDIS_ADDRESS)
    (redis.directory / "redis.conf").write_text(
        f'bind {REDIS_ADDRESS}\nprotected-mode no\nnotify-keyspace-events KEA\nsave ""\n')
    redis.start_process("redis-server redis.conf")
    wait_until(lambda: ":6379" in redis.run_command("ss --tcp --listening --numeric"), "Redis listens")

    def start_node(name: str, database: int, priority: int) -> Host:
        node = bridge.attach_host(name, f"198.18.64.{database}")
        start_rtpengine_node(node, thread_count, f"--active-switchover --redis={REDIS_ADDRESS}:6379/{database} "
                                                 f"--subscribe-keyspace={3 - database}")
        prefix = node.directory / "keepalived"
        prefix.with_suffix(".conf").write_text(KEEPALIVED_CONFIG.format(priority=priority, address=VIRTUAL_ADDRESS))
        # Real-time priority, as Pomona gives its heartbeat thread.
        node.start_process(f"chrt --rr 1 keepalived --dont-fork --log-console --no-syslog --vrrp "
                           f"--use-file={prefix}.conf --pid={prefix}.pid --vrrp_pid={prefix}-vrrp.pid")
        return node

    active = start_node("active", database=1, priority=150)
    wait_until(lambda: VIRTUAL_ADDRESS in active.run_command("ip address"), "keepalived has added the virtual IP")
    start_node("standby", database=2, priority=100)
    # rtpengine writes each stream to Redis about 3 s after its media starts, which stalls audio.
    return Deployment(client.namespace, active.pids[0], active.stop_processes, active.get_interface("eth0"),
                      bridge.get_interface("port-active"), warm_up_s=8)
