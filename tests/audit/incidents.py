"""The faults of an audit, each with the cost that the documents allow it."""

import asyncio
import os
import re
import shutil
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path
from random import Random
from typing import Any

import bad_input
from calls import Client
from cluster import NODE_LIST_KEYS, Cluster
from compound_incidents import WITNESSES, CompoundIncidentGenerator
from incident_steps import ENGINE_TIMEOUT_S, REJOIN_TIMEOUT_S, RELAY_TIMEOUT_S, Incident, Step, make_relay_fault
from pauses import PauseRunner
from record import Assertion, Fault, Status, Takeover
from signaling import format_http_request


def describe_step(step: Step) -> str:
    if isinstance(step, partial):
        return f"{step.func.__name__}{[value for value in step.args if isinstance(value, (str, int, float, list))]}"
    return step.__name__ if callable(step) else str(step)


class IncidentRunner:
    def __init__(self, cluster: Cluster, client: Client, random: Random) -> None:
        self._cluster, self._client, self._random = cluster, client, random
        self._backup_path = cluster.state_directory / "backup"

    def draw_incidents(self) -> list[Incident]:
        """Returns one incident of each type, in random order."""
        random = self._random
        indexes = random.sample(range(self._cluster.engine_count), 2)
        (engine, other_engine), names = (f"engine:{index}" for index in indexes), [f"engine-{i}" for i in indexes]
        # `restart` is a silent kill, and a new process after the duration.
        kill_active, kill_standby, kill_engine, kill_other_engine = (
            f"restart {target} --duration-s 1" for target in ("active", "standby", engine, other_engine))
        offset_s = random.uniform(0, 0.06)

        def make_engine_fault(name: str) -> Fault:
            return Fault(name, ENGINE_TIMEOUT_S, names[:1])

        def make_one_way_cut(source: str, peer: str) -> Incident:
            return (make_relay_fault(f"cut_{source}_to_{peer}"),
                    [f"cut_link {source} --peer {peer} --direction to_peer --duration-s 1"], 1)

        def draw_short_pause(target: str) -> list[Step]:
            return [f"pause {target} --duration-s {random.uniform(0.02, 0.045):.3f}"]

        incidents: list[Incident] = [
            (make_relay_fault("relay_kill"), [kill_active], 1),
            (make_relay_fault("relay_restart"), ["restart active"], 0),
            (make_relay_fault("relay_pause"), ["pause active --duration-s 3"], 3),
            *((make_relay_fault("relay_short_pause"), draw_short_pause("active"), 0) for _ in range(3)),
            (make_relay_fault("relay_isolation"), ["isolate active --duration-s 1"], 1),
            make_one_way_cut("active", "standby"),
            make_one_way_cut("standby", "active"),
            make_one_way_cut("active", "segment"),
            (Fault("standby_kill"), [kill_standby], 1),
            (make_relay_fault("two_relays", 0, "all"), [("restart spare --duration-s 1", kill_active)], 1),
            # The lab learns of the new active within two of its 50 ms polls.
            (make_relay_fault("two_relays_in_turn", 0, "all"), [kill_active, 0.3 + offset_s, kill_active], 1),
            (make_relay_fault("relay_kill_in_catch_up"), [self._restart_spare, 0.05 + 3 * offset_s, kill_active], 1),
            (make_relay_fault("missed_announcements"),
             [self._resolve_next_addresses, "drop_announcements segment --duration-s 1.5",
              "pause active --duration-s 1"], 1.5),
            (make_relay_fault("relay_then_engine", offset_s), [kill_active, offset_s, kill_engine], 1),
            (make_relay_fault("engine_then_relay", offset_s), [kill_engine, offset_s, kill_active], 1),
            (make_engine_fault("engine_kill"), [kill_engine], 1),
            (make_engine_fault("engine_pause"), [f"pause {engine} --duration-s 1"], 1),
            (make_engine_fault("engine_short_pause"), draw_short_pause(engine), 0),
            (make_engine_fault("engine_isolation"), [f"isolate {engine} --duration-s 1"], 1),
            (make_engine_fault("engine_stall"), [f"stall_media {engine} --duration-s 1"], 1),
            (Fault("two_engines", ENGINE_TIMEOUT_S, names), [(kill_engine, kill_other_engine)], 1),
            (Fault("drain", max_lost_packet_count=1),
             [f"drain {engine}", partial(self._wait_until_drained, names[0]), f"restart {engine}"], 0),
            (Fault("switchover", max_lost_packet_count=0), ["switchover active"], 0),
            (Fault("rolling_restart", max_lost_packet_count=0), [self._restart_relays], 0),
            (Fault("witness_disk_loss"), ["restart witness:0 --duration-s 1 --replace-disk"], 1.5),
            (Fault("witness_pause"), ["pause witness:1 --duration-s 1.5"], 2),
            (Fault("witness_restore"), ["switchover active", 0.3, self._restore_witnesses], 0),
            (make_relay_fault("segment_pause", 0.3), ["pause segment --duration-s 0.3"], 0.3),
            (make_relay_fault("segment_restart", 0.3), ["restart segment --duration-s 0.3"], 0.3),
            (Fault("overload", allowed_refusals="normal"),
             [partial(self._overload_engines, (make_engine_fault("engine_kill_in_overload"), [kill_engine], 1))], 0),
            # An ARP claim diverts the client's own packets until the active answers it, whatever its epoch.
            (make_relay_fault("forged_epochs"), [self._bind_arguments(bad_input.send_forged_epochs)], 0),
            (Fault("engine_address_conflict"), [self._bind_arguments(bad_input.claim_engine_addresses)], 0),
            (Fault("junk"), [self._bind_arguments(bad_input.send_junk)], 0),
            (Fault("wrong_source"), [self._bind_arguments(bad_input.send_from_wrong_source)], 0),
            (Fault("bad_http"), [self._bind_arguments(bad_input.send_bad_http)], 0),
            (Fault("bulk_reads"), [self._bind_arguments(bad_input.send_bulk_reads)], 0),
            *CompoundIncidentGenerator(self._cluster, self._client.http, random).draw_incidents(),
        ]
        random.shuffle(incidents)
        return incidents

    def draw_pauses(self) -> list[Incident]:
        """Returns one schedule of random pauses, and an interval after it in which every promise applies in full."""
        runner = PauseRunner(self._cluster, self._client.recorder, self._random)
        fault = Fault("random_pauses", REJOIN_TIMEOUT_S, allowed_refusals="all", is_outage=True)
        return [(fault, [runner.run_schedule], 0), (Fault("after_pauses"), [], 1)]

    async def run_incident(self, incident: Incident) -> None:
        fault, steps, duration_s = incident
        print(f"{time.strftime('%T')} {fault.name}: {', '.join(map(describe_step, steps))}", flush=True)
        fault.start_time = time.time()
        for step in steps:
            if isinstance(step, float):
                await asyncio.sleep(step)
            elif callable(step):
                await step()
            else:
                await asyncio.gather(*map(self._cluster.apply_fault, [step] if isinstance(step, str) else step))
        fault.applied_time = time.time()
        await asyncio.sleep(duration_s / 2)
        await self._get_active_status()
        await asyncio.sleep(fault.applied_time + duration_s + RELAY_TIMEOUT_S - time.time())
        await self._wait_until_recovered()
        await asyncio.sleep(fault.applied_time + fault.recovery_timeout_s - time.time())
        fault.end_time = time.time()
        self._client.recorder.add_event(fault)
        await self._client.query_ended_calls(fault.start_time)

    def back_up_witnesses(self) -> None:
        for witness in map(self._cluster.get_node, WITNESSES):
            shutil.copytree(witness["state_directory"], self._backup_path / witness["name"])

    def check_logged_takeovers(self) -> None:
        """Frames cannot show that two relays served one epoch, because both would send from the virtual MAC."""
        takeovers = [Takeover(int(epoch), cause) for log in self._read_logs("relay")
                     for epoch, cause in re.findall(r'event=takeover epoch=(\d+) cause="(\w*)"', log)]
        for takeover in takeovers:
            self._client.recorder.add_event(takeover)
        relay_counts = Counter(takeover.epoch for takeover in takeovers)
        self._client.recorder.add_event(Assertion(
            time.time(), f"each epoch has one takeover: {dict(relay_counts)}", set(relay_counts.values()) == {1}))

    def _read_logs(self, node_type: str) -> list[str]:
        nodes = self._cluster.read_description()[NODE_LIST_KEYS[node_type]]
        return [(self._cluster.state_directory / "logs" / f"{node['name']}.log").read_text() for node in nodes]

    def _bind_arguments(self, function: Callable[[Cluster, Client, Random], Awaitable[None]]) -> Step:
        return partial(function, self._cluster, self._client, self._random)

    async def _get_active_status(self) -> Any:
        http = self._client.http
        status, body, _ = await http.send_request(http.active_server, format_http_request("GET", "/v1/status"))
        if status != 200 or not body["serving"]:
            return None
        self._client.recorder.add_event(Status(time.time(), body))
        return body

    async def _wait_for_status(self, condition: Callable[[Any], bool], description: str) -> None:
        deadline = time.time() + REJOIN_TIMEOUT_S
        holds = False
        while not holds and time.time() < deadline:
            holds = (status := await self._get_active_status()) is not None and condition(status)
            # Also after success: the lab resolves roles from a status that it polls itself.
            await asyncio.sleep(0.15)
        self._client.recorder.add_event(Assertion(time.time(), f"{description} within {REJOIN_TIMEOUT_S} s", holds))

    async def _wait_until_recovered(self) -> None:
        def is_recovered(status: Any) -> bool:
            live_count = sum(engine["up"] and not engine["draining"] for engine in status["engines"])
            return (live_count == self._cluster.engine_count and len(status["standbys"]) == 2
                    and all(voter["state"] == "voting" for voter in status["voters"]))

        await self._wait_for_status(is_recovered, "the group has two standbys, all voters and all engines")

    async def _wait_until_drained(self, name: str) -> None:
        await self._wait_for_status(
            lambda status: not any(engine["call_count"] for engine in status["engines"] if engine["name"] == name),
            f"{name} has no calls")

    async def _resolve_next_addresses(self) -> None:
        """Adds the virtual IPs that new calls may get to the ARP cache, since drop_announcements also drops replies."""
        udp_socket = self._client.media.open_port(bad_input.UNSIGNALED_PORT)
        for address, port in dict(bad_input.list_media_destinations(self._client)).items():
            udp_socket.sendto(b"", (str(IPv4Address(address) + 1), port))
        await asyncio.sleep(0.05)

    async def _restart_spare(self) -> None:
        """Returns once the new process exists. The lab first waits for the old one to release its XDP port."""
        http = self._client.http
        await self._cluster.restart_nodes([f"relay:{(http.servers.index(http.active_server) - 1) % len(http.servers)}"])

    async def _restart_relays(self) -> None:
        for relay in self._cluster.read_description()["relays"]:
            os.kill(relay["pid"], signal.SIGTERM)
            await self._wait_for_status(lambda _: not Path(f"/proc/{relay['pid']}/cwd").exists(),
                                        f"{relay['name']} exits after SIGTERM")
            await self._cluster.apply_fault("restart spare")
            await self._wait_until_recovered()

    async def _restore_witnesses(self) -> None:
        """Replaces the files of both witnesses with the backup, whose votes are for an older epoch."""
        def count_discarded_votes() -> int:
            return sum(log.count("event=vote_discarded") for log in self._read_logs("witness"))

        expected_count = count_discarded_votes() + len(WITNESSES)
        await asyncio.gather(*(self._cluster.apply_fault(f"kill {target}") for target in WITNESSES))
        for witness in map(self._cluster.get_node, WITNESSES):
            shutil.copytree(self._backup_path / witness["name"], witness["state_directory"], dirs_exist_ok=True)
        await self._cluster.restart_nodes(WITNESSES, 1, reboots=True)
        await self._wait_for_status(lambda _: count_discarded_votes() == expected_count,
                                    "both witnesses discard their restored votes")

    async def _overload_engines(self, engine_failure: Incident) -> None:
        """Requests more than the whole capacity, then makes emergency calls, then lets an engine fail."""
        client, random = self._client, self._random
        cost = max(1, self._cluster.engine_capacity // 20)
        dialogs = [client.make_dialog(random, protocol, "bridge", cost)
                   for protocol in ["http", "ng"] * 11 * self._cluster.engine_count]
        admitted_dialogs = []
        for start in range(0, len(dialogs), 40):
            batch = dialogs[start:start + 40]
            results = await asyncio.gather(*(dialog.start_call("inactive") for dialog in batch))
            admitted_dialogs += [dialog for dialog, is_admitted in zip(batch, results) if is_admitted]
        client.recorder.add_event(
            Assertion(time.time(), "calls above the capacity are refused", len(admitted_dialogs) < len(dialogs)))
        for protocol in ("http", "ng"):
            dialog = client.make_dialog(random, protocol, "bridge", max(1, cost // 2), is_emergency=True)
            if await dialog.start_call():
                await dialog.continue_call(0.3)
                await dialog.end_call()
        await self.run_incident(engine_failure)
        await asyncio.gather(*(dialog.query_call() for dialog in admitted_dialogs))
        await asyncio.gather(*(dialog.end_call() for dialog in admitted_dialogs))
