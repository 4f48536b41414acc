"""Installs the Debian packages on fresh machines, and follows docs/deployment.md and the runbook's recovery there."""

import json
import os
import re
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY, call_in_namespace, open_socket, parse_endpoint, wait_until
from machines import Machine
from rtp import Format, Packet, RtpEndpoint, RtpSource, exchange_packets, is_rtcp, parse_packet

GUIDE_PATH = Path(__file__).parents[2] / "docs/deployment.md"
HOST_NAMES = ["host-0", "host-1", "host-2"]
WITNESS_NAMES = ["witness-0", "witness-1"]
CONTROL_ADDRESSES = {"switch": "192.0.2.2", "admin": "192.0.2.3", "witness-0": "192.0.2.20", "witness-1": "192.0.2.21",
                     "host-0": "192.0.2.10", "host-1": "192.0.2.11", "host-2": "192.0.2.12"}
# For each condition that has no promised deadline.
TIMEOUT_S = 60
PHONE_ADDRESS = "198.51.100.30"
ETH_P_IP = 0x0800
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35

Machines = dict[str, Machine]


@pytest.fixture
def boot_machines(tmp_path: Path) -> Iterator[Callable[..., Machines]]:
    require_root("booting a machine")
    machines: Machines = {}

    def boot_named_machines(*names: str) -> Machines:
        for name in names:
            machines[name] = Machine(name, tmp_path / "homes")
        for machine in machines.values():
            machine.wait_for_boot()
        return machines

    yield boot_named_machines
    for machine in machines.values():
        machine.power_off()


def build_packages(output_directory: Path) -> None:
    subprocess.run(["cpack", "--config", BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", output_directory,
                    "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=zstd"], check=True, capture_output=True)
    shutil.rmtree(output_directory / "_CPack_Packages")


def connect_machines(machines: Machines) -> None:
    """Builds the topology of the guide's first table, in which `admin` is also an SBC."""
    switch = machines["switch"]
    switch.run_script("ip link add eth0 type bridge")
    for name in "admin", *HOST_NAMES, *WITNESS_NAMES:
        machines[name].connect_to("eth0", switch, name)
        switch.run_script(f"ip link set dev {name} master eth0 up")
    for name, address in CONTROL_ADDRESSES.items():
        machines[name].run_script(f"ip address add {address}/24 dev eth0; ip link set eth0 up")
    for index, name in enumerate(HOST_NAMES):
        machines[name].connect_to("eth1", switch, f"swp{1 + index}")
        machines[name].connect_to("eth2", switch, f"swp{4 + index}")
    machines["admin"].connect_to("eth1", switch, "swp7")
    for index, name in enumerate(WITNESS_NAMES):
        machines[name].connect_to("eth1", switch, f"swp{8 + index}")
    switch.run_script("ip link add media type bridge; ip link set media up\n"
                      "for number in {1..9}; do ip link set swp$number master media up; done")
    machines["admin"].run_script("ip address add 198.51.100.130/24 dev eth1; ip link set eth1 up\n"
                                 "command -v curl || apt-get install --yes --no-install-recommends curl")


def read_blocks(heading: str, path: Path = GUIDE_PATH) -> list[str]:
    section = path.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"^```sh\n(.*?)^```", section, re.DOTALL | re.MULTILINE)


def run_blocks(machines: Machines, *blocks: str) -> None:
    """Runs each code block on the machines that its first line names."""
    for block in blocks:
        names = block.splitlines()[0].removeprefix("# On ").split(", ")
        with ThreadPoolExecutor() as executor:
            print("".join(executor.map(lambda name: machines[name].run_script(block), names)))


