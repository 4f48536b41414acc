"""P4 for digits: none is doubled or merged, and only one that overlaps an outage is shortened or lost.

A changed digit is a payload that the peer did not send, which media_checks.py reports.
"""

from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from history import CallHistory, History, Leg
from media_checks import MAX_UNAFFECTED_GAP_S, compute_steps, get_rtp_payload, is_digit
from record import DIGIT_PACKET_COUNT, Datagram, Fault
from verdict import Verdict

# The packets of each digit, by its event and volume, which together number the digits of a leg.
Digits = dict[tuple[int, int], list[Datagram]]


class Outage(NamedTuple):
    fault: Fault
    start_time: float
    end_time: float


def group_digits(packets: list[Datagram]) -> Digits:
    digits: Digits = defaultdict(list)
    for packet in filter(is_digit, packets):
        event, flags = get_rtp_payload(packet)[:2]
        digits[event, flags & 0x3f].append(packet)
    return digits


def measure_outage(fault: Fault, gap_end_times: list[float]) -> Outage:
    """An outage ends when the last stream resumes, which is usually long before the deadline of `fault`."""
    deadline = fault.applied_time + fault.recovery_timeout_s
    resume_time = max([fault.applied_time] + [time for time in gap_end_times if time <= deadline])
    return Outage(fault, fault.start_time, resume_time + MAX_UNAFFECTED_GAP_S)


def check_digits(history: History, verdict: Verdict) -> None:
    """Needs the gaps of all legs in `verdict`."""
    outages = [measure_outage(fault, verdict.gap_end_times)
               for fault in history.record.list_events(Fault) if fault.recovery_timeout_s > 0]
    for call in history.calls.values():
        for leg in call.legs if call.call.service != "prompt" else []:
            digits, name = group_digits(leg.received_rtp), f"call {call.call.number} leg {leg.index}"
            check_timestamps(name, digits, verdict)
            for key, packets in list_due_digits(call, leg, outages).items():
                received_packets = digits.get(key, [])
                has_end = get_rtp_payload(packets[-1]) in map(get_rtp_payload, received_packets)
                verdict.judge_item("P4 digit is complete", has_end, packets[0].time,
                                   "{}: digit {} has {} packets and no end", name, key, len(received_packets))


def check_timestamps(leg_name: str, digits: Digits, verdict: Verdict) -> None:
    for key, packets in digits.items():
        verdict.judge_item("P4 digit is heard once", len({packet.payload[4:8] for packet in packets}) == 1,
                           packets[-1].time, "{}: digit {} has two timestamps", leg_name, key)
    for (previous_key, previous), (key, current) in pairwise(digits.items()):
        _, timestamp_step = compute_steps(previous[0], current[0])
        verdict.judge_item("P4 digits are separate and in order",
                           timestamp_step > 0 and previous[-1].time <= current[0].time, current[0].time,
                           "{}: digit {} follows {} with a step of {}", leg_name, key, previous_key, timestamp_step)


def list_due_digits(call: CallHistory, leg: Leg, outages: list[Outage]) -> Digits:
    """Returns the digits that were sent in full, while the call had audio, and outside every outage."""
    def is_due(start_time: float, end_time: float) -> bool:
        return (any(start <= start_time and end_time <= end for start, end in call.list_audio_intervals())
                and not any(outage.start_time <= end_time and start_time <= outage.end_time
                            and call.may_be_affected(outage.fault, end_time) for outage in outages))

    # A request or a fault may overtake the packets that were sent just before it.
    return {key: packets for key, packets in group_digits(call.get_source_leg(leg).sent_rtp).items()
            if len(packets) == DIGIT_PACKET_COUNT and is_due(packets[0].time, packets[-1].time + MAX_UNAFFECTED_GAP_S)}
