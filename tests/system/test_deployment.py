"""Installs the Debian packages on fresh machines, and follows docs/deployment.md there."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY, open_socket, parse_endpoint, wait_until
from machines import Machine
from rtp import Format, RtpEndpoint, RtpSource, exchange_packets

GUIDE_PATH = Path(__file__).parents[2] / "docs/deployment.md"
HOST_NAMES = ["host-0", "host-1", "host-2"]
WITNESS_NAMES = ["witness-0", "witness-1"]
MAIN_STEPS, GUARD_STEPS = GUIDE_PATH.read_text().split("## Optional: the guard")
CONTROL_ADDRESSES = {"switch": "192.0.2.2", "admin": "192.0.2.3", "witness-0": "192.0.2.20", "witness-1": "192.0.2.21",
                     "host-0": "192.0.2.10", "host-1": "192.0.2.11", "host-2": "192.0.2.12"}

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
    """Builds the topology of the guide's first table."""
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


def follow_guide(machines: Machines, steps: str) -> str:
    """Runs every code block on the machines that its first line names, and returns the output of the last."""
    for block in re.findall(r"^```\w*\n(.*?)^```", steps, re.DOTALL | re.MULTILINE):
        names = block.splitlines()[0].removeprefix("# On ").split(", ")
        with ThreadPoolExecutor() as executor:
            output = "".join(executor.map(lambda name: machines[name].run_script(block), names))
        print(output)
    return output


def check_capture(admin: Machine, crash_time: float) -> None:
    """The echo is one stream that only advances, and that resumes within the deadline after the crash."""
    output = admin.run_script("tshark -r /tmp/call.pcapng -d udp.port==4000,rtp -Y 'udp.dstport == 4000' -T fields "
                              "-e frame.time_epoch -e rtp.ssrc -e rtp.seq 2>/dev/null")
    rows = [line.split() for line in output.splitlines()]
    times = [float(row[0]) for row in rows]
    assert times[0] < crash_time - 0.5 and times[-1] > crash_time + 0.5
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 0.52
    assert {int(row[1], 16) for row in rows} == {int(admin.run_script("jq '.legs[0].ssrc' call.json"))}
    assert all(0 < (int(later[2]) - int(earlier[2])) % 65536 < 30 for earlier, later in zip(rows, rows[1:]))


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
            "curl --silent --output /dev/null --write-out '%{http_code}' --max-time 5 --cacert credentials/ca.crt "
            f"https://192.0.2.11:{target} || true"), target


def start_prometheus(admin: Machine) -> None:
    """Runs the configuration of docs/monitoring.md."""
    (configuration,) = re.findall(r"^```yaml\n(.*?)^```", GUIDE_PATH.with_name("monitoring.md").read_text(),
                                  re.DOTALL | re.MULTILINE)
    (admin.home_directory / "prometheus.yml").write_text(configuration)
    admin.run_script("apt-get install --yes --no-install-recommends prometheus\n"
                     "install -D -m 640 -g prometheus -t /etc/prometheus prometheus.yml "
                     "credentials/{monitoring.token,ca.crt}\n"
                     "systemctl restart prometheus")


def list_target_errors(admin: Machine) -> list[str]:
    """Returns an entry for each target of Prometheus, which is empty if its last scrape succeeded."""
    response = json.loads(admin.run_script("curl --silent --fail http://127.0.0.1:9090/api/v1/targets"))
    return ["" if target["health"] == "up" else target["lastError"] or target["health"]
            for target in response["data"]["activeTargets"]]


def run_ctl(machines: Machines, arguments: str) -> str:
    return machines["admin"].run_script(f". ./pomona.env; pomona ctl {arguments}")


