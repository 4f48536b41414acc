"""Call flows through Kamailio with the example configuration, real relays, and rtpengine behind the agent."""

import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from kamailio import make_rtpengine_scenario, run_kamailio
from lab import Cluster, parse_endpoint, wait_until
from ng_client import describe_formats, parse_formats
from phone import LOCATION_PART, PCMA, PCMU, Phone
from rtp import Format, RtpEndpoint, RtpSource, decode_digits, exchange_packets
from sip_calls import (PCMA_PAYLOAD, PCMU_PAYLOAD, accept_invite, check_audio, check_transcoding, connect_call,
                       connect_late_offer_call, end_call, end_dialog, send_reinvite, start_forked_call)

ENGINE_CAPACITY = 4
ADMISSION_TIMEOUT_S = 0.5
IDLE_TIMEOUT_S, MAX_REAP_DELAY_S = 2, 3.5
with_engines = pytest.mark.parametrize("cluster", ["engine"], indirect=True)


@pytest.fixture
def engine_capacity() -> int:
    return ENGINE_CAPACITY


@pytest.fixture(params=["engine", "auto"])
def cluster(request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster],
            engine_capacity: int) -> Iterator[Cluster]:
    """Repeats a test with every call on an engine, and with the default routes."""
    settings = "direct = false" if request.param == "engine" else ""
    cluster = start_cluster(make_rtpengine_scenario(2, engine_capacity, call_settings=settings), "xdp", has_client=True)
    with run_kamailio(cluster):
        yield cluster


def list_recording_engines(cluster: Cluster) -> set[str]:
    directory = Path(cluster.description["recording_directory"])
    return {path.relative_to(directory).parts[0] for path in directory.rglob("*.pcap")
            if PCMU_PAYLOAD in path.read_bytes()}


def test_early_media_then_answer_from_another_port(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.send_response(183, callee.make_sdp())
    caller.receive_response(183)
    ringback = callee.media
    assert ringback.is_heard_by(caller.media)
    callee.media = RtpEndpoint(cluster, relay_endpoint=ringback.relay_endpoint)
    accept_invite(caller, callee)
    check_audio(caller, callee)
    assert not ringback.is_heard_by(caller.media)
    end_call(cluster, callee, caller)


def test_final_response_repeats_its_sdp_after_an_early_update(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    invite, early_sdp = callee.receive_request("INVITE"), callee.make_sdp()
    callee.send_response(183, early_sdp)
    caller.store_dialog(caller.receive_response(183), "To")
    callee.media = RtpEndpoint(cluster, relay_endpoint=callee.media.relay_endpoint)
    callee.send_request("UPDATE", callee.make_sdp())
    caller.receive_request("UPDATE")
    caller.send_response(200, caller.make_sdp())
    callee.receive_response(200, "UPDATE")
    callee.request = invite
    callee.send_response(200, early_sdp)
    caller.receive_response(200)
    check_audio(caller, callee)


def test_late_offer_that_a_prack_answers(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), sdp="")
    callee.receive_request("INVITE")
    callee.send_response(183, callee.make_sdp())
    caller.store_dialog(caller.receive_response(183), "To")
    caller.send_request("PRACK", caller.make_sdp())
    callee.receive_request("PRACK")
    check_audio(caller, callee)


def test_offer_in_a_prack(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    invite = callee.receive_request("INVITE")
    callee.send_response(183, callee.make_sdp())
    caller.store_dialog(caller.receive_response(183), "To")
    for phone in (caller, callee):
        phone.media = RtpEndpoint(cluster, relay_endpoint=phone.media.relay_endpoint)
    caller.send_request("PRACK", caller.make_sdp())
    callee.receive_request("PRACK")
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200, "PRACK")
    callee.request = invite
    callee.send_response(200)
    caller.receive_message("SIP/2.0 200 .*CSeq: 1 INVITE")
    check_audio(caller, callee)


@pytest.mark.parametrize("is_changed", [False, True])
def test_prack_after_a_second_response_with_a_late_offer(cluster: Cluster, is_changed: bool) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), sdp="")
    invite, offer = callee.receive_request("INVITE"), callee.make_sdp()
    callee.send_response(183, offer)
    caller.store_dialog(caller.receive_response(183), "To")
    caller.send_request("PRACK", caller.make_sdp())
    callee.receive_request("PRACK")
    callee.send_response(200)
    callee.request = invite
    for phone in (caller, callee):
        phone.media = RtpEndpoint(cluster, relay_endpoint=phone.media.relay_endpoint)
    callee.send_response(180, callee.make_sdp() if is_changed else offer)
    caller.receive_message("SIP/2.0 180")
    # This answers a changed offer, and is a new offer otherwise.
    caller.send_request("PRACK", caller.make_sdp())
    callee.receive_request("PRACK")
    callee.send_response(200, "" if is_changed else callee.make_sdp())
    caller.receive_response(200, "PRACK")
    check_audio(caller, callee)


