#!/usr/bin/python3
"""Measures calls per core and memory per call of pomona-engine and rtpengine. Needs root. See docs/engine.md."""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from compare import MEASURED_CPU, confine_to_cpu, read_resident_kib
from deployments import (BIN_DIRECTORY, CLIENT_ADDRESS, NG_ENDPOINT, VIRTUAL_ADDRESS, Host, run_command,
                         start_bridge_and_client, start_rtpengine_node)

SPEECH_CAPTURE = "/usr/share/sip-tester/g711a.pcap"
FIRST_CLIENT_PORT = 10000
ENGINE_CONFIG = f"""\
name = "engine"
media_address = "{VIRTUAL_ADDRESS}"
secret_file = "secret"
threads = 1
capacity = 100000
recording_directory = "recordings"
runtime_directory = "{{runtime_directory}}"
groups = [{{{{id = 0, relays = ["{CLIENT_ADDRESS}:7402"]}}}}]
"""
# Sends each line of its input as an ng command, and prints the reply.
NG_SCRIPT = f"""\
import socket, sys
client = socket.socket(type=socket.SOCK_DGRAM)
client.settimeout(5)
client.connect(("{VIRTUAL_ADDRESS}", {NG_ENDPOINT.split(":")[1]}))
for line in sys.stdin:
    client.send(line.encode())
    print(client.recv(65536).decode().partition(" ")[2].strip())
"""


@dataclass
class Work:
    codec: str
    format_lines: str
    # They keep a core about half busy.
    native_call_count: int
    rtpengine_call_count: int
    is_recorded: bool = False


WORKS = {
    "bridge": Work("PCMU", "0", 1000, 300),
    "recorded": Work("PCMU", "0", 1000, 250, is_recorded=True),
    "PCMA": Work("PCMA", "8", 1000, 150),
    "G722": Work("G722", "9", 300, 80),
    "G729": Work("G729", "18", 100, 60),
    "opus": Work("opus", "111\r\na=rtpmap:111 opus/48000/2", 80, 16),
    "AMR": Work("AMR", "96\r\na=rtpmap:96 AMR/8000", 70, 40),
    "AMR-WB": Work("AMR-WB", "96\r\na=rtpmap:96 AMR-WB/16000\r\na=fmtp:96 mode-set=2", 32, 24),
}


def read_cpu_seconds(*pids: int) -> float:
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def extract_speech(directory: Path) -> Path:
    payloads = run_command("tshark", "-r", SPEECH_CAPTURE, "-o", "rtp.heuristic_rtp:TRUE", "-Tfields", "-ertp.payload")
    subprocess.run(["ffmpeg", "-loglevel", "error", "-f", "alaw", "-ar", "8000", "-i", "-", directory / "speech.wav"],
                   input=bytes.fromhex(payloads.replace(":", "")), check=True)
    return directory / "speech.wav"


def create_rtpengine_calls(client: Host, work: Work) -> str:
    """Returns a line for each party, with its port and the one that it sends to."""
    commands = []
    for index in range(2 * work.rtpengine_call_count):
        is_answer = index % 2 == 1
        sdp = (f"v=0\r\no=- 1 1 IN IP4 {CLIENT_ADDRESS}\r\ns=-\r\nc=IN IP4 {CLIENT_ADDRESS}\r\nt=0 0\r\n"
               f"m=audio {FIRST_CLIENT_PORT + 2 * index} RTP/AVP {work.format_lines if is_answer else 0}\r\n")
        command: dict[str, object] = {
            "command": "answer" if is_answer else "offer", "call-id": f"call-{index // 2}", "from-tag": "a",
            "sdp": sdp, "flags": ["record-call"] * work.is_recorded}
        if is_answer:
            command["to-tag"] = "b"
        elif work.codec != "PCMU":
            # The same bit rates as pomona-engine's.
            options = {"AMR": "/8000/1/12200//octet-align=0", "AMR-WB": "/16000/1/12650//octet-align=0",
                       "opus": "/48000/2/16000"}
            command["codec"] = {"mask": ["all"], "transcode": [work.codec + options.get(work.codec, "")]}
        commands.append(f"{index} {json.dumps(command)}\n")
    replies = subprocess.check_output(["ip", "netns", "exec", client.namespace, sys.executable, "-c", NG_SCRIPT],
                                      input="".join(commands), text=True)
    ports = re.findall(r"m=audio (\d+)", replies)
    return "".join(f"{FIRST_CLIENT_PORT + 2 * index} {ports[index ^ 1]}\n" for index in range(len(commands)))


def measure_engine(is_native: bool, work: Work, speech_path: Path, port_count: int) -> str:
    call_count = work.native_call_count if is_native else work.rtpengine_call_count
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="engines-")))
        bridge, client = start_bridge_and_client(stack, directory)
        node = bridge.attach_host("engine", VIRTUAL_ADDRESS)
        poll_thread_id = node.get_interface("eth0").poll_on_cpus({MEASURED_CPU})
        bridge.get_interface("port-engine").poll_on_cpus(os.sched_getaffinity(0))
        if is_native:
            runtime_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
            (node.directory / "secret").write_text("a secret for the engine tests")
            (node.directory / "engine.toml").write_text(ENGINE_CONFIG.format(runtime_directory=runtime_directory))
            pid = node.start_process(f"{BIN_DIRECTORY}/pomona-engine --config engine.toml")
        else:
            pid = start_rtpengine_node(node, 1, f"--recording-method=pcap --recording-dir={node.directory}")
        load = stack.enter_context(subprocess.Popen(
            ["ip", "netns", "exec", client.namespace, str(BIN_DIRECTORY / "engine_load"), f"--speech={speech_path}",
             f"--local-address={CLIENT_ADDRESS}", f"--engine-address={VIRTUAL_ADDRESS}", f"--codec={work.codec}",
             f"--calls={call_count}", f"--ports={port_count}", *["--record"] * work.is_recorded,
             *["--rtpengine"] * (not is_native)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert load.stdin is not None and load.stdout is not None
        if is_native:
            load.stdout.readline()
        confine_to_cpu(pid, MEASURED_CPU)
        initial_kib = read_resident_kib(pid)
        load.stdin.write("\n" if is_native else create_rtpengine_calls(client, work))
        load.stdin.close()
        load.stdout.readline()
        start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(pid, poll_thread_id)
        result = json.loads(load.stdout.readline())
        utilization = (read_cpu_seconds(pid, poll_thread_id) - start_cpu_s) / (time.monotonic() - start_time)
        call_kib = (read_resident_kib(pid) - initial_kib) / call_count
    return (f"calls_per_core={call_count / utilization:.0f} utilization={utilization:.2f} kib_per_call={call_kib:.1f} "
            f"delivered={result['received_count'] / result['sent_count']:.3f} codec_us={result['codec_us']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("works", nargs="*", default=list(WORKS), metavar="WORK", help=f"of {', '.join(WORKS)}")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--ports", type=int, default=8, help="tunnel ports; each of N threads has 64 / N")
    parser.add_argument("--native-only", action="store_true")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {MEASURED_CPU})
    with tempfile.TemporaryDirectory() as directory:
        speech_path = extract_speech(Path(directory))
        for name in arguments.works * arguments.repeat:
            for is_native in (True,) if arguments.native_only else (True, False):
                result = measure_engine(is_native, WORKS[name], speech_path, arguments.ports)
                print(f"{name:9}{'pomona-engine' if is_native else 'rtpengine':14}{result}", flush=True)


if __name__ == "__main__":
    main()
