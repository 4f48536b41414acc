"""SIP user agents on a network that loses, repeats and delays their messages, for sip_random_load.py."""

import asyncio
import random
import socket
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from kamailio import PROXY_PORT
from lab import Cluster
from phone import Message
from rtp import RtpEndpoint

RETRANSMISSION_INTERVALS_S = (0.15, 0.3, 0.5)
# RFC 3261's timers B, F and H.
TRANSACTION_TIMEOUT_S = 32
# The longest exceeds the 5 s for which Kamailio keeps a completed transaction.
COPY_DELAYS_S = (0, 0.005, 0.05, 0.3, 1, 6)


class Violation(Exception):
    """The proxy or the relay has harmed a call."""


class Rejection(Exception):
    """The proxy has answered a request itself."""


@dataclass
class Network:
    cluster: Cluster
    loss: float
    duplication: float
    generator: random.Random
    counts: Counter[str] = field(default_factory=Counter)
    # By SIP port.
    sockets: dict[int, socket.socket] = field(default_factory=dict)
    # By SIP port and Call-ID.
    parties: dict[tuple[int, str], "Party"] = field(default_factory=dict)
    # The latest released is reused first.
    free_media: list[RtpEndpoint] = field(default_factory=list)

    def open_socket(self, port: int) -> None:
        self.sockets[port] = self.cluster.open_client_socket(port)
        asyncio.get_running_loop().add_reader(self.sockets[port], self.receive_datagram, port)

    def close_sockets(self) -> None:
        for sip_socket in self.sockets.values():
            asyncio.get_running_loop().remove_reader(sip_socket)
            sip_socket.close()

    def send_datagram(self, port: int, text: str) -> None:
        def send_copy() -> None:
            if self.sockets[port].fileno() >= 0:
                self.sockets[port].sendto(text.encode(), (self.sockets[port].getsockname()[0], PROXY_PORT))

        if self.generator.random() >= self.loss:
            send_copy()
        if self.generator.random() < self.duplication:
            asyncio.get_running_loop().call_later(self.generator.choice(COPY_DELAYS_S), send_copy)

    def receive_datagram(self, port: int) -> None:
        message = Message(self.sockets[port].recv(65535).decode())
        party = self.parties.get((port, message.list_headers("Call-ID")[0]))
        if party is not None and self.generator.random() >= self.loss:
            party.handle_message(message)

    def take_media(self) -> RtpEndpoint:
        media = self.free_media.pop() if self.free_media else RtpEndpoint(self.cluster)
        receive_payloads(media)
        return media


def receive_payloads(media: RtpEndpoint) -> list[bytes]:
    payloads = []
    with suppress(BlockingIOError):
        while True:
            payloads.append(media.socket.recv(1500, socket.MSG_DONTWAIT)[12:])
    return payloads


def get_sequence(message: Message) -> str:
    """Returns the CSeq header, such as "2 INVITE"."""
    return message.list_headers("CSeq")[0]


def get_status(message: Message) -> int:
    """Returns 0 for a request."""
    return int(message.text[8:11]) if message.text.startswith("SIP/2.0 ") else 0


