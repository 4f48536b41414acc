"""Derives from a record what each call was promised, and attributes each packet to a leg."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from record import Call, Datagram, Endpoint, Exchange, Record, parse_endpoint

# An ng delete is acknowledged before its packets have drained; only the next setup on the endpoint waits for that.
NG_DELETE_TIMEOUT_S = 1


@dataclass
class Leg:
    index: int
    sent_rtp: list[Datagram] = field(default_factory=list)
    received_rtp: list[Datagram] = field(default_factory=list)
    received_rtcp: list[Datagram] = field(default_factory=list)


@dataclass
class Binding:
    """The time during which packets of a leg may arrive on a client port."""

    call_number: int
    leg_index: int
    is_rtcp: bool
    start_time: float
    end_time: float = math.inf


@dataclass
class CallHistory:
    call: Call
    legs: list[Leg]
    # In order, without duplicates.
    exchanges: list[Exchange] = field(default_factory=list)

    def get_source_leg(self, leg: Leg) -> Leg:
        """Returns the leg whose audio `leg` hears in an echo or a bridge."""
        return self.legs[-1 - leg.index]

    def list_audio_intervals(self) -> list[tuple[float, float]]:
        changes = [exchange for exchange in self.exchanges if exchange.operation != "get"]
        return [(change.end_time, next_change.start_time) for change, next_change in zip(changes, changes[1:])
                if change.expects_audio and change.outcome == "ok"]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.calls = {call.number: CallHistory(call, [Leg(0), Leg(1)] if call.service == "bridge" else [Leg(0)])
                      for call in record.list_events(Call)}
        self.bindings: dict[int, list[Binding]] = defaultdict(list)
        # Received from an endpoint that no response has named.
        self.unattributed_datagrams: list[Datagram] = []
        self._legs_by_endpoint: dict[Endpoint, list[tuple[float, Leg]]] = defaultdict(list)
        self._open_bindings: dict[int, dict[int, Binding]] = defaultdict(dict)
        for exchange in sorted(record.list_events(Exchange), key=lambda exchange: exchange.start_time):
            if not exchange.is_duplicate:
                self._add_exchange(exchange)
        for datagram in record.datagrams:
            self._add_datagram(datagram)

    def _add_exchange(self, exchange: Exchange) -> None:
        call = self.calls[exchange.call_number]
        call.exchanges.append(exchange)
        for leg, endpoint in zip(call.legs, exchange.local_endpoints):
            if endpoint and exchange.operation != "get":
                self._legs_by_endpoint[parse_endpoint(endpoint)].append((call.exchanges[0].start_time, leg))
        if exchange.operation == "delete":
            for binding in self._open_bindings[exchange.call_number].values():
                delay_s = NG_DELETE_TIMEOUT_S if call.call.protocol == "ng" else 0
                binding.end_time = min(binding.end_time, exchange.end_time + delay_s)
        elif exchange.operation in ("create", "update") and exchange.outcome == "ok":
            self._bind_ports(exchange)

    def _bind_ports(self, exchange: Exchange) -> None:
        open_bindings = self._open_bindings[exchange.call_number]
        bindings = {port: Binding(exchange.call_number, leg_index, port != ports[0], exchange.start_time)
                    for leg_index, ports in enumerate(exchange.ports) for port in ports}
        ended_bindings = [open_bindings.pop(port) for port in open_bindings.keys() - bindings.keys()]
        for port in bindings.keys() - open_bindings.keys():
            ended_bindings += self.bindings[port][-1:]
            open_bindings[port] = bindings[port]
            self.bindings[port].append(bindings[port])
        for binding in ended_bindings:
            binding.end_time = min(binding.end_time, exchange.end_time)

    def _add_datagram(self, datagram: Datagram) -> None:
        address, port = datagram.peer
        is_rtcp = port % 2
        for start_time, leg in reversed(self._legs_by_endpoint.get((address, port - is_rtcp), [])):
            if start_time <= datagram.time:
                if not datagram.is_sent:
                    (leg.received_rtcp if is_rtcp else leg.received_rtp).append(datagram)
                elif not is_rtcp and datagram.port in self.bindings:
                    leg.sent_rtp.append(datagram)
                return
        if not datagram.is_sent:
            self.unattributed_datagrams.append(datagram)
