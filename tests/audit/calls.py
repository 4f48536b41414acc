"""The calls of two SBCs, one that uses HTTP and one that uses ng."""

import asyncio
import itertools
import json
import time
from abc import ABC, abstractmethod
from random import Random

from cluster import Cluster
from media import PROMPT_NAME, MediaHost, Sender
from record import Call, Endpoint, Exchange, Recorder, Timers, parse_endpoint
from signaling import NG_TAGS, HttpClient, NgClient, format_http_request

DUPLICATE_FRACTION = 0.2
MAX_DUPLICATE_DELAY_S = 3
# Of the tombstone lifetime. A client that has stalled drops a later duplicate, whose retries could outlive it.
MAX_DUPLICATE_AGE_FRACTION = 20 / 32
LOST_TEARDOWN_FRACTION = 0.1
SEPARATE_RTCP_FRACTION = 0.15
MAX_DIGIT_SEQUENCE_LENGTH = 4
# A call that ended this long before an incident is still queried after it.
ENDED_CALL_QUERY_AGE_S = 1
QUERY_BATCH_SIZE = 8
# Protocol, service and route.
CALL_TYPES = [("http", "echo", "engine"), ("http", "prompt", "engine"), ("http", "bridge", "engine"),
              ("ng", "bridge", "engine"), ("http", "bridge", "auto"), ("ng", "bridge", "auto")]
# By a call's present route, the probability of a change after each query. Most such calls are direct at any time.
ROUTE_CHANGE_PROBABILITIES = {"auto": 0.15, "engine": 0.5}


class Client:
    def __init__(self, cluster: Cluster, recorder: Recorder, tasks: asyncio.TaskGroup, timers: Timers) -> None:
        self.recorder, self.tasks, self.timers = recorder, tasks, timers
        self.media = MediaHost(cluster, recorder)
        self.http, self.ng = HttpClient(cluster), NgClient(cluster)
        # Stacks of even ports, so that a released port is reused at once.
        self.free_ports = {"http": list(range(19998, 10000, -2)), "ng": list(range(29998, 20000, -2))}
        # Call numbers, cookies and request_order.
        self.numbers = itertools.count(1)
        self.is_stopping = False
        # The calls that must stay absent, each with the time at which it ended.
        self.ended_dialogs: list[tuple[float, Dialog]] = []

    async def query_ended_calls(self, incident_start_time: float) -> None:
        """Queries the calls that ended around an incident, since a stale copy of the table could revive them."""
        self.ended_dialogs = [(end_time, dialog) for end_time, dialog in self.ended_dialogs
                              if end_time >= incident_start_time - ENDED_CALL_QUERY_AGE_S]
        for start in range(0, len(self.ended_dialogs), QUERY_BATCH_SIZE):
            batch = self.ended_dialogs[start:start + QUERY_BATCH_SIZE]
            await asyncio.gather(*(dialog.query_call() for _, dialog in batch))

    def make_dialog(self, random: Random, protocol: str, service: str, cost: int = 1,
                    is_emergency: bool = False, route: str = "engine") -> "Dialog":
        call = Call(next(self.numbers), protocol, service, cost, is_emergency, route)
        self.recorder.add_event(call)
        return HttpDialog(self, call, random) if protocol == "http" else NgDialog(self, call, random)

    async def make_calls(self, random: Random, mean_hold_time_s: float) -> None:
        """Makes one call after another."""
        await asyncio.sleep(random.random())
        while not self.is_stopping:
            protocol, service, route = random.choice(CALL_TYPES)
            dialog = self.make_dialog(random, protocol, service, route=route)
            if await dialog.start_call():
                await dialog.continue_call(random.expovariate(1 / mean_hold_time_s))
                await dialog.end_call(loses_teardown=random.random() < LOST_TEARDOWN_FRACTION)
            else:
                await asyncio.sleep(0.3)


