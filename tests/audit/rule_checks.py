"""P1: the responses about one call fit some order in which its requests took effect.

An answered request takes effect before its response. An unanswered one takes effect at most once, at any later time.
The checker tracks every state that is still possible. While all requests are answered, there is exactly one.
An abandoned call is reaped at some later time, which lifetime_checks.py judges.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

from history import CallHistory
from record import Exchange
from verdict import Verdict


@dataclass(frozen=True)
class RuleState:
    exists: bool = False
    rtp_ports: tuple[int, ...] = ()
    # An ng re-INVITE has no answer yet, so the relay may take one delete as its rejection.
    has_open_offer: bool = False
    # Indexes of the unanswered exchanges that can still take effect.
    pending_indexes: frozenset[int] = frozenset()


def list_rtp_ports(exchange: Exchange) -> tuple[int, ...]:
    return tuple(rtp_port for rtp_port, _ in exchange.ports)


class RuleChecker:
    def __init__(self, call: CallHistory, verdict: Verdict) -> None:
        self._call, self._verdict = call, verdict
        self._states = {RuleState()}
        self._identities: dict[tuple[str, int], object] = {}
        self._creation_time: int | None = None
        self._has_released_ports = False

    def check_rule(self) -> None:
        for index, exchange in enumerate(self._call.exchanges):
            if exchange.has_unknown_effect() or exchange.operation == "abandon":
                self._states = {replace(state, pending_indexes=state.pending_indexes | {index})
                                for state in self._states}
            elif exchange.outcome != "unanswered":
                self._apply_pending_requests()
                self._check_existence(exchange)
                self._apply_answered_request(index)
                self._check_description(exchange)
            self._has_released_ports |= exchange.operation == "delete" or (
                exchange.operation == "create" and exchange.outcome != "ok")

    def _list_successors(self, state: RuleState, index: int) -> Iterator[RuleState]:
        """Yields the states in which the request at `index` can leave `state`."""
        exchange = self._call.exchanges[index]
        # With HTTP, tombstones and versions keep a request from taking effect after a later one. ng has no order.
        first_pending_index = index if self._call.call.protocol == "http" else 0
        state = replace(state, pending_indexes=frozenset(
            other for other in state.pending_indexes if other >= first_pending_index and other != index))
        if exchange.operation == "create" or (exchange.operation == "update" and state.exists):
            yield RuleState(True, list_rtp_ports(exchange), False, state.pending_indexes)
        elif exchange.operation in ("delete", "abandon"):
            yield RuleState(pending_indexes=state.pending_indexes)
            if state.has_open_offer:
                yield replace(state, has_open_offer=False)
        else:
            yield replace(state, has_open_offer=True) if exchange.operation == "reoffer" and state.exists else state

    def _apply_pending_requests(self) -> None:
        new_states = self._states
        while new_states:
            new_states = {successor for state in new_states for index in state.pending_indexes
                          for successor in self._list_successors(state, index)} - self._states
            self._states |= new_states

    def _apply_answered_request(self, index: int) -> None:
        exchange = self._call.exchanges[index]
        # A proxy sends a delete after a refused re-offer too.
        if exchange.operation in ("delete", "reoffer") or (exchange.outcome == "ok" and exchange.operation != "get"):
            self._states = {successor for state in self._states for successor in self._list_successors(state, index)}

    def _check_existence(self, exchange: Exchange) -> None:
        if exchange.operation == "create":
            return
        is_retried_delete = exchange.operation == "delete" and len(exchange.attempts) > 1
        can_exist, can_be_absent = exchange.outcome != "not_found" or is_retried_delete, exchange.outcome != "ok"
        check = "P1 call exists" if any(state.exists for state in self._states) else "P1 ended call stays absent"
        self._narrow_states(check, exchange,
                            {state for state in self._states if (can_exist if state.exists else can_be_absent)})

    def _check_description(self, exchange: Exchange) -> None:
        if exchange.remote_ports and any(state.exists for state in self._states):
            self._narrow_states("P1 rule is as acknowledged", exchange,
                                {state for state in self._states if self._matches_ports(state, exchange)})
        if exchange.creation_time is not None:
            self._creation_time = self._creation_time or exchange.creation_time
            self._judge_response("P1 ng dialog is the same", exchange.creation_time == self._creation_time,
                                 exchange)
        for name in ("local_endpoints", "ssrcs"):
            for index, value in enumerate(getattr(exchange, name)):
                if value is not None:
                    is_unchanged = self._identities.setdefault((name, index), value) == value
                    self._judge_response("P1 rule is as acknowledged", is_unchanged, exchange)

    def _matches_ports(self, state: RuleState, exchange: Exchange) -> bool:
        """A leg may be detached only from a port that the client has released for other calls."""
        held_ports = () if self._has_released_ports else list_rtp_ports(exchange)
        return len(state.rtp_ports) == len(exchange.remote_ports) and all(
            actual == expected or (actual == 0 and expected not in held_ports)
            for actual, expected in zip(exchange.remote_ports, state.rtp_ports))

    def _narrow_states(self, check: str, exchange: Exchange, matching_states: set[RuleState]) -> None:
        self._judge_response(check, bool(matching_states), exchange)
        self._states = matching_states or self._states

    def _judge_response(self, check: str, holds: bool, exchange: Exchange) -> None:
        self._verdict.judge_item(check, holds, exchange.end_time, "call {}: {} returned {}", exchange.call_number,
                                 exchange.operation, exchange.attempts[-1:])
