"""The record of an audit: all that the client and the checker share. Times are Unix times in seconds."""

import json
import struct
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from socket import inet_aton, inet_ntoa
from typing import Any, NamedTuple, TypeVar, get_args

PTIME_S = 0.02
SAMPLE_RATE = 8000
PACKET_SAMPLE_COUNT = 160
DTMF_PAYLOAD_TYPE = 101
DIGIT_PACKET_COUNT = 8
OUTAGE_CAUSES = ("no engine answers the new active", "the new active does not have the log yet")
RTP_HEADER = struct.Struct("!BBHII")
# Call number, leg index and packet number. An audio payload is ten copies of it.
PAYLOAD_TAG = struct.Struct("!IIQ")
# The prompt is a loop of constant steps, whose PCMU codes count up from PROMPT_FIRST_CODE.
PROMPT_FIRST_CODE = 0x80
PROMPT_STEP_COUNT = 100
PROMPT_STEP_S = 0.1
# Only forged frames name this epoch.
FORGED_EPOCH = 30000

EVENT_FILE, DATAGRAM_FILE, FRAME_FILE = "events.jsonl", "datagrams.bin", "frames.pcap"
DATAGRAM_HEADER = struct.Struct("!d?H4sHH")

Endpoint = tuple[str, int]


@dataclass
class Timers:
    """The relays' `[calls]` settings, with their documented defaults."""

    idle_timeout_s: float = 60
    tombstone_lifetime_s: float = 32


@dataclass
class Call:
    number: int
    protocol: str  # http or ng
    service: str
    cost: int = 1
    is_emergency: bool = False
    # As at its setup. A bridge with auto is direct, and later moves onto an engine and back.
    route: str = "engine"


@dataclass
class Exchange:
    """One request with all its retries. The per-leg lists hold None for what the response does not state."""

    call_number: int
    # create, update, get or delete; reoffer, which takes effect with its answer; or abandon, a teardown that is lost.
    operation: str
    request: str
    # The RTP and RTCP port of each leg that has been signaled, this request included.
    ports: list[list[int]]
    # Whether audio must flow once this request is acknowledged.
    expects_audio: bool = False
    # The call's route with this request, and whether the request changes it.
    route: str = "engine"
    changes_route: bool = False
    # A delayed copy of an earlier request.
    is_duplicate: bool = False
    start_time: float = 0
    end_time: float = 0
    # Time, server and raw response or error of each attempt.
    attempts: list[tuple[float, str, str]] = field(default_factory=list)
    has_unanswered_http_attempt: bool = False
    # Or ok, refused, not_found, error. A refusal for an outage states no result, and counts as unanswered.
    outcome: str = "unanswered"
    engine: str | None = None
    local_endpoints: list[str | None] = field(default_factory=list)
    ssrcs: list[int | None] = field(default_factory=list)
    # Of an ng dialog, as a query states it.
    creation_time: int | None = None
    # 0 for a detached leg.
    remote_ports: list[int] = field(default_factory=list)
    # Only for a duplicate near the end of the tombstone lifetime: no attempt starts later, so it may stay unanswered.
    retry_deadline: float | None = None

    def is_late_duplicate(self) -> bool:
        return self.retry_deadline is not None

    def is_refused_for_outage(self) -> bool:
        """Only a new active that lacks its engines or its log may refuse a request other than a setup."""
        return self.operation != "create" and any(
            cause in response for _, _, response in self.attempts[-1:] for cause in OUTAGE_CAUSES)

    def has_unknown_effect(self) -> bool:
        # An HTTP refusal is not remembered, so an earlier attempt that a paused relay still holds can be admitted.
        return self.operation != "get" and (
            self.outcome == "unanswered" or (self.outcome == "refused" and self.has_unanswered_http_attempt))


