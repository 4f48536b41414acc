"""Runs a short audit. The checker must pass its record, and fail it for each defect that is added."""

import copy
import os
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from checker import judge_record, print_violations
from control_checks import ENGINE_PREFIX, is_virtual_ipv4, parse_epoch
from digit_checks import group_digits
from history import CallHistory, History
from media_checks import get_rtp_payload, is_digit
from record import (FORGED_EPOCH, RTP_HEADER, Assertion, Datagram, Exchange, Fault, Frame, Pause, Record, Status,
                    Takeover, Timers, read_record)

INCIDENTS = ["relay_kill", "engine_kill", "switchover", "wrong_source", "forged_epochs", "engine_address_conflict"]


def record_audit(directory: Path, *options: str) -> Record:
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("the promise audit needs root with permission to create network namespaces")
    subprocess.run([sys.executable, Path(__file__).with_name("audit.py"), directory, "--record-only", "--calls=24",
                    "--background-calls=300", *options], check=True)
    return read_record(directory)


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Record:
    return record_audit(tmp_path_factory.mktemp("audit"), "--tombstone-lifetime-s=8", "--incidents", *INCIDENTS)


def list_reaped_calls(calls: list[CallHistory]) -> list[tuple[CallHistory, Exchange, Exchange]]:
    """Returns each with its abandonment and the first query that did not find it."""
    return [(call, abandonment, next(query for query in call.exchanges if query.outcome == "not_found"))
            for call in calls for abandonment in call.exchanges
            if abandonment.operation == "abandon" and call.exchanges[-1].outcome == "not_found"]


