#!/usr/bin/python3
"""Makes random SIP calls through Kamailio, with loss, duplication and crashes of relays, engines and the proxy.

Fails if a call that its parties keep is ended or silent, or if a party gets another call's audio. The seed selects the
calls and the faults, but not their timing. Needs root.
"""

import argparse
import asyncio
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from conftest import manage_clusters
from kamailio import manage_kamailio
from lab import Cluster
from phone import Message
from rtp import RtpEndpoint
from sip_calls import FORK_PORT
from sip_outages import pause_nodes
from sip_random_parties import (Network, Party, Rejection, Violation, deliver_request, deliver_response, get_sequence,
                                receive_payloads)

CALLER_PORT, CALLEE_PORT = 5080, 5082
FAULTS = ["proxy", "active", "engine:busiest", "proxy", "standby", "outage"]
# Longer than the script's ng timeout of 2 s.
OUTAGE_DURATION_S = 2.5
MAX_SILENCE_S = 10


class Call:
    def __init__(self, network: Network, generator: random.Random) -> None:
        self.network, self.generator = network, generator
        self.call_id = uuid.uuid4().hex
        self.caller, self.callee = (Party(network, self.call_id, port) for port in (CALLER_PORT, CALLEE_PORT))
        self.media = [self.caller.media, self.callee.media]
        self.steps: list[str] = []

    def take_media(self) -> RtpEndpoint:
        self.media.append(self.network.take_media())
        return self.media[-1]

    def select_step(self, *names: str) -> str:
        self.steps.append(self.generator.choice(names))
        self.network.counts[self.steps[-1]] += 1
        return self.steps[-1]

    async def check_audio(self) -> None:
        deadline, token = time.monotonic() + MAX_SILENCE_S, uuid.uuid4().hex
        silent_parties = {self.caller, self.callee}
        while silent_parties:
            for party, peer in ((self.caller, self.callee), (self.callee, self.caller)):
                if any(message.text.startswith("BYE") for message in party.messages):
                    raise Violation("the proxy has ended the call")
                party.media.relay_endpoint = party.relay_endpoint
                party.media.send_audio(f"{self.call_id} {party.port} {token}".encode().ljust(160))
                for payload in receive_payloads(party.media):
                    if not payload.startswith(self.call_id.encode()):
                        raise Violation(f"audio of another call: {payload.strip()!r}")
                    if payload.split()[1:] == [b"%d" % peer.port, token.encode()]:
                        silent_parties.discard(party)
            if silent_parties and time.monotonic() > deadline:
                raise Violation(f"the parties at {[party.port for party in silent_parties]} get no audio")
            await asyncio.sleep(0.02)

    async def send_ack(self, sender: Party, receiver: Party, invite: Message, sdp: str = "") -> Message:
        return await deliver_request(sender, receiver, sender.make_request("ACK", sdp, invite))

    async def start_invite(self, has_offer: bool, user: str = "phone") -> Message:
        caller, callee = self.caller, self.callee
        caller.remote_target = callee.uri.replace("phone", user)
        caller.remote_party, caller.routes = f"<{caller.remote_target}>", []
        caller.relay_endpoint = callee.relay_endpoint = None
        invite = await deliver_request(
            caller, callee, caller.make_request("INVITE", caller.make_sdp(caller.media) if has_offer else ""))
        callee.store_dialog(invite)
        callee.accept_sdp(invite)
        return invite

    async def respond_to_invite(self, sender: Party, invite: Message, status: int, sdp: str = "") -> None:
        response = await deliver_response(sender, self.caller, invite, status, sdp)
        self.caller.store_dialog(response)
        self.caller.accept_sdp(response)

    async def fail_setup(self) -> None:
        caller, callee = self.caller, self.callee
        invite = await self.start_invite(has_offer=True)
        if self.generator.random() < 0.5:
            await self.respond_to_invite(callee, invite, 183, callee.make_sdp(callee.media))
        if self.select_step("busy", "cancel") == "cancel":
            sent_invite = caller.sent_requests[get_sequence(invite)]
            caller.send_message(caller.make_hop_request("CANCEL", sent_invite, sent_invite.list_headers("To")[0]))
        await deliver_response(callee, caller, invite, 487 if self.steps[-1] == "cancel" else 486)
        callee.local_party += "x"

    async def connect_call(self) -> None:
        caller, callee = self.caller, self.callee
        flow = self.select_step("ringing", "early media", "moved answer", "fork", "late offer", "late offer with PRACK")
        invite = await self.start_invite(not flow.startswith("late"), "group" if flow == "fork" else "phone")
        sdp = callee.make_sdp(callee.media)
        if flow in ("ringing", "late offer"):
            await self.respond_to_invite(callee, invite, 180)
        else:
            await self.respond_to_invite(callee, invite, 183, sdp)
        if flow == "moved answer":
            callee.media = self.take_media()
            sdp = callee.make_sdp(callee.media)
        elif flow == "late offer with PRACK":
            prack = await deliver_request(caller, callee, caller.make_request("PRACK", caller.make_sdp(caller.media)))
            callee.accept_sdp(prack)
            await deliver_response(callee, caller, prack, 200)
        elif flow == "fork":
            await self.add_losing_fork(invite)
        await asyncio.sleep(self.generator.uniform(0, 0.3))
        is_answered = flow in ("early media", "fork", "late offer with PRACK")
        await self.respond_to_invite(callee, invite, 200, "" if is_answered and self.generator.random() < 0.5 else sdp)
        answer = caller.make_sdp(caller.media) if flow == "late offer" else ""
        callee.accept_sdp(await self.send_ack(caller, callee, invite, answer))

    async def add_losing_fork(self, invite: Message) -> None:
        fork = Party(self.network, self.call_id, FORK_PORT)
        self.media.append(fork.media)
        # Kamailio repeats the INVITE after 0.5 s, unless it has restarted.
        await asyncio.sleep(0.6)
        if fork_invite := fork.find_message(get_sequence(invite), bool):
            await self.respond_to_invite(fork, fork_invite, 183, fork.make_sdp(fork.media))
            fork.final_responses[get_sequence(invite)] = 487, ""

    async def exchange_sdp(self, offerer: Party, answerer: Party, method: str, is_late: bool = False,
                           directions: tuple[str, str] = ("sendrecv", "sendrecv")) -> None:
        """Repeats the exchange until the proxy accepts it. Either side may move to another port."""
        deadline = time.monotonic() + MAX_SILENCE_S
        media = [self.take_media() if self.generator.random() < 0.5 else party.media for party in (offerer, answerer)]
        while True:
            first_sdp, second_sdp = map(Party.make_sdp, (offerer, answerer), media, directions)
            with suppress(Rejection):
                request = await deliver_request(offerer, answerer,
                                                offerer.make_request(method, "" if is_late else first_sdp))
                answerer.accept_sdp(request)
                offerer.accept_sdp(await deliver_response(answerer, offerer, request, 200, second_sdp))
                if method == "INVITE":
                    answerer.accept_sdp(await self.send_ack(offerer, answerer, request, first_sdp if is_late else ""))
                offerer.media, answerer.media = media
                return
            self.network.counts["re-offers refused by the proxy"] += 1
            if time.monotonic() > deadline:
                raise Violation(f"the proxy refuses every {method}")
            await asyncio.sleep(0.3)

    async def reject_reinvites(self, offerer: Party, answerer: Party, step: str) -> None:
        pairs = [(offerer, answerer), (answerer, offerer)][:2 if step == "glare" else 1]
        received = []
        for sender, receiver in pairs:
            with suppress(Rejection):
                request = sender.make_request("INVITE", sender.make_sdp(self.take_media()))
                received.append((receiver, sender, await deliver_request(sender, receiver, request)))
        for receiver, sender, request in received:
            with suppress(Rejection):
                if step == "rejection after an answer":
                    await deliver_response(receiver, sender, request, 183, receiver.make_sdp(self.take_media()))
            await deliver_response(receiver, sender, request, 491)

    async def change_call(self) -> None:
        offerer, answerer = self.generator.sample([self.caller, self.callee], 2)
        step = self.select_step("re-INVITE", "re-INVITE without SDP", "UPDATE", "hold", "rejection", "glare",
                                "rejection after an answer", "unsupported offer")
        if step == "hold":
            await self.exchange_sdp(offerer, answerer, "INVITE", directions=("sendonly", "recvonly"))
        if step.startswith("rejection") or step == "glare":
            await self.reject_reinvites(offerer, answerer, step)
        elif step == "unsupported offer":
            request = offerer.make_request("INVITE", offerer.make_sdp(self.take_media()).replace("AVP ", "SAVP "))
            with suppress(Rejection):
                await deliver_request(offerer, answerer, request)
                raise Violation("the proxy has forwarded an offer of SRTP")
        else:
            await self.exchange_sdp(offerer, answerer, "UPDATE" if step == "UPDATE" else "INVITE",
                                    is_late=step == "re-INVITE without SDP")

    async def run_call(self, is_stopping: Callable[[], bool]) -> None:
        try:
            if self.generator.random() < 0.25:
                await self.fail_setup()
            await self.connect_call()
        except Rejection:
            self.network.counts["setups refused by the proxy"] += 1
            await asyncio.sleep(0.3)
            return
        for remaining_count in range(self.generator.randrange(6), -1, -1):
            # Late copies arrive between the two checks.
            await self.check_audio()
            await asyncio.sleep(self.generator.uniform(0, 0.5))
            await self.check_audio()
            if remaining_count == 0 or is_stopping():
                break
            await self.change_call()
        sender, receiver = self.generator.sample([self.caller, self.callee], 2)
        bye = await deliver_request(sender, receiver, sender.make_request("BYE"))
        await deliver_response(receiver, sender, bye, 200)
        self.network.counts["completed calls"] += 1
        self.network.free_media += self.media


