"""Audio and digits after unusual offers, answers and options, with both engine types."""

import re
import subprocess

import pytest

from call_generator import COMFORT_NOISE, OPUS_PAYLOAD, PCMA, PCMU
from lab import Cluster
from ng_client import NgCall, describe_formats, parse_formats
from rtp import Format, Packet, RtpSource, decode_digits, exchange_packets
from sip_calls import check_transcoding

OPUS, WIDEBAND_EVENTS = Format(111, "opus", 48000), Format(110, "telephone-event", 48000)
EVENTS = Format(101, "telephone-event")
AMR_WB = Format(96, "AMR-WB", 16000, "octet-align=1")


def connect_call(cluster: Cluster, offer: list[Format], answer: list[Format], flags: str = "") -> NgCall:
    call = NgCall(cluster)
    call.send_sdp("offer", "ab", describe_formats(*offer), flags)
    call.send_sdp("answer", "ab", describe_formats(*answer))
    return call


def make_digits(audio: Format, events: Format, payload: bytes) -> RtpSource:
    source = RtpSource()
    for digit in "12":
        source.add_audio(audio, 100, payload)
        source.add_digit(events, digit)
    source.add_audio(audio, 100, payload)
    return source


def exchange_streams(call: NgCall, caller: RtpSource, callee: RtpSource) -> list[list[Packet]]:
    """Returns what the caller and the callee receive."""
    return list(exchange_packets({call.parties["a"]: caller.packets, call.parties["b"]: callee.packets}).values())


def list_audio(packets: list[Packet], *event_formats: Format) -> list[tuple[int, bytes]]:
    event_types = [entry.payload_type for entry in event_formats]
    return [(packet.payload_type, packet.payload) for packet in packets if packet.payload_type not in event_types]


def test_digits_at_either_of_two_negotiated_clock_rates(shared_cluster: Cluster) -> None:
    formats = [OPUS, WIDEBAND_EVENTS, EVENTS]
    call = connect_call(shared_cluster, formats, formats)
    sources = [make_digits(OPUS, events, OPUS_PAYLOAD) for events in formats[1:]]
    for packets in exchange_streams(call, *sources):
        assert decode_digits(packets, 110, 101) == "12"
        assert list_audio(packets, *formats[1:]) == [(111, OPUS_PAYLOAD)] * 15


def test_payload_type_with_a_different_meaning_in_each_direction(shared_cluster: Cluster) -> None:
    offer, answer = [OPUS._replace(payload_type=96), WIDEBAND_EVENTS], [OPUS, WIDEBAND_EVENTS._replace(payload_type=96)]
    call = connect_call(shared_cluster, offer, answer)
    received = exchange_streams(call, make_digits(*offer, OPUS_PAYLOAD), make_digits(*offer, OPUS_PAYLOAD))
    for packets, (audio, events) in zip(received, (offer, answer)):
        assert decode_digits(packets, events.payload_type) == "12"
        assert list_audio(packets, events) == [(audio.payload_type, OPUS_PAYLOAD)] * 15


def test_renumbered_codec_is_transcoded(shared_cluster: Cluster) -> None:
    answer = [PCMA._replace(payload_type=101), EVENTS._replace(payload_type=96)]
    call = connect_call(shared_cluster, [PCMU, EVENTS], answer, "transcode-PCMA")
    received = exchange_streams(call, make_digits(PCMU, EVENTS, b"\x80" * 160),
                                make_digits(PCMA, EVENTS, b"\xaa" * 160))
    for packets, (audio, events), sample in zip(received, ([PCMU, EVENTS], answer), (b"\x80", b"\xaa")):
        assert decode_digits(packets, events.payload_type) == "12"
        assert list_audio(packets, events) == [(audio.payload_type, sample * 160)] * 15


@pytest.mark.parametrize("shared_cluster", ["rtpengine"], indirect=True)
def test_comfort_noise_passes_a_transcoder(shared_cluster: Cluster) -> None:
    call = connect_call(shared_cluster, [PCMA, EVENTS, COMFORT_NOISE], [PCMU, EVENTS, COMFORT_NOISE],
                        "codec-mask-PCMA codec-transcode-PCMU")
    sources = [RtpSource(), RtpSource()]
    for source, audio in zip(sources, (PCMA, PCMU)):
        source.add_audio(audio, 100)
        source.add_audio(COMFORT_NOISE, 20, b"\x46")
        source.add_audio(audio, 100)
    for packets in exchange_streams(call, *sources):
        assert (COMFORT_NOISE.payload_type, b"\x46") in list_audio(packets)


def test_answerer_chooses_the_amr_payload_layout(shared_cluster: Cluster) -> None:
    call = NgCall(shared_cluster)
    call.send_sdp("offer", "ab", describe_formats(AMR_WB._replace(payload_type=97), AMR_WB._replace(parameters="")))
    assert parse_formats(call.send_sdp("answer", "ab", describe_formats(AMR_WB))) == [AMR_WB._replace(payload_type=97)]
    source = RtpSource()
    source.add_audio(AMR_WB._replace(payload_type=97), 100)
    received = exchange_streams(call, source, RtpSource())[1]
    assert list_audio(received) == [(AMR_WB.payload_type, packet.payload) for packet in source.packets]


