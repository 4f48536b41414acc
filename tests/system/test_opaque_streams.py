"""A fax, a text conversation and an SRTP call pass through Kamailio, a relay crash and an engine crash."""

import random
import re
import socket
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from fax import ROW_COUNT, ROW_SIZE, FaxTerminal, read_pages, write_pages
from kamailio import run_kamailio, wait_until_bound
from lab import NATIVE_SCENARIO, Cluster, wait_until
from phone import Message, Phone
from rtp import RTP_PORTS, Packet, parse_packet
from sip_calls import accept_invite, check_audio, connect_call, end_call, send_reinvite
from test_operations import run_ctl
from test_speech import FIRST_SIP_PORT, PCMA, check_speech, measure_envelope, start_baresip, write_speech

PAGE_COUNT = 10
# The terminals' clock runs this many times as fast as real time. Their redundancy then covers a gap of about 200 ms,
# and T.30 repeats what a longer one loses.
FAX_SPEED = 3
FAX_STEP_S = 0.03
# RFC 4103, section 4, recommends both values. They cover a gap of 600 ms.
TEXT_INTERVAL_S = 0.3
TEXT_REDUNDANCY_COUNT = 2
TEXT_CHUNK_COUNT = 25
T140_TYPE, RED_TYPE = 98, 100
TEXT_FORMATS = (f"RTP/AVP {RED_TYPE} {T140_TYPE}\r\na=rtpmap:{T140_TYPE} t140/1000\r\na=rtpmap:{RED_TYPE} red/1000\r\n"
                f"a=fmtp:{RED_TYPE} {T140_TYPE}/{T140_TYPE}/{T140_TYPE}")

Stream = tuple[socket.socket, tuple[str, int]]


def add_stream(cluster: Cluster, offerer: Phone, answerer: Phone, media_type: str, formats: str,
               replaces_audio: bool) -> list[Stream]:
    """Sends a re-INVITE. Returns the socket and the relay's endpoint of the offerer, then those of the answerer."""
    sockets = [cluster.open_client_socket(next(RTP_PORTS)) for _ in range(2)]

    def make_sdp(phone: Phone, udp_socket: socket.socket) -> str:
        start = phone.make_sdp().partition("m=audio")[0] if replaces_audio else phone.make_sdp()
        return f"{start}m={media_type} {udp_socket.getsockname()[1]} {formats}\r\n"

    def find_endpoint(message: Message) -> tuple[str, int]:
        port, address = re.findall(rf"m={media_type} (\d+) .*\nc=IN IP4 (\S+)", message.text)[0]
        assert address != offerer.address
        return address, int(port)

    offerer.send_request("INVITE", make_sdp(offerer, sockets[0]))
    offer = answerer.receive_request("INVITE")
    answerer.send_response(200, make_sdp(answerer, sockets[1]))
    answer = offerer.receive_response(200)
    offerer.send_request("ACK")
    return [(sockets[0], find_endpoint(answer)), (sockets[1], find_endpoint(offer))]


def send_fax(streams: list[Stream], directory: Path) -> None:
    generator = random.Random(1)
    pages = [bytes(generator.choices(b"\0\0\0\xff\x0f", k=ROW_COUNT * ROW_SIZE)) for _ in range(PAGE_COUNT)]
    write_pages(directory / "sent.tiff", pages)
    terminals = [FaxTerminal(*streams[0], directory / "sent.tiff", is_sender=True),
                 FaxTerminal(*streams[1], directory / "received.tiff", is_sender=False)]
    deadline = time.monotonic() + 90
    while any(terminal.result is None for terminal in terminals) and time.monotonic() < deadline:
        for terminal in terminals:
            terminal.advance_time(round(8000 * FAX_STEP_S))
        time.sleep(FAX_STEP_S / FAX_SPEED)
    assert [terminal.result for terminal in terminals] == [0, 0]
    for terminal in terminals:
        terminal.close_files()
    assert read_pages(directory / "received.tiff") == pages


def encode_text(chunks: list[bytes], index: int) -> bytes:
    """Returns packet `index`, whose payload has the chunks from that index on, in the format of RFC 2198."""
    *redundant, primary = chunks[index:index + 1 + TEXT_REDUNDANCY_COUNT]
    interval = round(1000 * TEXT_INTERVAL_S)
    offsets = range(TEXT_REDUNDANCY_COUNT * interval, 0, -interval)
    headers = b"".join(struct.pack("!I", (0x80 | T140_TYPE) << 24 | offset << 10 | len(chunk))
                       for offset, chunk in zip(offsets, redundant))
    payload = headers + bytes([T140_TYPE]) + b"".join(redundant) + primary
    return Packet(0, RED_TYPE, index == 0, index, index * interval, 7, payload).encode()


