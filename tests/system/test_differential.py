"""Sends the same generated calls through Pomona and through a plain rtpengine, and compares what arrives.

POMONA_DIFFERENTIAL_SEEDS=FIRST-LAST selects other seeds. docs/from-rtpengine.md lists the allowed differences.
"""

import os
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import pytest

from call_generator import (G722, OPUS, PCMA, PCMU, CallPlan, PartyPlan, decode_frames, generate_call,
                            list_voice_codecs)
from known_issues import check_promise, known_issue
from lab import Cluster, wait_until
from ng_client import NgCall, describe_formats, parse_formats, run_plain_rtpengine
from rtp import EVENT, Format, Packet, RtpEndpoint, exchange_packets
from rtp_capture import MAX_SEQUENCE_STEP

FIRST_SEED, LAST_SEED = map(int, os.environ.get("POMONA_DIFFERENTIAL_SEEDS", "0-1").split("-"))
CALL_COUNT = 30
DURATION_S, FAULT_TIME_S = 3, 1.2
# By seed. Each value is the target's deadline in P3.
FAULTS = [{}, {"active": 0.5, "engine:busiest": 0.3}, {"engine:busiest": 0.3}, {"active": 0.5}]
# How long a packet can be inside a node that then fails: in a reordering buffer, or waiting to be repacketized.
MAX_TRANSIT_TIME_S = 0.1
# A packet that follows its successor within this time must be put in order.
MAX_REORDERING_DELAY_S = 0.005
# rtpengine's threads can reorder the packets that arrive within this time.
BURST_DURATION_S = 0.002
# A transcoder keeps the audio that does not fill a packet. How much that is depends on where its input began.
MAX_BUFFERED_PACKET_COUNT = 3
# After a re-pin, an equal digit that follows within this time is taken for the new engine's restart of the first.
MIN_DIGIT_PAUSE_S = 0.04

# An encoding name, and an audio frame's identifier or a digit's code and volume.
Content = tuple[str, int]


@dataclass
class Party:
    endpoint: RtpEndpoint
    received_formats: list[Format]
    sent_formats: list[Format]


def find_format(formats: list[Format], other: Format) -> Format | None:
    return next((entry for entry in formats if (entry.name, entry.clock_rate) == (other.name, other.clock_rate)), None)


def connect_call(cluster: Cluster, plan: CallPlan, ng_address: str) -> tuple[NgCall, Party, Party]:
    call = NgCall(cluster, ng_address=ng_address)

    def send_sdp(command: str, tags: str, party: PartyPlan, formats: list[Format], flags: str = "") -> list[Format]:
        text = f"{describe_formats(*formats)}\r\na=ptime:{party.ptime_ms}"
        return parse_formats(call.send_sdp(command, tags, text, flags))

    offer = plan.caller.formats
    forwarded_to_callee = send_sdp("offer", "ab", plan.caller, offer, plan.flags)
    answer = plan.callee.formats
    if not plan.renumbers_formats:
        common = [offered for entry in answer if (offered := find_format(forwarded_to_callee, entry))]
        answer = common if list_voice_codecs(common) else answer
    forwarded_to_caller = send_sdp("answer", "ab", plan.callee, answer)
    if plan.has_refresh and forwarded_to_caller:
        forwarded_to_caller = send_sdp("offer", "ba", plan.callee, answer)
        common = [entry for entry in offer if find_format(forwarded_to_caller, entry)]
        offer = common if list_voice_codecs(common) else offer
        forwarded_to_callee = send_sdp("answer", "ba", plan.caller, offer)
    if not forwarded_to_caller or not forwarded_to_callee:
        # The stream was declined with port 0.
        forwarded_to_caller = forwarded_to_callee = []
    return (call, Party(call.parties["a"], offer, forwarded_to_caller),
            Party(call.parties["b"], answer, forwarded_to_callee))


def schedule_packets(plan: PartyPlan, party: Party) -> dict[int, Packet]:
    """Returns those of plan.packets whose format was negotiated, by index, under the negotiated payload type."""
    payload_types = {}
    for entry in plan.formats:
        own, signaled = find_format(party.received_formats, entry), find_format(party.sent_formats, entry)
        if own and signaled:
            is_ambiguous = any(other.payload_type == own.payload_type for other in party.sent_formats)
            selected = own if plan.sends_own_payload_types and not is_ambiguous else signaled
            payload_types[entry.payload_type] = selected.payload_type
    return {index: replace(packet, payload_type=payload_types[packet.payload_type])
            for index, packet in enumerate(plan.packets) if packet.payload_type in payload_types}


def list_contents(packet: Packet, formats: list[Format]) -> list[Content]:
    name = next((entry.name for entry in formats if entry.payload_type == packet.payload_type), "unknown")
    if name == "telephone-event":
        return [("digit", int.from_bytes(packet.payload[:2], "big") & 0xFF3F)]
    return [("G.711" if name in ("PCMU", "PCMA") else name, frame_id) for frame_id in decode_frames(packet.payload)]


