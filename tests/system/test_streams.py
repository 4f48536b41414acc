"""Sends the irregular streams and digits of real endpoints through pomona-engine, rtpengine and direct calls."""

import itertools
import json
import re
import shutil
import socket
import struct
import subprocess
from contextlib import ExitStack
from dataclasses import replace

import pytest

from kamailio import run_client_process, wait_until_bound
from lab import wait_until
from ng_client import NgCall, describe_formats
from rtp import Format, RtpEndpoint, RtpSource, decode_digits, exchange_packets, is_rtcp, parse_packet

PCMU = Format(0, "PCMU")
G722 = Format(9, "G722")
OPUS = Format(111, "opus", 48000)
EVENTS = Format(101, "telephone-event")
PTIME_S = 0.02
GSTREAMER_PORT = 5004
with_each_route = pytest.mark.parametrize("shared_cluster", ["native", "rtpengine", "direct-xdp"], indirect=True)


def connect_call(call, audio=PCMU):
    for command in ("offer", "answer"):
        call.send_sdp(command, "ab", describe_formats(audio, EVENTS))
    return call


def send_to_callees(schedules, actions=()):
    """Sends the packets of each call from its caller, and returns those that its callee received."""
    received = exchange_packets({call.parties[tag]: packets if tag == "a" else []
                                 for call, packets in schedules.items() for tag in "ab"}, actions)
    return {call: received[call.parties["b"]] for call in schedules}


def wait_until_redundant(cluster):
    def is_redundant():
        status = cluster.get_status()
        return len(status["standbys"]) == 2 and sum(engine["up"] for engine in status["engines"]) == 3

    wait_until(is_redundant, "the group has two standbys and three engines")


def get_engine_target(cluster, call):
    return cluster.call_api("GET", f"/v1/calls/{call.call_id}")["engine"].replace("-", ":")


def list_steps(packets):
    """Returns the sequence number, timestamp and time steps between successive packets."""
    return [((right.sequence_number - left.sequence_number) % 2**16, (right.timestamp - left.timestamp) % 2**32,
             right.time_s - left.time_s) for left, right in itertools.pairwise(packets)]


def make_audio(audio=PCMU, duration_ms=3000):
    source = RtpSource()
    source.add_audio(audio, duration_ms)
    return source.packets


def delay_every_tenth_packet():
    return [replace(packet, time_s=packet.time_s + (index % 10 == 5) * (PTIME_S + 0.001))
            for index, packet in enumerate(make_audio())]


