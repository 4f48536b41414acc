"""The client's UDP sockets and RTP senders."""

import asyncio
import select
import socket
import struct
import time
import wave
from contextlib import suppress
from pathlib import Path
from random import Random

from cluster import Cluster
from record import (DIGIT_PACKET_COUNT, DTMF_PAYLOAD_TYPE, PACKET_SAMPLE_COUNT, PAYLOAD_TAG, PROMPT_FIRST_CODE,
                    PROMPT_STEP_COUNT, PROMPT_STEP_S, PTIME_S, RTP_HEADER, SAMPLE_RATE, Endpoint, Recorder)

SO_TIMESTAMPNS = 35
PROMPT_NAME = "audit.wav"
DIGIT_END_PACKET_COUNT = 3
# The range of audio packets between two digits of a sequence.
DIGIT_SPACING_PACKET_COUNTS = (1, 5)
TICKS_PER_REPORT = 100
# After a longer stall of the client, its packets would carry old timestamps, which the relay passes on.
MAX_LATE_TICK_COUNT = 5
# No telephone continues a digit after a longer pause.
MAX_DIGIT_PAUSE_TICK_COUNT = 25


def get_tick() -> int:
    return int(time.monotonic() / PTIME_S)


def write_prompt(directory: Path) -> None:
    with wave.open(str(directory / PROMPT_NAME), "wb") as output:
        output.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        for code in range(PROMPT_FIRST_CODE, PROMPT_FIRST_CODE + PROMPT_STEP_COUNT):
            exponent, mantissa = divmod(0xff - code, 16)
            sample = ((mantissa * 8 + 132) << exponent) - 132  # G.711 mu-law expansion
            output.writeframes(struct.pack("<h", sample) * round(PROMPT_STEP_S * SAMPLE_RATE))


class Sender:
    """The RTP source of one leg. A tick is one ptime."""

    def __init__(self, call_number: int, leg_index: int, random: Random) -> None:
        self._call_number, self._leg_index, self._random = call_number, leg_index, random
        self._packet_count = 0
        self._previous_tick = 0
        self._digit_count = 0
        self._digit_packet_index = DIGIT_PACKET_COUNT
        self._digit_timestamp = 0
        self._pending_digit_count = 0
        self._next_digit_packet_number = 0
        self.restart_source()

    def restart_source(self) -> None:
        """Draws a new SSRC, and counters that wrap within 10 s. Does nothing during a digit."""
        if self._digit_packet_index == DIGIT_PACKET_COUNT:
            self._ssrc = self._random.getrandbits(32)
            self._sequence_number = -self._random.randrange(500)
            self._tick_offset = -self._random.randrange(500) - get_tick()

    def send_digits(self, digit_count: int) -> None:
        self._pending_digit_count = digit_count

    def _start_digit(self) -> None:
        self._pending_digit_count -= 1
        self._digit_packet_index = 0
        self._digit_count += 1
        self._next_digit_packet_number = (self._packet_count + DIGIT_PACKET_COUNT
                                          + self._random.randint(*DIGIT_SPACING_PACKET_COUNTS))

    def make_rtp(self, tick: int) -> bytes:
        if self._digit_packet_index > 0 and tick - self._previous_tick > MAX_DIGIT_PAUSE_TICK_COUNT:
            self._digit_packet_index = DIGIT_PACKET_COUNT
        if self._pending_digit_count > 0 and self._packet_count >= self._next_digit_packet_number:
            self._start_digit()
        self._previous_tick = tick
        self._packet_count += 1
        self._sequence_number += 1
        marker_and_type, timestamp = 0, self._get_timestamp(tick)
        payload = PAYLOAD_TAG.pack(self._call_number, self._leg_index, self._packet_count) * 10
        if (index := self._digit_packet_index) < DIGIT_PACKET_COUNT:
            self._digit_packet_index += 1
            if index == 0:
                self._digit_timestamp = timestamp
            marker_and_type, timestamp = DTMF_PAYLOAD_TYPE | (index == 0) << 7, self._digit_timestamp
            end_index = DIGIT_PACKET_COUNT - DIGIT_END_PACKET_COUNT
            # Event and volume together number the digits of a leg.
            volume, event = divmod(self._digit_count, 16)
            duration = (min(index, end_index) + 1) * PACKET_SAMPLE_COUNT
            payload = struct.pack("!BBH", event, (index >= end_index) << 7 | volume % 64, duration)
        return RTP_HEADER.pack(0x80, marker_and_type, self._sequence_number % 2**16, timestamp, self._ssrc) + payload

    def make_sender_report(self, tick: int) -> bytes:
        ntp_time = int((time.time() + 2208988800) * 2**32) % 2**64
        return (struct.pack("!BBHIQIII", 0x80, 200, 6, self._ssrc, ntp_time, self._get_timestamp(tick),
                            self._packet_count, self._packet_count * PACKET_SAMPLE_COUNT)
                + struct.pack("!BBHIBB6s", 0x81, 202, 3, self._ssrc, 1, 5, b"audit"))

    def _get_timestamp(self, tick: int) -> int:
        return (tick + self._tick_offset) * PACKET_SAMPLE_COUNT % 2**32


class MediaHost:
    """A port stays open after its call, so that a late packet is recorded too."""

    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster, self._recorder = cluster, recorder
        self.address: str = cluster.read_description()["client_address"]
        # Each running sender's RTP and RTCP port, and its destination.
        self.routes: dict[Sender, tuple[list[int], Endpoint]] = {}
        self._sockets: dict[int, socket.socket] = {}
        self._ports_by_descriptor: dict[int, int] = {}
        self._epoll = select.epoll()

    def open_port(self, port: int) -> socket.socket:
        if port not in self._sockets:
            udp_socket = self._sockets[port] = self._cluster.open_socket()
            udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            udp_socket.bind((self.address, port))
            self._ports_by_descriptor[udp_socket.fileno()] = port
            self._epoll.register(udp_socket, select.EPOLLIN)
        return self._sockets[port]

    def send_datagram(self, port: int, destination: Endpoint, payload: bytes) -> None:
        send_time = time.time()
        # The socket's buffer is full only while the kernel waits for an ARP reply.
        with suppress(BlockingIOError):
            self.open_port(port).sendto(payload, destination)
        self._recorder.add_datagram(send_time, True, port, destination, payload)

    async def exchange_packets(self) -> None:
        tick = 0
        while True:
            tick = max(tick + 1, get_tick())
            for sender, ((rtp_port, rtcp_port), (address, port)) in self.routes.items():
                if get_tick() - tick > MAX_LATE_TICK_COUNT:
                    break
                self.send_datagram(rtp_port, (address, port), sender.make_rtp(tick))
                if (tick + rtp_port) % TICKS_PER_REPORT == 0:
                    self.send_datagram(rtcp_port, (address, port + 1), sender.make_sender_report(tick))
            self._receive_datagrams()
            await asyncio.sleep((tick + 1) * PTIME_S - time.monotonic())

    def _receive_datagrams(self) -> None:
        while events := self._epoll.poll(0):
            for descriptor, _ in events:
                port = self._ports_by_descriptor[descriptor]
                payload, ancillary_data, _, peer = self._sockets[port].recvmsg(2048, 64)
                seconds, nanoseconds = struct.unpack("qq", ancillary_data[0][2])
                self._recorder.add_datagram(seconds + nanoseconds / 1e9, False, port, peer, payload)