def test_late_offer(cluster: Cluster) -> None:
    phones = connect_late_offer_call(Phone(cluster), Phone(cluster))
    check_audio(*phones)
    end_call(cluster, *phones)


@with_engines
def test_late_offer_keeps_its_priority_and_does_not_bypass_a_full_group(cluster: Cluster) -> None:
    for _ in range(ENGINE_CAPACITY):
        connect_call(Phone(cluster), Phone(cluster))
    check_audio(*connect_late_offer_call(Phone(cluster), Phone(cluster), "112"))
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), sdp="")
    callee.receive_request("INVITE")
    callee.send_response(200, callee.make_sdp())
    caller.expects_declined_media = True
    assert "m=audio 0 " in caller.receive_response(200).text


@pytest.mark.parametrize("suffix", ["\r\n", "\0", " \r\n"])
def test_bytes_after_a_message_without_a_body_are_no_sdp(cluster: Cluster, suffix: str) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.datagram_suffix = callee.datagram_suffix = suffix
    caller.start_call(callee.make_uri(), sdp="")
    callee.receive_request("INVITE")
    callee.send_response(180, sdp="\r\n")
    caller.receive_response(180)
    callee.send_response(200, callee.make_sdp())
    caller.receive_response(200)
    caller.send_request("ACK", caller.make_sdp())
    callee.receive_request("ACK")
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


@pytest.mark.parametrize("first_part, second_start", [
    ("", "v=0"), ("", " v=0"), ("--part\r\nContent-Type: application/isup\r\n\r\n\1\0\2\r\n", "v=0")],
    ids=["text", "indented", "binary"])
def test_message_with_two_sdp_parts_is_not_forwarded(cluster: Cluster, first_part: str, second_start: str) -> None:
    def make_body(phone: Phone) -> str:
        body = phone.make_multipart_body()
        return first_part + body.removesuffix(LOCATION_PART) + "\r\n" + body.replace("v=0", second_start)

    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), make_body(caller))
    caller.receive_response(503)

    caller = Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.send_response(183, make_body(callee))
    callee.send_response(180)
    assert caller.receive_message("SIP/2.0 18").text.startswith("SIP/2.0 180")
    accept_invite(caller, callee)
    check_audio(caller, callee)


def test_multipart_bodies(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri(), caller.make_multipart_body())
    assert callee.receive_request("INVITE").text.endswith(LOCATION_PART)
    callee.send_response(200, callee.make_multipart_body())
    assert caller.receive_response(200).text.endswith(LOCATION_PART)
    check_audio(caller, callee)


@pytest.mark.parametrize("is_bye_from_caller", [True, False])
def test_bye_for_one_of_two_accepted_forks_keeps_the_other(cluster: Cluster, is_bye_from_caller: bool) -> None:
    caller, winner, loser = start_forked_call(cluster)
    winning_response = accept_invite(caller, winner)
    accept_invite(caller, loser)
    end_dialog(*((caller, loser) if is_bye_from_caller else (loser, caller)))
    check_audio(caller, winner)
    caller.store_dialog(winning_response, "To")
    end_call(cluster, caller, winner)


def test_bye_for_an_early_dialog_keeps_the_other_fork(cluster: Cluster) -> None:
    for has_early_media in (True, False):
        caller, winner, loser = start_forked_call(cluster)
        invite = loser.request
        for fork in [winner] * has_early_media + [loser]:
            fork.send_response(183, fork.make_sdp())
            caller.store_dialog(caller.receive_response(183), "To")
        end_dialog(caller, loser)
        loser.request = invite
        loser.send_response(487)
        loser.receive_request("ACK")
        winner.send_response(200, winner.make_sdp())
        caller.store_dialog(caller.receive_message("SIP/2.0 200 .*CSeq: 1 INVITE"), "To")
        check_audio(caller, winner)
        end_call(cluster, caller, winner)
        loser.socket.close()


