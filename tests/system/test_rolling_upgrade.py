"""Upgrades a group of release 0.3.0 host by host, by the steps of CHANGELOG.md."""

import json
import os
import shutil
import subprocess
import wave
from collections.abc import Callable
from pathlib import Path

import pytest

from conftest import require_root
from lab import BIN_DIRECTORY, NATIVE_SCENARIO, Cluster, wait_until
from ng_client import NgCall
from scenario import make_fault, write_scenario
from test_upgrade import run_ctl, run_previous_lab

RELEASE_BIN_DIRECTORY = BIN_DIRECTORY.parent / "release-0.3.0/build/bin"
VOTER_TARGETS = ["witness:0", "witness:1", "relay:0", "relay:1", "relay:2"]


@pytest.fixture
def previous_lab(tmp_path: Path) -> Path:
    """Returns the lab of release 0.3.0. In it, a node's first restart is its upgrade."""
    if not RELEASE_BIN_DIRECTORY.exists():
        pytest.skip("the upgrade tests need `make previous-release`")
    directory = tmp_path / "bin"
    directory.mkdir()
    # The lab runs the programs of its own directory. Their last argument is the node's configuration file.
    for name in "pomona", "pomona-engine":
        (directory / name).write_text(f"""#!/bin/bash
            if mkdir "${{!#}}.started" 2>/dev/null; then exec "{RELEASE_BIN_DIRECTORY}/{name}" "$@"; fi
            exec "{BIN_DIRECTORY}/{name}" "$@"
            """)
        (directory / name).chmod(0o755)
    return Path(shutil.copy(RELEASE_BIN_DIRECTORY / "pomona-lab", directory))


def get_feature_level(state_directory: Path) -> int:
    return int(json.loads(run_ctl(state_directory, "wait --standbys 2 --voters 5 --json"))["feature_level"])


def test_upgrade_under_load_loses_no_packet_and_refuses_no_call(
        tmp_path: Path, previous_lab: Path, start_process: Callable[..., subprocess.Popen[str]]) -> None:
    # A restarted relay becomes the last standby.
    steps = [make_fault(1.5, "restart", "witness:0"), make_fault(2.5, "restart", "witness:1"),
             make_fault(3.5, "restart", "standby"), make_fault(5, "restart", "standby"),
             make_fault(6.5, "switchover", "active", max_recovery_ms=0), make_fault(7.5, "restart", "spare")]
    crash = make_fault(10, "restart", "active", duration_s=0.5)
    scenario_path = write_scenario(tmp_path, traffic={"setups_per_s": 200}, duration_s=12, faults=[*steps, crash])
    report_path = tmp_path / "report.json"
    lab = start_process([previous_lab, "run", scenario_path, "--report", report_path, "--state-dir", tmp_path])

    wait_until(lambda: len(list(tmp_path.glob("*.started"))) >= len(VOTER_TARGETS), "every voter has started")
    assert get_feature_level(tmp_path) == 1
    run_ctl(tmp_path, "wait --standbys 2 --voters 5 --feature-level 2 --timeout-s 30")
    assert lab.wait(60) == 0
    report = json.loads(report_path.read_text())
    assert report["setups"]["refused"] == 0 and report["faults"][-1]["affected_streams"] > 0


@pytest.mark.parametrize("upgrades_engines_first", [False, True])
def test_upgrade_keeps_ng_calls_records_and_recordings(tmp_path: Path, previous_lab: Path,
                                                       upgrades_engines_first: bool) -> None:
    require_root("--client-namespace")
    cluster = Cluster(tmp_path, f"pomona-test-{os.getpid()}")

    def start_call(flags: str = "") -> NgCall:
        call = NgCall(cluster)
        call.send_sdp("offer", "ab", flags=flags)
        call.send_sdp("answer", "ab")
        call.check_audio("ab")
        return call

    def export_recording(call: NgCall) -> bytes:
        path = tmp_path / "export.wav"
        run_ctl(tmp_path, f"recordings export {call.call_id} {path}")
        with wave.open(str(path)) as file:
            return file.readframes(file.getnframes())

    (tmp_path / "scenario.toml").write_text(NATIVE_SCENARIO)
    run_previous_lab(previous_lab, tmp_path, "up", tmp_path / "scenario.toml", "--client-namespace",
                     str(cluster.client_namespace))
    try:
        ended_call = start_call("record-call=on")
        ended_call.send_command("delete", {})
        calls = [start_call(flags) for flags in ["", "record-call=on"] * 3]
        record = run_ctl(tmp_path, f"calls show {ended_call.call_id} --json")
        assert get_feature_level(tmp_path) == 1

        engine_targets = [f"engine:{index}" for index in range(3)]
        for target in engine_targets + VOTER_TARGETS if upgrades_engines_first else VOTER_TARGETS + engine_targets:
            run_previous_lab(previous_lab, tmp_path, "fault", "restart", target)
            run_ctl(tmp_path, "wait --standbys 2 --voters 5 --engines 3")
            for call in calls:
                call.check_audio("ab")
            calls.append(start_call("record-call=on"))
        run_ctl(tmp_path, "wait --feature-level 2")

        assert json.loads(run_ctl(tmp_path, f"calls show {ended_call.call_id} --json"))["key"] == json.loads(
            record)["key"]
        assert any(export_recording(ended_call))
        for call in calls:
            call.send_sdp("offer", "ba")
            call.send_sdp("answer", "ba")
            call.check_audio("ab")
        calls[1].send_command("delete", {})
        assert any(export_recording(calls[1]))
    finally:
        run_previous_lab(previous_lab, tmp_path, "down")