def collect_contents(packets: list[Packet], formats: list[Format]) -> set[Content]:
    return {content for packet in packets for content in list_contents(packet, formats)}


def list_overtaken_packets(sent: dict[int, Packet]) -> Iterator[int]:
    """Yields the index of each packet that P4 forbids delivering, because a later one may already have left."""
    packets = list(sent.values())
    for position, (index, packet) in enumerate(sent.items()):
        for later in packets[position + 1:position + 30]:
            delay_s = packet.time_s - later.time_s
            # The relay can wait only for a packet that it knows to be missing.
            if delay_s > MAX_REORDERING_DELAY_S or delay_s > -BURST_DURATION_S and not any(
                    earlier.time_s < later.time_s - BURST_DURATION_S and earlier.ssrc == later.ssrc
                    and 0 < later.sequence_number - earlier.sequence_number < 10
                    for earlier in packets[max(position - 9, 0):position]):
                yield index


def list_buffered_packets(sent: dict[int, Packet]) -> Iterator[int]:
    """Yields the last audio packets of each source, and those before each digit. A transcoder may discard them."""
    packets = list(sent.values())
    for position, (index, packet) in enumerate(sent.items()):
        successors = packets[position + 1:position + 1 + MAX_BUFFERED_PACKET_COUNT]
        similar_count = sum((later.ssrc, later.payload_type) == (packet.ssrc, packet.payload_type)
                            for later in successors)
        if len(packet.payload) != EVENT.size and similar_count < MAX_BUFFERED_PACKET_COUNT:
            yield index


def find_excused_packets(sent: dict[int, Packet], outage_s: tuple[float, float]) -> set[int]:
    # After an outage, the relay does not know which packets are missing.
    resumed = {index: packet for index, packet in sent.items() if packet.time_s > outage_s[1]}
    return {*list_overtaken_packets(sent), *list_overtaken_packets(resumed),
            *(index for index, packet in sent.items() if outage_s[0] < packet.time_s <= outage_s[1])}


def list_mergeable_digits(sender: PartyPlan, sent: dict[int, Packet], outage_s: tuple[float, float]) -> Iterator[int]:
    """Yields each digit that starts in the outage, within MIN_DIGIT_PAUSE_S of the end of one with the same code."""
    events = [(packet.time_s, content[1]) for index, packet in sent.items()
              for content in list_contents(sender.packets[index], sender.formats) if content[0] == "digit"]
    for (previous_time_s, previous), (time_s, digit) in zip(events, events[1:]):
        if (digit != previous and digit >> 8 == previous >> 8 and time_s - previous_time_s < MIN_DIGIT_PAUSE_S
                and outage_s[0] < time_s <= outage_s[1]):
            yield digit


def find_stream_violations(packets: list[Packet], formats: list[Format], mergeable_digits: set[int]) -> Iterator[str]:
    """Checks P4, and that each key press has a timestamp of its own, or shares one as one of `mergeable_digits`."""
    for previous, packet in zip(packets, packets[1:]):
        sequence_step = (packet.sequence_number - previous.sequence_number) % 2**16
        if packet.ssrc != previous.ssrc or not 0 < sequence_step <= MAX_SEQUENCE_STEP:
            yield f"new SSRC or a sequence step of {sequence_step} at {packet.time_s:.2f} s"
    contents = [(packet, list_contents(packet, formats)[0]) for packet in packets]
    audio = [packet for packet, content in contents if content[0] != "digit"]
    for previous, packet in zip(audio, audio[1:]):
        if not 0 < (packet.timestamp - previous.timestamp) % 2**32 < 2**31:
            yield f"the timestamp does not advance at {packet.time_s:.2f} s"
    digits = {(content[1], packet.timestamp) for packet, content in contents if content[0] == "digit"}
    timestamps = [timestamp for digit, timestamp in digits if digit not in mergeable_digits]
    for values in ([digit for digit, _ in digits], timestamps):
        if repeated := [value for value, count in Counter(values).items() if count > 1]:
            yield f"digits are doubled or merged: {repeated}"


def find_differences(plan: CallPlan, sender: PartyPlan, sent: dict[int, Packet], outage_s: tuple[float, float],
                     actual: tuple[list[Packet], list[Format]], expected: tuple[list[Packet], list[Format]],
                     totals: Counter[str]) -> Iterator[str]:
    """`actual` and `expected` are the packets and formats of the receivers behind Pomona and rtpengine."""
    yield from find_stream_violations(*actual, set(list_mergeable_digits(sender, sent, outage_s)))
    excused_indexes = find_excused_packets(sent, outage_s)
    if plan.flags:
        excused_indexes.update(list_buffered_packets(sent))
    excused = collect_contents([sender.packets[index] for index in excused_indexes], sender.formats)
    send_times_s = {content: packet.time_s for packet in reversed(sender.packets)
                    for content in list_contents(packet, sender.formats)}
    delivered, baseline = collect_contents(*actual), collect_contents(*expected) & send_times_s.keys()
    if not plan.keeps_frames:
        actual_count, expected_count = (sum(packet.payload_type == formats[0].payload_type for packet in packets)
                                        for packets, formats in (actual, expected))
        if actual_count + len(excused_indexes) < expected_count:
            yield f"{actual_count} transcoded packets instead of {expected_count}"
        delivered = {content for content in delivered if content[0] in ("digit", "unknown")}
    if missing := baseline - delivered - excused:
        yield f"missing: {sorted({(round(send_times_s[content], 2), content[0]) for content in missing})}"
    if changed := delivered - send_times_s.keys():
        yield f"never sent: {dict(Counter(name for name, _ in changed))}"
    for label, contents in (("rtpengine", baseline), ("Pomona", delivered)):
        totals.update(f"{label} {'digits' if name == 'digit' else 'frames'}" for name, _ in contents - excused)