def test_final_response_without_sdp_connects_its_fork(cluster: Cluster) -> None:
    caller, winner, loser = start_forked_call(cluster)
    for fork in (winner, loser):
        fork.send_response(183, fork.make_sdp())
        caller.receive_response(183)
    winner.send_response(200)
    caller.receive_response(200)
    check_audio(caller, winner)
    end_call(cluster, caller, winner)


def test_idle_timeout_starts_with_the_final_response(start_cluster: Callable[..., Cluster]) -> None:
    scenario = make_rtpengine_scenario(2, ENGINE_CAPACITY, call_settings=f"idle_timeout_s = {IDLE_TIMEOUT_S}")
    cluster = start_cluster(scenario, network="xdp", has_client=True)
    with run_kamailio(cluster):
        caller, callee = Phone(cluster), Phone(cluster)
        caller.start_call(callee.make_uri())
        callee.receive_request("INVITE")
        callee.send_response(183, callee.make_sdp())
        caller.receive_response(183)
        time.sleep(IDLE_TIMEOUT_S + MAX_REAP_DELAY_S)
        callee.send_response(200)
        caller.receive_response(200)
        check_audio(caller, callee)
        wait_until(lambda: cluster.get_status()["call_count"] == 0, "the relay has reaped the silent call")


def test_answering_fork_replaces_the_fork_with_early_media(cluster: Cluster) -> None:
    caller, ringing_fork, answering_fork = start_forked_call(cluster)
    invite = ringing_fork.request
    ringing_fork.send_response(183, ringing_fork.make_sdp())
    caller.receive_response(183)
    assert ringing_fork.media.is_heard_by(caller.media)
    accept_invite(caller, answering_fork)
    # This crosses the CANCEL.
    ringing_fork.send_response(183, ringing_fork.make_sdp())
    ringing_fork.receive_request("CANCEL")
    ringing_fork.send_response(200)
    ringing_fork.request = invite
    ringing_fork.send_response(487)
    assert not caller.media.is_heard_by(ringing_fork.media)
    check_audio(caller, answering_fork)
    end_call(cluster, answering_fork, caller)


def test_reinvite_and_hold_from_either_side(cluster: Cluster) -> None:
    phones = connect_call(Phone(cluster), Phone(cluster))
    for offerer, answerer in (phones, phones[::-1]):
        offerer.media = RtpEndpoint(cluster, relay_endpoint=offerer.media.relay_endpoint)
        send_reinvite(offerer, answerer, "a=rtcp-mux")
        assert "a=rtcp-mux" in accept_invite(offerer, answerer, "a=rtcp-mux").text
        check_audio(*phones)
        assert "a=sendonly" in send_reinvite(offerer, answerer, "a=sendonly").text
        assert "a=recvonly" in accept_invite(offerer, answerer, "a=recvonly").text
        assert offerer.media.is_heard_by(answerer.media)
        assert not answerer.media.is_heard_by(offerer.media)
        send_reinvite(offerer, answerer)
        accept_invite(offerer, answerer)
        check_audio(*phones)
    end_call(cluster, *phones)


def test_rejected_reinvites_keep_the_call_and_bye_during_a_reinvite_ends_it(cluster: Cluster) -> None:
    caller, callee = connect_call(Phone(cluster), Phone(cluster))
    send_reinvite(caller, callee, "a=inactive")
    callee.send_response(488)
    caller.receive_response(488)
    callee.send_request("INVITE", callee.make_sdp().replace("RTP/AVP", "RTP/SAVP"))
    callee.receive_response(488)
    check_audio(caller, callee)
    send_reinvite(caller, callee)
    end_call(cluster, caller, callee)


