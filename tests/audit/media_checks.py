"""Checks of the packets that one leg received: P2, P3 and P4."""

import struct
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import pairwise

from history import CallHistory, History, Leg
from record import (DTMF_PAYLOAD_TYPE, PROMPT_FIRST_CODE, PROMPT_STEP_COUNT, PROMPT_STEP_S, PTIME_S, RTP_HEADER,
                    SAMPLE_RATE, Datagram, Fault)
from verdict import Verdict

MAX_UNAFFECTED_GAP_S = 0.1
MAX_SEQUENCE_STEP = 2999
MAX_CLOCK_ERROR_S = 0.5
RTCP_SDES, RTCP_BYE = 202, 203


def is_digit(datagram: Datagram) -> bool:
    return datagram.payload[1] & 0x7f == DTMF_PAYLOAD_TYPE


def get_rtp_payload(datagram: Datagram) -> bytes:
    return datagram.payload[RTP_HEADER.size:]


def split_rtcp(compound: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yields the type, first SSRC and remaining body of each packet."""
    while compound:
        _, packet_type, word_count, ssrc = struct.unpack_from("!BBHI", compound)
        yield packet_type, ssrc, compound[8:4 + 4 * word_count]
        compound = compound[4 + 4 * word_count:]


class LegChecker:
    def __init__(self, history: History, faults: list[Fault], call: CallHistory, leg: Leg, verdict: Verdict) -> None:
        self._history, self._faults, self._call, self._leg, self._verdict = history, faults, call, leg, verdict
        self._is_prompt = call.call.service == "prompt"
        self._source_rtp = [] if self._is_prompt else call.get_source_leg(leg).sent_rtp
        self._starts_in_outage = any(fault.is_outage_at(setup.end_time)
                                     for setup in call.exchanges[:1] for fault in faults)
        self._prefix = f"{call.call.protocol} {call.call.service} call {call.call.number} leg {leg.index}: "

    def check_leg(self) -> None:
        self._check_destinations()
        self._check_payloads()
        self._check_gaps()
        self._check_loss()
        self._check_moves()
        self._check_identity()
        self._check_counters()
        self._check_audio_order()

    def _judge_item(self, check: str, holds: bool, time: float, template: str, *arguments: object) -> None:
        self._verdict.judge_item(check, holds, time, self._prefix + template, *arguments)

    def _check_destinations(self) -> None:
        for is_rtcp, datagrams in enumerate([self._leg.received_rtp, self._leg.received_rtcp]):
            owner = self._call.call.number, self._leg.index, bool(is_rtcp)
            bindings = {port: [binding for binding in self._history.list_bindings(port)
                               if (binding.call_number, binding.leg_index, binding.is_rtcp) == owner]
                        for port in {datagram.port for datagram in datagrams}}
            for time, _, port, _, _ in datagrams:
                is_bound = any(self._history.permits_packet(binding, port, time) for binding in bindings[port])
                self._judge_item("P2 endpoint belongs to the call", is_bound, time,
                                 "packet on port {} at {:.3f}, outside {}", port, time, bindings[port])

    def _check_payloads(self) -> None:
        sent_payloads = set(map(get_rtp_payload, self._source_rtp))
        for datagram in self._leg.received_rtp:
            payload = get_rtp_payload(datagram)
            if self._is_prompt:
                self._check_prompt_offset(datagram.time, payload)
            else:
                self._judge_item("P2 payload is the peer's", payload in sent_payloads, datagram.time,
                                 "the peer did not send {!r}", payload[:16])

    def _check_prompt_offset(self, time: float, payload: bytes) -> None:
        setup, period_s = self._call.exchanges[0], PROMPT_STEP_COUNT * PROMPT_STEP_S
        offset_s = (payload[0] - PROMPT_FIRST_CODE + 0.5) * PROMPT_STEP_S
        lag_s = (time - setup.start_time - offset_s + MAX_CLOCK_ERROR_S) % period_s - MAX_CLOCK_ERROR_S
        # In an outage, the engine may be late to start the prompt.
        latest_start_time = max(setup.end_time, self._leg.received_rtp[0].time if self._starts_in_outage else 0)
        is_expected = len(set(payload)) <= 2 and lag_s <= latest_start_time - setup.start_time + MAX_CLOCK_ERROR_S
        self._judge_item("P3 prompt keeps its offset", is_expected, time, "the prompt lags by {:.2f} s", lag_s)

    def _list_gaps(self) -> Iterator[tuple[float, float]]:
        """A gap starts when the first packet after an arrival is sent, so a stall of the client is not one."""
        arrivals = [datagram.time for datagram in self._leg.received_rtp]
        departures = [datagram.time for datagram in self._source_rtp]
        for start, end in self._call.list_audio_intervals():
            for previous, current in pairwise(
                    [start, *arrivals[bisect_left(arrivals, start):bisect_left(arrivals, end)], end]):
                if self._is_prompt:
                    yield previous + PTIME_S, current
                elif (index := bisect_right(departures, previous)) < len(departures):
                    yield departures[index], current

    def _check_gaps(self) -> None:
        for start, end in self._list_gaps():
            is_allowed = end - start <= MAX_UNAFFECTED_GAP_S or any(
                self._is_gap_allowed(fault, start, end) for fault in self._faults)
            self._judge_item("P3 gap", is_allowed, end, "gap of {:.0f} ms", (end - start) * 1000)
            if end - start > PTIME_S:
                self._verdict.gap_end_times.append(end)
                name = next((fault.name for fault in self._faults if fault.start_time <= end <= fault.end_time), "none")
                self._verdict.worst_gaps_s[name] = max(self._verdict.worst_gaps_s.get(name, 0), end - start)

    def _is_gap_allowed(self, fault: Fault, start: float, end: float) -> bool:
        timer_start_time = fault.applied_time if fault.is_outage else min(start, fault.applied_time)
        if fault.is_fleet_power_loss and start <= fault.applied_time:
            # The leg gets nothing until its own next packet.
            timer_start_time = next((sent.time for sent in self._leg.sent_rtp if sent.time >= fault.applied_time), end)
        return (start >= fault.start_time - MAX_UNAFFECTED_GAP_S and end <= timer_start_time + fault.recovery_timeout_s
                and self._call.may_be_affected(fault, end))

    def _awaits_source(self, time: float) -> bool:
        """After a power loss in a fleet, the leg gets nothing until its own next packet."""
        return any(fault.is_fleet_power_loss and fault.applied_time <= time
                   and not any(fault.applied_time <= sent.time <= time for sent in self._leg.sent_rtp)
                   for fault in self._faults)

    def _check_loss(self) -> None:
        received_payloads = set(map(get_rtp_payload, self._leg.received_rtp))
        for fault in self._faults:
            if fault.max_lost_packet_count is None or self._awaits_source(fault.start_time):
                continue
            for start, end in self._call.list_audio_intervals():
                # A request may overtake the packets that were sent just before it.
                start, end = max(start, fault.start_time), min(end - MAX_UNAFFECTED_GAP_S, fault.end_time)
                if start >= end or self._is_prompt:
                    continue
                loss_times = [datagram.time for datagram in self._source_rtp
                              if start <= datagram.time <= end and get_rtp_payload(datagram) not in received_payloads]
                self._judge_item("P3 loss in planned work", len(loss_times) <= fault.max_lost_packet_count,
                                 min(loss_times, default=start), "{} packets lost", len(loss_times))

    def _check_moves(self) -> None:
        received_payloads = set(map(get_rtp_payload, self._leg.received_rtp))
        intervals = self._call.list_audio_intervals()
        for (start, request_time), (response_time, end) in pairwise(intervals):
            if not any(move.changes_route and move.start_time == request_time for move in self._call.exchanges):
                continue
            start = max(start, request_time - MAX_UNAFFECTED_GAP_S)
            end = min(end - MAX_UNAFFECTED_GAP_S, response_time + MAX_UNAFFECTED_GAP_S)
            if any(fault.start_time <= end + MAX_UNAFFECTED_GAP_S and start <= fault.applied_time + max(
                    fault.recovery_timeout_s, MAX_UNAFFECTED_GAP_S) for fault in self._faults):
                continue
            lost_count = sum(start <= datagram.time <= end and get_rtp_payload(datagram) not in received_payloads
                             for datagram in self._source_rtp)
            self._judge_item("P3 loss in a change of route", lost_count <= 1, request_time, "{} packets lost",
                             lost_count)

    def _check_identity(self) -> None:
        # ng does not state the SSRC, so there the first packet defines it.
        expected: dict[str, object] = {"ssrc": exchange.ssrcs[self._leg.index]
                                       for exchange in self._call.exchanges[:1] if exchange.ssrcs}
        for datagram in self._leg.received_rtp:
            ssrc = RTP_HEADER.unpack_from(datagram.payload)[4]
            self._judge_item("P4 one SSRC", expected.setdefault("ssrc", ssrc) == ssrc, datagram.time, "SSRC {}", ssrc)
        for datagram in self._leg.received_rtcp:
            for packet_type, ssrc, body in split_rtcp(datagram.payload):
                holds = (expected.setdefault("ssrc", ssrc) == ssrc and packet_type != RTCP_BYE
                         and (packet_type != RTCP_SDES or expected.setdefault("cname", body) == body))
                self._judge_item("P4 RTCP identity", holds, datagram.time,
                                 "RTCP type {} with SSRC {} and body {!r}", packet_type, ssrc, body)

    def _check_counters(self) -> None:
        for previous, current in pairwise(self._leg.received_rtp):
            sequence_step, timestamp_step = compute_steps(previous, current)
            self._judge_item("P4 sequence number", 1 <= sequence_step <= MAX_SEQUENCE_STEP, current.time,
                             "step of {}", sequence_step)
            min_step = 0 if is_digit(previous) and is_digit(current) else 1
            self._judge_item("P4 timestamp", timestamp_step >= min_step, current.time, "step of {}", timestamp_step)
        for previous, current in pairwise(datagram for datagram in self._leg.received_rtp if not is_digit(datagram)):
            error_s = compute_steps(previous, current)[1] / SAMPLE_RATE - (current.time - previous.time)
            self._judge_item("P4 timestamp follows time", abs(error_s) <= MAX_CLOCK_ERROR_S, current.time,
                             "the step differs from the elapsed time by {:.3f} s", error_s)

    def _check_audio_order(self) -> None:
        """Rewritten counters would hide audio that a node has replayed, or has released after newer audio."""
        send_times = {get_rtp_payload(packet): packet.time for packet in self._source_rtp if not is_digit(packet)}
        times = [(send_time, packet.time) for packet in self._leg.received_rtp
                 if (send_time := send_times.get(get_rtp_payload(packet)))]
        for (previous, _), (current, arrival_time) in pairwise(times):
            self._judge_item("P4 audio is in order", previous < current, arrival_time,
                             "audio sent at {:.3f} follows audio sent at {:.3f}", current, previous)


def compute_steps(previous: Datagram, current: Datagram) -> tuple[int, int]:
    """Returns the signed differences of the sequence numbers and of the timestamps."""
    first, second = RTP_HEADER.unpack_from(previous.payload), RTP_HEADER.unpack_from(current.payload)
    return (second[2] - first[2] + 2**15) % 2**16 - 2**15, (second[3] - first[3] + 2**31) % 2**32 - 2**31
