"""Generates the offers, answers and irregular streams of calls from a seed."""

import random
from dataclasses import dataclass, field, replace

from rtp import DIGITS, Format, Packet, RtpSource

PCMU, PCMA, G722, OPUS = Format(0, "PCMU"), Format(8, "PCMA"), Format(9, "G722"), Format(96, "opus", 48000)
COMFORT_NOISE = Format(13, "CN")
VOICE_CODECS = [PCMU, PCMA, G722, OPUS, Format(18, "G729"), Format(96, "AMR-WB", 16000, "octet-align=1"),
                Format(96, "AMR"), Format(96, "iLBC", 8000, "mode=20"), Format(96, "EVS", 16000, "br=13.2")]
FIRST_DYNAMIC_PAYLOAD_TYPE = 96
# 20 ms of silence.
OPUS_PAYLOAD = b"\xf8\xff\xfe"
# 10 ms of G.711.
FRAME_SIZE = 80
SIGN_DIGITS = bytes(b"01"[value >> 7] for value in range(256))
SAMPLES = {"PCMU": bytes.maketrans(b"01", b"\x00\x80"), "PCMA": bytes.maketrans(b"01", b"\x2a\xaa")}


def encode_frame(name: str, frame_id: int) -> bytes:
    """Puts `frame_id` in the sign bits, which survive transcoding between PCMU and PCMA."""
    return f"{frame_id:0{FRAME_SIZE}b}".encode().translate(SAMPLES.get(name, SAMPLES["PCMU"]))


def decode_frames(payload: bytes) -> list[int]:
    bits = payload.translate(SIGN_DIGITS)
    return [int(bits[offset:offset + FRAME_SIZE], 2) for offset in range(0, len(bits), FRAME_SIZE)]


@dataclass
class PartyPlan:
    # In its own SDP. `packets` have these payload types until the other SDP is known.
    formats: list[Format]
    ptime_ms: int
    # Contrary to RFC 3264, section 6.1.
    sends_own_payload_types: bool = False
    packets: list[Packet] = field(default_factory=list)
    # The time and name of each irregularity, for failure messages.
    history: list[str] = field(default_factory=list)


@dataclass
class CallPlan:
    seed: int
    caller: PartyPlan
    callee: PartyPlan
    flags: str
    # False if transcoding changes the audio beyond recognition.
    keeps_frames: bool
    # Otherwise the callee adopts the payload types of the offer that it receives.
    renumbers_formats: bool
    # The callee repeats its SDP in a re-INVITE before the audio starts.
    has_refresh: bool


def assign_payload_types(formats: list[Format], generator: random.Random) -> list[Format]:
    """Draws from a small range, so that the two sides often give one number different meanings."""
    numbers = generator.sample(range(FIRST_DYNAMIC_PAYLOAD_TYPE, FIRST_DYNAMIC_PAYLOAD_TYPE + 9), len(formats))
    return [entry if entry.payload_type < FIRST_DYNAMIC_PAYLOAD_TYPE else entry._replace(payload_type=number)
            for entry, number in zip(formats, numbers)]


def make_events(*clock_rates: int) -> list[Format]:
    return [Format(101, "telephone-event", clock_rate, "0-15") for clock_rate in dict.fromkeys(clock_rates)]


def list_voice_codecs(formats: list[Format]) -> list[Format]:
    return [entry for entry in formats if not entry.is_event() and entry != COMFORT_NOISE]