def start_echo_call(admin: Machine) -> RtpEndpoint:
    def open_admin_socket(port: int, address: str) -> socket.socket:
        udp_socket = open_socket(f"/proc/{admin.init_pid}/ns/net", socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((address or "198.51.100.130", port))
        return udp_socket

    endpoint = RtpEndpoint(SimpleNamespace(open_client_socket=open_admin_socket))
    address, port = endpoint.socket.getsockname()
    body = json.dumps({"legs": [{"remote": f"{address}:{port}", "codec": "PCMU"}], "service": {"type": "echo"}})
    call = json.loads(admin.run_script(
        "curl --silent --fail-with-body --location-trusted --cacert credentials/ca.crt --request PUT --oauth2-bearer "
        f"$(cat credentials/api.token) https://192.0.2.10:8400/v1/calls/{port} --json '{body}'"))
    endpoint.relay_endpoint = parse_endpoint(call["legs"][0]["local"])
    return endpoint


def check_host_failures(machines: Machines) -> None:
    """Calls keep their streams through failures of whole hosts, with and without the witnesses, and behind a guard."""
    sources = {start_echo_call(machines["admin"]): RtpSource() for _ in range(12)}

    def disconnect_ports(*ports: str) -> None:
        """Drops all frames of these switch ports for longer than the deadline, without a carrier change."""
        names = ", ".join(f'"{port}"' for port in ports)
        machines["switch"].run_script(
            "nft 'table bridge fault { chain forward { type filter hook forward priority 0; "
            f"iifname {{ {names} }} drop; oifname {{ {names} }} drop; }}; }}'\n"
            "sleep 0.9; nft delete table bridge fault")

    def disconnect_hosts(*indexes: int) -> None:
        disconnect_ports(*(port for i in indexes for port in (f"host-{i}", f"swp{1 + i}", f"swp{4 + i}")))

    def kill_relays(names: list[str] = HOST_NAMES) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: machines[name].run_script("systemctl kill --signal KILL pomona-relay"),
                              names))

    def check_audio(description: str, apply_fault: Callable[[], None], max_gap_s: float, voter_count: int = 5) -> None:
        run_ctl(machines, f"wait --standbys 2 --voters {voter_count} --engines 3")
        run_ctl(machines, "switchover --to relay-0")
        for source in sources.values():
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
            assert len({packet.ssrc for packet in packets}) == 1, description
            assert all(0 < (later.sequence_number - earlier.sequence_number) % 65536 < 3000
                       for earlier, later in zip(packets, packets[1:])), description

    check_audio("the active's host", lambda: disconnect_hosts(0), 0.5)
    check_audio("the active's host and another", lambda: disconnect_hosts(0, 1), 0.5)
    check_audio("both standbys' hosts", lambda: disconnect_hosts(1, 2), 0.3)
    check_audio("the control network", lambda: disconnect_ports(*HOST_NAMES, *WITNESS_NAMES), 0.1)
    # The limit includes the time that systemd and the kernel take to end and start the processes.
    check_audio("all relays", kill_relays, 2)
    for name in HOST_NAMES:
        machines[name].run_script("sed -i '/witnesses/,+3d' /etc/pomona/relay.toml; systemctl reload pomona-relay")
    run_ctl(machines, "wait --voters 3")
    for name in WITNESS_NAMES:
        machines[name].run_script("systemctl stop pomona-witness")
    check_audio("the active's host, without witnesses", lambda: disconnect_hosts(0), 0.5, voter_count=3)
    follow_guide(machines, GUARD_STEPS)
    check_audio("the active, behind the guard", lambda: kill_relays(["host-0"]), 0.5, voter_count=3)
    run_ctl(machines, "wait --standbys 2 --voters 3")


def test_guide_leads_to_a_call_that_survives_a_failover(boot_machines: Callable[..., Machines]) -> None:
    machines = boot_machines(*CONTROL_ADDRESSES)
    connect_machines(machines)
    build_packages(machines["admin"].home_directory)

    assert follow_guide(machines, MAIN_STEPS).count("g711U") == 2
    crash_line = machines["host-0"].run_script("journalctl --quiet -o short-unix -u pomona-relay --grep status=9/KILL")
    check_capture(machines["admin"], crash_time=float(crash_line.split()[0]))
    check_open_ports(machines)
    machines["host-1"].run_script("systemctl reload pomona-engine; ls /run/pomona-engine/*.ring\n"
                                  "runuser --user pomona -- test -w /var/lib/pomona-engine/recordings")
    for extension in "voter", "journal-copy":
        machines["host-1"].run_script(f"test -s /var/lib/pomona-relay/group-0-relay-1.{extension}")
        machines["witness-1"].run_script(f"test -s /var/lib/pomona-witness/group-0-witness-1.{extension}")
    assert "origin=runtime_file" in machines["host-0"].read_log(), "systemd keeps the journal across a crash"

    start_prometheus(machines["admin"])
    check_host_failures(machines)
    wait_until(lambda: list_target_errors(machines["admin"]) == [""] * 3, "Prometheus has scraped every relay")
    assert "event=guard_epoch_saved" in machines["switch"].read_log()

    host = machines["host-2"]
    assert host.run_script("ps -o user= -C pomona").split() == ["pomona", "pomona"]
    host.run_script("systemctl reload pomona-relay pomona-agent")
    pids = host.run_script("pidof pomona")
    host.run_script("dpkg --install pomona_*.deb")
    assert host.run_script("pidof pomona") == pids, "an upgrade restarts nothing"
    host.run_script("dpkg --remove pomona; test -f /etc/pomona/cluster.secret; ! pidof pomona")


def test_packaged_demo_passes_without_root(boot_machines: Callable[..., Machines]) -> None:
    machine = boot_machines("laptop")["laptop"]
    build_packages(machine.home_directory)
    machine.run_script("apt-get install --yes ./pomona*.deb")
    # The demo sizes itself to its cores, and other tests run beside it.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    assert "PASSED" in machine.run_script(f"cd /; taskset --cpu-list {cores} runuser --user nobody pomona-lab demo")
