"""The checker must accept each effect that an unanswered request can have, and nothing else. Needs no lab."""

from dataclasses import replace
from typing import Any

import pytest

from checker import judge_record
from record import OUTAGE_CAUSES, RTP_HEADER, Call, Datagram, Event, Exchange, Fault, Record

ABSENT, EXISTS, RULE = "P1 ended call stays absent", "P1 call exists", "P1 rule is as acknowledged"
ENDPOINT, ANSWERED, GAP, REFUSAL = ("P2 endpoint belongs to the call", "request is answered", "P3 gap",
                                    "refusal is justified")
PORT, OTHER_PORT = 10000, 10002
VIRTUAL_ADDRESS = "198.18.1.1"

Item = Event | Datagram


def make_exchange(time: float, operation: str, outcome: str = "ok", port: int = PORT, call_number: int = 1,
                  **fields: Any) -> Exchange:
    """The exchange lasts 0.5 s. The virtual port of a call is twice its number."""
    endpoints: list[str | None] = [f"{VIRTUAL_ADDRESS}:{2 * call_number}"] if outcome == "ok" else []
    return Exchange(call_number, operation, "", [[port, port + 1]], start_time=time, end_time=time + 0.5,
                    outcome=outcome, local_endpoints=endpoints, **fields)


def make_query(time: float, reported_port: int, port: int = PORT) -> Exchange:
    return make_exchange(time, "get", port=port, remote_ports=[reported_port])


def make_packet(time: float, port: int = PORT) -> Datagram:
    """Returns a received packet of call 1."""
    return Datagram(time, False, port, (VIRTUAL_ADDRESS, 2), RTP_HEADER.pack(0x80, 0, 0, 0, 0))


def list_failed_checks(protocol: str, items: list[Item]) -> set[str]:
    events: list[Event] = [Call(number, protocol, "echo") for number in (1, 2)]
    record = Record(events + [item for item in items if not isinstance(item, Datagram)],
                    [item for item in items if isinstance(item, Datagram)], [])
    return {violation.check for violation in judge_record(record).violations}


SETUP, LOST_SETUP = make_exchange(0, "create"), make_exchange(0, "create", "unanswered")
LOST_MOVE, LOST_DELETE = make_exchange(1, "update", "unanswered", OTHER_PORT), make_exchange(1, "delete", "unanswered")
NEWER_SETUP = make_exchange(2, "create", call_number=2)
NEWER_TEARDOWN = make_exchange(4, "delete", call_number=2)

# Protocol, record and the check that must fail.
HISTORIES: dict[str, tuple[str, list[Item], str | None]] = {
    "setup takes effect late": ("http", [LOST_SETUP, make_exchange(1, "get", "not_found"), make_query(2, PORT)], None),
    "setup is seen and then lost": ("http", [LOST_SETUP, make_query(1, PORT), make_exchange(2, "get", "not_found")],
                                    EXISTS),
    "setup has another port": ("http", [LOST_SETUP, make_query(1, OTHER_PORT)], RULE),
    "setup ignores a tombstone": ("http", [LOST_SETUP, make_exchange(1, "delete", "not_found"), make_query(2, PORT)],
                                  ABSENT),
    "ng offer follows the delete": ("ng", [LOST_SETUP, make_exchange(1, "delete", "not_found"), make_query(2, PORT),
                                           make_packet(9)], None),
    "ng offer takes effect twice": ("ng", [LOST_SETUP, make_exchange(1, "delete"), make_query(2, PORT)], ABSENT),
    "delete takes effect late": ("http", [SETUP, LOST_DELETE, make_query(2, PORT), make_packet(2.9),
                                          make_exchange(3, "get", "not_found")], None),
    "delete is seen and then undone": ("http", [SETUP, LOST_DELETE, make_exchange(2, "get", "not_found"),
                                                make_query(3, PORT)], ABSENT),
    "packet follows a delete that was seen": ("http", [SETUP, LOST_DELETE, make_exchange(2, "get", "not_found"),
                                                       make_packet(4)], ENDPOINT),
    "unanswered query excuses no loss": ("http", [SETUP, make_exchange(1, "get", "unanswered"),
                                                  make_exchange(2, "get", "not_found")], EXISTS),
    "move takes effect late": ("http", [SETUP, LOST_MOVE, make_query(2, PORT, OTHER_PORT), make_packet(2.6),
                                        make_packet(2.8, OTHER_PORT), make_query(3, OTHER_PORT, OTHER_PORT)], None),
    "move is seen and then undone": ("http", [SETUP, LOST_MOVE, make_query(2, OTHER_PORT, OTHER_PORT),
                                              make_query(3, PORT, OTHER_PORT)], RULE),
    "move excuses no loss": ("http", [SETUP, LOST_MOVE, make_exchange(2, "get", "not_found")], EXISTS),
    "released port is detached": ("http", [SETUP, LOST_MOVE, NEWER_SETUP, make_query(3, 0, OTHER_PORT)], None),
    "held port is detached": ("http", [SETUP, make_exchange(1, "update", "unanswered"), make_query(2, 0)], RULE),
    "delete rejects a re-INVITE": ("ng", [SETUP, make_exchange(1, "reoffer", "unanswered"), make_exchange(2, "delete"),
                                          make_query(3, PORT), make_packet(9)], None),
    "delete rejects an answered re-INVITE": ("ng", [SETUP, make_exchange(1, "reoffer"), make_exchange(2, "update"),
                                                    make_exchange(3, "delete"), make_query(4, PORT)], ABSENT),
    "unnamed leg sends to its port": ("http", [LOST_SETUP, NEWER_SETUP, make_packet(2.4)], None),
    "unnamed leg sends to another port": ("http", [LOST_SETUP, make_packet(1, OTHER_PORT)], ENDPOINT),
    "unnamed leg sends RTP to its RTCP port": ("http", [LOST_SETUP, make_packet(1, PORT + 1)], ENDPOINT),
    "unnamed leg sends to a newer call": ("http", [LOST_SETUP, NEWER_SETUP, make_packet(2.6)], ENDPOINT),
    "unnamed leg starts after a newer call": ("http", [LOST_SETUP, NEWER_SETUP, NEWER_TEARDOWN, make_packet(5)], None),
    "unnamed leg sends after its delete": ("http", [LOST_SETUP, make_exchange(1, "delete", "not_found"),
                                                    make_packet(1.6)], ENDPOINT),
    "refused call sends": ("http", [make_exchange(0, "create", "refused"), make_packet(1)], ENDPOINT),
    "undeleted call sends to a newer call": ("http", [SETUP, LOST_DELETE, NEWER_SETUP, make_packet(2.6)], ENDPOINT),
    "detached call sends again": ("http", [SETUP, LOST_DELETE, NEWER_SETUP, NEWER_TEARDOWN, make_packet(5)], ENDPOINT),
}

