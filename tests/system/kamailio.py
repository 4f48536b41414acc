"""Runs the example Kamailio configuration in a lab's client namespace."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from lab import Cluster, wait_until

CONFIG_PATH = Path(__file__).parents[2] / "examples/kamailio.cfg"
PROXY_PORT = 5060


def make_rtpengine_scenario(engine_count: int, engine_capacity: int, relay_thread_count: int = 1,
                            relay_config: str = "") -> str:
    return (f"[cluster]\nengine_type = 'rtpengine'\nengines = {engine_count}\nengine_capacity = {engine_capacity}\n"
            f"relay_threads = {relay_thread_count}\nborder_controllers = 1\nrelay_config = '''{relay_config}'''\n"
            "[traffic]\ncalls = 0\n")


@contextmanager
def run_client_process(cluster: Cluster, name: str, *command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` in the client namespace and the state directory, with its output in logs/NAME.log."""
    with (cluster.state_directory / f"logs/{name}.log").open("w") as log, subprocess.Popen(
            cluster.make_client_command(*command), cwd=cluster.state_directory, stdin=subprocess.DEVNULL, stdout=log,
            stderr=log) as process:
        try:
            yield process
        finally:
            process.terminate()
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                process.kill()


def is_port_bound(cluster: Cluster, port: int) -> bool:
    command = cluster.make_client_command("ss", "--no-header", "--numeric", "--udp", "--all", f"sport = {port}")
    return bool(subprocess.check_output(command))


def wait_until_bound(cluster: Cluster, port: int) -> None:
    wait_until(lambda: is_port_bound(cluster, port), f"UDP port {port} is bound")


@contextmanager
def run_kamailio(cluster: Cluster, *options: str) -> Iterator[None]:
    # Kamailio signals its whole process group when it exits, so it gets its own.
    with run_client_process(cluster, "kamailio", "setsid", "kamailio", "-DD", "-E", "-m", "256", "-f", CONFIG_PATH,
                            "-Y", cluster.state_directory, *options) as process:
        try:
            wait_until_bound(cluster, PROXY_PORT)
            yield
        finally:
            # A child that is being forked can miss SIGTERM, and would keep the port.
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not is_port_bound(cluster, PROXY_PORT), f"UDP port {PROXY_PORT} is free")