async def make_calls(network: Network, generator: random.Random, is_stopping: Callable[[], bool],
                     violations: list[str]) -> None:
    while not is_stopping():
        call = Call(network, random.Random(generator.random()))
        try:
            await call.run_call(is_stopping)
        except Violation as violation:
            violations.append(f"call {call.call_id}, after {', '.join(call.steps)}: {violation}")
            (network.cluster.state_directory / f"logs/{call.call_id}.txt").write_text(
                "".join(f"{time_s:.3f} {text}\n" for time_s, text in sorted(call.caller.trace + call.callee.trace)))


def apply_faults(cluster: Cluster, restart_proxy: Callable[[], None], generator: random.Random,
                 fault_count: int) -> Counter[str]:
    """Applies each of FAULTS in turn, in a random order, and lets the group recover from each."""
    faults = [fault for _ in range(fault_count) for fault in generator.sample(FAULTS, len(FAULTS))][:fault_count]
    for fault in faults:
        time.sleep(generator.uniform(0.5, 1.5))
        if fault == "proxy":
            restart_proxy()
        elif fault == "outage":
            with pause_nodes(cluster, "relays"):
                time.sleep(OUTAGE_DURATION_S)
        else:
            cluster.apply_fault("restart", fault, "--duration-s", "0.3")
            time.sleep(0.3)
        cluster.wait_for_standbys()
    return Counter(f"fault: {fault}" for fault in faults)


