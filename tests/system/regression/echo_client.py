"""An SBC with echo calls for a NamespaceCluster, and checks of the streams that it receives."""

import collections
import contextlib
import itertools
import json
import mmap
import os
import signal
import socket
import struct
import subprocess
import time

from namespace_cluster import enter_namespace

PTIME_S, FIRST_PORT, DTMF_PAYLOAD_TYPE, TICKS_PER_DIGIT = 0.02, 20000, 101, 25
Call = collections.namedtuple("Call", "number slot local ssrc engine acknowledgment_time")
Packet = collections.namedtuple("Packet", "time epoch source payload_type sequence_number timestamp ssrc payload")


class EchoClient(contextlib.ExitStack):
    """An SBC with echo calls on kernel sockets. Payloads carry the call number and tick; tcpdump records them."""

    ROUTE = struct.Struct("I4sH")

    def __init__(self, cluster, slot_count, sends_digits=False):
        super().__init__()
        self.cluster, self.slot_count, self.sends_digits = cluster, slot_count, sends_digits
        self.calls, self.all_calls, self.call_numbers = {}, [], itertools.count(1)
        self.capture_path, self.stall_path = cluster.directory / "received.pcap", cluster.directory / "stalls.txt"
        self.routes = mmap.mmap(-1, self.ROUTE.size * slot_count)

    def __enter__(self):
        self.start_time = time.time()
        self.stall_path.touch()
        with enter_namespace(self.cluster.client_namespace):
            self.capture = subprocess.Popen(
                [
                    "tcpdump",
                    "-n",
                    "-Z",
                    "root",
                    "-B",
                    "131072",
                    "-s",
                    "80",
                    "-i",
                    "eth0",
                    "-w",
                    self.capture_path,
                    f"udp and dst host {self.cluster.client_address}",
                ],
                stderr=subprocess.PIPE,
                text=True,
            )
            self.capture.stderr.readline()
            self.sender_pid = os.fork()
            if self.sender_pid == 0:
                try:
                    self.send_media()
                finally:
                    os._exit(1)
        self.callback(self.stop_media)
        return self

    def stop_media(self):
        self.end_time = time.time()
        os.kill(self.sender_pid, signal.SIGKILL)
        os.waitpid(self.sender_pid, 0)
        time.sleep(1.1)  # libpcap delivers a partial block after 1 s.
        self.capture.terminate()
        summary = self.capture.communicate()[1]
        assert "\n0 packets dropped by kernel" in summary, f"the capture is incomplete: {summary}"

    def send_media(self):
        os.nice(-10)
        parent_pid, sockets = os.getppid(), [
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(self.slot_count)
        ]
        for slot, media_socket in enumerate(sockets):
            media_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            media_socket.bind((self.cluster.client_address, FIRST_PORT + 2 * slot))
            media_socket.setblocking(False)
        stall_file, tick = open(self.stall_path, "a", buffering=1), int((time.time() - self.start_time) / PTIME_S)
        while os.getppid() == parent_pid:
            tick, lateness_s = tick + 1, 0
            for slot, media_socket in enumerate(sockets):
                delay_s = self.start_time + (tick + slot / self.slot_count) * PTIME_S - time.time()
                lateness_s = max(lateness_s, -delay_s)
                if delay_s > 0.0005:
                    time.sleep(delay_s)
                number, address, port = self.ROUTE.unpack_from(self.routes, slot * self.ROUTE.size)
                # The second read detects a torn read during create_calls.
                if port and self.ROUTE.unpack_from(self.routes, slot * self.ROUTE.size) == (number, address, port):
                    try:
                        media_socket.sendto(self.build_packet(number, slot, tick), (socket.inet_ntoa(address), port))
                    except OSError:
                        pass  # The checker counts it as a gap.
            if lateness_s > 0.005:
                print(time.time(), lateness_s * 1000, file=stall_file)

    def build_packet(self, number, slot, tick):
        """A digit lasts 120 ms: five RFC 4733 packets and three end packets. Its code and volume encode its number."""
        digit_number, phase = divmod(tick + slot, TICKS_PER_DIGIT)
        if self.sends_digits and phase < 8:
            return struct.pack(
                "!BBHIIBBH",
                0x80,
                DTMF_PAYLOAD_TYPE | (phase == 0) << 7,
                tick % 2**16,
                160 * (tick - phase) % 2**32,
                number,
                digit_number % 16,
                (phase >= 5) << 7 | digit_number // 16 % 64,
                160 * min(phase + 1, 6),
            )
        return struct.pack("!BBHII", 0x80, 0, tick % 2**16, 160 * tick, number) + (
            b"%08x%08x" % (number, tick)
        ).ljust(160, b"\xff")

    def create_calls(self, **service):
        """Creates one call per slot, and returns the number of refusals."""
        numbers = [next(self.call_numbers) for _ in range(self.slot_count)]
        responses = self.send_to_active(
            [
                (
                    "PUT",
                    f"/v1/calls/test-{number}",
                    json.dumps(
                        {
                            "legs": [
                                {"remote": f"{self.cluster.client_address}:{FIRST_PORT + 2 * slot}", "codec": "PCMU"}
                            ],
                            "service": {"type": "echo", **service},
                        }
                    ),
                )
                for slot, number in enumerate(numbers)
            ]
        )
        acknowledgment_time, self.calls = time.time(), {}
        for slot, (status, body) in enumerate(responses):
            if status < 300:
                address, port = body["legs"][0]["local"].split(":")
                self.calls[slot] = Call(
                    numbers[slot],
                    slot,
                    (socket.inet_aton(address), int(port)),
                    body["legs"][0]["ssrc"],
                    body["engine"],
                    acknowledgment_time,
                )
                self.ROUTE.pack_into(self.routes, slot * self.ROUTE.size, numbers[slot], *self.calls[slot].local)
        self.all_calls += self.calls.values()
        return self.slot_count - len(self.calls)

    def send_to_active(self, requests):
        status = self.cluster.get_active_status()
        return self.cluster.send_requests(status["index"], requests) if status else []

    def delete_calls(self):
        return self.send_to_active([("DELETE", f"/v1/calls/test-{call.number}", "") for call in self.calls.values()])

    def read_calls(self):
        """Returns the engine per slot, for the calls that a serving active has with the acknowledged SSRC."""
        responses = self.send_to_active([("GET", f"/v1/calls/test-{call.number}", "") for call in self.calls.values()])
        return {
            call.slot: body["engine"]
            for call, (status, body) in zip(self.calls.values(), responses)
            if status == 200 and body["legs"][0]["ssrc"] == call.ssrc
        }

    def read_streams(self):
        """Returns the received RTP packets per slot, in arrival order. Call it after the client has exited."""
        data, offset, streams = self.capture_path.read_bytes(), 24, [[] for _ in range(self.slot_count)]
        record, frame = struct.Struct("III4x"), struct.Struct("!18xH6x4s4xHH4xxBHII")
        while offset < len(data):
            seconds, microseconds, size = record.unpack_from(data, offset)
            offset += record.size
            if size >= frame.size:
                epoch, address, source_port, port, payload_type, *counters = frame.unpack_from(data, offset)
                if port % 2 == 0:
                    streams[(port - FIRST_PORT) // 2].append(
                        Packet(
                            seconds + microseconds / 1e6,
                            epoch,
                            (address, source_port),
                            payload_type & 0x7F,
                            *counters,
                            data[offset + frame.size:offset + size],
                        )
                    )
            offset += size
        return streams

    def list_gaps(self, streams):
        """Returns (start time, gap in ms, slot) for each gap above 10 ms. A gap excludes one ptime."""
        return [
            (previous, (current - previous - PTIME_S) * 1000, slot)
            for slot, stream in enumerate(streams)
            for previous, current in itertools.pairwise(
                [packet.time for packet in stream] + [self.end_time] if stream else [self.start_time, self.end_time]
            )
            if current - previous > PTIME_S + 0.01
        ]

    def get_sender_stall_ms(self, start_time, end_time):
        """Returns the sender's worst lateness in the interval, which shows CPU starvation of this harness."""
        stalls = [tuple(map(float, line.split())) for line in self.stall_path.read_text().splitlines()]
        return max((stall_ms for stall_time, stall_ms in stalls if start_time <= stall_time <= end_time), default=0)


