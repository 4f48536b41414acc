"""A T.38 fax terminal of spandsp on UDPTL (ITU-T T.38, section 9.1), and its TIFF files."""

import ctypes
import socket
import struct
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from ctypes import CFUNCTYPE, c_char_p, c_double, c_int, c_void_p
from pathlib import Path

spandsp = ctypes.CDLL("libspandsp.so.2")
libtiff = ctypes.CDLL("libtiff.so.6")
for function in (spandsp.t38_terminal_init, spandsp.t38_terminal_get_t30_state,
                 spandsp.t38_terminal_get_t38_core_state, libtiff.TIFFOpen):
    function.restype = c_void_p

ROW_SIZE = 1728 // 8
ROW_COUNT = 12
# ImageWidth, ImageLength, BitsPerSample, PhotometricInterpretation, SamplesPerPixel and ResolutionUnit.
INTEGER_TAGS = {256: 8 * ROW_SIZE, 257: ROW_COUNT, 258: 1, 262: 0, 277: 1, 296: 2}
RESOLUTION_TAGS = {282: 204.0, 283: 196.0}
# Earlier packets that each datagram repeats.
REDUNDANCY_COUNT = 20
PacketHandler = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_int, c_int)
EndHandler = CFUNCTYPE(None, c_void_p, c_void_p, c_int)


def write_pages(path: Path, pages: Sequence[bytes]) -> None:
    """Each page has ROW_COUNT rows of ROW_SIZE bytes."""
    tiff = c_void_p(libtiff.TIFFOpen(bytes(path), b"w"))
    for page in pages:
        for tag, value in INTEGER_TAGS.items():
            libtiff.TIFFSetField(tiff, tag, value)
        for tag, resolution in RESOLUTION_TAGS.items():
            libtiff.TIFFSetField(tiff, tag, c_double(resolution))
        for row in range(ROW_COUNT):
            libtiff.TIFFWriteScanline(tiff, ctypes.create_string_buffer(page[row * ROW_SIZE:][:ROW_SIZE]), row, 0)
        libtiff.TIFFWriteDirectory(tiff)
    libtiff.TIFFClose(tiff)


def read_pages(path: Path) -> list[bytes]:
    tiff = c_void_p(libtiff.TIFFOpen(bytes(path), b"r"))
    buffer = ctypes.create_string_buffer(ROW_SIZE)
    pages: list[bytes] = []
    while libtiff.TIFFSetDirectory(tiff, len(pages)):
        pages.append(b"".join(buffer.raw for row in range(ROW_COUNT)
                              if libtiff.TIFFReadScanline(tiff, buffer, row, 0) == 1))
    libtiff.TIFFClose(tiff)
    return pages


def encode_datagram(sequence_number: int, packets: Sequence[bytes]) -> bytes:
    """`packets` starts with the newest. Each has fewer than 128 bytes, so its length takes one."""
    primary, *secondary = (bytes([len(packet)]) + packet for packet in packets)
    return struct.pack("!H", sequence_number) + primary + bytes([0, len(secondary)]) + b"".join(secondary)


def decode_datagram(datagram: bytes) -> list[tuple[int, bytes]]:
    """Returns the packets with their sequence numbers, oldest first."""
    packets: list[tuple[int, bytes]] = []
    offset = 2
    while offset < len(datagram):
        end = offset + 1 + datagram[offset]
        packets.insert(0, (int.from_bytes(datagram[:2]) - len(packets), datagram[offset + 1:end]))
        offset = end + (2 if len(packets) == 1 else 0)
    return packets


class FaxTerminal:
    def __init__(self, udp_socket: socket.socket, destination: tuple[str, int], path: Path, is_sender: bool) -> None:
        self.socket, self.destination = udp_socket, destination
        self.sent_packets: deque[bytes] = deque(maxlen=1 + REDUNDANCY_COUNT)
        self.sent_count = self.next_sequence_number = 0
        # A T.30 completion code, of which 0 is success.
        self.result: int | None = None
        self.handlers = PacketHandler(self.send_packet), EndHandler(self.set_result)
        self.terminal = c_void_p(spandsp.t38_terminal_init(None, is_sender, self.handlers[0], None))
        self.core = c_void_p(spandsp.t38_terminal_get_t38_core_state(self.terminal))
        session = c_void_p(spandsp.t38_terminal_get_t30_state(self.terminal))
        spandsp.t30_set_ecm_capability(session, True)
        spandsp.t30_set_phase_e_handler(session, self.handlers[1], None)
        if is_sender:
            spandsp.t30_set_tx_file(session, c_char_p(bytes(path)), -1, -1)
        else:
            spandsp.t30_set_rx_file(session, c_char_p(bytes(path)), -1)

    def set_result(self, _session: int, _user_data: int, result: int) -> None:
        self.result = result

    def send_packet(self, _core: int, _user_data: int, data: int, size: int, _copy_count: int) -> int:
        self.sent_packets.appendleft(ctypes.string_at(data, size))
        self.sent_count += 1
        return 0

    def advance_time(self, sample_count: int) -> None:
        """Handles what has arrived, and sends the latest packets, even if they have been sent before."""
        with suppress(BlockingIOError):
            while True:
                for sequence_number, packet in decode_datagram(self.socket.recv(1500, socket.MSG_DONTWAIT)):
                    if sequence_number >= self.next_sequence_number:
                        self.next_sequence_number = sequence_number + 1
                        spandsp.t38_core_rx_ifp_packet(self.core, packet, len(packet), sequence_number)
        spandsp.t38_terminal_send_timeout(self.terminal, sample_count)
        if self.sent_packets:
            self.socket.sendto(encode_datagram(self.sent_count - 1, self.sent_packets), self.destination)

    def close_files(self) -> None:
        spandsp.t38_terminal_free(self.terminal)
