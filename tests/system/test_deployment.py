"""Installs the Debian packages on fresh machines, and follows docs/deployment.md there."""

import os
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY
from machines import Machine

GUIDE_PATH = Path(__file__).parents[2] / "docs/deployment.md"
HOST_NAMES = ["host-0", "host-1", "host-2"]
CONTROL_ADDRESSES = {"switch": "192.0.2.2", "admin": "192.0.2.3",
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
    for name in "admin", *HOST_NAMES:
        machines[name].connect_to("eth0", switch, name)
        switch.run_script(f"ip link set dev {name} master eth0 up")
    for name, address in CONTROL_ADDRESSES.items():
        machines[name].run_script(f"ip address add {address}/24 dev eth0; ip link set eth0 up")
    for index, name in enumerate(HOST_NAMES):
        machines[name].connect_to("eth1", switch, f"swp{1 + index}")
        machines[name].connect_to("eth2", switch, f"swp{4 + index}")
    machines["admin"].connect_to("eth1", switch, "swp7")


def follow_guide(machines: Machines) -> str:
    """Runs every code block on the machines that its first line names, and returns the output of the last."""
    for block in re.findall(r"^```\w*\n(.*?)^```", GUIDE_PATH.read_text(), re.DOTALL | re.MULTILINE):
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
    assert list_open_ports("host-1") == {
        "udp 192.0.2.11:7400", *(f"tcp 192.0.2.11:{port}" for port in (2379, 2380, 7401, 7402, 8400)),
        *(f"udp 198.51.100.31:{port}" for port in range(4096, 4224, 2))}
    for target, expected_status in {"2379/health": "000", "2380/members": "000", "7401": "000", "7402": "000",
                                    "8400/v1/status": "401", "8400/metrics": "401", "8400/healthz": "200"}.items():
        assert expected_status == machines["admin"].run_script(
            "curl --silent --output /dev/null --write-out '%{http_code}' --max-time 5 --cacert credentials/ca.crt "
            f"https://192.0.2.11:{target} || true"), target


def test_guide_leads_to_a_call_that_survives_a_failover(boot_machines: Callable[..., Machines]) -> None:
    machines = boot_machines(*CONTROL_ADDRESSES)
    connect_machines(machines)
    build_packages(machines["admin"].home_directory)

    assert follow_guide(machines).count("g711U") == 2
    crash_line = machines["host-0"].run_script("journalctl --quiet -o short-unix -u pomona-relay --grep status=9/KILL")
    check_capture(machines["admin"], crash_time=float(crash_line.split()[0]))
    assert "event=guard_epoch_saved" in machines["switch"].read_log()
    check_open_ports(machines)
    assert "election = 100ms" in machines["host-1"].run_script("journalctl --quiet -u etcd")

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