def receive_text(udp_socket: socket.socket) -> str:
    chunks: dict[int, bytes] = {}
    with suppress(BlockingIOError):
        while True:
            packet = parse_packet(udp_socket.recv(1500, socket.MSG_DONTWAIT), 0)
            data = packet.payload[4 * TEXT_REDUNDANCY_COUNT + 1:]
            headers = struct.unpack_from(f"!{TEXT_REDUNDANCY_COUNT}I", packet.payload)
            for offset, size in enumerate([header & 0x3FF for header in headers] + [len(data)]):
                chunks[packet.sequence_number + offset], data = data[:size], data[size:]
    return b"".join(chunks[index] for index in sorted(chunks)).decode()


def exchange_text(streams: list[Stream]) -> None:
    texts = [[f"{word} {index} " for index in range(TEXT_CHUNK_COUNT)] for word in ("Grüße", "你好")]
    padding = [b""] * TEXT_REDUNDANCY_COUNT
    for index in range(TEXT_CHUNK_COUNT + TEXT_REDUNDANCY_COUNT):
        for (udp_socket, destination), text in zip(streams, texts):
            udp_socket.sendto(encode_text(padding + [chunk.encode() for chunk in text] + padding, index), destination)
        time.sleep(TEXT_INTERVAL_S)
    assert [receive_text(udp_socket) for udp_socket, _ in reversed(streams)] == ["".join(text) for text in texts]


def start_srtp_call(stack: ExitStack, cluster: Cluster, directory: Path) -> None:
    write_speech(speech_path := directory / "speech.wav")
    start_baresip(stack, cluster, directory / "callee", FIRST_SIP_PORT, "callee", PCMA, speech_path, uses_srtp=True)
    wait_until_bound(cluster, FIRST_SIP_PORT)
    start_baresip(stack, cluster, directory / "caller", FIRST_SIP_PORT + 2, "caller", PCMA, speech_path, "-e",
                  f"/dial sip:callee@{cluster.description['client_address']}:{FIRST_SIP_PORT}", uses_srtp=True)
    wait_until(lambda: len(list(directory.glob("*/dump-*-dec.wav"))) == 2, "the SRTP call has audio")


def check_srtp_logs(cluster: Cluster) -> None:
    """Call this before the hang-up. Even without a relay, baresip's first and last RTCP packets are not encrypted."""
    for name in ("caller", "callee"):
        log = (cluster.state_directory / f"logs/{name}.log").read_text()
        assert "SRTP is Enabled" in log
        assert set(re.findall(r"failed to decrypt (.*) bytes", log)) <= {"RTCP packet with 16"}


def check_srtp_speech(directory: Path) -> None:
    for receiver, sender in (("caller", "callee"), ("callee", "caller")):
        check_speech(measure_envelope(next((directory / receiver).glob("dump-*-dec.wav"))),
                     measure_envelope(next((directory / sender).glob("dump-*-enc.wav"))), f"speech from the {sender}")


def test_fax_text_and_srtp_survive_two_crashes(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(NATIVE_SCENARIO, network="xdp", has_client=True)
    with run_kamailio(cluster), ThreadPoolExecutor() as pool:
        # The audio of these two calls is recorded by the engine that crashes.
        for name in ("engine-1", "engine-2"):
            run_ctl(cluster, f"engines drain {name}")
        fax_phones, text_phones = (connect_call(Phone(cluster), Phone(cluster), "record") for _ in range(2))
        for name in ("engine-1", "engine-2"):
            run_ctl(cluster, f"engines resume {name}")
        check_audio(*fax_phones)
        fax_streams = add_stream(cluster, *fax_phones, "image", "udptl t38", replaces_audio=True)
        text_streams = add_stream(cluster, *text_phones, "text", TEXT_FORMATS, replaces_audio=False)
        fax = pool.submit(send_fax, fax_streams, tmp_path)
        with ExitStack() as stack:
            start_srtp_call(stack, cluster, tmp_path)
            calls = cluster.call_api("GET", "/v1/calls")["calls"]
            assert [(call["engine"], [leg.get("opaque") for leg in call["legs"]]) for call in calls] == [
                (None, ["image", "image"]), ("engine-0", [None, None, "text", "text"]), (None, ["audio", "audio"])]
            conversation = pool.submit(exchange_text, text_streams)
            epoch = cluster.get_status()["epoch"]
            for target in ("active", "engine:0"):
                time.sleep(2)
                cluster.apply_fault("kill", target)
            assert not fax.done() and not conversation.done()
            conversation.result()
            check_srtp_logs(cluster)
        assert cluster.get_status()["epoch"] > epoch
        check_audio(*text_phones)
        fax.result()
        send_reinvite(*fax_phones)
        accept_invite(*fax_phones)
        check_audio(*fax_phones)
        assert cluster.call_api("GET", f"/v1/calls/{fax_phones[0].call_id}")["engine"] in ("engine-1", "engine-2")
        for phones in (fax_phones, text_phones):
            end_call(cluster, *phones)
    check_srtp_speech(tmp_path)