def test_failed_call_is_deleted(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    assert len(cluster.call_api("GET", "/v1/calls")["calls"]) == 1
    callee.send_response(486)
    caller.receive_response(486)
    assert cluster.call_api("GET", "/v1/calls")["calls"] == []


def test_sdp_larger_than_the_mtu(cluster: Cluster) -> None:
    caller, callee = Phone(cluster), Phone(cluster)
    attributes = [f"a=x-vendor-{index}:{'x' * 100}" for index in range(60)]
    caller.start_call(callee.make_uri(), caller.make_sdp(*attributes))
    assert "\r\n".join(attributes) in callee.receive_request("INVITE").text
    assert "\r\n".join(attributes) in accept_invite(caller, callee, *attributes).text
    check_audio(caller, callee)


@with_engines
def test_load_limit_refuses_only_new_normal_calls(cluster: Cluster) -> None:
    calls = [connect_call(Phone(cluster), Phone(cluster)) for _ in range(ENGINE_CAPACITY)]
    refused_caller = Phone(cluster)
    refused_caller.start_call(refused_caller.make_uri())
    refused_caller.receive_response(503)
    calls.append(connect_call(Phone(cluster), Phone(cluster), "112"))
    for phones in calls:
        check_audio(*phones)
        end_call(cluster, *phones)
    check_audio(*connect_call(Phone(cluster), Phone(cluster)))


@pytest.mark.parametrize("engine_capacity", [100])
def test_proxy_is_not_blocked_while_the_group_has_no_standby(cluster: Cluster) -> None:
    phones = connect_call(Phone(cluster), Phone(cluster))
    for remaining_count in (1, 0):
        cluster.apply_fault("kill", "standby")
        wait_until(lambda: len(cluster.get_status()["standbys"]) == remaining_count, "the standby is evicted")
    time.sleep(ADMISSION_TIMEOUT_S)

    def measure_setup_time_s(index: int) -> float:
        time.sleep(index / 32)
        caller, callee, start_time = Phone(cluster), Phone(cluster), time.monotonic()
        connect_call(caller, callee)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(48) as pool:
        setup_times_s = pool.map(measure_setup_time_s, range(48))
        time.sleep(1)
        end_call(cluster, *phones)
        assert statistics.median(setup_times_s) < ADMISSION_TIMEOUT_S / 2


def test_digits_on_the_transcoding_route(cluster: Cluster) -> None:
    pcmu, pcma, events = Format(PCMU, "PCMU"), Format(PCMA, "PCMA"), Format(101, "telephone-event")
    caller, callee = Phone(cluster), Phone(cluster)
    caller.formats, callee.formats = describe_formats(pcmu, events), describe_formats(pcma, events)
    connect_call(caller, callee, "transcode")
    assert parse_formats(callee.request.text) == [pcma, events]
    schedules = {}
    for phone, audio, payload in ((caller, pcmu, PCMU_PAYLOAD), (callee, pcma, PCMA_PAYLOAD)):
        source = RtpSource()
        for digit in "1#":
            source.add_audio(audio, 100, payload)
            source.add_digit(events, digit)
        schedules[phone.media] = source.packets
    assert [decode_digits(packets, 101) for packets in exchange_packets(schedules).values()] == ["1#", "1#"]


def test_takeover_between_offer_and_answer(cluster: Cluster) -> None:
    """rtpengine issue 660."""
    caller, callee = Phone(cluster), Phone(cluster)
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    cluster.apply_fault("kill", "active")
    accept_invite(caller, callee)
    check_audio(caller, callee)
    end_call(cluster, caller, callee)


def test_recording_requested_by_the_proxy(cluster: Cluster) -> None:
    caller, callee = connect_call(Phone(cluster), Phone(cluster), "record")
    wait_until(lambda: caller.media.is_heard_by(callee.media, PCMU_PAYLOAD) and list_recording_engines(cluster),
               "the recording has audio")


def test_transcoding_and_recording_survive_relay_and_engine_crash(cluster: Cluster) -> None:
    """rtpengine issue 1602."""
    caller, callee = connect_call(Phone(cluster), Phone(cluster, payload_type=PCMA), "transcode")
    with cluster.open_client_socket() as ng_socket:
        ng_socket.settimeout(3)
        ng_socket.sendto(b'1 {"command": "start recording", "call-id": "%b"}' % caller.call_id.encode(),
                         parse_endpoint(cluster.description["ng_address"]))
        assert ng_socket.recv(1500) == b'1 {"result":"ok"}'

    def count_recording_engines() -> int:
        check_transcoding(caller.media, callee.media)
        return len(list_recording_engines(cluster))

    wait_until(lambda: count_recording_engines() == 1, "the first engine records")
    cluster.apply_fault("kill", "active")
    check_transcoding(caller.media, callee.media)
    cluster.apply_fault("kill", list_recording_engines(cluster).pop().replace("-", ":"))
    wait_until(lambda: count_recording_engines() == 2, "the second engine records")
    send_reinvite(callee, caller)
    accept_invite(callee, caller)
    check_transcoding(caller.media, callee.media)
