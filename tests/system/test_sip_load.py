"""A small run of sip_load.py, and evidence that its checker can fail."""

from pathlib import Path
from typing import Any

import pytest

from conftest import require_root
from rtp_capture import CALLEE_FIRST_PORT, PTIME_S, Fault, Packet, count_violations
from sip_load import run_load


def test_sipp_calls_survive_relay_and_engine_faults(tmp_path: Path) -> None:
    require_root("--network xdp")
    violations, faults = run_load(30, tmp_path)
    assert violations == {}
    assert all(fault.worst_gap_s > 0 for fault in faults)


def make_stream() -> list[Packet]:
    return [Packet(index * PTIME_S, CALLEE_FIRST_PORT, "198.18.1.1:16384", 2, 7, index, index * 160, True, index)
            for index in range(200)]


def list_violations(packets: list[Packet]) -> list[str]:
    return list(count_violations(packets, [Fault("kill", "active", 0.5, start_time_s=2, end_time_s=2)], 1))


@pytest.mark.parametrize("defect, violation", [
    ({"ssrc": 8}, "ssrc_changes"), ({"sequence_number": 3}, "sequence_violations"),
    ({"timestamp": 0}, "timestamp_violations"), ({"epoch": 1}, "stale_epoch_packets"),
    ({"send_index": 3}, "repeated_audio_packets"),
    ({"source": "198.18.1.1:16386"}, "misdelivered_packets"), ({"is_from_caller": False}, "misdelivered_packets")])
def test_checker_finds_defective_packet(defect: dict[str, Any], violation: str) -> None:
    packets = make_stream()
    packets[50] = packets[50]._replace(**defect)
    assert list_violations(packets) == [violation]


@pytest.mark.parametrize("first_lost_index, lost_count, expected_violations", [
    (100, 24, []), (100, 26, ["excessive_gaps"]), (10, 6, ["excessive_gaps"]), (100, 100, ["incomplete_streams"])])
def test_checker_limits_gaps(first_lost_index: int, lost_count: int, expected_violations: list[str]) -> None:
    packets = make_stream()
    del packets[first_lost_index:first_lost_index + lost_count]
    assert list_violations(packets) == expected_violations