class RecordEditor:
    """Changes a copy of a record, by default in the bridged call that received the most packets."""

    def __init__(self, record: Record) -> None:
        self.record = Record(copy.deepcopy(record.events), list(record.datagrams), list(record.frames))
        self.calls = sorted(History(self.record).calls.values(), key=lambda call: -len(call.legs[0].received_rtp))
        self.call = next(call for call in self.calls if call.call.service == "bridge")
        self.packets = self.call.legs[0].received_rtp
        self.packet = next(packet for packet in self.packets[20:] if not is_digit(packet))
        self.query = next(exchange for exchange in self.call.exchanges if exchange.operation == "get")

    def replace_datagram(self, original: Datagram, replacement: Datagram) -> None:
        self.record.datagrams[self.record.datagrams.index(original)] = replacement

    def add_to_field(self, offset: int, size: int, increment: int, datagram: Datagram | None = None) -> None:
        datagram = datagram or self.packet
        payload = bytearray(datagram.payload)
        value = (int.from_bytes(payload[offset:offset + size], "big") + increment) % 256**size
        payload[offset:offset + size] = value.to_bytes(size, "big")
        self.replace_datagram(datagram, datagram._replace(payload=bytes(payload)))

    def append_frame(self, epoch_step: int, source_mac: bytes | None = None) -> None:
        time, frame = next(frame for frame in reversed(self.record.frames)
                           if is_virtual_ipv4(frame.content) and parse_epoch(frame.content) is not None)
        identification = ((parse_epoch(frame) or 0) + epoch_step).to_bytes(2, "big")
        self.record.frames.append(
            Frame(time, frame[:6] + (source_mac or frame[6:12]) + frame[12:18] + identification + frame[20:]))

    def replace_source_mac_after_crash(self) -> None:
        epochs = {event.epoch for event in self.record.list_events(Takeover) if event.cause != "switchover"}
        index = next(index for index, (_, frame) in enumerate(self.record.frames)
                     if parse_epoch(frame) in epochs and frame[30:33] != ENGINE_PREFIX)
        time, frame = self.record.frames[index]
        self.record.frames[index] = Frame(time, frame[:6] + bytes(6) + frame[12:])

    def append_conflicting_announcement(self) -> None:
        time, frame = next(frame for frame in reversed(self.record.frames) if frame.content[42:46] == b"POM1")
        self.record.frames.append(Frame(time, frame[:22] + bytes(6) + frame[28:]))

    def append_icmp_frame(self) -> None:
        time, frame = next(frame for frame in reversed(self.record.frames) if is_virtual_ipv4(frame.content))
        self.record.frames.append(Frame(time, frame[:23] + bytes([socket.IPPROTO_ICMP]) + frame[24:]))

    def replay_audio(self) -> None:
        """Puts the first audio of the stream behind the header of a later packet."""
        audio = next(get_rtp_payload(packet) for packet in self.packets if not is_digit(packet))
        self.replace_datagram(self.packet, self.packet._replace(payload=self.packet.payload[:RTP_HEADER.size] + audio))

    def reuse_virtual_endpoint(self) -> None:
        time = self.call.exchanges[0].end_time + 1
        self.record.events += [replace(self.call.call, number=0),
                               replace(self.call.exchanges[0], call_number=0, start_time=time, end_time=time, ports=[])]

    def drop_packets(self, fault_name: str, duration_s: float) -> None:
        start = next(fault.start_time for fault in self.record.list_events(Fault) if fault.name == fault_name)
        self.record.datagrams = [datagram for datagram in self.record.datagrams
                                 if datagram.is_sent or not start <= datagram.time <= start + duration_s]

    def drop_sent_packets(self, fault_name: str, duration_s: float) -> None:
        """Selects packets by their send times, because a stalled client neither sends nor receives for a while."""
        fault_time = next(fault.start_time for fault in self.record.list_events(Fault) if fault.name == fault_name)
        packets = [packet for call in self.calls for leg in call.legs for packet in leg.sent_rtp
                   if packet.time >= fault_time and not is_digit(packet)]
        end_time = min(packet.time for packet in packets) + duration_s
        payloads = {get_rtp_payload(packet) for packet in packets if packet.time <= end_time}
        self.record.datagrams = [datagram for datagram in self.record.datagrams
                                 if datagram.is_sent or get_rtp_payload(datagram) not in payloads]

    def drop_packets_around_moves(self) -> None:
        times = [exchange.start_time for exchange in self.record.list_events(Exchange) if exchange.changes_route]
        self.record.datagrams = [datagram for datagram in self.record.datagrams
                                 if datagram.is_sent or all(abs(datagram.time - time) > 0.04 for time in times)]

    def report_engine_of_direct_call(self) -> None:
        query = next(exchange for exchange in self.record.list_events(Exchange)
                     if (exchange.operation, exchange.route, exchange.outcome) == ("get", "auto", "ok"))
        query.engine = "engine-0"

    def reuse_port(self) -> None:
        """Adds a call that was acknowledged on the same ports while the packets of `call` went on."""
        self.record.events += [replace(self.call.call, number=0), replace(
            self.call.exchanges[0], call_number=0, start_time=self.packet.time - 0.01, end_time=self.packet.time - 0.01,
            local_endpoints=[])]

    def repeat_digit(self) -> None:
        packets = [packet for call in self.calls for packet in call.legs[0].received_rtp if is_digit(packet)]
        self.add_to_field(4, 4, 1, packets[1])

    def merge_digits(self) -> None:
        digits = max((group_digits(call.legs[0].received_rtp) for call in self.calls), key=len)
        (first, *_), (second, *_), *_ = digits.values()
        self.replace_datagram(
            second, second._replace(payload=second.payload[:4] + first.payload[4:8] + second.payload[8:]))

    def drop_digit_ends(self) -> None:
        ends = {packet for call in self.calls for packet in call.legs[0].received_rtp
                if is_digit(packet) and get_rtp_payload(packet)[1] & 0x80}
        self.record.datagrams = [datagram for datagram in self.record.datagrams if datagram not in ends]

    def recreate_dialog(self) -> None:
        queries = max(([query for query in call.exchanges if query.creation_time] for call in self.calls), key=len)
        queries[-1].creation_time = 1

    def shift_prompt(self) -> None:
        call = next(call for call in self.calls if call.call.service == "prompt")
        self.add_to_field(12, 1, 50, call.legs[0].received_rtp[0])

    def find_reaped_call(self, service: str = "bridge") -> tuple[CallHistory, Exchange]:
        """Returns the last call that was reaped, and the first query that shows it."""
        return max(((call, query) for call, _, query in list_reaped_calls(self.calls) if call.call.service == service),
                   key=lambda item: item[1].end_time)

    def send_before_reaping(self) -> None:
        call, query = self.find_reaped_call()
        time = query.end_time - self.record.list_events(Timers)[0].idle_timeout_s + 1
        self.record.datagrams.append(call.legs[1].sent_rtp[-1]._replace(time=time))

    def take_over_before_reaping(self) -> None:
        self.append_frame(1)
        self.record.frames[-1] = self.record.frames[-1]._replace(time=self.find_reaped_call()[1].end_time - 2)

    def delay_reaping(self) -> None:
        call, query = self.find_reaped_call()
        for exchange in call.exchanges[call.exchanges.index(query) - 1:]:
            exchange.start_time += 10
            exchange.end_time += 10

    def play_prompt_after_reaping(self) -> None:
        call, query = self.find_reaped_call("prompt")
        self.record.datagrams.append(call.legs[0].received_rtp[-1]._replace(time=query.end_time + 1.1))

    def reap_held_call(self) -> None:
        call = next(call for call in self.calls if any("sendonly" in exchange.request for exchange in call.exchanges))
        call.exchanges[2].outcome = "not_found"

    def expire_tombstone(self, protocol: str, outcome: str, response: str) -> None:
        protocols = {call.call.number: call.call.protocol for call in self.calls}
        for exchange in self.record.list_events(Exchange):
            if exchange.is_late_duplicate() and protocols[exchange.call_number] == protocol:
                exchange.outcome, exchange.attempts = outcome, [(exchange.end_time, "", response)]


