"""Calls between the SBCs of two groups, through one Kamailio."""

import itertools
import time
from collections.abc import Callable

import pytest

from fleet import FLEET_SCENARIO, GROUPS, SBC_ADDRESSES, add_sbc_addresses, list_call_ids, write_fleet_config
from kamailio import CONTROL_OPTIONS, manage_kamailio, run_kamailio, run_kamcmd
from lab import Cluster, wait_until
from phone import Phone
from rtp import RtpEndpoint
from sip_calls import accept_invite, check_audio, connect_call, connect_late_offer_call, end_dialog, send_reinvite

HOME_0_ADDRESSES = SBC_ADDRESSES[:2]


@pytest.fixture
def fleet(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(FLEET_SCENARIO, has_client=True)
    add_sbc_addresses(cluster)
    return cluster


def make_phones(cluster: Cluster, *media_addresses: str) -> list[Phone]:
    phones = [Phone(cluster) for _ in media_addresses]
    for phone, address in zip(phones, media_addresses):
        phone.media = RtpEndpoint(cluster, address=address)
    return phones


def get_group(phone: Phone) -> int:
    assert phone.media.relay_endpoint is not None
    return int(phone.media.relay_endpoint[0].split(".")[2]) - 1


def connect_call_on_group(cluster: Cluster, group: int, *addresses: str) -> tuple[Phone, Phone]:
    for _ in range(40):
        call = connect_call(*make_phones(cluster, *addresses))
        if get_group(call[0]) == group:
            return call
        end_dialog(*call)
    raise AssertionError(f"none of 40 calls went to group {group}")


def wait_until_no_calls(cluster: Cluster, *groups: int) -> None:
    wait_until(lambda: not any(list_call_ids(cluster, group) for group in groups), "all calls are deleted")


def test_dialogs_stay_on_their_groups_while_groups_are_added_and_drained(fleet: Cluster) -> None:
    calls: dict[str | None, list[tuple[Phone, Phone]]] = {}
    with manage_kamailio(fleet, write_fleet_config(fleet, None)) as restart_kamailio:
        for groups, count in ((None, 2), ("0, 1", 24), ("1", 2)):
            write_fleet_config(fleet, groups)
            restart_kamailio()
            flows = zip(range(count), itertools.cycle([connect_call, connect_late_offer_call, connect_call]),
                        itertools.cycle(itertools.product(SBC_ADDRESSES, repeat=2)))
            calls[groups] = [connect(*make_phones(fleet, *addresses)) for _, connect, addresses in flows]
        assert [{get_group(caller) for caller, _ in group_calls} for group_calls in calls.values()] == [
            {0}, {0, 1}, {1}]
        for caller, callee in itertools.chain(*calls.values()):
            send_reinvite(callee, caller)
            accept_invite(callee, caller)
            check_audio(caller, callee)
            end_dialog(caller, callee)
        wait_until_no_calls(fleet, *GROUPS)


def test_failed_invites_leave_no_call_on_any_group(fleet: Cluster) -> None:
    with run_kamailio(fleet, config_path=write_fleet_config(fleet, "0,1")):
        for _ in range(12):
            caller, callee = make_phones(fleet, SBC_ADDRESSES[0], SBC_ADDRESSES[2])
            caller.start_call(callee.make_uri())
            callee.receive_request("INVITE")
            callee.send_response(486)
            caller.receive_response(486)
        wait_until_no_calls(fleet, *GROUPS)


@pytest.mark.parametrize("old_group", GROUPS)
def test_port_of_a_call_whose_bye_was_lost_gets_only_the_other_groups_call(fleet: Cluster, old_group: int) -> None:
    with run_kamailio(fleet, config_path=write_fleet_config(fleet, "0,1")):
        old_caller, old_callee = connect_call_on_group(fleet, old_group, SBC_ADDRESSES[0], SBC_ADDRESSES[2])
        check_audio(old_caller, old_callee)
    with run_kamailio(fleet, config_path=write_fleet_config(fleet, str(1 - old_group))):
        fleet.apply_fault("restart", "active", "--group", str(old_group))
        caller, callee = make_phones(fleet, SBC_ADDRESSES[1], SBC_ADDRESSES[3])
        caller.media = old_caller.media
        caller.media.relay_endpoint = None
        connect_call(caller, callee)
        # The receiver fails on a packet from any other virtual endpoint.
        assert not old_callee.media.is_heard_by(caller.media)
        check_audio(caller, callee)


def test_calls_go_to_the_next_group_while_one_is_down(fleet: Cluster) -> None:
    with run_kamailio(fleet, config_path=write_fleet_config(fleet, "0,1")):
        stranded_caller, stranded_callee = connect_call_on_group(fleet, 1, *HOME_0_ADDRESSES)
        caller, callee = connect_call_on_group(fleet, 0, SBC_ADDRESSES[2], SBC_ADDRESSES[3])
        for index in range(3):
            fleet.apply_fault("kill", f"relay:{index}", "--group", "1")
        end_dialog(stranded_caller, stranded_callee)
        # This keeps one worker waiting for the group. No other may.
        stranded_callee.send_request("BYE")
        time.sleep(0.1)
        start_time = time.monotonic()
        calls = [connect_call(*make_phones(fleet, *HOME_0_ADDRESSES)) for _ in range(8)]
        assert time.monotonic() - start_time < 2
        for call in [*calls, (caller, callee)]:
            assert get_group(call[0]) == 0
            check_audio(*call)
            end_dialog(*call)
        wait_until_no_calls(fleet, 0)
        for index in range(3):
            fleet.apply_fault("restart", f"relay:{index}", "--group", "1")
        fleet.wait_for_standbys(group=1)
        wait_until(lambda: get_group(connect_call(*make_phones(fleet, *HOME_0_ADDRESSES))[0]) == 1,
                   "group 1 gets calls again")


def test_no_worker_waits_again_for_a_group_that_stays_down(fleet: Cluster) -> None:
    with run_kamailio(fleet, config_path=write_fleet_config(fleet, "0,1")):
        caller, callee = connect_call_on_group(fleet, 1, *HOME_0_ADDRESSES)
        for index in range(3):
            fleet.apply_fault("kill", f"relay:{index}", "--group", "1")
        end_dialog(caller, callee)
        # The proxy forwards each BYE once its command has failed. This outlasts the script's POMONA_SILENCE_S.
        deadline = time.monotonic() + 8
        while (start_time := time.monotonic()) < deadline:
            caller.send_request("BYE")
            callee.receive_message(f"BYE .*CSeq: {caller.sequence_number} ")
            assert time.monotonic() - start_time < 1.5
            time.sleep(0.05)


def test_media_command_of_the_operators_script_goes_to_the_calls_group(fleet: Cluster) -> None:
    config_path = write_fleet_config(fleet, "0,1")
    relay_line = "    if (!route(POMONA_RELAY))"
    config_path.write_text(config_path.read_text().replace(
        relay_line, '    if (is_method("INFO")) block_dtmf("from-tag=$ft");\n' + relay_line))
    with run_kamailio(fleet, *CONTROL_OPTIONS, config_path=config_path):
        for group in GROUPS:
            caller, callee = connect_call_on_group(fleet, group, *HOME_0_ADDRESSES)
            # The group has returned from an outage, and has had no command since.
            run_kamcmd(fleet, "htable.seti", "pomona_silent", f"s:{group}", str(int(time.time()) - 1))
            caller.send_request("INFO")
            callee.receive_request("INFO")
            legs = fleet.call_api("GET", f"/v1/calls/{caller.call_id}", group=group)["legs"]
            assert [leg.get("block_dtmf", False) for leg in legs] == [True, False]
