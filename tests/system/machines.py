"""Disposable Debian machines: containers that boot systemd on a copy-on-write view of a root file system."""

import os
import signal
import subprocess
import uuid
from pathlib import Path

from lab import wait_until

BOOT_SCRIPT = Path(__file__).with_name("boot-machine")
# A debootstrap tree also shows whether the packages declare all their dependencies; see CONTRIBUTING.md.
ROOT_DIRECTORY = os.environ.get("POMONA_MACHINE_ROOT", "/")


class Machine:
    """Has no network but the links that the test adds. `homes_directory`/`name` is its /root."""

    def __init__(self, name: str, homes_directory: Path) -> None:
        self.name = name
        self.home_directory = homes_directory / name
        self.home_directory.mkdir(parents=True)
        self.console_path = homes_directory.with_name(f"{name}.console")
        with self.console_path.open("w") as console:
            # The machine runs until its standard input is closed, so it also ends if this process is killed.
            self.process = subprocess.Popen(
                ["unshare", "--mount", BOOT_SCRIPT, name, ROOT_DIRECTORY, homes_directory, uuid.uuid4().hex],
                stdin=subprocess.PIPE, stdout=console, stderr=console,
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_IGN))
        self.init_pid = 0

    def wait_for_boot(self) -> None:
        def find_init() -> int:
            assert self.process.poll() is None, self.console_path.read_text()
            self.init_pid = find_descendant(self.process.pid, "systemd")
            return self.init_pid

        wait_until(find_init, f"systemd runs on {self.name}; see {self.console_path}", timeout_s=30)
        self.run_script("until systemctl --quiet is-active multi-user.target 2>/dev/null; do sleep 0.1; done")
        # Debian's udev rules give the device this mode, but a container runs no udev.
        self.run_script("! mountpoint --quiet /dev/net/tun && chmod 666 /dev/net/tun")

    def run_script(self, script: str, timeout_s: float = 180) -> str:
        """Runs `script` as root, and returns its output. Every command must succeed."""
        result = subprocess.run(
            ["nsenter", "--all", "--target", str(self.init_pid), "env", "--ignore-environment", "--chdir=/root",
             "HOME=/root", "PATH=/usr/local/bin:/usr/sbin:/usr/bin", "DEBIAN_FRONTEND=noninteractive",
             "bash", "-e", "-o", "pipefail", "-c", script],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_s)
        assert result.returncode == 0, f"on {self.name}:\n{script}\n{result.stdout}\n{self.read_log()}"
        return result.stdout

    def read_log(self) -> str:
        return self.run_script("journalctl --output cat --lines 200 --unit 'pomona-*' || true")

    def connect_to(self, interface: str, peer: "Machine", peer_interface: str) -> None:
        subprocess.run(["ip", "link", "add", interface, "netns", str(self.init_pid), "type", "veth",
                        "peer", peer_interface, "netns", str(peer.init_pid)], check=True)
        # Unlike a NIC, veth would leave checksums unfinished.
        for machine, name in (self, interface), (peer, peer_interface):
            subprocess.run(["nsenter", "--net", "--target", str(machine.init_pid), "ethtool", "--offload", name,
                            "tx", "off"], check=True, capture_output=True)

    def power_off(self) -> None:
        self.process.communicate(timeout=30)


def find_descendant(pid: int, program_name: str) -> int:
    """Returns the PID of a descendant of `pid` that runs `program_name`, or 0."""
    children = subprocess.run(["ps", "-o", "pid=,comm=", "--ppid", str(pid)], capture_output=True, text=True).stdout
    for child_pid, name in (line.split(maxsplit=1) for line in children.splitlines()):
        if found_pid := int(child_pid) if name == program_name else find_descendant(int(child_pid), program_name):
            return found_pid
    return 0
