"""Playing, blocking and pausing, through a relay crash and an engine crash."""

import array
import fcntl
import os
import re
import subprocess
import threading
import wave
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from kamailio import CONFIG_PATH, make_rtpengine_scenario, run_client_process, run_kamailio, wait_until_bound
from lab import NATIVE_SCENARIO, Cluster, wait_until
from ng_client import NgCall, describe_formats
from phone import Phone
from rtp import DIGITS, Packet, RtpSource, decode_digits, exchange_packets
from test_engines import EVENTS, PCMU, make_audio, measure_gap_s
from test_real_client import SAMPLE_RATE, WINDOW_S, measure_sweep_offsets, write_sweep

FORMATS = describe_formats(PCMU, EVENTS)
BARESIP_PORT = 5080
Actions = list[tuple[float, Callable[[], object]]]


@pytest.fixture
def cluster(network: str, start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(NATIVE_SCENARIO, network=network, has_client=True)


def get_prompt_path(cluster: Cluster, name: str) -> Path:
    return Path(cluster.description["prompt_directory"]) / name


def get_call(cluster: Cluster, call_id: str) -> Any:
    return cluster.call_api("GET", f"/v1/calls/{call_id}")


def connect_call(cluster: Cluster, flags: str = "") -> NgCall:
    call = NgCall(cluster)
    call.send_sdp("offer", "ab", FORMATS, flags)
    call.send_sdp("answer", "ab", FORMATS)
    return call


def list_crashes(cluster: Cluster, call_id: str, relay_time_s: float, engine_time_s: float,
                 default_engine: str = "") -> Actions:
    engine = (get_call(cluster, call_id)["engine"] or default_engine).replace("-", ":")
    assert engine, "the call has no engine"
    return [(relay_time_s, lambda: cluster.apply_fault("kill", "active")),
            (engine_time_s, lambda: cluster.apply_fault("kill", engine))]


def check_stream(packets: list[Packet]) -> None:
    assert len({packet.ssrc for packet in packets}) == 1
    for earlier, later in pairwise(packets):
        assert 0 < (later.sequence_number - earlier.sequence_number) % 2**16 < 3000
        assert (later.timestamp - earlier.timestamp) % 2**32 < 2**31


def check_sweep(pcm_path: Path, min_duration_s: float) -> None:
    """An outage of up to 500 ms may skip a part of the sweep, and none may repeat one."""
    offsets = measure_sweep_offsets(pcm_path)
    assert offsets[0] < 2 * WINDOW_S and offsets[-1] > min_duration_s, offsets
    assert all(0 < later - earlier < 1.1 for earlier, later in pairwise(offsets)), offsets


def test_playback_goes_on_through_a_reinvite_and_two_crashes(cluster: Cluster, tmp_path: Path) -> None:
    write_sweep(get_prompt_path(cluster, "sweep.wav"), duration_s=20)
    call = connect_call(cluster)
    holder, listener = call.parties.values()
    assert call.send_command("play media", {"from-tag": "b", "file": "sweep.wav"})["duration"] == 20000
    play_request = call.last_request

    def hold_call() -> None:
        call.send_sdp("offer", "ab", FORMATS + "\r\na=sendonly")
        call.send_sdp("answer", "ab", FORMATS + "\r\na=recvonly")

    actions = [(0.4, hold_call), *list_crashes(cluster, call.call_id, 1, 2),
               (2.8, lambda: call.send_request(play_request))]
    packets = exchange_packets({holder: make_audio(4000), listener: []}, actions, linger_s=0)[listener]
    check_stream(packets)
    assert measure_gap_s(packets) < 0.5
    subprocess.run(["ffmpeg", "-loglevel", "error", "-f", "mulaw", "-ar", "8000", "-i", "-", "-f", "s16le",
                    tmp_path / "pcm"], input=b"".join(packet.payload for packet in packets), check=True)
    check_sweep(tmp_path / "pcm", min_duration_s=3)
    assert call.send_command("stop media", {"from-tag": "b"})["last-frame-pos"] > 3.9 * SAMPLE_RATE
    assert get_call(cluster, call.call_id)["engine"] is None
    assert holder.is_heard_by(listener)


def test_early_media_is_whole_and_ends_by_itself(cluster: Cluster) -> None:
    path = get_prompt_path(cluster, "ring.wav")
    with wave.open(str(path), "wb") as output:
        output.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        output.writeframes(array.array("h", [8000] * 240 + [-8000] * 480).tobytes())
    call = NgCall(cluster)
    call.send_sdp("offer", "ab", "8\r\na=ptime:30")
    caller = call.parties["a"]
    address, port = get_call(cluster, call.call_id)["legs"][0]["local"].split(":")
    caller.relay_endpoint = address, int(port)
    for name, reason in ("absent.wav", "no such file"), (str(cluster.state_directory / "cluster.json"), "not inside"):
        with pytest.raises(AssertionError, match=reason):
            call.send_command("play media", {"from-tag": "a", "file": name})
    call.send_command("play media", {"from-tag": "a", "file": str(path), "repeat-times": 4})
    wait_until(lambda: "playback" not in get_call(cluster, call.call_id)["legs"][0], "the playback has ended")
    # These are 8000 and -8000 in PCMA.
    expected_payloads = [b"\x8a" * 240, b"\x0a" * 240, b"\x0a" * 240] * 4
    assert [packet.payload for packet in exchange_packets({caller: []})[caller]] == expected_payloads
    call.send_sdp("answer", "ab", "8")
    for party in call.parties.values():
        party.payload_type = 8
    call.check_audio("ab")


def test_each_played_digit_is_heard_once_through_two_crashes(cluster: Cluster) -> None:
    call = connect_call(cluster)
    sender, listener = call.parties.values()
    requests = []
    for key in "11#55":
        # Each outlasts the longest outage that P3 allows.
        call.send_command("play DTMF", {"from-tag": "a", "code": key, "duration": 600})
        requests.append(call.last_request)
    actions = [*list_crashes(cluster, call.call_id, 0.8, 2.2), (2.8, lambda: list(map(call.send_request, requests)))]
    packets = exchange_packets({sender: make_audio(4200), listener: []}, actions)[listener]
    assert decode_digits(packets, EVENTS.payload_type) == "11#55"
    check_stream(packets)
    assert packets[-1].payload_type == PCMU.payload_type
    assert get_call(cluster, call.call_id)["engine"] is None


def read_recorded_packets(call: Any) -> list[bytes]:
    return [bytes.fromhex(line) for part in call["recordings"] for line in subprocess.run(
        ["tshark", "-r", part["path"], "-Y", "udp.dstport == 5004", "-Tfields", "-e", "udp.payload"],
        capture_output=True, text=True).stdout.split()]


@pytest.mark.parametrize("flags", ["", "record-call"])
def test_no_blocked_digit_passes_through_two_crashes(cluster: Cluster, flags: str) -> None:
    call = connect_call(cluster, flags)
    sender, listener = call.parties.values()
    source = RtpSource()

    def send_digits(keys: str, actions: Actions) -> list[Packet]:
        source.time_s, source.packets = 0, []
        for key in keys:
            source.add_digit(EVENTS, key, 40)
            source.add_audio(PCMU, 60)
        return exchange_packets({sender: source.packets, listener: []}, actions, linger_s=0.1)[listener]

    assert decode_digits(send_digits("*", []), EVENTS.payload_type) == "*"
    call.send_command("block DTMF", {"from-tag": "a"})
    engine = get_call(cluster, call.call_id)["engine"]
    assert bool(engine) == bool(flags)
    packets = send_digits(DIGITS[:10] * 2, list_crashes(cluster, call.call_id, 0.4, 1.2, "engine-0"))
    assert {packet.payload_type for packet in packets} == {PCMU.payload_type}
    assert packets[-1].payload == source.packets[-1].payload
    call.send_command("block media", {})
    call.send_command("unblock DTMF", {"flags": ["all"]})
    packets = send_digits("#", [])
    assert {packet.payload_type for packet in packets} == {EVENTS.payload_type}
    if flags:
        cluster.apply_fault("restart", engine.replace("-", ":"))

        def list_recorded_keys() -> set[str]:
            return {DIGITS[packet[12]] for packet in read_recorded_packets(get_call(cluster, call.call_id))
                    if packet[1] & 0x7F == EVENTS.payload_type}

        wait_until(lambda: "#" in list_recorded_keys(), "the recording has the last digit")
        assert list_recorded_keys() == {"*", "#"}


@pytest.mark.parametrize("engine_type", ["native", "rtpengine"])
def test_paused_recording_has_no_packet_through_two_crashes(
        start_cluster: Callable[..., Cluster], engine_type: str) -> None:
    cluster = start_cluster(NATIVE_SCENARIO if engine_type == "native" else make_rtpengine_scenario(3, 300),
                            network="xdp", has_client=True)
    call = connect_call(cluster, "record-call")
    sender, listener = call.parties.values()
    if engine_type == "rtpengine":
        for command in "play media", "play DTMF":
            with pytest.raises(AssertionError, match="requires pomona-engine"):
                call.send_command(command, {"from-tag": "a", "file": "a.wav", "code": 1})
    secret_payload, public_payload = b"\x11" * 160, b"\x22" * 160
    source = RtpSource()
    source.add_audio(PCMU, 2000, secret_payload)
    call.send_command("pause recording", {})
    crashes = list_crashes(cluster, call.call_id, 0.4, 1.2)
    packets = exchange_packets({sender: source.packets, listener: []}, crashes)[listener]
    assert packets[-1].time_s > 1.9
    call.send_command("start recording", {})
    sender.sequence_number = 2000
    assert sender.is_heard_by(listener, public_payload)
    paths = [Path(part["path"]) for part in get_call(cluster, call.call_id)["recordings"]]
    call.send_command("delete", {"from-tag": "a"})
    wait_until(lambda: paths[-1].exists() and public_payload in paths[-1].read_bytes(), "the recording has resumed")
    assert not any(secret_payload in path.read_bytes() for path in paths if path.exists())


@contextmanager
def run_baresip(cluster: Cluster, directory: Path) -> Iterator[None]:
    """Runs a baresip that answers each call, and writes the frames that it plays, except for silence, to `pcm`."""
    address = cluster.description["client_address"]
    os.mkfifo(speaker_path := directory / "speaker")
    modules = "".join(f"module {name}.so\n" for name in ("g711", "aubridge", "alsa"))
    (directory / "config").write_text(
        f"sip_listen {address}:{BARESIP_PORT}\nnet_interface {address}\nrtp_ports 40000-40100\naudio_buffer 20-1000\n"
        "audio_source aubridge,input\naudio_alert aubridge,alert\naudio_player alsa,speaker\n"
        f"module_path /usr/lib/baresip/modules\n{modules}module_tmp account.so\nmodule_app menu.so\n")
    (directory / "accounts").write_text(f"<sip:listener@{address}>;regint=0;answermode=auto;audio_codecs=PCMU\n")
    (directory / "alsa.conf").write_text(
        f'pcm.speaker {{ type file; slave.pcm {{ type null }}; file "{speaker_path}" }}')
    has_ended = threading.Event()

    def copy_frames() -> None:
        """ALSA's null device has no clock, so this paces the player, at about twice real time."""
        with speaker_path.open("r+b", buffering=0) as speaker, (directory / "pcm").open("wb") as output:
            fcntl.fcntl(speaker, fcntl.F_SETPIPE_SZ, 4096)
            os.set_blocking(speaker.fileno(), False)
            while not has_ended.wait(0.01):
                if any(frame := speaker.read(320) or b""):
                    output.write(frame)

    (reader := threading.Thread(target=copy_frames)).start()
    try:
        with run_client_process(cluster, "baresip", "env", f"ALSA_CONFIG_PATH={directory}/alsa.conf",
                                "baresip", "-4", "-f", directory):
            wait_until_bound(cluster, BARESIP_PORT)
            yield
    finally:
        has_ended.set()
        reader.join()


def test_baresip_hears_hold_music_from_kamailio_through_two_crashes(cluster: Cluster, tmp_path: Path) -> None:
    write_sweep(get_prompt_path(cluster, "hold.wav"), duration_s=20)
    manual = (Path(__file__).parents[2] / "docs/media-commands.md").read_text()
    script = re.findall(r"```\n(.*?play_media.*?)```", manual, re.DOTALL)[0]
    config_path = tmp_path / "kamailio.cfg"
    config_path.write_text(CONFIG_PATH.read_text().replace('"pomona.cfg"', f'"{CONFIG_PATH.with_name("pomona.cfg")}"')
                           .replace("    if (!route(POMONA_RELAY))", script + "    if (!route(POMONA_RELAY))"))
    with run_kamailio(cluster, config_path=config_path), run_baresip(cluster, tmp_path):
        holder = Phone(cluster)

        def complete_invite() -> None:
            holder.receive_response(200)
            holder.send_request("ACK")

        holder.start_call(f"sip:listener@{holder.address}:{BARESIP_PORT}")
        complete_invite()
        holder.send_request("INVITE", holder.make_sdp("a=sendonly"))
        complete_invite()
        exchange_packets({}, list_crashes(cluster, holder.call_id, 1, 2.5), linger_s=4.5)
        holder.send_request("INVITE", holder.make_sdp())
        complete_invite()
        assert "playback" not in get_call(cluster, holder.call_id)["legs"][1]
        holder.send_request("BYE")
        holder.receive_response(200, "BYE")
    check_sweep(tmp_path / "pcm", min_duration_s=3.5)
