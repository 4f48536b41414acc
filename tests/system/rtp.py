"""RTP endpoints in a lab's client namespace, and the streams that they send."""

import itertools
import selectors
import socket
import struct
import time
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from lab import Cluster

DIGITS = "0123456789*#ABCD"
RTP_PORTS = itertools.cycle(range(10000, 30000, 2))
HEADER = struct.Struct("!BBHII")
EVENT = struct.Struct("!BBH")
END_PACKET_COUNT = 3


class Format(NamedTuple):
    payload_type: int
    name: str
    clock_rate: int = 8000
    parameters: str = ""

    def is_event(self) -> bool:
        return self.name == "telephone-event"


@dataclass
class Packet:
    # When it is due, was sent or was received, from the start of exchange_packets.
    time_s: float
    payload_type: int
    has_marker: bool
    sequence_number: int
    timestamp: int
    ssrc: int
    payload: bytes

    def encode(self) -> bytes:
        return HEADER.pack(0x80, self.has_marker << 7 | self.payload_type, self.sequence_number % 2**16,
                           self.timestamp % 2**32, self.ssrc) + self.payload


def parse_packet(data: bytes, time_s: float) -> Packet:
    _, type_byte, sequence_number, timestamp, ssrc = HEADER.unpack_from(data)
    return Packet(time_s, type_byte & 0x7F, type_byte >= 0x80, sequence_number, timestamp, ssrc, data[HEADER.size:])


def is_rtcp(data: bytes) -> bool:
    return 192 <= data[1] < 223


class RtpEndpoint:
    def __init__(self, cluster: Cluster, payload_type: int = 0, relay_endpoint: tuple[str, int] | None = None,
                 address: str = "") -> None:
        self.socket = cluster.open_client_socket(next(RTP_PORTS), address)
        self.payload_type = payload_type
        self.relay_endpoint = relay_endpoint
        self.sequence_number = 0

    def send_packet(self, packet: Packet) -> None:
        assert self.relay_endpoint is not None
        self.socket.sendto(packet.encode(), self.relay_endpoint)

    def send_audio(self, payload: bytes) -> None:
        self.sequence_number += 1
        self.send_packet(Packet(0, self.payload_type, False, self.sequence_number, 160 * self.sequence_number,
                                self.socket.getsockname()[1], payload))

    def receive_packets(self) -> list[bytes]:
        packets = []
        with suppress(BlockingIOError):
            while True:
                packet, source = self.socket.recvfrom(1500, socket.MSG_DONTWAIT)
                assert source == self.relay_endpoint, f"a packet from {source} instead of {self.relay_endpoint}"
                packets.append(packet)
        return packets

    def receive_audio(self) -> list[bytes]:
        """Returns the payloads that have arrived in this endpoint's codec."""
        return [packet[12:] for packet in self.receive_packets() if packet[1] & 0x7F == self.payload_type]

    def is_heard_by(self, receiver: "RtpEndpoint", payload: bytes = b"", expected_payload: bytes = b"") -> bool:
        """Sends `payload`, by default a unique one, for up to 1 s."""
        payload = payload or uuid.uuid4().bytes * 10
        receiver.receive_audio()
        for _ in range(50):
            self.send_audio(payload)
            time.sleep(0.02)
            if (expected_payload or payload) in receiver.receive_audio():
                return True
        return False


@dataclass
class RtpSource:
    """Builds the packets of one sender. Change its fields between calls, or `packets`, to make it irregular."""

    ssrc: int = 1
    sequence_number: int = 1000
    timestamp: int = 16000
    time_s: float = 0
    ptime_ms: int = 20
    packets: list[Packet] = field(default_factory=list)

    def add_packet(self, payload_type: int, payload: bytes, has_marker: bool = False) -> None:
        """Advances only the sequence number."""
        self.packets.append(Packet(self.time_s, payload_type, has_marker, self.sequence_number, self.timestamp,
                                   self.ssrc, payload))
        self.sequence_number += 1

    def advance_time(self, duration_ms: int, clock_rate: int) -> None:
        self.time_s += duration_ms / 1000
        self.timestamp += duration_ms * clock_rate // 1000

    def add_audio(self, audio: Format, duration_ms: int, payload: bytes = b"") -> None:
        """Without `payload`, each packet has a unique one, of G.711's size."""
        for _ in range(duration_ms // self.ptime_ms):
            self.add_packet(audio.payload_type, payload or uuid.uuid4().bytes.ljust(8 * self.ptime_ms, b"\xff"))
            self.advance_time(self.ptime_ms, audio.clock_rate)

    def add_digit(self, events: Format, digit: str, duration_ms: int = 100) -> None:
        """Adds an RFC 4733 event. Its end packet is sent three times at once."""
        packet_count = duration_ms // self.ptime_ms
        for index in [*range(1, packet_count), *[packet_count] * END_PACKET_COUNT]:
            tick_count = index * self.ptime_ms * events.clock_rate // 1000
            payload = EVENT.pack(DIGITS.index(digit), (index == packet_count) << 7 | 10, tick_count)
            self.add_packet(events.payload_type, payload, has_marker=index == 1)
            self.time_s += (index < packet_count) * self.ptime_ms / 1000
        self.time_s += self.ptime_ms / 1000
        self.timestamp += tick_count


def exchange_packets(schedules: Mapping[RtpEndpoint, Sequence[Packet]],
                     actions: Iterable[tuple[float, Callable[[], object]]] = (),
                     linger_s: float = 0.2) -> dict[RtpEndpoint, list[Packet]]:
    """Sends each endpoint's packets when they are due, and returns the RTP that each endpoint received.

    Sets each packet's time_s to the time at which it was sent. Each of `actions`, such as a fault, starts at its time
    on another thread.
    """
    start_time = time.monotonic()
    received: dict[RtpEndpoint, list[Packet]] = {endpoint: [] for endpoint in schedules}

    def run_action(due_time_s: float, action: Callable[[], object]) -> None:
        time.sleep(max(start_time + due_time_s - time.monotonic(), 0))
        action()

    def receive_until(end_time_s: float) -> None:
        while (remaining_s := start_time + end_time_s - time.monotonic()) > 0:
            for key, _ in selector.select(remaining_s):
                received[key.data] += [parse_packet(data, time.monotonic() - start_time)
                                       for data in key.data.receive_packets() if not is_rtcp(data)]

    with selectors.DefaultSelector() as selector, ThreadPoolExecutor() as pool:
        for endpoint in schedules:
            selector.register(endpoint.socket, selectors.EVENT_READ, endpoint)
        entries = sorted(((endpoint, packet) for endpoint, packets in schedules.items() for packet in packets),
                         key=lambda entry: entry[1].time_s)
        start_time = time.monotonic()
        futures = [pool.submit(run_action, *action) for action in actions]
        for endpoint, packet in entries:
            receive_until(packet.time_s)
            packet.time_s = time.monotonic() - start_time
            endpoint.send_packet(packet)
        receive_until(time.monotonic() - start_time + linger_s)
        for future in futures:
            future.result()
    return received


def decode_digits(packets: Iterable[Packet], *event_payload_types: int) -> str:
    """Returns the digits that an RFC 4733 receiver detects: one per timestamp and event code."""
    events = {(packet.ssrc, packet.timestamp, packet.payload[0]): None
              for packet in packets if packet.payload_type in event_payload_types}
    return "".join(DIGITS[code] if code < len(DIGITS) else "?" for _, _, code in events)