def write_trace(path: Path, **streams: Iterable[Packet]) -> None:
    entries = sorted(((label, packet) for label, packets in streams.items() for packet in packets),
                     key=lambda entry: entry[1].time_s)
    path.write_text("".join(
        f"{packet.time_s:.4f} {label:9} type {packet.payload_type} marker {packet.has_marker:d} ssrc {packet.ssrc:08x} "
        f"sequence {packet.sequence_number % 2**16} timestamp {packet.timestamp % 2**32} "
        f"size {len(packet.payload)} {packet.payload[:4].hex()}\n" for label, packet in entries))


def wait_until_recovered(cluster: Cluster) -> None:
    def is_recovered() -> bool:
        engines = cluster.call_api("GET", "/v1/engines")["engines"]
        return len(cluster.get_status()["standbys"]) == 2 and sum(engine["up"] for engine in engines) == 3

    wait_until(is_recovered, "every node has rejoined")


@pytest.fixture(scope="module")
def plain_ng_address(shared_cluster: Cluster) -> Iterator[str]:
    with run_plain_rtpengine(shared_cluster) as address:
        yield address


@known_issue("a re-pin can merge two equal digits that are less than 40 ms apart", is_race=True)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("shared_cluster", ["native", "rtpengine", "direct-xdp"], indirect=True)
def test_delivers_everything_that_rtpengine_does(shared_cluster: Cluster, plain_ng_address: str, seed: int,
                                                 tmp_path: Path) -> None:
    wait_until_recovered(shared_cluster)
    codecs = [PCMU, PCMA, G722, OPUS]
    plans = [generate_call(seed * CALL_COUNT + index, codecs, DURATION_S) for index in range(CALL_COUNT)]
    calls, schedules, streams = [], {}, []
    for plan in plans:
        call, *parties = connect_call(shared_cluster, plan, "")
        plain_call, *plain_parties = connect_call(shared_cluster, plan, plain_ng_address)
        calls += [call, plain_call]
        for index, sender in enumerate((plan.caller, plan.callee)):
            for party in (parties[index], plain_parties[index]):
                schedules[party.endpoint] = schedule_packets(sender, party)
            streams.append((plan, sender, parties[index], parties[1 - index], plain_parties[1 - index]))

    faults, outage_ends_s = FAULTS[seed % len(FAULTS)], [0.0]

    def apply_fault(target: str) -> None:
        start_time = time.monotonic()
        shared_cluster.apply_fault("restart", target, "--duration-s", "1")
        outage_ends_s.append(FAULT_TIME_S + time.monotonic() - start_time + faults[target])

    received = exchange_packets({endpoint: list(sent.values()) for endpoint, sent in schedules.items()},
                                [(FAULT_TIME_S, partial(apply_fault, target)) for target in faults])
    for call in calls:
        call.send_command("delete", {"from-tag": "a", "delete-delay": 0})

    outage_s, totals, failures = (FAULT_TIME_S - MAX_TRANSIT_TIME_S, max(outage_ends_s)), Counter(), []
    merges = []
    for plan, sender, party, *receivers in streams:
        actual, expected = ((received[receiver.endpoint], receiver.received_formats) for receiver in receivers)
        if differences := list(find_differences(plan, sender, schedules[party.endpoint], outage_s, actual, expected,
                                                totals)):
            role = "caller" if sender is plan.caller else "callee"
            write_trace(tmp_path / f"{plan.seed}-{role}.txt", sent=schedules[party.endpoint].values(),
                        pomona=actual[0], rtpengine=expected[0])
            failures.append(f"call {plan.seed} {plan.flags!r}, {sender.formats[0].name} from the {role}: "
                            f"{'; '.join(differences)} ({', '.join(sender.history)})")
        else:
            # Without `mergeable_digits`, the only further violations are those of the known issue.
            merges += [f"call {plan.seed}: {violation}" for violation in find_stream_violations(*actual, set())]
    print(f"{len(failures)} streams differ; outside the outage, delivered: {dict(totals)}")
    if failures:
        pytest.fail("\n".join([f"the packets are listed in {tmp_path}", *failures]))
    assert totals["rtpengine digits"] > CALL_COUNT and totals["rtpengine frames"] > 50 * CALL_COUNT
    check_promise(not merges, "\n".join(merges))
