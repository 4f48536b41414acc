"""Every action and target of the scenario format, on real processes under load."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from conftest import require_root
from lab import POMONA_LAB, list_children, run_lab, wait_until
from scenario import Table, make_fault, run_scenario, write_scenario

# Each of these must interrupt some audio, which shows that it was applied, and still keep every promise.
DISRUPTIVE_FAULTS = [
    make_fault(1, "kill", "active"),
    make_fault(1, "kill", "engine:busiest"),
    make_fault(1, "restart", "active", duration_s=0.5),
    make_fault(1, "restart", "engine:1", duration_s=0.5),
    make_fault(1, "restart", "segment", duration_s=0.3, max_recovery_ms=800),
    make_fault(1, "pause", "active", duration_s=1),
    make_fault(1, "pause", "engine:random", duration_s=1),
    make_fault(1, "isolate", "active", duration_s=1),
    make_fault(1, "isolate", "engine:0", duration_s=1),
    make_fault(1, "isolate", "border_controller:1", duration_s=0.3),
    make_fault(1, "isolate", "segment", duration_s=0.3),
    make_fault(1, "cut_link", "active", peer="segment", duration_s=1),
    make_fault(1, "cut_link", "active", peer="segment", direction="to_peer", duration_s=1),
    make_fault(1, "cut_link", "active", peer="border_controller:1", network="media", duration_s=1),
    make_fault(1, "cut_link", "engine:2", peer="active", direction="to_peer", duration_s=1),
    make_fault(1, "stall_media", "engine:busiest", duration_s=1),
]

# None of these may interrupt any stream.
INAUDIBLE_FAULTS = [
    make_fault(1, "kill", "standby"),
    make_fault(1, "restart", "spare", duration_s=0.5),
    make_fault(1, "isolate", "standby", duration_s=1),
    make_fault(1, "isolate", "witness:0", duration_s=1),
    make_fault(1, "restart", "witness:1", duration_s=1, replace_disk=True),
    make_fault(1, "switchover", "active", max_recovery_ms=0),
    make_fault(1, "drain", "engine:0", max_recovery_ms=20),
]


def describe_fault(fault: Table) -> str:
    return "-".join(str(fault[key]) for key in ("action", "target", "peer", "direction") if key in fault)


@pytest.mark.parametrize("fault", DISRUPTIVE_FAULTS, ids=describe_fault)
def test_audio_recovers_from_disruptive_fault(tmp_path: Path, fault: Table) -> None:
    report = run_scenario(write_scenario(tmp_path, duration_s=3, faults=[fault]))
    assert report["faults"][0]["affected_streams"] > 0
    assert report["faults"][0]["worst_gap_ms"] > 10


@pytest.mark.parametrize("transport", ["udp", "shared_memory"])
def test_segment_transport_survives_restarts_of_both_sides(tmp_path: Path, transport: str) -> None:
    faults = [make_fault(0.5, "restart", "engine:1", duration_s=0.5),
              make_fault(2, "restart", "segment", duration_s=0.3, max_recovery_ms=800),
              make_fault(4, "pause", "active", duration_s=1)]
    report = run_scenario(write_scenario(tmp_path, duration_s=6, faults=faults), "--transport", transport)
    assert report["transport"] == transport


@pytest.mark.parametrize("fault", INAUDIBLE_FAULTS, ids=describe_fault)
def test_inaudible_fault_refuses_no_call(tmp_path: Path, fault: Table) -> None:
    report = run_scenario(write_scenario(tmp_path, duration_s=3, faults=[fault]))
    assert report["setups"]["refused"] == 0


@pytest.mark.parametrize("direction", ["both", "to_peer"])
def test_cut_between_two_relays_leaves_no_standby(tmp_path: Path, direction: str) -> None:
    fault = make_fault(1, "cut_link", "active", peer="standby", direction=direction, duration_s=1)
    report = run_scenario(write_scenario(tmp_path, duration_s=4, cluster={"relays": 2}, faults=[fault]))
    assert report["time_without_standby_ms"] > 700


def test_impaired_links(tmp_path: Path, network: str) -> None:
    impairment = {"duration_s": 1, "loss": 0.01, "duplicate": 0.01, "reorder": 0.01, "delay_ms": 2}
    faults = [make_fault(1, "impair", "segment", **impairment), make_fault(3, "impair", "active", **impairment)]
    report = run_scenario(write_scenario(tmp_path, duration_s=5, faults=faults), "--network", network)
    assert min(report["media"]["impaired_packets"].values()) > 0
    assert report["media"]["latency_ms"]["p999"] > 40


def test_frames_stay_in_order_when_a_delay_ends(tmp_path: Path, network: str) -> None:
    fault = make_fault(1, "impair", "border_controller:0", duration_s=1, delay_ms=50)
    report = run_scenario(write_scenario(tmp_path, duration_s=3, faults=[fault]), "--network", network)
    assert report["media"]["latency_ms"]["p999"] > 50


def test_stall_of_the_bridge_while_a_link_returns_to_the_kernel_is_no_violation(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    require_root("--network xdp")
    # Stops the bridge's process while nft removes the redirection, and for at least two ptimes.
    (tmp_path / "nft").write_text(f"""#!/bin/sh
        if grep --quiet --no-messages "fwd to" "$2"; then touch "$0.redirected"
        elif [ -e "$0.redirected" ]; then
          mv "$0.redirected" "$0.stalled"; kill -STOP $PPID; (sleep 0.05; kill -CONT $PPID) & sleep 0.01
        fi
        exec {shutil.which("nft")} "$@"
        """)
    (tmp_path / "nft").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    # The bridge drops all frames of a stall that the host prolongs, so there are several stalls.
    faults = [make_fault(time, "impair", "border_controller:0", duration_s=0.5, delay_ms=2) for time in range(1, 5)]
    report_path = tmp_path / "report.json"
    # The stall can also exceed the maximum transit delay, so only the order is checked.
    scenario_path = write_scenario(tmp_path, duration_s=5.5, faults=faults)
    run_lab("run", scenario_path, "--report", report_path, "--network", "xdp")
    assert (tmp_path / "nft.stalled").exists()
    report = json.loads(report_path.read_text())
    assert report["media"]["impaired_packets"]["reordered"] > 0
    assert report["violations"]["sequence_violations"] == 0


def test_stalled_switch_delivers_nothing_to_reused_endpoints(tmp_path: Path, network: str) -> None:
    faults = [make_fault(0.5, "impair", "border_controller:0", duration_s=1.5, delay_ms=2),
              make_fault(1, "pause", "segment", duration_s=0.3)]
    scenario_path = write_scenario(tmp_path, duration_s=3, traffic={"calls": 100, "setups_per_s": 200}, faults=faults)
    assert run_scenario(scenario_path, "--network", network)["faults"][1]["worst_gap_ms"] > 200


def test_zombie_active_with_stale_arp_cache(tmp_path: Path, network: str) -> None:
    faults = [make_fault(0.9, "drop_announcements", "border_controller:1", duration_s=1.5, max_recovery_ms=2000),
              make_fault(1, "pause", "active", duration_s=1)]
    report = run_scenario(write_scenario(tmp_path, duration_s=4, faults=faults), "--network", network)
    assert report["violations"]["stale_epoch_packets"] == 0


def test_two_relays_and_an_engine_fail_together(tmp_path: Path) -> None:
    faults = [make_fault(1, "kill", target) for target in ("active", "standby", "engine:busiest")]
    report = run_scenario(write_scenario(tmp_path, duration_s=3, faults=faults))
    assert report["faults"][0]["nodes"] != report["faults"][1]["nodes"]
    assert report["setups"]["refused"] == 0


def test_two_groups_share_the_engines(tmp_path: Path, network: str) -> None:
    faults = [make_fault(1, "kill", "active", group=1), make_fault(2, "kill", "engine:busiest")]
    scenario_path = write_scenario(tmp_path, duration_s=3, cluster={"groups": 2}, faults=faults)
    report = run_scenario(scenario_path, "--network", network)
    assert report["faults"][0]["nodes"][0] in ("relay-3", "relay-4", "relay-5")


def test_every_traffic_key(tmp_path: Path) -> None:
    mix = [{"codec": codec, "ptime_ms": ptime_ms, "legs": 1 + index % 2, "cost": 1 + index % 2, "weight": 1 + index,
            "priority": "emergency" if index == 0 else "normal", "silence_fraction": 0.3, "dtmf_per_minute": 20,
            "source_changes_per_minute": 20, "start_near_wrap": True}
           for index, (codec, ptime_ms) in enumerate([("PCMU", 20), ("PCMA", 30), ("G722", 20), ("G729", 10),
                                                      ("AMR-WB", 40), ("opus", 20)])]
    traffic: Table = {"mix": mix, "hold_time": "exponential", "border_controller_skew": 2, "endpoint_reuse": "fifo",
                      "lost_teardown_fraction": 0.1, "duplicate_request_fraction": 0.2,
                      "duplicate_request_delay_ms": 500, "late_media_ms": 200}
    burst = {"at_s": 0.5, "duration_s": 2, "setups_per_s": 400, "mean_hold_time_s": 1, "teardown_fraction": 0.1}
    faults = [make_fault(1.5, "kill", "active"), make_fault(3, "kill", "engine:busiest")]
    report = run_scenario(write_scenario(tmp_path, duration_s=4, seed=7, traffic=traffic, bursts=[burst],
                                         faults=faults))
    assert report["peak_calls"] > 450


def test_missed_deadline_exits_with_1(tmp_path: Path) -> None:
    fault = make_fault(0.5, "isolate", "segment", duration_s=1)
    report = run_scenario(write_scenario(tmp_path, duration_s=2.5, faults=[fault]), expected_exit_code=1)
    assert not report["passed"]
    assert report["violations"]["recovery_deadline_misses"] > 0


def test_affected_stream_and_missing_standby_exit_with_1(tmp_path: Path) -> None:
    fault = make_fault(0.3, "restart", "active", max_recovery_ms=0)
    scenario_path = write_scenario(tmp_path, duration_s=10, faults=[fault])
    command = [POMONA_LAB, "run", scenario_path, "--report", tmp_path / "report.json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        def list_relay_pids() -> set[int]:
            return {pid for pid, line in list_children(lab.pid).items() if re.search(r"relay-\d\.toml", line)}

        wait_until(lambda: len(list_relay_pids()) == 3, "the relays have started")
        initial_pids = list_relay_pids()
        wait_until(lambda: list_relay_pids() - initial_pids, "the active has restarted", timeout_s=30)
        # The lab does not know of this stop, so to it the restarted relay never rejoins.
        os.kill((list_relay_pids() - initial_pids).pop(), signal.SIGSTOP)
        lab.communicate()
    violations = json.loads((tmp_path / "report.json").read_text())["violations"]
    assert lab.returncode == 1
    assert violations["recovery_deadline_misses"] > 0
    assert violations["late_standbys"] == 1


def test_feeders_carry_direct_and_bridged_calls_through_a_switchover_and_a_crash(tmp_path: Path) -> None:
    require_root("--network xdp")
    # The lab uses feeders above 10,000 forwarded packets/s per core, and at least 60,000.
    call_count = 80 * max(len(os.sched_getaffinity(0)), 6)
    mix = [{"legs": 2, "route": route, "dtmf_per_minute": 6.0} for route in ("auto", "engine")]
    scenario_path = write_scenario(tmp_path, duration_s=4, cluster={"engine_capacity": call_count},
                                   traffic={"calls": call_count, "setups_per_s": 50, "packet_rate_scale": 1.0,
                                            "mix": mix},
                                   faults=[make_fault(1, "switchover", "active"), make_fault(2.5, "kill", "active")])
    report = run_scenario(scenario_path, "--network", "xdp", "--scale", "1")
    assert report["media"]["forwarded_packets_per_s"] > 125 * call_count