# Service is due again at 15 s.
OUTAGE = Fault("random_pauses", 5, allowed_refusals="all", is_outage=True, start_time=1, applied_time=10, end_time=15)


@pytest.mark.parametrize("protocol, items, expected_check", HISTORIES.values(), ids=HISTORIES.keys())
def test_safety_verdict(protocol: str, items: list[Item], expected_check: str | None) -> None:
    failed_checks = list_failed_checks(protocol, items) & {ABSENT, EXISTS, RULE, ENDPOINT}
    assert failed_checks == {expected_check} - {None}


@pytest.mark.parametrize("outcome, check", [("unanswered", ANSWERED), ("refused", REFUSAL)])
@pytest.mark.parametrize("time, is_excused", [(0, False), (14, True), (15.1, False)])
def test_request_may_fail_only_in_an_outage(outcome: str, check: str, time: float, is_excused: bool) -> None:
    assert (check not in list_failed_checks("http", [OUTAGE, make_exchange(time, "create", outcome)])) == is_excused


@pytest.mark.parametrize("allowed_refusals, is_excused", [("all", True), ("none", False)])
@pytest.mark.parametrize("cause", OUTAGE_CAUSES)
def test_outage_excuses_a_refused_teardown_only_with_setups(allowed_refusals: str, is_excused: bool,
                                                            cause: str) -> None:
    teardown = make_exchange(2, "delete", "unanswered", attempts=[(2.5, "", cause)])
    outage = replace(OUTAGE, allowed_refusals=allowed_refusals)
    assert (REFUSAL not in list_failed_checks("http", [outage, SETUP, teardown])) == is_excused


def test_power_loss_excuses_no_loss_of_a_recent_setup() -> None:
    outage = replace(OUTAGE, is_fleet_power_loss=True, start_time=0.6)
    assert EXISTS in list_failed_checks("http", [outage, SETUP, make_exchange(20, "get", "not_found")])


@pytest.mark.parametrize("next_time, is_excused", [(30, True), (10.1, False)])
def test_audio_resumes_after_a_fleet_power_loss_once_the_leg_sends(next_time: float, is_excused: bool) -> None:
    items: list[Item] = [replace(OUTAGE, is_fleet_power_loss=True), make_exchange(0, "create", expects_audio=True),
                         *(make_packet(time)._replace(is_sent=True) for time in (1, next_time)),
                         make_exchange(20, "delete")]
    assert (GAP not in list_failed_checks("http", items)) == is_excused


def test_outage_excuses_no_error_response() -> None:
    assert ANSWERED in list_failed_checks("http", [OUTAGE, make_exchange(2, "create", "error")])


@pytest.mark.parametrize("start, end, is_excused", [(1, 14.9, True), (1, 15.1, False), (0.6, 2, False)])
def test_audio_resumes_after_an_outage(start: float, end: float, is_excused: bool) -> None:
    items: list[Item] = [OUTAGE, make_exchange(0, "create", expects_audio=True),
                         make_packet(start)._replace(is_sent=True), make_exchange(end, "delete")]
    assert (GAP not in list_failed_checks("http", items)) == is_excused
