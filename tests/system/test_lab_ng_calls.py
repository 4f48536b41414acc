"""The lab's SBCs signal their calls over ng, and the verdict checks them like any others."""

from pathlib import Path

import pytest

from scenario import Table, make_fault, run_scenario, write_scenario

NG_CALL: Table = {"legs": 2, "signaling": "ng", "dtmf_per_minute": 10}


@pytest.mark.parametrize("engine_type", ["reference", "native"])
def test_ng_calls_survive_a_takeover(tmp_path: Path, engine_type: str) -> None:
    mix = [NG_CALL, NG_CALL | {"route": "auto"},
           NG_CALL | {"route": "auto", "signaling": "ng_volte", "codec": "AMR-WB"}]
    if engine_type == "native":
        mix += [NG_CALL | {"record": True}, NG_CALL | {"peer_codec": "PCMA", "cost": 2}]
    traffic = {"mix": mix, "lost_teardown_fraction": 0.1, "duplicate_request_fraction": 0.1,
               "duplicate_request_delay_ms": 500}
    report = run_scenario(write_scenario(tmp_path, {"engine_type": engine_type}, traffic, duration_s=3,
                                         faults=[make_fault(1, "kill", "active")]))
    assert report["faults"][0]["affected_streams"] > 0
    assert report["setups"]["acknowledged_per_s"] > 25