class StreamGenerator:
    def __init__(self, party: PartyPlan, formats: list[Format], ptime_ms: int, keeps_frames: bool,
                 generator: random.Random) -> None:
        self.party, self.formats, self.keeps_frames, self.random = party, formats, keeps_frames, generator
        self.codec = list_voice_codecs(formats)[0]
        self.source = RtpSource(time_s=generator.uniform(0, 0.02), ptime_ms=ptime_ms)
        self.change_source()
        self.clock_factor = generator.choice([1] * 12 + [0, 1 / 6, 1 / 2, 2])
        self.digit_count = 0
        party.history.append(f"clock factor {self.clock_factor:.2f}")

    def generate_packets(self, duration_s: float) -> list[Packet]:
        changes = [self.add_digits] * 3 + self.random.sample(
            [self.add_silence, self.switch_codec, self.change_source, self.restart_counters, self.step_timestamp], 2)
        self.add_audio()
        while self.source.time_s < duration_s:
            change = self.random.choice(changes)
            self.party.history.append(f"{self.source.time_s:.2f} {change.__name__}")
            change()
            self.add_audio()
        return self.impair_packets(self.source.packets)

    def make_payload(self, entry: Format) -> bytes:
        if entry.name == "opus" and not self.keeps_frames:
            return OPUS_PAYLOAD
        frame_count = self.source.ptime_ms // 10 if entry in (PCMU, PCMA, G722) else 1
        return b"".join(encode_frame(entry.name, self.random.getrandbits(FRAME_SIZE)) for _ in range(frame_count))

    def add_audio(self) -> None:
        has_marker = self.random.random() < 0.5
        for index in range(self.random.randrange(120, 500) // self.source.ptime_ms):
            self.source.add_packet(self.codec.payload_type, self.make_payload(self.codec), has_marker and index == 0)
            self.source.advance_time(self.source.ptime_ms, round(self.codec.clock_rate * self.clock_factor))

    def add_digits(self) -> None:
        candidates = [entry for entry in self.formats if entry.is_event()]
        if not candidates:
            return
        weights = [4 if entry.clock_rate == self.codec.clock_rate else 1 for entry in candidates]
        events, digit = self.random.choices(candidates, weights)[0], self.random.choice(DIGITS)
        for _ in range(self.random.randint(1, 2)):
            first_index = len(self.source.packets)
            self.source.add_digit(events, digit, self.random.choice([80, 120, 240]))
            self.source.advance_time(self.random.choice([0, 60]), self.codec.clock_rate)
            # The volume identifies the key press.
            self.digit_count += 1
            for packet in self.source.packets[first_index:]:
                code, flags, *duration = packet.payload
                packet.payload = bytes([code, flags & 0x80 | self.digit_count, *duration])

    def add_silence(self) -> None:
        if COMFORT_NOISE in self.formats and self.codec.clock_rate == COMFORT_NOISE.clock_rate:
            self.source.add_packet(COMFORT_NOISE.payload_type, self.make_payload(COMFORT_NOISE))
        self.source.advance_time(self.random.choice([40, 200, 600]), self.codec.clock_rate)

    def switch_codec(self) -> None:
        self.codec = self.random.choice(list_voice_codecs(self.formats))

    def change_source(self) -> None:
        self.source.ssrc = self.random.getrandbits(32)
        self.restart_counters()

    def restart_counters(self) -> None:
        is_near_wrap = self.random.random() < 0.3
        self.source.sequence_number = 2**16 - self.random.randrange(1, 50 if is_near_wrap else 2**16)
        self.source.timestamp = 2**32 - self.random.randrange(1, 8000 if is_near_wrap else 2**32)

    def step_timestamp(self) -> None:
        self.source.timestamp += self.random.choice([-10, -1, 1, 10]) * self.codec.clock_rate

    def impair_packets(self, packets: list[Packet]) -> list[Packet]:
        """Applies one of the network's irregularities to a tenth of `packets`."""
        impairment = self.random.choice(["none", "none", "loss", "duplicate", "swap", "late", "burst"])
        self.party.history.append(impairment)
        result = packets[-2:]
        for index in reversed(range(len(packets) - 2)):
            packet, successor = packets[index], packets[index + 1]
            if impairment == "burst" and index % 3 != 2:
                packet.time_s = min(successor.time_s, packet.time_s + 0.08)
            elif self.random.random() < 0.1:
                if impairment == "loss":
                    continue
                if impairment == "duplicate":
                    result.insert(0, replace(packet, time_s=packet.time_s + self.random.choice([0, 0.03])))
                if impairment in ("swap", "late"):
                    packet.time_s = successor.time_s + (0.001 if impairment == "swap" else 0.1)
            result.insert(0, packet)
        return result


def generate_call(seed: int, transcodable_codecs: list[Format], duration_s: float) -> CallPlan:
    generator = random.Random(seed)
    if generator.random() < 0.3:
        first, second = generator.sample(transcodable_codecs, 2)
        offer = assign_payload_types([first, *make_events(first.clock_rate)], generator)
        answer = assign_payload_types([second, *make_events(second.clock_rate)], generator)
        sent_by_caller = offer
        flags = generator.choice(["transcode-", "codec-mask-all codec-except-telephone-event codec-transcode-"])
        flags += second.name
        keeps_frames = {first, second} == {PCMU, PCMA}
    else:
        codecs = generator.sample(VOICE_CODECS, generator.randint(1, 4))
        clock_rates = generator.choice([[], [8000], *[[entry.clock_rate for entry in codecs] + [8000]] * 4])
        offer = codecs + [COMFORT_NOISE] * generator.randint(0, 1) + make_events(*clock_rates)
        offer = assign_payload_types(offer, generator)
        answer = sent_by_caller = (generator.sample(offer[:len(codecs)], generator.randint(1, len(codecs)))
                                   + [entry for entry in offer[len(codecs):] if generator.random() < 0.8])
        answer = assign_payload_types(answer, generator)
        flags, keeps_frames = "", True

    ptimes_ms = [10, 20, 20, 30, 40] if set(list_voice_codecs(offer + answer)) <= {PCMU, PCMA} else [20]
    caller = PartyPlan(offer, generator.choice(ptimes_ms))
    callee = PartyPlan(answer, generator.choice(ptimes_ms), sends_own_payload_types=generator.random() < 0.3)
    for party, formats in ((caller, sent_by_caller), (callee, answer)):
        ptime_ms = generator.choice([caller, callee]).ptime_ms
        party.packets = StreamGenerator(party, formats, ptime_ms, keeps_frames, generator).generate_packets(duration_s)
    return CallPlan(seed, caller, callee, flags, keeps_frames, renumbers_formats=generator.random() < 0.3,
                    has_refresh=generator.random() < 0.3)