class Party:
    """One side of one dialog. It answers repeated requests and failures by itself, and a Call decides all else."""

    def __init__(self, network: Network, call_id: str, port: int) -> None:
        self.network, self.call_id, self.port = network, call_id, port
        self.address = network.sockets[port].getsockname()[0]
        self.uri = f"sip:phone@{self.address}:{port}"
        self.local_party = f"<{self.uri}>;tag={uuid.uuid4().hex[:12]}"
        self.remote_party = self.remote_target = ""
        self.routes: list[str] = []
        self.sequence_number = self.version = 0
        self.media = network.take_media()
        self.relay_endpoint: tuple[str, int] | None = None
        self.messages: list[Message] = []
        # The time and text of each message that was sent or received.
        self.trace: list[tuple[float, str]] = []
        # By CSeq.
        self.sent_requests: dict[str, Message] = {}
        self.final_responses: dict[str, tuple[int, str]] = {}
        network.parties[port, call_id] = self

    def make_sdp(self, media: RtpEndpoint, direction: str = "sendrecv") -> str:
        self.version += 1
        return (f"v=0\r\no=- {self.port} {self.version} IN IP4 {self.address}\r\ns=-\r\nc=IN IP4 {self.address}\r\n"
                f"t=0 0\r\nm=audio {media.socket.getsockname()[1]} RTP/AVP 0\r\na={direction}\r\n")

    def make_message(self, lines: list[str], sdp: str) -> Message:
        return Message("\r\n".join([*lines, f"Contact: <{self.uri}>", *["Content-Type: application/sdp"] * bool(sdp),
                                    f"Content-Length: {len(sdp)}", "", sdp]))

    def make_request(self, method: str, sdp: str = "", invite: Message | None = None) -> Message:
        """An ACK needs its `invite`."""
        self.sequence_number += invite is None
        sequence = f"{get_sequence(invite).split()[0] if invite else self.sequence_number} {method}"
        via = f"SIP/2.0/UDP {self.address}:{self.port};branch=z9hG4bK{uuid.uuid4().hex}"
        self.sent_requests[sequence] = self.make_message(
            [f"{method} {self.remote_target} SIP/2.0", f"Via: {via}", f"From: {self.local_party}",
             f"To: {self.remote_party}", f"Call-ID: {self.call_id}", *self.routes, f"CSeq: {sequence}"], sdp)
        return self.sent_requests[sequence]

    def make_hop_request(self, method: str, invite: Message, to_header: str) -> Message:
        """Returns a CANCEL, or the ACK of a failure."""
        return self.make_message([f"{method} {invite.text.split()[1]} SIP/2.0", f"To: {to_header}",
                                  *invite.copy_headers("Via", "From", "Call-ID", "Route"),
                                  f"CSeq: {get_sequence(invite).split()[0]} {method}"], "")

    def make_response(self, request: Message, status: int, sdp: str = "") -> Message:
        if status >= 200:
            self.final_responses[get_sequence(request)] = status, sdp
        return self.make_message([f"SIP/2.0 {status} Status", f"To: {self.local_party}",
                                  *request.copy_headers("Via", "Record-Route", "From", "Call-ID", "CSeq")], sdp)

    def send_message(self, message: Message) -> None:
        self.trace.append((time.time(), f"from {self.port}\n{message.text}"))
        self.network.send_datagram(self.port, message.text)

    def handle_message(self, message: Message) -> None:
        self.messages.append(message)
        self.trace.append((time.time(), f"to {self.port}\n{message.text}"))
        sequence, status = get_sequence(message), get_status(message)
        if status == 0 and sequence in self.final_responses:
            self.send_message(self.make_response(message, *self.final_responses[sequence]))
        elif status == 0 and sequence.endswith("CANCEL"):
            self.send_message(self.make_response(message, 200))
        elif status >= 300 and sequence.endswith("INVITE"):
            self.send_message(self.make_hop_request("ACK", self.sent_requests[sequence], message.list_headers("To")[0]))

    def find_message(self, sequence: str, is_match: Callable[[Message], object]) -> Message | None:
        return next((entry for entry in self.messages if get_sequence(entry) == sequence and is_match(entry)), None)

    def store_dialog(self, message: Message) -> None:
        self.remote_party = message.list_headers("To" if get_status(message) else "From")[0]
        self.remote_target = message.list_headers("Contact")[0].strip("<>")
        self.routes = [f"Route: {route}" for route in message.list_headers("Record-Route")]

    def accept_sdp(self, message: Message) -> None:
        endpoint = message.get_media_endpoint()
        if endpoint is None:
            return
        if endpoint[0] == self.address or endpoint[1] == 0 or self.relay_endpoint not in (None, endpoint):
            raise Violation(f"the SDP of {get_sequence(message)} names {endpoint}, after {self.relay_endpoint}")
        self.relay_endpoint = endpoint


async def retransmit_until(messages: list[tuple[Party, Message]], find_result: Callable[[], Message | None]) -> Message:
    start_time = next_send_time = time.monotonic()
    intervals_s = iter(RETRANSMISSION_INTERVALS_S)
    while (result := find_result()) is None:
        if time.monotonic() > start_time + TRANSACTION_TIMEOUT_S:
            raise Violation(f"{messages[0][1].text.splitlines()[0]} ({get_sequence(messages[0][1])}) timed out")
        if time.monotonic() >= next_send_time:
            # The other messages only solicit the first one's retransmission.
            for sender, message in messages[:1 if next_send_time == start_time else None]:
                sender.send_message(message)
            next_send_time = time.monotonic() + next(intervals_s, RETRANSMISSION_INTERVALS_S[-1])
        await asyncio.sleep(0.005)
    return result


async def deliver_request(sender: Party, receiver: Party, request: Message) -> Message:
    """Returns the request as `receiver` has got it."""
    sequence = get_sequence(request)
    result = await retransmit_until([(sender, request)], lambda: (
        sender.find_message(sequence, lambda message: get_status(message) >= 300)
        or receiver.find_message(sequence, lambda message: get_status(message) == 0)))
    if get_status(result):
        raise Rejection()
    return result


async def deliver_response(sender: Party, receiver: Party, request: Message, status: int, sdp: str = "") -> Message:
    """Answers `request`, which `sender` has received. Returns the response as `receiver` has got it."""
    sequence, response = get_sequence(request), sender.make_response(request, status, sdp)

    def is_result(message: Message) -> bool:
        # The failure of a re-INVITE is repeated even if the proxy has refused a copy of that request.
        if get_status(message) >= 300 and (status < 300 or "tag=" not in request.list_headers("To")[0]):
            return True
        return get_status(message) == status and message.list_headers("To") == [sender.local_party]

    result = await retransmit_until([(sender, response), (receiver, receiver.sent_requests[sequence])],
                                    lambda: receiver.find_message(sequence, is_result))
    # A restarted proxy has refused a copy of the request.
    if get_status(result) >= 300 > status:
        raise Rejection()
    return result