def make_bursts_of_three():
    return [replace(packet, time_s=index // 3 * 3 * PTIME_S) for index, packet in enumerate(make_audio())]


def make_wrong_clock(audio, timestamp_step):
    return [replace(packet, timestamp=index * timestamp_step) for index, packet in enumerate(make_audio(audio))]


def replay_sipp_digits(digits):
    packets = []
    for index, digit in enumerate(digits):
        with open(f"/usr/share/sip-tester/dtmf_2833_{digit}.pcap", "rb") as capture:
            capture.seek(24)
            frames = []
            while record := capture.read(16):
                seconds, microseconds, size, _ = struct.unpack("<4I", record)
                frames.append((seconds + microseconds / 1e6, capture.read(size)))
        packets += [parse_packet(frame[42:58], index + time_s - frames[0][0]) for time_s, frame in frames]
    return packets


@with_each_route
def test_irregular_streams_and_replayed_digits_arrive_whole(shared_cluster):
    streams = {"every tenth packet is late": (PCMU, delay_every_tenth_packet()),
               "bursts of three": (PCMU, make_bursts_of_three()),
               "clock at 1/2": (OPUS, make_wrong_clock(OPUS, 480)),
               "clock at 1/6": (OPUS, make_wrong_clock(OPUS, 160)),
               "clock at 2": (G722, make_wrong_clock(G722, 320)),
               "stopped clock": (PCMU, make_wrong_clock(PCMU, 0)),
               "321": (PCMU, replay_sipp_digits("321")),
               "911": (PCMU, replay_sipp_digits("911"))}
    calls = {name: connect_call(NgCall(shared_cluster), audio) for name, (audio, _) in streams.items()}
    initial_commit_count = shared_cluster.get_status()["counters"]["mapping_commit_count"]
    received = send_to_callees({calls[name]: packets for name, (_, packets) in streams.items()})

    failures = {}
    for name, (_, packets) in streams.items():
        output = received[calls[name]]
        if name.isdigit():
            if decode_digits(output, EVENTS.payload_type) != name:
                failures[name] = decode_digits(output, EVENTS.payload_type)
        elif [packet.payload for packet in output] != [packet.payload for packet in packets]:
            failures[name] = f"{len(output)} of {len(packets)} packets"
        elif not all(sequence == 1 and 0 < timestamp < 2**31 for sequence, timestamp, _ in list_steps(output)):
            failures[name] = "a counter does not advance"
    assert failures == {}
    assert shared_cluster.get_status()["counters"]["mapping_commit_count"] - initial_commit_count <= 5 * len(streams)


def test_engine_crash_during_a_digit_affects_no_later_one(shared_cluster):
    wait_until_redundant(shared_cluster)
    schedules = {}
    # The calls are staggered, so that the crash falls into the first digit of several.
    for index in range(30):
        source = RtpSource()
        source.add_audio(PCMU, 300 + index // 3 * 40)
        source.add_digit(EVENTS, "#", 300)
        source.advance_time(700 - index // 3 * 40, PCMU.clock_rate)
        for digit in "0123456789":
            source.add_digit(EVENTS, digit)
            source.add_audio(PCMU, 60)
        schedules[connect_call(NgCall(shared_cluster))] = source.packets
    received = send_to_callees(schedules, [(0.6, lambda: shared_cluster.apply_fault("restart", "engine:busiest"))])
    assert {decode_digits(packets, EVENTS.payload_type) for packets in received.values()} == {"#0123456789"}


class MirroredEndpoint(RtpEndpoint):
    """Also sends the RTP that it receives to GStreamer."""

    def receive_packets(self):
        packets = super().receive_packets()
        for packet in itertools.filterfalse(is_rtcp, packets):
            self.socket.sendto(packet, (self.socket.getsockname()[0], GSTREAMER_PORT))
        return packets


def test_joint_crash_of_relay_and_engine_is_heard_only_as_the_outage(shared_cluster):
    if not shutil.which("gst-launch-1.0"):
        pytest.skip("gst-launch-1.0 is not installed")
    wait_until_redundant(shared_cluster)
    audio_call = NgCall(shared_cluster)
    audio_call.parties["b"] = MirroredEndpoint(shared_cluster)
    schedules = {connect_call(audio_call): make_audio()}
    digit_calls = [connect_call(NgCall(shared_cluster)) for _ in range(25)]
    for index, call in enumerate(digit_calls):
        source = RtpSource()
        for digit in "12345":
            source.add_audio(PCMU, 100 + 20 * index if digit == "1" else 400)
            source.add_digit(EVENTS, digit)
        schedules[call] = source.packets
    sparse_calls = [connect_call(NgCall(shared_cluster)) for _ in range(6)]
    for call in sparse_calls:
        schedules[call] = [replace(packet, sequence_number=index)
                           for index, packet in enumerate(make_audio(duration_ms=3020)[::50])]

    engine = get_engine_target(shared_cluster, audio_call)
    epoch = shared_cluster.get_status()["epoch"]
    pipeline = (f"udpsrc port={GSTREAMER_PORT} caps=application/x-rtp,media=audio,clock-rate=8000,payload=0 ! "
                "rtpjitterbuffer latency=100 ! fakesink silent=false")
    with run_client_process(shared_cluster, "gstreamer", "gst-launch-1.0", "--verbose", *pipeline.split()):
        wait_until_bound(shared_cluster, GSTREAMER_PORT)
        received = send_to_callees(schedules, [
            (1.2, lambda: shared_cluster.apply_fault("restart", "active")),
            (1.2, lambda: shared_cluster.apply_fault("restart", engine, "--duration-s=1"))])
    assert shared_cluster.get_status()["epoch"] > epoch and get_engine_target(shared_cluster, audio_call) != engine

    assert max(sequence for packets in received.values() for sequence, _, _ in list_steps(packets)) <= 25
    _, timestamp_step, wire_interval_s = max(list_steps(received[audio_call]), key=lambda steps: steps[1])
    assert timestamp_step / PCMU.clock_rate <= wire_interval_s + PTIME_S
    log = (shared_cluster.state_directory / "logs/gstreamer.log").read_text()
    play_times_s = [float(seconds) for seconds in re.findall(r"chain .* pts: 0:00:([\d.]+)", log)]
    play_interval_s = max(right - left for left, right in itertools.pairwise(play_times_s))
    print(f"wire_interval_s={wire_interval_s:.3f} play_interval_s={play_interval_s:.3f}")
    assert play_times_s[-1] - play_times_s[0] > 2.5 and play_interval_s <= wire_interval_s + PTIME_S

    for call in sparse_calls:
        assert [packet.payload for packet in received[call]] == [packet.payload for packet in schedules[call]]
    for call in digit_calls:
        before, after = max(itertools.pairwise(received[call]), key=lambda pair: pair[1].time_s - pair[0].time_s)
        outage_packets = [packet for packet in schedules[call] if before.time_s < packet.time_s < after.time_s]
        optional_digits = decode_digits(outage_packets, EVENTS.payload_type)
        pattern = "".join(digit + "?" * (digit in optional_digits) for digit in "12345")
        assert re.fullmatch(pattern, decode_digits(received[call], EVENTS.payload_type))


@pytest.mark.parametrize("shared_cluster", ["native", "direct-xdp"], indirect=True)
def test_worker_does_not_overtake_the_kernel_within_a_burst(shared_cluster):
    wait_until_redundant(shared_cluster)
    schedules = {}
    for call_index in range(20):
        source = RtpSource(time_s=call_index * 0.003)
        for index in range(150):
            # Comfort noise ends every second burst of three, and needs the worker.
            source.add_packet(13 if index % 6 == 2 else PCMU.payload_type, b"\xff" * 160)
            source.timestamp += 160
            source.time_s += (index % 3 == 2) * 3 * PTIME_S
        schedules[connect_call(NgCall(shared_cluster))] = source.packets
    steps = [step for packets in send_to_callees(schedules).values() for step, _, _ in list_steps(packets)]
    # A CPU that is preempted within a driver's poll can still delay the kernel's frame.
    assert len(steps) > 2900 and sum(step >= 2**15 for step in steps) <= 1


@with_each_route
def test_fragmented_audio_arrives_whole(shared_cluster):
    wait_until_redundant(shared_cluster)
    schedules = {}
    for _ in range(4):
        source = RtpSource(ptime_ms=80)
        source.add_audio(PCMU, 480)
        call = connect_call(NgCall(shared_cluster))
        # The option is IP_MTU_DISCOVER, and the value IP_PMTUDISC_DONT.
        call.parties["a"].socket.setsockopt(socket.IPPROTO_IP, 10, 0)
        schedules[call] = source.packets

    def run_ip(arguments):
        return subprocess.check_output(shared_cluster.make_client_command("ip", *arguments.split()), text=True)

    addresses = {call.parties["a"].relay_endpoint[0] for call in schedules}
    with ExitStack() as routes:
        for address in addresses:
            device = json.loads(run_ip(f"-json route get {address}"))[0]["dev"]
            run_ip(f"route add {address} dev {device} mtu lock 576")
            routes.callback(run_ip, f"route delete {address}")
        received = send_to_callees(schedules)
    for call, packets in schedules.items():
        assert [packet.payload for packet in received[call]] == [packet.payload for packet in packets]


@with_each_route
def test_statistics_survive_a_switchover_and_a_takeover(shared_cluster):
    call, source = connect_call(NgCall(shared_cluster)), RtpSource()
    received = []
    for action in ("switchover", "restart", None):
        wait_until_redundant(shared_cluster)
        source.packets, source.time_s = [], 0
        source.add_audio(PCMU, 400)
        received += send_to_callees({call: source.packets})[call]
        if action:
            epoch = shared_cluster.get_status()["epoch"]
            shared_cluster.apply_fault(action, "active")
            shared_cluster.wait_for_standbys()
            assert shared_cluster.get_status()["epoch"] > epoch
    assert len(received) == 60

    callee = call.parties["b"]
    report = struct.pack("!BBH7I", 0x81, 201, 7, 1, received[-1].ssrc, 6, received[-1].sequence_number, 40, 0, 0)
    callee.socket.sendto(report, callee.relay_endpoint)

    def get_statistics():
        return [leg["statistics"] for leg in shared_cluster.call_api("GET", f"/v1/calls/{call.call_id}")["legs"]]

    wait_until(lambda: "receiver_report" in get_statistics()[1], "the relay has the callee's report")
    expected_count = (received[-1].sequence_number - received[0].sequence_number) % 2**16 + 1
    assert get_statistics()[1]["receiver_report"] == {
        "expected_packet_count": expected_count, "lost_packet_count": 6, "jitter_ms": 5}
    assert get_statistics()[1]["sent_packet_count"] == 60
    assert call.send_command("delete", {"from-tag": "a"})["totals"]["RTP"] == {
        "packets": 60, "bytes": 60 * 172, "errors": 0}


def test_talkspurts_that_are_transcoded_to_g722_arrive_whole(shared_cluster):
    wait_until_redundant(shared_cluster)
    call, source = NgCall(shared_cluster), RtpSource()
    call.send_sdp("offer", "ab", describe_formats(PCMU), "codec-transcode-G722")
    call.send_sdp("answer", "ab", describe_formats(G722))
    for _ in range(5):
        source.add_audio(PCMU, 600)
        source.advance_time(700, PCMU.clock_rate)
    packet_count = len(send_to_callees({call: source.packets})[call])
    assert packet_count >= len(source.packets) - 1
