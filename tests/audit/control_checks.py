"""Checks of responses and frames: admission, virtual endpoints, signaling, P5 and P6."""

import math
import socket
import struct
from collections import defaultdict
from itertools import pairwise

from history import History
from record import FORGED_EPOCH, Assertion, Exchange, Fault, Status, Takeover
from verdict import Verdict

# 198.18.1.0/24 holds the lab's virtual IPs of group 0.
VIRTUAL_PREFIX = bytes([198, 18, 1])
VIRTUAL_MAC = b"\x02\x56" + VIRTUAL_PREFIX + b"\x01"
ENGINE_PREFIX = bytes([198, 18, 128])
MAX_MAC_CLAIM_DELAY_S = 0.1
QUARANTINE_S = 4


def is_admission(exchange: Exchange) -> bool:
    return exchange.operation == "create" or (exchange.changes_route and exchange.route == "engine")


def check_responses(history: History, verdict: Verdict) -> None:
    faults = history.record.list_events(Fault)
    for exchange in history.record.list_events(Exchange):
        call = history.calls[exchange.call_number].call
        context = exchange.end_time, "call {}: {} returned {}", call.number, exchange.operation, exchange.attempts[-1:]
        if exchange.outcome == "unanswered":
            is_answered = exchange.is_late_duplicate() or any(fault.is_outage_at(exchange.end_time) for fault in faults)
        else:
            is_answered = exchange.outcome != "error" or exchange.is_duplicate
        verdict.judge_item("request is answered", is_answered, *context)
        if exchange.is_refused_for_outage() and not exchange.is_duplicate:
            scopes = {fault.allowed_refusals for fault in faults if fault.is_outage_at(exchange.end_time)}
            verdict.judge_item("refusal is justified", "all" in scopes, *context)
        if exchange.is_duplicate or exchange.outcome == "unanswered":
            continue
        if exchange.route == "auto" and exchange.outcome == "ok":
            verdict.judge_item("direct call has no engine", exchange.engine is None, *context)
        if exchange.operation == "create" or exchange.outcome == "refused":
            scopes = {fault.allowed_refusals for fault in faults if is_admission(exchange)
                      and fault.start_time <= exchange.end_time and exchange.start_time <= fault.end_time}
            may_refuse = "all" in scopes or ("normal" in scopes and not call.is_emergency)
            is_justified = exchange.outcome == "ok" or (exchange.outcome == "refused" and may_refuse)
            verdict.judge_item("refusal is justified", is_justified, *context)
    for assertion in history.record.list_events(Assertion):
        verdict.judge_item("incident ends as expected", assertion.holds, assertion.time, "{}", assertion.description)


def check_quarantine(history: History, verdict: Verdict) -> None:
    """A virtual endpoint that is reused too early would accept late packets from a reused SBC port."""
    # By endpoint and call: the latest time at which it can have been allocated, and the earliest of its release.
    uses: dict[str, dict[int, tuple[float, float]]] = defaultdict(dict)
    for number, call in history.calls.items():
        for exchange in call.exchanges:
            for endpoint in filter(None, exchange.local_endpoints):
                uses[endpoint][number] = uses[endpoint].get(number, (exchange.end_time,))[0], exchange.start_time
    for endpoint, intervals in uses.items():
        for (_, release_time), (allocation_time, _) in pairwise([(0, -math.inf), *sorted(intervals.values())]):
            verdict.judge_item("P2 virtual endpoint is quarantined", allocation_time - release_time >= QUARANTINE_S,
                               allocation_time, "{} is reused after {:.3f} s", endpoint, allocation_time - release_time)


def check_protocols(history: History, verdict: Verdict) -> None:
    """Only media and ng replies, both UDP, may come from a virtual IP. An ICMP error could end a call."""
    for time, frame in history.record.frames:
        if is_virtual_ipv4(frame):
            verdict.judge_item("P3 no signaling", frame[23] == socket.IPPROTO_UDP, time, "IP protocol {}", frame[23])


def is_virtual_ipv4(frame: bytes) -> bool:
    return frame[12:14] == b"\x08\x00" and frame[26:29] == VIRTUAL_PREFIX


def parse_epoch(frame: bytes) -> int | None:
    """Returns the epoch of a frame from a virtual IP. Fragments carry none; unsigned ARP counts as epoch 0."""
    if frame[12:14] == b"\x08\x06" and frame[28:31] == VIRTUAL_PREFIX:
        return int.from_bytes(frame[48:52], "big") if frame[42:46] == b"POM1" else 0
    if is_virtual_ipv4(frame):
        identification, fragment_field = struct.unpack_from("!HH", frame, 18)
        return None if fragment_field & 0x3fff else int(identification)
    return None


def check_epochs(history: History, verdict: Verdict) -> None:
    highest_epoch = 0
    for time, frame in history.record.frames:
        if (epoch := parse_epoch(frame)) is None:
            continue
        verdict.judge_item("P5 no older epoch", epoch >= highest_epoch, time, "epoch {} after {}", epoch, highest_epoch)
        if epoch > highest_epoch:
            verdict.judge_item("P5 forged epoch is ignored", epoch < FORGED_EPOCH, time, "epoch {}", epoch)
            highest_epoch = epoch


def check_senders(history: History, verdict: Verdict) -> None:
    senders: dict[int, bytes] = {}
    start_times: dict[int, float] = {}
    unplanned_epochs = {event.epoch for event in history.record.list_events(Takeover) if event.cause != "switchover"}
    for time, frame in history.record.frames:
        if (epoch := parse_epoch(frame)) is None:
            continue
        source, epoch_age_s = frame[6:12], time - start_times.setdefault(epoch, time)
        # A switch that has restarted also floods the engines' probes, which always have the relay's own MAC.
        is_probe = is_virtual_ipv4(frame) and frame[30:33] == ENGINE_PREFIX
        # The successor in a switchover sends from its own MAC before it claims the virtual MAC.
        may_use_own_mac = is_probe or (epoch not in unplanned_epochs and epoch_age_s <= MAX_MAC_CLAIM_DELAY_S)
        is_expected = source == VIRTUAL_MAC or (may_use_own_mac and senders.setdefault(epoch, source) == source)
        if frame[12:14] == b"\x08\x06":
            is_expected &= frame[22:28] == VIRTUAL_MAC
        verdict.judge_item("P5 one sender per epoch", is_expected, time, "epoch {} has a second MAC address", epoch)


def check_capacity(history: History, verdict: Verdict) -> None:
    capacities = {}
    for status in history.record.list_events(Status):
        for engine in status.body["engines"]:
            capacities[engine["name"]] = engine["capacity"]
            verdict.judge_item("P6 reported load", engine["load"] <= engine["capacity"], status.time, "{}", engine)
    # Independent of the relay's sums: a call counts between two successive responses that name the same engine.
    changes = []
    for call in history.calls.values():
        for first, second in pairwise(exchange for exchange in call.exchanges if exchange.engine):
            if first.engine == second.engine:
                changes += [(first.end_time, call.call.cost, first.engine),
                            (second.start_time, -call.call.cost, first.engine)]
    loads: dict[str | None, int] = defaultdict(int)
    for time, cost, name in sorted(changes):
        loads[name] += cost
        verdict.judge_item("P6 acknowledged load", loads[name] <= capacities[name], time,
                           "{} has load {} and capacity {}", name, loads[name], capacities[name])