@contextmanager
def lose_ng_datagrams(cluster: Cluster, loss: float) -> Iterator[None]:
    """A lost reply makes Kamailio repeat a command that the relay has executed.

    A request is lost by going to the discard port. Dropping one fails the system call, and so the command, at once.
    """
    threshold = round(1000 * loss)
    rules = f"""table ip loss {{
        chain input {{
            type filter hook input priority 0
            udp sport 2223 numgen random mod 1000 < {threshold} drop
        }}
        chain output {{
            type filter hook postrouting priority 0
            udp dport 2223 numgen random mod 1000 < {threshold} udp dport set 9
            udp dport 2223 numgen random mod 5000 < {threshold} drop
        }}
    }}"""
    subprocess.run(cluster.make_client_command("nft", rules), check=True)
    try:
        yield
    finally:
        subprocess.run(cluster.make_client_command("nft", "delete table ip loss"), check=True)


async def run_load(cluster: Cluster, seed: int, fault_count: int, concurrency: int = 30, loss: float = 0.05,
                   duplication: float = 0.1) -> tuple[list[str], Counter[str]]:
    """Returns the violations, and the numbers of calls, steps and faults."""
    generator = random.Random(seed)
    network = Network(cluster, loss, duplication, random.Random(generator.random()))
    violations: list[str] = []
    with manage_kamailio(cluster) as restart_proxy, lose_ng_datagrams(cluster, loss):
        for port in (CALLER_PORT, CALLEE_PORT, FORK_PORT):
            network.open_socket(port)
        faults = asyncio.ensure_future(
            asyncio.to_thread(apply_faults, cluster, restart_proxy, random.Random(generator.random()), fault_count))
        await asyncio.gather(*(make_calls(network, random.Random(generator.random()), faults.done, violations)
                               for _ in range(concurrency)))
        network.close_sockets()
    return violations, network.counts + faults.result()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=60, help="the number of faults, of which each takes about 2 s")
    parser.add_argument("--calls", type=int, default=30, help="the number of concurrent calls")
    parser.add_argument("--loss", type=float, default=0.05, help="of SIP and ng datagrams, in each direction")
    parser.add_argument("--duplication", type=float, default=0.1, help="of SIP messages, with a delay of up to 6 s")
    options = parser.parse_args()
    output_directory = Path(tempfile.mkdtemp(prefix="pomona-sip-"))
    with manage_clusters(output_directory) as start_lab:
        violations, counts = asyncio.run(run_load(start_lab(has_client=True), options.seed, options.faults,
                                                  options.calls, options.loss, options.duplication))
    print(*(f"{count:8} {name}" for name, count in sorted(counts.items())), *violations, sep="\n")
    print(f"{len(violations)} violations; the logs are in {output_directory}")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
