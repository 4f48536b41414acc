"""baresips talk through Kamailio in each of their codecs, across a relay crash and an engine crash."""

import array
import math
import re
import statistics
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from kamailio import CONFIG_PATH, PROXY_PORT, run_client_process, run_kamailio, wait_until_bound
from lab import NATIVE_SCENARIO, Cluster, wait_until
from test_operations import query_ctl, run_ctl

TEXT = ("The birch canoe slid on the smooth planks. Glue the sheet to the dark blue background. "
        "It is easy to tell the depth of a well. These days a chicken leg is a rare dish. "
        "Rice is often served in round bowls. The juice of lemons makes fine punch. "
        "The box was thrown beside the parked truck. The hogs were fed chopped corn and garbage.")
FRAME_MS = 10
WINDOW_FRAME_COUNT = 100
NOISE_FLOOR = 2000
# Codec 2 by itself reaches 0.9, and other speech about 0.5.
MIN_CORRELATION = 0.85
# The deadlines of both crashes, and the start and the end of the call.
MAX_LOST_FRAME_COUNT = 100
# Of a codec.
MAX_DELAY_FRAME_COUNT = 20
FIRST_SIP_PORT = 5100


class Codec(NamedTuple):
    module: str
    name: str
    sample_rate: int = 8000
    channel_count: int = 1


PCMA = Codec("g711", "PCMA")
# The engine transcodes these to PCMA, and forwards the others. It records both kinds.
TRANSCODED_CODECS = [Codec("g711", "PCMU"), Codec("g722", "G722", 16000), Codec("opus", "opus", 48000, 2),
                     Codec("amr", "AMR"), Codec("amr", "AMR-WB", 16000)]
FORWARDED_CODECS = [PCMA, Codec("gsm", "GSM"), Codec("g726", "G726-32"), Codec("l16", "L16", 16000),
                    Codec("codec2", "CODEC2"), Codec("mpa", "MPA", 48000, 2), Codec("aptx", "aptx", 48000, 2)]


def write_speech(path: Path) -> None:
    subprocess.run(["ffmpeg", "-loglevel", "error", "-f", "lavfi", "-i", f"flite=voice=slt:text={TEXT}", path],
                   check=True)


def measure_envelope(path: Path) -> list[float]:
    """Returns the level of the 50 ms from each frame on, which even a vocoder preserves."""
    samples = array.array("h", subprocess.check_output(
        ["ffmpeg", "-loglevel", "error", "-ignore_length", "1", "-i", path, "-af", "pan=mono|c0=c0",
         "-ar", "8000", "-f", "s16le", "-"]))
    size = 8 * FRAME_MS
    return [math.log(NOISE_FLOOR + math.hypot(*samples[start:start + 5 * size]))
            for start in range(0, len(samples) - 5 * size, size)]


def check_speech(received: list[float], sent: list[float], description: str, max_damaged_count: int = 2) -> None:
    """Each second must match its second of the speech, except for those that have a crash."""
    assert len(received) > len(sent) - MAX_LOST_FRAME_COUNT and len(received) > 5 * WINDOW_FRAME_COUNT, description
    correlations = [
        max(statistics.correlation(received[start:start + WINDOW_FRAME_COUNT], sent[offset:offset + WINDOW_FRAME_COUNT])
            for offset in range(max(start - MAX_DELAY_FRAME_COUNT, 0),
                                min(start + MAX_LOST_FRAME_COUNT, len(sent) - WINDOW_FRAME_COUNT)))
        for start in range(0, min(len(received), len(sent)) - WINDOW_FRAME_COUNT, WINDOW_FRAME_COUNT)]
    assert sorted(correlations)[max_damaged_count] >= MIN_CORRELATION, (description, correlations)


