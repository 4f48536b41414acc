"""Open and fixed bugs of the Kamailio script and of its hold music. docs/known-issues.md lists the open ones."""

import re
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from fleet import FLEET_SCENARIO, add_sbc_addresses, write_fleet_config
from kamailio import CONFIG_PATH, PROXY_PORT, run_kamailio
from known_issues import check_promise, known_issue
from lab import Cluster, open_socket, wait_until
from ng_client import NgCall
from phone import Phone
from sip_calls import (accept_invite, check_audio, connect_call, connect_late_offer_call, end_call, end_dialog,
                       send_reinvite)
from test_media_commands import get_call, get_prompt_path
from test_real_client import write_sweep
from test_sip_fleet import HOME_0_ADDRESSES, connect_call_on_group
from test_sip_refusals import make_refused_sdp


def is_received(phone: Phone, pattern: str) -> bool:
    try:
        phone.receive_message(pattern)
    except TimeoutError:
        return False
    return True


class EditingSocket:
    """Wraps a phone's socket, and applies `edit_text` to each message that it sends."""

    def __init__(self, udp_socket: socket.socket, edit_text: Callable[[str], str]) -> None:
        self.recv, self.settimeout = udp_socket.recv, udp_socket.settimeout
        self.send = lambda data: udp_socket.send(edit_text(data.decode()).encode())


def remove_content_length(text: str) -> str:
    return re.sub(r"Content-Length: \d+\r\n", "", text)


def remove_branch(text: str) -> str:
    return re.sub(r";branch=\w+", "", text)


def capitalize_from_tag(text: str) -> str:
    return re.sub(r"(From: .*tag=)(\w+)", lambda match: match[1] + match[2].upper(), text)


@contextmanager
def run_kamailio_with_hold_music(cluster: Cluster) -> Iterator[None]:
    write_sweep(get_prompt_path(cluster, "hold.wav"), duration_s=2)
    manual = (Path(__file__).parents[2] / "docs/media-commands.md").read_text()
    script = re.findall(r"```\n(.*?play_media.*?)```", manual, re.DOTALL)[0]
    config_path = write_fleet_config(cluster, None)
    relay_line = "    if (!route(POMONA_RELAY))"
    assert relay_line in CONFIG_PATH.read_text()
    config_path.write_text(config_path.read_text().replace(relay_line, script + relay_line))
    with run_kamailio(cluster, config_path=config_path):
        yield


def has_playback(cluster: Cluster, phone: Phone) -> bool:
    return any("playback" in leg for leg in get_call(cluster, phone.call_id)["legs"])