class PhoneCapture:
    """The RTP that the phones on `host` receive. The kernel queues it with its arrival times."""

    def __init__(self, host: Machine) -> None:
        self.socket = open_socket(f"/proc/{host.init_pid}/ns/net", socket.AF_PACKET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 512 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        call_in_namespace(f"/proc/{host.init_pid}/ns/net", lambda: self.socket.bind(("eth2", ETH_P_IP)))
        self.socket.setblocking(False)
        self.streams: dict[int, list[Packet]] = {}

    def receive_packets(self) -> None:
        with suppress(BlockingIOError):
            while True:
                data, ancillary_data, _, _ = self.socket.recvmsg(2048, 64)
                source_port, port = struct.unpack_from("!HH", data, 20)
                is_from_leg = data[9] == socket.IPPROTO_UDP and data[15] in range(64, 80) and source_port >= 16384
                if is_from_leg and socket.inet_ntoa(data[16:20]) == PHONE_ADDRESS and not is_rtcp(data[28:]):
                    seconds, nanoseconds = struct.unpack("ll", ancillary_data[0][2])
                    self.streams.setdefault(port, []).append(parse_packet(data[28:], seconds + nanoseconds / 1e9))

    def wait_for_audio(self) -> None:
        start_time = time.time()

        def has_audio() -> bool:
            self.receive_packets()
            return sum(packets[-1].time_s > start_time for packets in self.streams.values()) == 2

        wait_until(has_audio, "both phones receive audio", TIMEOUT_S)


def check_stream(packets: list[Packet], description: str) -> None:
    assert len({packet.ssrc for packet in packets}) == 1, description
    assert all(0 < (later.sequence_number - earlier.sequence_number) % 65536 < 3000
               for earlier, later in pairwise(packets)), description


def check_sip_call(machines: Machines) -> None:
    """One call lasts from the first host through the growth and the crash."""
    host = machines["host-0"]
    *installation, dialing = read_blocks("One host")
    run_blocks(machines, *installation)
    wait_until(lambda: "AoR: bob" in host.run_script("kamcmd ul.dump"), "bob has registered", TIMEOUT_S)
    capture = PhoneCapture(host)
    with capture.socket:
        run_blocks(machines, dialing)
        capture.wait_for_audio()
        (call,) = json.loads(host.run_script("pomona ctl calls list --json"))["calls"]
        crash, hang_up = read_blocks("Crash a relay")
        run_blocks(machines, *read_blocks("Three relays and two witnesses"), crash)
        capture.wait_for_audio()
    for packets in capture.streams.values():
        check_stream(packets, "the phones' call")
        gap_s = max(later.time_s - earlier.time_s for earlier, later in pairwise(packets)) - 0.02
        print(f"the phones' call: gap of {1000 * gap_s:.0f} ms")
        assert gap_s < 0.5, "".join(machines[name].read_log() for name in HOST_NAMES)
    run_blocks(machines, hang_up)
    wait_until(lambda: not json.loads(host.run_script("pomona ctl calls list --json"))["calls"],
               "the BYE has ended the call", TIMEOUT_S)
    wait_until(lambda: "ng_delete" in host.run_script(f"pomona ctl calls show --json {call['id']} || true"),
               "the call has a record", TIMEOUT_S)


def check_open_ports(machines: Machines) -> None:
    """Only the ports of the guide's table are open beyond loopback, and the TLS ones refuse a client without keys."""
    def list_open_ports(name: str) -> set[str]:
        rows = map(str.split, machines[name].run_script("ss --no-header --listening --numeric -tu").splitlines())
        ports = {f"{row[0]} {row[4]}" for row in rows if not row[4].startswith("127.")}
        # Heartbeats leave from ephemeral ports, which the relay never reads.
        return {port for port in ports if not re.fullmatch(r"udp 192\.0\.2\.11:\d{5}", port)}

    assert list_open_ports("switch") == set()
    assert list_open_ports("witness-0") == {f"{protocol} {address}:7300" for protocol in ("udp", "tcp")
                                            for address in ("192.0.2.20", "198.51.100.40")}
    assert list_open_ports("host-1") == {
        "udp 192.0.2.11:7400", *(f"tcp 192.0.2.11:{port}" for port in (7401, 7402, 8400)),
        *(f"udp 198.51.100.31:{port}" for port in range(4096, 4224, 2))}
    for target, expected_status in {"7401": "000", "7402": "000", "8400/v1/status": "401", "8400/metrics": "401",
                                    "8400/healthz": "200"}.items():
        assert expected_status == machines["admin"].run_script(
            "curl --silent --output /dev/null --write-out '%{http_code}' --max-time 5 --cacert ca.crt "
            f"https://192.0.2.11:{target} || true"), target


def start_prometheus(admin: Machine) -> None:
    """Runs the configuration of docs/monitoring.md."""
    (configuration,) = re.findall(r"^```yaml\n(.*?)^```", GUIDE_PATH.with_name("monitoring.md").read_text(),
                                  re.DOTALL | re.MULTILINE)
    (admin.home_directory / "prometheus.yml").write_text(configuration)
    admin.run_script("apt-get install --yes --no-install-recommends prometheus\n"
                     "install -D -m 640 -g prometheus -t /etc/prometheus prometheus.yml monitoring.token ca.crt\n"
                     "systemctl restart prometheus")


def list_target_errors(admin: Machine) -> list[str]:
    """Returns an entry for each target of Prometheus, which is empty if its last scrape succeeded."""
    response = json.loads(admin.run_script("curl --silent --fail http://127.0.0.1:9090/api/v1/targets"))
    return ["" if target["health"] == "up" else target["lastError"] or target["health"]
            for target in response["data"]["activeTargets"]]


def run_ctl(machines: Machines, arguments: str) -> str:
    return machines["admin"].run_script(f". ./pomona.env; pomona ctl --timeout-s {TIMEOUT_S} {arguments}")


def activate_first_relay(machines: Machines, voter_count: int) -> None:
    """An earlier fault can lower its delivery score for longer than the active's, and it is then no successor."""
    def has_full_score() -> bool:
        metrics = machines["admin"].run_script("curl --silent --cacert ca.crt --oauth2-bearer $(cat monitoring.token) "
                                               "https://192.0.2.10:8400/metrics || true")
        return any(float(score) >= 0.99 for score in re.findall(r"(?m)^pomona_delivery_score\S* (.*)", metrics))

    wait_until(has_full_score, "relay-0 has recovered from the earlier faults", TIMEOUT_S)
    run_ctl(machines, f"wait --standbys 2 --voters {voter_count} --engines 3")
    run_ctl(machines, "switchover --to relay-0")


def start_echo_call(admin: Machine, relay_address: str = "192.0.2.10") -> RtpEndpoint:
    def open_admin_socket(port: int, address: str) -> socket.socket:
        udp_socket = open_socket(f"/proc/{admin.init_pid}/ns/net", socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((address or "198.51.100.130", port))
        return udp_socket

    endpoint = RtpEndpoint(SimpleNamespace(open_client_socket=open_admin_socket))
    address, port = endpoint.socket.getsockname()
    body = json.dumps({"legs": [{"remote": f"{address}:{port}", "codec": "PCMU"}], "service": {"type": "echo"}})
    call = json.loads(admin.run_script(
        "curl --silent --fail-with-body --location-trusted --cacert ca.crt --request PUT --oauth2-bearer "
        f"$(cat api.token) https://{relay_address}:8400/v1/calls/{port} --json '{body}'"))
    endpoint.relay_endpoint = parse_endpoint(call["legs"][0]["local"])
    return endpoint


def format_port_filter(*ports: str) -> str:
    """Returns a command that makes the switch drop all frames of `ports`, without a carrier change."""
    names = ", ".join(f'"{port}"' for port in ports)
    return ("nft 'table bridge fault { chain forward { type filter hook forward priority 0; "
            f"iifname {{ {names} }} drop; oifname {{ {names} }} drop; }}; }}'")


def list_host_ports(*indexes: int) -> list[str]:
    return [port for index in indexes for port in (f"host-{index}", f"swp{1 + index}", f"swp{4 + index}")]


def check_site_loss(machines: Machines, endpoints: list[RtpEndpoint]) -> None:
    """Three of five voters are lost. The survivors carry the calls and admit more, and the three then rejoin."""
    survivor, lost_names = machines["host-1"], ["host-0", "host-2", "witness-0"]
    activate_first_relay(machines, voter_count=5)
    machines["switch"].run_script(format_port_filter(*list_host_ports(0, 2), "witness-0", "swp8"))
    for name in lost_names:
        # With a stop job pending, systemd does not restart what is killed. A unit may have stopped by then.
        machines[name].run_script("systemctl stop --no-block 'pomona-*'; systemctl kill -s KILL 'pomona-*' || true\n"
                                  "systemctl stop 'pomona-*'; rm -r /run/pomona-*")
    wait_until(lambda: json.loads(survivor.run_script("pomona ctl status --json"))["role"] == "table_lost",
               "the survivor has noticed the loss", TIMEOUT_S)
    run_blocks(machines, *read_blocks("After the loss of a majority or a site", GUIDE_PATH.with_name("runbook.md")))
    for endpoint in *endpoints, start_echo_call(machines["admin"], "192.0.2.11"):
        wait_until(lambda: endpoint.is_heard_by(endpoint), "the call has audio", TIMEOUT_S)
    machines["switch"].run_script("nft delete table bridge fault")
    for voter_count, name in enumerate(lost_names, 3):
        services = "witness" if name in WITNESS_NAMES else "{relay,engine}"
        machines[name].run_script(f"systemctl start pomona-{services}")
        survivor.run_script(f"pomona ctl wait --voters {voter_count} --timeout-s {TIMEOUT_S}")


def check_host_failures(machines: Machines) -> None:
    """Calls keep their streams through failures of whole hosts, with and without the witnesses, and behind a guard."""
    sources = {start_echo_call(machines["admin"]): RtpSource() for _ in range(12)}

    def disconnect_ports(*ports: str) -> None:
        """The fault lasts longer than the deadline."""
        machines["switch"].run_script(format_port_filter(*ports) + "; sleep 0.9; nft delete table bridge fault")

    def disconnect_hosts(*indexes: int) -> None:
        disconnect_ports(*list_host_ports(*indexes))

    def kill_relays(names: list[str] = HOST_NAMES) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: machines[name].run_script("systemctl kill --signal KILL pomona-relay"),
                              names))

    def check_audio(description: str, apply_fault: Callable[[], None], max_gap_s: float, voter_count: int = 5) -> None:
        activate_first_relay(machines, voter_count)
        for endpoint, source in sources.items():
            endpoint.receive_packets()
            source.packets, source.time_s, source.timestamp = [], 0, int(time.monotonic() * 8000)
            source.add_audio(Format(0, "PCMU"), 1400 + round(1000 * max_gap_s))
        received = exchange_packets({endpoint: source.packets for endpoint, source in sources.items()},
                                    [(0.2, apply_fault)])
        for endpoint, packets in received.items():
            sent = sources[endpoint].packets
            times = [sent[0].time_s, *(packet.time_s for packet in packets), sent[-1].time_s]
            gap_s = max(later - earlier for earlier, later in zip(times, times[1:])) - 0.02
            print(f"{description}: gap of {1000 * gap_s:.0f} ms")
            assert gap_s < max_gap_s, description + "".join(machines[name].read_log() for name in HOST_NAMES)
            assert {packet.payload for packet in packets} <= {packet.payload for packet in sent}, description
            check_stream(packets, description)

    check_audio("the active's host", lambda: disconnect_hosts(0), 0.5)
    check_audio("the active's host and another", lambda: disconnect_hosts(0, 1), 0.5)
    check_audio("both standbys' hosts", lambda: disconnect_hosts(1, 2), 0.3)
    check_audio("the control network", lambda: disconnect_ports(*HOST_NAMES, *WITNESS_NAMES), 0.1)
    # The limit includes the time that systemd and the kernel take to end and start the processes.
    check_audio("all relays", kill_relays, 2)
    check_site_loss(machines, list(sources))
    run_blocks(machines, *read_blocks("Optional: rtpengine as an engine"))
    run_blocks(machines, f"# On {', '.join(HOST_NAMES)}\n"
               "head --lines -10 /etc/pomona/group.toml >group.toml; pomona join group.toml")
    run_ctl(machines, "wait --voters 3 --max-voters 3")
    for name in WITNESS_NAMES:
        machines[name].run_script("systemctl stop pomona-witness")
    check_audio("the active's host, without witnesses", lambda: disconnect_hosts(0), 0.5, voter_count=3)
    run_blocks(machines, *read_blocks("Optional: the guard"))
    check_audio("the active, behind the guard", lambda: kill_relays(["host-0"]), 0.5, voter_count=3)
    run_ctl(machines, "wait --standbys 2 --voters 3")


