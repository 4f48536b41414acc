"""Writes the RTP that SIPp plays, and checks what returns to the SIPp host, as tshark reads it."""

import os
import struct
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

PTIME_S = 0.02
SAMPLES_PER_PACKET = 160
# SIPp gives its Nth call the port 4 * N above the first, up to 2,500 calls.
CALLER_FIRST_PORT = 10000
CALLEE_FIRST_PORT = 20000
MEDIA_PORTS = "10000-29999"
MAX_SEQUENCE_STEP = 2999
MAX_UNAFFECTED_GAP_S = 0.1


class Packet(NamedTuple):
    time_s: float
    port: int
    source: str
    # The IPv4 Identification field.
    epoch: int
    ssrc: int
    sequence_number: int
    timestamp: int
    # These two come from the payload, which the relay does not rewrite.
    is_from_caller: bool
    send_index: int
    sender_tag: int = 0
    address: str = ""


@dataclass
class Fault:
    action: str
    target: str
    max_gap_s: float
    duration_s: float = 0
    # The fault took effect between these two times.
    start_time_s: float = 0
    end_time_s: float = 0
    worst_gap_s: float = 0


def write_audio(path: Path, is_from_caller: bool, duration_s: float, sender_tag: int = 0) -> None:
    """Writes a pcap file of PCMU packets. SIPp replaces the addresses and ports."""
    with path.open("wb") as output:
        output.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for index in range(round(duration_s / PTIME_S)):
            rtp = struct.pack("!BBHII", 0x80, 0, index, index * SAMPLES_PER_PACKET, 1 + is_from_caller)
            rtp += struct.pack("!?IB", is_from_caller, index, sender_tag).ljust(SAMPLES_PER_PACKET, b"\xff")
            udp = struct.pack("!4xH2x", 8 + len(rtp)) + rtp
            frame = struct.pack("!12xHBxH4xBB10x", 0x0800, 0x45, 20 + len(udp), 64, 17) + udp
            output.write(struct.pack("<4I", *divmod(round((1 + index * PTIME_S) * 1e6), 10**6), len(frame), len(frame)))
            output.write(frame)


def run_tshark(path: Path) -> str:
    fields = ["frame.time_epoch", "udp.dstport", "ip.src", "udp.srcport", "ip.id", "rtp.ssrc", "rtp.seq",
              "rtp.timestamp", "rtp.payload", "ip.dst"]
    command = ["tshark", "-n", "-r", str(path), "-d", f"udp.port=={MEDIA_PORTS},rtp", "-Y", "rtp", "-T", "fields"]
    return subprocess.run(command + [f"-e{name}" for name in fields], capture_output=True, text=True, check=True).stdout


def read_packets(paths: list[Path]) -> Iterator[Packet]:
    """`paths` are the consecutive files of one capture."""
    with ThreadPoolExecutor(min(12, len(os.sched_getaffinity(0)))) as pool:
        for output in pool.map(run_tshark, paths):
            for line in output.splitlines():
                (time_s, port, source_address, source_port, epoch, ssrc, sequence_number, timestamp, payload,
                 address) = line.split("\t")
                yield Packet(float(time_s), int(port), f"{source_address}:{source_port}", int(epoch, 16), int(ssrc, 16),
                             int(sequence_number), int(timestamp), payload[:2] == "01", int(payload[2:10], 16),
                             int(payload[10:12], 16), address)


def find_step_violations(previous: Packet, packet: Packet, faults: list[Fault]) -> Iterator[str]:
    if packet.source != previous.source:
        yield "misdelivered_packets"
    if packet.ssrc != previous.ssrc:
        yield "ssrc_changes"
    if not 0 < (packet.sequence_number - previous.sequence_number) % 2**16 <= MAX_SEQUENCE_STEP:
        yield "sequence_violations"
    if not 0 < (packet.timestamp - previous.timestamp) % 2**32 < 2**31:
        yield "timestamp_violations"
    if packet.send_index <= previous.send_index:
        yield "repeated_audio_packets"
    gap_s = packet.time_s - previous.time_s - PTIME_S
    max_gap_s = MAX_UNAFFECTED_GAP_S
    for fault in faults:
        if previous.time_s < fault.end_time_s + fault.max_gap_s and packet.time_s > fault.start_time_s:
            fault.worst_gap_s = max(fault.worst_gap_s, gap_s)
            max_gap_s = fault.max_gap_s
    if gap_s > max_gap_s:
        yield "excessive_gaps"


def count_violations(packets: Iterable[Packet], faults: list[Fault], stream_count: int) -> Counter[str]:
    """Also sets each fault's worst_gap_s. Every stream must start before the first fault and outlast the last."""
    violations: Counter[str] = Counter()
    first_packets: dict[int, Packet] = {}
    last_packets: dict[int, Packet] = {}
    epoch = 0
    for packet in packets:
        if packet.epoch < epoch:
            violations["stale_epoch_packets"] += 1
        epoch = max(epoch, packet.epoch)
        if packet.is_from_caller != (packet.port >= CALLEE_FIRST_PORT):
            violations["misdelivered_packets"] += 1
        if first_packets.setdefault(packet.port, packet) is not packet:
            for name in find_step_violations(last_packets[packet.port], packet, faults):
                violations[name] += 1
        last_packets[packet.port] = packet
    violations["incomplete_streams"] = abs(stream_count - sum(
        first_packets[port].time_s < faults[0].start_time_s
        and packet.time_s > faults[-1].end_time_s + faults[-1].max_gap_s for port, packet in last_packets.items()))
    return +violations
