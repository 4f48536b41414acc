"""Upgrades from the programs of the previous release, by the steps of CHANGELOG.md."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY, IDLE_SCENARIO, Cluster, wait_until
from ng_client import NgCall
from scenario import make_fault, write_scenario

PREVIOUS_BIN_DIRECTORY = Path(os.environ.get("POMONA_PREVIOUS_BIN_DIRECTORY",
                                             BIN_DIRECTORY.parent / "previous-release/build/bin")).resolve()
VOTER_NAMES = ["relay-0", "relay-1", "relay-2", "witness-0", "witness-1"]


@pytest.fixture
def voter_state_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="pomona-test-", dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.fixture
def previous_lab(tmp_path: Path, voter_state_directory: Path) -> Path:
    """Returns the previous release's lab, which also runs etcd. In it, a node's first restart is its upgrade."""
    if not PREVIOUS_BIN_DIRECTORY.exists():
        pytest.skip("the upgrade tests need `make previous-release`")
    directory = tmp_path / "bin"
    directory.mkdir()
    # The lab runs `pomona SUBCOMMAND --config FILE` from its own directory. systemd would set STATE_DIRECTORY.
    (directory / "pomona").write_text(f"""#!/bin/sh
        export STATE_DIRECTORY="{voter_state_directory}/$(basename "$3" .toml)"
        if mkdir "$STATE_DIRECTORY" 2>/dev/null; then exec "{PREVIOUS_BIN_DIRECTORY}/pomona" "$@"; fi
        exec "{BIN_DIRECTORY}/pomona" "$@"
        """)
    (directory / "pomona").chmod(0o755)
    return Path(shutil.copy(PREVIOUS_BIN_DIRECTORY / "pomona-lab", directory))


def run_previous_lab(program: Path, state_directory: Path, command: str, *arguments: str | Path) -> None:
    subprocess.run([program, command, "--state-dir", state_directory, *arguments], check=True)


def run_ctl(state_directory: Path, arguments: str) -> str:
    urls = ",".join("http://" + tomllib.loads(path.read_text())["api"]["listen"]
                    for path in state_directory.glob("relay-?.toml"))
    return subprocess.check_output([BIN_DIRECTORY / "pomona", "ctl", "--url", urls, "--token-file",
                                    state_directory / "api.token", *arguments.split()], text=True)


def test_group_is_upgraded_host_by_host_under_load(tmp_path: Path, previous_lab: Path, voter_state_directory: Path,
                                                   start_process: Callable[..., subprocess.Popen[str]]) -> None:
    # A restarted relay becomes the last standby. No stream may notice a step, and no call may be refused.
    steps = [make_fault(0.2, "kill", "arbiter:all"),
             make_fault(1.5, "restart", "witness:0"), make_fault(2.5, "restart", "witness:1"),
             make_fault(3.5, "restart", "standby"), make_fault(5, "restart", "standby"),
             make_fault(6.5, "switchover", "active", max_recovery_ms=0), make_fault(7.5, "restart", "spare")]
    crash = make_fault(10, "restart", "active", duration_s=0.5)
    scenario_path = write_scenario(tmp_path, traffic={"setups_per_s": 200}, duration_s=12, faults=[*steps, crash])
    report_path = tmp_path / "report.json"
    start_time = time.monotonic()
    lab = start_process([previous_lab, "run", scenario_path, "--report", report_path, "--state-dir", tmp_path])

    wait_until(lambda: len(list(voter_state_directory.iterdir())) == len(VOTER_NAMES), "every voter has started")
    run_ctl(tmp_path, "wait --standbys 2 --voters 5")
    assert "feature_level" not in json.loads(run_ctl(tmp_path, "status --json"))
    run_ctl(tmp_path, "wait --standbys 2 --voters 5 --feature-level 1 --timeout-s 30")
    assert sorted(path.parent.name for path in voter_state_directory.glob("*/*.voter")) == VOTER_NAMES
    wait_until(lambda: len(list(voter_state_directory.glob("*/*.journal-copy"))) == len(VOTER_NAMES),
               "every voter has a journal")

    exit_code = lab.wait(60)
    report = json.loads(report_path.read_text())
    # The previous lab counts an ICMP echo request as signaling, and does not answer it. So each worker of an upgraded
    # relay process sends one to each of the 2 SBCs at its start and every 4 s. There are 4 such processes.
    # Their path checks add 20 per second until they give up after 1.5 s, and then one every 4 s.
    worker_count = tomllib.loads((tmp_path / "relay-0.toml").read_text())["media"]["workers"]
    probe_count = report["violations"].pop("signaling_messages")
    assert probe_count <= (4 + 3 * (time.monotonic() - start_time) / 4) * 2 * (worker_count + 1) + 4 * 2 * 30
    assert not any(report["violations"].values()) and report["load"]["generated"] and exit_code == min(probe_count, 1)
    assert report["setups"]["refused"] == 0 and report["faults"][-1]["affected_streams"] > 0
    for path in (tmp_path / "logs").glob("relay-*"):
        assert re.search("event=config_warning .*etcd: ignored", path.read_text()), path


def test_agents_are_upgraded_after_the_level_has_risen(tmp_path: Path, previous_lab: Path) -> None:
    require_root("--client-namespace")
    cluster = Cluster(tmp_path, f"pomona-test-{os.getpid()}")

    def restart_node(target: str) -> None:
        run_previous_lab(previous_lab, tmp_path, "fault", "restart", target)
        run_ctl(tmp_path, "wait --standbys 2 --voters 5 --engines 3")

    def start_call() -> NgCall:
        call = NgCall(cluster)
        call.send_sdp("offer", "ab")
        call.send_sdp("answer", "ab")
        return call

    (tmp_path / "scenario.toml").write_text(IDLE_SCENARIO.replace("[cluster]", "[cluster]\nengine_type = 'rtpengine'"))
    run_previous_lab(previous_lab, tmp_path, "up", tmp_path / "scenario.toml", "--network", "xdp", "--direct-links",
                     "--client-namespace", str(cluster.client_namespace))
    try:
        calls = [start_call() for _ in range(6)]
        run_previous_lab(previous_lab, tmp_path, "fault", "kill", "arbiter:all")
        time.sleep(1)
        for target in "witness:0", "witness:1", "relay:0", "relay:1", "relay:2":
            restart_node(target)
            calls.append(start_call())
            for call in calls:
                call.check_audio("ab")
        run_ctl(tmp_path, "wait --feature-level 1")
        for index in range(3):
            # The calls depend on no engine's store, whatever mix of releases the engines run.
            for relay in cluster.description["relays"]:
                os.kill(relay["pid"], signal.SIGSTOP)
            for relay_index in range(3):
                run_previous_lab(previous_lab, tmp_path, "fault", "restart", f"relay:{relay_index}")
            restart_node(f"engine:{index}")
            calls.append(start_call())
            for call in calls:
                call.check_audio("ab")
    finally:
        run_previous_lab(previous_lab, tmp_path, "down")


def test_stopped_group_continues_above_the_imported_epoch(tmp_path: Path, previous_lab: Path,
                                                          voter_state_directory: Path) -> None:
    def get_epoch() -> int:
        return int(json.loads(run_ctl(tmp_path, "wait --standbys 2 --voters 5 --json"))["epoch"])

    def import_view(value: bytes) -> subprocess.CompletedProcess[str]:
        (tmp_path / "view").write_bytes(value)
        return subprocess.run([BIN_DIRECTORY / "pomona", "import-view", tmp_path / "view", "--config",
                               tmp_path / "relay-1.toml"], env={"STATE_DIRECTORY": voter_state_directory / "relay-1"},
                              capture_output=True, text=True)

    def read_stored_view() -> bytes:
        url = json.loads((tmp_path / "cluster.json").read_text())["arbiters"][0]["client_url"]
        return subprocess.check_output(["etcdctl", "--endpoints", url, "get", "--print-value-only",
                                        "/pomona/groups/0/view"])

    run_previous_lab(previous_lab, tmp_path, "up", write_scenario(tmp_path, traffic={"calls": 0}), "--direct-links")
    try:
        run_ctl(tmp_path, "switchover")
        previous_epoch = get_epoch()
        value = read_stored_view()
        # Without the engines, no running node knows the epoch.
        targets = [name.replace("-", ":") for name in VOTER_NAMES] + [f"engine:{index}" for index in range(4)]
        for target in targets:
            run_previous_lab(previous_lab, tmp_path, "fault", "kill", target)
        assert "view: " in import_view(b"junk").stderr
        assert (result := import_view(value)).returncode == 0, result.stderr
        imported_epoch = int(result.stdout.split()[-1].rstrip("."))
        for target in reversed(targets):
            run_previous_lab(previous_lab, tmp_path, "fault", "restart", target, "--reboot")
        assert get_epoch() > imported_epoch >= previous_epoch
        assert import_view(value).returncode == 1, "a running relay's file is locked"
    finally:
        run_previous_lab(previous_lab, tmp_path, "down")
