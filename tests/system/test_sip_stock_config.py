"""Debian's kamailio.cfg with the lines of examples/stock-kamailio.sed.

POMONA_KAMAILIO_CONFIG=stock runs the other SIP tests with it too.
"""

import difflib
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import test_sip_flows
import test_sip_proxy_restart
import test_sip_refusals
from kamailio import (CONFIG_PATH, EXAMPLE_DIRECTORY, KAMAILIO_COMMAND, PROXY_PORT, SECRET, STOCK_CONFIG_PATH,
                      edit_stock_config, manage_kamailio, write_stock_config)
from lab import Cluster
from phone import Phone
from sip_calls import accept_invite, check_audio, end_call

with_reference_engines = pytest.mark.parametrize("shared_cluster", ["reference"], indirect=True)


@pytest.fixture
def restart_proxy(shared_cluster: Cluster) -> Iterator[Callable[[], None]]:
    with manage_kamailio(shared_cluster, write_stock_config(shared_cluster)) as replace_process:
        yield replace_process


def test_few_lines_change() -> None:
    lines = difflib.ndiff(STOCK_CONFIG_PATH.read_text().splitlines(), edit_stock_config().splitlines())
    assert sum(line.startswith("+") for line in lines) == 6


def write_example(directory: Path, old_text: str, new_text: str) -> Path:
    text = CONFIG_PATH.read_text().replace(old_text, new_text)
    (directory / "kamailio.cfg").write_text(text.replace('"pomona.cfg"', f'"{EXAMPLE_DIRECTORY}/pomona.cfg"'))
    return directory / "kamailio.cfg"


def check_example(directory: Path, old_text: str, new_text: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*KAMAILIO_COMMAND, "-c", "-f", write_example(directory, old_text, new_text)],
                          capture_output=True, text=True, env={"POMONA_SECRET": SECRET})


def test_proxy_does_not_start_without_a_secret(tmp_path: Path) -> None:
    result = check_example(tmp_path, "#!defenvs POMONA_SECRET", "")
    assert result.returncode != 0
    assert "POMONA_SECRET-is-not-defined" in result.stderr


def test_modules_may_be_loaded_already(tmp_path: Path) -> None:
    modules = "".join(f'loadmodule "{name}.so"\n' for name in ("sdpops", "htable", "dialog", "rtpengine"))
    result = check_example(tmp_path, "include_file", modules + "include_file")
    assert result.returncode == 0, result.stderr


@with_reference_engines
def test_retried_callee_keeps_its_tag(shared_cluster: Cluster) -> None:
    config_path = write_example(shared_cluster.state_directory, "route[SERVICES] {", """
failure_route[RETRY] {
    append_branch();
    route(POMONA_RELAY);
}
route[SERVICES] {
    t_on_failure("RETRY");""")
    with manage_kamailio(shared_cluster, config_path):
        caller, callee = Phone(shared_cluster), Phone(shared_cluster)
        caller.start_call(callee.make_uri())
        first_request = callee.receive_request("INVITE")
        callee.send_response(503)
        retry = callee.receive_request("INVITE")
        callee.send_response(183, callee.make_sdp())
        caller.receive_response(183)
        # The proxy acknowledges a copy of the 503 after its command.
        callee.request = first_request
        callee.received_texts = {first_request.text, retry.text}
        callee.send_response(503)
        callee.receive_message("ACK ")
        callee.request = retry
        callee.send_response(200)
        caller.receive_response(200)
        caller.send_request("ACK")
        check_audio(caller, callee)
        end_call(shared_cluster, caller, callee)


@with_reference_engines
def test_call_to_a_registered_user_survives_a_restart(shared_cluster: Cluster) -> None:
    config_path = write_stock_config(shared_cluster, has_dial_plan=False)
    with manage_kamailio(shared_cluster, config_path) as restart_proxy:
        caller, callee = Phone(shared_cluster), Phone(shared_cluster)
        uri = f"sip:callee@{callee.address}:{PROXY_PORT}"
        callee.remote_target, callee.remote_party = uri, f"<{uri}>"
        callee.send_request("REGISTER")
        callee.receive_response(200, "REGISTER")
        caller.start_call(uri)
        callee.receive_request("INVITE")
        restart_proxy()
        accept_invite(caller, callee)
        check_audio(caller, callee)
        end_call(shared_cluster, callee, caller)


@with_reference_engines
def test_short_secret_is_reported_to_the_caller(shared_cluster: Cluster) -> None:
    config_path = write_stock_config(shared_cluster)
    local_path = config_path.with_name("kamailio-local.cfg")
    local_path.write_text(local_path.read_text().replace(SECRET, SECRET[1:]))
    with manage_kamailio(shared_cluster, config_path):
        caller = Phone(shared_cluster)
        caller.start_call(caller.make_uri())
        assert "POMONA_SECRET Is Shorter" in caller.receive_response(500).text


@with_reference_engines
def test_flows(shared_cluster: Cluster, restart_proxy: Callable[[], None]) -> None:
    for run_flow in (test_sip_flows.test_late_offer, test_sip_flows.test_offer_in_a_prack,
                     test_sip_flows.test_rejected_reinvites_keep_the_call_and_bye_during_a_reinvite_ends_it,
                     test_sip_refusals.test_refused_answer_in_a_final_response):
        run_flow(shared_cluster)
    for run_restart in (test_sip_proxy_restart.test_cancel_reaches_the_callee,
                        test_sip_proxy_restart.test_call_that_fails_after_the_restart_is_deleted,
                        test_sip_proxy_restart.test_call_from_before_the_restart_survives_a_refresh_during_an_outage):
        run_restart(shared_cluster, restart_proxy)