def hold_call(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    send_reinvite(holder, peer, "a=sendonly")
    accept_invite(holder, peer, "a=recvonly")
    peer.receive_request("ACK")
    assert has_playback(cluster, holder)


def resume_with_late_offer(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    hold_call(cluster, holder, peer)
    holder.send_request("INVITE")
    peer.receive_request("INVITE")
    peer.send_response(200, peer.make_sdp())
    holder.receive_response(200)
    holder.send_request("ACK", holder.make_sdp())
    peer.receive_request("ACK")


def resume_with_update(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    hold_call(cluster, holder, peer)
    holder.send_request("UPDATE", holder.make_sdp())
    peer.receive_request("UPDATE")
    peer.send_response(200, peer.make_sdp())
    holder.receive_response(200, "UPDATE")


def repeat_response_after_resume(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    hold_request = send_reinvite(holder, peer, "a=sendonly")
    accept_invite(holder, peer, "a=recvonly")
    send_reinvite(holder, peer)
    accept_invite(holder, peer)
    peer.request = hold_request
    peer.send_response(200, peer.make_sdp("a=recvonly"))
    holder.receive_message("SIP/2.0 200 ")


def reject_hold(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    send_reinvite(holder, peer, "a=sendonly")
    peer.send_response(491)
    holder.receive_response(491)


def add_one_way_video(cluster: Cluster, holder: Phone, peer: Phone) -> None:
    send_reinvite(holder, peer, "m=video 4000 RTP/AVP 34", "a=sendonly")
    accept_invite(holder, peer, "m=video 0 RTP/AVP 34")


def refuse_second_upstream_fork(cluster: Cluster, caller: Phone, callee: Phone) -> None:
    other = Phone(cluster)
    caller.start_call(other.make_uri())
    other.receive_request("INVITE")
    other.send_response(180)
    caller.receive_response(180)
    caller.sequence_number -= 1
    caller.start_call(callee.make_uri())
    callee.receive_request("INVITE")
    callee.send_response(200, make_refused_sdp(callee))
    assert "m=audio 0 " in caller.receive_response(200).text
    caller.send_request("ACK")


def refuse_reinvite_of_second_accepted_fork(cluster: Cluster, caller: Phone, callee: Phone) -> None:
    other = Phone(cluster)
    caller.start_call(callee.make_uri())
    other.request = callee.receive_request("INVITE")
    responses = [accept_invite(caller, fork) for fork in (other, callee)]
    caller.store_dialog(responses[0], "To")
    end_dialog(caller, other)
    caller.store_dialog(responses[1], "To")
    send_reinvite(caller, callee)
    callee.send_response(200, make_refused_sdp(callee))
    assert "m=audio 0 " in caller.receive_response(200).text
    caller.send_request("ACK")


# It comes first, so that the shared lab does not run beside its own.
def test_group_that_is_down_does_not_delay_a_tcp_trunk(start_cluster: Callable[..., Cluster]) -> None:
    fleet = start_cluster(FLEET_SCENARIO, has_client=True)
    add_sbc_addresses(fleet)
    proxy_address = fleet.description["client_address"]
    config_path = write_fleet_config(fleet, "0,1")
    listen_line = f"listen=tcp:{proxy_address}:{PROXY_PORT}"
    config_path.write_text(config_path.read_text().replace("disable_tcp=yes", listen_line))
    with run_kamailio(fleet, config_path=config_path), open_socket(
            f"/run/netns/{fleet.client_namespace}", socket.AF_INET, socket.SOCK_STREAM) as trunk:
        trunk.connect((proxy_address, PROXY_PORT))
        first_call, second_call, healthy_call = (connect_call_on_group(fleet, group, *HOME_0_ADDRESSES)
                                                 for group in (1, 1, 0))
        for index in range(3):
            fleet.apply_fault("kill", f"relay:{index}", "--group", "1")
        end_dialog(*first_call)
        # The script now knows that group 1 is down, and has probed it.
        time.sleep(2)
        start_time = time.monotonic()
        for caller, _ in (second_call, healthy_call):
            caller.socket = trunk
            caller.send_request("BYE")
        wait_until(lambda: is_received(healthy_call[1], "BYE "), "the BYE of group 0's call is forwarded")
        delay_s = time.monotonic() - start_time
        check_promise(delay_s < 1, f"the BYE of group 0's call took {delay_s:.1f} s")


@pytest.mark.parametrize("shared_cluster", ["direct-xdp"], indirect=True)
class TestOneGroup:
    @pytest.fixture
    def cluster(self, shared_cluster: Cluster) -> Iterator[Cluster]:
        with run_kamailio(shared_cluster):
            yield shared_cluster

    @pytest.mark.parametrize("run_flow", [resume_with_late_offer, resume_with_update, reject_hold, add_one_way_video,
                                          repeat_response_after_resume])
    def test_call_that_is_not_on_hold_has_no_hold_music(self, shared_cluster: Cluster,
                                                        run_flow: Callable[..., None]) -> None:
        with run_kamailio_with_hold_music(shared_cluster):
            holder, peer = connect_call(Phone(shared_cluster), Phone(shared_cluster))
            peer.receive_request("ACK")
            run_flow(shared_cluster, holder, peer)
            check_promise(not has_playback(shared_cluster, holder), "the peer still hears the music")

    @pytest.mark.parametrize("is_session_attribute", [False, True])
    def test_hold_in_an_ack_plays_music_to_the_other_party(self, shared_cluster: Cluster,
                                                           is_session_attribute: bool) -> None:
        with run_kamailio_with_hold_music(shared_cluster):
            holder, peer = connect_call(Phone(shared_cluster), Phone(shared_cluster))
            peer.receive_request("ACK")
            holder.send_request("INVITE")
            peer.receive_request("INVITE")
            peer.send_response(200, peer.make_sdp())
            holder.receive_response(200)
            sdp = holder.make_sdp()
            holder.send_request("ACK", sdp.replace("m=", "a=sendonly\r\nm=") if is_session_attribute
                                else sdp + "a=sendonly\r\n")
            peer.receive_request("ACK")
            assert ["playback" in leg for leg in get_call(shared_cluster, holder.call_id)["legs"]] == [False, True]

    @known_issue("the second pass offers a virtual endpoint")
    def test_call_that_spirals_is_anchored_once(self, shared_cluster: Cluster) -> None:
        config_path = write_fleet_config(shared_cluster, None)
        config_path.write_text(config_path.read_text().replace("route[SERVICES] {", f"""route[SERVICES] {{
            if ($rU == "spiral") {{ $rU = "phone"; $du = "sip:" + $Ri + ":{PROXY_PORT}"; }}"""))
        with run_kamailio(shared_cluster, config_path=config_path):
            caller, callee = Phone(shared_cluster), Phone(shared_cluster)
            caller.start_call(callee.make_uri("spiral"))
            check_promise(is_received(callee, "INVITE "), "the callee gets no INVITE")

    @pytest.mark.parametrize("run_flow", [
        refuse_second_upstream_fork,
        pytest.param(refuse_reinvite_of_second_accepted_fork,
                     marks=known_issue("the dialog module does not know the fork's dialog"))])
    def test_forked_call_whose_media_is_refused_gets_a_bye(self, cluster: Cluster,
                                                           run_flow: Callable[..., None]) -> None:
        caller, callee = Phone(cluster), Phone(cluster)
        caller.expects_declined_media = callee.expects_declined_media = True
        run_flow(cluster, caller, callee)
        callee.receive_request("ACK")
        check_promise(is_received(caller, "BYE "), "the caller gets no BYE")

    def test_caller_of_an_invite_without_sdp_has_a_label(self, cluster: Cluster) -> None:
        client = NgCall(cluster)
        client.call_id = connect_late_offer_call(Phone(cluster), Phone(cluster))[0].call_id
        labels = {party.get("label") for party in client.send_command("query", {})["tags"].values()}
        assert "callee" in labels
        check_promise("caller" in labels, f"the labels are {labels}")

    @pytest.mark.parametrize("edit_text", [remove_content_length, remove_branch])
    def test_invite_in_an_unusual_form_is_forwarded(self, cluster: Cluster, edit_text: Callable[[str], str]) -> None:
        caller, callee = Phone(cluster), Phone(cluster)
        caller.socket = EditingSocket(caller.socket, edit_text)
        caller.start_call(callee.make_uri())
        callee.receive_request("INVITE")
        accept_invite(caller, callee)
        check_audio(caller, callee)
        end_call(cluster, caller, callee)

    @pytest.mark.parametrize("edit_text", [remove_content_length, capitalize_from_tag])
    def test_response_in_an_unusual_form_is_forwarded(self, cluster: Cluster, edit_text: Callable[[str], str]) -> None:
        caller, callee = Phone(cluster), Phone(cluster)
        caller.local_party += "abc"
        callee.socket = EditingSocket(callee.socket, edit_text)
        caller.start_call(callee.make_uri())
        callee.receive_request("INVITE")
        callee.send_response(200, callee.make_sdp())
        caller.receive_response(200)
        check_audio(caller, callee)