def check_changes_of_the_group_file(host: Machine) -> None:
    """`pomona join` restarts only on request and only what needs it, and never skips a step of a rotation."""
    def list_pids() -> list[str]:
        return host.run_script("systemctl show --value --property MainPID pomona-relay pomona-engine").split()

    relay_pid, engine_pid = list_pids()
    for edit, options, expected_error in [
            ('s/^cluster_secret = "/&x/', "--restart", "If this host has missed a rotation"),
            ("s/^group = 0/&\\nvirtual_endpoints.address_count = 17/", "--restart", "Stop all relays and witnesses"),
            ("s/^group = 0/&\\nrecords.max_size_mib = 9/", "", "a change of records needs a restart")]:
        output = host.run_script(f"sed '{edit}' /etc/pomona/group.toml >next.toml; ! pomona join {options} next.toml")
        assert expected_error in output and list_pids() == [relay_pid, engine_pid]
    assert "pomona-relay: restarted\npomona-engine: reloaded" in host.run_script("pomona join --restart next.toml")
    assert [pid in list_pids() for pid in (relay_pid, engine_pid)] == [False, True]

    # A masked unit keeps running, and its restart fails.
    host.run_script("sed -i 's/max_size_mib = 9/max_size_mib = 10/' next.toml; systemctl mask --runtime pomona-relay")
    assert "cannot restart" in host.run_script("! pomona join --restart next.toml")
    host.run_script("systemctl unmask --runtime pomona-relay")
    assert "has ended before this service's restart" in host.run_script("! pomona join")
    assert "pomona-relay: restarted" in host.run_script("pomona join --restart")
    assert "pomona-relay: reloaded" in host.run_script("pomona join")