class Dialog(ABC):
    """The SBC's side of one call."""

    def __init__(self, client: Client, call: Call, random: Random) -> None:
        self._client, self._call, self._random = client, call, random
        self._id = f"audit-{call.number}"
        self._free_ports = client.free_ports[call.protocol]
        self._senders = [Sender(call.number, index, random) for index in range(2 if call.service == "bridge" else 1)]
        self._ports: list[list[int]] = []
        self._destinations: dict[int, Endpoint] = {}
        self._direction = "sendrecv"
        self._route = self._signaled_route = call.route
        self._duplicates: list[asyncio.Task[None]] = []
        # A change went unanswered, so the client cannot know the relay's rule, and ends the call.
        self._has_unknown_rule = False
        # Every request so far, except queries and duplicates.
        self.changes: list[Exchange] = []
        self.duplicate_fraction = DUPLICATE_FRACTION
        # The first answer of an ng call waits for this.
        self.answer_event: asyncio.Event | None = None

    async def start_call(self, direction: str = "sendrecv") -> bool:
        self._direction = direction
        if await self._send_setup():
            self._update_routes()
            return True
        if self._has_unknown_rule:
            await self.end_call()
        else:
            self.release_call(verifies_absence=True)
        return False

    async def continue_call(self, duration_s: float) -> None:
        end_time = time.time() + duration_s
        while time.time() < end_time and not self._client.is_stopping and not self._has_unknown_rule:
            await asyncio.sleep(min(self._random.uniform(0.5, 1.5), end_time - time.time()))
            await self.query_call()
            action, = self._random.choices(["none", "digit", "source", "hold", "move"], [55, 25, 10, 5, 5])
            if action == "hold" or self._direction == "inactive":
                await self.set_direction("inactive" if self._direction == "sendrecv" else "sendrecv")
            elif self._call.route == "auto" and self._random.random() < ROUTE_CHANGE_PROBABILITIES[self._route]:
                await self.change_route()
            elif action == "move":
                await self.move_call()
            elif action == "digit":
                self._random.choice(self._senders).send_digits(self._random.randint(1, MAX_DIGIT_SEQUENCE_LENGTH))
            elif action == "source":
                self._random.choice(self._senders).restart_source()

    async def set_direction(self, direction: str) -> None:
        self._direction = direction
        await self._send_update()
        self._update_routes()

    async def change_route(self) -> None:
        self._route = "engine" if self._route == "auto" else "auto"
        # After a refusal the call's version and route are not those that the next request would assume.
        if not await self._send_update():
            self._has_unknown_rule = True

    async def move_call(self) -> None:
        previous_ports, self._ports[0] = self._ports[0], self._allocate_ports()
        await self._send_update()
        self._update_routes()
        self._release_ports(previous_ports)

    def mute_leg(self, index: int) -> None:
        self._client.media.routes.pop(self._senders[index], None)

    async def query_call(self) -> bool:
        return await self._send_request("get", self._format_query())

    def abandon_call(self) -> None:
        """Stops the media without a teardown, and keeps the ports."""
        now = time.time()
        self._client.recorder.add_event(
            Exchange(self._call.number, "abandon", "", self._ports, route=self._route, start_time=now, end_time=now,
                     outcome="ok"))
        for index in range(len(self._senders)):
            self.mute_leg(index)

    async def end_call(self, loses_teardown: bool = False) -> None:
        if loses_teardown and not self._has_unknown_rule:
            self.abandon_call()
        else:
            await self._send_request("delete", self._format_teardown())
        self._direction = "inactive"
        self._update_routes()
        self.release_call(verifies_absence=not loses_teardown)

    def release_call(self, verifies_absence: bool) -> None:
        for ports in self._ports:
            self._release_ports(ports)
        if verifies_absence:
            self._client.ended_dialogs.append((time.time(), self))
            self._client.tasks.create_task(self._query_after_duplicates())

    async def _query_after_duplicates(self) -> None:
        await asyncio.gather(*self._duplicates)
        await self.query_call()

    def _allocate_ports(self) -> list[int]:
        rtp_port = self._free_ports.pop()
        ports = [rtp_port, self._free_ports.pop() if self._random.random() < SEPARATE_RTCP_FRACTION else rtp_port + 1]
        for port in ports:
            self._client.media.open_port(port)
        return ports

    def _release_ports(self, ports: list[int]) -> None:
        rtp_port, rtcp_port = ports
        if self._has_unknown_rule and self._call.protocol == "ng":
            # Without request_order, the unanswered request would detach a call that reused its port before it arrives.
            self._free_ports[:0] = [port for port in ports if port % 2 == 0]
        elif rtcp_port == rtp_port + 1:
            self._free_ports.append(rtp_port)
        else:
            # The next call reuses only the RTCP port.
            self._free_ports.insert(0, rtp_port)
            self._free_ports.append(rtcp_port)

    def _update_routes(self) -> None:
        for index, sender in enumerate(self._senders):
            if self._direction == "sendrecv":
                self._client.media.routes[sender] = self._ports[index], self._destinations[index]
            else:
                self.mute_leg(index)

    async def _send_request(self, operation: str, request: str, completes_negotiation: bool = False) -> bool:
        expects_audio = completes_negotiation and self._direction == "sendrecv"
        changes_route, self._signaled_route = self._route != self._signaled_route, self._route
        exchange = await self._record_exchange(
            Exchange(self._call.number, operation, request, list(self._ports), expects_audio, self._route,
                     changes_route))
        self._has_unknown_rule |= exchange.has_unknown_effect()
        if operation != "get":
            self.changes.append(exchange)
        for index, endpoint in enumerate(exchange.local_endpoints):
            if endpoint:
                self._destinations.setdefault(index, parse_endpoint(endpoint))
        # HTTP cannot tell a copy of a refused PUT from the retry that Retry-After invites.
        is_repeatable = operation != "get" and (exchange.outcome != "refused" or self._call.protocol == "ng")
        if is_repeatable and self._random.random() < self.duplicate_fraction:
            delay_s = self._random.uniform(0, MAX_DUPLICATE_DELAY_S)
            self._duplicates.append(self._client.tasks.create_task(self.send_duplicate(exchange, delay_s)))
        return exchange.outcome == "ok"

    async def send_duplicate(self, original: Exchange, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        if time.time() - original.start_time <= MAX_DUPLICATE_AGE_FRACTION * self._client.timers.tombstone_lifetime_s:
            await self._record_exchange(
                Exchange(original.call_number, original.operation, original.request, original.ports, is_duplicate=True))

    async def send_late_duplicate(self, original: Exchange, retry_deadline: float) -> None:
        await self._record_exchange(Exchange(original.call_number, original.operation, original.request, original.ports,
                                             is_duplicate=True, retry_deadline=retry_deadline))

    async def _record_exchange(self, exchange: Exchange) -> Exchange:
        exchange.start_time = time.time()
        transport: HttpClient | NgClient = self._client.http if self._call.protocol == "http" else self._client.ng
        await transport.complete_exchange(exchange)
        if exchange.outcome == "refused" and exchange.is_refused_for_outage():
            exchange.outcome = "unanswered"
        exchange.end_time = time.time()
        self._client.recorder.add_event(exchange)
        return exchange

    @abstractmethod
    async def _send_setup(self) -> bool: ...

    @abstractmethod
    async def _send_update(self) -> bool: ...

    @abstractmethod
    def _format_query(self) -> str: ...

    @abstractmethod
    def _format_teardown(self) -> str: ...


class HttpDialog(Dialog):
    _update_count = 0

    async def _send_setup(self) -> bool:
        self._ports = [self._allocate_ports() for _ in self._senders]
        service: dict[str, object] = {"type": self._call.service}
        if self._call.service == "prompt":
            service |= {"prompt": PROMPT_NAME, "loop": True}
        body = self._describe_legs() | {"service": service, "cost": self._call.cost,
                                        "priority": "emergency" if self._call.is_emergency else "normal"}
        return await self._send_request("create", self._format_request("PUT", body), completes_negotiation=True)

    async def _send_update(self) -> bool:
        self._update_count += 1
        request = self._format_request("PATCH", self._describe_legs(), f'If-Match: "{self._update_count}"\r\n')
        return await self._send_request("update", request, completes_negotiation=True)

    def _format_query(self) -> str:
        return self._format_request("GET")

    def _format_teardown(self) -> str:
        return self._format_request("DELETE")

    def _format_request(self, method: str, body: object = None, headers: str = "") -> str:
        return format_http_request(method, f"/v1/calls/{self._id}", body, headers)

    def _describe_legs(self) -> dict[str, object]:
        address = self._client.media.address
        legs = [{"remote": f"{address}:{rtp_port}", "codec": "PCMU", "direction": self._direction,
                 "remote_rtcp": None if rtcp_port == rtp_port + 1 else f"{address}:{rtcp_port}",
                 "dtmf_payload_type": 101} for rtp_port, rtcp_port in self._ports]
        return {"legs": legs, "route": self._route, "request_order": next(self._client.numbers)}


class NgDialog(Dialog):
    _is_answered = False

    async def _send_setup(self) -> bool:
        self._ports.append(self._allocate_ports())
        if not await self._send_request("create", self._format_description(0)):
            return False
        if self.answer_event:
            await self.answer_event.wait()
        self._ports.append(self._allocate_ports())
        self._is_answered = await self._send_answer()
        return self._is_answered

    async def _send_update(self) -> bool:
        return await self._send_request("reoffer", self._format_description(0)) and await self._send_answer()

    async def _send_answer(self) -> bool:
        return await self._send_request("update", self._format_description(1), completes_negotiation=True)

    def _format_query(self) -> str:
        return self._format_command("query")

    def _format_teardown(self) -> str:
        # Before an answer, a to-tag would name only one fork of the offer.
        return self._format_command("delete", **({} if self._is_answered else {"to-tag": ""}))

    def _format_description(self, leg_index: int) -> str:
        address, (rtp_port, rtcp_port) = self._client.media.address, self._ports[leg_index]
        lines = ["v=0", f"o=- 1 {next(self._client.numbers)} IN IP4 {address}", "s=-", f"c=IN IP4 {address}", "t=0 0",
                 f"m=audio {rtp_port} RTP/AVP 0 101", "a=rtpmap:101 telephone-event/8000", f"a=rtcp:{rtcp_port}",
                 f"a={self._direction}", ""]
        flags = [f"route={self._route}", *(["emergency"] if self._call.is_emergency else [])]
        return self._format_command(("offer", "answer")[leg_index], sdp="\r\n".join(lines), supports=["load limit"],
                                    cost=self._call.cost, flags=flags)

    def _format_command(self, command: str, **keys: object) -> str:
        tags = dict(zip(("from-tag", "to-tag"), NG_TAGS[:len(self._ports)]))
        return f"{next(self._client.numbers)} " + json.dumps({"command": command, "call-id": self._id, **tags, **keys})