def test_transcoded_amr_has_the_answerers_payload_layout(shared_cluster: Cluster) -> None:
    if "AMR-WB: fully supported" not in subprocess.check_output(["rtpengine", "--codecs"], text=True):
        pytest.skip("rtpengine needs libavcodec-extra to encode AMR-WB")
    # Each payload starts with the mode request 15. Only octet alignment puts four zero bits after it.
    for parameters, is_aligned in (("octet-align=1", True), ("", False)):
        call = connect_call(shared_cluster, [PCMU], [AMR_WB._replace(parameters=parameters)], "codec-transcode-AMR-WB")
        source = RtpSource()
        source.add_audio(PCMU, 200)
        encoded = exchange_streams(call, source, RtpSource())[1]
        assert {packet.payload[0] == 0xF0 for packet in encoded} == {is_aligned}
        assert len(exchange_streams(call, RtpSource(), RtpSource(packets=encoded))[0]) >= len(encoded) - 1


def test_negotiated_secondary_codec_reaches_the_other_leg(shared_cluster: Cluster) -> None:
    """The caller is limited to PCMU, so the callee is offered only what an engine can transcode to that."""
    call = NgCall(shared_cluster)
    offer = describe_formats(PCMU, Format(96, "EVS", 16000), OPUS)
    offered = parse_formats(call.send_sdp("offer", "ab", offer, "codec-accept-PCMU codec-transcode-PCMA"))
    assert {entry.name for entry in offered} == {"PCMU", "opus", "PCMA"}
    assert parse_formats(call.send_sdp("answer", "ab", describe_formats(PCMA, OPUS))) == [PCMU]
    for audio, payload in (PCMA, b"\xaa" * 160), (OPUS, OPUS_PAYLOAD):
        source = RtpSource(ssrc=audio.payload_type)
        source.add_audio(audio, 400, payload)
        received = exchange_streams(call, RtpSource(), source)[0]
        assert len(received) >= 19 and {packet.payload_type for packet in received} == {PCMU.payload_type}


def test_sender_switches_between_codecs_with_different_clock_rates(shared_cluster: Cluster) -> None:
    call = connect_call(shared_cluster, [OPUS, PCMU], [PCMU, OPUS])
    source = RtpSource()
    for audio in (PCMU, OPUS, PCMU):
        source.add_audio(audio, 100)
    assert list_audio(exchange_streams(call, source, RtpSource())[1]) == list_audio(source.packets)


def test_refresh_of_a_transcoded_call_has_a_new_version(shared_cluster: Cluster) -> None:
    call = NgCall(shared_cluster)
    call.parties["b"].payload_type = PCMA.payload_type
    call.send_sdp("offer", "ab", "0", "codec-mask-all transcode-PCMA")
    descriptions = [call.send_sdp("answer", "ab", "8"), call.send_sdp("offer", "ba", "8")]
    assert [re.findall(r"o=- 1 (\d+)", sdp) + parse_formats(sdp) for sdp in descriptions] == [["1", PCMU],
                                                                                              ["2", PCMA, PCMU]]
    call.send_sdp("answer", "ba", "0")
    check_transcoding(*call.parties.values())


def test_ptime_option_repacketizes(shared_cluster: Cluster) -> None:
    call = NgCall(shared_cluster)
    assert "a=ptime:20" in call.send_sdp("offer", "ab", "0\r\na=ptime:40", "ptime=20")
    assert "a=ptime:40" in call.send_sdp("answer", "ab", "0\r\na=ptime:30")
    sources = [RtpSource(ptime_ms=40), RtpSource(ptime_ms=20)]
    for source in sources:
        source.add_audio(PCMU, 480)
    received = exchange_streams(call, *sources)
    assert [[len(packet.payload) for packet in packets[:10]] for packets in received] == [[320] * 10, [160] * 10]


def test_fork_answers_after_a_bye_for_another_early_dialog(shared_cluster: Cluster) -> None:
    call = NgCall(shared_cluster, "abc")
    for tags in ("ab", "ac"):
        call.send_sdp("offer", tags)
    for tags in ("ab", "ac"):
        call.send_sdp("answer", tags, flags="provisional")
    call.send_command("delete", {"from-tag": "a", "to-tag": "c", "flags": ["final"]})
    call.send_sdp("answer", "ab", flags="final")
    call.check_audio("ab")


def test_digits_beside_a_codec_that_no_engine_knows(shared_cluster: Cluster) -> None:
    audio, events = Format(97, "SILK", 16000), Format(103, "telephone-event", 16000)
    call = connect_call(shared_cluster, [audio, events], [audio, PCMA, events], "transcode-PCMA")
    for packets in exchange_streams(call, *(make_digits(audio, events, bytes(40)) for _ in range(2))):
        assert decode_digits(packets, events.payload_type) == "12"
        assert list_audio(packets, events) == [(audio.payload_type, bytes(40))] * 15
