#!/usr/bin/python3
"""Judges the record of an audit against each promise. Exits with 1 if one is violated."""

import argparse
import gc
import sys
from collections import defaultdict
from pathlib import Path

from control_checks import (check_capacity, check_epochs, check_protocols, check_quarantine, check_responses,
                            check_senders)
from digit_checks import check_digits
from history import History
from lifetime_checks import check_reaping, check_tombstones
from media_checks import LegChecker
from record import Fault, Pause, Record, SchedulingDelay, read_record
from rule_checks import RuleChecker
from verdict import Verdict, Violation

# A record in which one of these has nothing to judge proves nothing.
REQUIRED_CHECKS = ("P1 call exists", "P2 payload is the peer's", "P3 gap", "P3 prompt keeps its offset",
                   "P4 RTCP identity", "P4 digit is heard once", "P4 digit is complete", "P5 no older epoch",
                   "P6 acknowledged load")


def judge_record(record: Record) -> Verdict:
    history, faults, verdict = History(record), record.list_events(Fault), Verdict()
    for call in history.calls.values():
        RuleChecker(call, verdict).check_rule()
        for leg in call.legs:
            LegChecker(history, faults, call, leg, verdict).check_leg()
    for datagram in history.unattributed_datagrams:
        verdict.judge_item("P2 endpoint belongs to the call", history.is_from_unnamed_leg(datagram), datagram.time,
                           "packet on port {} from {}, which no response named", datagram.port, datagram.peer)
    check_digits(history, verdict)
    check_responses(history, verdict)
    check_reaping(history, verdict)
    check_tombstones(history, verdict)
    check_quarantine(history, verdict)
    check_protocols(history, verdict)
    check_epochs(history, verdict)
    check_senders(history, verdict)
    check_capacity(history, verdict)
    for check in REQUIRED_CHECKS:
        verdict.judge_item("record is complete", verdict.item_counts[check] > 0, 0, "no item for {!r}", check)
    return verdict


def print_violations(record: Record, violations: list[Violation]) -> None:
    """Prints the first violation of each check in each incident, with the delays and pauses around it."""
    faults, delays = record.list_events(Fault), record.list_events(SchedulingDelay)
    groups = defaultdict(list)
    for violation in sorted(violations, key=lambda violation: violation.time):
        incident = max(((fault.start_time, fault.name) for fault in faults if fault.start_time <= violation.time),
                       default=(0, "the Unix epoch"))
        groups[incident, violation.check].append(violation)
    for ((start_time, name), check), (first, *others) in groups.items():
        print(f"\n{check}: {1 + len(others)} from {first.time:.3f}, {first.time - start_time:.3f} s after {name}")
        print(f"  {first.description[:500]}")
        if nearby_delays := [delay for delay in delays if abs(delay.time - first.time) < 0.5]:
            delay = max(nearby_delays, key=lambda delay: delay.delay_s)
            print(f"  {delay.thread} waited {delay.delay_s * 1000:.0f} ms for a CPU")
        for pause in record.list_events(Pause):
            if pause.start_time <= first.time <= pause.end_time + 0.5:
                print(f"  {pause.node}/{pause.thread or 'all threads'} was stopped from "
                      f"{pause.start_time - first.time:+.3f} s to {pause.end_time - first.time:+.3f} s"
                      + (", and restarted" if pause.ends_in_restart else ""))


def check_directory(directory: Path) -> int:
    """Prints the verdict and returns the exit status."""
    # The record is millions of objects without cycles.
    gc.disable()
    record = read_record(directory)
    verdict = judge_record(record)
    print(f"{'Check':36}{'Items':>10}{'Violations':>12}")
    for check, item_count in sorted(verdict.item_counts.items()):
        print(f"{check:36}{item_count:10}{sum(violation.check == check for violation in verdict.violations):12}")
    gaps = ", ".join(f"{name} {gap_s * 1000:.0f}" for name, gap_s in sorted(verdict.worst_gaps_s.items()))
    print(f"\nWorst gaps above one ptime, in ms: {gaps}")
    print_violations(record, verdict.violations)
    print("\nFAILED" if verdict.violations else "\nPASSED")
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of audit.py")
    sys.exit(check_directory(parser.parse_args().directory))
