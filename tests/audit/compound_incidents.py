"""Incidents with several nodes or a degraded network: voters, whole hosts, packet loss, and the loss of every relay."""

import asyncio
import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from random import Random

from cluster import Cluster
from incident_steps import (ENGINE_TIMEOUT_S, RECOVERY_TIMEOUT_S, REJOIN_TIMEOUT_S, RELAY_TIMEOUT_S, Incident, Step,
                            make_relay_fault)
from pauses import stop_process
from record import Fault
from signaling import HttpClient

RELAYS = ["active", "standby", "spare"]
RELAY_NODES = ["relay:0", "relay:1", "relay:2"]
WITNESSES = ["witness:0", "witness:1"]
VOTERS = RELAY_NODES + WITNESSES
LOSS_FRACTIONS = (0.05, 0.2, 0.35, 0.5, 0.7)


def make_outage(name: str, recovery_timeout_s: float, allowed_refusals: str = "all") -> Fault:
    return Fault(name, recovery_timeout_s, allowed_refusals=allowed_refusals, is_outage=True)


class CompoundIncidentGenerator:
    def __init__(self, cluster: Cluster, http: HttpClient, random: Random) -> None:
        self._cluster, self._http, self._random = cluster, http, random

    def draw_incidents(self) -> list[Incident]:
        return self._draw_voter_incidents() + self._draw_network_incidents() + self._draw_recovery_incidents()

    def _draw_voter_incidents(self) -> list[Incident]:
        random, draw_crash = self._random, self._draw_crash
        witness = random.choice(WITNESSES)
        index = random.randrange(self._cluster.engine_count)
        return [
            (Fault("witness_restart"), [draw_crash([witness], reboot_probability=0)], 1),
            (Fault("witness_reboot"), [draw_crash([witness], random.uniform(0, 1.5), reboot_probability=1)], 1.5),
            # With two_relays, these are all pairs of voters.
            (Fault("two_witnesses"), [draw_crash(WITNESSES)], 1),
            (Fault("standby_and_witness"), [draw_crash(["standby", witness])], 1),
            (Fault("two_standbys"), [draw_crash(RELAYS[1:])], 1),
            (make_relay_fault("active_and_witness"), [draw_crash(["active", witness])], 1),
            (make_relay_fault("active_and_witness_disks"),
             [partial(self._crash_nodes, ["active", witness], 1, True, True)], 1),
            (make_relay_fault("active_host"),
             ["restart witness:0 --duration-s 1", draw_crash(["active", f"engine:{index}"], 1, 1)], 1),
            (Fault("standby_host", ENGINE_TIMEOUT_S, [f"engine-{index}"]),
             [draw_crash(["standby", f"engine:{index}", witness], reboot_probability=1)], 1),
            (Fault("witness_host", ENGINE_TIMEOUT_S, [f"engine-{index}"]),
             [draw_crash([witness, f"engine:{index}"], reboot_probability=1)], 1),
        ]

    def _draw_network_incidents(self) -> list[Incident]:
        random, draw_crash = self._random, self._draw_crash
        index, delay_s = random.randrange(self._cluster.engine_count), random.uniform(0.1, 1)
        control_outage = "isolate control_network --duration-s 1.5"

        def draw_loss(target: str, network: str) -> str:
            return f"impair {target} --network {network} --loss {random.choice(LOSS_FRACTIONS)} --duration-s 1"

        # Loss on a link that carries a stream is an outage of that stream until the loss ends or the node crashes.
        return [
            (Fault("control_outage", max_lost_packet_count=0), [control_outage], 1.5),
            (make_relay_fault("control_outage_then_crash"), [control_outage, delay_s, draw_crash(["active"])], 1.4),
            (Fault("lossy_control_network"), [draw_loss("control_network", "both")], 1),
            (make_relay_fault("lossy_control_then_crash"),
             [partial(self._degrade_active, draw_loss("active", "control"), delay_s)], 1),
            (make_outage("lossy_media_network", RELAY_TIMEOUT_S, "none"), [draw_loss("segment", "media"), 1.0], 0),
            (make_outage("lossy_active_then_crash", RELAY_TIMEOUT_S, "none"),
             [partial(self._degrade_active, draw_loss("active", random.choice(["media", "both"])), delay_s)], 1),
            (Fault("lossy_standby"), [draw_loss("standby", "both")], 1),
            (Fault("lossy_witnesses"), [tuple(draw_loss(witness, "both") for witness in WITNESSES)], 1),
            (Fault("lossy_engine_then_crash", ENGINE_TIMEOUT_S, [f"engine-{index}"], is_outage=True),
             [draw_loss(f"engine:{index}", "both"), delay_s, draw_crash([f"engine:{index}"])], 1),
            (make_relay_fault("slow_active_then_crash"),
             [partial(self._degrade_active, f"impair active --network control --delay-ms {random.randint(5, 80)} "
                      "--duration-s 1", delay_s)], 1),
        ]

    def _draw_recovery_incidents(self) -> list[Incident]:
        random, draw_crash = self._random, self._draw_crash
        downtime_s = random.uniform(0.05, 1)
        engines = [f"engine:{index}" for index in range(self._cluster.engine_count)]

        def make_restart(targets: list[str], reboots: bool = False) -> Step:
            return partial(self._cluster.restart_nodes, targets, downtime_s, reboots)

        def draw_restarts() -> Incident:
            """Restarts two to four sets of relays in turn, whether the view lists the others yet or not."""
            steps: list[Step] = []
            for _ in range(random.randint(2, 4)):
                relays = random.sample(RELAY_NODES, random.randint(1, 3))
                steps += [random.uniform(0, 0.3), partial(self._cluster.restart_nodes, relays)]
            return make_outage("random_relay_restarts", RECOVERY_TIMEOUT_S), steps[1:], 0

        return [
            (make_outage("all_relays_restart", RECOVERY_TIMEOUT_S), [make_restart(RELAY_NODES)], 0),
            (make_outage("all_relays_reboot", RECOVERY_TIMEOUT_S), [make_restart(RELAY_NODES, reboots=True)], 0),
            (replace(make_outage("all_voters_reboot", RECOVERY_TIMEOUT_S),
                     is_fleet_power_loss=self._cluster.group_count > 1),
             [make_restart(VOTERS, reboots=True)], 0),
            (make_relay_fault("stale_standbys", 0, "all"),
             [partial(self._crash_during_pause, random.uniform(0.03, 0.4))], 1),
            (make_outage("all_relays_sigterm", RECOVERY_TIMEOUT_S), [partial(self._terminate_relays, downtime_s)], 0),
            (make_outage("all_relays_after_engine", RECOVERY_TIMEOUT_S),
             [draw_crash([random.choice(engines)], 2.5), ENGINE_TIMEOUT_S, make_restart(RELAY_NODES)], 2),
            # Direct calls must not be affected.
            (replace(make_outage("all_engines_restart", REJOIN_TIMEOUT_S),
                     engines=[engine.replace(":", "-") for engine in engines]),
             [partial(self._cluster.restart_nodes, engines)], 0),
            (make_outage("voter_majority", RECOVERY_TIMEOUT_S),
             [partial(self._cluster.restart_nodes, random.sample(VOTERS, 3), 2 * downtime_s, random.random() < 0.5)],
             0),
            (make_outage("disk_losses_in_turn", RECOVERY_TIMEOUT_S),
             [partial(self._replace_disks, random.sample(VOTERS, 3))], 0),
            draw_restarts(),
            draw_restarts(),
        ]

    def _draw_crash(self, targets: list[str], downtime_s: float = 1, reboot_probability: float = 0.5) -> Step:
        return partial(self._crash_nodes, targets, downtime_s, self._random.random() < reboot_probability)

    def _resolve_target(self, target: str) -> str:
        if target not in RELAYS:
            return target
        return f"relay:{(self._http.servers.index(self._http.active_server) + RELAYS.index(target)) % len(RELAYS)}"

    async def _crash_nodes(self, targets: list[str], downtime_s: float, reboots: bool,
                           replaces_disks: bool = False) -> None:
        await self._cluster.crash_nodes(list(map(self._resolve_target, targets)), downtime_s, reboots, replaces_disks)

    async def _degrade_active(self, impairment: str, delay_s: float) -> None:
        """Crashes the impaired relay, even if it has handed over by then."""
        target = self._resolve_target("active")
        await self._cluster.apply_fault(impairment)
        await asyncio.sleep(delay_s)
        await self._cluster.crash_nodes([target], 1, reboots=True)

    async def _terminate_relays(self, downtime_s: float) -> None:
        async with self._cluster.wait_for_restart(RELAY_NODES):
            self._cluster.signal_nodes(RELAY_NODES, signal.SIGTERM)
            await asyncio.sleep(downtime_s)
            await asyncio.gather(*(self._cluster.apply_fault(f"restart {relay}") for relay in RELAY_NODES))

    async def _replace_disks(self, voters: list[str]) -> None:
        for voter in voters:
            await self._cluster.restart_nodes([voter], replaces_disks=True)
            await asyncio.sleep(0.6)

    @contextmanager
    def _stop_nodes(self, targets: list[str]) -> Iterator[None]:
        with ExitStack() as pauses:
            for target in targets:
                pauses.enter_context(stop_process(self._cluster.get_pid(self._resolve_target(target))))
            yield

    async def _crash_during_pause(self, pause_s: float) -> None:
        """Pauses both standbys, and resumes them once the active, which may have evicted them, has crashed."""
        with self._stop_nodes(RELAYS[1:]):
            await asyncio.sleep(pause_s)
            await self._crash_nodes(["active"], 1, reboots=True)
