"""Several groups over one engine pool, and failure domains."""

from pathlib import Path

from scenario import Table, make_fault, run_scenario, write_scenario

# More groups than one engine serves.
POOL: Table = {"groups": 4, "relays": 2, "engines": 6, "border_controllers": 4}


def test_relay_failure_leaves_other_groups_alone(tmp_path: Path) -> None:
    report = run_scenario(write_scenario(tmp_path, POOL, duration_s=3, expect={"refusal_windows_s": [[1, 60]]},
                                         faults=[make_fault(1, "kill", "active", group=3)]))
    assert report["faults"][0]["nodes"][0] in ("relay-6", "relay-7")
    # Group 3 has 12% of the calls. The verdict holds the streams of all others to the limit for unaffected ones.
    assert 0 < report["faults"][0]["affected_streams"] < 0.25 * 2 * report["peak_calls"]


def test_drained_engine_leaves_every_group(tmp_path: Path) -> None:
    report = run_scenario(write_scenario(tmp_path, POOL, duration_s=4, faults=[make_fault(1, "drain", "engine:0")]))
    loads = report["series"]["engine_load"][0]
    assert loads[0] > 0 and loads[-1] == 0


def test_reserve_absorbs_a_failure_domain(tmp_path: Path) -> None:
    cluster: Table = {"engines": 6, "engine_capacity": 100, "engines_per_failure_domain": 2}
    burst = {"at_s": 0, "duration_s": 1, "setups_per_s": 200}
    faults = [make_fault(1.5, "kill", f"engine:{index}") for index in (2, 3)]
    report = run_scenario(write_scenario(tmp_path, cluster, {"calls": 350, "setups_per_s": 0}, duration_s=3,
                                         bursts=[burst], faults=faults))
    assert report["peak_calls"] == 400 and report["setups"]["refused"] > 0
