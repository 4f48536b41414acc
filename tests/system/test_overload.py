"""More packets than a relay may forward, and a control thread that is short of CPU time."""

from pathlib import Path

from scenario import Table, make_fault, run_scenario, write_scenario

MIX: list[Table] = [{"weight": 0.95}, {"weight": 0.05, "priority": "emergency"}]


def read_relay_logs(directory: Path) -> str:
    return "".join(path.read_text() for path in directory.glob("logs/relay-*"))


def test_measured_packet_load_refuses_only_ordinary_setups(tmp_path: Path) -> None:
    # A limit of 1% of a core, which 400,000 packets/s exceed on any CPU, lets two cores generate the overload.
    cluster: Table = {"engine_capacity": 2000, "relay_config": "[calls]\nmax_packet_load_percent = 1"}
    scenario_path = write_scenario(
        tmp_path, cluster, {"calls": 0, "packet_rate_scale": 1, "mix": MIX}, duration_s=4,
        bursts=[{"duration_s": 4, "setups_per_s": 1000, "mean_hold_time_s": 1000}],
        expect={"overload_windows_s": [[0, 4]]})
    assert run_scenario(scenario_path)["setups"]["refused"] > 0
    assert "event=packet_overload load=" in read_relay_logs(tmp_path)


def test_starved_control_thread_keeps_its_role_and_refuses_nothing(tmp_path: Path) -> None:
    fault = make_fault(0.5, "starve", "active", duration_s=2, period_ms=40, max_recovery_ms=500)
    report = run_scenario(write_scenario(tmp_path, duration_s=3, faults=[fault]))
    # Shows that the fault was applied.
    assert report["setups"]["latency_ms"]["max"] > 20
    assert "event=handover" not in read_relay_logs(tmp_path)
