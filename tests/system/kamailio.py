"""Runs Kamailio with the example or the stock configuration in a lab's client namespace.

POMONA_KAMAILIO_ROOT selects another version, in a directory that debootstrap has made.
"""

import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from lab import Cluster, wait_until

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
CONFIG_PATH = EXAMPLE_DIRECTORY / "kamailio.cfg"
ROOT = Path(os.environ.get("POMONA_KAMAILIO_ROOT", "/"))
LIBRARY_DIRECTORY = next(ROOT.glob("usr/lib/*/kamailio"), ROOT / "kamailio").parent
KAMAILIO_COMMAND: list[str | Path] = [
    ROOT / "usr/bin/ld.so", "--library-path", f"{LIBRARY_DIRECTORY}:{LIBRARY_DIRECTORY}/kamailio",
    ROOT / "usr/sbin/kamailio", "-L", LIBRARY_DIRECTORY / "kamailio/modules"]
STOCK_CONFIG_PATH = ROOT / "etc/kamailio/kamailio.cfg"
SECRET = "7f3c9a1e5b2d8c4f"
PROXY_PORT = 5060
CONTROL_SOCKET = "tcp:198.18.0.10:2049"
# With these options, run_kamailio serves run_kamcmd.
CONTROL_OPTIONS = "--loadmodule=ctl.so", f"--modparam=ctl:binrpc:s:{CONTROL_SOCKET}"


def make_rtpengine_scenario(engine_count: int, engine_capacity: int, relay_thread_count: int = 1,
                            call_settings: str = "direct = false") -> str:
    """`call_settings` is the relays' [calls] table. By default every call uses an engine."""
    return (f"[cluster]\nengine_type = 'rtpengine'\nengines = {engine_count}\nengine_capacity = {engine_capacity}\n"
            f"relay_threads = {relay_thread_count}\nborder_controllers = 1\n"
            f"relay_config = '''[calls]\n{call_settings}'''\n[traffic]\ncalls = 0\n")


@contextmanager
def run_client_process(cluster: Cluster, name: str, *command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` in the client namespace and the state directory, with its output in logs/NAME.log."""
    with (cluster.state_directory / f"logs/{name}.log").open("a") as log, subprocess.Popen(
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


def edit_stock_config() -> str:
    return subprocess.check_output(["sed", "--file", EXAMPLE_DIRECTORY / "stock-kamailio.sed", STOCK_CONFIG_PATH],
                                   text=True).replace("/usr/share/pomona/examples", str(EXAMPLE_DIRECTORY))


def write_stock_config(cluster: Cluster, has_dial_plan: bool = True) -> Path:
    """With `has_dial_plan`, the example's dial plan replaces the stock rule that only local users may be called."""
    directory, text = cluster.state_directory, edit_stock_config()
    if has_dial_plan:
        # A test may load ctl.so itself, with its own socket.
        text = text.replace("\troute(AUTH);", "\troute(SERVICES);").replace('loadmodule "ctl.so"', "")
        text += re.findall(r"^route\[SERVICES\].*?^}\n", CONFIG_PATH.read_text(), re.DOTALL | re.MULTILINE)[0]
    (directory / "kamailio.cfg").write_text(text)
    (directory / "kamailio-local.cfg").write_text(
        f'#!define POMONA_SOCKET "udp:{cluster.description["ng_address"]}"\n#!define POMONA_SECRET "{SECRET}"\n'
        f'listen=udp:{cluster.description["client_address"]}:{PROXY_PORT}\nauto_aliases=no\nlog_stderror=yes\n')
    return directory / "kamailio.cfg"


@contextmanager
def run_kamailio(cluster: Cluster, *options: str, config_path: Path | None = None) -> Iterator[None]:
    """POMONA_KAMAILIO_CONFIG=stock makes the stock configuration the default."""
    if config_path is None:
        is_stock = os.environ.get("POMONA_KAMAILIO_CONFIG") == "stock"
        config_path = write_stock_config(cluster) if is_stock else CONFIG_PATH
    # Kamailio signals its whole process group when it exits, so it gets its own.
    with run_client_process(cluster, "kamailio", "env", f"POMONA_SECRET={SECRET}", "setsid", *KAMAILIO_COMMAND, "-DD",
                            "-E", "-m", "256", "-f", config_path, "-Y", cluster.state_directory, *options) as process:
        try:
            wait_until_bound(cluster, PROXY_PORT)
            yield
        finally:
            # A child that is being forked can miss SIGTERM, and would keep the port.
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: not is_port_bound(cluster, PROXY_PORT), f"UDP port {PROXY_PORT} is free")


def run_kamcmd(cluster: Cluster, *arguments: str) -> str:
    return subprocess.check_output(cluster.make_client_command("kamcmd", "-s", CONTROL_SOCKET, *arguments), text=True)


@contextmanager
def manage_kamailio(cluster: Cluster, config_path: Path | None = None) -> Iterator[Callable[[], None]]:
    """Runs Kamailio, and yields a function that kills it and starts another."""
    with ExitStack() as stack:
        def replace_process() -> None:
            stack.close()
            stack.enter_context(run_kamailio(cluster, config_path=config_path))

        replace_process()
        yield replace_process