def start_baresip(stack: ExitStack, cluster: Cluster, directory: Path, port: int, user: str, codec: Codec,
                  speech_path: Path, *options: str, uses_srtp: bool = False) -> None:
    """It sends the speech, and writes what it decodes to `directory`."""
    address = cluster.description["client_address"]
    directory.mkdir()
    subprocess.run(["ffmpeg", "-loglevel", "error", "-i", speech_path, "-ar", str(codec.sample_rate), "-ac",
                    str(codec.channel_count), "-bitexact", directory / "speech.wav"], check=True)
    modules = "".join(f"module {name}.so\n" for name in (codec.module, "aufile", "aubridge", "sndfile", "srtp"))
    (directory / "config").write_text(
        f"sip_listen {address}:{port}\nnet_interface {address}\nrtp_ports {8 * port}-{8 * port + 10}\n"
        f"audio_source aufile,{directory}/speech.wav\naudio_player aubridge,output\naudio_alert aubridge,alert\n"
        f"snd_path {directory}\nmodule_path /usr/lib/baresip/modules\n{modules}"
        "module_tmp account.so\nmodule_app menu.so\n")
    (directory / "accounts").write_text(
        f'<sip:{user}@{address}>;regint=0;answermode=auto;outbound="sip:{address}:{PROXY_PORT}";'
        f"audio_codecs={codec.name}/{codec.sample_rate}/{codec.channel_count}"
        f"{';mediaenc=srtp-mand' if uses_srtp else ''}\n")
    stack.enter_context(run_client_process(cluster, directory.name, "baresip", "-4", "-f", directory, *options))


def test_speech_arrives_in_each_codec_across_two_crashes(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(NATIVE_SCENARIO, network="xdp", has_client=True)
    write_speech(speech_path := tmp_path / "speech.wav")
    config_path = tmp_path / "kamailio.cfg"
    config_path.write_text(re.sub(r'(\$rU == "transcode"\) \$avp\(pomona_flags\) = ")', r"\1record-call=on ",
                                  CONFIG_PATH.read_text())
                           .replace('"pomona.cfg"', f'"{CONFIG_PATH.with_name("pomona.cfg")}"'))
    codecs = TRANSCODED_CODECS + FORWARDED_CODECS
    with run_kamailio(cluster, config_path=config_path), ExitStack() as stack:
        for name in ("engine-1", "engine-2"):
            run_ctl(cluster, f"engines drain {name}")
        callees = [(codec, FIRST_SIP_PORT + 4 * index, "transcode" if codec in TRANSCODED_CODECS else "record")
                   for index, codec in enumerate(codecs)]
        for codec, port, user in callees:
            start_baresip(stack, cluster, tmp_path / f"callee-{codec.name}", port, user,
                          PCMA if codec in TRANSCODED_CODECS else codec, speech_path)
        for codec, port, user in callees:
            wait_until_bound(cluster, port)
            start_baresip(stack, cluster, tmp_path / f"caller-{codec.name}", port + 2, "caller", codec, speech_path,
                          "-e", f"/dial sip:{user}@{cluster.description['client_address']}:{port}")
        wait_until(lambda: len(list(tmp_path.glob("*/dump-*-dec.wav"))) == 2 * len(codecs), "every call has audio")
        calls = cluster.call_api("GET", "/v1/calls")["calls"]
        assert [call["engine"] for call in calls] == ["engine-0"] * len(codecs)
        for name in ("engine-1", "engine-2"):
            run_ctl(cluster, f"engines resume {name}")
        for target in ("active", "engine:0"):
            time.sleep(2)
            cluster.apply_fault("restart", target, "--duration-s", "0.3")
        time.sleep(3)

    def measure_dump(role: str, name: str, suffix: str) -> list[float]:
        return measure_envelope(next((tmp_path / f"{role}-{name}").glob(f"dump-*-{suffix}.wav")))

    for call in calls:
        name = call["legs"][0]["codec"]
        sent = measure_dump("caller", name, "enc")
        check_speech(measure_dump("callee", name, "dec"), sent, f"{name} from the caller")
        check_speech(measure_dump("caller", name, "dec"), measure_dump("callee", name, "enc"), f"{name} to the caller")
        if name in [codec.name for codec in TRANSCODED_CODECS]:
            run_ctl(cluster, f"recordings export {call['id']} {tmp_path}/export.wav")
            # Unlike a dump, it has the silence of each outage, which can span two windows.
            check_speech(measure_envelope(tmp_path / "export.wav"), sent, f"the recording of {name}", 4)
    last_part = query_ctl(cluster, f"calls show {calls[0]['id']}")["recordings"][-1]["path"]
    streams = subprocess.check_output(["tshark", "-q", "-z", "rtp,streams", "-r", last_part], text=True)
    assert len(re.findall(r" 500[46] +0x", streams)) == 2, streams