@dataclass
class Fault:
    """An incident, and what the promises allow it to cost."""

    name: str
    # From the fault to the end of every gap. 0: no stream may be affected.
    recovery_timeout_s: float = 0
    # If not empty, only the calls of these engines may be affected.
    engines: list[str] = field(default_factory=list)
    max_lost_packet_count: int | None = None
    allowed_refusals: str = "none"  # or normal (priority), all
    # No service is promised before applied_time, at which all nodes run again. recovery_timeout_s counts from then.
    is_outage: bool = False
    # A group of a fleet starts from disk, so each leg is silent until it sends.
    is_fleet_power_loss: bool = False
    start_time: float = 0
    applied_time: float = 0
    end_time: float = 0

    def is_outage_at(self, time: float) -> bool:
        return self.is_outage and self.start_time <= time <= self.applied_time + self.recovery_timeout_s


@dataclass
class Pause:
    """A node, or one of its threads, was stopped during an outage. This explains a violation, and excuses none."""

    node: str
    start_time: float
    end_time: float = 0
    thread: str | None = None
    ends_in_restart: bool = False


@dataclass
class Takeover:
    """From a relay's log."""

    epoch: int
    cause: str


@dataclass
class Status:
    """A response to GET /v1/status."""

    time: float
    body: Any


@dataclass
class Assertion:
    """An expectation of an incident that no call shows, such as the response to an oversized request."""

    time: float
    description: str
    holds: bool


@dataclass
class SchedulingDelay:
    """A thread was runnable without a CPU for `delay_s` of the sampling interval that ended at `time`."""

    time: float
    thread: str
    delay_s: float


class Datagram(NamedTuple):
    time: float
    is_sent: bool
    port: int
    peer: Endpoint
    payload: bytes


class Frame(NamedTuple):
    time: float
    content: bytes


Event = Timers | Call | Exchange | Fault | Pause | Takeover | Status | Assertion | SchedulingDelay
EventType = TypeVar("EventType", bound=Event)
EVENT_TYPES = {type_.__name__: type_ for type_ in get_args(Event)}


@dataclass
class Record:
    events: list[Event]
    datagrams: list[Datagram]
    frames: list[Frame]

    def list_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if isinstance(event, event_type)]


class Recorder:
    def __init__(self, directory: Path) -> None:
        self._event_file = (directory / EVENT_FILE).open("w")
        self._datagram_file = (directory / DATAGRAM_FILE).open("wb", buffering=1 << 20)

    def add_event(self, event: Event) -> None:
        print(json.dumps({"type": type(event).__name__, **asdict(event)}), file=self._event_file)

    def add_datagram(self, time: float, is_sent: bool, port: int, peer: Endpoint, payload: bytes) -> None:
        header = DATAGRAM_HEADER.pack(time, is_sent, port, inet_aton(peer[0]), peer[1], len(payload))
        self._datagram_file.write(header + payload)

    def close(self) -> None:
        self._event_file.close()
        self._datagram_file.close()


def parse_endpoint(text: str) -> Endpoint:
    address, _, port = text.removeprefix("http://").partition(":")
    return address, int(port)


def parse_datagrams(content: bytes) -> Iterator[Datagram]:
    offset = 0
    while offset < len(content):
        time, is_sent, port, address, peer_port, size = DATAGRAM_HEADER.unpack_from(content, offset)
        offset += DATAGRAM_HEADER.size + size
        yield Datagram(time, is_sent, port, (inet_ntoa(address), peer_port), content[offset - size:offset])


def parse_pcap(content: bytes) -> Iterator[Frame]:
    offset = 24
    while offset < len(content):
        seconds, microseconds, size, _ = struct.unpack_from("=IIII", content, offset)
        offset += 16 + size
        yield Frame(seconds + microseconds / 1e6, content[offset - size:offset])


def read_record(directory: Path) -> Record:
    objects = map(json.loads, (directory / EVENT_FILE).read_text().splitlines())
    return Record([EVENT_TYPES[fields.pop("type")](**fields) for fields in objects],
                  sorted(parse_datagrams((directory / DATAGRAM_FILE).read_bytes()), key=lambda datagram: datagram.time),
                  list(parse_pcap((directory / FRAME_FILE).read_bytes())))
