"""A scripted SIP user agent with one dialog. Unlike SIPp, it can check the audio that it receives."""

import re
import time
import uuid
from dataclasses import dataclass

from kamailio import PROXY_PORT
from lab import Cluster
from rtp import RtpEndpoint

PCMU, PCMA = 0, 8
TIMEOUT_S = 3
BOUNDARY = "part"
LOCATION_PART = f"\r\n--{BOUNDARY}\r\nContent-Type: application/pidf+xml\r\n\r\n<presence/>\r\n--{BOUNDARY}--\r\n"


@dataclass
class Message:
    text: str

    def list_headers(self, name: str) -> list[str]:
        return re.findall(rf"^{name}: (.*)\r$", self.text, re.MULTILINE)

    def copy_headers(self, *names: str) -> list[str]:
        return [f"{name}: {value}" for name in names for value in self.list_headers(name)]

    def get_media_endpoint(self) -> tuple[str, int] | None:
        match = re.search(r"c=IN IP4 (\S+).*m=audio (\d+)", self.text, re.DOTALL)
        return (match[1], int(match[2])) if match else None


class Phone:
    def __init__(self, cluster: Cluster, sip_port: int = 0, payload_type: int = PCMU) -> None:
        self.socket = cluster.open_client_socket(sip_port)
        self.address, self.sip_port = self.socket.getsockname()
        self.socket.connect((self.address, PROXY_PORT))
        self.media = RtpEndpoint(cluster, payload_type)
        # The end of the m= line, and any further lines.
        self.formats = str(payload_type)
        self.local_party = f"<{self.make_uri()}>;tag={uuid.uuid4().hex}"
        self.call_id = uuid.uuid4().hex
        self.remote_party = self.remote_target = self.via = ""
        self.routes: list[str] = []
        self.expects_declined_media = False
        # Follows each message without a body in its datagram.
        self.datagram_suffix = ""
        self.sequence_number = 0
        self.request = Message("")
        self.received_texts: set[str] = set()

    def make_uri(self, user: str = "phone") -> str:
        return f"sip:{user}@{self.address}:{self.sip_port}"

    def make_sdp(self, *attributes: str) -> str:
        media_address, media_port = self.media.socket.getsockname()
        lines = ["v=0", f"o=- 1 {time.time_ns()} IN IP4 {self.address}", "s=-", f"c=IN IP4 {media_address}", "t=0 0",
                 f"m=audio {media_port} RTP/AVP {self.formats}", *attributes]
        return "\r\n".join(lines) + "\r\n"

    def make_multipart_body(self) -> str:
        return f"--{BOUNDARY}\r\nContent-Type: application/sdp\r\n\r\n{self.make_sdp()}{LOCATION_PART}"

    def send_message(self, lines: list[str], sdp: str) -> None:
        content_type = f"multipart/mixed;boundary={BOUNDARY}" if sdp.startswith("--") else "application/sdp"
        # Like some devices, this sends Content-Type with an empty body too.
        lines += [f"Contact: <{self.make_uri()}>", f"Content-Type: {content_type}"]
        lines += [f"Content-Length: {len(sdp)}", "", sdp or self.datagram_suffix]
        self.socket.send("\r\n".join(lines).encode())

    def send_request(self, method: str, sdp: str = "", continues_transaction: bool = False) -> None:
        """`continues_transaction` is for CANCEL, and for the ACK of a failure."""
        if not continues_transaction:
            self.via = f"SIP/2.0/UDP {self.address}:{self.sip_port};branch=z9hG4bK{uuid.uuid4().hex}"
            self.sequence_number += method != "ACK"
        self.send_message([f"{method} {self.remote_target} SIP/2.0", f"Via: {self.via}", f"From: {self.local_party}",
                           f"To: {self.remote_party}", f"Call-ID: {self.call_id}", *self.routes,
                           f"CSeq: {self.sequence_number} {method}"], sdp)

    def send_response(self, status: int, sdp: str = "") -> None:
        """Answers the last request."""
        headers = self.request.copy_headers("Via", "Record-Route", "From", "Call-ID", "CSeq")
        self.send_message([f"SIP/2.0 {status} Status", f"To: {self.local_party}", *headers], sdp)

    def receive_message(self, pattern: str) -> Message:
        """Skips retransmissions, and messages that do not match `pattern`."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            self.socket.settimeout(max(deadline - time.monotonic(), 0.001))
            text = self.socket.recv(65535).decode()
            if re.match(pattern, text, re.DOTALL) and text not in self.received_texts:
                break
        self.received_texts.add(text)
        message = Message(text)
        if not self.expects_declined_media and (endpoint := message.get_media_endpoint()):
            assert endpoint[0] != self.address, "the SDP was not rewritten"
            assert self.media.relay_endpoint in (None, endpoint), "the virtual endpoint changed"
            self.media.relay_endpoint = endpoint
        return message

    def store_dialog(self, message: Message, party_header: str) -> None:
        self.call_id, self.remote_party = message.list_headers("Call-ID")[0], message.list_headers(party_header)[0]
        self.remote_target = message.list_headers("Contact")[0].strip("<>")
        self.routes = self.routes or [f"Route: {route}" for route in message.list_headers("Record-Route")]

    def receive_request(self, method: str) -> Message:
        self.request = self.receive_message(f"{method} ")
        if method == "INVITE":
            self.store_dialog(self.request, "From")
        return self.request

    def receive_response(self, status: int, method: str = "INVITE") -> Message:
        response = self.receive_message(f"SIP/2.0 {status} .*CSeq: {self.sequence_number} {method}")
        if method == "INVITE" and status == 200:
            self.store_dialog(response, "To")
        elif method == "INVITE" and status > 200:
            self.remote_party = response.list_headers("To")[0]
            self.send_request("ACK", continues_transaction=True)
        return response

    def start_call(self, uri: str, sdp: str | None = None) -> None:
        self.remote_target, self.remote_party = uri, f"<{uri}>"
        self.send_request("INVITE", self.make_sdp() if sdp is None else sdp)
