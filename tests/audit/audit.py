#!/usr/bin/python3
"""The promise audit: records an independent client's traffic while nodes fail, then judges the record. Needs root."""

import argparse
import asyncio
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random

from calls import Client
from checker import check_directory
from cluster import Cluster, ClusterOptions, record_scheduling_delays, start_cluster
from incidents import IncidentRunner
from lifetimes import MAX_LIFETIME_CALL_COUNT, LifetimeRunner
from media import write_prompt
from record import FRAME_FILE, Recorder, Timers

# Short calls reuse ports in every incident, and long ones cross many incidents.
MEAN_HOLD_TIMES_S = (0.7, 5, 60)
# Short enough to expire between takeovers. It exceeds the delay of a duplicate, so a query still finds a revived call.
IDLE_TIMEOUT_S = 4
# By network. A client namespace needs the lab's Linux bridge, which carries about 50,000 packets/s.
BACKGROUND_CALL_COUNTS = {"segment": 120000, "xdp": 4000}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="receives the record and the logs of all nodes")
    parser.add_argument("--calls", type=int, default=150, help="concurrent calls of the audit's client")
    parser.add_argument("--background-calls", type=int, default=argparse.SUPPRESS,
                        help=f"calls of the lab's SBCs (default: {BACKGROUND_CALL_COUNTS}; 0 with another engine type)")
    parser.add_argument("--network", choices=list(BACKGROUND_CALL_COUNTS), default="segment", help="the media network")
    parser.add_argument("--engine-type", choices=["reference", "native", "rtpengine"], default="reference",
                        help="rtpengine runs behind the agent, and needs --network xdp")
    parser.add_argument("--groups", type=int, default=1, help="the client and the faults use only the first")
    parser.add_argument("--seed", type=int, default=1, help="of the calls and of the order and timing of incidents")
    parser.add_argument("--duration-s", type=float, default=0, help="repeat the round of incidents for this long")
    parser.add_argument("--tombstone-lifetime-s", type=int, default=Timers.tombstone_lifetime_s,
                        help="of the relays; a run that is shorter has no late duplicates")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--incidents", nargs="+", metavar="NAME", help="run only these; see *incidents.py")
    mode.add_argument("--pauses", action="store_true", help="instead, pause and restart random sets of nodes")
    parser.add_argument("--record-only", action="store_true", help="leave the verdict to checker.py")
    arguments = parser.parse_args()
    if "background_calls" not in arguments:
        is_reference = arguments.engine_type == "reference"
        arguments.background_calls = BACKGROUND_CALL_COUNTS[arguments.network] if is_reference else 0
    return arguments


@contextmanager
def capture_frames(cluster: Cluster, path: Path) -> Iterator[None]:
    """Records the headers of all frames that the client's interface receives."""
    command = ["ip", "netns", "exec", cluster.namespace,
               "dumpcap", "-q", "-P", "-i", "eth0", "-f", "inbound", "-s", "64", "-B", "64", "-w", "-"]
    with path.open("wb") as output, subprocess.Popen(command, stdout=output) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)


async def run_incidents(runner: IncidentRunner, arguments: argparse.Namespace) -> None:
    runner.back_up_witnesses()
    names, end_time = arguments.incidents, time.time() + arguments.duration_s
    while True:
        incidents = runner.draw_pauses() if arguments.pauses else runner.draw_incidents()
        if unknown_names := set(names or []) - {fault.name for fault, _, _ in incidents}:
            raise ValueError(f"--incidents: unknown names {sorted(unknown_names)}")
        for incident in incidents:
            if names is None or incident[0].name in names:
                await runner.run_incident(incident)
        if time.time() >= end_time:
            return


async def record_traffic(cluster: Cluster, recorder: Recorder, timers: Timers, arguments: argparse.Namespace) -> None:
    async with asyncio.TaskGroup() as services:
        async with asyncio.TaskGroup() as calls:
            client = Client(cluster, recorder, calls, timers)
            service_tasks = [services.create_task(client.media.exchange_packets()),
                             services.create_task(record_scheduling_delays(cluster, recorder))]
            for index in range(arguments.calls):
                hold_time_s = MEAN_HOLD_TIMES_S[index % len(MEAN_HOLD_TIMES_S)]
                calls.create_task(client.make_calls(Random(f"{arguments.seed}/{index}"), hold_time_s))
            if not arguments.pauses:
                calls.create_task(LifetimeRunner(client, Random(f"{arguments.seed}/lifetimes")).make_calls())
            await asyncio.sleep(2)
            runner = IncidentRunner(cluster, client, Random(arguments.seed))
            await run_incidents(runner, arguments)
            client.is_stopping = True
            runner.check_logged_takeovers()
        for task in service_tasks:
            task.cancel()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    # Like Ctrl-C, SIGTERM must stop the lab.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    # A long pause would outlast a short idle timeout, and delay a late duplicate beyond its tombstone.
    timers = Timers() if arguments.pauses else Timers(IDLE_TIMEOUT_S, arguments.tombstone_lifetime_s)
    lifetime_call_count = 0 if arguments.pauses else MAX_LIFETIME_CALL_COUNT
    options = ClusterOptions(arguments.background_calls, arguments.calls, lifetime_call_count, arguments.seed,
                             arguments.network, arguments.engine_type, arguments.groups)
    with (start_cluster(directory, options, timers) as cluster,
          capture_frames(cluster, directory / FRAME_FILE), closing(Recorder(directory)) as recorder):
        write_prompt(Path(cluster.read_description()["prompt_directory"]))
        recorder.add_event(timers)
        asyncio.run(record_traffic(cluster, recorder, timers, arguments))
    return 0 if arguments.record_only else check_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