def test_first_call_takes_ten_commands() -> None:
    script = re.sub(r"(?ms)\\\n|<<EOF.*?^EOF|^#[^\n]*\n", "", "".join(read_blocks("One host")))
    assert len(script.splitlines()) == 10 and "&&" not in script


def test_guide_leads_to_a_call_that_survives_a_failover(boot_machines: Callable[..., Machines]) -> None:
    machines = boot_machines(*CONTROL_ADDRESSES)
    connect_machines(machines)
    build_packages(machines["host-0"].home_directory)

    check_sip_call(machines)
    run_blocks(machines, *read_blocks("Use the API from another machine"))
    check_open_ports(machines)
    machines["host-1"].run_script("systemctl reload pomona-engine; ls /run/pomona-engine/*.ring\n"
                                  "runuser --user pomona -- test -w /var/lib/pomona-engine/recordings")
    for extension in "voter", "journal-copy":
        machines["host-1"].run_script(f"test -s /var/lib/pomona-relay/group-0-relay-1.{extension}")
        machines["witness-1"].run_script(f"test -s /var/lib/pomona-witness/group-0-witness-1.{extension}")
    wait_until(lambda: "origin=runtime_file" in machines["host-0"].run_script("journalctl --unit pomona-relay"),
               "the log shows that systemd has kept the journal across the crash", TIMEOUT_S)

    start_prometheus(machines["admin"])
    check_host_failures(machines)
    wait_until(lambda: list_target_errors(machines["admin"]) == [""] * 3, "Prometheus has scraped every relay",
               TIMEOUT_S)
    wait_until(lambda: "event=guard_epoch_saved" in machines["switch"].read_log(), "the guard has saved the epoch",
               TIMEOUT_S)

    check_changes_of_the_group_file(machines["host-1"])

    host = machines["host-2"]
    assert host.run_script("ps -o user= -C pomona").split() == ["pomona", "pomona"]
    host.run_script("systemctl reload pomona-relay pomona-agent")
    pids = host.run_script("pidof pomona")
    host.run_script("dpkg --install pomona_*.deb")
    assert host.run_script("pidof pomona") == pids, "an upgrade restarts nothing"
    host.run_script("dpkg --remove pomona; test -f /etc/pomona/cluster.secret; ! pidof pomona")
    assert "voter" in host.run_script("ls /var/lib/pomona-relay")
    host.run_script("dpkg --purge pomona; test ! -e /etc/pomona")
    assert not re.search("voter|journal", host.run_script("ls /var/lib/pomona-relay"))


def test_packaged_demo_passes_without_root(boot_machines: Callable[..., Machines]) -> None:
    machine = boot_machines("laptop")["laptop"]
    build_packages(machine.home_directory)
    machine.run_script("apt-get install --yes ./pomona*.deb")
    # The demo sizes itself to its cores, and other tests run beside it.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    assert "PASSED" in machine.run_script(f"cd /; taskset --cpu-list {cores} runuser --user nobody pomona-lab demo")