DEFECTS: list[tuple[str, Callable[[RecordEditor], object]]] = [
    ("P1 call exists", lambda editor: setattr(editor.query, "outcome", "not_found")),
    ("P1 ended call stays absent", lambda editor: setattr(editor.call.exchanges[0], "outcome", "refused")),
    ("P1 rule is as acknowledged", lambda editor: setattr(editor.query, "remote_ports", [0, 0])),
    ("P1 rule is as acknowledged", lambda editor: editor.query.local_endpoints.reverse()),
    ("P3 loss in a change of route", RecordEditor.drop_packets_around_moves),
    ("direct call has no engine", RecordEditor.report_engine_of_direct_call),
    ("P1 ng dialog is the same", RecordEditor.recreate_dialog),
    ("P1 call exists", RecordEditor.reap_held_call),
    ("P1 call is not reaped early", RecordEditor.send_before_reaping),
    ("P1 call is not reaped early", RecordEditor.take_over_before_reaping),
    ("silent call is reaped", RecordEditor.delay_reaping),
    ("P1 tombstone lasts", lambda editor: editor.expire_tombstone("http", "error", "HTTP/1.1 409 Conflict")),
    ("P1 tombstone lasts", lambda editor: editor.expire_tombstone("ng", "ok", '{"result": "ok"}')),
    ("P2 endpoint belongs to the call", RecordEditor.play_prompt_after_reaping),
    ("P2 endpoint belongs to the call", RecordEditor.reuse_port),
    ("P2 endpoint belongs to the call", lambda editor: editor.record.datagrams.append(editor.packet._replace(port=2))),
    ("P2 endpoint belongs to the call",
     lambda editor: editor.record.datagrams.append(editor.packet._replace(peer=("198.18.1.1", 4096)))),
    ("P2 payload is the peer's", lambda editor: editor.add_to_field(12, 4, 1)),
    ("P2 virtual endpoint is quarantined", RecordEditor.reuse_virtual_endpoint),
    ("P3 no signaling", RecordEditor.append_icmp_frame),
    ("P3 gap", lambda editor: editor.drop_packets("relay_kill", 0.56)),
    ("P3 gap", lambda editor: editor.drop_packets("wrong_source", 0.16)),
    # Within the deadline, but also on the calls of the other engines.
    ("P3 gap", lambda editor: editor.drop_packets("engine_kill", 0.2)),
    ("P3 loss in planned work", lambda editor: editor.drop_sent_packets("switchover", 0.05)),
    ("P3 prompt keeps its offset", RecordEditor.shift_prompt),
    ("P4 one SSRC", lambda editor: editor.add_to_field(8, 4, 1)),
    ("P4 RTCP identity", lambda editor: editor.add_to_field(4, 4, 1, editor.call.legs[0].received_rtcp[0])),
    ("P4 sequence number", lambda editor: editor.record.datagrams.insert(
        editor.record.datagrams.index(editor.packet), editor.packet)),
    ("P4 sequence number", lambda editor: editor.add_to_field(2, 2, 3000, editor.packets[-1])),
    ("P4 timestamp", lambda editor: editor.add_to_field(4, 4, -80000)),
    ("P4 timestamp follows time", lambda editor: editor.add_to_field(4, 4, 4800)),
    ("P4 audio is in order", RecordEditor.replay_audio),
    ("P4 digit is heard once", RecordEditor.repeat_digit),
    ("P4 digits are separate and in order", RecordEditor.merge_digits),
    ("P4 digit is complete", RecordEditor.drop_digit_ends),
    ("P5 no older epoch", lambda editor: editor.append_frame(-1)),
    ("P5 one sender per epoch", lambda editor: editor.append_frame(0, bytes(6))),
    ("P5 one sender per epoch", RecordEditor.replace_source_mac_after_crash),
    ("P5 one sender per epoch", RecordEditor.append_conflicting_announcement),
    ("P5 forged epoch is ignored", lambda editor: editor.append_frame(FORGED_EPOCH)),
    ("P6 acknowledged load", lambda editor: setattr(editor.call.call, "cost", 10**6)),
    ("P6 reported load", lambda editor: editor.record.list_events(Status)[0].body["engines"][0].update(load=10**6)),
    ("refusal is justified", lambda editor: setattr(editor.call.exchanges[0], "outcome", "refused")),
    ("request is answered", lambda editor: setattr(editor.query, "outcome", "unanswered")),
    ("incident ends as expected", lambda editor: editor.record.events.append(Assertion(0, "a standby joins", False))),
    ("record is complete", lambda editor: editor.record.frames.clear()),
]


