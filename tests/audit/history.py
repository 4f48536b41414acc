"""Derives from a record what each call was promised, and attributes each packet to a leg."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from record import Call, Datagram, Endpoint, Exchange, Fault, Record, parse_endpoint

# An ng delete is acknowledged before its packets have drained, and so is a query that finds the call deleted. Only the
# next setup on the endpoint waits for that.
DRAIN_TIMEOUT_S = 1


@dataclass
class Leg:
    index: int
    # Whether a response has stated its virtual endpoint.
    is_named: bool = False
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
    # The client is certain to own the port from the acknowledgment until it sends a request that gives the port up.
    acknowledgment_time: float = math.inf
    release_time: float = math.inf


@dataclass
class CallHistory:
    call: Call
    legs: list[Leg]
    # In order, without duplicates.
    exchanges: list[Exchange] = field(default_factory=list)
    # The end of the last exchange, except for queries that did not find the call.
    last_use_time: float = 0

    def get_source_leg(self, leg: Leg) -> Leg:
        """Returns the leg whose audio `leg` hears in an echo or a bridge."""
        return self.legs[-1 - leg.index]

    def may_have_open_offer(self) -> bool:
        """Returns whether an ng re-INVITE may have lacked its answer when the last request was sent."""
        for exchange in reversed(self.exchanges[:-1]):
            if exchange.operation == "reoffer":
                return True
            if exchange.operation == "update" and exchange.outcome == "ok":
                break
        return False

    def may_be_affected(self, fault: Fault, end_time: float) -> bool:
        """Returns False if `fault` is limited to engines that did not serve the call before `end_time`."""
        if self.call.route == "auto":
            return not fault.engines or not self.is_direct_throughout(fault.start_time, end_time)
        reports = [exchange for exchange in self.exchanges if exchange.engine and exchange.start_time <= end_time]
        first_index = max(0, sum(report.end_time < fault.start_time for report in reports) - 1)
        # An ng call's engine is unknown until its first query.
        engines = {report.engine for report in reports[first_index:]}
        return not (fault.engines and engines and engines.isdisjoint(fault.engines))

    def is_direct_throughout(self, start_time: float, end_time: float) -> bool:
        earlier = [exchange for exchange in self.exchanges if exchange.end_time < start_time][-1:]
        concurrent = [exchange for exchange in self.exchanges
                      if exchange.end_time >= start_time and exchange.start_time <= end_time]
        # A move off an engine that has gone unanswered may not have happened.
        return all(exchange.route == "auto" and not (exchange.changes_route and exchange.outcome != "ok")
                   for exchange in earlier + concurrent)

    def list_audio_intervals(self) -> list[tuple[float, float]]:
        changes = [exchange for exchange in self.exchanges if exchange.operation != "get"]
        return [(change.end_time, next_change.start_time) for change, next_change in zip(changes, changes[1:])
                if change.expects_audio and change.outcome == "ok"]


def make_bindings(exchange: Exchange) -> dict[int, Binding]:
    return {port: Binding(exchange.call_number, leg_index, port != ports[0], exchange.start_time)
            for leg_index, ports in enumerate(exchange.ports) for port in ports}


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.calls = {call.number: CallHistory(call, [Leg(0), Leg(1)] if call.service == "bridge" else [Leg(0)])
                      for call in record.list_events(Call)}
        # Received from an endpoint that no response has named.
        self.unattributed_datagrams: list[Datagram] = []
        # By port: those of acknowledged requests, and those of unanswered requests, which may have taken effect.
        self._bindings: dict[int, list[Binding]] = defaultdict(list)
        self._possible_bindings: dict[int, list[Binding]] = defaultdict(list)
        # The same by call number.
        self._open_bindings: dict[int, dict[int, Binding]] = defaultdict(dict)
        self._open_possible_bindings: dict[int, list[Binding]] = defaultdict(list)
        self._legs_by_endpoint: dict[Endpoint, list[tuple[CallHistory, Leg]]] = defaultdict(list)
        for exchange in sorted(record.list_events(Exchange), key=lambda exchange: exchange.start_time):
            if not exchange.is_duplicate:
                self._add_exchange(exchange)
        for datagram in record.datagrams:
            self._add_datagram(datagram)

    def list_bindings(self, port: int) -> list[Binding]:
        return self._bindings.get(port, []) + self._possible_bindings.get(port, [])

    def permits_packet(self, binding: Binding, port: int, time: float) -> bool:
        """An unanswered request may take effect at any time, but not on a port that a newer call owns."""
        return binding.start_time <= time <= binding.end_time and (binding.acknowledgment_time < math.inf or not any(
            other.start_time > binding.start_time and other.acknowledgment_time < time < other.release_time
            for other in self._bindings.get(port, [])))

    def is_from_unnamed_leg(self, datagram: Datagram) -> bool:
        """Returns whether the port of `datagram` may get packets from a leg whose endpoint no response stated."""
        return any(not self.calls[binding.call_number].legs[binding.leg_index].is_named
                   and binding.is_rtcp == datagram.peer[1] % 2
                   and self.permits_packet(binding, datagram.port, datagram.time)
                   for binding in self.list_bindings(datagram.port))

    def _add_exchange(self, exchange: Exchange) -> None:
        call = self.calls[exchange.call_number]
        call.exchanges.append(exchange)
        if (exchange.operation, exchange.outcome) != ("get", "not_found"):
            call.last_use_time = exchange.end_time
        for leg, endpoint in zip(call.legs, exchange.local_endpoints):
            if endpoint and not leg.is_named:
                leg.is_named = True
                self._legs_by_endpoint[parse_endpoint(endpoint)].append((call, leg))
        held_ports = {} if exchange.operation == "delete" else make_bindings(exchange)
        for port, binding in self._open_bindings[exchange.call_number].items():
            if port not in held_ports:
                binding.release_time = min(binding.release_time, exchange.start_time)
        if exchange.operation in ("create", "update"):
            if exchange.outcome == "ok":
                self._bind_ports(exchange)
            elif exchange.has_unknown_effect():
                for port, binding in held_ports.items():
                    self._possible_bindings[port].append(binding)
                    self._open_possible_bindings[exchange.call_number].append(binding)
        else:
            self._end_bindings(call, exchange)

    def _bind_ports(self, exchange: Exchange) -> None:
        open_bindings, bindings = self._open_bindings[exchange.call_number], make_bindings(exchange)
        ended_bindings = [open_bindings.pop(port) for port in open_bindings.keys() - bindings.keys()]
        for port in bindings.keys() - open_bindings.keys():
            ended_bindings += self._bindings[port][-1:]
            bindings[port].acknowledgment_time = exchange.end_time
            open_bindings[port] = bindings[port]
            self._bindings[port].append(bindings[port])
        for binding in ended_bindings:
            binding.end_time = min(binding.end_time, exchange.end_time)
            binding.release_time = min(binding.release_time, exchange.start_time)

    def _end_bindings(self, call: CallHistory, exchange: Exchange) -> None:
        """Ends the bindings of `call` if `exchange` proves that it has been deleted."""
        is_http = call.call.protocol == "http"
        changes = [change.operation for change in call.exchanges if change.operation != "get"]
        if exchange.operation == "delete":
            # The relay takes the first ng delete after a re-INVITE without an answer as its rejection.
            is_deleted = exchange.outcome != "unanswered" and not call.may_have_open_offer()
        else:
            is_deleted = exchange.outcome == "not_found" and ("delete" in changes or "abandon" in changes)
        if not is_deleted:
            return
        bindings = list(self._open_bindings[exchange.call_number].values())
        # ng has no order, so an unanswered offer can still arrive after a delete that found no call.
        if is_http or any(other.outcome == "ok" for other in call.exchanges):
            bindings += self._open_possible_bindings[exchange.call_number]
        delay_s = 0 if is_http and exchange.operation == "delete" else DRAIN_TIMEOUT_S
        for binding in bindings:
            binding.end_time = min(binding.end_time, exchange.end_time + delay_s)

    def _find_leg(self, datagram: Datagram) -> Leg | None:
        address, port = datagram.peer
        for call, leg in reversed(self._legs_by_endpoint.get((address, port - port % 2), [])):
            if call.exchanges[0].start_time <= datagram.time:
                # An unnamed leg can have the virtual endpoint of a call that has ended.
                is_reused = call.last_use_time < datagram.time and self.is_from_unnamed_leg(datagram) and all(
                    binding.call_number != call.call.number for binding in self.list_bindings(datagram.port))
                return None if is_reused else leg
        return None

    def _add_datagram(self, datagram: Datagram) -> None:
        leg, is_rtcp = self._find_leg(datagram), datagram.peer[1] % 2
        if datagram.is_sent:
            if leg and not is_rtcp and (datagram.port in self._bindings or datagram.port in self._possible_bindings):
                leg.sent_rtp.append(datagram)
        elif leg:
            (leg.received_rtcp if is_rtcp else leg.received_rtp).append(datagram)
        else:
            self.unattributed_datagrams.append(datagram)
