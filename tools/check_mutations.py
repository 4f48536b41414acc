#!/usr/bin/python3
"""Removes one safety mechanism at a time from a copy of the source, and checks that the tests notice."""

import argparse
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class Edit:
    path: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutation:
    name: str
    edits: list[Edit]
    test_name: str
    # A regular expression for the test's output.
    expected_output: str
    should_pass: bool = False


REMOVE_LEASE = Edit("src/dataplane/transmit_permission.hpp", "lease.is_valid(epoch, now)",
                    "(lease.is_valid(epoch, now) || true)")

MUTATIONS = [
    Mutation(
        "without commit before acknowledgment",
        [Edit("src/control/controller.cpp", "<= replica_.get_commit_index()", "<= replica_.get_last_index()")],
        "AcknowledgmentTest.SetupWaitsForEveryListedStandbyBeforeItReachesAnEngine",
        "is_answered",
    ),
    Mutation(
        "without the engines' receipts",
        [
            Edit(
                "src/control/calls/acceptance_wait.cpp",
                "awaits_receipt(pin_, revision_)",
                "awaits_receipt({}, revision_)",
            )
        ],
        "AcknowledgmentTest.UpdateWaitsForItsOwnEngineOnly",
        "is_answered",
    ),
    Mutation(
        "without the wait for a source packet after a start from disk",
        [Edit("src/control/endpoints/outage_monitor.cpp", "if (has_lost_changes)", "if (has_lost_changes && false)")],
        "RecoveryTest.EveryLegWaitsForItsSourceAfterAStartFromDamagedDisks",
        "awaits_source",
    ),
    Mutation(
        "with forwarding before that wait is committed",
        [Edit("src/control/endpoints/outage_monitor.cpp", "!= first_revision)", "< first_revision)")],
        "RecoveryTest.EveryLegWaitsForItsSourceAfterAStartFromDamagedDisks",
        "awaits_source",
    ),
    Mutation(
        "without the quarantine",
        [Edit("src/rules/rule_table.cpp", "now + config_.port_quarantine", "now - now")],
        "FewPortsTest.QuarantineSurvivesATakeover",
        "Outcome::no_ports",
    ),
    Mutation(
        "without anchor commit",
        [
            Edit(
                "src/control/controller.cpp",
                "++counters_.mapping_commit_count;",
                "return effects_.send_to_dataplane(dataplane::SetMapping{proposal.slot, proposal.mapping});",
            )
        ],
        "ControlOutageTest.LinksResumeAfterAPauseOfEachRelayAndAMediaOutage",
        "P4: ",
    ),
    Mutation(
        "without the capacity check",
        [Edit("src/placement/capacity_plan.cpp", "candidate.free_cost >= cost && ", "")],
        "CapacityTest.CallsThatFitNowhereWaitAndEmergencyCallsReturnFirst",
        "P6: ",
    ),
    Mutation("without the lease", [REMOVE_LEASE], "UnguardedFencingTest.LeaseAloneSilencesAZombie", "P5: "),
    Mutation(
        "without the lease, behind a guard: the zombie sends and nothing is delivered",
        [REMOVE_LEASE],
        "FencingTest.GuardDeliversNoPacketOfAZombie",
        "fenced_packet_count=[1-9]",
        should_pass=True,
    ),
    Mutation(
        "without the guard",
        [Edit("src/guard/epoch_filter.cpp", "return verdict == Verdict::pass;", "return true;")],
        "FencingTest.GuardStopsAZombieWhoseClockStoodStill",
        "P5: ",
    ),
]


def check_mutation(mutation: Mutation, copy_directory: Path) -> bool:
    """Returns whether the test's result is the one that `mutation` expects."""
    for edit in mutation.edits:
        text = (copy_directory / edit.path).read_text()
        if text.count(edit.original) != 1:
            sys.exit(f"{edit.path} contains {edit.original!r} {text.count(edit.original)} times, expected once")
        (copy_directory / edit.path).write_text(text.replace(edit.original, edit.replacement))
    subprocess.run(["ninja", "--quiet", "control_test"], cwd=copy_directory / "build", check=True)
    for edit in mutation.edits:
        shutil.copy(SOURCE_DIRECTORY / edit.path, copy_directory / edit.path)

    test_program = copy_directory / "build/tests/control/control_test"
    result = subprocess.run([test_program, f"--gtest_filter={mutation.test_name}"], capture_output=True, text=True)
    has_expected_output = re.search(mutation.expected_output, result.stdout) is not None
    is_expected = has_expected_output and (result.returncode == 0) == mutation.should_pass
    print(f"{'ok' if is_expected else 'UNEXPECTED'}: {mutation.name}", flush=True)
    if not is_expected:
        print(result.stdout, result.stderr)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("copy_directory", type=Path, help="where to put and build the copy of the source")
    copy_directory = parser.parse_args().copy_directory.resolve()
    shutil.copytree(
        SOURCE_DIRECTORY,
        copy_directory,
        ignore=shutil.ignore_patterns(".git", "build", "build-*"),
        copy_function=shutil.copy,
        dirs_exist_ok=True,
    )
    subprocess.run(
        ["cmake", "-B", "build", "-G", "Ninja", "--log-level=WARNING", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"],
        cwd=copy_directory,
        check=True,
    )
    results = [check_mutation(mutation, copy_directory) for mutation in MUTATIONS]
    print(f"mutations: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