def count_violations(record: Record) -> Counter[str]:
    return Counter(violation.check for violation in judge_record(record).violations)


@pytest.fixture(scope="module")
def original_counts(record: Record) -> Counter[str]:
    return count_violations(record)


def test_every_promise_holds(record: Record) -> None:
    verdict = judge_record(record)
    print_violations(record, verdict.violations)
    assert len(verdict.violations) == 0
    assert set(verdict.item_counts) == {check for check, _ in DEFECTS}


def test_idle_timeouts_and_tombstones_span_a_takeover(record: Record) -> None:
    calls = History(record).calls
    times = [fault.start_time for fault in record.list_events(Fault) if fault.name in ("relay_kill", "switchover")]
    assert any(abandonment.end_time < time < query.start_time
               for _, abandonment, query in list_reaped_calls(list(calls.values())) for time in times)
    assert any(calls[exchange.call_number].exchanges[0].end_time < time < exchange.start_time
               for exchange in record.list_events(Exchange) if exchange.is_late_duplicate() for time in times)


def test_every_promise_holds_under_random_pauses(tmp_path: Path) -> None:
    # This seed selects all relays, two engines, both witnesses and the segment, and pauses of up to 0.6 s.
    record = record_audit(tmp_path, "--pauses", "--seed=1534")
    verdict = judge_record(record)
    print_violations(record, verdict.violations)
    assert len(verdict.violations) == 0
    assert len({pause.node for pause in record.list_events(Pause)}) == 8


@pytest.mark.parametrize("check, add_defect", DEFECTS, ids=[check for check, _ in DEFECTS])
def test_checker_reports_defect(record: Record, original_counts: Counter[str], check: str,
                                add_defect: Callable[[RecordEditor], object]) -> None:
    editor = RecordEditor(record)
    add_defect(editor)
    assert count_violations(editor.record)[check] > original_counts[check]