def get_worst_gap_ms(gaps, start_time, end_time):
    return max(
        (
            gap_ms
            for gap_time, gap_ms, _ in gaps
            if gap_time < end_time and gap_time + PTIME_S + gap_ms / 1000 > start_time
        ),
        default=0,
    )


def compute_steps(previous, current):
    """Returns the signed sequence number step and timestamp step between two packets."""
    return (
        (current.sequence_number - previous.sequence_number + 2**15) % 2**16 - 2**15,
        (current.timestamp - previous.timestamp + 2**31) % 2**32 - 2**31,
    )


def list_violations(client, streams):
    """Returns (time, name) for each violation of P2, P4 and P5."""
    violations, epoch_start_times, calls_by_slot = [], {}, collections.defaultdict(list)
    for call in client.all_calls:
        calls_by_slot[call.slot].append(call)
    for stream in streams:
        for epoch, packets in itertools.groupby(stream, lambda packet: packet.epoch):
            epoch_start_times[epoch] = min(next(packets).time, epoch_start_times.get(epoch, float("inf")))
    epoch_end_times = {
        epoch: min((start for other, start in epoch_start_times.items() if other > epoch), default=float("inf"))
        for epoch in epoch_start_times
    }
    for slot, stream in enumerate(streams):
        later_calls, owner, previous = collections.deque(calls_by_slot[slot]), None, None
        for packet in stream:
            while later_calls and later_calls[0].acknowledgment_time <= packet.time:
                owner, previous = later_calls.popleft(), None
            if packet.time > epoch_end_times[packet.epoch]:
                violations.append((packet.time, "stale_epoch"))
            if (
                owner is None
                or packet.source != owner.local
                or (packet.payload_type == 0 and packet.payload[:8] != b"%08x" % owner.number)
            ):
                violations.append((packet.time, "misdelivered"))
                continue
            if packet.ssrc != owner.ssrc:
                violations.append((packet.time, "ssrc_changed"))
            if previous:
                sequence_step, timestamp_step = compute_steps(previous, packet)
                if sequence_step < 1 or timestamp_step < 0:
                    violations.append((packet.time, "backward_step"))
                elif sequence_step >= 3000:
                    violations.append((packet.time, "sequence_step_3000"))
            previous = packet
    return violations


def count_violations(violations, start_time=0, end_time=float("inf")):
    return dict(
        collections.Counter(name for violation_time, name in violations if start_time <= violation_time < end_time)
    )
